package checker

import (
	"strings"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/lab/scenario"
)

func (f *fixture) deliverOfColluder(peer int, sequences ...uint32) {
	tag := message.Tag{7}
	for _, sequence := range sequences {
		f.recorders[peer].RecordDelivery(second, f.Resolve(message.ID{byte(sequence)}, tag, sequence, scenario.BuildColluderPayload(tag, 0)))
	}
}

// setHistory applies require_recovery with a history of duration.
func (f *fixture) setHistory(duration time.Duration) {
	f.plan.RequiresRecovery, f.plan.Parameters.HistoryS = true, uint32(duration/second)
}

// refillAfterLoss erases 600 logs at 35 s. Peer 0 delivers their broadcast again at refilledAt, and the others at once.
func (f *fixture) refillAfterLoss(refilledAt time.Duration) {
	f.accept(0)
	f.deliverToAll(0)
	f.eraseLogs(600, 35*second)
	f.deliver(1, 600, 36*second, 0)
	f.deliver(0, 1, refilledAt, 0)
}

func TestDiscardedHistoryIsALossOnlyAfterMostDisksAreLost(t *testing.T) {
	for erasedCount, expected := range map[int]bool{300: false, 500: true} {
		f := newFixture(t)
		f.eraseLogs(erasedCount, 10*second)
		f.RecordEpoch(80*second, &chain.Epoch{Base: chain.Header{Time: 1, FloorTime: 2}})
		if actual := f.findLosses(nil).overlap(interval{80 * second, 81 * second}); actual != expected {
			t.Errorf("after %d of %d disks were erased, the epoch counts as a loss: %t", erasedCount, testPeerCount, actual)
		}
	}
}

func TestExcusesCoverOnlyTheirOwnCase(t *testing.T) {
	checkRecords(t, []recordCase{
		{"rolling restart", "P1 deliveries to a peer", func(f *fixture) {
			f.accept(oneShot)
			for peer := range f.recorders {
				from := 12*second + time.Duration(peer/100)*2*second
				f.recorders[peer].BeginAbsence(from, AbsenceDown)
				f.recorders[peer].EndAbsence(from+1500*time.Millisecond, AbsenceDown)
			}
			f.deliver(0, 1, 8*second, oneShot)
			f.deliver(1, testPeerCount, 62*second, oneShot)
		}},
		{"return just before the acceptance", "P1 deliveries to a peer", func(f *fixture) {
			f.accept(oneShot)
			f.setAbsent(300, AbsenceDown, 0, 1500*time.Millisecond)
			f.deliver(300, testPeerCount, 8*second, oneShot)
			f.deliver(0, 300, acceptTime+DeliveryDeadline+tick, oneShot)
		}},
		{"slow refill of an empty disk", "P1 deliveries to a peer", func(f *fixture) {
			f.accept(0)
			f.deliverToAll(0)
			f.eraseLogs(1, 50*second)
			f.deliver(0, 1, 81*second, 0)
		}},
		{"slow refill after a loss of most logs", "P1 deliveries to a peer", func(f *fixture) { f.refillAfterLoss(99 * second) }},
		{"refill within 30 s of a loss of most logs", "", func(f *fixture) { f.refillAfterLoss(60 * second) }},
		{"slow catch-up with a download budget", "P1 deliveries to a peer", func(f *fixture) {
			f.plan.DrainLimit = scenario.Seconds(60)
			f.missAt(AbsenceDown).hasBudget = true
			f.deliver(999, testPeerCount, 81*second, 0)
		}},
		{"gap before a loss of logs", "P1 gaps although", func(f *fixture) {
			f.plan.RequiresRecovery = true
			f.recorders[999].RecordTimeGap(second, 20*second)
			f.recorders[999].RecordGapInterval(20*second, 1, 2)
			f.eraseLogs(600, 50*second)
		}},
		{"skip within a channel that continued after a retention gap", "P3 deliveries that skip", func(f *fixture) {
			f.recorders[0].RecordRetentionGap(5 * second)
			f.accept(0, 1, 2)
			f.deliver(1, testPeerCount, 8*second, 0, 1, 2)
			f.deliver(0, 1, 8*second, 0, 2)
		}},
		{"skip of a broadcast that is newer than the retention gap", "P3 deliveries that skip", func(f *fixture) {
			f.recorders[0].RecordRetentionGap(-5 * second)
			f.accept(0, 1)
			f.deliver(1, testPeerCount, 8*second, 0, 1)
			f.deliver(0, 1, 8*second, 1)
		}},
		{"colluder's channel in order", "", func(f *fixture) { f.deliverOfColluder(0, 1, 2, 3) }},
		{"colluder's sequence falls", "P3 deliveries of a colluder's", func(f *fixture) { f.deliverOfColluder(0, 1, 2, 3, 2) }},
		{"colluder's message twice", "P3 deliveries of a colluder's", func(f *fixture) { f.deliverOfColluder(0, 1, 1) }},
		{"colluder's sequence is skipped", "P3 deliveries of a colluder's", func(f *fixture) { f.deliverOfColluder(0, 1, 3) }},
		{"gap after disks were lost and refilled in turn", "P1 gaps although", func(f *fixture) {
			f.plan.RequiresRecovery = true
			for peer := range 600 {
				at := 10*second + time.Duration(peer/300)*40*second
				f.recorders[peer].BeginAbsence(at-second, AbsenceDown)
				f.recorders[peer].EndAbsence(at, AbsenceDown)
				f.recorders[peer].BeginLog(at)
			}
			f.recorders[0].RecordTimeGap(-forever, 60*second)
		}},
		{"failure long after a loss of logs", "P5 broadcasts that failed", func(f *fixture) {
			f.plan.RequiresRecovery = true
			f.eraseLogs(1000, -2*second)
			f.plan.Submissions[oneShot].At = 50 * second
			f.store(oneShot, outbox.StateFailed)
			f.broadcasts[oneShot].rejectedAt = 60 * second
		}},
		{"failure before the lifetime ends in a long run", "P5 broadcasts that failed", func(f *fixture) {
			f.plan.RequiresRecovery, f.plan.Deadline = true, 100*time.Hour
			f.store(oneShot, outbox.StateFailed)
		}},
		{"failure with a size limit that is not reached", "P5 broadcasts that failed", func(f *fixture) {
			f.plan.RequiresRecovery, f.plan.Retention.MaxSizeMiB, f.plan.Parameters.HistoryMiB = true, 1, 1
			f.store(oneShot, outbox.StateFailed)
		}},
		{"failure after the history of a broadcast that reached nobody", "P5 broadcasts that failed within their lifetime", func(f *fixture) {
			f.setHistory(5 * second)
			f.store(oneShot, outbox.StateFailed)
		}},
		{"gap at a peer that was never away", "P1 gaps although", func(f *fixture) {
			f.setHistory(45 * second)
			f.recorders[0].RecordTimeGap(second, 20*second)
		}},
		{"gap after an absence beyond the history", "", func(f *fixture) {
			f.setHistory(45 * second)
			f.missAt(AbsenceDown).RecordTimeGap(second, 20*second)
		}},
		{"gap after an absence within the history", "P1 broadcasts in a gap", func(f *fixture) {
			f.setHistory(55 * second)
			f.missAt(AbsenceDown).RecordTimeGap(second, 20*second)
		}},
	})
}

