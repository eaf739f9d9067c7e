package appointment

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
)

// The only directory is lost. All relays have just started, and member 1 reads its disk during its first reports.
func TestAppointmentJustAfterARestartOfAllRelaysVoidsNoHistory(t *testing.T) {
	for name, undecided := range map[string]chain.Range{"the log": {First: 1, End: 3}, "the head": {End: chain.MaxPosition}} {
		t.Run(name, func(t *testing.T) {
			network := startFakeNetwork(t)
			network.setChains(3, "", "aaa")
			network.mutex.Lock()
			network.relays[0].report, network.relays[1].report.Held = Report{}, []chain.Range{{End: 3}}
			reportCount := 0
			network.relays[1].editReport = func(report *Report) {
				if reportCount++; reportCount < 6 {
					report.Held, report.Undecided = []chain.Range{{End: 1}}, undecided
				}
				if reportCount == 4 {
					report.Error = "it misses this call"
				}
				if report.Undecided.Contains(3) {
					report.Checkpoint = nil
				}
			}
			network.mutex.Unlock()
			epoch, err := network.publishEpoch(1)
			if checkNoError(t, err); epoch.Base.Listed.End != 2 || epoch.Gap.Until != 0 {
				t.Errorf("the epoch keeps %d positions, with the gap %+v; expected the 2 replicated ones and no gap", epoch.Base.Listed.End, epoch.Gap)
			}
		})
	}
}

func TestAppointmentAwaitsTheIndexOfADirectoryThatIsStarting(t *testing.T) {
	for name, editReport := range map[string]func(*Report){
		"reading": func(report *Report) { report.Index, report.IsIndexUndecided = chain.Range{}, true },
		"silent":  func(report *Report) { report.Error = "it is not running yet" },
	} {
		t.Run(name, func(t *testing.T) {
			network := startFakeNetwork(t)
			network.setChains(3, "aaa", "aaa")
			network.mutex.Lock()
			reportCount := 0
			network.relays[1].report.Held = []chain.Range{{End: 3}}
			network.relays[0].editReport = func(report *Report) {
				if reportCount++; reportCount < 6 {
					editReport(report)
				}
			}
			network.mutex.Unlock()
			epoch, err := network.publishEpoch(1)
			if checkNoError(t, err); epoch.IndexSource != chain.IndexInherited {
				t.Errorf("the index source is %d; expected the inherited index", epoch.IndexSource)
			}
		})
	}
}

func TestUndecidedRelaysBlockOnlyAnEpochThatCouldVoidAcceptedMessages(t *testing.T) {
	for name, test := range map[string]struct {
		undecidedCount              int
		heldEnd                     chain.Position
		discardsHistory, isComplete bool
	}{
		"a minority, and all is held":           {3, 3, false, true},
		"a minority, and an unreplicated one":   {3, 2, false, true},
		"one relay, and a replicated position":  {1, 1, false, false},
		"one relay, and the history is dropped": {1, 1, true, true},
		"a majority":                            {4, 3, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			network := startFakeNetwork(t)
			network.setChains(3, "", "aaa")
			network.mutex.Lock()
			network.relays[0].report, network.relays[1].report.Held = Report{}, []chain.Range{{End: test.heldEnd}}
			for member := range test.undecidedCount {
				network.relays[2+member].report.Undecided.End = chain.MaxPosition
			}
			network.mutex.Unlock()
			caller := Caller{Roster: network.Roster, Signer: NewOfflineSigner(network.Operator)}
			sample, appointment := caller.SampleRelays(relayCount), network.newAppointment(1)
			appointment.DiscardsHistory = test.discardsHistory
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			survey, reportCount := caller.SurveyRelays(ctx, sample), 0
			network.mutex.Lock()
			network.relays[1].editReport = func(*Report) {
				if reportCount++; reportCount == 2 {
					cancel()
				}
			}
			network.mutex.Unlock()
			if err := appointment.collectCompleteReports(ctx, survey, sample, nil, time.Time{}); (err == nil) != test.isComplete {
				t.Errorf("after the deadline, the error is %v; expected complete reports: %t", err, test.isComplete)
			}
		})
	}
}

// The directories of the first attempt all answer, but have not fetched the index yet.
func TestRepeatedAppointmentAwaitsTheEarlierHolderOfTheIndex(t *testing.T) {
	network := startFakeNetwork(t)
	network.setChains(3, "aaa", "aaa")
	first, err := network.publishEpoch(1, 2, 3, 4)
	checkNoError(t, err)
	network.mutex.Lock()
	for member := range network.relays {
		network.relays[member].epoch, network.relays[member].checkpoints = first, nil
	}
	reportCount := 0
	network.relays[0].editReport = func(report *Report) {
		if reportCount++; reportCount < 4 {
			report.Error = "it is not running yet"
		}
	}
	network.mutex.Unlock()
	epoch, err := network.publishEpoch(1, 2, 3, 4)
	if checkNoError(t, err); epoch.IndexSource != chain.IndexInherited {
		t.Errorf("the index source is %d; expected the inherited index", epoch.IndexSource)
	}
}

func TestAppointmentOutlastsACallThatBusyRelaysMiss(t *testing.T) {
	for name, isMissed := range map[string]func(callCount int32, request Request) bool{
		"the survey": func(callCount int32, _ Request) bool { return callCount == 1 },
		"the keys":   func(callCount int32, request Request) bool { return request.NeedsKey && callCount == 2 },
		"the head": func(callCount int32, request Request) bool {
			return !request.NeedsKey && (callCount == 2 || callCount == 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeNetwork(t)
			network.setChains(3, "aaa", "aaa")
			var callCounts [relayCount]atomic.Int32
			network.missesCall.Store(new(func(member roster.Index, request Request) bool { return isMissed(callCounts[member].Add(1), request) }))
			epoch, err := network.publishEpoch(1, 2, 3, 4)
			if checkNoError(t, err); epoch.Base.Height != 3 {
				t.Errorf("the epoch's base has height %d; expected 3", epoch.Base.Height)
			}
		})
	}
}

// A rolled-back directory can have other records at the positions of the base.
func TestNewDirectoryThatFetchesTheIndexIsNoHolder(t *testing.T) {
	for name, test := range map[string]struct {
		report   Report
		expected bool
	}{
		"it fetches":        {Report{}, true},
		"it signs":          {Report{IsSigning: true}, false},
		"it reads its disk": {Report{IsIndexUndecided: true}, false},
		"it has failed":     {Report{Failure: "the disk is full"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			network := startFakeNetwork(t)
			network.setChains(5, "aaa")
			network.mutex.Lock()
			relay := &network.relays[0]
			epoch := network.signEpoch(relay.epoch, relay.checkpoints[2].Header)
			test.report.Key, test.report.Index = relay.report.Key, relay.report.Index
			relay.epoch, relay.checkpoints, relay.report = epoch, nil, test.report
			network.mutex.Unlock()
			survey := Caller{Roster: network.Roster, Signer: NewOfflineSigner(network.Operator)}.SurveyEpoch(t.Context(), epoch)
			survey.repeatTimedOutCalls(t.Context(), ListMembers(epoch), Request{}, func() bool { return len(survey.reports) > 0 })
			if actual := survey.isIndexUnreachable(t.Context(), epoch); actual != test.expected {
				t.Errorf("isIndexUnreachable is %t; expected %t", actual, test.expected)
			}
		})
	}
}
