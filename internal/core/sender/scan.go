package sender

import (
	"cmp"
	"slices"

	"treecast/internal/core/outbox"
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
	*environment
	account *account
	check   channelCheck
	// unlocated has the latest accepted tip of each open channel without a known
	// position, as after an upgrade from a release without a chain.
	unlocated map[message.ID]outbox.Receipt
	// followedEpoch is nil until the node has had environment.epoch in this process.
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

func newScanner(charged *account, snapshot outbox.Snapshot) scanner {
	first := chain.Position(chain.MaxPosition)
	if slices.ContainsFunc(snapshot.Channels, outbox.Channel.HasKey) {
		first = snapshot.ScannedEnd
	}
	for _, record := range snapshot.Records {
		if record.Receipt.State == outbox.StatePending && record.Search.Result != outbox.SearchListed {
			first = min(first, record.Search.Position)
		}
	}
	resumed := scanner{environment: charged.environment, account: charged, channelsScannedEnd: snapshot.ScannedEnd}
	if first < chain.MaxPosition {
		resumed.scanned.Add(chain.Range{End: first})
	}
	return resumed
}

// isScanned reports whether all positions from first to the head have been searched.
func (s *scanner) isScanned(first chain.Position) bool {
	return s.hasCurrentEpoch() && s.scanned.FindMissing(first).First >= s.Inbox.Chain.Head().Listed.End
}

// getSearchStart returns Search.Position for a message that is signed now.
func (s *scanner) getSearchStart() chain.Position {
	head := s.Inbox.Chain.Head()
	if s.hasCurrentEpoch() {
		return head.Listed.End
	}
	return head.Floor
}

// followChain applies the checkpoints that the node has received since the last call.
func (s *scanner) followChain(now clock.Instant) {
	followed := s.Inbox.Chain
	if epoch := followed.Epoch(); epoch.ID() > s.epoch {
		s.voidPositions(max(epoch.GetValidEnd(s.epoch), epoch.FindFork(s.followedEpoch).End))
		s.epoch, s.head = epoch.ID(), chain.Header{}
	}
	if !s.hasCurrentEpoch() {
		return
	}
	s.followedEpoch = followed.Epoch()
	if first := followed.TakeAbandoned(); first < chain.MaxPosition {
		s.voidPositions(first)
		s.head.Height = min(s.head.Height, followed.Head().Height)
	}
	if head := followed.Head(); s.store.IsIdle() {
		s.scanned, s.head = append(s.scanned[:0], chain.Range{End: head.Listed.End}), *head
	}
	for _, head := range followed.ListRecent(s.head.Height) {
		s.scanListings(head)
		s.scanRejections(now, head)
		s.account.reviewTokenMode(now, &s.head, &head.Header)
		s.head = head.Header
	}
	s.advanceSearches()
	s.scanStoredCheckpoints()
	s.account.chargeTokenSplit(now.Local)
	s.account.reviewBitmap(now)
}

// confirmListing reports whether the chain has pending at its stored position. If not, a crash has
// come between the abandonment of a branch and the outbox's write, and the search starts again.
func (s *scanner) confirmListing(pending *tip) bool {
	followed, position := s.Inbox.Chain, pending.Search.Position
	checkpoint, err := followed.ReadCheckpoint(position)
	if checkpoint != nil && checkpoint.GetListing(position).ID != pending.Receipt.ID {
		s.voidPositions(min(position, followed.Head().Floor))
		return false
	}
	return err == nil
}

// voidPositions forgets what an earlier epoch or an abandoned branch has listed from validEnd on.
func (s *scanner) voidPositions(validEnd chain.Position) {
	s.scanned.Remove(chain.Range{First: validEnd, End: chain.MaxPosition})
	s.channelsScannedEnd = min(s.channelsScannedEnd, validEnd)
	for _, pending := range s.store.List() {
		pending = cmp.Or(pending.beforeAcceptance, pending)
		pending.acceptance, pending.rejection, pending.orphanedHeight = acceptanceTimer{}, rejection{}, 0
		if pending.Search.Start = min(pending.Search.Start, validEnd); pending.Message != nil {
			pending.hourBeforeEpoch = pending.Message.Hour()
		}
		if search := &pending.Search; search.Position >= validEnd {
			if search.Position = validEnd; search.Result == outbox.SearchListed {
				search.Result = outbox.SearchOpen
			}
		}
	}
	for _, channel := range s.store.Channels.List() {
		if channel.Listed.Sequence > 0 && channel.Listed.Position >= validEnd {
			s.store.Channels.Amend(channel.Tag, func(voided *outbox.Channel) { voided.Listed = outbox.ChannelListing{} })
		}
	}
	s.unlocated = s.listUnlocated()
}

// advanceSearches moves the stored positions past what has been scanned.
func (s *scanner) advanceSearches() {
	s.channelsScannedEnd = s.scanned.FindMissing(s.channelsScannedEnd).First
	for pending := range s.store.Pending {
		if pending.Search.Result != outbox.SearchListed {
			pending.Search.Position = s.scanned.FindMissing(pending.Search.Position).First
		}
	}
}

// rescanBefore searches again for a message that a rolled-back disk may have signed before, from the same Seed.
func (s *scanner) rescanBefore(end chain.Position) {
	s.scanned.Remove(chain.Range{First: max(end-min(end, rescanCount), s.Inbox.Chain.Head().Floor), End: end})
}

// scanStoredCheckpoints searches the holes whose checkpoints have arrived. A failed read is repeated at the next call.
func (s *scanner) scanStoredCheckpoints() {
	followed, next := s.Inbox.Chain, chain.Position(0)
	for range maxScanCount {
		hole := s.scanned.FindMissing(next).Intersect(chain.Range{End: followed.Head().Listed.End})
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
			s.scanListings(checkpoint)
			next = checkpoint.Listed.End
		case !followed.IsVerified(hole.First): // VerifyAncestors has it fetched.
			next = followed.GetUnverified().End
		case hole.First < followed.Head().Floor:
			s.recordGap(hole.Intersect(chain.Range{End: followed.Head().Floor}))
		case followed.IsRereading(): // That has it fetched.
			return
		default: // A request for a damaged checkpoint would expose this node.
			damaged := chain.Range{First: hole.First, End: hole.First + 1}
			s.damaged.Add(damaged)
			s.recordGap(damaged)
		}
	}
}

