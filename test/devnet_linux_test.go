package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"treecast/client"
	"treecast/internal/host/devnet"
)

func startCommand(t testing.TB, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.Command("treecast", arguments...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	checkNoError(t, command.Start())
	t.Cleanup(func() {
		if command.ProcessState == nil {
			_ = command.Process.Kill()
			_ = command.Wait()
		}
	})
	return command
}

// startDevnet waits for a manifest whose first process is not stalePID.
func startDevnet(ctx context.Context, t *testing.T, directory string, stalePID int) (*exec.Cmd, devnet.Manifest) {
	t.Helper()
	command := startCommand(t, "devnet", "--nodes", "8", "--data-dir", directory)
	var manifest devnet.Manifest
	waitUntil(ctx, t, "the manifest exists", func() bool {
		encoded, err := os.ReadFile(filepath.Join(directory, "devnet.json"))
		if err != nil {
			return false
		}
		checkNoError(t, json.Unmarshal(encoded, &manifest))
		return manifest.Nodes[0].PID != stalePID
	})
	return command, manifest
}

// isRunning is false for a zombie process, which has no command line.
func isRunning(node devnet.ManifestNode) bool {
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID))
	return err == nil && bytes.Contains(commandLine, []byte(node.ConfigFile))
}

func TestSendSurvivesManualRestartOfItsNode(t *testing.T) {
	ctx := startParallelTest(t)
	devnetCommand, manifest := startDevnet(ctx, t, t.TempDir(), 0)
	sender := manifest.Nodes[0]
	senderClient := client.New(sender.APIURL, sender.APIToken)

	sendCommand := startCommand(t, "send", "--config", sender.ConfigFile, "tip")
	waitUntil(ctx, t, "the tip is pending", func() bool {
		status, err := senderClient.GetStatus(ctx)
		return err == nil && status.PendingCount == 1
	})
	checkNoError(t, syscall.Kill(sender.PID, syscall.SIGKILL))
	waitUntil(ctx, t, "the devnet has reaped the sender", func() bool { return syscall.Kill(sender.PID, 0) != nil })
	nodeCommand := startCommand(t, "node", "--config", sender.ConfigFile)
	checkNoError(t, sendCommand.Wait())
	messages, err := devnet.Node{Client: senderClient}.WaitForMessages(ctx, 1)
	if err != nil || len(messages) != 1 || string(messages[0].Payload) != "tip" {
		t.Errorf("log is %+v with error %v; expected the tip once", messages, err)
	}

	for _, command := range []*exec.Cmd{nodeCommand, devnetCommand} {
		checkNoError(t, command.Process.Signal(syscall.SIGTERM))
		checkNoError(t, command.Wait())
	}
	if slices.ContainsFunc(manifest.Nodes, isRunning) {
		t.Error("a node outlived the devnet")
	}
}

func TestKilledDevnetLeavesNoNodesAndResumes(t *testing.T) {
	ctx := startParallelTest(t)
	directory := t.TempDir()
	command, manifest := startDevnet(ctx, t, directory, 0)
	checkNoError(t, command.Process.Kill())
	waitUntil(ctx, t, "all nodes have exited", func() bool { return !slices.ContainsFunc(manifest.Nodes, isRunning) })

	command, resumed := startDevnet(ctx, t, directory, manifest.Nodes[0].PID)
	for index, node := range resumed.Nodes {
		expected := manifest.Nodes[index]
		expected.PID = node.PID
		if node != expected || !isRunning(node) {
			t.Errorf("resumed node is %+v; expected a running %+v", node, expected)
		}
	}
	checkNoError(t, command.Process.Signal(syscall.SIGINT))
	checkNoError(t, command.Wait())
}
