package leak

import (
	"cmp"
	"math"
	"slices"
)

// aimedRetryShare is the most that the failures which first hops aim at one desk make up of all retries.
const aimedRetryShare = 0.02

// ComputeSkipShare returns the share of the attempts that senders must fail on purpose. A healthy
// network has no other failures among which the aimed ones could hide (journal/bugs/rare-retries-are-named.md).
func ComputeSkipShare(tree Tree, network Network) float64 {
	return (1/aimedRetryShare - 1) * computeAimedFailureShare(tree, network)
}

// computeAimedFailureShare returns the share of all attempts that fail if the first hops attack only one suspect in each
// round: the one that is likeliest to lose all of its copies. They know the sender of each such failure.
func computeAimedFailureShare(tree Tree, network Network) float64 {
	choices, senderCount := tree.listChoices(network), network.OnlineShare*network.DeskCount
	slices.SortFunc(choices, func(a, b choice) int { return cmp.Compare(b.attacked[0], a.attacked[0]) })
	// failure is that of the best suspect, and remainingShare of the suspects are in the later choices.
	failure, remainingShare := 0.0, 1.0
	for _, option := range choices {
		laterShare := max(remainingShare-option.share, 0)
		failure += option.attacked[0] * (math.Pow(remainingShare, senderCount) - math.Pow(laterShare, senderCount))
		remainingShare = laterShare
	}
	return failure / senderCount
}
