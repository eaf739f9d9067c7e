package leak_test

import (
	"math"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"treecast/internal/lab/adversary/leak"
	"treecast/internal/lab/scenario"
)

const (
	smallNetwork = `
		peers = 64
		cipher_suite = "fast"
		warm_up_s = 5
		drain_limit_s = 30
		no_directory = true
		network = {round_trip_ms = [30, 160]}
	`
	shortTree   = "parameters = {fanout = [3, 1, 2], max_channel_length = 2}\n"
	shortRounds = "parameters = {stripe_count = 0, fanout = [3, 2], round_ms = 250, max_channel_length = 2}\n"
	// Offers and requests show when a desk got a tip only without stripes.
	offersOnly    = "parameters = {stripe_count = 0, fanout = [3, 1, 2], max_channel_length = 2}\n"
	relaying      = "adversary = {share = 0.2}\n"
	oneShots      = "phase = [{duration_s = 8, rate = 15, payload_size = 8}]\n"
	conversations = "phase = [{duration_s = 6, rate = 20, payload_size = 8, channel_share = 1, channel_spacing_s = 3, conversations = true}]\n"
	// separateCopies is the tree of the first release.
	separateCopies = `
		parameters.fanout = [2, 1, 1, 1, 1, 1, 1, 1, 1, 2]
		parameters.merge_layer = 0
		parameters.thinning_layer = 0
		parameters.quiet_skip_count = 0
		parameters.round_ms = 1400
		parameters.slot_ms = 360
		parameters.branch_slot_ms = 160
		phase = [{duration_s = 40, rate = 18, payload_size = 8}]
	`
)

func runSearch(t *testing.T, settings string, options leak.Options) *leak.Report {
	t.Helper()
	parsed, err := scenario.Parse([]byte(smallNetwork+settings), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	report, err := leak.Search(t.Context(), parsed, options)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// TestSearchFindsKnownLeaks names each leak only in its expected finding, which is "peer feature | condition".
func TestSearchFindsKnownLeaks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ settings, expected string }{
		"root copies": {
			separateCopies + `adversary = {share = 0.2, behavior = "drop-first"}`,
			`Cell\.Layer=1 in round \+0 \| (announcers|distinct values)`,
		},
		"signed hour": {
			offersOnly + relaying + `
			phase = [
				{duration_s = 1, rate = 200, payload_size = 8}, {duration_s = 3620},
				{duration_s = 30, rate = 5, payload_size = 8},
			]
			fault = [
				{kind = "crash", at_s = 1, share = 0.25, duration_s = 3630},
				{kind = "restart_all", at_s = 15, duration_s = 3590},
			]`,
			`\| message\.Hour \(age in s\) > `,
		},
		"no_cover": {
			shortTree + relaying + oneShots + `control = {weakness = "no_cover"}`,
			`number of received\.Packet\.Cell`,
		},
		"self_release": {
			shortTree + relaying + oneShots + `control = {weakness = "self_release"}`,
			`announcement of the message \| $`,
		},
		"self_release_amendments": {
			offersOnly + relaying + `control = {weakness = "self_release_amendments"}
			phase = [{duration_s = 15, rate = 20, payload_size = 8, channel_share = 1, channel_spacing_s = 3, conversations = true}]`,
			`announcement of the .* \| is a (correction|retraction)`,
		},
		"self_release_replies": {
			shortTree + relaying + conversations + `control = {weakness = "self_release_replies"}`,
			`announcement of the message \| is a reply`,
		},
		"never_pull": {
			offersOnly + relaying + `control = {weakness = "never_pull"}
			phase = [{duration_s = 20, rate = 20, payload_size = 8}]`,
			`(announcement of|requests for) the message \| $`,
		},
		"stop_on_arrival": {
			shortRounds + relaying + `control = {weakness = "stop_on_arrival"}
			phase = [{duration_s = 35, rate = 15, payload_size = 8}]`,
			`announcement of the message \| (distinct values|rounds until its last)`,
		},
		"continue_on_arrival": {
			shortRounds + relaying + `control = {weakness = "continue_on_arrival"}
			phase = [{duration_s = 15, rate = 40, payload_size = 8, channel_share = 1, next_after_accept = true}]`,
			`announcement of the .* \| rounds (since|until)`,
		},
		"slowest_neighbor": {
			`parameters = {fanout = [1, 2], max_burst_size = 1, max_channel_length = 8}
			control = {weakness = "slowest_neighbor"}
			adversary = {share = 0.2, behavior = "postpone", probability = 0.3, count = 2, delay_ms = 2000}
			phase = [{duration_s = 3, rate = 250, payload_size = 8, channel_share = 1, next_after_accept = true}]`,
			`sent\.Frame\.Status\.Height`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := runSearch(t, test.settings, leak.Options{PairCount: 2, WorkerCount: 1})
			t.Logf("%d channels: %+v", report.ChannelCount, report.Findings)
			if !slices.ContainsFunc(report.Findings, func(finding leak.Finding) bool {
				return regexp.MustCompile(test.expected).MatchString(finding.PeerFeature + " | " + finding.Condition)
			}) {
				t.Errorf("no finding matches %q", test.expected)
			}
		})
	}
}

