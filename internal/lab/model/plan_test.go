package model

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/format/shape"
)

func TestLatencyFollowsBurstSchedule(t *testing.T) {
	design := newTestDesign(shape.Fanout{2, 1, 1, 1, 2, 2}, 3)
	failure := 1 - design.ComputeSuccess(true)
	// The tree takes 3 s and gossip 2.5 s. The first burst's last release is at 5 s,
	// so the retry is decided at 9 s and starts in round 10. The median wait for a
	// round is 0.5 s.
	for attempt, round := range []float64{0, 1, 2, 10, 11, 12, 20} {
		quantile := 1 - math.Pow(failure, float64(attempt))*(1+failure)/2
		checkClose(t, "latency", design.ComputeLatencyQuantile(quantile, true), round+6, 0.02)
	}
}

func TestSaturatedSendersCountAsLate(t *testing.T) {
	design := newTestDesign(shape.Fanout{3, 1}, 3)
	design.Network.BroadcastRate, design.Network.ZipfExponent = 200, 1
	checkClose(t, "p99", design.ComputeLatencyQuantile(0.99, true), MaxLatencySeconds, 0)
}

func TestCellTrafficAndSlots(t *testing.T) {
	parameters := newTestDesign(shape.Fanout{3, 1, 1, 1, 1, 2}, 1).Parameters
	// 21 cells of about 4.85 kB, each as 5 datagrams with a quarter of the cell.
	checkClose(t, "cell Mbit/s", ComputeCellMbps(parameters), 21*5*(4850/4+62)*8/1e6, 0.03)
	// 128 + 3√128 cells of 53 kbit take 426 ms at 20 Mbit/s; twice as many leaf cells take 790 ms.
	if fitted := fitSlots(parameters, 128, 20); fitted.SlotMs != 600 || fitted.BranchSlotMs != 350 {
		t.Errorf("slots are %d and %d ms; expected 600 and 350", fitted.SlotMs, fitted.BranchSlotMs)
	}
}

func newTestRequest() Request {
	return Request{
		Network:     newTestDesign(nil, 1).Network,
		MaxCellMbps: 0.6, UplinkMbps: 20, MaxP99Seconds: 30, MaxNamedShare: 0.1, MaxLinkedNamedShare: 0.3,
		BatchSizes: []int{128, 32}, BurstSizes: []int{2, 4}, TrialCount: 2000, Seed: 1,
	}
}

func mustSearchPlan(t *testing.T, request Request) Plan {
	t.Helper()
	plan, err := SearchPlan(request)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestSearchPlanRanksWithinLimits(t *testing.T) {
	request := newTestRequest()
	plan := mustSearchPlan(t, request)
	if plan.Recommended == nil || plan.Recommended.Family == FamilyLinear || !plan.Recommended.MeetsLimits {
		t.Fatalf("recommendation is %+v; expected a branching tree within the limits", plan.Recommended)
	}
	for index, candidate := range plan.Candidates {
		if candidate.CellMbps > request.MaxCellMbps || candidate.P99Seconds > request.MaxP99Seconds+0.01 {
			t.Errorf("candidate %+v exceeds the bandwidth or latency limit", candidate)
		}
		if index > 0 && candidate.NamedChannel.Share < plan.Candidates[index-1].NamedChannel.Share {
			t.Errorf("candidate %d has less exposure than its predecessor", index)
		}
	}
	if !reflect.DeepEqual(plan, mustSearchPlan(t, request)) {
		t.Error("equal requests gave different plans")
	}
}

func TestSearchPlanSaysWhenLinearPathsWin(t *testing.T) {
	request := newTestRequest()
	request.MaxCellMbps, request.MaxNamedShare, request.MaxLinkedNamedShare = 1, 0.5, 0.9
	request.Fanouts = []shape.Fanout{{2, 2, 2}, {4, 1, 1, 1}}
	plan := mustSearchPlan(t, request)
	if plan.Recommended.Fanout.String() != "2,2,2" || !strings.Contains(plan.Reasons[1], "Linear paths do better: with 4,1,1,1") {
		t.Errorf("recommendation is %s with reasons %q", plan.Recommended.Fanout, plan.Reasons)
	}
}

func TestSearchPlanReportsInfeasibleLimits(t *testing.T) {
	request := newTestRequest()
	request.MaxP99Seconds = 2
	if plan := mustSearchPlan(t, request); plan.Recommended != nil || !strings.HasPrefix(plan.Reasons[0], "No shape") {
		t.Errorf("plan is %+v; expected no shape", plan)
	}
}

func TestSearchPlanRejectsInvalidRequests(t *testing.T) {
	for expected, change := range map[string]func(*Request){
		"peers is 5":                    func(request *Request) { request.Network.PeerCount = 5 },
		"adversary plus offline is 1.1": func(request *Request) { request.Network.OfflineShare = 0.9 },
		"a burst size is 0":             func(request *Request) { request.BurstSizes = []int{0} },
		"at least one of each":          func(request *Request) { request.BatchSizes = nil },
		"more than 10000 shapes":        func(request *Request) { request.MaxCellMbps = 100 },
		"below each first hop":          func(request *Request) { request.Fanouts = []shape.Fanout{{2, 30, 30}} },
	} {
		request := newTestRequest()
		change(&request)
		if _, err := SearchPlan(request); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected it to contain %q", err, expected)
		}
	}
}

func TestBurstSizeMatchesOutbox(t *testing.T) {
	design := newTestDesign(shape.Fanout{3, 1, 1, 1, 1, 2}, 6)
	design.BurstFailureTarget = outbox.TargetBurstFailure
	for _, design.Network.AdversaryShare = range []float64{0, 0.05, 0.1, 0.15, 0.2, 0.4} {
		expected := outbox.ComputeBurstSize(design.Parameters, design.Network.getRelayShares().honest)
		if actual := design.ComputeBurstSize(true); actual != expected {
			t.Errorf("burst size is %d in %+v; the outbox uses %d", actual, design.Network, expected)
		}
	}
}