// The sender's only gap precedes the submission, but RecordProgress dates it at the end of the run.
func TestEarlierGapExcusesNoFailureOfAListedBroadcast(t *testing.T) {
	f := newFixture(t)
	f.store(oneShot, outbox.StateFailed)
	f.recorders[0].RecordProgress(endTime, 1, chain.RangeSet{{End: 5}}, chain.RangeSet{{End: 1}})
	if f.mayFailListed(oneShot, placement{isListed: true, position: 4, listedAt: 5 * second, replicatedAt: 6 * second}) {
		t.Error("mayFailListed is true for position 4, although the sender's gap ends at position 1")
	}
}

func TestRelayThatLostItsDiskBeforeTheListingHoldsNothing(t *testing.T) {
	f, placed := newFixture(t), placement{listedAt: 20 * second, replicatedAt: 22 * second}
	f.deliver(0, 3, 8*second, 0)
	f.eraseLogs(2, 15*second)
	f.deliver(1, 2, 21*second, 0)
	for peer, expected := range []bool{false, true, true} {
		if actual := f.couldConfirm(&f.recorders[peer], 0, placed); actual != expected {
			t.Errorf("couldConfirm is %t for peer %d", actual, peer)
		}
	}
}

// These rules need the simulator's record of the directories.
func TestLimitsOnWaitsAndRefusals(t *testing.T) {
	acceptAt := func(f *fixture, spreadAt, acceptedAt time.Duration) {
		f.accept(oneShot)
		f.broadcasts[oneShot].spreadAt, f.broadcasts[oneShot].acceptedAt = spreadAt, acceptedAt
	}
	refuse := func(f *fixture) {
		f.RecordSubmit(oneShot, 80*second)
		f.RecordRefusal(oneShot, 80*second, RefusalBusy)
	}
	limitSeries := func(f *fixture) { refuse(f); f.broadcasts[oneShot].refusal = RefusalSeriesLimit }
	deliverLate := func(f *fixture) {
		f.store(oneShot, outbox.StatePending)
		f.deliver(0, 900, 8*second, oneShot)
		f.deliver(900, testPeerCount, 39*second, oneShot)
	}
	for _, test := range []struct {
		recordCase
		outage interval
	}{
		{recordCase{"answer 30 s after an outage", "", func(f *fixture) { acceptAt(f, 8*second, 90*second) }}, interval{0, 60 * second}},
		{recordCase{"later answer", "broadcasts that had spread", func(f *fixture) { acceptAt(f, 8*second, 91*second) }}, interval{0, 60 * second}},
		{recordCase{"retries for 5 minutes", "", func(f *fixture) { acceptAt(f, 0, 300*second) }}, interval{}},
		{recordCase{"retries for 7 minutes", "broadcasts whose healthy sender", func(f *fixture) { acceptAt(f, 0, 420*second) }}, interval{}},
		{recordCase{"busy soon after an outage", "", refuse}, interval{0, 30 * second}},
		{recordCase{"busy long after an outage", "busy answers without", refuse}, interval{0, 10 * second}},
		{recordCase{"series limit after a tip", "", func(f *fixture) { f.accept(0); f.deliverToAll(0); limitSeries(f) }}, interval{}},
		{recordCase{"series limit without a tip", "busy answers without", limitSeries}, interval{}},
		{recordCase{"no early delivery during an outage", "first broadcasts", deliverLate}, interval{0, 60 * second}},
		{recordCase{"renewed broadcast waits", "", func(f *fixture) { deliverLate(f); f.broadcasts[oneShot].isRenewed = true }}, interval{0, 60 * second}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, report := newFixture(t), Report{}
			test.record(f)
			f.checkWaits(&report, excesses{test.outage})
			f.checkRefusals(&report, excesses{test.outage})
			f.checkEarlyDeliveries(&report, f.computeReaches(), nil, endTime)
			if len(report.Violations) != min(len(test.expected), 1) || len(report.Violations) == 1 && !strings.HasPrefix(report.Violations[0].Message, test.expected) {
				t.Errorf("violations are %q; expected %q", report.Violations, test.expected)
			}
		})
	}
}

