package outbox

import (
	"cmp"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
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
func (outbox *Outbox) Submit(now clock.Network, submission Submission) (Receipt, error) {
	if err := submission.Validate(); err != nil {
		return Receipt{}, err
	}
	var sealer receiptCipher
	if submission.IdempotencyKey != "" {
		sealer = newReceiptCipher(submission)
		if sealed, current, exists := outbox.findSealedReceipt(sealer.label); exists {
			return sealer.openReceipt(sealed, current)
		}
	}
	if submission.IsLookup {
		return Receipt{}, ErrUnknownKey
	}
	channel, err := outbox.openChannel(submission)
	if err != nil {
		return Receipt{}, err
	}
	if err := cmp.Or(outbox.checkArrivalLimit(channel), outbox.checkCapacity(now, channel, submission), submission.Refusal); err != nil {
		return Receipt{}, err
	}
	if submission.Seed != nil && channel.Last.Sequence == 0 {
		channel.Key = submission.Seed.Key
	}
	if submission.IsLinked {
		if err := outbox.reserveReplies(&channel); err != nil {
			return Receipt{}, err
		}
	}
	outbox.recordUptime(now)
	channel, prepaidBits, err := outbox.chargeSubmission(now, channel)
	if err != nil {
		return Receipt{}, err
	}
	if submission.EncodePayload != nil {
		if submission.Payload, err = submission.EncodePayload(channel); err != nil {
			return Receipt{}, err
		}
	}
	record, err := outbox.buildRecord(now, channel, submission)
	if err != nil {
		return Receipt{}, err
	}
	if submission.IdempotencyKey != "" {
		record.Sealed = sealer.sealReceipt(outbox.Random, record.Receipt)
	}
	added := &entry{Record: record, transmission: transmission{
		phase: phaseDue, prepaidBits: prepaidBits, admissionProbability: outbox.conditions.AdmissionProbability, amendedIDs: submission.AmendedIDs,
	}}
	added.awaitsPredecessor = outbox.awaitsAmended(added) ||
		slices.ContainsFunc(outbox.entries, func(e *entry) bool { return e.Receipt.Tag == record.Receipt.Tag && outbox.holdsSuccessors(e) })
	outbox.addEntry(added)
	outbox.RequestWrite()
	return record.Receipt, nil
}

// buildRecord signs the next message of channel, and stages the channel's new state.
func (outbox *Outbox) buildRecord(now clock.Network, channel Channel, submission Submission) (Record, error) {
	// An end by the budget is not marked, because its sequence would show the node's outages and retries.
	isAtLimit := !channel.IsUnlimited && channel.Last.Sequence+1 == outbox.Roster.GetChannelLimit()
	signed, renewal, err := outbox.signSubmission(now, channel, submission.IsLast || channel.Name != "" && isAtLimit, submission)
	if err != nil {
		return Record{}, fmt.Errorf("%w: %w", ErrInvalidSubmission, err)
	}
	record := Record{
		Message: signed, SubmittedAt: now, Search: Search{Position: outbox.getSearchStart()},
		IsPublic: channel.IsPublic, IsUnlimited: channel.IsUnlimited, Renewal: renewal,
		IsLinked: submission.IsLinked, IsSigned: submission.IsSigned, IsCancellable: !submission.MayHaveLeft,
	}
	if !submission.MayHaveLeft {
		record.Search.Start = record.Search.Position
	}
	record.Receipt = Receipt{ID: signed.ID(), Tag: signed.Tag(), Sequence: signed.Sequence(), State: StateStoring, Owner: submission.Owner}
	if channel.Name != "" {
		channel.Tag, channel.Last = signed.Tag(), signed.Reference()
		switch {
		case isAtLimit:
			channel.eraseKey(endFull)
		case submission.IsLast:
			channel.eraseKey(endLast)
		case !channel.IsUnlimited && outbox.countAffordable(channel, outbox.getPresentCost()) == 0:
			channel.eraseKey(endBudget)
		}
		record.Receipt.Remaining = outbox.countRemaining(channel)
		outbox.saveChannel(channel)
	}
	return record, nil
}

// Validate returns why no outbox takes submission, or nil.
func (submission Submission) Validate() error {
	switch {
	case len(submission.Payload) > message.MaxPayloadSize:
		return fmt.Errorf("%w: %d bytes; the limit is %d", ErrPayloadTooLarge, len(submission.Payload), message.MaxPayloadSize)
	case len(submission.Payload) == 0:
		return fmt.Errorf("%w: the payload is empty", ErrInvalidSubmission)
	case len(submission.Channel) > MaxChannelNameSize && !submission.IsChannelEncrypted:
		return fmt.Errorf("%w: the channel name has %d bytes; the limit is %d", ErrInvalidSubmission, len(submission.Channel), MaxChannelNameSize)
	case !utf8.ValidString(submission.Channel), submission.Channel == ".", submission.Channel == "..":
		// Such a name could not be listed as JSON, or closed by its URL.
		return fmt.Errorf("%w: the channel name is %q; expected UTF-8 text other than \".\" and \"..\"", ErrInvalidSubmission, submission.Channel)
	case len(submission.IdempotencyKey) > MaxIdempotencyKeySize:
		return fmt.Errorf("%w: the idempotency key has %d bytes; the limit is %d", ErrInvalidSubmission, len(submission.IdempotencyKey), MaxIdempotencyKeySize)
	}
	return submission.validateChannelOptions()
}

func (submission Submission) validateChannelOptions() error {
	switch {
	case submission.IsUnlimited && submission.Channel == "":
		return fmt.Errorf("%w: unlimited applies only to a named channel", ErrInvalidSubmission)
	case (submission.IsPublic || submission.IsLast) && submission.Channel == "":
		return fmt.Errorf("%w: public and last apply only to a named channel", ErrInvalidSubmission)
	case submission.ExpectedTag != (message.Tag{}) && (submission.Channel == "" || submission.IsNewChannel):
		return fmt.Errorf("%w: expected_tag applies only to an existing channel", ErrInvalidSubmission)
	case submission.IsNewChannel && submission.Channel == "":
		return fmt.Errorf("%w: new_channel applies only to a named channel", ErrInvalidSubmission)
	}
	return nil
}

// checkCapacity returns a *BusyError if a new broadcast could not be sent in time.
func (outbox *Outbox) checkCapacity(now clock.Network, channel Channel, submission Submission) error {
	var reason string
	switch conditions, needsToken := outbox.conditions, outbox.conditions.areTokensRequired(); {
	case !conditions.isReady():
		return outbox.newUnreadyError(conditions.NotReadyReason)
	case conditions.NoTreeReason != "" && !channel.IsPublic:
		reason = conditions.NoTreeReason
	case outbox.isQueueFull(channel.IsPublic), conditions.IsLoaded && !channel.IsPublic && outbox.hasStandingQueue(now, submission):
		reason = "too many of this node's broadcasts are pending"
	case !outbox.Inbox.HasPoolRoom(needsToken), channel.Last.Sequence > 0 && !outbox.Inbox.HasBufferRoom(needsToken):
		reason = "too many of the network's broadcasts await the directories"
	case needsToken && channel.IsPublic:
		reason = "the network is rationing broadcasts, and public channels pause meanwhile"
	case needsToken && !outbox.hasSpareToken():
		reason = "the network is rationing broadcasts, and this node has no rate-limit token left"
	case outbox.random.Float64() >= conditions.AdmissionProbability:
		reason = "the network is at its maximum broadcast rate"
	case channel.IsPublic && !outbox.feedLimiter.hasQueueRoom(outbox.countDuePublic()):
		reason = "the network was rationing broadcasts, and public channels resume at a limited rate"
	default:
		return nil
	}
	return &BusyError{Reason: reason, RetryAfter: busyRetryDelay}
}

// newUnreadyError returns the *BusyError for a reason that every start has.
func (outbox *Outbox) newUnreadyError(reason string) error {
	if outbox.tickedAt < outbox.check.startedAt.Add(maxStartDuration) && !outbox.conditions.IsRevoked {
		return &BusyError{Reason: reason, RetryAfter: startRetryDelay, IsStarting: true}
	}
	return &BusyError{Reason: reason, RetryAfter: busyRetryDelay}
}

// isQueueFull counts public and other broadcasts apart, so that a refusal of one kind shows nothing of the other.
func (outbox *Outbox) isQueueFull(isPublic bool) bool {
	queuedCount, attemptCount, returnedCount, pendingSize := 0, 0, 0, 0
	for _, queued := range outbox.entries {
		if queued.isFinal() || queued.IsPublic != isPublic {
			continue
		}
		pendingSize += len(queued.Message.Bytes())
		if (queued.phase == phaseReturned || outbox.isDeferred(queued)) && returnedCount < maxReturnedCount {
			returnedCount++
		} else {
			queuedCount, attemptCount = queuedCount+1, attemptCount+outbox.getBurstSize(queued)
		}
	}
	if pendingSize >= maxPendingSize {
		return true
	}
	if isPublic {
		return queuedCount >= maxPublicPendingCount
	}
	treeCount := outbox.Roster.GetTreeRate(outbox.Self) * int(outbox.Roster.Parameters.TreesPerRound)
	return queuedCount >= min(treeCount*maxPendingPerTree, maxPendingCount) ||
		!outbox.hasMerge() && attemptCount >= treeCount*maxQueuedRoundCount
}

// hasStandingQueue reports whether the node's trees do not keep up with its submissions. Retries, and
// broadcasts that wait for anything but a tree or a token, do not count. With several lanes, those that
// fitsOffer confines to one count apart from the others, so that a refusal of one kind shows nothing of the other.
func (outbox *Outbox) hasStandingQueue(now clock.Network, next Submission) bool {
	hasOneLane := outbox.Roster.GetTreeRate(outbox.Self) == 1
	isConfined := !next.IsUnlimited && (next.Channel != "" || next.IsLinked)
	count, isOverdue := 0, false
	for _, queued := range outbox.entries {
		if !hasOneLane && queued.isInAnonymousChannel() != isConfined {
			continue
		}
		if !queued.isFinal() && !queued.IsPublic && queued.burstCount == 0 && outbox.isSendable(queued) {
			count, isOverdue = count+1, isOverdue || now.Sub(queued.SubmittedAt) > maxFirstBurstDelay
		}
	}
	return count >= maxStandingCount && isOverdue
}
