package node

import (
	"cmp"
	"time"

	"treecast/internal/format/clock"
)

// networkTimeTimeout is how long a node with a majority awaits network time before it links without. P1 counts it after 10 s.
const networkTimeTimeout = 5 * time.Second

// isTimeTrusted reports whether a message may be signed or given up by network time. A few
// samples synchronize the clock, which suffices for relaying, but can confirm a wrong time.
func (node *Node) isTimeTrusted() bool {
	return node.clock.IsSynchronized() && node.prober.IsTimeProven()
}

func (node *Node) advanceTime(now clock.Local) clock.Instant {
	node.now, node.inbox.IsUnsynchronized = node.clock.GetInstant(now), !node.clock.IsSynchronized()
	node.continuity.observeTime(node.now)
	return node.now
}

// selectInboxTime lets a node receive although the relays that answer do not agree on the time.
func (node *Node) selectInboxTime() {
	if node.isTimeTrusted() || !node.prober.HasMajority() {
		node.timeAwaitedSince, node.inbox.UsesChainTime = 0, false
		return
	}
	node.timeAwaitedSince = cmp.Or(node.timeAwaitedSince, node.now.Local)
	node.inbox.UsesChainTime = node.now.Local.Sub(node.timeAwaitedSince) >= networkTimeTimeout
}

// enforceEarliestTime applies the bound of getEarliestTime to rosters and heads that arrive after the start, so that the nodes
// that had them first do not keep another time. Neither the operator's clock nor the directories' can raise the time alone.
func (node *Node) enforceEarliestTime(now clock.Local) {
	earliest := min(node.rosters.GetNewest().GetActivation(), node.inbox.Chain.Head().Time)
	if earliest.Sub(node.clock.GetInstant(now).Network) > maxReactivationWait {
		node.prober.RaiseTime(now, earliest)
	}
}
