package daemon

import (
	"context"
	"slices"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/testutil/seedtest"
)

func TestOutboxKeepsOnlyTheRunsOfAReceiptsLifetime(t *testing.T) {
	runs := []outbox.Run{{ID: 1, Uptime: time.Second}, {ID: 2, Uptime: time.Minute}, {ID: 3, Uptime: time.Minute}}
	expected := slices.Concat(make([]outbox.Run, storedRunCount-2), runs[1:])
	if recent := listRecentRuns(runs[:2], runs[2]); !slices.Equal(recent, expected) {
		t.Errorf("got %v; expected %v", recent, expected)
	}
}

func TestRestartsAddNoRunsToTheOutbox(t *testing.T) {
	var runs []outbox.Run
	for id := range uint64(2 * storedRunCount) {
		if runs = listRecentRuns(runs, outbox.Run{ID: id}); len(runs) != storedRunCount || runs[len(runs)-1].ID != id {
			t.Fatalf("got %v; expected %d runs, the last with ID %d", runs, storedRunCount, id)
		}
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
	for uptime, expectedCode := range seedtest.IterateMap(map[time.Duration]client.ErrorCode{
		0: client.CodeBusy, outbox.AcceptedReceiptLifetime: client.CodeOutcomeUnknown,
	}) {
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
