package main

import (
	"encoding/json"
	"testing"
	"time"

	"treecast/internal/lab/cost"
)

func TestRunFailsUnlessItsIntervalHasTheOfferedDeliveries(t *testing.T) {
	command, load := compareCommand{MaxBusyPercent: 100}, cost.Load{Rate: 200, Duration: 10 * time.Second}
	for expectedError, measured := range map[string]result{
		"":                       {DeliveryRate: 205.6, DeliveredPercent: 100},
		"has 102.9 deliveries/s": {DeliveryRate: 102.9, DeliveredPercent: 100},
		"has 300.0 deliveries/s": {DeliveryRate: 300, DeliveredPercent: 100},
		"has 0.0 deliveries/s":   {DeliveredPercent: 100},
	} {
		_, err := command.measureRun(t.Context(), "mock", load, func() (result, error) { return measured, nil })
		requireError(t, err, expectedError)
	}
}

func TestSummaryPairsRunsOfOneRound(t *testing.T) {
	buildResults := func(ingress float64, cpuValues ...float64) (results []result) {
		for _, cpu := range cpuValues {
			results = append(results, result{CPUUsPerDelivery: cpu, IngressPerPayload: ingress})
		}
		return results
	}
	encoded, err := json.Marshal(buildSummary(cost.Load{}, requireSettings(t, tunedSettings), [systemCount][]result{
		treecastSystem: buildResults(2, 10, 40, 25), defaultSystem: buildResults(8, 100, 200, 50), tunedSystem: buildResults(1, 10, 10, 50),
	}))
	requireError(t, err, "")
	var fields map[string]any
	requireError(t, json.Unmarshal(encoded, &fields), "")
	for name, expected := range map[string]float64{
		"cpu_ratio": 0.2, "cpu_ratio_worst": 0.5, "ingress_ratio": 0.25, "tuned_cpu_ratio": 1, "tuned_cpu_ratio_worst": 4, "tuned_ingress_ratio": 2,
	} {
		if fields[name] != expected {
			t.Errorf("%s is %v; expected %v", name, fields[name], expected)
		}
	}
}

func TestSearchSelectsCheapestSettingsWithSufficientReach(t *testing.T) {
	mock := evaluator{
		measureCosts: func(candidates []Settings) (results []result, _ error) {
			for _, settings := range candidates {
				results = append(results, result{CPUUsPerDelivery: float64(settings.DialCount), DeliveredPercent: float64(min(100, 50*settings.DialCount))})
			}
			return results, nil
		},
		checkReach: func(settings Settings) (bool, error) { return settings.DialCount != 2, nil },
	}
	selected, err := mock.selectCheapest(requireSettings(t, "id=8"), []string{"dials=4", "dials=1", "dials=3", "dials=2"})
	requireError(t, err, "")
	if expected := requireSettings(t, "id=8 dials=3"); selected != expected {
		t.Errorf("got %q; expected %q", selected, expected)
	}
	_, err = mock.selectCheapest(requireSettings(t, "dials=2"), []string{"dials=1"})
	requireError(t, err, "none of 2 settings")
}

func TestFindPeakUtilizationAveragesOverWindow(t *testing.T) {
	samples := []cpuTimes{{0, 0}, {0, 4}, {4, 4}, {6, 6}, {6, 10}}
	if percent := findPeakUtilization(samples, 2); percent != 75 {
		t.Errorf("got %v; expected 75", percent)
	}
}
