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
	// catchUpStartTime is the local time of the first of the consecutive statuses with IsCatchingUp, or zero.
	catchUpStartTime time.Time
}

func (log *logCompleteness) mayTipFollow(amendment client.Entry) bool {
	return amendment.TipID == "" && amendment.ReceivedAt.After(log.completeUntil)
}

// waitForTips returns once the node has the tips that had spread when it received an amendment at receivedAt, or after a timeout.
// One wait covers all amendments of that time, so no number of them delays the feed by more.
func (log *logCompleteness) waitForTips(ctx context.Context, getStatus func(context.Context) (client.Status, error), receivedAt time.Time) error {
	for startTime := time.Now(); ; {
		status, err := getStatus(ctx)
		if isRefusal(err) {
			return err
		}
		if err != nil || !status.IsCatchingUp {
			log.catchUpStartTime = time.Time{}
		} else if log.catchUpStartTime.IsZero() {
			log.catchUpStartTime = time.Now()
		}
		timeout := catchUpTimeout
		if status.IsReady && !status.Chain.IsFresh && status.Chain.MissingCount == 0 {
			timeout = checkpointTimeout
		}
		completeUntil := status.NetworkTime.Add(-tipDelay)
		if completeUntil.Before(receivedAt) && time.Since(startTime) >= tipDelay { // The network's time can step back.
			completeUntil = receivedAt
		}
		if err == nil && !completeUntil.Before(receivedAt) && (!status.IsCatchingUp || time.Since(log.catchUpStartTime) >= timeout) {
			log.completeUntil = completeUntil
			return nil
		}
		if err := wait.Sleep(ctx, minRetryDelay); err != nil {
			return err
		}
	}
}
