package model

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

// newTestDesign returns a design that does not depend on the product's defaults.
func newTestDesign(fanout shape.Fanout, maxBurstSize uint32) Design {
	return Design{
		Network: Network{PeerCount: 50_000, AdversaryShare: 0.2, OfflineShare: 0.1, RevealedShare: 1, GossipSeconds: 2.5},
		Parameters: roster.Parameters{Fanout: fanout, Scalars: roster.Scalars{
			TreesPerRound: 1, MaxBroadcastRate: 500,
			BatchSize: 64, MinPoolSize: 24, RoundMs: 1000, SlotMs: 400, BranchSlotMs: 300, GuardMs: 150,
			ParityFragments: 1, MaxBurstSize: maxBurstSize, RetryDelayMs: 4000,
		}},
	}
}

func TestLatencyFollowsBurstSchedule(t *testing.T) {
	design := newTestDesign(shape.Fanout{2, 1, 1, 1, 2, 2}, 3)
	failure := 1 - design.ComputeSuccess(true)
	// The tree takes 3 s and gossip 2.5 s. The first burst's last release is at 5 s,
	// so the retry is decided at 9 s and starts in round 10. The median wait for a
	// round is 0.5 s.
	for attempt, round := range []float64{0, 1, 2, 10, 11, 12, 20} {
		quantile := 1 - math.Pow(failure, float64(attempt))*(1+failure)/2
		checkClose(t, "latency", design.ComputeLatencyQuantile(quantile, TrafficOneShot, true), round+6, 0.02)
	}
}

func TestSaturatedSendersCountAsLate(t *testing.T) {
	design := newTestDesign(shape.Fanout{3, 1}, 3)
	design.Network.BroadcastRate, design.Network.ZipfExponent = 200, 1
	checkClose(t, "p99", design.ComputeLatencyQuantile(0.99, TrafficOneShot, true), MaxLatencySeconds, 0)
}

func TestIdleSenderWaitsHalfARoundOrHalfAStride(t *testing.T) {
	design := newPromisedDesign(roster.NewDefaultParameters(50_000), 50_000)
	design.Network.BroadcastRate, design.Network.HopLoss, design.Network.ExcludedShare = 0, 0, 1
	parameters := design.Parameters
	roundSeconds := roster.ToDuration(parameters.RoundMs).Seconds()
	slotSeconds := float64(parameters.FirstSlotMs+uint32(parameters.Fanout.LayerCount()-1)*parameters.SlotMs) / 1000
	median := roundSeconds/2 + slotSeconds + design.Network.GossipSeconds
	checkClose(t, "median of a one-shot broadcast", design.ComputeLatencyQuantile(0.5, TrafficOneShot, false), median, 0.02)
	checkClose(t, "median when quiet", design.ComputeLatencyQuantile(0.5, TrafficQuiet, false), median+float64(parameters.QuietSkipCount)*roundSeconds/2, 0.02)
}

func TestCellTrafficAndSlots(t *testing.T) {
	design := newTestDesign(shape.Fanout{3, 1, 1, 1, 1, 2}, 1)
	// A cell of about 4.85 kB travels as 5 datagrams with a quarter of it each.
	const cellMbits = 5 * (4850/4 + 62) * 8 / 1e6
	checkClose(t, "cell Mbit/s", design.ComputeCellMbps(), (21+6*pathProbeRate)*cellMbits, 0.03)
	// 128 + 1.5√128 cells of 53 kbit take under 380 ms at 20 Mbit/s; twice as many leaf cells take under 720 ms.
	if fitted := fitSlots(design.Parameters, 128, 20); fitted.SlotMs != 530 || fitted.BranchSlotMs != 340 {
		t.Errorf("slots are %d and %d ms; expected 530 and 340", fitted.SlotMs, fitted.BranchSlotMs)
	}
	design.Parameters.ThinningLayer = 3
	checkClose(t, "thinned cell Mbit/s", design.ComputeCellMbps(), (9+1.5+0.75+0.75+6*pathProbeRate)*cellMbits, 0.03)
}

