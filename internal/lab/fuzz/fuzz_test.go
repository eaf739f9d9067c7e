package fuzz

import (
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"treecast/internal/lab/adversary"
	"treecast/internal/lab/checker"
)

// quickSeedCount schedules take about 10 s on two cores.
const quickSeedCount = 40

func TestFirstSeedsKeepThePromises(t *testing.T) {
	t.Parallel()
	var runCount, acceptedCount int
	err := CheckSeeds(t.Context(), 1, quickSeedCount, func(seed uint64, report *checker.Report) {
		runCount, acceptedCount = runCount+1, acceptedCount+report.Accepted
		if len(report.Violations) > 0 {
			t.Errorf("seed %d:\n%s", seed, report.FormatSummary())
		}
	})
	if err != nil || runCount != quickSeedCount || acceptedCount == 0 {
		t.Errorf("%d schedules ran and accepted %d broadcasts (error: %v); expected %d schedules, with broadcasts",
			runCount, acceptedCount, err, quickSeedCount)
	}
}

func TestSeedsAreReproducibleAndCoverEveryFeature(t *testing.T) {
	t.Parallel()
	var documents strings.Builder
	for seed := range uint64(600) {
		document := Generate(seed)
		if Generate(seed) != document {
			t.Fatalf("seed %d gave two different scenarios", seed)
		}
		documents.WriteString(document)
	}
	features := strings.Fields(`"crash" "kill_sender" "host_loss" "restart_all" "directory_loss" "pause" "clock_step"
		"full_disk" "read_error" "stale_roster" "partition" "kept" "torn" "rolled_back" "empty" "both" "inbound" "outbound" "accepted" "pending"
		duplication slow_share nat_share far_off_share mean_duration_s max_age_s max_broadcast_rate burst_share
		unlimited next_after_accept "suspend" large_network_rules burst_window_s
		merge_layer thinning_layer quiet_skip_count "directory_replacement" directories
		slow_download_mbit public token_threshold_percent`)
	features = append(features, "large_network_size = 2000", "large_network_size = 50000", "uplink_mbit = 3\n", "duration_s = 3000\n", "nat_readers = true", "nat_readers = false")
	for _, behavior := range adversary.ListBehaviors() {
		features = append(features, `behavior = "`+behavior+`"`)
	}
	for _, behavior := range adversary.ListDirectoryBehaviors() {
		features = append(features, `directory_behavior = "`+behavior+`"`)
	}
	for _, feature := range features {
		if !strings.Contains(documents.String(), feature) {
			t.Errorf("no scenario contains %s", feature)
		}
	}
}

var runsLong = flag.Bool("long", false, "also run the schedules in testdata/long, which take many minutes")

// Each file in and below testdata is a schedule that once broke a promise.
func TestRegressionsKeepThePromises(t *testing.T) {
	t.Parallel()
	var paths []string
	err := filepath.WalkDir("testdata", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".toml" {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no scenario in testdata (error: %v)", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			if filepath.Base(filepath.Dir(path)) == "long" && !*runsLong {
				t.Skip("needs -long")
			}
			t.Parallel()
			document, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			report, err := Check(t.Context(), string(document))
			if err != nil {
				t.Fatal(err)
			}
			if len(report.Violations) > 0 || report.Accepted == 0 {
				t.Errorf("expected accepted broadcasts and no violation:\n%s", report.FormatSummary())
			}
		})
	}
}
