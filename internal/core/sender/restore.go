package sender

import (
	"slices"

	"treecast/internal/core/outbox"
	"treecast/internal/core/schedule"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// The chain lists one message for each sequence, but a second one fails, and can be delivered while
// verdicts are missing. So the channels of a snapshot that is known to be restored end.
//
// The driver cannot notice the restoration of a whole machine. The chain shows it by a successor that the
// outbox does not know. So at every start, the stored channels stay busy until the last attempt of an
// earlier process has come back, and the chain has been searched (journal/outbox-on-the-chain.md).

// CheckingChannelsReason is the reason of the BusyError while Sender.IsCheckingChannels.
const CheckingChannelsReason = "this node is checking that its stored channels are up to date; " +
	"other broadcasts can be sent"

// channelCheck is the state of that wait.
type channelCheck struct {
	// storedTags are those of the snapshot's open channels.
	storedTags map[message.Tag]bool
	// undecidedTags are those whose last accepted broadcast the search has not found, and whose pending successor awaits its verdict.
	undecidedTags map[message.Tag]bool
	isFinished    bool
	startedAt     clock.Local
	// settledAt is when the last attempt of an earlier process has come back.
	settledAt clock.Local
	// hasGap: the search has skipped some positions. hasFork: it has found an unknown successor.
	hasGap, hasFork bool
}

func (s *scanner) beginChannelCheck(snapshot outbox.Snapshot, now, settledAt clock.Local) {
	s.check = channelCheck{storedTags: map[message.Tag]bool{}, undecidedTags: map[message.Tag]bool{}, startedAt: now, settledAt: settledAt}
	for _, channel := range snapshot.Channels {
		switch {
		case !channel.HasKey():
		case snapshot.IsRestored:
			s.store.Channels.End(channel.Tag, outbox.EndRestored)
		case snapshot.CurrentUntil == 0 && s.account.countRemaining(channel) == 0:
			// The first file version's broadcasts used the first release's tree, so a later roster's limit does not cover them.
			s.store.Channels.End(channel.Tag, outbox.EndFull)
		default:
			s.check.storedTags[channel.Tag] = true
		}
	}
	s.check.isFinished, s.unlocated = len(s.check.storedTags) == 0, s.listUnlocated()
}

// listUnlocated returns scanner.unlocated.
func (s *scanner) listUnlocated() map[message.ID]outbox.Receipt {
	unlocated := map[message.ID]outbox.Receipt{}
	for _, channel := range s.store.Channels.List() {
		if !channel.HasKey() || channel.Listed.Sequence > 0 {
			continue
		}
		accepted := channel.Last
		if first := s.store.FindFirstPending(channel.Tag); first != nil {
			accepted = first.Message.PredecessorReference()
		}
		if accepted.Sequence > 0 {
			unlocated[accepted.ComputeID(s.Roster.NetworkID(), channel.Tag)] = outbox.Receipt{Tag: channel.Tag, Sequence: accepted.Sequence}
		}
	}
	return unlocated
}

// extendSettlement covers the attempts that an earlier process has sent under members. A process
// starts from an older roster, which may have shorter trees.
func (sender *Sender) extendSettlement(members *roster.Roster) {
	check := &sender.scanner.check
	releaseAt := check.startedAt.Add(schedule.NewTimetable(members.Parameters).GetMaxTreeDuration())
	check.settledAt = max(check.settledAt, releaseAt.Add(roster.ToDuration(members.Parameters.RetryDelayMs)))
	for _, resumed := range sender.store.List() {
		if resumed.burstCount == 0 && resumed.phase == phaseWaiting {
			resumed.decideAt, resumed.recoveredDecideAt = max(resumed.decideAt, check.settledAt), max(resumed.recoveredDecideAt, check.settledAt)
		}
	}
}

// IsCheckingChannels reports whether all channels of the stored snapshot still answer busy. An undecided one can do so for hours after that.
func (sender *Sender) IsCheckingChannels() bool {
	return !sender.scanner.check.isFinished && slices.ContainsFunc(sender.store.Channels.List(), sender.scanner.isUnchecked)
}

func (s *scanner) isUnchecked(channel outbox.Channel) bool {
	check := &s.check
	isUndecided := check.undecidedTags[channel.Tag] && channel.Listed.Sequence == 0 && s.store.FindFirstPending(channel.Tag) != nil
	return (isUndecided || !check.isFinished && check.storedTags[channel.Tag]) && channel.HasKey()
}

// advanceChannelCheck finishes the check once the search has reached the head.
func (s *scanner) advanceChannelCheck(now clock.Instant) {
	check := &s.check
	if check.isFinished || !s.conditions.isReady() || now.Local.Add(deadlineTolerance) < check.settledAt || !s.isScanned(s.channelsScannedEnd) {
		return
	}
	// After a gap, only the directories know whether a sequence is free.
	if (check.hasGap || len(s.unlocated) > 0) && !s.areVerdictsCurrent(now.Local) {
		return
	}
	for id, accepted := range s.unlocated {
		switch channel, exists := s.store.Channels.Find(accepted.Tag); {
		case !exists || channel.Listed.Sequence > 0 || s.Inbox.IsPooled(id):
		case s.store.FindFirstPending(accepted.Tag) != nil:
			// The successor's void listing may have replaced a valid one, which precedes the search.
			check.undecidedTags[accepted.Tag] = true
		default:
			s.store.Channels.End(accepted.Tag, outbox.EndUnlisted)
		}
	}
	s.detectPooledForks()
	s.extendRestartOutage(now, check.settledAt)
	check.isFinished = true
}

// areVerdictsCurrent reports whether the directories run, and have listed the log of an earlier release.
// What this node has beyond that, or of a void branch, must be listed or pooled too.
func (s *scanner) areVerdictsCurrent(now clock.Local) bool {
	head := s.Inbox.Chain.Head()
	return s.Inbox.Chain.IsFresh(now) && !head.Import.IsOpen && head.ReplicatedEnd >= head.Import.End &&
		!s.Inbox.IsOfferingUnimported() && !s.Inbox.IsOfferingUnlisted()
}

// detectForks looks for an unknown successor of a channel's latest listed broadcast. A known one has advanced Channel.Listed.
func (s *scanner) detectForks(checkpoint *chain.Checkpoint) {
	if len(s.store.Channels.List()) == 0 {
		return
	}
	hasSuccessor := map[chain.Position]bool{}
	for index, listing := range checkpoint.Listings {
		if listing.PredecessorDistance > 0 {
			hasSuccessor[checkpoint.Listed.First+chain.Position(index)-listing.PredecessorDistance] = true
		}
	}
	for _, channel := range s.store.Channels.List() {
		switch {
		case channel.Listed.Sequence == 0 || !channel.HasKey() || !hasSuccessor[channel.Listed.Position]:
		case s.Inbox.Chain.IsVerified(channel.Listed.Position):
			s.handleFork(channel.Tag, channel.Listed.Sequence+1)
		default: // The position may be that of an abandoned branch, so a later search decides.
			s.scanned.Remove(checkpoint.Listed)
		}
	}
}

// detectPooledForks looks for a successor of a channel's last broadcast among the messages without a verdict.
func (s *scanner) detectPooledForks() {
	hasSuccessor := map[message.ShortID]bool{}
	for _, pooled := range s.Inbox.ListEntries(0) {
		hasSuccessor[pooled.GetPredecessor()] = true
	}
	for _, channel := range s.store.Channels.List() {
		last := message.NewFingerprint(channel.Last.Hour, channel.Last.ComputeID(s.Roster.NetworkID(), channel.Tag))
		if channel.HasKey() && hasSuccessor[s.Inbox.GetKey(last).Short] {
			s.handleFork(channel.Tag, channel.Last.Sequence+1)
		}
	}
}

// handleFork follows the proof that a lost state of this node has signed sequence in the channel with tag.
// That state had the other stored channels too, and colluders may withhold what it sent in them.
func (s *scanner) handleFork(tag message.Tag, sequence uint32) {
	s.check.hasFork = true
	for _, channel := range s.store.Channels.List() {
		if channel.Tag == tag || s.check.storedTags[channel.Tag] {
			s.store.Channels.End(channel.Tag, outbox.EndRestored)
		}
	}
	s.failChannel(tag, sequence)
}

// mayRepeatLostRequest reports whether a lost state of this node may have stored submission.
func (s *scanner) mayRepeatLostRequest(submission outbox.Submission) bool {
	return s.check.hasFork && submission.Seed != nil && s.readyAt.ToLocal(submission.Seed.Time) < s.check.startedAt
}
