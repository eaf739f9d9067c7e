package networktest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"treecast/client"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
)

// firstGroupID is the group ID of a scenario's first node. The firewall tells the nodes' sockets apart by it.
const firstGroupID = 40000

// Node is a user with a home directory and one long-running command.
type Node struct {
	devnet.Node
	Network    *Network
	Name, Home string
	// Port is the TCP and UDP port for peers.
	Port int
	// Program and Service are the name and the arguments of the long-running command.
	Program string
	Service []string
	// Wrapper precedes each command line, for example to enter another network namespace.
	Wrapper []string

	groupID     int
	clockOffset time.Duration
	command     *exec.Cmd
	exited      chan struct{}
	tracer      *exec.Cmd
	nodeRecord
}

func (network *Network) newNode(name, home string, service ...string) *Node {
	node := &Node{Network: network, Name: name, Home: home, Program: network.Program, Service: service, groupID: firstGroupID + network.nodeCount}
	node.LogFile, node.faults = filepath.Join(home, "log"), map[fault]bool{faultStopped: true}
	if network.nodeCount++; network.isIsolated {
		node.markConnections()
	}
	network.Cleanup(func() {
		if network.Failed() {
			network.Log(name, node.describeStatus(), node.ReadLogTail())
		}
		node.Kill()
	})
	return node
}

// NewCommand returns an unstarted treecast command of this user.
func (node *Node) NewCommand(arguments ...string) *exec.Cmd {
	node.Network.AllowPayloads(arguments...)
	return node.newProcess(append([]string{node.Program}, arguments...))
}

func (node *Node) newProcess(commandLine []string) *exec.Cmd {
	commandLine = slices.Concat(node.Wrapper, commandLine)
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Dir, command.SysProcAttr = node.Home, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = []string{"HOME=" + node.Home, "GOMAXPROCS=1"}
	if node.Network.isIsolated {
		command.Env = append(command.Env, "PATH="+os.Getenv("PATH"), clockVariable+"="+node.clockOffset.String())
		command.SysProcAttr.Credential = &syscall.Credential{Gid: uint32(node.groupID)}
	}
	return command
}

// TryRun returns the standard output of a treecast command, and an error that holds its standard error.
func (node *Node) TryRun(arguments ...string) (string, error) {
	output, err := node.NewCommand(arguments...).Output()
	if exitErr, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s ran %q: %w: %s", node.Name, arguments, err, exitErr.Stderr)
	}
	return string(output), err
}

// Run is TryRun for a command that must succeed.
func (node *Node) Run(arguments ...string) string {
	node.Network.Helper()
	output, err := node.TryRun(arguments...)
	node.Network.CheckNoError(err)
	return output
}

// CheckRefusal checks that a command fails with expected in its message.
func (node *Node) CheckRefusal(expected string, arguments ...string) {
	node.Network.Helper()
	_, err := node.TryRun(arguments...)
	node.Network.Check(err != nil && strings.Contains(err.Error(), expected), "the error of %q is %v; expected %q", arguments, err, expected)
}

// WaitForOutput repeats a command until it prints expected.
func (node *Node) WaitForOutput(expected string, arguments ...string) {
	node.Network.Helper()
	node.Network.WaitUntil(hangTimeout, fmt.Sprintf("%q of %s prints %q", arguments, node.Name, expected), func() bool {
		time.Sleep(200 * time.Millisecond)
		output, _ := node.TryRun(arguments...)
		return strings.Contains(output, expected)
	})
}

// Launch starts the long-running command, under the command wrapper if there is one, and does not wait.
func (node *Node) Launch(wrapper ...string) {
	node.Network.Helper()
	node.Network.Check(!node.IsRunning(), "%s is already running", node.Name)
	logFile, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	node.Network.CheckNoError(err)
	defer logFile.Close()
	command, exited := node.newProcess(slices.Concat(wrapper, []string{node.Program}, node.Service)), make(chan struct{})
	command.Stderr = logFile
	node.Network.CheckNoError(command.Start())
	node.command, node.exited = command, exited
	node.setFault(faultStopped, false)
	go func() {
		_ = command.Wait() // command.ProcessState holds the result.
		close(exited)
	}()
}

// Start launches the node and waits until it is ready and has caught up.
func (node *Node) Start() {
	node.Network.Helper()
	node.Launch()
	node.WaitUntilReady(SetupTimeout)
}

// Restart is Stop and Start.
func (node *Node) Restart() {
	node.Network.Helper()
	node.Stop()
	node.Start()
}

