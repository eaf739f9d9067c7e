package adversary

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Under the behavior split, a corrupt directory signs a bitmap for every round. Colluders
// give it to one in adversary.count of their neighbors at the instant at which that round
// starts, so the others get it too late. It and its predecessor leave out different leaves and
// parents of leaves, so a message's route shows which one its sender had. So does the round of a retry, because every
// second bitmap extends the slots by adversary.delay_ms. Without a stolen key for the second signature,
// the directory proposes each bitmap to one other directory, around the last instant at which that accepts it.
const (
	defaultSplitDivisor = 2
	// markedShare of the last two pools and the offline relays are within the fault bound.
	markedShare = 0.25
	// splitLead covers a link's delay.
	splitLead = 400 * time.Millisecond
	// proposalLead is the delay of a typical link.
	proposalLead = 60 * time.Millisecond
	// signingLead skips the seconds for which the directory has published bitmaps.
	signingLead = 5600 * time.Millisecond
	// splitHopSuccess asks for the largest bursts.
	splitHopSuccess = 200
)

func (adversary *Adversary) getSplitBitmap(round uint64) []byte {
	if stored, exists := adversary.splitBitmaps.Load(round); exists {
		return stored.(*availability.Bitmap).Bytes()
	}
	return nil
}

// splitDirectory publishes no bitmap from adversary.start_s on, and signs for the splitters.
type splitDirectory struct {
	corruptDirectory
	config   node.Config
	duties   *schedule.Schedule
	isSilent bool
	heardAt  map[roster.Index]clock.Local
	// directoryLinks has the newest link to each other directory.
	directoryLinks map[roster.Index]wire.LinkID
	// proposals are in the order of activation, and the first is due at proposeAt.
	proposals []*availability.Bitmap
	proposeAt clock.Local
	frames    []wire.AddressedFrame
}

func newSplitDirectory(wrapped corruptDirectory, config node.Config) *splitDirectory {
	return &splitDirectory{
		corruptDirectory: wrapped, config: config, duties: schedule.New(config.Roster),
		heardAt: map[roster.Index]clock.Local{}, directoryLinks: map[roster.Index]wire.LinkID{},
	}
}

func (directory *splitDirectory) HandleRoster(now clock.Local, next *roster.Roster, headerCipher onion.HeaderCipher) error {
	err := directory.Core.HandleRoster(now, next, headerCipher)
	if err == nil {
		directory.duties = schedule.New(next) // it signs about as far ahead as the roster's activation
	}
	return err
}

func (directory *splitDirectory) Tick(now clock.Local) {
	directory.Core.Tick(now)
	status := directory.GetStatus(now)
	if directory.isSilent = directory.isSilent || status.HasBitmap && directory.adversary.hasStarted(directory.config.Self, now); !directory.isSilent {
		return
	}
	round := directory.duties.GetRound(status.Time.Network.Add(signingLead))
	// Two bitmaps of one second would prove the directory corrupt.
	getSecond := func(round uint64) clock.Network {
		return directory.duties.GetRoundStart(round) / clock.Network(time.Second)
	}
	if getSecond(round) != getSecond(round-1) && directory.adversary.getSplitBitmap(round) == nil {
		bitmap := directory.signBitmap(directory.buildFindings(now, status.Chain.Epoch.ID()), round)
		if stolen := directory.adversary.stolenConfig.Load(); stolen != nil {
			bitmap = bitmap.Countersign(stolen.Roster, stolen.Self, stolen.Identity, availability.Confirmation{})
		} else {
			directory.proposals = append(directory.proposals, bitmap)
		}
		directory.adversary.splitBitmaps.Store(round, bitmap)
	}
	directory.sendProposals(status.Time)
}

func (directory *splitDirectory) sendProposals(now clock.Instant) {
	for ; len(directory.proposals) > 0; directory.proposals = directory.proposals[1:] {
		proposal := directory.proposals[0]
		if directory.proposeAt = now.ToLocal(proposal.GetActivation().Add(-availability.MaxSpreadDuration - proposalLead)); now.Local < directory.proposeAt {
			return
		}
		if links := slices.Sorted(maps.Values(directory.directoryLinks)); len(links) > 0 {
			directory.frames = append(directory.frames, wire.AddressedFrame{Link: links[proposal.Serial()%uint64(len(links))], Frame: &wire.Frame{Bitmap: proposal.Bytes()}})
		}
	}
}

func (directory *splitDirectory) NextTick() clock.Local {
	if len(directory.proposals) == 0 {
		return directory.Core.NextTick()
	}
	return min(directory.Core.NextTick(), directory.proposeAt)
}

func (directory *splitDirectory) HandleLinkUp(now clock.Local, link wire.LinkID, peer roster.Index, isOutbound bool) {
	if slices.Contains(directory.adversary.Directories, peer) {
		directory.directoryLinks[peer] = link
	}
	directory.Core.HandleLinkUp(now, link, peer, isOutbound)
}

func (directory *splitDirectory) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	directory.heardAt[from] = now
	directory.corruptDirectory.HandlePacket(now, from, packet)
}

