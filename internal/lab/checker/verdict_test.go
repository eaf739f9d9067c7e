package checker

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/lab/scenario"
)

const allClear = "No promise was broken."

// newNamedShares returns a result in which every share is named.
func newNamedShares(plan *scenario.Plan, named NamedShare) NamedShares {
	shares := NamedShares{All: named, Retried: &named, ByChannelLength: map[int]NamedShare{}}
	for length := range int(plan.Parameters.MaxChannelLength) {
		shares.ByChannelLength[length+1] = named
	}
	return shares
}

func nameSenders(namedCount, sampleCount int) NamedShare {
	return NewNamedShare("a", namedCount, sampleCount, float64(sampleCount))
}

// encodedReport has the fields of the report file that these tests read.
type encodedReport struct {
	Verdict      Verdict  `json:"verdict"`
	HeadlineP99S *float64 `json:"headline_p99_s"`
	RefusedShare float64  `json:"refused_share"`
	AnswerP99S   float64  `json:"answer_p99_s"`
	ReachP99S    float64  `json:"submit_to_99_p99_s"`
	Accepted     int      `json:"accepted"`

	ByPhase []encodedReport `json:"by_phase"`
}

func encodeReport(t *testing.T, report *Report) (decoded encodedReport) {
	t.Helper()
	encoded, err := json.Marshal(report)
	if err == nil {
		err = json.Unmarshal(encoded, &decoded)
	}
	if err != nil {
		t.Fatal(err)
	}
	return decoded
}

func TestAllClearNeedsEveryPromise(t *testing.T) {
	for _, test := range []struct {
		name string
		// expected is a part of the summary.
		expected    string
		hasHeadline bool
		change      func(f *fixture, shares *NamedShares)
	}{
		{"complete run", allClear, true, func(*fixture, *NamedShares) {}},
		{"refusals", "NOT SHOWN all: 1 of 4 submissions were refused", false, func(f *fixture, _ *NamedShares) {
			f.RecordSubmit(oneShot, 0)
			f.RecordRefusal(oneShot, 0, RefusalBusy)
		}},
		{"failure", "NOT SHOWN P5: 1 broadcasts failed", false, func(f *fixture, _ *NamedShares) {
			f.store(oneShot, outbox.StateFailed)
		}},
		{"pending", "NOT SHOWN P5: 1 broadcasts were still pending", true, func(f *fixture, _ *NamedShares) {
			f.plan.AllowsPending = true
			f.store(oneShot, outbox.StatePending)
		}},
		{"short drain", "NOT SHOWN P1: the run ended within the deadline of 1", false, func(f *fixture, _ *NamedShares) {
			f.accept(oneShot)
			f.measurements.End = 20 * second
		}},
		{"extended deadline", "NOT SHOWN P1: 1 accepted broadcasts took over 30 s", true, func(f *fixture, _ *NamedShares) {
			f.accept(oneShot)
			f.setAbsent(350, AbsenceDown, 20*second, 30*second)
			f.deliver(0, testPeerCount, 45*second, oneShot)
		}},
		{"erased disks", "NOT SHOWN P1: 3 accepted broadcasts were erased", false, func(f *fixture, _ *NamedShares) {
			f.eraseLogs(testPeerCount, 50*second)
		}},
		{"late return", "NOT SHOWN P1: peers that had not caught up", true, func(f *fixture, _ *NamedShares) {
			f.eraseLogs(1, endTime-second)
		}},
		{"ignored setting", "NOT SHOWN all: the driver ignored fault partition", true, func(f *fixture, _ *NamedShares) {
			f.measurements.NotApplied = []string{"fault partition"}
		}},
		{"copies not counted", "NOT SHOWN P5: the copies", true, func(f *fixture, _ *NamedShares) {
			f.measurements.MaxSenderCopies = 0
		}},
		{"small sample", "NOT SHOWN P4: undecided", false, func(_ *fixture, shares *NamedShares) {
			shares.ByChannelLength[1] = nameSenders(0, 50)
		}},
		{"one named retry", "NOT SHOWN P4: undecided", false, func(_ *fixture, shares *NamedShares) {
			shares.Retried = new(nameSenders(1, 1))
		}},
		{"two named retries", "BROKEN P4: of the retried broadcasts", false, func(_ *fixture, shares *NamedShares) {
			shares.Retried = new(nameSenders(2, 2))
		}},
		{"no retry", "NOT SHOWN P4: no broadcast is known", false, func(_ *fixture, shares *NamedShares) {
			shares.Retried = nil
		}},
		{"no full channel", "NOT SHOWN P4: permitted channel lengths", false, func(f *fixture, shares *NamedShares) {
			delete(shares.ByChannelLength, int(f.plan.Parameters.MaxChannelLength))
		}},
		{"weak adversary", "NOT SHOWN P4: the adversary had less", false, func(f *fixture, _ *NamedShares) {
			f.plan.Adversary.Share = 0.1
		}},
		{"upper end above the limit", "BROKEN P4: of the accepted broadcasts, a named 4.5%", false,
			func(_ *fixture, shares *NamedShares) { shares.All = nameSenders(45, 1000) }},
		{"exposed retries", "BROKEN P4: of the retried broadcasts", false, func(_ *fixture, shares *NamedShares) {
			shares.Retried = new(nameSenders(5, 10))
		}},
		{"exposed channels", "BROKEN P4: of the channels of length 2", false, func(_ *fixture, shares *NamedShares) {
			shares.ByChannelLength[2] = nameSenders(70, 1000)
		}},
		{"exposed unlimited channels", allClear, true, func(f *fixture, shares *NamedShares) {
			shares.ByChannelLength[int(f.plan.Parameters.MaxChannelLength)+1] = nameSenders(70, 1000)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			f.plan.Adversary.Share, f.measurements.MaxSenderCopies = MaxAdversaryShare, 3
			f.accept(0, 1, 2)
			f.deliverToAll(0, 1, 2)
			shares := newNamedShares(f.plan, nameSenders(30, 1000))
			test.change(f, &shares)
			report := f.BuildReport(f.measurements)
			report.AddAnonymity(f.plan, shares)
			summary, encoded, isKept := report.FormatSummary(), encodeReport(t, report), test.expected == allClear
			if !strings.Contains(summary, test.expected) || strings.Contains(summary, allClear) != isKept ||
				(encoded.Verdict == VerdictKept) != isKept || (encoded.HeadlineP99S != nil) != test.hasHeadline {
				t.Errorf("expected %q, and a headline figure: %t; the report is %+v:\n%s",
					test.expected, test.hasHeadline, encoded, summary)
			}
		})
	}
}

