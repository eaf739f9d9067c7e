package node

import (
	"treecast/internal/core/relay"
	"treecast/internal/format/message"
)

// takeContent fills a tree. A tree over pools that nobody else uses would name its
// sender, so with a stale roster even a burst that has begun waits.
func (node *Node) takeContent(offer relay.Offer) relay.Content {
	if node.hasStaleRoster() {
		return relay.Content{}
	}
	return node.sender.TakeAttempt(offer)
}

func (node *Node) recordTree(content *message.Message) {
	if content != nil {
		node.sender.RecordEmission(node.now.Local, content)
	}
	if node.roster.IsLarge() {
		hopSuccess := max(decodeHopSuccess(node.hopSuccess), decodeHopSuccess(node.gossip.GetHopSuccess(node.getOwnHopSuccess())))
		node.arrivalProbability = node.estimateArrivalProbability(hopSuccess)
	}
}

// Colluders can lower both estimates of the hop success, so the probability of an arrival has a floor.
// It is higher while a bitmap leaves out the offline relays (journal/bugs/retried-single-tip-is-named.md).
const (
	minArrivalProbability           = 0.1
	minArrivalProbabilityWithBitmap = 0.25
)

func (node *Node) estimateArrivalProbability(hopSuccess float64) float64 {
	floor := minArrivalProbability
	if node.availability.GetActive(node.now.Network) != nil {
		floor = minArrivalProbabilityWithBitmap
	}
	return max(node.roster.Parameters.ComputeTreeSuccess(hopSuccess), floor)
}
