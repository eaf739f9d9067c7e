package sender

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// Other members see when a node is down. This file has the node's one record of that. The deferral and the hold (deferral.go)
// and the charges for missed submissions (outagecost.go) all follow from it.

const (
	// MinVisibleOutage is the silence after which neighbors and first hops can tell that a node was away. A restart always shows.
	MinVisibleOutage = 3 * time.Second
	// maxTickInterval is exceeded only if the process was paused or its host suspended.
	maxTickInterval = 10 * time.Second
	// maxUndatedUptime bounds the uptime that a start mistakes for a part of the outage, if the directories were down.
	maxUndatedUptime = 10 * time.Second
	// minOutageDuration exceeds an ordinary restart.
	minOutageDuration = 15 * time.Second
	maxOutageCount    = 256
)

// uptimeState is what other members could see of this node at the last Tick.
type uptimeState uint8

const (
	// uptimeInterrupted: it is not available, but that does not show yet.
	uptimeInterrupted uptimeState = iota
	uptimeAvailable
	// uptimeAway: it has not been available for MinVisibleOutage, or since its start.
	uptimeAway
)

// uptime is the record of when the node was available.
type uptime struct {
	state uptimeState
	// isHostAffected: since the node was last available, it has started, been paused or had a failing disk. Any other outage is one of its link.
	isHostAffected bool
	// wasHostBusy is Conditions.IsHostBusy at the last Tick, so no pause can cause it.
	wasHostBusy bool
	// observedAt is the time of the last Tick.
	observedAt clock.Instant
	// resumedAt is the end of the latest outage, visible or not.
	resumedAt clock.Local
	// heardAt is when other members are last known to have heard the available node. It is zero before that.
	heardAt clock.Instant
	// sendableUntil is the last Tick at which the node was available. Before that, it is the time of the stored head.
	sendableUntil clock.Network
	// currentUntil is Snapshot.CurrentUntil. A submission advances it too.
	currentUntil clock.Network
	holdInterval outbox.HoldInterval
	// outages are the longest maxOutageCount, and shortOutages the latest of those below minOutageDuration.
	outages, shortOutages []outbox.Outage
	// restart is the outage that this process has ended. Its Until is 0 until the node is available.
	restart outbox.Outage
}

func newUptime(snapshot outbox.Snapshot, head *chain.Header) uptime {
	return uptime{
		isHostAffected: true, sendableUntil: getSigningTime(head), currentUntil: snapshot.CurrentUntil, holdInterval: snapshot.HoldInterval,
		outages: slices.Clone(snapshot.Outages), shortOutages: slices.Clone(snapshot.ShortOutages),
	}
}

// getSigningTime also dates a result of chain.Header.WithoutHistory, whose Time is backdated.
func getSigningTime(head *chain.Header) clock.Network { return max(head.Time, head.FloorTime) }

func (u *uptime) isAvailable() bool { return u.state == uptimeAvailable }

func (u *uptime) isAway() bool { return u.state == uptimeAway }

// followUptime records a Tick, and holds and defers tips if that ends an outage.
func (sender *Sender) followUptime(now clock.Instant) {
	u, isPaused := &sender.uptime, now.Local.Sub(sender.tickedAt) > maxTickInterval
	silentDuration := measureInterval(u.heardAt, now)
	isVisible := u.heardAt == clock.Instant{} || silentDuration > MinVisibleOutage
	// Like an outage of the link, a short wait for a busy host's cores does not depend on the outbox. A suspension of
	// up to maxTickInterval counts as such a wait, unless it stops local time, which it does not on Linux.
	gap := measureInterval(u.observedAt, now)
	isWait := u.wasHostBusy && gap <= maxTickInterval && gap-now.Local.Sub(u.observedAt.Local) < time.Second
	u.isHostAffected = u.isHostAffected || sender.conditions.IsDiskFailing || gap > MinVisibleOutage && !isWait
	u.wasHostBusy = sender.conditions.IsHostBusy
	sender.tickedAt, u.observedAt = now.Local, now
	if !sender.conditions.isAvailable(now.Local) {
		u.recordAbsence(isVisible)
		return
	}
	if isPaused || !u.isAvailable() {
		u.recordReturn(now, sender.Roster)
		sender.drawHolds(now)
	} else if now.Network.Sub(max(u.holdInterval.From, getSigningTime(sender.Inbox.Chain.Head()))) > maxUndatedUptime {
		u.consumeHoldInterval(now.Network)
	}
	if isVisible || slices.ContainsFunc(sender.store.List(), func(t *tip) bool { return t.isResumed }) {
		sender.drawDeferrals(now, endedOutage{isVisible, u.isHostAffected, silentDuration})
	}
	silence := max(now.Local.Sub(cmp.Or(sender.conditions.LastReplyAt, now.Local)), 0)
	u.heardAt, u.sendableUntil = clock.Instant{Local: now.Local.Add(-silence), Network: now.Network.Add(-silence)}, now.Network
	u.isHostAffected = false
	sender.recordUptime(now.Network)
}

