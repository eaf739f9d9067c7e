// Command gossipsub compares Treecast with a GossipSub network of real processes.
// It needs Linux. bench/compare builds and runs it, and bench/README.md has the method.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	_ "treecast/internal/host/tuning" // for the timer slack of the node command
)

const (
	exitFailed      = 1
	exitInterrupted = 130
)

type commands struct {
	Run    compareCommand `cmd:"" default:"withargs" help:"Run Treecast and GossipSub alternately, and compare their costs. This is the default command."`
	Search searchCommand  `cmd:"" help:"Search for GossipSub's cheapest settings that reach 99% of the honest nodes within 30 s."`
	Reach  reachCommand   `cmd:"" help:"Check the reach of GossipSub's settings on many nodes in one process."`
	// Under this name, package tuning gives the process the timer slack of a Treecast node.
	Node nodeCommand `cmd:"" hidden:"" help:"Run one GossipSub node, controlled through standard input and output."`
}

func main() { os.Exit(runCommandLine()) }

func runCommandLine() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err := kong.Parse(&commands{}, kong.Name("bench/compare"), kong.BindTo(ctx, (*context.Context)(nil))).Run()
	switch {
	case err == nil:
		return 0
	case ctx.Err() != nil:
		fmt.Fprintln(os.Stderr, "interrupted")
		return exitInterrupted
	}
	fmt.Fprintln(os.Stderr, "FAILED:", err)
	return exitFailed
}
