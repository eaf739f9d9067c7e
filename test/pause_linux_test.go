package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"

	"treecast/internal/host/devnet"
)

// pauseNode returns once every thread of the node has stopped, so that its files no longer change.
func pauseNode(ctx context.Context, t *testing.T, cluster *devnet.Cluster, index int) {
	t.Helper()
	checkNoError(t, cluster.SignalNode(index, syscall.SIGSTOP))
	runningState := regexp.MustCompile(`State:\t[^Tt]`)
	waitUntil(ctx, t, fmt.Sprintf("node %d is paused", index), func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", cluster.GetPID(index)))
		return !slices.ContainsFunc(paths, func(path string) bool {
			status, _ := os.ReadFile(path)
			return runningState.Match(status)
		})
	})
}
