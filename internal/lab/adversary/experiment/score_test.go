package experiment

import (
	"fmt"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/lab/adversary/estimator"
	"treecast/internal/lab/adversary/observation"
	"treecast/internal/lab/scenario"
)

func TestScoreCountsTop10AndConfidentGuesses(t *testing.T) {
	t.Parallel()
	const sender = 7
	guesses := []estimator.Guess{
		{Suspects: [10]roster.Index{sender}, Probability: 0.95},
		{Suspects: [10]roster.Index{9: sender}, Probability: 0.6},
		{Suspects: [10]roster.Index{sender}, Probability: 0.2},
		{Probability: 0.1},
	}
	outcome := Outcome{Log: &observation.Log{Roster: &roster.Roster{}}}
	outcome.Log.Roster.Parameters.MaxChannelLength = 1
	for index := range guesses {
		id := fmt.Sprint(index)
		outcome.Log.Messages = append(outcome.Log.Messages, &observation.Message{ID: id})
		outcome.Truths = append(outcome.Truths, Truth{ID: id, Tag: id, Sequence: 1, Sender: sender})
	}
	shares := outcome.score([]estimator.Result{{Name: "only", Guesses: guesses}})
	if shares.All.Share != 0.5 || shares.Top10.Share != 0.75 || len(shares.Confidence) != 2 {
		t.Fatalf("the shares are %+v; expected 0.5 named, 0.75 in the top 10, and two levels of confidence", shares)
	}
	for index, expected := range []struct{ confidentShare, correctShare float64 }{{0.5, 0.5}, {0.25, 1}} {
		level := shares.Confidence[index]
		if level.ConfidentShare != expected.confidentShare || level.Correct.Share != expected.correctShare {
			t.Errorf("level %d is %+v; expected %+v", index, level, expected)
		}
	}
}

// TestCountingNamesMostChannels also checks that the colluders drop with their probability.
func TestCountingNamesMostChannels(t *testing.T) {
	t.Parallel()
	_, report, outcome := simulate(t, "counted-copies", 1, func(edited *scenario.Scenario) {
		edited.Adversary.Probability = 0.75
	})
	if named := report.NamedShareDetails.ByChannelLength[32]; named.Low < 0.7 {
		t.Errorf("%s named %s of the full channels; expected significantly more than 70%%", named.Estimator, named)
	}
	if levels := report.NamedShareDetails.Confidence; len(levels) != 2 || levels[1].Correct.Share < 0.9 {
		t.Errorf("the levels of confidence are %+v; expected that 90%% of the most confident guesses are right", levels)
	}
	receivedCount, forwardedCount := 0.0, 0.0
	for _, round := range outcome.Log.Rounds {
		for _, hop := range round.Hops {
			if hop.Layer == 2 {
				receivedCount++
			}
			if hop.Layer == 2 && hop.IsSent {
				forwardedCount++
			}
		}
	}
	if share := forwardedCount / receivedCount; share < 0.22 || share > 0.28 {
		t.Errorf("colluding first hops forwarded %.3f of their cells; expected about 0.25", share)
	}
}
