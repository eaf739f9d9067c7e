package main

import (
	"context"
	"testing"
	"time"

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
	_, err = loaded.subtractCover(cost{IngressMbitS: 7})
	requireError(t, err, "ingress is 0.83 per payload byte")
}

func TestRunFailsUnlessItsIntervalHasTheOfferedDeliveries(t *testing.T) {
	command := compareCommand{options{Duration: 10 * time.Second, MaxBusyPercent: 100}}
	load := workload{rate: 200, duration: command.Duration}
	for expectedError, measured := range map[string]cost{
		"":                       {CPUPercent: 20.77, CPUUsPerDelivery: 1010},
		"has 102.9 deliveries/s": {CPUPercent: 15.47, CPUUsPerDelivery: 1503},
		"has 300.0 deliveries/s": {CPUPercent: 30, CPUUsPerDelivery: 1000},
		"has 0.0 deliveries/s":   {CPUPercent: 1},
	} {
		_, err := command.measureRun(t.Context(), "mock", load, func(context.Context) (cost, error) { return measured, nil })
		requireError(t, err, expectedError)
	}
}

func TestMeasurementFollowsTheRampUp(t *testing.T) {
	load := workload{nodeCount: 40, treesPerRound: 1, rate: 10, payloadSize: 200, rampUp: rampUpDuration, duration: 3 * time.Second, seed: 1}
	plan, err := load.buildPlan()
	if err != nil {
		t.Fatal(err)
	}
	if plan.MeasureFrom < load.rampUp || plan.MeasureUntil-plan.MeasureFrom != load.duration {
		t.Errorf("the interval is from %v to %v; expected %v after the ramp-up", plan.MeasureFrom, plan.MeasureUntil, load.duration)
	}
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
	for coreCount, expected := range map[int]choice{2: {40, 2, 55, 25}, 8: {40, 6, 220, 100}, 32: {80, 6, 440, 200}, 200: {500, 1, 0, 200}} {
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
