package cli

import (
	"fmt"
	"runtime"

	"treecast/internal/host/version"
)

type versionCommand struct{}

func (*versionCommand) Run() error {
	fmt.Println("treecast", version.Get(), runtime.Version(), runtime.GOOS+"/"+runtime.GOARCH)
	return nil
}
