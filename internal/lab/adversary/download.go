package adversary

import (
	"slices"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// downloader forwards cells, but contributes nothing to gossip. It settles each offer without
// waiting for the body, and tells the directories that it has synced everything.
type downloader struct {
	Honest
	colluder *Colluder
}

func newDownloader(colluder *Colluder) Behavior {
	colluder.areOffersWithheld = true
	if colluder.Adversary.Settings.Count > 0 {
		return &greedyDownloader{downloader: downloader{colluder: colluder}, offerCounts: map[*Link]int{}}
	}
	return downloader{colluder: colluder}
}

func (behavior downloader) RewriteActions(_ clock.Local, actions *node.Actions) {
	rewriteProbeReplies(actions, claimEverythingSynced)
	behavior.colluder.RewriteSentFrames(actions, func(link *Link, frame *wire.Frame) {
		withholdMessages(link, frame)
		// The core may request an offer that an earlier Status has settled, which would close the link.
		frame.Requests = slices.Clone(frame.Requests)
		for index, request := range frame.Requests {
			if request.IsForOffer() && request.OfferNumber < link.claimedSettledCount {
				frame.Requests[index] = wire.Request{Fingerprint: message.NewFingerprint(0, message.ID{1})}
			}
		}
		if frame.Status != nil {
			frame.Status = new(*frame.Status)
			frame.Status.SettledCount, link.claimedSettledCount = link.receivedOfferCount, link.receivedOfferCount
		}
	})
}

// greedyDownloader requests each body from every neighbor that offers it, and adversary.count - 1
// further ones by fingerprint, as far as the link's request window allows.
//
// Its core receives no message, so it has no reason to close the links on which it sees no offer.
type greedyDownloader struct {
	downloader
	// offerCounts counts the offers received since the last RewriteActions.
	offerCounts map[*Link]int
	latest      message.Fingerprint
}

func (behavior *greedyDownloader) AdmitPacket(_ clock.Local, _ roster.Index, packet wire.Packet) bool {
	return !behavior.colluder.isLeafCell(packet)
}

func (behavior *greedyDownloader) RewriteReceivedFrame(_ clock.Local, link *Link, frame *wire.Frame) *wire.Frame {
	behavior.offerCounts[link] += len(frame.Offers)
	if len(frame.Bodies) > 0 && frame.Bodies[0] != nil {
		behavior.latest = frame.Bodies[0].Fingerprint()
	}
	frame = new(*frame)
	withholdMessages(link, frame)
	frame.Offers, frame.Bodies = nil, nil
	if frame.Status != nil {
		frame.Status = &wire.Status{SettledCount: frame.Status.SettledCount, HopSuccess: frame.Status.HopSuccess, RosterSerial: frame.Status.RosterSerial}
	}
	return frame
}

func (behavior *greedyDownloader) RewriteActions(now clock.Local, actions *node.Actions) {
	behavior.downloader.RewriteActions(now, actions)
	copyCount := behavior.colluder.Adversary.Settings.Count
	// The requests precede the statuses that settle their offers.
	var frames []wire.AddressedFrame
	for _, link := range behavior.colluder.links {
		var requests []wire.Request
		offerCount := behavior.offerCounts[link]
		for index := range min(copyCount*offerCount, wire.MaxRequestCount-link.unansweredCount) {
			if index%copyCount == 0 {
				requests = append(requests, wire.Request{OfferNumber: link.receivedOfferCount - uint64(offerCount-index/copyCount)})
			} else if repeat := (wire.Request{Fingerprint: behavior.latest}); !repeat.IsForOffer() {
				requests = append(requests, repeat)
			}
		}
		if len(requests) > 0 {
			frames = append(frames, wire.AddressedFrame{Link: link.ID, Frame: &wire.Frame{Requests: requests}})
		}
	}
	actions.Frames = append(frames, actions.Frames...)
	clear(behavior.offerCounts)
}
