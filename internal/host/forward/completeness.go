package forward

import (
	"context"
	"errors"
	"time"

	"treecast/client"
	"treecast/internal/host/wait"
)

// An amendment that precedes its tip in the log can be posted in order only if the forwarder waits for that tip. The tip's own
// post is not enough, because a webhook that has the tip from another desk discards it by its idempotency key.

const (
	// tipDelay covers a tip that is in gossip together with its amendment, and the 6 s by which Status.IsCatchingUp can lag.
	tipDelay = 10 * time.Second
	// catchUpTimeout keeps a desk that cannot catch up from stopping the feed.
	catchUpTimeout = 10 * time.Minute
	// checkpointTimeout replaces it while the directories are down, because single tips still arrive then.
	checkpointTimeout = 30 * time.Second
)

// errTipPending ends a stream at an amendment whose tip may still arrive.
var errTipPending = errors.New("the amendment's tip may still arrive")

// logCompleteness records how far the forwarder has waited for the tips of amendments.
type logCompleteness struct {
	// completeUntil is the latest Entry.ReceivedAt of an amendment that needs no further wait.
	completeUntil time.Time
}

func (log *logCompleteness) mayTipFollow(amendment client.Entry) bool {
	return amendment.TipID == "" && amendment.ReceivedAt.After(log.completeUntil)
}

// waitReason is why a node's log is incomplete. Each has its own timeout, so that an outage does not use up that of the catch-up after it.
type waitReason int

const (
	reasonCatchUp waitReason = iota
	reasonOffline
	reasonNoCheckpoints
)

func getWaitReason(status client.Status) waitReason {
	switch {
	case status.Chain.IsFresh || status.IsReady && status.Chain.MissingCount > 0:
		return reasonCatchUp
	case status.IsReady:
		return reasonNoCheckpoints
	}
	return reasonOffline
}

// waitForTips returns once the node has the tips that had spread when it received an amendment at receivedAt, or after a timeout.
// One wait covers all amendments up to its end, so no number of them delays an entry by more.
func (log *logCompleteness) waitForTips(ctx context.Context, getStatus func(context.Context) (client.Status, error), receivedAt time.Time) error {
	remaining := map[waitReason]time.Duration{reasonCatchUp: catchUpTimeout, reasonOffline: catchUpTimeout, reasonNoCheckpoints: checkpointTimeout}
	for startTime := time.Now(); ; {
		status, err := getStatus(ctx)
		if isRefusal(err) {
			return err
		}
		completeUntil, reason := status.NetworkTime.Add(-tipDelay), getWaitReason(status)
		if completeUntil.Before(receivedAt) && time.Since(startTime) >= tipDelay { // The network's time can step back.
			completeUntil = receivedAt
		}
		if err == nil && !completeUntil.Before(receivedAt) && (!status.IsCatchingUp || remaining[reason] <= 0) {
			log.completeUntil = completeUntil
			return nil
		} else if err == nil {
			remaining[reason] -= minRetryDelay
		}
		if err := wait.Sleep(ctx, minRetryDelay); err != nil {
			return err
		}
	}
}
