package scripted

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Link acknowledges every offer without requesting it, claims to have the peer's head, and serves no checkpoint or listed message.
type Link struct {
	Peer roster.Index
	// Salt is that of the peer's Hello.
	Salt message.Salt

	member   *Member
	id       wire.LinkID
	hasHello bool
	status   wire.Status
	statusAt clock.Local
	offers   []Offer
	requests []request
}

// Offer is an announced message. By default, a request for it gets Body at once.
type Offer struct {
	Body *message.Message
	// GetReplyTime, if not nil, is called at the arrival of a request, and returns when to answer it.
	GetReplyTime func() clock.Local
	// Withdraw, if not nil, makes the answer "unavailable", and may add to its frame.
	Withdraw func(answer *wire.Frame)
}

type request struct {
	offer   Offer
	replyAt clock.Local
}

// Announce sends offers in one frame. A nil link ignores them.
func (link *Link) Announce(offers ...Offer) {
	if link == nil {
		return
	}
	frame := &wire.Frame{}
	for _, offer := range offers {
		link.AddOffer(frame, offer)
	}
	link.sendFrame(frame)
}

// AddOffer appends offer to a frame that the link is about to send.
func (link *Link) AddOffer(frame *wire.Frame, offer Offer) {
	key := offer.Body.Fingerprint().Key(link.Salt)
	frame.Offers = append(frame.Offers, wire.Offer{Short: key.Short, Hour: key.Hour})
	link.offers = append(link.offers, offer)
}

func (link *Link) sendFrame(frame *wire.Frame) {
	link.member.output.Frames = append(link.member.output.Frames, wire.AddressedFrame{Link: link.id, Frame: frame})
}

func (link *Link) sendStatus() {
	if now := link.member.Now; now.Sub(link.statusAt) >= time.Second {
		link.statusAt, link.status.RosterSerial = now, link.member.Config.Roster.Serial
		link.sendFrame(&wire.Frame{Status: new(link.status)})
	}
}

func (link *Link) handleFrame(frame *wire.Frame) {
	if frame.Hello != nil {
		link.hasHello, link.Salt = true, frame.Hello.Salt
	}
	link.status.SettledCount += uint64(len(frame.Offers))
	if frame.Status != nil {
		link.status.Epoch, link.status.Height = frame.Status.Epoch, frame.Status.Height
	}
	for _, received := range frame.Requests {
		if received.IsHistory {
			link.sendFrame(&wire.Frame{Bodies: []*message.Message{nil}, IsHistory: true})
			continue
		}
		var pending request
		if received.IsForOffer() && received.OfferNumber < uint64(len(link.offers)) {
			pending.offer = link.offers[received.OfferNumber]
		}
		if pending.offer.GetReplyTime != nil {
			pending.replyAt = pending.offer.GetReplyTime()
		}
		if pending.offer.Withdraw != nil || pending.replyAt == clock.Never {
			link.member.WithheldCount.Add(1)
		}
		link.requests = append(link.requests, pending)
	}
	link.answerRequests()
}

func (link *Link) answerRequests() {
	frame := &wire.Frame{}
	for ; len(link.requests) > 0 && link.requests[0].replyAt <= link.member.Now && len(frame.Bodies) < wire.MaxRequestCount; link.requests = link.requests[1:] {
		if offer := link.requests[0].offer; offer.Withdraw != nil {
			frame.Bodies = append(frame.Bodies, nil)
			offer.Withdraw(frame)
		} else {
			frame.Bodies = append(frame.Bodies, offer.Body)
		}
	}
	if len(frame.Bodies) > 0 {
		link.sendFrame(frame)
	}
}
