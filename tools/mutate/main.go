// Command mutate disables one mechanism of the protocol at a time, and fails unless some
// test then fails. It never changes the working tree. Run it from the module's root:
//
//	go run ./tools/mutate [-schedules] [NAME...]
//
// With -schedules, it fails unless every fault schedule that a mutation lists fails under it.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"sync"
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
	return checkConcurrently(ctx, mutations, func(tested mutation) error {
		switch failedTest, err := tester.findFailingTest(ctx, tested); {
		case err != nil:
			fmt.Printf("%-24s ERROR\n", tested.Name)
			return err
		case failedTest == "":
			fmt.Printf("%-24s SURVIVED\n", tested.Name)
			return fmt.Errorf("no test fails although %s", tested.Effect)
		case failedTest != tested.Test:
			fmt.Printf("%-24s killed after a search; set test = %q in mutations.toml\n", tested.Name, failedTest)
		default:
			fmt.Printf("%-24s killed by %s\n", tested.Name, failedTest)
		}
		return nil
	})
}

// checkConcurrently calls check for each mutation, for at most GOMAXPROCS at a time, and joins the errors.
func checkConcurrently(ctx context.Context, mutations []mutation, check func(mutation) error) error {
	var running sync.WaitGroup
	problems, permits := make([]error, len(mutations)), make(chan struct{}, runtime.GOMAXPROCS(0))
	for index, tested := range mutations {
		if permits <- struct{}{}; ctx.Err() != nil {
			break
		}
		running.Go(func() {
			if err := check(tested); err != nil {
				problems[index] = fmt.Errorf("%s: %w", tested.Name, err)
			}
			<-permits
		})
	}
	running.Wait()
	return cmp.Or(ctx.Err(), errors.Join(problems...))
}

// testSchedules is testMutations for -schedules.
func testSchedules(ctx context.Context, names []string) error {
	mutations, err := selectMutations(names)
	if err != nil {
		return err
	}
	tester := newTester(".", nil)
	mutations = slices.DeleteFunc(mutations, func(candidate mutation) bool { return len(candidate.Schedules) == 0 })
	return checkConcurrently(ctx, mutations, func(tested mutation) error {
		changes, err := selectMutations(append([]string{tested.Name}, tested.Fallbacks...))
		if err != nil {
			return err
		}
		drifted, err := tester.findDriftedSchedules(ctx, tested, changes[1:])
		if err != nil {
			return err
		}
		fmt.Printf("%-24s %d of %d schedules fail\n", tested.Name, len(tested.Schedules)-len(drifted), len(tested.Schedules))
		if len(drifted) > 0 {
			return fmt.Errorf("the schedules %q pass although %s; give them seeds that fail", drifted, tested.Effect)
		}
		return nil
	})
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
