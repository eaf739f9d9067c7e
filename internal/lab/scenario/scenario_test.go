package scenario

import (
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

const onePhase = "[[phase]]\nduration_s = 10\nrate = 20\n"

func mustExpand(t *testing.T, document string, overrides Overrides) *Plan {
	t.Helper()
	parsed, err := Parse([]byte(document), overrides)
	if err != nil {
		t.Fatal(err)
	}
	plan, err := parsed.Expand()
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func checkNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance {
		t.Errorf("%s is %v; expected %v ± %v", name, actual, expected, tolerance)
	}
}

func TestErrorsNameKeyAndLine(t *testing.T) {
	const head = "peers = 100\n" + onePhase
	for document, expected := range map[string]string{
		"peers = 100\npeer = 3\n" + onePhase:                                       `line 2: unknown key "peer"`,
		"peers = \"many\"\n":                                                       "line 1:",
		"peers = 3\n" + onePhase:                                                   "line 1: peers is 3; expected 8 to",
		"peers = 100\n":                                                            "phase is missing",
		head + "[[phase]]\nrate = 1\n":                                             "line 5: phase[2].duration_s is 0",
		head + "payload_size = [9, 5000]\n":                                        "line 5: phase[1].payload_size must be",
		head + "payload_size = \"big\"\n":                                          "line 5: phase[1].payload_size must be",
		head + "[network]\nloss = nan\n":                                           "line 6: network.loss is NaN",
		head + "[network]\nlos = 1\n":                                              `line 6: unknown key "network.los"`,
		head + "[parameters]\nbatch_size = 0\n":                                    "line 6: parameters.batch_size is 0",
		head + "[[fault]]\nkind = \"flood\"\n":                                     `line 6: fault[1].kind is "flood"`,
		head + "[[fault]]\nkind = \"pause\"\n":                                     "line 5: fault[1].share is 0",
		head + "[[fault]]\nkind = \"restart_all\"\n":                               "fault[1].duration_s is 0",
		head + "[[fault]]\nkind = \"host_loss\"\nshare = 0.1\n":                    `line 7: fault[1].share does not apply to kind "host_loss"`,
		head + strings.Repeat("[[fault]]\nkind = \"partition\"\nshare = 0.1\n", 2): "fault[2].at_s overlaps another partition",
	} {
		if _, err := Parse([]byte(document), Overrides{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) returned %v; expected an error with %q", document, err, expected)
		}
	}
}

func TestWindowsFileGivesTheSamePlan(t *testing.T) {
	document := "peers = 100\n\n[network]\nround_trip_ms = [\n30,\n160]\n" + onePhase + "payload_size = 100 # bytes\n"
	plan := mustExpand(t, document, Overrides{})
	if plan.Network.RoundTripMs != (Range{30, 160}) || plan.Submissions[0].PayloadSize != 100 {
		t.Errorf("ranges are %v and %v", plan.Network.RoundTripMs, plan.Phases[0].PayloadSize)
	}
	if !reflect.DeepEqual(plan, mustExpand(t, "\uFEFF"+strings.ReplaceAll(document, "\n", "\r\n"), Overrides{})) {
		t.Error("a byte order mark and CRLF changed the plan")
	}
	if reflect.DeepEqual(plan.Submissions, mustExpand(t, document, Overrides{Seed: new(uint64(2))}).Submissions) {
		t.Error("another seed gave the same submissions")
	}
}

func TestOverridesAndScaling(t *testing.T) {
	const document = "peers = 10000\npeers_per_host = 400\nscale = \"rate\"\n[parameters]\nbatch_size = 16\nfanout = [3, 3]\n" + onePhase
	plan := mustExpand(t, document, Overrides{PeerCount: new(250)})
	expected := roster.NewDefaultParameters(250)
	expected.BatchSize, expected.Fanout, expected.MergeLayer, expected.ThinningLayer = 16, shape.Fanout{3, 3}, 0, 0
	expected.SlotMs += expected.GuardMs - expected.GuardMs/2
	if !reflect.DeepEqual(plan.Parameters, expected) || plan.PeersPerHost != 10 || plan.CipherSuite != CipherSuiteReal {
		t.Errorf("the scaled scenario is %+v", plan.Scenario)
	}
	checkNear(t, "the scaled rate", plan.Phases[0].Rate, 0.5, 1e-9)

	plan = mustExpand(t, strings.Replace(document, `"rate"`, `"trees_per_round"`, 1), Overrides{PeerCount: new(2500), Fanout: shape.Fanout{2}})
	if plan.Parameters.TreesPerRound != 4 || plan.Phases[0].Rate != 20 || plan.Parameters.Fanout.String() != "2" || plan.CipherSuite != CipherSuiteFast {
		t.Errorf("the scaled scenario is %+v", plan.Scenario)
	}
}

func TestChannels(t *testing.T) {
	plan := mustExpand(t, "peers = 1000\n[[phase]]\nduration_s = 100\nrate = 200\nchannel_share = 0.5\n"+
		"channel_length = 8\nchannel_zipf = 1\nchannel_spacing_s = 1\nnext_after_accept = true\n", Overrides{})
	lengths, channelCount := make([]int, plan.ChannelCount), 0
	for _, submission := range plan.Submissions {
		if submission.Channel == None {
			continue
		}
		if submission.IsChained != (lengths[submission.Channel] > 0) {
			t.Fatalf("%+v: only a channel's first submission is not chained", submission)
		}
		lengths[submission.Channel]++
		channelCount++
		if submission.Next != None {
			next := plan.Submissions[submission.Next]
			if next.Channel != submission.Channel || next.Sender != submission.Sender || next.At != submission.At+time.Second {
				t.Fatalf("%+v is followed by %+v", submission, next)
			}
		}
	}
	checkNear(t, "the submission count", float64(len(plan.Submissions)), 20_000, 800)
	checkNear(t, "the channel share", float64(channelCount)/float64(len(plan.Submissions)), 0.5, 0.03)
	if slices.Min(lengths) != 1 || slices.Max(lengths) != 8 {
		t.Errorf("channel lengths are %d to %d; expected 1 to 8", slices.Min(lengths), slices.Max(lengths))
	}
}

func TestIdentifyPayloadRejectsAnyChange(t *testing.T) {
	plan := mustExpand(t, "peers = 10\n"+onePhase+"payload_size = [8, 40]\n", Overrides{})
	for expected := range plan.Submissions {
		payload := plan.BuildPayload(expected)
		if number, isIntact := plan.IdentifyPayload(payload); !isIntact || number != expected {
			t.Fatalf("payload %d was identified as %d, %t", expected, number, isIntact)
		}
		for index := range payload {
			changed := slices.Clone(payload)
			changed[index] ^= 1
			_, isChangedIntact := plan.IdentifyPayload(changed)
			if _, isPrefixIntact := plan.IdentifyPayload(payload[:index]); isChangedIntact || isPrefixIntact {
				t.Fatalf("payload %d is intact after a change or cut at byte %d", expected, index)
			}
		}
	}
}

// replayEvents checks that every crash and start changes its peers' state, and
// that every submission without a channel goes to an honest, running peer. It
// returns the final number of stopped peers.
func replayEvents(t *testing.T, plan *Plan) int {
	t.Helper()
	isDown := map[roster.Index]bool{}
	for _, peer := range plan.selectPeers(func(peer roster.Index) bool { return plan.Peers[peer].IsInitiallyOffline }) {
		isDown[peer] = true
	}
	events := plan.Events
	applyUntil := func(at time.Duration) {
		for ; len(events) > 0 && events[0].At <= at; events = events[1:] {
			event := events[0]
			for _, peer := range event.Peers {
				if (event.Kind == EventCrash && isDown[peer]) || (event.Kind == EventStart && !isDown[peer]) {
					t.Fatalf("%s at %s does not change peer %d", event.Kind, event.At, peer)
				}
				switch event.Kind {
				case EventCrash:
					isDown[peer] = true
				case EventStart:
					delete(isDown, peer)
				}
			}
		}
	}
	for _, submission := range plan.Submissions {
		applyUntil(submission.At)
		if plan.Peers[submission.Sender].IsAdversary || (isDown[submission.Sender] && submission.Channel == None) {
			t.Fatalf("%+v has an adversarial or stopped sender", submission)
		}
	}
	applyUntil(forever)
	return len(isDown)
}

func TestChurnAndFaultsAreConsistent(t *testing.T) {
	const document = `peers = 200
peers_per_host = 20
offline = {share = 0.1, mean_duration_s = 2}
adversary.share = 0.2
phase = [{duration_s = 30, rate = 100}]
fault = [
  {kind = "host_loss", at_s = 2, duration_s = 6, hosts = 2},
  {kind = "crash", at_s = 4, duration_s = 3, share = 0.1, disk = "rolled_back"},
  {kind = "restart_all", at_s = 6, duration_s = 5},
  {kind = "pause", at_s = 15, duration_s = 2, share = 0.2},
]`
	for seed := range uint64(20) {
		plan := mustExpand(t, document, Overrides{Seed: &seed})
		if downCount := replayEvents(t, plan); downCount != 20 {
			t.Errorf("seed %d ends with %d stopped peers; expected 20", seed, downCount)
		}
		if first := plan.Events[0]; first.Kind != EventCopyDisk || first.At != -time.Second || len(first.Peers) != 20 {
			t.Errorf("seed %d starts with %+v; expected a copy of 20 disks at -1 s", seed, first)
		}
	}
}

func TestShippedScenarios(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no scenarios: %v", err)
	}
	plans := map[string]*Plan{}
	for _, path := range paths {
		for _, overrides := range []Overrides{{PeerCount: new(100)}, {}} {
			loaded, err := Load(path, overrides)
			if err == nil {
				plans[loaded.Name], err = loaded.Expand()
			}
			if err != nil {
				t.Fatal(err)
			}
			if len(plans[loaded.Name].Submissions) == 0 {
				t.Errorf("%s has no submissions at %d peers", path, loaded.PeerCount)
			}
		}
	}
	checkNear(t, "the peak rate", float64(len(plans["peak"].Submissions))/float64(plans["peak"].Phases[0].Duration), 200, 10)
	checkNear(t, "the peers stopped after the host loss", float64(replayEvents(t, plans["host-loss"])), 5000+0.9*2000, 100)
	desks := map[roster.Index]bool{}
	for _, submission := range plans["overload"].Submissions {
		if submission.At >= 5*time.Second && submission.At <= 6*time.Second {
			desks[submission.Sender] = true
		}
	}
	checkNear(t, "the desks of the burst", float64(len(desks)), 35_000, 5)
}

func FuzzParse(f *testing.F) {
	f.Add("peers = 100\nscale = \"rate\"\n[network]\nround_trip_ms = [1, 2]\n" + onePhase + "[[fault]]\nkind = \"crash\"\nshare = 0.5\n")
	f.Fuzz(func(t *testing.T, document string) {
		if parsed, err := Parse([]byte(document), Overrides{PeerCount: new(20)}); err == nil && (parsed.PeerCount != 20 || len(parsed.Phases) == 0) {
			t.Errorf("Parse accepted %+v", parsed)
		}
	})
}
