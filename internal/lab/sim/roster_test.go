package sim

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/scenario"
	"treecast/internal/testutil/scenariotest"
)

// rosterObserver records when a core changes its roster, and can rewrite what it sends.
type rosterObserver struct {
	node.Core
	now, activatedAt clock.Local
	serial           uint64
	// isStale is true while the status has the warning, and wasStale from then on.
	isStale, wasStale  bool
	staleAdmittedCount int
	rewrite            func(frame *wire.Frame)
}

func (observer *rosterObserver) Tick(now clock.Local) {
	observer.Core.Tick(now)
	observer.now = now
	status := observer.GetStatus(now)
	observer.serial = status.RosterSerial
	observer.isStale = slices.ContainsFunc(status.Warnings, func(warning node.Warning) bool { return warning.Code == "roster_stale" })
	observer.wasStale = observer.wasStale || observer.isStale
}

func (observer *rosterObserver) Submit(now clock.Local, submission outbox.Submission) (outbox.Receipt, error) {
	receipt, err := observer.Core.Submit(now, submission)
	if err == nil && observer.isStale {
		observer.staleAdmittedCount++
	}
	return receipt, err
}

func (observer *rosterObserver) TakeActions() node.Actions {
	actions := observer.Core.TakeActions()
	if actions.Roster != nil {
		observer.activatedAt = observer.now
	}
	for _, addressed := range actions.Frames {
		if observer.rewrite != nil {
			observer.rewrite(addressed.Frame)
		}
	}
	return actions
}

// runWithObservers applies rewrite to the frames of every third peer that is not an issuer.
func runWithObservers(t *testing.T, plan *scenario.Plan, rewrite func(*wire.Frame)) ([]*rosterObserver, *Result) {
	observers := make([]*rosterObserver, plan.PeerCount)
	result := runPlan(t, plan, Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		observers[config.Self] = &rosterObserver{Core: core}
		if config.Self > 5 && config.Self%3 == 0 {
			observers[config.Self].rewrite = rewrite
		}
		return observers[config.Self]
	}})
	assertPromisesHold(t, result.Report)
	if len(result.Report.NotApplied) > 0 {
		t.Errorf("not applied: %v", result.Report.NotApplied)
	}
	return observers, result
}

func findEventPeers(plan *scenario.Plan, kind scenario.EventKind) []roster.Index {
	return plan.Events[slices.IndexFunc(plan.Events, func(planned scenario.Event) bool { return planned.Kind == kind })].Peers
}

func TestOnlyPeersWithoutTheUpdateStopSending(t *testing.T) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, `fault = [{kind = "stale_roster", at_s = 4, duration_s = 8, share = 0.1}]`+smallNetwork)
	observers, _ := runWithObservers(t, plan, nil)
	for index, observer := range observers {
		isChosen := slices.Contains(findEventPeers(plan, scenario.EventStaleRoster), roster.Index(index))
		earliest, latest := 3500*time.Millisecond, 4500*time.Millisecond
		if isChosen {
			earliest, latest = 11500*time.Millisecond, 16*time.Second
		}
		activatedAt := observer.activatedAt.Sub(clock.Local(epoch).Add(plan.Peers[index].ClockOffset))
		if observer.serial != 2 || observer.isStale || observer.wasStale != isChosen || observer.staleAdmittedCount > 0 || activatedAt < earliest || activatedAt > latest {
			t.Errorf("peer %d (chosen: %v) activated at %v, expected %v to %v: %+v", index, isChosen, activatedAt, earliest, latest, observer)
		}
	}
}

func TestUpdatesLoseNoCell(t *testing.T) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, `peers = 40
		cipher_suite = "fast"
		fault = [{kind = "stale_roster", at_s = 3, share = 0.01}, {kind = "stale_roster", at_s = 8, share = 0.01}]
		[network]
		round_trip_ms = 60
		[[phase]]
		duration_s = 12
		rate = 5`)
	// The updates stay, and no peer is kept from getting them.
	plan.Events = slices.DeleteFunc(plan.Events, func(planned scenario.Event) bool { return planned.Kind == scenario.EventStaleRoster })
	observers, updated := runWithObservers(t, plan, nil)
	plan.Events = nil
	_, unchanged := runWithObservers(t, plan, nil)
	for event := counter.CellDroppedLate; event <= counter.CellDroppedUnsent; event++ {
		if name, _ := event.Describe(); updated.Counters[event] > unchanged.Counters[event] {
			t.Errorf("%s is %d with updates and %d without", name, updated.Counters[event], unchanged.Counters[event])
		}
	}
	if index := slices.IndexFunc(observers, func(observer *rosterObserver) bool { return observer.serial != 3 }); index >= 0 {
		t.Errorf("peer %d has serial %d; expected 3", index, observers[index].serial)
	}
}

func TestUpdateSpreadsPastLyingNeighbors(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rewrite  func(*wire.Frame)
		expected counter.Event
	}{
		"stall": {func(frame *wire.Frame) { frame.RosterChunk = nil }, counter.RosterDownloadFailed},
		"false entry": {func(frame *wire.Frame) {
			if frame.RosterChunk != nil {
				frame.RosterChunk.Records = make([]byte, roster.MaxChunkSize/512)
			}
		}, counter.RosterDownloadFailed},
		"false serial": {func(frame *wire.Frame) {
			if frame.Status != nil && frame.Status.RosterSerial == 2 {
				frame.Status.RosterSerial = math.MaxUint64
			}
		}, counter.RosterInstalled},
		"false certificate": {func(frame *wire.Frame) {
			if offer := frame.RosterOffer; offer != nil && offer.Serial == 2 {
				offer.Serial, offer.Certificate = 3, bytes.Clone(offer.Certificate)
				offer.Certificate[8+2+32+7] = 3 // the last byte of the serial
			}
		}, counter.LinkClosedProtocolError},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := scenariotest.ParsePlan(t, `fault = [{kind = "stale_roster", at_s = 6, duration_s = 0.1, share = 0.01}]`+smallNetwork)
			observers, result := runWithObservers(t, plan, test.rewrite)
			for index, observer := range observers {
				if observer.serial != 2 || observer.isStale {
					t.Errorf("peer %d has serial %d, stale: %v; expected serial 2", index, observer.serial, observer.isStale)
				}
			}
			if name, _ := test.expected.Describe(); result.Counters[test.expected] == 0 {
				t.Errorf("%s is 0", name)
			}
		})
	}
}

func TestRestartedPeersReturnToTheNewestRoster(t *testing.T) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, `fault = [
		{kind = "stale_roster", at_s = 3, duration_s = 1, share = 0.01},
		{kind = "crash", at_s = 1, duration_s = 1, share = 0.1},
		{kind = "crash", at_s = 7, duration_s = 2, share = 0.1, disk = "empty"}]`+smallNetwork)
	observers, _ := runWithObservers(t, plan, nil)
	if index := slices.IndexFunc(observers, func(observer *rosterObserver) bool { return observer.serial != 2 }); index >= 0 {
		t.Errorf("peer %d has serial %d; expected 2", index, observers[index].serial)
	}
}
