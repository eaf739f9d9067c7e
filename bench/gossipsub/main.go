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
)

const (
	exitFailed      = 1
	exitInterrupted = 130
)

type commands struct {
	Compare compareCommand `cmd:"" help:"Run Treecast and GossipSub alternately, and compare their costs."`
	Node    nodeCommand    `cmd:"" help:"Run one GossipSub node, controlled through standard input and output."`
}

func main() { os.Exit(runCommandLine()) }

func runCommandLine() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err := kong.Parse(&commands{}, kong.BindTo(ctx, (*context.Context)(nil))).Run()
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
