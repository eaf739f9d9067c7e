package adversary

import (
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// staller announces each message as soon as it has logged it, ahead of the honest
// nodes' batched announcements, to attract the requests. It serves them after
// adversary.delay_ms, or never if that is 0.
type staller struct {
	linkKeeper
	replies delayQueue[wire.AddressedFrame]
}

func newStaller(colluder *Colluder) Behavior {
	behavior := &staller{linkKeeper: linkKeeper{colluder: colluder, passedStreams: []wire.Stream{wire.StreamHistory}}}
	behavior.replies.delay = colluder.Adversary.Settings.Delay.Duration()
	return behavior
}

// RewriteReceivedFrame takes the requests away from the core, which has not
// announced all of their positions yet.
func (behavior *staller) RewriteReceivedFrame(now clock.Local, link *Link, frame *wire.Frame) *wire.Frame {
	if len(frame.Requests) > 0 && behavior.replies.delay > 0 {
		bodies := make([]*message.Message, len(frame.Requests))
		for index, request := range frame.Requests {
			if request.Stream != wire.StreamOrphan {
				bodies[index], _ = behavior.colluder.Node.Log.ReadMessage(inbox.Position(request.Position))
			}
		}
		behavior.replies.push(now, wire.AddressedFrame{Link: link.ID, Frame: &wire.Frame{Bodies: bodies}})
	}
	frame = behavior.linkKeeper.RewriteReceivedFrame(now, link, frame)
	frame.Requests = nil
	return frame
}

func (behavior *staller) RewriteActions(now clock.Local, actions *node.Actions) {
	colluder := behavior.colluder
	colluder.RewriteSentFrames(actions, func(_ *Link, frame *wire.Frame) {
		frame.Runs = removeRuns(frame.Runs, wire.StreamLive, wire.StreamOrphan)
	})
	for _, link := range colluder.links {
		if link.neighborHello == nil {
			continue
		}
		// On a new link, the core's Range is among the actions and not yet recorded as sent.
		first := max(link.announced[wire.StreamLive], link.CoreAnnounced[wire.StreamLive])
		if runs := buildLiveRuns(colluder.Node.Log, inbox.Position(first), link.neighborHello.Salt); len(runs) > 0 {
			actions.Frames = append(actions.Frames, wire.AddressedFrame{Link: link.ID, Frame: &wire.Frame{Runs: runs}})
		}
	}
	actions.Frames = behavior.replies.appendDue(now, actions.Frames)
}

func (behavior *staller) NextTick() clock.Local { return behavior.replies.getNextDue() }

// removeRuns returns a copy of runs without those of streams.
func removeRuns(runs []wire.Run, streams ...wire.Stream) []wire.Run {
	return slices.DeleteFunc(slices.Clone(runs), func(run wire.Run) bool { return slices.Contains(streams, run.Stream) })
}

// buildLiveRuns announces the log from first on, as far as one frame allows.
func buildLiveRuns(log inbox.Log, first inbox.Position, salt message.Salt) []wire.Run {
	fingerprints := make([]message.Fingerprint, min(log.End()-first, wire.MaxAnnouncedCount))
	var runs []wire.Run
	count, _ := log.ReadFingerprints(first, fingerprints)
	for offset, fingerprint := range fingerprints[:count] {
		// A gap has hour 0, so it gets a run of its own, which only skips.
		if len(runs) == 0 || runs[len(runs)-1].Hour != fingerprint.Hour {
			runs = append(runs, wire.Run{Stream: wire.StreamLive, First: uint64(first) + uint64(offset), Hour: fingerprint.Hour})
		}
		if run := &runs[len(runs)-1]; fingerprint == (message.Fingerprint{}) {
			run.First++
		} else {
			run.ShortIDs = append(run.ShortIDs, fingerprint.Key(salt).Short)
		}
	}
	return runs
}
