package node_test

import (
	"testing"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// completenessRecord is shared by all peers of a run.
type completenessRecord struct {
	now        time.Duration
	acceptedAt []time.Duration
	// statusCount counts all statuses, and wrongCount those that call a log complete which lacks an accepted broadcast.
	statusCount, catchingUpCount, wrongCount int
}

// completenessChecker reads the status before each Tick, as a request does that has waited through a pause.
type completenessChecker struct {
	node.Core
	log       inbox.Log
	startedAt clock.Local
	record    *completenessRecord
}

func (checker *completenessChecker) Tick(now clock.Local) {
	checker.startedAt = min(checker.startedAt, now)
	record, expectedCount := checker.record, 0
	for expectedCount < len(record.acceptedAt) && record.now-record.acceptedAt[expectedCount] > follower.StaleTimeout {
		expectedCount++
	}
	if now.Sub(checker.startedAt) > 10*time.Second {
		record.statusCount++
		if checker.GetStatus(now).IsCatchingUp {
			record.catchingUpCount++
		} else if int(checker.log.SyncedEnd()) < expectedCount {
			record.wrongCount++
		}
	}
	checker.Core.Tick(now)
}

func (checker *completenessChecker) TakeActions() node.Actions {
	actions := checker.Core.TakeActions()
	for _, receipt := range actions.Receipts {
		if receipt.State == outbox.StateAccepted {
			checker.record.acceptedAt = append(checker.record.acceptedAt, checker.record.now)
		}
	}
	return actions
}

// linkCutter drops the frames between the last 11 of the 24 peers and the others from 10 to 50 s. Packets pass.
type linkCutter struct {
	node.Core
	self   roster.Index
	isCut  map[wire.LinkID]bool
	record *completenessRecord
}

func (cutter linkCutter) HandleLinkUp(now clock.Local, link wire.LinkID, peer roster.Index, isOutbound bool) {
	cutter.isCut[link] = peer >= 13 != (cutter.self >= 13)
	cutter.Core.HandleLinkUp(now, link, peer, isOutbound)
}

func (cutter linkCutter) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	if !cutter.isCut[link] || cutter.record.now < 10*time.Second || cutter.record.now > 50*time.Second {
		cutter.Core.HandleFrame(now, link, frame)
	} else {
		cutter.HandleLinkDown(now, link)
	}
}

func recordCompleteness(t *testing.T, fault string, areLinksCut bool) (record completenessRecord) {
	plan := scenariotest.ParsePlan(t, `
		peers = 24
		cipher_suite = "fast"
		[parameters]
		fanout = [2]
		[[phase]]
		duration_s = 60
		rate = 3
		payload_size = 64
		`+fault)
	setTime := func(now time.Duration) { record.now = now }
	_, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, AtBarrier: setTime, WrapCore: func(core node.Core, config node.Config) node.Core {
		if areLinksCut {
			core = linkCutter{core, config.Self, map[wire.LinkID]bool{}, &record}
		}
		return &completenessChecker{core, config.Log, clock.Never, &record}
	}})
	if err != nil || len(record.acceptedAt) == 0 {
		t.Fatalf("Run returned %v after %d acceptances", err, len(record.acceptedAt))
	}
	return record
}

func TestIncompleteLogIsNeverReportedAsComplete(t *testing.T) {
	t.Parallel()
	// The first tips cross a cut of the links in cells, so that case has channels.
	faults := map[string]string{"links": "channel_share = 1\nchannel_length = 4"}
	for _, kind := range []string{"partition", "full_disk", "pause", "suspend"} {
		faults[kind] = "[[fault]]\nkind = '" + kind + "'\nat_s = 10\nduration_s = 40\nshare = 0.3"
	}
	for kind, fault := range faults {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			record := recordCompleteness(t, fault, kind == "links")
			if record.wrongCount > 0 || record.catchingUpCount == 0 {
				t.Errorf("of %d statuses, %d report a catch-up and %d call an incomplete log complete; expected some and 0", record.statusCount, record.catchingUpCount, record.wrongCount)
			}
		})
	}
}

func TestLogIsReportedAsCompleteWithOrWithoutDirectories(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{"with": "", "without": "[[fault]]\nkind = 'directory_loss'\nat_s = 20\nduration_s = 35\ncount = 2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if record := recordCompleteness(t, fault, false); record.catchingUpCount > record.statusCount/20 {
				t.Errorf("%d of %d statuses report a catch-up; expected at most 5%%", record.catchingUpCount, record.statusCount)
			}
		})
	}
}
