// Command mutate disables one mechanism of the protocol at a time, and fails unless some
// test then fails. It never changes the working tree. Run it from the module's root:
//
//	go run ./tools/mutate [-schedules] [NAME...]
//
// With -schedules, it fails unless every fault schedule that a mutation lists fails under it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	checksSchedules := flag.Bool("schedules", false, "check that each mutation's fault schedules fail under it")
	flag.Parse()
	check := testMutations
	if *checksSchedules {
		check = testSchedules
	}
	err := check(ctx, flag.Args())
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

// testSchedules is testMutations for -schedules.
func testSchedules(ctx context.Context, names []string) error {
	mutations, err := selectMutations(names)
	if err != nil {
		return err
	}
	tester := newTester(".", nil)
	var problems []error
	for _, tested := range slices.DeleteFunc(mutations, func(candidate mutation) bool { return len(candidate.Schedules) == 0 }) {
		changes, err := selectMutations(append([]string{tested.Name}, tested.Fallbacks...))
		if err != nil {
			return err
		}
		drifted, err := tester.findDriftedSchedules(ctx, tested, changes[1:])
		if err != nil {
			return fmt.Errorf("%s: %w", tested.Name, err)
		}
		fmt.Printf("%-24s %d of %d schedules fail\n", tested.Name, len(tested.Schedules)-len(drifted), len(tested.Schedules))
		if len(drifted) > 0 {
			problems = append(problems, fmt.Errorf("%s: the schedules %q pass although %s; give them seeds that fail", tested.Name, drifted, tested.Effect))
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