// rescanDamaged searches the damaged checkpoints again, because the node fetches one that its inbox or a neighbor needs.
func (s *scanner) rescanDamaged() {
	for _, damaged := range s.damaged {
		s.scanned.Remove(damaged)
	}
	s.damaged = nil
}

// recordGap gives up the search of positions whose checkpoints this node cannot read.
func (s *scanner) recordGap(gap chain.Range) {
	head := s.Inbox.Chain.Head()
	s.scanned.Add(gap)
	s.check.hasGap = s.check.hasGap || s.channelsScannedEnd < gap.End
	for pending := range s.store.Pending {
		switch search := &pending.Search; {
		case search.Result == outbox.SearchListed || search.Position >= gap.End:
		case gap.End <= head.Floor && head.FloorTime < pending.SubmittedAt:
			if pending.Message.Form() == message.FormRenewed { // renewChannel advances SubmittedAt if Renewal.IsUnsent, which can be wrong.
				search.Result = cmp.Or(search.Result, outbox.SearchGapBeforeSending)
			}
		case pending.Renewal.IsUnsent:
			search.Result = outbox.SearchGapBeforeSending
		default:
			search.Result = outbox.SearchGapAfterSending
		}
	}
}

func (s *scanner) scanListings(checkpoint *chain.Checkpoint) {
	s.scanned.Add(checkpoint.Listed)
	for index, listing := range checkpoint.Listings {
		position := checkpoint.Listed.First + chain.Position(index)
		if own := s.store.Find(listing.ID); own != nil {
			if !own.IsFinal() {
				own.Search.Result, own.Search.Position = outbox.SearchListed, position
			}
			s.recordChannelListing(own.Receipt.Tag, outbox.ChannelListing{Sequence: own.Receipt.Sequence, Position: position}, checkpoint)
		} else if accepted, exists := s.unlocated[listing.ID]; exists {
			delete(s.unlocated, listing.ID)
			s.recordChannelListing(accepted.Tag, outbox.ChannelListing{Sequence: accepted.Sequence, Position: position}, checkpoint)
		}
	}
	s.detectForks(checkpoint)
}

// recordChannelListing advances Channel.Listed. Later checkpoints are then searched again, for its successor.
func (s *scanner) recordChannelListing(tag message.Tag, listed outbox.ChannelListing, checkpoint *chain.Checkpoint) {
	for _, latest := range s.unlocated {
		if latest.Tag == tag && latest.Sequence > listed.Sequence {
			return // Its successor may have no record any more, and would be taken for a fork.
		}
	}
	s.store.Channels.Amend(tag, func(channel *outbox.Channel) {
		if channel.HasKey() && listed.Sequence > channel.Listed.Sequence {
			channel.Listed = listed
			if s.check.storedTags[tag] {
				s.scanned.Remove(chain.Range{First: checkpoint.Listed.End, End: chain.MaxPosition})
			}
		}
	})
}

func (s *scanner) scanRejections(now clock.Instant, head *chain.Checkpoint) {
	for _, rejected := range head.Rejections {
		switch own := s.store.Find(rejected.ID); {
		case own == nil || own.IsFinal() || own.Search.Result == outbox.SearchListed || !rejected.AppliesTo(own.Message.Hour()):
		case rejected.Reason == chain.ReasonListed:
			own.Search.Result, own.rejection = outbox.SearchGapAfterSending, rejection{rejected.Reason, head.Height}
		default:
			own.rejection, own.repeatAt = rejection{rejected.Reason, head.Height}, min(now.ToLocal(head.Time), now.Local).Add(repeatDelay)
			if rejected.Reason == chain.ReasonOrphan && own.wasPredecessorFinal && own.orphanedHeight == 0 {
				own.orphanedHeight = head.Height
			}
		}
	}
}
