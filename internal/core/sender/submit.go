package sender

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
)

const (
	// The pending broadcasts are bounded per tree and round, and in total. Each write holds all
	// of them. Those of public channels have their own bound, which allows 20 a second for 12 s.
	maxPendingPerTree     = 64
	maxPendingCount       = 2048
	maxPublicPendingCount = 256
	// maxQueuedRoundCount bounds the time to send them. It allows 50 bursts of 3 attempts.
	maxQueuedRoundCount = 150
	// Load lowers the rate at which that queue drains. It then ends at maxStandingCount broadcasts, once one has waited for maxFirstBurstDelay.
	maxStandingCount   = 8
	maxFirstBurstDelay = 5 * time.Second
	// maxReturnedCount more of each kind may have returned or be deferred.
	maxReturnedCount = 1 << 14
	// maxPendingSize bounds the bytes of the pending messages of each kind, because each write encodes all of them.
	maxPendingSize = 4 << 20
	// busyRetryDelay is suggested when the cause of busy has no known end.
	busyRetryDelay = 2 * time.Second
	// maxStartDuration covers an ordinary start with its check of the channels. It bounds the wait of a
	// submission, which the driver repeats every startRetryDelay.
	maxStartDuration = 20 * time.Second
	startRetryDelay  = 250 * time.Millisecond
)

// Submit signs a submission and stages it for the next write. A repeated
// idempotency key returns the earlier broadcast, even while the node is busy.
func (sender *Sender) Submit(now clock.Network, submission outbox.Submission) (outbox.Receipt, error) {
	if err := submission.Validate(); err != nil {
		return outbox.Receipt{}, err
	}
	if receipt, exists, err := sender.store.FindRepeat(submission, (*tip).getReportedReceipt); exists {
		return receipt, err
	}
	if submission.IsLookup {
		return outbox.Receipt{}, outbox.ErrUnknownKey
	}
	channel, err := sender.openChannel(submission)
	if err != nil {
		return outbox.Receipt{}, err
	}
	now, admissionProbability, err := sender.admitSubmission(now, channel, submission)
	if err := cmp.Or(sender.checkArrivalLimit(channel), err, submission.Refusal, sender.account.checkSeries(channel, submission)); err != nil {
		return outbox.Receipt{}, err
	}
	if submission.Seed != nil && channel.Last.Sequence == 0 {
		channel.Key = submission.Seed.Key
	}
	if submission.IsLinked {
		if err := sender.account.reserveReplies(&channel); err != nil {
			return outbox.Receipt{}, err
		}
	}
	if sender.conditions.isAvailable(sender.tickedAt) {
		sender.recordUptime(now)
	}
	channel, prepaidBits, err := sender.account.chargeSubmission(now, channel)
	if err != nil {
		return outbox.Receipt{}, err
	}
	encoded := submission // The receipt is sealed with the payload that a repeat has.
	if submission.EncodePayload != nil {
		if encoded.Payload, err = submission.EncodePayload(channel); err != nil {
			return outbox.Receipt{}, err
		}
	}
	record, err := sender.buildRecord(now, channel, encoded)
	if err != nil {
		return outbox.Receipt{}, err
	}
	record.Sealed = submission.SealReceipt(sender.Random, record.Receipt)
	added := &tip{Entry: outbox.Entry{Record: record}, environment: &sender.environment, transmission: transmission{
		phase: phaseDue, prepaidBits: prepaidBits, admissionProbability: admissionProbability, amendedIDs: submission.AmendedIDs,
	}}
	added.awaitsPredecessor = added.awaitsAmended() ||
		slices.ContainsFunc(sender.store.List(), func(e *tip) bool { return e.Receipt.Tag == record.Receipt.Tag && e.holdsSuccessors() })
	sender.addTip(added)
	sender.store.RequestWrite()
	return record.Receipt, nil
}

