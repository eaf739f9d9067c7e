package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// As in a rootless container, the node's user ID is not the same inside its namespace, and neither is the command's.
func TestCommandsReachANodeInAUserNamespace(t *testing.T) {
	const hostID, containerID = 100999, 1000
	if os.Geteuid() != 0 {
		t.Skip("only root can map another user's ID")
	}
	ctx := startParallelTest(t)
	desk := createCluster(t, 4).Nodes[0]
	executable, err := exec.LookPath("treecast")
	checkNoError(t, err)
	testDirectory := filepath.Dir(t.TempDir())
	checkNoError(t, exec.CommandContext(ctx, "cp", executable, testDirectory).Run())
	checkNoError(t, exec.CommandContext(ctx, "chown", "-R", fmt.Sprintf("%d:%d", hostID, hostID), testDirectory).Run())
	node := exec.CommandContext(ctx, filepath.Join(testDirectory, "treecast"), "node", "--config", desk.ConfigFile)
	mapping := []syscall.SysProcIDMap{{ContainerID: containerID, HostID: hostID, Size: 1}}
	node.Stderr, node.SysProcAttr = t.Output(), &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER, UidMappings: mapping, GidMappings: mapping,
		Credential: &syscall.Credential{Uid: containerID, Gid: containerID, NoSetGroups: true},
	}
	if err := node.Start(); err != nil {
		t.Skipf("cannot start a process in a user namespace: %v", err)
	}
	defer func() { _, _ = node.Process.Kill(), node.Wait() }()
	waitUntil(ctx, t, "tail exits with 0", func() bool {
		return exec.CommandContext(ctx, "treecast", "tail", "--config", desk.ConfigFile).Run() == nil
	})
}
