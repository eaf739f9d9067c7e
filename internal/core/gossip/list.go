package gossip

import (
	"errors"
	"slices"

	"treecast/internal/core/uplink"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

const (
	// Older checkpoints are requested in aligned pages of positions, whose listings fit into one reply.
	listPageSize = 1024
	// maxListRequestCount requests are open at a time, so that lists leave a slow downlink room for the heads.
	maxListRequestCount = 2
)

// listLink is the state of the exchange of older checkpoints on one link.
type listLink struct {
	// requested is empty unless this node's request is unanswered.
	requested            chain.Range
	requestedAt, retryAt clock.Local
	// unanswered is the neighbor's request, or nil.
	unanswered *chain.Range
}

// exchangeLists processes the parts of a frame that concern older checkpoints.
func (gossip *Gossip) exchangeLists(now clock.Instant, neighbor *link, frame *wire.Frame) error {
	state := &neighbor.lists
	if frame.ListRequest != nil && state.unanswered != nil || frame.Lists != nil && state.requested.IsEmpty() {
		return errors.New("lists are requested twice, or answer no request")
	}
	if frame.ListRequest != nil {
		state.unanswered = frame.ListRequest
		gossip.scheduleServe(now.Local)
	}
	if frame.Lists != nil {
		if !gossip.receiveCheckpoints(now, frame.Lists) || !frame.Lists.Checkpoints[0].Listed.Contains(state.requested.First) {
			state.retryAt = now.Local.Add(minPenalty)
		} else if gossip.isListOverdue(now.Local, state) {
			state.retryAt = now.Local.Add(stallTimeout)
		}
		state.requested = chain.Range{}
		gossip.pullLists(now.Local)
	}
	return nil
}

func (gossip *Gossip) isListOverdue(now clock.Local, state *listLink) bool {
	return now.Sub(state.requestedAt) > 2*gossip.getRequestTimeout()
}

// serveLists answers the link's request, and reports whether it has.
func (gossip *Gossip) serveLists(now clock.Local, neighbor *link) bool {
	if neighbor.lists.unanswered == nil {
		return false
	}
	var reply checkpointReply
	for remaining := *neighbor.lists.unanswered; !remaining.IsEmpty() && !reply.isFull(); {
		checkpoint, err := gossip.Inbox.Chain.LoadCheckpoint(remaining.First)
		if err != nil && reply.size == 0 {
			gossip.scheduleServe(now.Add(readRetryInterval))
			return false
		}
		if checkpoint == nil {
			break
		}
		reply.addCheckpoint(checkpoint)
		remaining.First = checkpoint.Listed.End
	}
	neighbor.lists.unanswered = nil
	gossip.Uplink.Spend(now, uplink.ClassHistory, addSegmentHeaders(reply.size))
	gossip.sendAlone(now, neighbor, &wire.Frame{Lists: &reply.CheckpointReply})
	return true
}

// pullLists requests the checkpoints above the floor that the node lacks: first those that hold up new messages, then the oldest.
func (gossip *Gossip) pullLists(now clock.Local) {
	follower := gossip.Inbox.Chain
	if follower.FindUnstored(0).IsEmpty() || follower.HasConflict() {
		return
	}
	var openPages []chain.Position
	for _, neighbor := range gossip.links {
		if state := &neighbor.lists; !state.requested.IsEmpty() && !gossip.isListOverdue(now, state) {
			openPages = append(openPages, state.requested.First/listPageSize)
		}
	}
	for neighbor := range gossip.listLinksFromRandom() {
		if len(openPages) >= maxListRequestCount || !gossip.Inbox.Budget.AllowsList(len(openPages)) {
			return
		}
		state := &neighbor.lists
		if !state.requested.IsEmpty() || now < state.retryAt || !gossip.isOnSameEpoch(neighbor) {
			continue
		}
		if state.requested = gossip.selectList(neighbor, openPages); !state.requested.IsEmpty() {
			state.requestedAt, gossip.getFrame(neighbor).ListRequest = now, new(state.requested)
			openPages = append(openPages, state.requested.First/listPageSize)
		}
	}
}

// selectList returns the positions, within one page outside openPages, whose checkpoints to request from neighbor.
func (gossip *Gossip) selectList(neighbor *link, openPages []chain.Position) chain.Range {
	findWithin := func(span chain.Range) chain.Range {
		for _, held := range neighbor.status.Held {
			for remaining := held.Intersect(span); !remaining.IsEmpty(); {
				missing := gossip.Inbox.Chain.FindUnstored(remaining.First).Intersect(remaining)
				page := getPage(missing.First)
				if !missing.IsEmpty() && !slices.Contains(openPages, missing.First/listPageSize) {
					return missing.Intersect(page)
				}
				if remaining.First = page.End; missing.IsEmpty() {
					break
				}
			}
		}
		return chain.Range{}
	}
	for _, position := range gossip.Inbox.ListUnopenedPredecessors() {
		if selected := findWithin(getPage(position)); !selected.IsEmpty() {
			return selected
		}
	}
	return findWithin(chain.Range{End: chain.MaxPosition})
}

func getPage(position chain.Position) chain.Range {
	first := position / listPageSize * listPageSize
	return chain.Range{First: first, End: first + listPageSize}
}
