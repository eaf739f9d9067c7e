package main

import (
	"context"
	"slices"
	"strings"
)

// The test that runs the kept fault schedules has one subtest for each file.
const (
	schedulePackage = "internal/lab/fuzz"
	scheduleTest    = "TestRegressionsKeepThePromises"
)

// findDriftedSchedules returns those of change.Schedules that pass although the mechanism and its fallbacks
// are disabled. A change of the core can move a schedule off the path on which it once failed.
func (tester *tester) findDriftedSchedules(ctx context.Context, change mutation, fallbacks []mutation) ([]string, error) {
	var failedTests []string
	selection := testSelection{schedulePackage, "^" + scheduleTest + "$/^(" + strings.Join(change.Schedules, "|") + `)\.toml$`}
	err := tester.runWithOverlay(append(fallbacks, change), func(overlayPath string) (err error) {
		failedTests, err = tester.runTests(ctx, selection, "-overlay="+overlayPath)
		return err
	})
	if err != nil {
		return nil, err
	}
	drifted := slices.DeleteFunc(slices.Clone(change.Schedules), func(name string) bool {
		return slices.Contains(failedTests, scheduleTest+"/"+name+".toml")
	})
	return drifted, tester.checkUnmutated(ctx, selection)
}
