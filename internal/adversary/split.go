package adversary

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/availability"
	"treecast/internal/clock"
	"treecast/internal/node"
	"treecast/internal/roster"
	"treecast/internal/schedule"
	"treecast/internal/wire"
)

const (
	// defaultSplitDivisor gives each bitmap to half of the peers.
	defaultSplitDivisor = 2
	// markedShare of the last two pools are left out, which is within the fault bound.
	markedShare = 0.31
	// splitMargin covers the error in a link's delay.
	splitMargin = 25 * time.Millisecond
	// splitStartDelay skips the seconds for which the directory itself has signed.
	splitStartDelay = 4 * time.Second
	// splitHopSuccess asks for the largest bursts.
	splitHopSuccess = 200
)

// splitter signs a bitmap for every round with a corrupt directory's key, and sends it to one
// in adversary.count of its neighbors so that it arrives just before that round. The others
// get it too late. The two bitmaps leave out different leaves and parents of leaves, so a
// message's route shows which one its sender had. It also drops as a first hop.
type splitter struct {
	layerDropper
	colluder    *Colluder
	duties      *schedule.Schedule
	clockOffset time.Duration
	// round is the next one to split, and served the links that have its bitmap.
	round  uint64
	served []*Link
}

func newSplitter(colluder *Colluder) Behavior {
	behavior := &splitter{layerDropper: layerDropper{layers: []int{1}}, colluder: colluder, duties: schedule.New(colluder.Node.Roster)}
	behavior.selectRound(colluder.now, splitStartDelay)
	return behavior
}

func (behavior *splitter) selectRound(now clock.Local, delay time.Duration) {
	networkNow := behavior.colluder.GetStatus(now).Time.Network
	behavior.clockOffset = networkNow.Sub(clock.Network(now))
	behavior.round, behavior.served = behavior.duties.GetRound(networkNow.Add(delay))+1, nil
}

func (behavior *splitter) getRoundStart() clock.Local {
	return clock.Local(behavior.duties.GetRoundStart(behavior.round).Add(-behavior.clockOffset))
}

func (behavior *splitter) RewriteReceivedFrame(now clock.Local, link *Link, frame *wire.Frame) *wire.Frame {
	if frame.Status != nil {
		if delay := clock.Network(now).Add(behavior.clockOffset).Sub(frame.Status.AnnouncedUntil); delay > 0 && delay < time.Second {
			link.delay = (3*cmp.Or(link.delay, delay) + delay) / 4
		}
	}
	return frame
}

// getSendTime returns clock.Never for a link that needs nothing in this round.
func (behavior *splitter) getSendTime(link *Link) clock.Local {
	adversary := behavior.colluder.Adversary
	if adversary.directoryKey.Load() == nil || link.delay == 0 || adversary.IsColluder[link.Peer] || slices.Contains(behavior.served, link) ||
		hashToShare(link.Peer, behavior.round)*float64(cmp.Or(adversary.Settings.Count, defaultSplitDivisor)) >= 1 {
		return clock.Never
	}
	return behavior.getRoundStart().Add(-link.delay - splitMargin)
}

func (behavior *splitter) NextTick() clock.Local {
	due := behavior.getRoundStart()
	for _, link := range behavior.colluder.links {
		due = min(due, behavior.getSendTime(link))
	}
	return max(due, behavior.colluder.now)
}

func (behavior *splitter) RewriteActions(now clock.Local, actions *node.Actions) {
	removeBitmaps(actions)
	for _, link := range behavior.colluder.links {
		if now >= behavior.getSendTime(link) {
			behavior.served = append(behavior.served, link)
			actions.Frames = append(actions.Frames, wire.AddressedFrame{Link: link.ID, Frame: &wire.Frame{Bitmap: behavior.signBitmap()}})
		}
	}
	if now >= behavior.getRoundStart() {
		behavior.selectRound(now, behavior.duties.RoundDuration()/2)
	}
}

// signBitmap returns the same bytes at every colluder.
func (behavior *splitter) signBitmap() []byte {
	adversary, members := behavior.colluder.Adversary, behavior.colluder.Node.Roster
	if signed, exists := adversary.splitBitmaps.Load(behavior.round); exists {
		return signed.([]byte)
	}
	findings := availability.Findings{IssuedAt: behavior.duties.GetRoundStart(behavior.round).Add(-availability.ActivationDelay), HopSuccess: splitHopSuccess}
	// It is the new bitmap in this round, and the old one in the next.
	for age := range uint64(2) {
		round, layerCount := behavior.round+age, members.Parameters.Fanout.LayerCount()
		for layer := max(layerCount-1, 1); layer <= layerCount; layer++ {
			for offset := range behavior.duties.GetPoolSize(layer) {
				relay := behavior.duties.GetPoolMember(round, layer, offset)
				if uint64(hashToShare(relay, ^round)/markedShare) == age {
					findings.Absent = append(findings.Absent, relay)
				}
			}
		}
	}
	signed, _ := adversary.splitBitmaps.LoadOrStore(behavior.round, availability.SignBitmap(members, *adversary.directoryKey.Load(), findings).Bytes())
	return signed.([]byte)
}

// hashToShare returns a uniform number below 1, the same at every colluder.
func hashToShare(member roster.Index, salt uint64) float64 {
	return rand.New(rand.NewPCG(uint64(member), salt)).Float64()
}

func removeBitmaps(actions *node.Actions) {
	for index, outgoing := range actions.Frames {
		if outgoing.Frame.Bitmap != nil {
			copied := *outgoing.Frame
			copied.Bitmap, actions.Frames[index].Frame = nil, &copied
		}
	}
}

// silentDirectory leaves the bitmaps to the splitters from adversary.start_s on.
type silentDirectory struct {
	node.Core
	adversary *Adversary
	self      roster.Index
	isSilent  bool
}

func (directory *silentDirectory) Tick(now clock.Local) {
	directory.isSilent = directory.adversary.hasStarted(directory.self, now)
	directory.Core.Tick(now)
}

func (directory *silentDirectory) TakeActions() node.Actions {
	actions := directory.Core.TakeActions()
	if directory.isSilent {
		removeBitmaps(&actions)
	}
	return actions
}
