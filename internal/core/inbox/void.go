package inbox

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Void messages enter the pool while it has fewer than maxRelistedCount entries. The directories
// list that many well within maxDoubtfulHeadCount, and the pool keeps its room for new messages.
const maxRelistedCount = 4 * chain.MaxVerdictCount

// Void keeps this invariant: if an epoch voids a replicated position, every node gets its message or a gap.
//
// A node offers again all that it has of a branch that it has left. If others may have removed such a message, or
// it leaves the pool without a listing, the node reports a loss. Its void head is the proof, which gossip passes to every node.
type Void struct {
	// Unlisted has the log positions of the void messages that await another verdict.
	Unlisted chain.RangeSet
	// Own is this node's latest branch whose listings an epoch has voided. CompleteEnd and LogEnd are the node's values at that time.
	Own         chain.Branch
	CompleteEnd chain.Position
	LogEnd      Position
	// Loss is the latest void branch that any node has reported, or zero. The log has its gap up to RecordedUntil.
	Loss          chain.Branch
	RecordedUntil clock.Network
}

func (void Void) clone() Void {
	void.Unlisted = slices.Clone(void.Unlisted)
	return void
}

func getLogRange(first, end Position) chain.Range {
	return chain.Range{First: chain.Position(first), End: chain.Position(end)}
}

// undoDelivery makes the message at a void position unlisted, if the log has it. isInOrder says that all earlier void
// positions are undone. The message is then pooled at once, so that its sender does not take it for dropped.
func (inbox *Inbox) undoDelivery(position chain.Position, isInOrder bool) error {
	if !inbox.done.Contains(position) {
		return nil
	}
	checkpoint, err := inbox.Chain.ReadApplied(position)
	if checkpoint == nil {
		return err
	}
	listing := checkpoint.GetListing(position)
	found, err := inbox.FindLogged(listing.Fingerprint(), message.FormRenewed)
	if found.IsLogged && !found.IsSkipped && (inbox.change.epoch != nil || !inbox.newMatches.hasOtherListing(position, found.Position)) {
		if inbox.markUnlisted(found.Position, found.Position+1); isInOrder && inbox.CountPooled() < maxRelistedCount {
			inbox.restoreEarlyKey(EarlyKey{message.NewFingerprint(found.Hour, listing.ID), found.Position, true})
		}
	}
	return err
}

// undoDeliveriesSince makes all messages before end unlisted that can have been listed from start on. Most were delivered before their listing.
func (inbox *Inbox) undoDeliveriesSince(start clock.Network, end Position) (err error) {
	first := min(inbox.Log.Start(), end)
	earlierCount := sort.Search(int(end-first), func(offset int) bool {
		appendTime, readErr := inbox.Log.ReadAppendTime(first + Position(offset))
		err = cmp.Or(err, readErr)
		return appendTime >= start.Add(-verdictTimeout)
	})
	if err == nil {
		inbox.markUnlisted(first+Position(earlierCount), end)
	}
	return err
}

func (inbox *Inbox) markUnlisted(first, end Position) {
	inbox.void.Unlisted.Add(getLogRange(first, end))
	inbox.unlistedCursor = min(inbox.unlistedCursor, first)
}

// matchSet has positions of the chain, and those of their messages in the log.
type matchSet struct{ positions, logged chain.RangeSet }

func (set *matchSet) hasOtherListing(position chain.Position, logged Position) bool {
	return set.logged.Contains(chain.Position(logged)) && !set.positions.Contains(position)
}

// markListed records that position lists the message at a log position.
func (inbox *Inbox) markListed(position chain.Position, logged Position) {
	inbox.void.Unlisted.Remove(getLogRange(logged, logged+1))
	inbox.earlyKeys.removeEvicted(logged)
	if unverified := inbox.Chain.GetUnverified(); unverified.End == 0 {
		inbox.newMatches = matchSet{}
	} else if position >= unverified.First {
		inbox.newMatches.positions.Add(chain.Range{First: position, End: position + 1})
		inbox.newMatches.logged.Add(getLogRange(logged, logged+1))
	}
}

// offerUnlisted pools the next of Void.Unlisted in the order of the log, in which predecessors come first. It
// awaits the end of the verification, which finds void positions from the last to the first.
func (inbox *Inbox) offerUnlisted() {
	unlisted := &inbox.void.Unlisted
	for len(*unlisted) > 0 && inbox.CountPooled() < maxRelistedCount && inbox.Chain.GetUnverified().End == 0 {
		index := slices.IndexFunc(*unlisted, func(span chain.Range) bool { return Position(span.End) > inbox.unlistedCursor })
		if index < 0 {
			return
		}
		span := (*unlisted)[index].Intersect(getLogRange(inbox.unlistedCursor, chain.MaxPosition))
		fingerprints := make([]message.Fingerprint, min(span.Count(), 256))
		count, err := inbox.Log.ReadFingerprints(Position(span.First), fingerprints)
		for offset, fingerprint := range fingerprints[:count] {
			// Other nodes may have forgotten the keys of the hours that this one has, and would deliver those messages twice.
			if logged := Position(span.First) + Position(offset); fingerprint == (message.Fingerprint{}) || fingerprint.Hour < inbox.Log.FirstIndexedHour() {
				unlisted.Remove(getLogRange(logged, logged+1))
				inbox.reportOwnConflict()
			} else {
				inbox.restoreEarlyKey(EarlyKey{fingerprint, logged, true})
			}
		}
		if inbox.unlistedCursor = Position(span.First) + Position(count); err != nil || count == 0 {
			return
		}
	}
}

