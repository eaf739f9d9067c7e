// Command treecast-lab models, simulates and load-tests Treecast networks.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// Exit codes.
const (
	exitBrokenPromise = 1
	exitBadInput      = 2
	exitInterrupted   = 130
)

// commands lists the subcommands. Each has a Run method, which may take a
// context.Context that SIGINT and SIGTERM cancel.
type commands struct {
	Model     modelCommand     `cmd:"" help:"Print the published model's probabilities for one tree shape."`
	Plan      planCommand      `cmd:"" help:"Search shapes, merges, thinning and batch sizes, and recommend parameters."`
	Sim       simCommand       `cmd:"" help:"Simulate a scenario."`
	Matrix    matrixCommand    `cmd:"" help:"Simulate a scenario under several adversary behaviors, and print the named shares."`
	Anonymity anonymityCommand `cmd:"" help:"Simulate all anonymity scenarios on fixed seeds, and check P4 on their pooled samples."`
	Leaks     leaksCommand     `cmd:"" help:"Simulate a scenario with different senders, and report what reveals them to colluders."`
	Fuzz      fuzzCommand      `cmd:"" help:"Simulate seeded random fault schedules."`
	Run       runCommand       `cmd:"" help:"Run a scenario on real node processes: on loopback, or one host's share of them."`
	Check     checkCommand     `cmd:"" help:"Merge and check the records of a run across hosts."`
	Cost      costCommand      `cmd:"" help:"Measure a node's CPU time and memory under the load and cover of 50,000 members."`

	Node     costNodeCommand `cmd:"" hidden:"" help:"Run one node that injects load. The cost command starts it."`
	Colluder colluderCommand `cmd:"" hidden:"" help:"Run one colluding node. The run command starts it."`
}

func main() { os.Exit(runCommandLine(os.Args[1:])) }

func runCommandLine(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// The first signal asks the command to clean up, and a second one ends the process.
	context.AfterFunc(ctx, stop)

	parser := kong.Must(&commands{}, kong.Name("treecast-lab"),
		kong.Description("Model, simulate and load-test Treecast networks."), kong.BindTo(ctx, (*context.Context)(nil)))
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	command, err := parser.Parse(arguments)
	if err == nil {
		err = cmp.Or(command.Run(), context.Cause(ctx))
	}
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "treecast-lab:", err)
	switch {
	case errors.Is(err, errBrokenPromise):
		return exitBrokenPromise
	case ctx.Err() != nil:
		return exitInterrupted
	}
	return exitBadInput
}

// runUntilInterrupted abandons run when ctx ends. It is for commands that have nothing to clean up.
func runUntilInterrupted(ctx context.Context, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
