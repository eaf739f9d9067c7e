package main

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"

	"treecast/internal/lab/model"
	"treecast/internal/lab/scenario"
)

// runModelCommand runs a model or plan command line and returns its output.
func runModelCommand(t *testing.T, commandLine string) (string, error) {
	t.Helper()
	var parsed commands
	context, err := kong.Must(&parsed).Parse(strings.Fields(commandLine))
	if err != nil {
		return "", err
	}
	var output strings.Builder
	if context.Command() == "model" {
		err = parsed.Model.writeReport(&output)
	} else {
		err = parsed.Plan.writeReport(&output)
	}
	return output.String(), err
}

func TestModelPrintsJSON(t *testing.T) {
	output, err := runModelCommand(t, "model --fanout 2,2,2 --faulty 0.3 --adversary 0.4 --json")
	if err != nil {
		t.Fatal(err)
	}
	var report struct {
		RelayCount       int     `json:"relay_count"`
		BroadcastFailure float64 `json:"broadcast_failure"`
		AnonymityFailure float64 `json:"anonymity_failure"`
	}
	if err := json.Unmarshal([]byte(output), &report); err != nil {
		t.Fatal(err)
	}
	if report.RelayCount != 14 || math.Abs(report.BroadcastFailure-0.1539) > 1e-4 || math.Abs(report.AnonymityFailure-0.1359) > 1e-4 {
		t.Errorf("report is %+v; expected 14, 0.1539 and 0.1359", report)
	}
}

func TestPlanPrintsJSON(t *testing.T) {
	output, err := runModelCommand(t, "plan --fanout 3,1,1,1,1,2 --fanout 2,2,2 --named 0.03 --linked-named 0.2 --p99-s 12 --channel-p90-s 12 --ingress 2 --batch-sizes 128 --burst-sizes 3 --trials 5000 --json")
	if err != nil {
		t.Fatal(err)
	}
	var plan model.Plan
	if err := json.Unmarshal([]byte(output), &plan); err != nil {
		t.Fatal(err)
	}
	if len(plan.Candidates) != 2 || plan.Recommended == nil || plan.Recommended.Fanout.String() != "3,1,1,1,1,2" {
		t.Errorf("plan is %+v; expected 2 candidates and a recommendation of 3,1,1,1,1,2", plan)
	}
}

func TestPlanPrintsParametersThatAScenarioAccepts(t *testing.T) {
	for fanout, isMerged := range map[string]bool{"10,1,1,1,1,1,1,1,1,1,1,1": true, "1,1,1,1,1,1,1,1,1,1,2": false} {
		output, err := runModelCommand(t, "plan --trials 1000 --batch-sizes 20 --named 0.02 --p99-s 20 --channel-p90-s 10 --fanout "+fanout)
		_, table, hasTable := strings.Cut(output, "[parameters]")
		if err != nil || !hasTable {
			t.Fatalf("output is %q and error is %v; expected a table of parameters", output, err)
		}
		document := "peers = 2000\nphase = [{duration_s = 1}]\n[parameters]" + table
		parsed, err := scenario.Parse([]byte(document), scenario.Overrides{})
		if err != nil {
			t.Fatal(err)
		}
		parsed.Parameters.NotAnonymous = 0 // Every scenario with its own max_channel_length has it.
		encoded, err := toml.Marshal(parsed.Parameters)
		if err != nil || "\n"+string(encoded) != table || (parsed.Parameters.MergeLayer != 0) != isMerged {
			t.Errorf("the scenario has the parameters %s and the error %v; expected %s", encoded, err, table)
		}
		if err := model.CheckAnonymity(parsed.Parameters, 50_000); err != nil {
			t.Errorf("an operator would refuse the parameters for %s: %v", fanout, err)
		}
	}
}

func TestModelAndPlanPrintText(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"model --fanout 4,1 --faulty 0.3": "6.765%",
		"plan --fanout 3,1,1,1,1,2 --named 0.03 --linked-named 0.2 --p99-s 12 --channel-p90-s 12 --ingress 2 --batch-sizes 128 --burst-sizes 3 --trials 5000": "Recommended: fanout 3,1,1,1,1,2",
		"model --fanout 8,1,1,1,1,1,1,1,1,1,1,1 --merge-layer 11":       "87.5%  (b-1)/b",
		"plan --fanout 2,2 --trials 1000":                               "exceeds an exposure limit",
		"plan --adversary 0 --fanout 1,1,1,1,1,1,1,1,1,3 --trials 1000": "failures 0.000, links 0.000",
		"plan --fanout 8,1,1,1,1,1,1,1,1,1 --p99-s 1":                   "No shape is within",
	} {
		if output, err := runModelCommand(t, commandLine); err != nil || !strings.Contains(output, expected) {
			t.Errorf("%s: output is %q and error is %v; expected %q", commandLine, output, err, expected)
		}
	}
}

func TestModelAndPlanRejectInvalidInput(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"model":                                      "--fanout",
		"model --fanout 2;2":                         "not an integer",
		"model --fanout 2 --faulty 30":               "faulty is 30; expected 0 to 1",
		"model --fanout 2 --attempts 0":              "attempts is 0",
		"model --fanout 2,1,1,1,1,1 --merge-layer 5": "max_copy_count is 6",
		"plan --fanout 2,0":                          "each child count",
		"plan --adversary 20":                        "adversary is 20",
	} {
		if _, err := runModelCommand(t, commandLine); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v; expected it to contain %q", commandLine, err, expected)
		}
	}
}
