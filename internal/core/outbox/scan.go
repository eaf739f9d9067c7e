package outbox

import (
	"cmp"
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

const (
	// maxScanCount is the number of stored checkpoints that one Tick reads.
	maxScanCount = 64
	// rescanCount exceeds the positions that are listed within AcceptedReceiptLifetime, the age of the oldest Seed.
	rescanCount = 1 << 16
)

// scanner is the search of the chain for the outbox's messages. It reads only what the node has fetched anyway.
type scanner struct {
	// epoch is the one to which all positions in the outbox refer.
	epoch chain.EpochID
	// followedEpoch is nil until the node has had that epoch in this process.
	followedEpoch *chain.Epoch
	// head is the newest checkpoint whose rejections have been read.
	head chain.Header
	// scanned has the positions that need no further search. Those that the node still fetches are holes in it.
	scanned chain.RangeSet
	// damaged is the part of scanned whose stored checkpoints could not be read.
	damaged chain.RangeSet
	// channelsScannedEnd is Snapshot.ScannedEnd.
	channelsScannedEnd chain.Position
}

func newScanner(snapshot Snapshot) scanner {
	first := chain.Position(chain.MaxPosition)
	if slices.ContainsFunc(snapshot.Channels, Channel.hasKey) {
		first = snapshot.ScannedEnd
	}
	for _, record := range snapshot.Records {
		if record.Receipt.State == StatePending && record.Search.Result != SearchListed {
			first = min(first, record.Search.Position)
		}
	}
	resumed := scanner{epoch: snapshot.Epoch, channelsScannedEnd: snapshot.ScannedEnd}
	if first < chain.MaxPosition {
		resumed.scanned.Add(chain.Range{End: first})
	}
	return resumed
}

// hasCurrentEpoch is false while the log lacks the outbox's epoch, as after a crash.
func (outbox *Outbox) hasCurrentEpoch() bool {
	return outbox.scanner.epoch == outbox.Inbox.Chain.Epoch().ID()
}

// isScanned reports whether all positions from first to the head have been searched.
func (outbox *Outbox) isScanned(first chain.Position) bool {
	return outbox.hasCurrentEpoch() && outbox.scanner.scanned.FindMissing(first).First >= outbox.Inbox.Chain.Head().Listed.End
}

// getSearchStart returns Search.Position for a message that is signed now.
func (outbox *Outbox) getSearchStart() chain.Position {
	head := outbox.Inbox.Chain.Head()
	if outbox.hasCurrentEpoch() {
		return head.Listed.End
	}
	return head.Floor
}

// followChain applies the checkpoints that the node has received since the last call.
func (outbox *Outbox) followChain(now clock.Instant) {
	s, followed := &outbox.scanner, outbox.Inbox.Chain
	if epoch := followed.Epoch(); epoch.ID() > s.epoch {
		outbox.voidPositions(max(epoch.GetValidEnd(s.epoch), epoch.FindFork(s.followedEpoch).End))
		s.epoch, s.head = epoch.ID(), chain.Header{}
	}
	if !outbox.hasCurrentEpoch() {
		return
	}
	s.followedEpoch = followed.Epoch()
	if first := followed.TakeAbandoned(); first < chain.MaxPosition {
		outbox.voidPositions(first)
		s.head.Height = min(s.head.Height, followed.Head().Height)
	}
	if head := followed.Head(); outbox.isIdle() {
		s.scanned, s.head = append(s.scanned[:0], chain.Range{End: head.Listed.End}), *head
	}
	for _, head := range followed.ListRecent(s.head.Height) {
		outbox.scanListings(head)
		outbox.scanRejections(now, head)
		outbox.reviewTokenMode(now, &s.head, &head.Header)
		s.head = head.Header
	}
	outbox.advanceSearches()
	outbox.scanStoredCheckpoints()
	outbox.chargeTokenSplit(now.Local)
	outbox.reviewBitmap(now)
}

// confirmListing reports whether the chain has pending at its stored position. If not, a crash has
// come between the abandonment of a branch and the outbox's write, and the search starts again.
func (outbox *Outbox) confirmListing(pending *entry) bool {
	followed, position := outbox.Inbox.Chain, pending.Search.Position
	checkpoint, err := followed.ReadCheckpoint(position)
	if checkpoint != nil && checkpoint.GetListing(position).ID != pending.Receipt.ID {
		outbox.voidPositions(min(position, followed.Head().Floor))
		return false
	}
	return err == nil
}

// voidPositions forgets what an earlier epoch or an abandoned branch has listed from validEnd on.
func (outbox *Outbox) voidPositions(validEnd chain.Position) {
	s := &outbox.scanner
	s.scanned.Remove(chain.Range{First: validEnd, End: chain.MaxPosition})
	s.channelsScannedEnd = min(s.channelsScannedEnd, validEnd)
	for _, pending := range outbox.entries {
		pending = cmp.Or(pending.beforeAcceptance, pending)
		pending.acceptance, pending.rejection, pending.orphanedHeight = acceptanceTimer{}, rejection{}, 0
		if pending.Search.Start = min(pending.Search.Start, validEnd); pending.Message != nil {
			pending.hourBeforeEpoch = pending.Message.Hour()
		}
		if search := &pending.Search; search.Position >= validEnd {
			if search.Position = validEnd; search.Result == SearchListed {
				search.Result = SearchOpen
			}
		}
	}
	for _, channel := range outbox.channels {
		if channel.Listed.Sequence > 0 && channel.Listed.Position >= validEnd {
			outbox.amendChannel(channel.Tag, func(voided *Channel) { voided.Listed = ChannelListing{} })
		}
	}
	outbox.unlocated = outbox.listUnlocated()
}

// advanceSearches moves the stored positions past what has been scanned.
func (outbox *Outbox) advanceSearches() {
	s := &outbox.scanner
	s.channelsScannedEnd = s.scanned.FindMissing(s.channelsScannedEnd).First
	for _, pending := range outbox.entries {
		if !pending.isFinal() && pending.Search.Result != SearchListed {
			pending.Search.Position = s.scanned.FindMissing(pending.Search.Position).First
		}
	}
}

// rescanBefore searches again for a message that a rolled-back disk may have signed before, from the same Seed.
func (outbox *Outbox) rescanBefore(end chain.Position) {
	outbox.scanner.scanned.Remove(chain.Range{First: max(end-min(end, rescanCount), outbox.Inbox.Chain.Head().Floor), End: end})
}

// scanStoredCheckpoints searches the holes whose checkpoints have arrived. A failed read is repeated at the next call.
func (outbox *Outbox) scanStoredCheckpoints() {
	followed, next := outbox.Inbox.Chain, chain.Position(0)
	for range maxScanCount {
		hole := outbox.scanner.scanned.FindMissing(next).Intersect(chain.Range{End: followed.Head().Listed.End})
		if hole.IsEmpty() {
			return
		}
		if unstored := followed.FindUnstored(hole.First); unstored.Contains(hole.First) {
			next = unstored.End
			continue
		}
		switch checkpoint, err := followed.ReadCheckpoint(hole.First); {
		case err != nil:
			return
		case checkpoint != nil:
			outbox.scanListings(checkpoint)
			next = checkpoint.Listed.End
		case !followed.IsVerified(hole.First): // VerifyAncestors has it fetched.
			next = followed.GetUnverified().End
		case hole.First < followed.Head().Floor:
			outbox.recordGap(hole.Intersect(chain.Range{End: followed.Head().Floor}))
		case followed.IsRereading(): // That has it fetched.
			return
		default: // A request for a damaged checkpoint would expose this node.
			damaged := chain.Range{First: hole.First, End: hole.First + 1}
			outbox.scanner.damaged.Add(damaged)
			outbox.recordGap(damaged)
		}
	}
}

// rescanDamaged searches the damaged checkpoints again, because the node fetches one that its inbox or a neighbor needs.
func (outbox *Outbox) rescanDamaged() {
	s := &outbox.scanner
	for _, damaged := range s.damaged {
		s.scanned.Remove(damaged)
	}
	s.damaged = nil
}

// recordGap gives up the search of positions whose checkpoints this node cannot read.
func (outbox *Outbox) recordGap(gap chain.Range) {
	head := outbox.Inbox.Chain.Head()
	outbox.scanner.scanned.Add(gap)
	outbox.check.hasGap = outbox.check.hasGap || outbox.scanner.channelsScannedEnd < gap.End
	for _, pending := range outbox.entries {
		switch search := &pending.Search; {
		case pending.isFinal() || search.Result == SearchListed || search.Position >= gap.End:
		case gap.End <= head.Floor && head.FloorTime < pending.SubmittedAt:
			if pending.Message.Form() == message.FormRenewed { // renewChannel advances SubmittedAt if Renewal.IsUnsent, which can be wrong.
				search.Result = cmp.Or(search.Result, SearchGapBeforeSending)
			}
		case pending.Renewal.IsUnsent:
			search.Result = SearchGapBeforeSending
		default:
			search.Result = SearchGapAfterSending
		}
	}
}

func (outbox *Outbox) scanListings(checkpoint *chain.Checkpoint) {
	outbox.scanner.scanned.Add(checkpoint.Listed)
	for index, listing := range checkpoint.Listings {
		position := checkpoint.Listed.First + chain.Position(index)
		if own := outbox.entriesByID[listing.ID]; own != nil {
			if !own.isFinal() {
				own.Search.Result, own.Search.Position = SearchListed, position
			}
			outbox.recordChannelListing(own.Receipt.Tag, ChannelListing{own.Receipt.Sequence, position}, checkpoint)
		} else if accepted, exists := outbox.unlocated[listing.ID]; exists {
			delete(outbox.unlocated, listing.ID)
			outbox.recordChannelListing(accepted.Tag, ChannelListing{accepted.Sequence, position}, checkpoint)
		}
	}
	outbox.detectForks(checkpoint)
}

// recordChannelListing advances Channel.Listed. Later checkpoints are then searched again, for its successor.
func (outbox *Outbox) recordChannelListing(tag message.Tag, listed ChannelListing, checkpoint *chain.Checkpoint) {
	for _, latest := range outbox.unlocated {
		if latest.Tag == tag && latest.Sequence > listed.Sequence {
			return // Its successor may have no record any more, and would be taken for a fork.
		}
	}
	outbox.amendChannel(tag, func(channel *Channel) {
		if channel.hasKey() && listed.Sequence > channel.Listed.Sequence {
			channel.Listed = listed
			if outbox.check.storedTags[tag] {
				outbox.scanner.scanned.Remove(chain.Range{First: checkpoint.Listed.End, End: chain.MaxPosition})
			}
		}
	})
}

func (outbox *Outbox) scanRejections(now clock.Instant, head *chain.Checkpoint) {
	for _, rejected := range head.Rejections {
		switch own := outbox.entriesByID[rejected.ID]; {
		case own == nil || own.isFinal() || own.Search.Result == SearchListed || !rejected.AppliesTo(own.Message.Hour()):
		case rejected.Reason == chain.ReasonListed:
			own.Search.Result, own.rejection = SearchGapAfterSending, rejection{rejected.Reason, head.Height}
		default:
			own.rejection, own.repeatAt = rejection{rejected.Reason, head.Height}, min(now.ToLocal(head.Time), now.Local).Add(repeatDelay)
			if rejected.Reason == chain.ReasonOrphan && own.wasPredecessorFinal && own.orphanedHeight == 0 {
				own.orphanedHeight = head.Height
			}
		}
	}
}
