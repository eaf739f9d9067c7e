package fuzz

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"treecast/internal/lab/checker"
	"treecast/internal/testutil/knownbug"
)

var (
	seedLine = regexp.MustCompile(`(?m)^seed = (\d+)$`)
	// An open schedule begins with these comments. The first violation shows the bug, and the others may accompany it.
	openHeader    = regexp.MustCompile(`^# bug: (\S+)\n# seeds: (\d+)\n(?:# violation: .+\n)+`)
	violationLine = regexp.MustCompile(`(?m)^# violation: (.+)$`)
)

// openSchedule is a file in the directory open.
type openSchedule struct {
	document, bugName string
	// Any change of the core moves a run, so the bug has to show with only one of seedCount seeds from firstSeed on.
	firstSeed, seedCount int
	// patterns match the start of "PROMISE: MESSAGE".
	patterns []*regexp.Regexp
}

func parseOpenSchedule(t *testing.T, document string) openSchedule {
	t.Helper()
	header, seed := openHeader.FindStringSubmatch(document), seedLine.FindStringSubmatch(document)
	if header == nil || seed == nil {
		t.Fatalf("the schedule must match %s and %s", openHeader, seedLine)
	}
	schedule := openSchedule{document: document, bugName: header[1]}
	schedule.firstSeed, _ = strconv.Atoi(seed[1])
	schedule.seedCount, _ = strconv.Atoi(header[2])
	for _, line := range violationLine.FindAllStringSubmatch(header[0], -1) {
		schedule.patterns = append(schedule.patterns, regexp.MustCompile("^(?:"+line[1]+")"))
	}
	return schedule
}

func checkWithSeed(ctx context.Context, document string, seed int) (*checker.Report, error) {
	return Check(ctx, seedLine.ReplaceAllString(document, fmt.Sprintf("seed = %d", seed)))
}

// matchViolations returns the violation that shows the bug, or nil, and an error for all that match no pattern.
func (schedule openSchedule) matchViolations(violations []checker.Violation) (expected, unexpected error) {
	for _, violation := range violations {
		text := violation.Promise + ": " + violation.Message
		switch index := slices.IndexFunc(schedule.patterns, func(pattern *regexp.Regexp) bool { return pattern.MatchString(text) }); {
		case index < 0:
			unexpected = errors.Join(unexpected, errors.New(text))
		case index == 0:
			expected = errors.New(text)
		}
	}
	return expected, unexpected
}

func TestOpenSchedulesKeepThePromises(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob(filepath.Join("open", "*.toml")) // The pattern is valid.
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			document, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			schedule := parseOpenSchedule(t, string(document))
			var expected, unexpected error
			for seed := schedule.firstSeed; expected == nil && seed < schedule.firstSeed+schedule.seedCount; seed++ {
				report, err := checkWithSeed(t.Context(), schedule.document, seed)
				if err != nil {
					t.Fatal(err)
				}
				if expected, unexpected = schedule.matchViolations(report.Violations); unexpected != nil {
					t.Fatalf("seed %d has other violations than those of %s:\n%v", seed, schedule.bugName, unexpected)
				}
				t.Logf("seed %d shows the bug: %t", seed, expected != nil)
			}
			knownbug.ExpectFailure(t, schedule.bugName, expected)
		})
	}
}

func TestOpenScheduleMatchesOnlyItsOwnViolation(t *testing.T) {
	schedule := parseOpenSchedule(t, "# bug: example\n# seeds: 1\n# violation: P5: pending\n# violation: health: nodes\nseed = 1\n")
	for _, test := range []struct {
		violation                checker.Violation
		isExpected, isUnexpected bool
	}{
		{checker.Violation{Promise: "P5", Message: "pending: 1"}, true, false},
		{checker.Violation{Promise: "health", Message: "nodes that did not recover"}, false, false},
		{checker.Violation{Promise: "P1", Message: "pending: 1"}, false, true},
		{checker.Violation{Promise: "health", Message: "panic: P5: pending"}, false, true},
	} {
		expected, unexpected := schedule.matchViolations([]checker.Violation{test.violation})
		if (expected != nil) != test.isExpected || (unexpected != nil) != test.isUnexpected {
			t.Errorf("matchViolations(%v) returns %v and %v", test.violation, expected, unexpected)
		}
	}
}