// Gossip diverges between the runs, because the leaves differ. That is no leak.
func TestDivergenceIsNoFinding(t *testing.T) {
	t.Parallel()
	report := runSearch(t, separateCopies+relaying, leak.Options{PairCount: 2, WorkerCount: 1})
	// A sender never draws itself as a relay, which does show among so few peers.
	isOtherFinding := func(finding leak.Finding) bool {
		return finding.PeerFeature != "number of the message's cells from it"
	}
	if slices.ContainsFunc(report.Findings, isOtherFinding) || report.ChannelCount < 1000 {
		t.Errorf("expected no other finding in at least 1,000 channels:\n%s", report.FormatSummary())
	}
	expectedChanges := map[string]bool{"received.Frame.Offers": true, "received.Packet.Cell.Layer=1": false}
	for kind, expectsChange := range expectedChanges {
		index := slices.IndexFunc(report.Differences, func(next leak.Difference) bool { return next.Kind == kind })
		if index < 0 || (report.Differences[index].Others.NumberChangedCount > 0) != expectsChange {
			t.Errorf("%s is missing, or whether it changes is not %t:\n%s", kind, expectsChange, report.FormatSummary())
		}
	}
}

func TestReportDoesNotDependOnTheWorkerCount(t *testing.T) {
	t.Parallel()
	settings := shortTree + relaying + oneShots + `control = {weakness = "self_release"}`
	serial := runSearch(t, settings, leak.Options{PairCount: 1, WorkerCount: 1})
	parallel := runSearch(t, settings, leak.Options{PairCount: 1, WorkerCount: 3})
	if !reflect.DeepEqual(serial, parallel) || len(serial.Findings) == 0 {
		t.Errorf("the reports differ or lack a finding:\n%s\n%s", serial.FormatSummary(), parallel.FormatSummary())
	}
}

func TestSearchRefusesWhatCannotShowALeak(t *testing.T) {
	t.Parallel()
	for settings, expected := range map[string]string{
		oneShots: "needs colluders", relaying + "phase = [{duration_s = 1}]": "needs submissions",
	} {
		parsed, err := scenario.Parse([]byte(smallNetwork+settings), scenario.Overrides{})
		if err != nil {
			t.Fatal(err)
		}
		_, err = leak.Search(t.Context(), parsed, leak.Options{PairCount: 1, WorkerCount: 1})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Search returned %v; expected an error with %q", err, expected)
		}
	}
}

func TestRunningZSeparatesUptimeFromOtherLeaks(t *testing.T) {
	t.Parallel()
	for weakness, isUptime := range map[string]bool{"": true, "self_release": false} {
		report := runSearch(t, shortTree+relaying+`control = {weakness = "`+weakness+`"}
			phase = [{duration_s = 8, rate = 80, payload_size = 8, channel_share = 1, channel_spacing_s = 20}]
			fault = [{kind = "crash", at_s = 14, share = 0.25}]`, leak.Options{PairCount: 1, WorkerCount: 1})
		if len(report.Findings) == 0 || (math.Abs(report.Findings[0].RunningZ) < report.Threshold/2) != isUptime {
			t.Errorf("weakness %q: expected isUptime = %t for the first finding:\n%s", weakness, isUptime, report.FormatSummary())
		}
	}
}
