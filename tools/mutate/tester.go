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
)

// fallbackPackages are tested in this order if the mutated package's own tests pass.
var fallbackPackages = []string{
	"internal/core/inbox", "internal/core/gossip", "internal/core/outbox", "internal/core/node",
	"internal/lab/histories", "internal/lab/fuzz", "internal/lab/adversary", "internal/lab/sim",
}

// failurePattern matches a test's failure, or the panic that ends the test binary.
var failurePattern = regexp.MustCompile(`(?m)^(?:\s*--- FAIL: (\S+)|(panic: .*))`)

// expectedFailureRemoval accompanies every mutation. A mutant can hide an open bug by chance, and
// the resulting failure of that bug's test shows nothing about the mutated mechanism.
var expectedFailureRemoval = mutation{Package: "internal/testutil/knownbug", Pattern: `func ExpectFailure\(.*\{`, Replacement: "$0 return;"}

// tester runs the tests of one module on its mutants.
type tester struct {
	moduleDirectory  string
	fallbackPackages []string
	// passingPackages have passed without a mutation. A key is the path followed by the test flag.
	passingPackages map[string]bool
}

func newTester(moduleDirectory string, fallbackPackages []string) *tester {
	return &tester{moduleDirectory, fallbackPackages, map[string]bool{}}
}

// findFailingTests returns the tests that fail in the first package that detects the mutation. It
// returns an error if the mutant does not compile, or if that package also fails without it.
func (tester *tester) findFailingTests(ctx context.Context, change mutation) (failedTests []string, err error) {
	others := slices.DeleteFunc(slices.Clone(tester.fallbackPackages), func(path string) bool { return path == change.Package })
	err = tester.runWithOverlay([]mutation{change, expectedFailureRemoval}, func(overlayPath string) (err error) {
		for _, packagePath := range append([]string{change.Package}, others...) {
			if failedTests, err = tester.runTests(ctx, packagePath, overlayPath, "-failfast"); err != nil {
				return err
			}
			if len(failedTests) > 0 {
				return tester.checkUnmutated(ctx, packagePath, "-failfast")
			}
		}
		return nil
	})
	return failedTests, err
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

func (tester *tester) checkUnmutated(ctx context.Context, packagePath, testFlag string) error {
	if tester.passingPackages[packagePath+testFlag] {
		return nil
	}
	failedTests, err := tester.runTests(ctx, packagePath, "", testFlag)
	if len(failedTests) > 0 {
		return fmt.Errorf("%q fail in %s without any mutation", failedTests, packagePath)
	}
	tester.passingPackages[packagePath+testFlag] = err == nil
	return err
}

// runTests returns the failed tests of a package. overlayPath is empty for the unchanged source.
func (tester *tester) runTests(ctx context.Context, packagePath, overlayPath, testFlag string) ([]string, error) {
	command := exec.CommandContext(ctx, "go", "test", "-vet=off", testFlag, "-timeout=20m",
		"-overlay="+overlayPath, "./"+packagePath)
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
		return nil, fmt.Errorf("go test ./%s: %w\n%s", packagePath, err, bytes.TrimSpace(output))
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
