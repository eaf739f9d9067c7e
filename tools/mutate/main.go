// Command mutate disables one mechanism of the protocol at a time, and fails unless some
// test then fails. It never changes the working tree. Run it from the module's root:
//
//	go run ./tools/mutate [NAME...]
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := testMutations(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

// testMutations tests the named mutations, or all of them if names is empty.
func testMutations(ctx context.Context, names []string) error {
	mutations, err := selectMutations(names)
	if err != nil {
		return err
	}
	tester := newTester(".", fallbackPackages)
	var problems []error
	for _, tested := range mutations {
		failedTests, err := tester.findFailingTests(ctx, tested)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err != nil:
			fmt.Printf("%-24s ERROR\n", tested.Name)
			problems = append(problems, fmt.Errorf("%s: %w", tested.Name, err))
		case len(failedTests) == 0:
			fmt.Printf("%-24s SURVIVED\n", tested.Name)
			problems = append(problems, fmt.Errorf("%s: no test fails although %s", tested.Name, tested.Effect))
		default:
			fmt.Printf("%-24s killed by %s\n", tested.Name, strings.Join(failedTests, ", "))
		}
	}
	return errors.Join(problems...)
}

func selectMutations(names []string) ([]mutation, error) {
	all, err := parseMutations()
	if err != nil || len(names) == 0 {
		return all, err
	}
	var selected []mutation
	for _, name := range names {
		index := slices.IndexFunc(all, func(candidate mutation) bool { return candidate.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("tools/mutate/mutations.toml has no mutation named %q", name)
		}
		selected = append(selected, all[index])
	}
	return selected, nil
}
