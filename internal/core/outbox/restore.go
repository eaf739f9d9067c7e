package outbox

import (
	"slices"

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

func (outbox *Outbox) beginChannelCheck(snapshot Snapshot, now, settledAt clock.Local) {
	outbox.check = channelCheck{storedTags: map[message.Tag]bool{}, undecidedTags: map[message.Tag]bool{}, startedAt: now, settledAt: settledAt}
	for _, channel := range snapshot.Channels {
		switch {
		case !channel.hasKey():
		case snapshot.IsRestored:
			outbox.endChannel(channel.Tag, endRestored)
		case snapshot.CurrentUntil == 0 && outbox.countRemaining(channel) == 0:
			// The first file version's broadcasts used the first release's tree, so a later roster's limit does not cover them.
			outbox.endChannel(channel.Tag, endFull)
		default:
			outbox.check.storedTags[channel.Tag] = true
		}
	}
	outbox.check.isFinished, outbox.unlocated = len(outbox.check.storedTags) == 0, outbox.listUnlocated()
}

// listUnlocated returns Outbox.unlocated.
func (outbox *Outbox) listUnlocated() map[message.ID]Receipt {
	unlocated := map[message.ID]Receipt{}
	for _, channel := range outbox.channels {
		if !channel.hasKey() || channel.Listed.Sequence > 0 {
			continue
		}
		accepted := channel.Last
		if first := outbox.findPending(channel.Tag); first != nil {
			accepted = first.Message.PredecessorReference()
		}
		if accepted.Sequence > 0 {
			unlocated[accepted.ComputeID(outbox.Roster.NetworkID(), channel.Tag)] = Receipt{Tag: channel.Tag, Sequence: accepted.Sequence}
		}
	}
	return unlocated
}

// extendSettlement covers the attempts that an earlier process has sent under members. A process
// starts from an older roster, which may have shorter trees.
func (outbox *Outbox) extendSettlement(members *roster.Roster) {
	check := &outbox.check
	releaseAt := check.startedAt.Add(schedule.NewTimetable(members.Parameters).GetMaxTreeDuration())
	check.settledAt = max(check.settledAt, releaseAt.Add(roster.ToDuration(members.Parameters.RetryDelayMs)))
	for _, resumed := range outbox.entries {
		if resumed.burstCount == 0 && resumed.phase == phaseWaiting {
			resumed.decideAt, resumed.recoveredDecideAt = max(resumed.decideAt, check.settledAt), max(resumed.recoveredDecideAt, check.settledAt)
		}
	}
}

// IsCheckingChannels reports whether all channels of the stored snapshot still answer busy. An undecided one can do so for hours after that.
func (outbox *Outbox) IsCheckingChannels() bool {
	return !outbox.check.isFinished && slices.ContainsFunc(outbox.channels, outbox.isUnchecked)
}

func (outbox *Outbox) isUnchecked(channel Channel) bool {
	check := &outbox.check
	isUndecided := check.undecidedTags[channel.Tag] && channel.Listed.Sequence == 0 && outbox.findPending(channel.Tag) != nil
	return (isUndecided || !check.isFinished && check.storedTags[channel.Tag]) && channel.hasKey()
}

// advanceChannelCheck finishes the check once the search has reached the head.
func (outbox *Outbox) advanceChannelCheck(now clock.Instant) {
	check := &outbox.check
	if check.isFinished || !outbox.conditions.isReady() || now.Local.Add(deadlineTolerance) < check.settledAt || !outbox.isScanned(outbox.scanner.channelsScannedEnd) {
		return
	}
	// After a gap, only the directories know whether a sequence is free.
	if (check.hasGap || len(outbox.unlocated) > 0) && !outbox.areVerdictsCurrent(now.Local) {
		return
	}
	for id, accepted := range outbox.unlocated {
		switch index := findTag(outbox.channels, accepted.Tag); {
		case index < 0 || outbox.channels[index].Listed.Sequence > 0 || outbox.Inbox.IsPooled(id):
		case outbox.findPending(accepted.Tag) != nil:
			// The successor's void listing may have replaced a valid one, which precedes the search.
			check.undecidedTags[accepted.Tag] = true
		default:
			outbox.endChannel(accepted.Tag, endUnlisted)
		}
	}
	outbox.detectPooledForks()
	outbox.extendRestartOutage(now)
	check.isFinished = true
}

// areVerdictsCurrent reports whether the directories run, and have listed the log of an earlier release.
// What this node has beyond that, or of a void branch, must be listed or pooled too.
func (outbox *Outbox) areVerdictsCurrent(now clock.Local) bool {
	head := outbox.Inbox.Chain.Head()
	return outbox.Inbox.Chain.IsFresh(now) && !head.Import.IsOpen && head.ReplicatedEnd >= head.Import.End &&
		!outbox.Inbox.IsOfferingUnimported() && !outbox.Inbox.IsOfferingUnlisted()
}

// detectForks looks for an unknown successor of a channel's latest listed broadcast. A known one has advanced Channel.Listed.
func (outbox *Outbox) detectForks(checkpoint *chain.Checkpoint) {
	if len(outbox.channels) == 0 {
		return
	}
	hasSuccessor := map[chain.Position]bool{}
	for index, listing := range checkpoint.Listings {
		if listing.PredecessorDistance > 0 {
			hasSuccessor[checkpoint.Listed.First+chain.Position(index)-listing.PredecessorDistance] = true
		}
	}
	for _, channel := range outbox.channels {
		switch {
		case channel.Listed.Sequence == 0 || !channel.hasKey() || !hasSuccessor[channel.Listed.Position]:
		case outbox.Inbox.Chain.IsVerified(channel.Listed.Position):
			outbox.handleFork(channel.Tag, channel.Listed.Sequence+1)
		default: // The position may be that of an abandoned branch, so a later search decides.
			outbox.scanner.scanned.Remove(checkpoint.Listed)
		}
	}
}

// detectPooledForks looks for a successor of a channel's last broadcast among the messages without a verdict.
func (outbox *Outbox) detectPooledForks() {
	hasSuccessor := map[message.ShortID]bool{}
	for _, pooled := range outbox.Inbox.ListEntries(0) {
		hasSuccessor[pooled.GetPredecessor()] = true
	}
	for _, channel := range outbox.channels {
		last := message.NewFingerprint(channel.Last.Hour, channel.Last.ComputeID(outbox.Roster.NetworkID(), channel.Tag))
		if channel.hasKey() && hasSuccessor[outbox.Inbox.GetKey(last).Short] {
			outbox.handleFork(channel.Tag, channel.Last.Sequence+1)
		}
	}
}

// handleFork follows the proof that a lost state of this node has signed sequence in the channel with tag.
// That state had the other stored channels too, and colluders may withhold what it sent in them.
func (outbox *Outbox) handleFork(tag message.Tag, sequence uint32) {
	outbox.check.hasFork = true
	for _, channel := range outbox.channels {
		if channel.Tag == tag || outbox.check.storedTags[channel.Tag] {
			outbox.endChannel(channel.Tag, endRestored)
		}
	}
	outbox.failChannel(tag, sequence)
}

// mayRepeatLostRequest reports whether a lost state of this node may have stored submission.
func (outbox *Outbox) mayRepeatLostRequest(submission Submission) bool {
	return outbox.check.hasFork && submission.Seed != nil && outbox.readyAt.ToLocal(submission.Seed.Time) < outbox.check.startedAt
}
