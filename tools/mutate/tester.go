package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// fallbackPackages are tested in this order if the mutated package's own tests pass.
var fallbackPackages = []string{
	"internal/core/inbox", "internal/core/gossip", "internal/core/sender", "internal/core/node",
	"internal/lab/histories", "internal/lab/fuzz", "internal/lab/adversary", "internal/lab/sim",
}

// failurePattern matches a test's failure, or the panic that ends the test binary.
var failurePattern = regexp.MustCompile(`(?m)^(?:\s*--- FAIL: (\S+)|(panic: .*))`)

// expectedFailureRemoval accompanies every mutation. A mutant can hide an open bug by chance, and
// the resulting failure of that bug's test shows nothing about the mutated mechanism.
var expectedFailureRemoval = mutation{Package: "internal/testutil/knownbug", Pattern: `func ExpectFailure\(.*\{`, Replacement: "$0 return;"}

// tester runs the tests of one module on its mutants. It is safe for concurrent use.
type tester struct {
	moduleDirectory  string
	fallbackPackages []string
	// unmutatedChecks maps a testSelection to the memoized function that runs it without a mutation.
	unmutatedChecks sync.Map
}

// testSelection is the tests of one package that match runPattern, as in "go test -run".
type testSelection struct{ packagePath, runPattern string }

// parseTestName takes the form "PACKAGE.TestName".
func parseTestName(qualifiedName string) testSelection {
	packagePath, name, _ := strings.Cut(qualifiedName, ".")
	return testSelection{packagePath, "^" + name + "$"}
}

func newTester(moduleDirectory string, fallbackPackages []string) *tester {
	return &tester{moduleDirectory: moduleDirectory, fallbackPackages: fallbackPackages}
}

// listSelections returns the tests for change, cheapest first.
func (tester *tester) listSelections(change mutation) (selections []testSelection) {
	if change.Test != "" {
		selections = append(selections, parseTestName(change.Test))
	}
	selections = append(selections, testSelection{packagePath: change.Package})
	for _, packagePath := range tester.fallbackPackages {
		if packagePath != change.Package {
			selections = append(selections, testSelection{packagePath: packagePath})
		}
	}
	return selections
}

// findFailingTest returns the first test that detects the mutation as "PACKAGE.TestName", or "" if none does. It
// returns an error if the mutant does not compile, or if that test also fails without it.
func (tester *tester) findFailingTest(ctx context.Context, change mutation) (qualifiedName string, err error) {
	err = tester.runWithOverlay([]mutation{change, expectedFailureRemoval}, func(overlayPath string) error {
		for _, selection := range tester.listSelections(change) {
			failedTests, err := tester.runTests(ctx, selection, "-overlay="+overlayPath, "-failfast")
			if err != nil {
				return err
			}
			if len(failedTests) == 0 {
				continue
			}
			if qualifiedName = selection.packagePath + "." + failedTests[0]; !strings.HasPrefix(failedTests[0], "panic: ") {
				selection = parseTestName(qualifiedName)
			}
			return tester.checkUnmutated(ctx, selection)
		}
		return nil
	})
	return qualifiedName, err
}

// runWithOverlay calls run with a temporary overlay of changes, which must apply to different files.
func (tester *tester) runWithOverlay(changes []mutation, run func(overlayPath string) error) error {
	var mutants []mutant
	for _, change := range changes {
		built, err := change.buildMutant(tester.moduleDirectory)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(mutants, func(earlier mutant) bool { return earlier.path == built.path }) {
			return fmt.Errorf("two mutations change %s; expected different files", built.path)
		}
		mutants = append(mutants, built)
	}
	directory, err := os.MkdirTemp("", "treecast-mutant-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := writeOverlay(directory, mutants...)
	if err != nil {
		return err
	}
	return run(overlayPath)
}

func (tester *tester) checkUnmutated(ctx context.Context, selection testSelection) error {
	check, _ := tester.unmutatedChecks.LoadOrStore(selection, sync.OnceValue(func() error {
		failedTests, err := tester.runTests(ctx, selection)
		if len(failedTests) > 0 {
			return fmt.Errorf("%q fail in %s without any mutation", failedTests, selection.packagePath)
		}
		return err
	}))
	return check.(func() error)()
}

// runTests returns the failed tests of selection, each before its subtests. flags are those of "go test".
func (tester *tester) runTests(ctx context.Context, selection testSelection, flags ...string) ([]string, error) {
	arguments := []string{"test", "./" + selection.packagePath, "-vet=off", "-timeout=20m", "-run=" + selection.runPattern}
	command := exec.CommandContext(ctx, "go", append(arguments, flags...)...)
	command.Dir = tester.moduleDirectory
	output, err := command.CombinedOutput()
	if err == nil {
		return nil, nil
	}
	var failedTests []string
	for _, match := range failurePattern.FindAllSubmatch(output, -1) {
		failedTests = append(failedTests, string(match[1])+string(match[2]))
	}
	// A timeout shows only that some test became slow.
	if len(failedTests) == 0 || bytes.Contains(output, []byte("panic: test timed out")) {
		return nil, fmt.Errorf("go test ./%s: %w\n%s", selection.packagePath, err, bytes.TrimSpace(output))
	}
	return failedTests, nil
}

// writeOverlay writes the mutants into directory, and returns the file for the go command's -overlay.
func writeOverlay(directory string, mutants ...mutant) (string, error) {
	sourcePaths := map[string]string{}
	for index, built := range mutants {
		sourcePaths[built.path] = filepath.Join(directory, fmt.Sprintf("mutant%d.go", index))
		if err := os.WriteFile(sourcePaths[built.path], built.content, 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{sourcePaths})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
