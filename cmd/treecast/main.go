// Command treecast runs a node of an anonymous broadcast network, and sends and
// reads broadcasts through one.
package main

import (
	"fmt"
	"os"

	"treecast/internal/host/cli"
)

func main() { os.Exit(runCommand(os.Args[1:])) }

func runCommand(arguments []string) (exitCode int) {
	if err := disableCoreDumps(); err != nil {
		fmt.Fprintln(os.Stderr, "treecast: warning: cannot disable core dumps:", err)
	}
	return cli.Run(arguments)
}
