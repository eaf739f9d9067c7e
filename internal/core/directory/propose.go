package directory

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/message"
)

const (
	// forwardDelay is how long a follower leaves a message to the leader, which normally has it by gossip too.
	forwardDelay = time.Second
	// repeatDelay is the time between two proposals of a message that stays pooled.
	repeatDelay = time.Second
	// predecessorTimeout is how long a successor awaits its predecessor before it is proposed as an orphan.
	predecessorTimeout = 2 * time.Second
	// maxOmissionCount proposals of one message without a verdict make a follower accuse the leader.
	maxOmissionCount = 4
	// maxOvertakingCount verdicts beyond the size of its pool do so too, which no padding of the checkpoints evades.
	maxOvertakingCount = 2 * chain.MaxVerdictCount
	// maxTrackedCount bounds proposer.tracked. The rest of the pool waits for its turn.
	maxTrackedCount = 3 * chain.MaxVerdictCount
	// maxReadCount bounds the messages that one event reads, so that cells are not delayed.
	maxReadCount = 512
)

// proposer offers the messages of this node's pool to the log, oldest first.
type proposer struct {
	// cursor is the last inbox.Entry.Serial that was added to tracked.
	cursor  uint64
	tracked []*proposal
	// nextForwardAt is in the future while the leader has not acknowledged a proposal.
	nextForwardAt clock.Local
	// spareCount is the number of checkpoints that had room for more verdicts.
	spareCount int
}

type proposal struct {
	entry *inbox.Entry
	// body is nil until the message is due.
	body             *message.Message
	trackedAt, dueAt clock.Local
	isFinished       bool
	// spareCount is proposer.spareCount at the latest attempt, and pooledCount the size of the pool at trackedAt.
	spareCount, pooledCount int
	// omissions is indexed by the leader.
	omissions [chain.MaxDirectoryCount]omission
}

// omission is what has happened under one leader since a message was tracked or set aside.
type omission struct {
	// attemptCount counts a repeat only if proposer.spareCount has changed, so that a backlog is no omission.
	attemptCount, verdictCount int
}

func (tracked *proposal) isOmittedBy(leader int) bool {
	counts := tracked.omissions[leader]
	return counts.attemptCount > maxOmissionCount || counts.verdictCount > tracked.pooledCount+maxOvertakingCount
}

// getDueTime returns when to propose entry for the first time under the present leader.
func (g *group) getDueTime(entry *inbox.Entry) clock.Local {
	listedAt, spreadAt := max(getListingTime(entry), g.now.Local), entry.AddedAt.Add(spreadDelay)
	if entry.ReleasedAt != 0 {
		spreadAt = min(spreadAt, entry.ReleasedAt.Add(appendDelay))
	}
	switch {
	case g.isLeader() && g.isLoaded():
		return max(spreadAt, g.now.Local)
	case g.isLeader():
		return g.now.Local
	case g.isLoaded():
		return listedAt.Add(3 * forwardDelay)
	}
	return listedAt.Add(forwardDelay)
}

// restartProposals follows an election. It postpones nothing, or a leader could prevent all proposals by new terms.
func (g *group) restartProposals() {
	g.proposer.nextForwardAt = g.now.Local
	for _, tracked := range g.proposer.tracked {
		tracked.dueAt = min(tracked.dueAt, g.getDueTime(tracked.entry))
	}
}

func (g *group) trackPool() {
	p := &g.proposer
	p.tracked = slices.DeleteFunc(p.tracked, func(tracked *proposal) bool { return tracked.isFinished || !tracked.entry.IsPooled() })
	for _, entry := range g.Inbox.ListEntries(p.cursor) {
		if len(p.tracked) == maxTrackedCount {
			return
		}
		if p.cursor = entry.Serial; entry.IsPooled() {
			p.tracked = append(p.tracked, &proposal{entry: entry, trackedAt: g.now.Local, dueAt: g.getDueTime(entry), spareCount: -1, pooledCount: g.Inbox.CountPooled()})
		}
	}
	p.cursor = g.Inbox.GetLastSerial()
}

func (g *group) proposePooled() {
	if g.election.leader == noSigner || !g.hasIndex() {
		return
	}
	if g.proposeImport(); g.sequencer.state.header.Import.IsOpen {
		return
	}
	g.trackPool()
	if g.isLeader() {
		g.appendBodies(g.selectBodies(g.countAppendable(), g.getAppendableSize()))
		return
	}
	if slices.ContainsFunc(g.proposer.tracked, func(tracked *proposal) bool { return tracked.isOmittedBy(g.election.leader) }) {
		g.accuseSigner(g.election.leader)
	}
	if g.now.Local < g.proposer.nextForwardAt || g.appliedIndex < g.committedIndex {
		return
	}
	if bodies := g.selectBodies(maxReadCount, min(g.getWindowSize()/2, maxBatchSize)); len(bodies) > 0 {
		encoded := g.encodeMessage(kindProposal)
		for _, body := range bodies {
			encoded = codec.AppendList(encoded, body.Bytes())
		}
		g.proposer.nextForwardAt = g.now.Local.Add(requestTimeout)
		g.sendTo(g.election.leader, encoded)
	}
}

