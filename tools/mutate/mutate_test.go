package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

const moduleRoot = "../.."

func TestEveryMutationAppliesAndCompiles(t *testing.T) {
	mutations, err := parseMutations()
	if err != nil || len(mutations) == 0 {
		t.Fatalf("found %d mutations (error: %v)", len(mutations), err)
	}
	for _, change := range mutations {
		t.Run(change.Name, func(t *testing.T) {
			t.Parallel()
			built, err := change.buildMutant(moduleRoot)
			if err != nil {
				t.Fatalf("update or remove this entry of mutations.toml: %v", err)
			}
			overlayPath, err := writeOverlay(t.TempDir(), built)
			if err != nil {
				t.Fatal(err)
			}
			command := exec.CommandContext(t.Context(), "go", "build", "-overlay="+overlayPath, "./"+change.Package)
			command.Dir = moduleRoot
			if output, err := command.CombinedOutput(); err != nil {
				t.Errorf("the mutant does not compile: %v\n%s", err, output)
			}
		})
	}
}

func TestOnlyANewTestFailureKillsAMutant(t *testing.T) {
	const testSource = `package limit
		import "testing"
		func TestLimit(t *testing.T) { if tested != 1 { t.Fail() } }
		func TestSecondLimit(t *testing.T) { TestLimit(t) }`
	const expectedFailureSource = `package limit
		import ("errors"; "testing"; "example/internal/testutil/knownbug")
		func TestOpenBug(t *testing.T) { knownbug.ExpectFailure(t, "open", map[int]error{2: errors.ErrUnsupported}[ignored]) }`
	directory := t.TempDir()
	knownBugPackage := expectedFailureRemoval.Package
	if err := os.CopyFS(filepath.Join(directory, knownBugPackage), os.DirFS(filepath.Join(moduleRoot, knownBugPackage))); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(directory, fstest.MapFS{
		"go.mod":               {Data: []byte("module example\n")},
		"limit/limit.go":       {Data: []byte("package limit\nconst tested = 1\nconst ignored = 2\n")},
		"limit/limit_test.go":  {Data: []byte(testSource)},
		"limit/open_test.go":   {Data: []byte(expectedFailureSource)},
		"broken/limit.go":      {Data: []byte("package limit\nconst tested = 2\n")},
		"broken/limit_test.go": {Data: []byte(testSource)},
	}); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ packagePath, pattern, replacement, recordedTest, expectedTest, expectedError string }{
		{"limit", "= 1", "= 0", "", "limit.TestLimit", ""},
		{"limit", "= 1", "= 0", "limit.TestSecondLimit", "limit.TestSecondLimit", ""},
		{"limit", "= 1", "= 0", "limit.TestRemoved", "limit.TestLimit", ""},
		{"limit", "= 2", "= 0", "limit.TestOpenBug", "", ""},
		{"limit", "= 1", "= undefined", "", "", "build failed"},
		{"limit", "= 3", "= 0", "", "", "matches 0 times"},
		{"limit", "const", "var", "", "", "matches 2 times"},
		{"broken", "= 2", "= 0", "", "", "without any mutation"},
		{"broken", "= 2", "= 0", "broken.TestLimit", "", "without any mutation"},
	} {
		change := mutation{Package: test.packagePath, Pattern: test.pattern, Replacement: test.replacement, Test: test.recordedTest}
		actual, err := newTester(directory, nil).findFailingTest(t.Context(), change)
		if err == nil && (test.expectedError != "" || actual != test.expectedTest) ||
			err != nil && (test.expectedError == "" || !strings.Contains(err.Error(), test.expectedError)) {
			t.Errorf("%+v gave %q and the error %v", test, actual, err)
		}
	}
}
