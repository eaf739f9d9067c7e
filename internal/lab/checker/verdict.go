package checker

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"treecast/internal/lab/scenario"
)

// MaxRefusedShare is the most that a run may refuse and still show that the promises hold.
const MaxRefusedShare = 0.01

// Verdict is the conclusion of a run.
type Verdict string

// The verdicts. A run is inconclusive if it has no violation, but Report.NotChecked is not empty.
const (
	VerdictKept         Verdict = "kept"
	VerdictInconclusive Verdict = "inconclusive"
	VerdictBroken       Verdict = "broken"
)

// Omission is a part of a promise that a run did not check or could not decide.
type Omission struct {
	// Promise is "P1" to "P5", or "all".
	Promise string `json:"promise"`
	Message string `json:"message"`
}

func (report *Report) addOmission(isOmitted bool, promise, format string, arguments ...any) {
	if isOmitted {
		report.NotChecked = append(report.NotChecked, Omission{promise, fmt.Sprintf(format, arguments...)})
	}
}

// addOmissions lists what the record does not show. AddAnonymity replaces the entry of P4.
func (checker *Checker) addOmissions(report *Report) {
	report.addOmission(report.Accepted == 0, "all", "no broadcast was accepted")
	report.addOmission(report.isRefusalExcessive(), "all", "%d of %d submissions were refused; the limit is 1%%",
		report.countRefused(), report.Submitted)
	report.addOmission(len(report.NotApplied) > 0, "all", "the driver ignored %s", strings.Join(report.NotApplied, ", "))
	report.addOmission(report.Undecided > 0, "P1", "the run ended within the deadline of %d accepted broadcasts",
		report.Undecided)
	report.addOmission(report.BeyondBound > 0, "P1", "%d accepted broadcasts took over 30 s beyond the fault bound",
		report.BeyondBound)
	report.addOmission(report.Erased > 0, "P1", "%d accepted broadcasts were erased with the disks that held them",
		report.Erased)
	report.addOmission(!checker.hasDeliveredSuccessor(), "P3", "no channel delivered a second broadcast")
	report.addOmission(true, "P4", "anonymity was not measured")
	report.addOmission(report.Failed > 0, "P5", "%d broadcasts failed", report.Failed)
	report.addOmission(report.SenderCopiesMax == nil, "P5", "the copies that a sender uploads were not counted")
}

func (checker *Checker) hasDeliveredSuccessor() bool {
	for number, record := range checker.broadcasts {
		if checker.plan.Submissions[number].Channel != scenario.None &&
			slices.ContainsFunc(record.deliveredAs, func(delivered identity) bool { return delivered.sequence > 1 }) {
			return true
		}
	}
	return false
}

func (report *Report) isRefusalExcessive() bool {
	return report.RefusedShare != nil && *report.RefusedShare > MaxRefusedShare
}

// GetVerdict returns the conclusion of the run.
func (report *Report) GetVerdict() Verdict {
	switch {
	case len(report.Violations) > 0:
		return VerdictBroken
	case len(report.NotChecked) > 0:
		return VerdictInconclusive
	}
	return VerdictKept
}

// findHeadlineObstacle returns why SubmitTo99P99S does not count as the run's result, or "".
func (report *Report) findHeadlineObstacle() string {
	switch {
	case len(report.Violations) > 0:
		return "a promise was broken"
	case report.isRefusalExcessive():
		return "more than 1% were refused"
	case report.Accepted == 0 || report.Failed+report.Erased+report.Undecided > 0:
		return "not every broadcast is known to have arrived"
	case slices.ContainsFunc(report.NotChecked, func(omitted Omission) bool { return omitted.Promise == "P4" }):
		return "P4 is not shown"
	}
	return ""
}

// MarshalJSON adds the fields that follow from the others.
func (report *Report) MarshalJSON() ([]byte, error) {
	type storedFields Report
	encoded := struct {
		Verdict      Verdict  `json:"verdict"`
		HeadlineP99S *float64 `json:"headline_p99_s"`
		*storedFields
	}{Verdict: report.GetVerdict(), storedFields: (*storedFields)(report)}
	if report.findHeadlineObstacle() == "" {
		encoded.HeadlineP99S = report.SubmitTo99P99S
	}
	return json.Marshal(encoded)
}

// formatVerdict returns the last lines of the summary.
func (report *Report) formatVerdict() []string {
	var lines []string
	if obstacle := report.findHeadlineObstacle(); obstacle != "" && report.SubmitTo99P99S != nil {
		lines = append(lines, "  the latency does not count as a result: "+obstacle)
	}
	for _, omitted := range report.NotChecked {
		lines = append(lines, fmt.Sprintf("NOT SHOWN %s: %s", omitted.Promise, omitted.Message))
	}
	for _, violation := range report.Violations {
		lines = append(lines, fmt.Sprintf("BROKEN %s: %s", violation.Promise, violation.Message))
	}
	switch report.GetVerdict() {
	case VerdictKept:
		lines = append(lines, "No promise was broken.")
	case VerdictInconclusive:
		lines = append(lines, "Inconclusive: the checks found no violation, but this run does not show the above.")
	case VerdictBroken:
	}
	return lines
}
