package diagnosis

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"treecast/client"
	"treecast/internal/core/counter"
	"treecast/internal/core/node"
	"treecast/internal/format/roster"
	"treecast/internal/host/transport"
	"treecast/internal/testutil/rostertest"
)

// colludingRelays claim a later version, and answer only small datagrams.
type colludingRelays struct {
	noteRelays
	colluders []roster.Index
}

func (relays *colludingRelays) CheckRelay(_ context.Context, relay roster.Index, _ transport.CheckRequest) transport.CheckResult {
	if slices.Contains(relays.colluders, relay) {
		return newer
	}
	return listed
}

func (relays *colludingRelays) ProbeDatagramSize(_ context.Context, probed []roster.Index) int {
	if slices.Equal(probed, relays.colluders) {
		return len(probed)
	}
	return 0
}

func TestColludersThatFillTheFirstSampleNameNoCause(t *testing.T) {
	network := rostertest.NewNetwork(t, 100, nil)
	synctest.Test(t, func(t *testing.T) {
		var relays colludingRelays
		var after node.Status
		after.Counters[counter.ProbeSent] = 100
		diagnoser, err := New(Config{
			Key: network.Keys[0].Transport, Network: &relays, GetState: func() (*roster.Roster, node.Status) { return network.Roster, after },
		})
		if err != nil {
			t.Fatal(err)
		}
		relays.colluders = diagnoser.sampleRelays(network.Roster)[:sampleSize]
		if cause := diagnoser.diagnose(t.Context(), network.Roster, node.Status{}); cause == nil || cause.Code != client.WarningUDPBlocked {
			t.Errorf("the cause is %v; expected %s", cause, client.WarningUDPBlocked)
		}
		if diagnoser.probeDatagramSize(t.Context(), network.Roster) {
			t.Error("the colluders' silence counts as a loss of large datagrams")
		}
	})
}

func TestCopiesOfOneMemoryDetectEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, err := newCopyDetector([32]byte{})
		if err != nil {
			t.Fatal(err)
		}
		note := original.replaceNote(transport.Note{})
		clone := &copyDetector{aead: original.aead, startedAt: original.startedAt, uptimeByStamp: maps.Clone(original.uptimeByStamp)}
		for range 2 {
			time.Sleep(workingInterval)
			note = clone.replaceNote(original.replaceNote(note))
		}
		if !original.isOtherRunning() || !clone.isOtherRunning() {
			t.Errorf("the original detects a copy: %t; the clone: %t", original.isOtherRunning(), clone.isOtherRunning())
		}
	})
}

func TestCauseAppliesOnlyToTheRosterThatWasChecked(t *testing.T) {
	network := rostertest.NewNetwork(t, 100, nil)
	synctest.Test(t, func(t *testing.T) {
		var probeCount atomic.Uint64
		getState := func() (*roster.Roster, node.Status) {
			status := node.Status{RosterSerial: 1}
			status.Counters[counter.ProbeSent] = probeCount.Add(100)
			return network.Roster, status
		}
		diagnoser, err := New(Config{Key: network.Keys[0].Transport, Network: &colludingRelays{}, GetState: getState, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var group sync.WaitGroup
		group.Go(func() { diagnoser.Run(ctx) })
		time.Sleep(time.Minute / 2)
		if checked, next := diagnoser.ListWarnings(node.Status{RosterSerial: 1}), diagnoser.ListWarnings(node.Status{RosterSerial: 2}); len(checked) != 1 || len(next) != 0 {
			t.Errorf("the warnings are %v under the checked roster, and %v under the next; expected one and none", checked, next)
		}
		group.Wait()
	})
}