func TestSuccessorAwaitsItsListingForAnyTime(t *testing.T) {
	f, report := newFixture(t), Report{}
	f.store(1, outbox.StatePending)
	f.deliver(0, 1, 50*second, 1)
	placements := make([]placement, submissionCount)
	placements[1].listedAt = 60 * second
	if f.checkOutcomes(&report, placements); len(report.Violations) != 1 || report.Violations[0].Promise != "I6" {
		t.Errorf("violations are %q; expected one of I6", report.Violations)
	}
}

func TestPendingBroadcastIsExcusedOnlyIfItsSenderAnnouncesADeferral(t *testing.T) {
	for _, isAnnounced := range []bool{false, true} {
		f, report := newFixture(t), Report{}
		f.RecordEpoch(0, &chain.Epoch{})
		f.store(oneShot, outbox.StatePending)
		f.RecordScriptedFault(20*second, 30*second)
		if isAnnounced {
			f.RecordDeferral(oneShot, endTime)
		}
		if f.checkAnswers(&report, f.computeReaches(), nil, endTime); (len(report.Violations) == 0) != isAnnounced {
			t.Errorf("the violations are %q, although the deferral is announced: %t", report.Violations, isAnnounced)
		}
	}
}

// Epoch 1 lists the broadcast at position 5, and replicates it at 10 s. Epoch 2 voids that, and replicates it at position 0 at 100 s.
func TestFloorIsComparedWithEachListingThatItsEpochContains(t *testing.T) {
	for _, test := range []struct {
		name          string
		epoch         chain.EpochID
		floor         chain.Position
		at            time.Duration
		expectedCount int
	}{
		{"early floor beyond the voided listing", 1, 6, 20 * second, 1},
		{"early floor beyond a position that is reused later", 1, 2, 20 * second, 0},
		{"floor after the history of the voided listing", 1, 6, 70 * second, 0},
		{"early floor beyond the second listing", 2, 1, 110 * second, 1},
		{"floor after the history of the second listing", 2, 6, 160 * second, 0},
	} {
		f, report := newFixture(t), Report{}
		f.setHistory(60 * second)
		f.accept(oneShot)
		terms := []chain.Term{{ID: 1}, {ID: 2}}
		f.RecordEpoch(0, &chain.Epoch{Terms: terms[:1]})
		f.RecordEpoch(90*second, &chain.Epoch{Terms: terms})
		addCheckpoint := func(header chain.Header, at time.Duration, listings ...chain.Listing) {
			f.chain.checkpoints = append(f.chain.checkpoints, signedCheckpoint{&chain.Checkpoint{Header: header, Listings: listings}, at})
		}
		listing := chain.Listing{ID: f.receipts[oneShot].ID}
		addCheckpoint(chain.Header{Epoch: 1, Height: 1, Listed: chain.Range{First: 5, End: 6}, ReplicatedEnd: 6}, 10*second, listing)
		addCheckpoint(chain.Header{Epoch: 2, Height: 1, Listed: chain.Range{End: 1}, ReplicatedEnd: 1}, 100*second, listing)
		addCheckpoint(chain.Header{Epoch: test.epoch, Height: 2, Floor: test.floor}, test.at)
		f.chain.sortCheckpoints()
		if f.checkFloor(&report, f.checkListings(&report).replications); len(report.Violations) != test.expectedCount {
			t.Errorf("%s: the violations are %q; expected %d", test.name, report.Violations, test.expectedCount)
		}
	}
}