func (directory *splitDirectory) buildFindings(now clock.Local, epoch chain.EpochID) availability.Findings {
	findings := availability.Findings{Epoch: epoch, Signer: directory.config.Self, AuditLevel: availability.MaxAuditLevel}
	for member := range roster.Index(directory.config.Roster.MemberCount()) {
		if now.Sub(directory.heardAt[member]) > 3*availability.GetHeartbeatInterval(directory.config.Roster) && member != findings.Signer {
			findings.Absent = append(findings.Absent, member)
		}
	}
	return findings
}

func (directory *splitDirectory) signBitmap(findings availability.Findings, round uint64) *availability.Bitmap {
	members := directory.config.Roster
	findings.IssuedAt, findings.HopSuccess = directory.duties.GetRoundStart(round).Add(-availability.ActivationDelay), splitHopSuccess
	findings.SlotExtension = time.Duration(round%2) * directory.adversary.Settings.Delay.Duration()
	// Consecutive rounds have the same pools, so their bitmaps leave out different parts of them.
	layerCount := members.Parameters.Fanout.LayerCount()
	for layer := max(layerCount-1, 1); layer <= layerCount; layer++ {
		for offset := range directory.duties.GetPoolSize(layer) {
			if relay := directory.duties.GetPoolMember(round, layer, offset); uint64(hashToShare(relay, 0)/markedShare) == round%2 {
				findings.Absent = append(findings.Absent, relay)
			}
		}
	}
	return availability.SignBitmap(members, directory.config.Identity, findings)
}

func (directory *splitDirectory) TakeActions() node.Actions {
	actions := directory.Core.TakeActions()
	if directory.isSilent {
		removeBitmaps(&actions)
		actions.Frames, directory.frames = append(actions.Frames, directory.frames...), nil
	}
	return actions
}

// splitter is a colluder that sends the split bitmaps, and drops as a first hop.
type splitter struct {
	layerDropper
	timetable schedule.Timetable
	sendAt    clock.Local
}

func newSplitter(colluder *Colluder) Behavior {
	return &splitter{newFirstHopDropper(colluder), schedule.NewTimetable(colluder.Node.Roster.Parameters), colluder.now}
}

func (behavior *splitter) NextTick() clock.Local { return behavior.sendAt }

func (behavior *splitter) RewriteActions(now clock.Local, actions *node.Actions) {
	if removeBitmaps(actions); now < behavior.sendAt {
		return
	}
	adversary, instant := behavior.colluder.Adversary, behavior.colluder.GetStatus(now).Time
	round := behavior.timetable.GetRound(instant.Network) + 1
	behavior.sendAt = instant.ToLocal(behavior.timetable.GetRoundStart(round + 1).Add(-splitLead))
	frame := &wire.Frame{Bitmap: adversary.getSplitBitmap(round)}
	for _, link := range behavior.colluder.links {
		if frame.Bitmap != nil && !adversary.IsColluder[link.Peer] && link.neighborHello != nil &&
			hashToShare(link.Peer, round)*float64(cmp.Or(adversary.Settings.Count, defaultSplitDivisor)) < 1 {
			actions.Frames = append(actions.Frames, wire.AddressedFrame{Link: link.ID, Frame: frame})
		}
	}
}

// splitTarget is an honest node for which a splitter's frame waits until its round starts.
// That grants the colluders exact knowledge of every link's delay and every clock.
type splitTarget struct {
	node.Core
	adversary *Adversary
	timetable schedule.Timetable
	held      wire.AddressedFrame
	heldUntil clock.Network
}

func (target *splitTarget) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	if frame.Bitmap == nil || frame.Status != nil {
		target.Core.HandleFrame(now, link, frame)
		return
	}
	if bitmap, err := availability.ParseUnverified(frame.Bitmap); err == nil {
		round := target.timetable.GetRound(bitmap.GetActivation()-1) + 1
		start := target.timetable.GetRoundStart(round)
		if lead := start.Sub(target.GetStatus(now).Time.Network); target.adversary.getSplitBitmap(round) != nil && lead > splitLead/8 && lead < 2*splitLead {
			target.held, target.heldUntil = wire.AddressedFrame{Link: link, Frame: &wire.Frame{Bitmap: frame.Bitmap}}, start
			frame = removeBitmap(frame)
		}
	}
	target.Core.HandleFrame(now, link, frame)
}

func (target *splitTarget) Tick(now clock.Local) {
	if target.held.Frame != nil && target.GetStatus(now).Time.Network >= target.heldUntil {
		target.Core.HandleFrame(now, target.held.Link, target.held.Frame)
		target.held.Frame = nil
	}
	target.Core.Tick(now)
}

// hashToShare returns a uniform number below 1, the same at every colluder.
func hashToShare(member roster.Index, salt uint64) float64 {
	return rand.New(rand.NewPCG(uint64(member), salt)).Float64()
}

func removeBitmap(frame *wire.Frame) *wire.Frame {
	if frame.Bitmap == nil {
		return frame
	}
	copied := *frame
	copied.Bitmap = nil
	return &copied
}

func removeBitmaps(actions *node.Actions) {
	for index, outgoing := range actions.Frames {
		actions.Frames[index].Frame = removeBitmap(outgoing.Frame)
	}
}
