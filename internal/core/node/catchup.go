package node

import (
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// catchUp is the download of what was listed before the node last connected.
type catchUp struct {
	startedAt clock.Local
	// It is pending until every position before end is done, and the log is synced up to logEnd, so that readers see those.
	isPending bool
	end       chain.Position
	logEnd    inbox.Position
}

func (node *Node) updateCatchUp() {
	state := &node.catchUp
	switch {
	case !node.gossip.IsCurrent(node.now.Local):
		*state = catchUp{startedAt: node.now.Local, isPending: true, end: node.inbox.Chain.Head().Listed.End}
	case state.isPending && node.inbox.GetCompleteEnd() >= min(state.end, node.inbox.Chain.Head().Listed.End):
		if state.logEnd == 0 {
			state.logEnd = node.inbox.Log.End()
		}
		state.isPending = node.inbox.Log.SyncedEnd() < state.logEnd
	}
}
