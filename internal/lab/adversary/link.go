package adversary

import (
	"cmp"
	"slices"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Link is what a colluder knows about one of its gossip links. A behavior can offer messages
// on it that the core does not have. The link hides those offers from the core, and serves them.
type Link struct {
	ID         wire.LinkID
	Peer       roster.Index
	IsOutbound bool

	// neighborHello is nil until the neighbor's first frame, and sentStatus until the colluder's.
	neighborHello *wire.Hello
	sentStatus    *wire.Status
	// The core believes that it has sent coreOfferCount offers. The neighbor has settled settledCount of sentOfferCount.
	coreOfferCount, sentOfferCount, settledCount, receivedOfferCount uint64
	// claimedSettledCount is the SettledCount of a downloader's latest Status.
	claimedSettledCount uint64
	// unansweredCount is the requests sent whose bodies have not arrived.
	unansweredCount int
	// droppedPushCount is the pushes that a badParent has dropped.
	droppedPushCount uint64

	// addedOffers are the behavior's unsettled offers. settledAddedCount is the number of its earlier ones.
	addedOffers       []addedOffer
	settledAddedCount uint64
	// replies has an element for each of the neighbor's unanswered requests. It is nil for one that the core answers.
	replies []*message.Message

	// A postponer holds these back. The first of heldStatuses is the last one sent.
	heldStatuses []datedStatus
	heldFrames   []wire.AddressedFrame
	heldHeads    *wire.CheckpointReply
	flushedAt    clock.Network
	markedRound  uint64
}

type addedOffer struct {
	number uint64
	body   *message.Message
}

// offerMessages offers as many of bodies as the neighbor's window allows.
func (link *Link) offerMessages(actions *node.Actions, bodies ...*message.Message) {
	// Half of the window is left to the core, which does not count these offers.
	bodies = bodies[:min(len(bodies), max(wire.OfferWindow/2-int(link.sentOfferCount-link.settledCount), 0))]
	if link.neighborHello == nil || link.sentStatus == nil || len(bodies) == 0 {
		return
	}
	frame := &wire.Frame{Status: link.sentStatus}
	for _, outgoing := range actions.Frames {
		if outgoing.Link == link.ID {
			frame.Status = cmp.Or(outgoing.Frame.Status, frame.Status)
		}
	}
	for _, body := range bodies {
		key := body.Fingerprint().Key(link.neighborHello.Salt)
		frame.Offers = append(frame.Offers, wire.Offer{Short: key.Short, Hour: key.Hour, HasToken: body.HasToken()})
		link.addedOffers = append(link.addedOffers, addedOffer{link.sentOfferCount, body})
		link.sentOfferCount++
	}
	link.sendFrame(actions, frame)
}

func (link *Link) sendFrame(actions *node.Actions, frame *wire.Frame) {
	actions.Frames = append(actions.Frames, wire.AddressedFrame{Link: link.ID, Frame: frame})
}

func (link *Link) findAddedOffer(number uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(link.addedOffers, number, func(added addedOffer, number uint64) int { return cmp.Compare(added.number, number) })
}

// translateReceived returns frame in the numbering of the core's offers.
func (link *Link) translateReceived(frame *wire.Frame, areOffersWithheld bool) *wire.Frame {
	link.neighborHello = cmp.Or(frame.Hello, link.neighborHello)
	link.receivedOfferCount += uint64(len(frame.Offers))
	link.unansweredCount -= len(frame.Bodies)
	if frame.Status != nil {
		link.settledCount = frame.Status.SettledCount
	}
	if len(link.addedOffers) == 0 && link.settledAddedCount == 0 && !areOffersWithheld {
		for _, request := range frame.Requests {
			link.awaitCoreReply(request)
		}
		return frame
	}
	translated := *frame
	translated.Requests = nil
	for _, request := range frame.Requests {
		if index, isAdded := link.findAddedOffer(request.OfferNumber); request.IsForOffer() && isAdded {
			link.replies = append(link.replies, link.addedOffers[index].body)
			continue
		} else if request.IsForOffer() {
			request.OfferNumber -= link.settledAddedCount + uint64(index)
		}
		translated.Requests = append(translated.Requests, request)
		link.awaitCoreReply(request)
	}
	if frame.Status != nil {
		count, _ := link.findAddedOffer(link.settledCount)
		link.addedOffers, link.settledAddedCount = link.addedOffers[count:], link.settledAddedCount+uint64(count)
		translated.Status = new(*frame.Status)
		if translated.Status.SettledCount -= link.settledAddedCount; areOffersWithheld {
			translated.Status.SettledCount = link.coreOfferCount // The core would close the link as stalled.
		}
	}
	return &translated
}

// awaitCoreReply omits a request for history, because no reply of the behavior waits behind it.
func (link *Link) awaitCoreReply(request wire.Request) {
	if !request.IsHistory {
		link.replies = append(link.replies, nil)
	}
}

// translateSent returns a frame of the core with the behavior's bodies among its own, in the order of the requests.
func (link *Link) translateSent(frame *wire.Frame, areOffersWithheld bool) *wire.Frame {
	if link.coreOfferCount += uint64(len(frame.Offers)); areOffersWithheld && len(frame.Offers)+len(frame.Pushes) > 0 {
		frame = new(*frame)
		frame.Offers, frame.Pushes = nil, nil
	}
	link.sentOfferCount += uint64(len(frame.Offers))
	for index := 0; index < len(frame.Bodies) && !frame.IsHistory; index++ {
		if added := link.takeAddedBodies(); len(added) > 0 {
			frame = new(*frame)
			frame.Bodies = slices.Concat(frame.Bodies[:index], added, frame.Bodies[index:])
			index += len(added)
		}
		link.replies = link.replies[min(len(link.replies), 1):]
	}
	return frame
}

// takeAddedBodies returns the replies that await none of the core's.
func (link *Link) takeAddedBodies() (bodies []*message.Message) {
	for ; len(link.replies) > 0 && link.replies[0] != nil; link.replies = link.replies[1:] {
		bodies = append(bodies, link.replies[0])
	}
	return bodies
}

func (link *Link) recordSent(frame *wire.Frame) {
	link.sentStatus = cmp.Or(frame.Status, link.sentStatus)
	link.unansweredCount += len(frame.Requests)
}