// listDue returns the proposals that are due and whose bodies are at hand, predecessors first.
func (g *group) listDue() (due []*proposal) {
	readCount := 0
	for _, tracked := range g.proposer.tracked {
		if g.now.Local < tracked.dueAt || tracked.isFinished {
			continue
		}
		if tracked.body == nil && readCount < maxReadCount {
			var err error
			tracked.body, err = g.Inbox.ReadEntry(tracked.entry)
			tracked.isFinished = tracked.body == nil && err == nil
			readCount++
		}
		if tracked.body != nil {
			due = append(due, tracked)
		}
	}
	slices.SortStableFunc(due, func(a, b *proposal) int { return cmp.Compare(a.body.Sequence(), b.body.Sequence()) })
	return due
}

// selectBodies returns the messages to propose now, and schedules their repeats.
func (g *group) selectBodies(maxCount, maxSize int) (bodies []*message.Message) {
	if maxCount == 0 || maxSize <= 0 {
		return nil
	}
	isSelected := map[message.ID]bool{}
	for _, due := range g.listDue() {
		if len(bodies) == maxCount || maxSize <= 0 {
			break
		}
		body := due.body
		if body.HasPredecessor() && g.now.Local.Sub(due.trackedAt) < predecessorTimeout {
			if id := body.PredecessorID(); !isSelected[id] && g.leadership.appended[id] == 0 && !g.isListedFrom(id, 0) {
				continue
			}
		}
		if due.isFinished = g.isListedFrom(body.ID(), g.sequencer.state.header.Floor); due.isFinished {
			continue
		}
		if due.dueAt = g.now.Local.Add(repeatDelay); due.spareCount != g.proposer.spareCount {
			due.omissions[g.election.leader].attemptCount++
			due.spareCount = g.proposer.spareCount
		}
		isSelected[body.ID()], bodies, maxSize = true, append(bodies, body), maxSize-len(body.Bytes())
	}
	return bodies
}

// isListedFrom reports whether id has a position from first on. It is false if the index cannot be read.
func (g *group) isListedFrom(id message.ID, first chain.Position) bool {
	position, isListed, _ := g.index.findPosition(id, g.sequencer.state.header.GetIndexSpan())
	return isListed && position >= first
}

// recordVerdicts counts a checkpoint against the messages that it omits, and delays the repeats of those that it sets
// aside. Some of these stay pooled, although the leader has not omitted them, and each further verdict counts as load.
func (g *group) recordVerdicts(checkpoint *chain.Checkpoint) {
	verdictCount := len(checkpoint.Listings) + len(checkpoint.Rejections)
	if verdictCount < maxReadCount {
		g.proposer.spareCount++
	}
	isListedByFingerprint := make(map[message.Fingerprint]bool, verdictCount)
	for _, rejection := range checkpoint.Rejections {
		isListedByFingerprint[message.NewFingerprint(rejection.Hour, rejection.ID)] = false
	}
	for index := range checkpoint.Listings {
		isListedByFingerprint[checkpoint.Listings[index].Fingerprint()] = true
	}
	for _, tracked := range g.proposer.tracked {
		switch isListed, hasVerdict := isListedByFingerprint[tracked.entry.Fingerprint]; {
		case isListed:
			tracked.isFinished = true
		case hasVerdict:
			clear(tracked.omissions[:])
			tracked.dueAt = g.now.Local.Add(omissionTimeout)
		default:
			tracked.omissions[g.election.lastLeader].verdictCount += verdictCount
		}
	}
}

func (g *group) handleProposal(sender int, encoded []byte) {
	// Without an acknowledgement the follower pauses, so it sends little of a backlog that the leader has too.
	if maxCount := min(g.countAppendable(), maxReadCount); maxCount > 0 && g.getAppendableSize() > -minWindowSize {
		previousCount, bodies := g.leadership.unsealedCount, parseUnverified(g.network, encoded, maxCount)
		g.handlingCost += time.Duration(len(bodies)) * proposedBodyCost
		g.appendBodies(slices.DeleteFunc(selectSigned(bodies), func(body *message.Message) bool { return g.isListedFrom(body.ID(), g.sequencer.state.header.Floor) }))
		if g.leadership.unsealedCount > previousCount {
			g.sendTo(sender, g.encodeMessage(kindProposalAck))
		}
	}
}
