package daemon

import (
	"context"
	"slices"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
)

func TestOutboxKeepsOnlyTheRunsOfAReceiptsLifetime(t *testing.T) {
	runs := []outbox.Run{{ID: 1, Uptime: time.Second}, {ID: 2, Uptime: time.Minute}, {ID: 3, Uptime: time.Minute}}
	if recent := listRecentRuns(runs[:2], runs[2]); !slices.Equal(recent, runs[1:]) {
		t.Errorf("got %v; expected %v", recent, runs[1:])
	}
	if count := len(listRecentRuns(make([]outbox.Run, maxStoredRunCount), runs[0])); count != maxStoredRunCount {
		t.Errorf("got %d runs; expected %d", count, maxStoredRunCount)
	}
}

// The uptime advances while the wall clock does not, as after a backward step. The node has no peers, and so no network time.
func TestStampAgesByTheUptimeOfAnEarlierProcess(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	settings := writeNetwork(t, 5)[0]
	startRun := func(run outbox.Run) (running runningNode, status client.Status) {
		runID, runStartUptime = run.ID, readUptime()-run.Uptime
		running = startNode(t, settings, Options{})
		waitUntil(ctx, t, "the status", func() (err error) {
			status, err = running.GetStatus(ctx)
			return err
		})
		return running, status
	}
	for uptime, expectedCode := range map[time.Duration]client.ErrorCode{
		0: client.CodeBusy, outbox.AcceptedReceiptLifetime: client.CodeOutcomeUnknown,
	} {
		running, status := startRun(outbox.Run{ID: runID + 2})
		running.stop()
		running, _ = startRun(outbox.Run{ID: runID, Uptime: ReadRun().Uptime + uptime})
		running.stop()

		running, _ = startRun(outbox.Run{ID: runID + 2})
		_, err := running.Submit(ctx, client.Submission{Payload: []byte("tip"), IdempotencyKey: "key", IdempotencyStamp: status.IdempotencyStamp}, 0)
		if running.stop(); client.GetErrorCode(err) != expectedCode {
			t.Errorf("after an uptime of %v, the repeat returned %v; expected %s", uptime, err, expectedCode)
		}
	}
}
