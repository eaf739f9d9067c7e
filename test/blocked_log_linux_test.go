package test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNodeRunsAndStopsWhileStandardErrorIsBlocked(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := createCluster(t, 5)
	reader, writer, err := os.Pipe()
	checkNoError(t, err)
	defer reader.Close()
	defer writer.Close()
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	checkNoError(t, err)
	_, err = writer.Write(make([]byte, capacity))
	checkNoError(t, err)

	node := cluster.Nodes[1]
	command := exec.CommandContext(ctx, "treecast", "node", "--config", node.ConfigFile)
	command.Stderr = writer
	checkNoError(t, command.Start())
	waitUntil(ctx, t, "the node has sent a probe", func() bool {
		status, err := node.Client.GetStatus(ctx)
		return err == nil && status.Counters["probes_sent"] > 0
	})
	checkNoError(t, command.Process.Signal(syscall.SIGTERM))
	checkNoError(t, command.Wait())
}