func newTestRequest() Request {
	return Request{
		Network: NewPromisedNetwork(50_000), PayloadSize: 4096, UplinkMbps: 20,
		MaxCellMbps: 2.1, MaxQuietMbps: 0.3, MaxIngressRatio: 1.6, MaxP99Seconds: 5, MaxChannelP90Seconds: 12,
		ChannelLength: 32, MaxNamedShare: 0.1, MaxLinkedNamedShare: 0.3,
		Fanouts:    []shape.Fanout{newPaths(10, 12), newPaths(8, 10), newPaths(3, 11), {2, 1, 1, 1, 1, 1, 1, 1, 2}},
		BatchSizes: []int{14}, BurstSizes: []int{4}, TrialCount: 1000, Seed: 1,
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
	request.MaxLinkedNamedShare = 0.05
	plan := mustSearchPlan(t, request)
	if plan.Recommended == nil || plan.Recommended.Family != FamilyMerged || !plan.Recommended.MeetsLimits {
		t.Fatalf("recommendation is %+v; expected a merging tree within the limits", plan.Recommended)
	}
	for index, candidate := range plan.Candidates {
		if candidate.CellMbps > request.MaxCellMbps || candidate.P99Seconds > request.MaxP99Seconds+0.01 ||
			candidate.QuietMbps > request.MaxQuietMbps || candidate.IngressRatio > request.MaxIngressRatio ||
			candidate.ChannelP90Seconds > request.MaxChannelP90Seconds+0.01 {
			t.Errorf("candidate %+v exceeds the bandwidth or latency limit", candidate)
		}
		if index > 0 && candidate.MaxChannelLength > plan.Candidates[index-1].MaxChannelLength {
			t.Errorf("candidate %d has less exposure than its predecessor", index)
		}
	}
	if !reflect.DeepEqual(plan, mustSearchPlan(t, request)) {
		t.Error("equal requests gave different plans")
	}
}

func TestSearchPlanSaysWhenLinearPathsWin(t *testing.T) {
	request := newTestRequest()
	request.MaxCellMbps, request.MaxLinkedNamedShare = 1, 1
	request.ChannelLength, request.MaxP99Seconds, request.MaxNamedShare = 1, 30, 0.9
	request.Fanouts = []shape.Fanout{{2, 2, 2}, {4, 1, 1, 1}}
	plan := mustSearchPlan(t, request)
	if plan.Recommended.Fanout.String() != "2,2,2" || !strings.Contains(plan.Reasons[1], "Linear paths do better: with 4,1,1,1") {
		t.Errorf("recommendation is %s with reasons %q", plan.Recommended.Fanout, plan.Reasons)
	}
}

func TestSearchPlanChoosesFewerLayersForLatencyWithoutADirectory(t *testing.T) {
	request := newTestRequest()
	request.Fanouts = []shape.Fanout{newPaths(8, 12), newPaths(8, 9)}
	request.MaxP99Seconds, request.Network.BroadcastRate, request.BurstSizes = 20, 0, []int{16}
	for index, seconds := range []float64{0, 50} {
		request.MaxUnfilteredP99Seconds = seconds
		if recommended := mustSearchPlan(t, request).Recommended; recommended == nil || !reflect.DeepEqual(recommended.Fanout, request.Fanouts[index]) {
			t.Errorf("with a limit of %g s, the recommendation is %+v; expected %s", seconds, recommended, request.Fanouts[index])
		}
	}
}

func TestSearchPlanReportsInfeasibleLimits(t *testing.T) {
	request := newTestRequest()
	request.MaxP99Seconds = 1.5
	plan := mustSearchPlan(t, request)
	if plan.Recommended != nil || !strings.HasPrefix(plan.Reasons[0], "No shape") || plan.BindingConstraint != "p99-s" {
		t.Errorf("plan is %+v; expected no shape because of p99-s", plan)
	}
}

func TestSearchPlanNamesTheBindingConstraint(t *testing.T) {
	request := newTestRequest()
	request.Fanouts = []shape.Fanout{newPaths(8, 10), newPaths(8, 11), newPaths(8, 12)}
	request.MaxP99Seconds, request.MaxChannelP90Seconds = 100, 100
	if plan := mustSearchPlan(t, request); plan.BindingConstraint != "" {
		t.Errorf("%s binds; expected no constraint", plan.BindingConstraint)
	}
	request.MaxChannelP90Seconds = 3.3
	if plan := mustSearchPlan(t, request); plan.BindingConstraint != "channel-p90-s" {
		t.Errorf("the binding constraint is %q; expected channel-p90-s", plan.BindingConstraint)
	}
}

func TestSearchPlanRejectsInvalidRequests(t *testing.T) {
	for expected, change := range map[string]func(*Request){
		"peers is 5":                    func(request *Request) { request.Network.PeerCount = 5 },
		"adversary plus offline is 1.1": func(request *Request) { request.Network.OfflineShare = 0.9 },
		"a burst size is 0":             func(request *Request) { request.BurstSizes = []int{0} },
		"at least one of each":          func(request *Request) { request.BatchSizes = nil },
		"channel-length is 65":          func(request *Request) { request.ChannelLength = 65 },
		"below each first hop":          func(request *Request) { request.Fanouts = []shape.Fanout{{2, 30, 30}} },
	} {
		request := newTestRequest()
		change(&request)
		if _, err := SearchPlan(request); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected it to contain %q", err, expected)
		}
	}
}
