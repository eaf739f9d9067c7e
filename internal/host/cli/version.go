package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

type versionCommand struct{}

// Run prints the version that the go command derived from the checkout's tag or commit.
func (*versionCommand) Run() error {
	version := "(unknown)"
	if info, exists := debug.ReadBuildInfo(); exists && info.Main.Version != "" {
		version = info.Main.Version
	}
	fmt.Println("treecast", version, runtime.Version(), runtime.GOOS+"/"+runtime.GOARCH)
	return nil
}
