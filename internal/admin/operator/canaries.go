package operator

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/admin/canary"
	"treecast/internal/host/wait"
)

const (
	canaryTimeout       = 2 * time.Minute
	canaryRetryInterval = time.Second
)

var errCanaryDelivered = errors.New("the canary was delivered")

// CanaryReport describes the canaries since the service started.
type CanaryReport struct {
	SucceededCount uint64 `json:"succeeded"`
	FailedCount    uint64 `json:"failed"`
	// DeliverySecondsSum adds up DeliverySeconds over the successes.
	DeliverySecondsSum float64 `json:"delivery_s_sum"`
	// DeliverySeconds and AcceptSeconds are from the submission of the last success to
	// its delivery at the directory node, and to its acceptance.
	DeliverySeconds float64   `json:"delivery_s"`
	AcceptSeconds   float64   `json:"accept_s"`
	SucceededAt     time.Time `json:"succeeded_at,omitzero"`
	// Failure is why the last canary failed, or empty if it succeeded.
	Failure string `json:"failure,omitempty"`
}

// sendCanaries sends one canary at a time, like any desk's tip. It gives each a full
// timeout, so a network that refuses them as busy counts as failing.
func (server *server) sendCanaries(ctx context.Context) {
	for server.CanaryInterval > 0 && ctx.Err() == nil {
		if !server.health.getHealth().HasStarted {
			_ = wait.Sleep(ctx, canaryRetryInterval)
			continue
		}
		startedAt := time.Now()
		delivery, acceptance, err := server.sendCanary(ctx)
		server.health.editHealth(func(health *Health) {
			report := &health.Canaries
			if err != nil {
				report.FailedCount, report.Failure = report.FailedCount+1, err.Error()
				return
			}
			report.DeliverySeconds, report.AcceptSeconds, report.SucceededAt, report.Failure = delivery.Seconds(), acceptance.Seconds(), time.Now(), ""
			report.SucceededCount, report.DeliverySecondsSum = report.SucceededCount+1, report.DeliverySecondsSum+delivery.Seconds()
		})
		_ = wait.Sleep(ctx, time.Until(startedAt.Add(server.CanaryInterval)))
	}
}

func (server *server) sendCanary(ctx context.Context) (delivery, acceptance time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, canaryTimeout)
	defer cancel()
	payload := canary.NewPayload(server.state.Load().network.getSigner())
	var status client.Status
	var receipt client.Receipt
	var submittedAt time.Time
	for {
		if status, err = server.node.GetStatus(ctx); err == nil {
			submittedAt = time.Now()
			if receipt, err = server.node.StoreSubmission(ctx, client.Submission{Payload: payload, AcceptsExposure: true}); err == nil {
				break
			}
		}
		if wait.Sleep(ctx, canaryRetryInterval) != nil {
			return 0, 0, err
		}
	}
	var reader sync.WaitGroup
	var readErr error
	reader.Go(func() {
		readErr = server.node.Follow(ctx, status.EndCursor, func(entry client.Entry) error {
			if delivery = time.Since(submittedAt); bytes.Equal(entry.Payload, payload) {
				return errCanaryDelivered
			}
			return nil
		})
	})
	receipt, err = server.node.WaitUntilFinal(ctx, receipt)
	acceptance = time.Since(submittedAt)
	reader.Wait()
	switch {
	case err != nil:
	case !errors.Is(readErr, errCanaryDelivered):
		err = errors.New("it did not come back within " + canaryTimeout.String())
	case receipt.State != client.StateAccepted:
		err = errors.New("it came back, but was not accepted within " + canaryTimeout.String())
	}
	return delivery, acceptance, err
}
