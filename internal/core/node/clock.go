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
	node.now = node.clock.GetInstant(now)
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

// enforceEarliestTime keeps network time from settling before a roster whose activation the chain has passed, because
// nodes erase the earlier ones. Neither the operator's clock nor the directories' can raise the time alone.
func (node *Node) enforceEarliestTime(now clock.Local) {
	earliest := node.rosters.GetNewest().GetActivation()
	if earliest > node.inbox.Chain.Head().Time {
		earliest = node.roster.GetActivation()
	}
	if earliest <= node.inbox.Chain.Head().Time && earliest.Sub(node.clock.GetInstant(now).Network) > maxReactivationWait {
		node.prober.RaiseTime(now, earliest)
	}
}