// IsOfferingUnlisted reports whether more void messages are about to be pooled.
func (inbox *Inbox) IsOfferingUnlisted() bool {
	return inbox.void.Unlisted.CountWithin(getLogRange(inbox.unlistedCursor, chain.MaxPosition)) > 0
}

// isUnlisted reports whether entry is in Void.Unlisted.
func (inbox *Inbox) isUnlisted(entry *Entry) bool {
	return entry.isDelivered && inbox.void.Unlisted.Contains(chain.Position(entry.position))
}

// dropUnlisted gives up the void message at a log position.
func (inbox *Inbox) dropUnlisted(logged Position) {
	inbox.reportOwnConflict()
	if inbox.void.Unlisted.Remove(getLogRange(logged, logged+1)); logged < inbox.void.LogEnd {
		inbox.HandleLoss(&inbox.void.Own)
	}
}

// GetLoss returns Void.Loss. The caller must not modify or retain it.
func (inbox *Inbox) GetLoss() *chain.Branch { return &inbox.void.Loss }

// HandleLoss ignores a report that is invalid, or adds nothing to the known one. Its epoch must have been verified.
func (inbox *Inbox) HandleLoss(reported *chain.Branch) {
	head, known := &reported.Head, &inbox.void.Loss.Head
	// Relays never return to an earlier epoch. So its dates, which a single directory can forge, outrank no later one.
	isLater := head.Epoch > known.Epoch || head.Epoch == known.Epoch && head.ReplicatedTime > known.ReplicatedTime && head.ReplicatedEnd > known.ReplicatedEnd
	if !isLater || !inbox.Chain.Epoch().VoidsReplicated(inbox.Roster.NetworkID(), reported) {
		return
	}
	if head.Epoch != known.Epoch {
		inbox.void.RecordedUntil = 0
	}
	inbox.void.Loss, inbox.persistence.isSaveUrgent = *reported, true
}

// rememberVoidBranch follows the change to an epoch that voids the positions of branch from validEnd on.
func (inbox *Inbox) rememberVoidBranch(branch chain.Branch, validEnd chain.Position) {
	void := &inbox.void
	if void.Unlisted.CountWithin(getLogRange(0, void.LogEnd)) > 0 { // Their proof is about to be replaced.
		inbox.HandleLoss(&void.Own)
	}
	if void.Own, void.CompleteEnd, void.LogEnd = branch, inbox.GetCompleteEnd(), inbox.Log.End(); branch.Head.Floor > validEnd {
		inbox.HandleLoss(&void.Own)
	}
}

// recordLoss appends the gap of Void.Loss, unless this node had those messages, or has the epoch's gap over them.
func (inbox *Inbox) recordLoss() {
	void, epoch := &inbox.void, inbox.Chain.Epoch()
	own, loss := &void.Own.Head, &void.Loss.Head
	if loss.ReplicatedTime <= void.RecordedUntil || inbox.now.Local < inbox.nextGapAt || inbox.mayBeBehind(loss.ReplicatedTime) {
		return
	}
	from, isOwnBranch := max(void.RecordedUntil, epoch.FindFork(void.Loss.Epoch).Time), own.Epoch == loss.Epoch
	if !isOwnBranch && void.Loss.Epoch.Number() > 1 { // This node may also have missed an earlier loss, which nobody reports any more.
		from = max(void.RecordedUntil, min(from, own.ReplicatedTime))
	} else if isOwnBranch && void.CompleteEnd >= own.ReplicatedEnd {
		from = max(from, own.ReplicatedTime)
	}
	until, isFinal := inbox.boundLoss()
	if until == 0 {
		return
	}
	gap := Gap{From: min(from, until), Until: until}
	void.RecordedUntil = loss.ReplicatedTime
	if (!isOwnBranch || void.CompleteEnd < loss.ReplicatedEnd) && (gap.From < epoch.Gap.From || gap.Until > epoch.Gap.Until) {
		inbox.appendGap(gap)
		if inbox.nextGapAt = inbox.now.Local.Add(gapInterval); isFinal {
			void.RecordedUntil = math.MaxInt64
		}
	}
	inbox.saveProgress(true)
}

// boundLoss returns the end of the gap for Void.Loss, or 0 while that is unknown, and whether it covers all further reports of its epoch.
// A single directory can sign any number of reports with any date. So its second gap, or one that would end in the future,
// reaches up to a checkpoint of this epoch that most relays have confirmed. No true report is later.
func (inbox *Inbox) boundLoss() (until clock.Network, isFinal bool) {
	loss, head := &inbox.void.Loss, inbox.Chain.Head()
	isAhead := loss.Head.ReplicatedTime > max(inbox.now.Network, head.Time)
	switch {
	case len(loss.Epoch.GetTerm().Directories) > 1:
	case (isAhead || inbox.void.RecordedUntil > 0) && head.ReplicatedHeight > inbox.Chain.Epoch().Base.Height:
		return head.ReplicatedTime, true
	case isAhead:
		return 0, false
	}
	return loss.Head.ReplicatedTime, false
}