// Upgrade stops a running node, and launches it with the present program.
func (node *Node) Upgrade() {
	node.Network.Helper()
	if node.IsRunning() {
		node.Stop()
	}
	node.Program = PresentProgram
	node.Launch()
}

// IsRunning reports whether the process exists, paused or not.
func (node *Node) IsRunning() bool {
	select {
	case <-node.exited:
		return false
	default:
		return node.command != nil
	}
}

// Terminate sends signal to a running node, and returns its exit code.
func (node *Node) Terminate(signal syscall.Signal) int {
	node.Network.Helper()
	node.setFault(faultStopped, true)
	_ = node.command.Process.Signal(signal) // It fails only if the process has exited.
	if signal == syscall.SIGKILL && node.tracer != nil {
		_ = node.tracer.Process.Kill() // A traced process exits only when its tracer lets it, and strace cannot detach from a zombie.
	}
	return node.WaitForExit()
}

// WaitForExit returns the exit code.
func (node *Node) WaitForExit() int {
	node.Network.Helper()
	select {
	case <-node.exited:
	case <-time.After(SetupTimeout):
		node.Network.Fatalf("%s still runs after %v", node.Name, SetupTimeout)
	}
	node.StopInjection()
	node.setFault(faultPaused, false)
	return node.command.ProcessState.ExitCode()
}

// Stop ends the node as systemd does, and expects a clean exit.
func (node *Node) Stop() {
	node.Network.Helper()
	exitCode := node.Terminate(syscall.SIGTERM)
	node.Network.Check(exitCode == 0, "%s exited with %d; expected 0", node.Name, exitCode)
}

// Kill ends the node with SIGKILL if it is running.
func (node *Node) Kill() {
	if node.command != nil {
		node.Terminate(syscall.SIGKILL)
	}
}

// Pause sends SIGSTOP.
func (node *Node) Pause() {
	node.setFault(faultPaused, true)
	node.Network.CheckNoError(node.command.Process.Signal(syscall.SIGSTOP))
	node.Network.WaitUntil(SetupTimeout, node.Name+" is paused", func() bool { return node.countThreads(`State:\t[^Tt]`) == 0 })
}

// Resume sends SIGCONT.
func (node *Node) Resume() {
	node.Network.CheckNoError(node.command.Process.Signal(syscall.SIGCONT))
	node.setFault(faultPaused, false)
}

// EditConfig changes the configuration for the next start.
func (node *Node) EditConfig(edit func(*config.Node)) {
	settings, err := config.Read(node.ConfigFile)
	node.Network.CheckNoError(err)
	edit(&settings)
	node.Network.CheckNoError(config.Save(node.ConfigFile, settings))
}

// GetStatus returns the zero Status if the node does not answer.
func (node *Node) GetStatus() client.Status {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	status, _ := node.Client.GetStatus(ctx)
	return status
}

func (node *Node) describeStatus() string {
	if !node.IsRunning() || node.Client == nil {
		return "is not running"
	}
	status, codes := node.GetStatus(), []string{}
	for _, warning := range status.Warnings {
		codes = append(codes, warning.Code)
	}
	return fmt.Sprintf("has ready=%t, %d pending tips, warnings %v and chain %+v", status.IsReady, status.PendingCount, codes, status.Chain)
}

// HasWarning reports whether the status has the warning code.
func (node *Node) HasWarning(code string) bool {
	_, exists := node.GetStatus().FindWarning(code)
	return exists
}

// WaitForWarning waits until the status has the warning code.
func (node *Node) WaitForWarning(timeout time.Duration, code string) {
	node.Network.Helper()
	node.Network.WaitUntil(timeout, node.Name+" warns with "+code, func() bool { return node.HasWarning(code) })
}

// WaitForStatus waits until the node answers with a status that meets condition.
func (node *Node) WaitForStatus(description string, condition func(client.Status) bool) {
	node.Network.Helper()
	node.Network.WaitUntil(hangTimeout, node.Name+": "+description, func() bool {
		status, err := node.Client.GetStatus(node.Network.ctx)
		return err == nil && condition(status)
	})
}

// WaitForAPI waits until the node answers.
func (node *Node) WaitForAPI() {
	node.Network.Helper()
	node.WaitForStatus("it answers", func(client.Status) bool { return true })
}

// WaitUntilReady waits until the node takes submissions and has caught up.
func (node *Node) WaitUntilReady(timeout time.Duration) {
	node.Network.Helper()
	node.Network.WaitUntil(timeout, node.Name+" is ready", func() bool {
		node.Network.Check(node.IsRunning(), "%s has exited", node.Name)
		status := node.GetStatus()
		return status.IsReady && !status.IsCatchingUp
	})
}
