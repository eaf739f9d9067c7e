package diagnosis

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/roster"
	"treecast/internal/host/transport"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/rostertest"
)

// isLossReported loses the large datagrams of a working desk in a large network from start until end, and
// reports whether its core has been told by end. It fails the test unless the report is withdrawn later.
func isLossReported(t *testing.T, start, end time.Duration) (isReported bool) {
	network := rostertest.NewNetwork(t, roster.MinAnonymousMemberCount, nil)
	synctest.Test(t, func(t *testing.T) {
		var areLost atomic.Bool
		relays := &noteRelays{notes: map[roster.Index][]transport.Note{}}
		diagnoser, err := New(Config{
			Key: network.Keys[0].Transport, Network: relays, Logger: slog.New(slog.DiscardHandler), RecordSizeProbe: areLost.Store,
			GetState: func() (*roster.Roster, node.Status) { return network.Roster, workingStatus },
		})
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go diagnoser.Run(ctx)
		time.Sleep(start)
		relays.smallOnlyCount.Store(sampleSize)
		time.Sleep(end - start)
		isReported = areLost.Load()
		relays.smallOnlyCount.Store(0)
		if time.Sleep(workingInterval + pollInterval); areLost.Load() {
			t.Error("the loss is still reported after its end")
		}
	})
	return isReported
}

func TestLossOfCellsBetweenTwoChecksIsReportedToTheCore(t *testing.T) {
	if !isLossReported(t, 10*time.Second, 20*time.Second) {
		t.Error("a loss of 10 s is not reported")
	}
}

// A round lasts about a second, so the first hops miss the desk's cover.
func TestLossOfCellsBetweenTwoPollsIsReportedToTheCore(t *testing.T) {
	var violation error
	if !isLossReported(t, 3*pollInterval+time.Millisecond, 4*pollInterval-time.Millisecond) {
		violation = errors.New("a loss of 3 s is not reported")
	}
	knownbug.ExpectFailure(t, "lost-cells-skip-deferral", violation)
}
