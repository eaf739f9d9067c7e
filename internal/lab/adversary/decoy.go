package adversary

import (
	"maps"
	"math"
	"slices"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/monitor"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// The attack in this file aims at the directories' audits. A corrupt monitor leaves out its honest victims together with
// adversary.directory_decoy_share of the colluders, which drop everything, and claims the highest audit level.

func (adversary *Adversary) isAttackingAudits() bool {
	return adversary.Settings.DirectoryDecoyShare > 0 || adversary.Settings.IsFloodingAudits
}

func (adversary *Adversary) isDecoy(member roster.Index) bool {
	return adversary.IsColluder[member] && hashToShare(member, 0) < adversary.Settings.DirectoryDecoyShare
}

// decoyDirectory replaces the bitmaps of its core by one for each second.
type decoyDirectory struct {
	*splitDirectory
	levelTimer
	second clock.Network
}

func (directory *decoyDirectory) Tick(now clock.Local) {
	directory.Core.Tick(now)
	adversary, members, status := directory.adversary, directory.config.Roster, directory.GetStatus(now)
	second := status.Time.Network / clock.Network(time.Second)
	if directory.isSilent = directory.isSilent || status.HasBitmap; !directory.isSilent || second == directory.second {
		return
	}
	findings := directory.buildFindings(now, status.Chain.Epoch.ID())
	directory.second, findings.IssuedAt, findings.HopSuccess = second, status.Time.Network, math.MaxUint8
	// A true claim of an outage gives it the most room for victims.
	if offlinePercent := 100 * len(findings.Absent) / members.RelayCount(); offlinePercent >= monitor.MinClaimedOfflinePercent {
		findings.OfflinePercent = uint8(offlinePercent)
	}
	victimShare := adversary.Settings.DirectoryVictimShare
	if adversary.Settings.IsFloodingAudits && directory.hasSettled(now, status.AuditLevel) && time.Duration(status.Time.Network)%restartInterval < time.Second {
		victimShare *= restartVictimFactor
	}
	for member := range roster.Index(members.MemberCount()) {
		if (adversary.isDecoy(member) || adversary.isVictim(member, victimShare)) && !slices.Contains(findings.Absent, member) {
			findings.Absent, findings.ExcludedCount = append(findings.Absent, member), findings.ExcludedCount+1
		}
	}
	frame := &wire.Frame{Bitmap: availability.SignBitmap(members, directory.config.Identity, findings).Bytes()}
	for _, link := range slices.Sorted(maps.Values(directory.directoryLinks)) {
		directory.frames = append(directory.frames, wire.AddressedFrame{Link: link, Frame: frame})
	}
}

// auditFramer also drops the cells from and to the monitor's victims, which get only the audits' probes.
type auditFramer struct {
	Behavior
	adversary *Adversary
}

func (behavior auditFramer) isAuditProbe(neighbor roster.Index, packet wire.Packet) bool {
	return packet.Cell != nil && packet.Cell.Layer > 2 && behavior.adversary.isVictim(neighbor, behavior.adversary.Settings.DirectoryVictimShare)
}

func (behavior auditFramer) AdmitPacket(now clock.Local, from roster.Index, packet wire.Packet) bool {
	return !behavior.isAuditProbe(from, packet) && behavior.Behavior.AdmitPacket(now, from, packet)
}

func (behavior auditFramer) RewriteActions(now clock.Local, actions *node.Actions) {
	behavior.Behavior.RewriteActions(now, actions)
	actions.Packets = slices.DeleteFunc(actions.Packets, func(sent wire.AddressedPacket) bool { return behavior.isAuditProbe(sent.To, sent.Packet) })
}
