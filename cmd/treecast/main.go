// Command treecast runs a node of an anonymous broadcast network, and sends and
// reads broadcasts through one.
package main

import (
	"os"

	"treecast/internal/host/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:])) }