// buildRecord signs the next message of channel, and stages the channel's new state.
func (sender *Sender) buildRecord(now clock.Network, channel outbox.Channel, submission outbox.Submission) (outbox.Record, error) {
	// An end by the budget is not marked, because its sequence would show the node's outages and retries.
	isAtLimit := !channel.IsUnlimited && channel.Last.Sequence+1 == sender.Roster.GetChannelLimit()
	signed, renewal, err := sender.signSubmission(now, channel, submission.IsLast || channel.Name != "" && isAtLimit, submission)
	if err != nil {
		return outbox.Record{}, fmt.Errorf("%w: %w", outbox.ErrInvalidSubmission, err)
	}
	record := outbox.Record{
		Message: signed, SubmittedAt: now, Search: outbox.Search{Position: sender.scanner.getSearchStart()},
		IsPublic: channel.IsPublic, IsUnlimited: channel.IsUnlimited, Renewal: renewal,
		IsLinked: submission.IsLinked, IsSigned: submission.IsSigned, IsCancellable: !submission.MayHaveLeft,
	}
	if !submission.MayHaveLeft {
		record.Search.Start = record.Search.Position
	}
	record.Receipt = outbox.Receipt{ID: signed.ID(), Tag: signed.Tag(), Sequence: signed.Sequence(), State: outbox.StateStoring, Owner: submission.Owner}
	if channel.Name != "" {
		channel.Tag, channel.Last = signed.Tag(), signed.Reference()
		switch {
		case isAtLimit:
			channel.EraseKey(outbox.EndFull)
		case submission.IsLast:
			channel.EraseKey(outbox.EndLast)
		case !channel.IsUnlimited && sender.account.countAffordable(channel, sender.account.getPresentCost()) == 0:
			channel.EraseKey(outbox.EndBudget)
		}
		record.Receipt.Remaining = sender.account.countRemaining(channel)
		sender.store.SaveChannel(channel)
	}
	return record, nil
}

const fullQueueReason = "too many of this node's broadcasts are pending"

// admitSubmission returns the time at which to sign submission and the admission probability that it has passed, or a *BusyError.
func (sender *Sender) admitSubmission(now clock.Network, channel outbox.Channel, submission outbox.Submission) (clock.Network, float64, error) {
	var refusal *outbox.BusyError
	switch conditions := sender.conditions; {
	case !conditions.isReady():
		refusal = sender.newUnreadyError(conditions.NotReadyReason)
	case conditions.NoTreeReason != "" && !channel.IsPublic:
		refusal = &outbox.BusyError{Reason: conditions.NoTreeReason, RetryAfter: busyRetryDelay}
	default:
		return now, conditions.AdmissionProbability, sender.checkCapacity(now, channel, submission)
	}
	// The node is cut off. A queued tip passes the network's admission when its first burst starts.
	signedAt := sender.getProvenTime(now)
	switch {
	case !submission.IsQueueable || submission.MayHaveLeft || refusal.IsStarting || sender.conditions.IsRevoked || signedAt == 0:
	case channel.Last.Sequence > 0 && !channel.IsUnlimited && sender.Roster.IsLarge():
		// The channel pays for an outage before its next tip, and the price depends on when the outage ends.
		refusal.Reason += "; a later tip of an anonymous channel cannot be queued, because its delay would show this desk's outage"
	case sender.isQueueFull(channel.IsPublic):
		refusal.Reason += "; " + fullQueueReason
	default:
		return signedAt, 0, nil
	}
	return now, 0, refusal
}

// getProvenTime returns a time that the network has certainly reached, or 0. The time of a node that is cut off may be
// wrong. A renewal corrects an hour that is too early, and nothing corrects one that is too late.
func (sender *Sender) getProvenTime(now clock.Network) clock.Network {
	if sender.readyAt == (clock.Instant{}) {
		return min(now, max(getSigningTime(sender.Inbox.Chain.Head()), sender.uptime.currentUntil))
	}
	return sender.readyAt.Network.Add(sender.tickedAt.Sub(sender.readyAt.Local))
}

