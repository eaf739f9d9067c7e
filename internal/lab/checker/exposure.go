package checker

import (
	"fmt"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/lab/scenario"
)

// maxDecisiveMargin is the widest distance from a share to the upper end of its interval
// at which the sample is large enough: a share of half the limit would then pass.
const maxDecisiveMargin = MaxNamedShare / 2

// checkExposure checks P4. It holds if the upper end of the interval is within MaxNamedShare
// for all broadcasts, the retried ones, and the channels of every permitted length.
func (report *Report) checkExposure(plan *scenario.Plan, shares NamedShares) {
	report.NotChecked = slices.DeleteFunc(report.NotChecked, func(omitted Omission) bool { return omitted.Promise == "P4" })
	if plan.PeerCount < roster.MinAnonymousMemberCount || plan.Adversary.Share > MaxAdversaryShare {
		report.addOmission(true, "P4", "it is promised from %d peers on, against at most 20%% of them",
			roster.MinAnonymousMemberCount)
		return
	}
	report.addOmission(plan.Adversary.Share < MaxAdversaryShare, "P4", "the adversary had less than 20%% of the peers")
	var undecided finding
	checkShare := func(subject string, named NamedShare) {
		description := fmt.Sprintf("of %s, %s named %s", subject, named.Estimator, named)
		switch {
		case named.High <= MaxNamedShare:
		// P4 itself permits one named sender with a probability of MaxNamedShare or more, however small the sample is.
		case named.NamedCount > 1 && (named.Low > MaxNamedShare || named.High-named.Share <= maxDecisiveMargin):
			report.Violations = append(report.Violations, Violation{"P4", description + "; the limit of the interval is 5%"})
		default:
			undecided.add(1, "%s", description)
		}
	}
	checkShare("the accepted broadcasts", shares.All)
	report.addOmission(shares.UnseenCount > 0, "P4", "pending and failed broadcasts that no colluder has seen yet: %d", shares.UnseenCount)
	report.addOmission(shares.Retried == nil, "P4", "no broadcast is known to have been retried")
	if shares.Retried != nil {
		checkShare("the retried broadcasts", *shares.Retried)
	}
	var unsampled finding
	for length := 1; length <= int(plan.Parameters.MaxChannelLength); length++ {
		if named, isSampled := shares.ByChannelLength[length]; isSampled {
			checkShare(fmt.Sprintf("the channels of length %d", length), named)
		} else {
			unsampled.add(1, "%d", length)
		}
	}
	report.addOmission(undecided.count > 0, "P4", "undecided, because the sample is too small: %d shares (first: %s)",
		undecided.count, undecided.example)
	report.addOmission(unsampled.count > 0, "P4", "permitted channel lengths without a sample: %d (first: %s)",
		unsampled.count, unsampled.example)
}
