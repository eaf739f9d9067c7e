package main

import (
	"os"
	"strings"
	"testing"
	"time"
)

// TestMain lets startCluster run the test binary as a node.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		os.Exit(runCommandLine())
	}
	os.Exit(m.Run())
}

func TestRunGossipSubCountsEveryCopy(t *testing.T) {
	t.Parallel()
	// Each of 11 honest nodes publishes an eleventh itself. A mesh delivers at most one copy from each other honest node.
	for text, expected := range map[string]struct{ minIngress, maxIngress float64 }{
		"heartbeat=200ms":                                         {2, 11},
		"heartbeat=200ms d=0 dlo=0 dhi=0 factor=1":                {0.85, 1.5},
		"heartbeat=200ms d=0 dlo=0 dhi=0 factor=1 transport=quic": {0.85, 1.5},
	} {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			load, err := loadFlags{17, 100, 4096, faultFlags{20, 10}}.buildLoad(2*time.Second, 3*time.Second)
			requireError(t, err, "")
			measured, err := runGossipSub(t.Context(), load, requireSettings(t, text), 1)
			requireError(t, err, "")
			requireError(t, checkCarriedLoad(load, measured), "")
			if measured.IngressPerPayload < expected.minIngress || measured.IngressPerPayload > expected.maxIngress {
				t.Errorf("ingress per payload byte is %v; expected %+v", measured.IngressPerPayload, expected)
			}
			if min(measured.CPUUsPerDelivery, measured.MaxPSSMiB, measured.P99LatencyS) <= 0 {
				t.Errorf("CPU, memory or latency is missing from %+v", measured)
			}
		})
	}
}

func TestReachFallsIfNodesWithholdOrAreOffline(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]faultFlags{"none": {}, "withholding": {Withholding: 60}, "offline": {Offline: 60}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reached, err := measureReach(t.Context(), 150, faults, requireSettings(t, "dials=2"), 1)
			requireError(t, err, "")
			if expected := faults == (faultFlags{}); reached.isSufficient() != expected {
				t.Errorf("got %v; expected isSufficient = %t", reached, expected)
			}
		})
	}
}

func TestCheckDeliveriesRejectsWrongDeliveries(t *testing.T) {
	for expectedError, deliveries := range map[string][]Delivery{
		"": {{Number: 1}, {Number: 0}}, "1 twice": {{Number: 1}, {Number: 1}}, "corrupt": {{Number: corruptNumber}}, "corrupt payload": {{Number: 2}},
	} {
		_, err := checkDeliveries([][]Delivery{deliveries}, 0, 2)
		requireError(t, err, expectedError)
	}
}

func TestCheckDeliveriesCountsLateDeliveriesAsMissing(t *testing.T) {
	reached, err := checkDeliveries([][]Delivery{{{0, 10}, {1, 50}}, {{0, 20}, {1, 30_001}}}, 0, 2)
	requireError(t, err, "")
	if reached.meanPercent != 75 || reached.worstMessagePercent != 50 || reached.getLatency(0) != 20*time.Millisecond {
		t.Errorf("got %#v; expected 75%%, 50%% and 20 ms for the first message", reached)
	}
}

func FuzzParseSettings(f *testing.F) {
	for _, text := range []string{tunedSettings, "d=2 d=3 nagle=true", "d", "unknown=1", "id=33"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if settings, err := parseSettings(text); err == nil && requireSettings(t, settings.String()).String() != settings.String() {
			t.Errorf("the text form %q does not parse to the same settings", settings)
		}
	})
}

func requireSettings(t *testing.T, text string) Settings {
	t.Helper()
	settings, err := parseSettings(text)
	requireError(t, err, "")
	return settings
}

// requireError expects no error if expectedText is empty.
func requireError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("got the error %v; expected %q", err, expectedText)
	}
}
