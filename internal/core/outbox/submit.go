package outbox

import (
	"cmp"
	"fmt"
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
	// A successor always says that a broadcast is final once it has been so for maxFinalAge.
	maxFinalAge = 30 * time.Second
	// busyRetryDelay is suggested when the cause of busy has no known end.
	busyRetryDelay = 2 * time.Second
)

// Submit signs a submission and stages it for the next write. A repeated
// idempotency key returns the earlier broadcast, even while the node is busy.
func (outbox *Outbox) Submit(now clock.Network, submission Submission) (Receipt, error) {
	if err := submission.validate(); err != nil {
		return Receipt{}, err
	}
	var sealer receiptCipher
	if submission.IdempotencyKey != "" {
		sealer = newReceiptCipher(submission)
		if sealed, state, exists := outbox.findSealedReceipt(sealer.label); exists {
			return sealer.openReceipt(sealed, state)
		}
	}
	if submission.IsLookup {
		return Receipt{}, ErrUnknownKey
	}
	channel, err := outbox.openChannel(submission)
	if err != nil {
		return Receipt{}, err
	}
	if err := cmp.Or(outbox.checkDeferral(channel), outbox.checkSplits(channel), outbox.checkCapacity(channel)); err != nil {
		return Receipt{}, err
	}
	if submission.Seed != nil && channel.Last.Sequence == 0 {
		channel.Key = submission.Seed.Key
	}
	outbox.setCurrentUntil(now)
	if channel, err = outbox.chargeOutages(now, channel); err != nil {
		return Receipt{}, err
	}
	// An end by the budget is not marked, because its sequence would show the node's outages and retries.
	isAtLimit := !channel.IsUnlimited && channel.Last.Sequence+1 == outbox.Roster.GetChannelLimit()
	signed, renewal, err := outbox.signSubmission(now, channel, submission.IsLast || channel.Name != "" && isAtLimit, submission)
	if err != nil {
		return Receipt{}, fmt.Errorf("%w: %w", ErrInvalidSubmission, err)
	}
	record := Record{
		Message: signed, SubmittedAt: now, EarlierLosses: outbox.getLogLosses(),
		IsPublic: channel.IsPublic, IsUnlimited: channel.IsUnlimited, Renewal: renewal,
	}
	record.Receipt = Receipt{ID: signed.ID(), Tag: signed.Tag(), Sequence: signed.Sequence(), State: StateStoring}
	if channel.Name != "" {
		channel.Tag, channel.Last = signed.Tag(), signed.Reference()
		if signed.IsLast() {
			channel.Key = message.ChannelKey{}
		}
		record.Receipt.Remaining = outbox.countRemaining(channel)
		outbox.saveChannel(channel)
	}
	if submission.IdempotencyKey != "" {
		record.Sealed = sealer.sealReceipt(outbox.Random, record.Receipt)
	}
	outbox.addEntry(&entry{Record: record, isBurstDue: true, admissionProbability: outbox.conditions.AdmissionProbability})
	outbox.writer.isDirty = true
	return record.Receipt, nil
}

func (submission Submission) validate() error {
	switch {
	case len(submission.Payload) > message.MaxPayloadSize:
		return fmt.Errorf("%w: %d bytes; the limit is %d", ErrPayloadTooLarge, len(submission.Payload), message.MaxPayloadSize)
	case len(submission.Payload) == 0:
		return fmt.Errorf("%w: the payload is empty", ErrInvalidSubmission)
	case len(submission.Channel) > MaxChannelNameSize:
		return fmt.Errorf("%w: the channel name has %d bytes; the limit is %d", ErrInvalidSubmission, len(submission.Channel), MaxChannelNameSize)
	case !utf8.ValidString(submission.Channel), submission.Channel == ".", submission.Channel == "..":
		// Such a name could not be listed as JSON, or closed by its URL.
		return fmt.Errorf("%w: the channel name is %q; expected UTF-8 text other than \".\" and \"..\"", ErrInvalidSubmission, submission.Channel)
	case len(submission.IdempotencyKey) > MaxIdempotencyKeySize:
		return fmt.Errorf("%w: the idempotency key has %d bytes; the limit is %d", ErrInvalidSubmission, len(submission.IdempotencyKey), MaxIdempotencyKeySize)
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
func (outbox *Outbox) checkCapacity(channel Channel) error {
	conditions := outbox.conditions
	if conditions.NotReadyReason != "" {
		return &BusyError{conditions.NotReadyReason, busyRetryDelay}
	}
	if conditions.NoTreeReason != "" && !channel.IsPublic {
		return &BusyError{conditions.NoTreeReason, busyRetryDelay}
	}
	if outbox.isQueueFull(channel.IsPublic) {
		return &BusyError{"too many of this node's broadcasts are pending", busyRetryDelay}
	}
	if conditions.AreTokensRequired && channel.IsPublic {
		return &BusyError{"the network is rationing broadcasts, and public channels pause meanwhile", busyRetryDelay}
	}
	if conditions.AreTokensRequired && !outbox.hasSpareToken() {
		return &BusyError{"the network is rationing broadcasts, and this node has no rate-limit token left", busyRetryDelay}
	}
	if outbox.random.Float64() >= max(conditions.AdmissionProbability, conditions.SubmissionProbability) {
		return &BusyError{"the network is at its maximum broadcast rate", busyRetryDelay}
	}
	if channel.IsPublic && !outbox.feedLimiter.admitSubmission() {
		return &BusyError{"the network was rationing broadcasts, and public channels resume at a limited rate", busyRetryDelay}
	}
	return nil
}

// isQueueFull counts public and other broadcasts apart, so that a refusal of one kind shows nothing of the other.
func (outbox *Outbox) isQueueFull(isPublic bool) bool {
	pendingCount, attemptCount, exemptCount := 0, 0, 0
	for _, queued := range outbox.entries {
		if !queued.isFinal() && queued.IsPublic == isPublic {
			pendingCount++
			if attemptCount += outbox.getBurstSize(queued); queued.wasUnconfirmable || queued.awaitsHangDetection {
				exemptCount++
			}
		}
	}
	if isPublic {
		// The last bursts of the unconfirmable ones can take many minutes, and those that await HangDetectionDelay have spread.
		return pendingCount-min(exemptCount, maxPublicPendingCount) >= maxPublicPendingCount
	}
	treeCount := int(outbox.Roster.Parameters.TreesPerRound)
	return pendingCount >= min(treeCount*maxPendingPerTree, maxPendingCount) ||
		attemptCount >= treeCount*maxQueuedRoundCount
}

// drawFinalSequence returns a sequence up to which all broadcasts of channel have been final for
// a random time. Colluding neighbors can delay an acceptance, which an exact value would show.
// It omits a last broadcast that has failed and expired, so that nodes record a gap for it.
func (outbox *Outbox) drawFinalSequence(now clock.Network, channel Channel) uint32 {
	latest := outbox.tickedAt.Add(-time.Duration(outbox.random.Int64N(int64(maxFinalAge))))
	for _, earlier := range outbox.entries {
		finishedAt := earlier.forgetAt.Add(-getReceiptLifetime(earlier.Receipt.State))
		if earlier.Receipt.Tag == channel.Tag && earlier.Receipt.Sequence <= channel.Last.Sequence && (!earlier.isFinal() || finishedAt > latest) {
			return earlier.Receipt.Sequence - 1
		}
	}
	if channel.FailedSequence != 0 && channel.FailedSequence == channel.Last.Sequence && outbox.Inbox.IsExpired(now, channel.Last.Hour) {
		return channel.Last.Sequence - 1
	}
	return channel.Last.Sequence
}
