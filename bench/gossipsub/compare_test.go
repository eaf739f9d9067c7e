package main

import (
	"testing"

	"treecast/internal/lab/checker"
)

func TestSubtractCover(t *testing.T) {
	loaded := cost{CPUUsPerDelivery: 400, IngressPerPayload: 2, CPUPercent: 8, IngressMbitS: 12, UploadMbitS: 12, MaxPSSMiB: 30}
	extraCover := computeExtraCover(cost{CPUPercent: 3, IngressMbitS: 4, UploadMbitS: 4}, cost{CPUPercent: 1, IngressMbitS: 1, UploadMbitS: 1})
	expected := cost{CPUUsPerDelivery: 300, IngressPerPayload: 1.5, CPUPercent: 6, IngressMbitS: 9, UploadMbitS: 9, MaxPSSMiB: 30}
	if adjusted, err := loaded.subtractCover(extraCover); err != nil || adjusted != expected {
		t.Errorf("got %+v, %v; expected %+v", adjusted, err, expected)
	}
	_, err := loaded.subtractCover(cost{CPUPercent: 9})
	requireError(t, err, "costs more than the loaded run")
}

func TestCompareCostsPairsRunsOfOneRound(t *testing.T) {
	buildCosts := func(values ...float64) []cost {
		return mapSlice(values, func(value float64) cost { return cost{CPUUsPerDelivery: value, IngressPerPayload: 1} })
	}
	expected := ratios{CPU: 0.2, Ingress: 1, WorstCPU: 0.5, WorstIngress: 1}
	if actual := compareCosts(buildCosts(10, 40, 25), buildCosts(100, 200, 50)).ratios; actual != expected {
		t.Errorf("got %+v; expected %+v", actual, expected)
	}
}

func TestExtractCostRefusesInvalidRuns(t *testing.T) {
	for expectedError, report := range map[string]checker.Report{
		"799 deliveries":        {Peers: 8, Outcomes: checker.Outcomes{Submitted: 100, Accepted: 100}, Deliveries: 799},
		"90 of 100 submissions": {Peers: 8, Outcomes: checker.Outcomes{Submitted: 100, Accepted: 90}, Deliveries: 720},
		"lacks":                 {Peers: 8, Outcomes: checker.Outcomes{Submitted: 100, Accepted: 100}, Deliveries: 800},
	} {
		_, err := extractCost(report)
		requireError(t, err, expectedError)
	}
}

func TestDefaultsFollowCoreCount(t *testing.T) {
	type choice struct {
		nodeCount, treesPerRound, directNodeCount int
		rate                                      float64
	}
	for coreCount, expected := range map[int]choice{2: {16, 9, 0, 62}, 8: {20, 22, 0, 200}, 32: {80, 6, 440, 200}, 200: {500, 1, 0, 200}} {
		var resolved options
		requireError(t, resolved.resolve(coreCount), "")
		if actual := (choice{resolved.Nodes, resolved.buildWorkload(1).treesPerRound, *resolved.DirectNodes, resolved.Rate}); actual != expected {
			t.Errorf("%d cores: got %+v; expected %+v", coreCount, actual, expected)
		}
	}
	requireError(t, (&options{Sizes: []int{5000}}).resolve(8), "payload_size")
}

func TestFindPeakUtilizationAveragesOverWindow(t *testing.T) {
	samples := []cpuTimes{{0, 0}, {0, 4}, {4, 4}, {6, 6}, {6, 10}}
	if percent := findPeakUtilization(samples, 2); percent != 75 {
		t.Errorf("got %v; expected 75", percent)
	}
}