// measureInterval uses both clocks, because local time can stop during a suspension, and network time can step back.
func measureInterval(from, until clock.Instant) time.Duration {
	return max(until.Local.Sub(from.Local), until.Network.Sub(from.Network))
}

// recordAbsence suspends the hold interval.
func (u *uptime) recordAbsence(isVisible bool) {
	u.state = uptimeInterrupted
	if isVisible {
		u.state = uptimeAway
	}
	if !u.holdInterval.IsSuspended {
		u.consumeHoldInterval(u.sendableUntil)
		u.holdInterval.IsSuspended = u.holdInterval.From != 0 // A new node has had no outage.
	}
}

// recordReturn extends the hold interval by what the outage that ends at now requires.
func (u *uptime) recordReturn(now clock.Instant, members *roster.Roster) {
	u.recordAbsence(false) // A paused process has seen no start of the outage.
	from, until := u.holdInterval.From, u.holdInterval.Until
	spread := min(until.Sub(from)+computeHoldSpread(members, now.Network.Sub(cmp.Or(from, now.Network))), maxHold)
	u.state, u.resumedAt, u.holdInterval = uptimeAvailable, now.Local, outbox.HoldInterval{From: now.Network, Until: now.Network.Add(spread)}
}

func (u *uptime) consumeHoldInterval(until clock.Network) {
	u.holdInterval.From, u.holdInterval.Until = max(u.holdInterval.From, until), max(u.holdInterval.Until, until)
}

// recordUptime ends an outage at now. It applies only to an available node, because the time of any other may be wrong.
func (env *environment) recordUptime(now clock.Network) {
	u, outage := &env.uptime, outbox.Outage{From: env.uptime.currentUntil, Until: now}
	if u.restart.Until == 0 {
		u.restart = outage
	}
	env.recordOutage(outage, 0)
	u.currentUntil = now
}

// recordOutage does not count the part exemptDuration of an outage toward minOutageDuration.
func (env *environment) recordOutage(outage outbox.Outage, exemptDuration time.Duration) {
	u := &env.uptime
	if outage.From == 0 || outage.GetDuration() <= timerTolerance || !env.Roster.IsLarge() {
		return
	}
	if outage.GetDuration()-exemptDuration < minOutageDuration {
		u.shortOutages = append(u.shortOutages[max(len(u.shortOutages)+1-maxOutageCount, 0):], outage)
		return
	}
	u.outages = append(selectChargeable(u.outages, env.store.Channels.List()), outage)
	if len(u.outages) > maxOutageCount {
		shortest := slices.MinFunc(u.outages, func(a, b outbox.Outage) int { return cmp.Compare(a.GetDuration(), b.GetDuration()) })
		u.deleteOutage(shortest)
	}
}

func (u *uptime) deleteOutage(deleted outbox.Outage) {
	isDeleted := func(candidate outbox.Outage) bool { return candidate == deleted }
	u.outages, u.shortOutages = slices.DeleteFunc(u.outages, isDeleted), slices.DeleteFunc(u.shortOutages, isDeleted)
}

// extendRestartOutage adds the check of the stored channels, which ends at now, to the outage
// of the restart. The fixed wait for settledAt does not count toward minOutageDuration.
func (env *environment) extendRestartOutage(now clock.Instant, settledAt clock.Local) {
	restart := env.uptime.restart
	env.uptime.deleteOutage(restart)
	env.recordOutage(outbox.Outage{From: restart.From, Until: now.Network}, max(settledAt.Sub(now.ToLocal(restart.Until)), 0))
}
