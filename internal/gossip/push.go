package gossip

import (
	"slices"

	"treecast/internal/clock"
	"treecast/internal/counter"
	"treecast/internal/inbox"
	"treecast/internal/message"
	"treecast/internal/wire"
)

// pushLinkCount trades duplicate bodies against latency.
const pushLinkCount = 1

// pushMessage sends a new message, unrequested, on the first pushLinkCount outbound
// links. It does so only while the message is rare: at most one neighbor has offered it.
func (gossip *Gossip) pushMessage(now clock.Local, pushed *message.Message, wanted *want) {
	if wanted != nil && wanted.offerCount > 1 {
		return
	}
	remainingCount := pushLinkCount
	for _, neighbor := range gossip.links {
		isOffered := wanted != nil && slices.ContainsFunc(neighbor.receiver.queues[wire.StreamLive].getOffers(),
			func(queued offer) bool { return queued.want == wanted })
		if remainingCount == 0 || !neighbor.isOutbound || !neighbor.receiver.hasRange || isOffered {
			continue
		}
		remainingCount--
		if frame := gossip.getFrame(neighbor); len(frame.Pushes) < wire.MaxRequestCount {
			frame.Pushes = append(frame.Pushes, pushed)
			gossip.Uplink.Spend(now, len(pushed.Bytes()))
		}
	}
}

func (gossip *Gossip) handlePushes(now clock.Instant, pushes []*message.Message) {
	for _, pushed := range pushes {
		if pushed != nil && !gossip.isDiskBehind() && gossip.receive(now, pushed, true) == inbox.ResultDuplicate {
			gossip.Counters.Increment(counter.MessageDuplicate)
		}
	}
}
