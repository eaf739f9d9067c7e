package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"
)

func TestListedSchedulesAndFallbacksExist(t *testing.T) {
	mutations, err := parseMutations()
	if err != nil {
		t.Fatal(err)
	}
	for _, change := range mutations {
		if _, err := selectMutations(change.Fallbacks); err != nil {
			t.Errorf("%s: %v", change.Name, err)
		}
		for _, name := range change.Schedules {
			if _, err := os.Stat(filepath.Join(moduleRoot, schedulePackage, "testdata", name+".toml")); err != nil {
				t.Errorf("%s: %v", change.Name, err)
			}
		}
	}
}

func TestScheduleThatPassesUnderItsMutationHasDrifted(t *testing.T) {
	directory := t.TempDir()
	if err := os.CopyFS(directory, fstest.MapFS{
		"go.mod":                         {Data: []byte("module example\n")},
		schedulePackage + "/primary.go":  {Data: []byte("package fuzz\nconst hasPrimary = true\n")},
		schedulePackage + "/fallback.go": {Data: []byte("package fuzz\nconst hasFallback = true\n")},
		schedulePackage + "/fuzz_test.go": {Data: []byte(`package fuzz
			import "testing"
			func ` + scheduleTest + `(t *testing.T) {
				t.Run("sensitive.toml", func(t *testing.T) { if !hasPrimary && !hasFallback { t.Fail() } })
				t.Run("drifted.toml", func(*testing.T) {})
			}`)},
	}); err != nil {
		t.Fatal(err)
	}
	change := mutation{Package: schedulePackage, Pattern: "(Primary =) true", Replacement: "$1 false", Schedules: []string{"sensitive", "drifted"}}
	fallback := mutation{Package: schedulePackage, Pattern: "(Fallback =) true", Replacement: "$1 false"}
	actual, err := newTester(directory, nil).findDriftedSchedules(t.Context(), change, []mutation{fallback})
	if expected := []string{"drifted"}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("the drifted schedules are %q (error: %v); expected %q", actual, err, expected)
	}
}
