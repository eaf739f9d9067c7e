package adversary

import (
	"cmp"
	"math/rand/v2"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Under the behavior split, a corrupt directory signs a bitmap for every round. Colluders
// give it to one in adversary.count of their neighbors at the instant at which that round
// starts, so the others get it too late. It and its predecessor leave out different leaves and
// parents of leaves, so a message's route shows which one its sender had.
const (
	defaultSplitDivisor = 2
	// markedShare of the last two pools and the offline relays are within the fault bound.
	markedShare = 0.25
	// splitLead covers a link's delay.
	splitLead = 400 * time.Millisecond
	// signingLead skips the seconds for which the directory has published bitmaps.
	signingLead = 5600 * time.Millisecond
	// splitHopSuccess asks for the largest bursts.
	splitHopSuccess = 200
)

func (adversary *Adversary) getSplitBitmap(round uint64) []byte {
	stored, _ := adversary.splitBitmaps.Load(round)
	encoded, _ := stored.([]byte)
	return encoded
}

// splitDirectory publishes no bitmap from adversary.start_s on, and signs for the splitters.
type splitDirectory struct {
	corruptDirectory
	config   node.Config
	duties   *schedule.Schedule
	isSilent bool
	// credential is the latest checkpoint that has named this directory as the monitor.
	credential availability.Credential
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
	if head := status.Chain.HeadCheckpoint; head != nil && head.Monitor == directory.config.Self {
		directory.credential = availability.NewCredential(head)
	}
	round := directory.duties.GetRound(status.Time.Network.Add(signingLead))
	// Two bitmaps of one second would prove the directory corrupt.
	getSecond := func(round uint64) clock.Network {
		return directory.duties.GetRoundStart(round) / clock.Network(time.Second)
	}
	if getSecond(round) != getSecond(round-1) && directory.adversary.getSplitBitmap(round) == nil {
		directory.adversary.splitBitmaps.Store(round, directory.signBitmap(round, status.Absence))
	}
}

func (directory *splitDirectory) signBitmap(round uint64, offline schedule.Absence) []byte {
	members := directory.config.Roster
	findings := availability.Findings{IssuedAt: directory.duties.GetRoundStart(round).Add(-availability.ActivationDelay), HopSuccess: splitHopSuccess}
	findings.Credential = directory.credential
	for member := range roster.Index(members.MemberCount()) {
		if offline.Contains(member) {
			findings.Absent = append(findings.Absent, member)
		}
	}
	// It is the new bitmap in this round, and the old one in the next.
	for age := range uint64(2) {
		layerCount := members.Parameters.Fanout.LayerCount()
		for layer := max(layerCount-1, 1); layer <= layerCount; layer++ {
			for offset := range directory.duties.GetPoolSize(layer) {
				if relay := directory.duties.GetPoolMember(round+age, layer, offset); uint64(hashToShare(relay, ^(round+age))/markedShare) == age {
					findings.Absent = append(findings.Absent, relay)
				}
			}
		}
	}
	return availability.SignBitmap(members, directory.config.Identity, findings).Bytes()
}

// HandleFrame hides the split bitmaps from the core, whose own would conflict with them.
func (directory *splitDirectory) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	directory.Core.HandleFrame(now, link, removeBitmap(frame))
}

func (directory *splitDirectory) TakeActions() node.Actions {
	actions := directory.Core.TakeActions()
	if directory.isSilent {
		removeBitmaps(&actions)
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
		if start := target.timetable.GetRoundStart(round); target.adversary.getSplitBitmap(round) != nil && start.Sub(target.GetStatus(now).Time.Network) > splitLead/8 {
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
