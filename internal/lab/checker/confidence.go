package checker

import "fmt"

// Confidence is how often the adversary is right when it is confident.
type Confidence struct {
	// MinProbability is the least probability that the estimator gave to its own guess.
	MinProbability float64 `json:"min_probability"`
	// ConfidentShare is the share of all guesses with that probability.
	ConfidentShare float64 `json:"confident_share"`
	// Correct is the share of those guesses that were the sender.
	Correct NamedShare `json:"correct"`
}

// formatRankingLines returns the summary lines of Top10 and Confidence.
func (shares *NamedShares) formatRankingLines() []string {
	lines := []string{fmt.Sprintf("    among the top 10: %s by %s", shares.Top10, shares.Top10.Estimator)}
	for _, level := range shares.Confidence {
		lines = append(lines, fmt.Sprintf("    at least %.0f%% confident of %.1f%%, and right in %s by %s",
			100*level.MinProbability, 100*level.ConfidentShare, level.Correct, level.Correct.Estimator))
	}
	return lines
}
