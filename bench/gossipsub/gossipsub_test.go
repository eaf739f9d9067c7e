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
	load := workload{nodeCount: 8, treesPerRound: 1, rate: 100, payloadSize: 4096, duration: 2 * time.Second, seed: 1}
	measured, err := runGossipSub(t.Context(), load, gossipSubSettings{environment: []string{"GOMAXPROCS=1"}})
	if err != nil {
		t.Fatal(err)
	}
	// A mesh delivers several copies, and at most one from each other node.
	if measured.IngressPerPayload < 2 || measured.IngressPerPayload > float64(load.nodeCount) {
		t.Errorf("ingress per payload byte is %v; expected 2 to %d", measured.IngressPerPayload, load.nodeCount)
	}
	if ratio := measured.UploadMbitS / measured.IngressMbitS; ratio < 0.9 || ratio > 1.1 {
		t.Errorf("upload over ingress is %v; expected about 1", ratio)
	}
	if measured.CPUUsPerDelivery <= 0 || measured.MaxPSSMiB <= 0 {
		t.Errorf("CPU or memory is missing from %+v", measured)
	}
}

func TestCheckDeliveries(t *testing.T) {
	for delivered, expectedError := range map[string]string{
		"c a b": "", "a b": "missing 1 of 3", "a b b": "duplicate", "a b c c": "duplicate", "a b x": "corrupt",
	} {
		requireError(t, checkDeliveries(strings.Fields(delivered), []string{"b", "a", "c"}), expectedError)
	}
}

// requireError expects no error if expectedText is empty.
func requireError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
		t.Errorf("got the error %v; expected %q", err, expectedText)
	}
}
