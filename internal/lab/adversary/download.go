package adversary

import (
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// downloader forwards cells, but contributes nothing to gossip. It acknowledges
// each announcement without waiting for the body.
type downloader struct{ linkKeeper }

func newDownloader(colluder *Colluder) Behavior {
	base := downloader{linkKeeper{colluder: colluder}}
	if colluder.Adversary.Settings.Count > 0 {
		return &greedyDownloader{base, map[*Link][]wire.Run{}}
	}
	return &base
}

func (behavior *downloader) RewriteActions(_ clock.Local, actions *node.Actions) {
	behavior.colluder.RewriteSentFrames(actions, func(link *Link, frame *wire.Frame) {
		withholdMessages(link, frame)
		acknowledgeEverything(link, frame)
	})
}

// acknowledgeEverything replaces the frame's Status, if it has one, by a copy that
// settles all of the neighbor's announcements.
func acknowledgeEverything(link *Link, frame *wire.Frame) {
	if frame.Status != nil {
		frame.Status = new(*frame.Status)
		frame.Status.Settled = link.NeighborAnnounced
	}
}

// greedyDownloader requests each body from every neighbor that announces it,
// adversary.count times, as far as the link's request window allows.
//
// Its core receives no message. With an empty log it has no reason to close the
// links on which it sees no announcement.
type greedyDownloader struct {
	downloader
	// offered holds the announcements received since the last RewriteActions.
	offered map[*Link][]wire.Run
}

func (behavior *greedyDownloader) AdmitPacket(_ clock.Local, _ roster.Index, packet wire.Packet) bool {
	return packet.Cell == nil || int(packet.Cell.Layer) < behavior.colluder.Node.Roster.Parameters.Fanout.LayerCount()
}

func (behavior *greedyDownloader) RewriteReceivedFrame(now clock.Local, link *Link, frame *wire.Frame) *wire.Frame {
	behavior.offered[link] = append(behavior.offered[link], frame.Runs...)
	frame = behavior.downloader.RewriteReceivedFrame(now, link, frame)
	frame.Runs, frame.Bodies = nil, nil
	withholdListing(frame)
	return frame
}

func (behavior *greedyDownloader) RewriteActions(now clock.Local, actions *node.Actions) {
	behavior.downloader.RewriteActions(now, actions)
	copyCount := behavior.colluder.Adversary.Settings.Count
	for _, link := range behavior.colluder.links {
		var requests []wire.Request
		for _, run := range behavior.offered[link] {
			for index := 0; index < copyCount*len(run.ShortIDs) && link.unansweredCount+len(requests) < wire.MaxRequestCount; index++ {
				requests = append(requests, wire.Request{Stream: run.Stream, Position: run.First + uint64(index/copyCount)})
			}
		}
		if len(requests) > 0 {
			actions.Frames = append(actions.Frames, wire.AddressedFrame{Link: link.ID, Frame: &wire.Frame{Requests: requests}})
		}
	}
	clear(behavior.offered)
}