func TestEmptyRunShowsNothing(t *testing.T) {
	f := newFixture(t)
	summary := f.BuildReport(f.measurements).FormatSummary()
	for _, expected := range []string{"all: no broadcast was accepted", "P3: no channel", "P4: anonymity was not measured"} {
		if !strings.Contains(summary, "NOT SHOWN "+expected) || strings.Contains(summary, allClear) {
			t.Errorf("expected %q and no all-clear:\n%s", expected, summary)
		}
	}
}

func TestLatencyCoversEveryStoredSubmissionOfARunningSender(t *testing.T) {
	for _, test := range []struct {
		name                          string
		expectedReach, expectedAnswer float64
		record                        func(f *fixture)
	}{
		{"stopped network", 97, 97, func(*fixture) {}},
		{"delivered but not accepted", 17, 97, func(f *fixture) { f.deliver(0, testPeerCount, 20*second, oneShot) }},
		{"failed", 97, 10, func(f *fixture) { f.store(oneShot, outbox.StateFailed) }},
		{"sender cut off", 97, 97, func(f *fixture) { f.recorders[0].BeginAbsence(20*second, AbsenceCutOff) }},
		{"sender down", 8, 10, func(f *fixture) { f.recorders[0].BeginAbsence(20*second, AbsenceDown) }},
	} {
		f := newFixture(t)
		f.accept(0)
		f.deliverToAll(0)
		f.store(oneShot, outbox.StatePending)
		test.record(f)
		actual := encodeReport(t, f.BuildReport(f.measurements))
		if actual.ReachP99S != test.expectedReach || actual.AnswerP99S != test.expectedAnswer {
			t.Errorf("%s: the p99 is %v s to 99%% and %v s to the answer; expected %v s and %v s",
				test.name, actual.ReachP99S, actual.AnswerP99S, test.expectedReach, test.expectedAnswer)
		}
	}
}

func TestPhasesAreReportedSeparately(t *testing.T) {
	f := newFixture(t)
	f.plan.Phases = []scenario.Phase{{Duration: 2}, {Duration: 0.5}}
	f.accept(0, 1)
	f.deliverToAll(0, 1)
	for _, number := range []int{2, oneShot} {
		at := f.plan.Submissions[number].At
		f.RecordSubmit(number, at)
		f.RecordRefusal(number, at+500*time.Millisecond, RefusalBusy)
	}
	actual := encodeReport(t, f.BuildReport(f.measurements))
	if phases := actual.ByPhase; actual.RefusedShare != 0.5 || len(phases) != 2 ||
		phases[0].Accepted != 2 || phases[0].RefusedShare != 0 || phases[0].ReachP99S != 8 ||
		phases[1].RefusedShare != 1 || phases[1].AnswerP99S != 0.5 {
		t.Errorf("the report is %+v; expected two acceptances in the first phase, and two refusals in the second", actual)
	}
}