// checkCapacity returns a *BusyError if a new broadcast could not be sent in time.
func (sender *Sender) checkCapacity(now clock.Network, channel outbox.Channel, submission outbox.Submission) error {
	var reason string
	switch conditions, needsToken := sender.conditions, sender.conditions.areTokensRequired(); {
	case sender.isQueueFull(channel.IsPublic), conditions.IsLoaded && !channel.IsPublic && sender.hasStandingQueue(now, submission):
		reason = fullQueueReason
	case !sender.Inbox.HasPoolRoom(needsToken), channel.Last.Sequence > 0 && !sender.Inbox.HasBufferRoom(needsToken):
		reason = "too many of the network's broadcasts await the directories"
	case needsToken && channel.IsPublic:
		reason = "the network is rationing broadcasts, and public channels pause meanwhile"
	case needsToken && !sender.hasSpareToken():
		reason = "the network is rationing broadcasts, and this node has no rate-limit token left"
	case sender.random.Float64() >= conditions.AdmissionProbability:
		reason = "the network is at its maximum broadcast rate"
	case conditions.HostRefusalShare > 0 && sender.random.Float64() < conditions.HostRefusalShare:
		reason = "the hosts of most relays have no idle time"
	case channel.IsPublic && !sender.feedLimiter.hasQueueRoom(sender.countDuePublic()):
		reason = "the network was rationing broadcasts, and public channels resume at a limited rate"
	default:
		return nil
	}
	return &outbox.BusyError{Reason: reason, RetryAfter: busyRetryDelay}
}

// newUnreadyError returns the *BusyError for a reason that every start has.
func (sender *Sender) newUnreadyError(reason string) *outbox.BusyError {
	if sender.tickedAt < sender.scanner.check.startedAt.Add(maxStartDuration) && !sender.conditions.IsRevoked {
		return &outbox.BusyError{Reason: reason, RetryAfter: startRetryDelay, IsStarting: true}
	}
	return &outbox.BusyError{Reason: reason, RetryAfter: busyRetryDelay}
}

// isQueueFull counts public and other broadcasts apart, so that a refusal of one kind shows nothing of the other.
func (sender *Sender) isQueueFull(isPublic bool) bool {
	queuedCount, attemptCount, returnedCount, pendingSize := 0, 0, 0, 0
	for queued := range sender.store.Pending {
		if queued.IsPublic != isPublic {
			continue
		}
		pendingSize += len(queued.Message.Bytes())
		if (queued.phase == phaseReturned || queued.isDeferred()) && returnedCount < maxReturnedCount {
			returnedCount++
		} else {
			queuedCount, attemptCount = queuedCount+1, attemptCount+queued.getBurstSize()
		}
	}
	if pendingSize >= maxPendingSize {
		return true
	}
	if isPublic {
		return queuedCount >= maxPublicPendingCount
	}
	treeCount := sender.Roster.GetTreeRate(sender.Self) * int(sender.Roster.Parameters.TreesPerRound)
	return queuedCount >= min(treeCount*maxPendingPerTree, maxPendingCount) ||
		!sender.hasMerge() && attemptCount >= treeCount*maxQueuedRoundCount
}

// hasStandingQueue reports whether the node's trees do not keep up with its submissions. Retries, and
// broadcasts that wait for anything but a tree or a token, do not count. With several lanes, those that
// fitsOffer confines to one count apart from the others, so that a refusal of one kind shows nothing of the other.
func (sender *Sender) hasStandingQueue(now clock.Network, next outbox.Submission) bool {
	hasOneLane := sender.Roster.GetTreeRate(sender.Self) == 1
	isConfined := !next.IsUnlimited && (next.Channel != "" || next.IsLinked)
	count, isOverdue := 0, false
	for queued := range sender.store.Pending {
		if !hasOneLane && queued.isInAnonymousChannel() != isConfined {
			continue
		}
		if !queued.IsPublic && queued.burstCount == 0 && queued.isSendable() {
			count, isOverdue = count+1, isOverdue || now.Sub(queued.SubmittedAt) > maxFirstBurstDelay
		}
	}
	return count >= maxStandingCount && isOverdue
}
