package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"treecast/client"
	"treecast/internal/host/tuning"
	"treecast/internal/host/wait"
)

const (
	pollInterval  = 100 * time.Millisecond
	statusTimeout = 5 * time.Second
	// stopTimeout is how long nodes get to exit on SIGTERM before they are killed.
	stopTimeout = 10 * time.Second
)

// CommandFunc returns a new, unstarted command that runs node. The Cluster sets
// its output.
type CommandFunc func(node Node) *exec.Cmd

// NewNodeCommandFunc returns a CommandFunc that runs "executable node --config
// FILE".
func NewNodeCommandFunc(executable string) CommandFunc {
	return func(node Node) *exec.Cmd {
		command := exec.Command(executable, "node", "--config", node.ConfigFile)
		// A node selects its processor count itself, but only after the Go runtime has
		// allocated for every core. A directory adds processors when it signs tokens.
		if !node.IsDirectory {
			command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(tuning.ProcessorCount)}, os.Environ()...)
		}
		return command
	}
}

// Cluster runs the processes of a Network. It never restarts a node by itself.
// Its methods are safe for concurrent use.
type Cluster struct {
	*Network
	// HandleExit, if set before the first start, is called from another goroutine
	// after each process exit, whatever the cause.
	HandleExit func(node Node, state *os.ProcessState)

	newCommand CommandFunc
	mutex      sync.Mutex
	processes  []*process // the latest run of each node, or nil
}

// NewCluster returns a Cluster in which no node is running.
func NewCluster(network *Network, newCommand CommandFunc) *Cluster {
	return &Cluster{Network: network, newCommand: newCommand, processes: make([]*process, len(network.Nodes))}
}

// StartAll starts every node, repairs the directories, and waits until each node has been ready.
// The caller must call StopAll even after an error.
func (cluster *Cluster) StartAll(ctx context.Context) error {
	for index := range cluster.Nodes {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		if err := cluster.StartNode(index); err != nil {
			return err
		}
	}
	if err := cluster.waitForAll(ctx, func(client.Status) error { return nil }); err != nil {
		return err
	}
	// A node with an open channel is not ready without an epoch.
	if cluster.Directories != nil {
		if err := cluster.RepairDirectories(ctx); err != nil {
			return fmt.Errorf("appoint the directories: %w", err)
		}
	}
	return cluster.waitForAll(ctx, checkReady)
}

func (cluster *Cluster) waitForAll(ctx context.Context, check func(client.Status) error) error {
	for index := range cluster.Nodes {
		if err := cluster.waitForStatus(ctx, index, cluster.Nodes, check); err != nil {
			return err
		}
	}
	return nil
}

// StartNode starts a node that is not running, and does not wait for it.
func (cluster *Cluster) StartNode(index int) error {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if cluster.processes[index].isRunning() {
		return fmt.Errorf("node %d is already running", index)
	}
	node := cluster.Nodes[index]
	started, err := startProcess(cluster.newCommand(node), node.LogFile, func(exited *process) {
		if cluster.HandleExit != nil {
			cluster.HandleExit(node, exited.command.ProcessState)
		}
	})
	if err != nil {
		return fmt.Errorf("start node %d: %w", index, err)
	}
	cluster.processes[index] = started
	return nil
}

// WaitUntilReady polls a started node until it is ready. If the node exits or ctx
// ends first, the error quotes the end of its log.
func (cluster *Cluster) WaitUntilReady(ctx context.Context, index int) error {
	return cluster.waitForStatus(ctx, index, cluster.Nodes[index:index+1], checkReady)
}

// waitForStatus fails as soon as one of the required nodes has exited.
func (cluster *Cluster) waitForStatus(ctx context.Context, index int, required []Node, check func(client.Status) error) error {
	node := cluster.Nodes[index]
	for {
		statusErr := checkStatus(ctx, node, check)
		if err := cluster.checkRunning(required); err != nil || statusErr == nil {
			return err
		}
		if wait.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("wait for node %d: %w: %w; %s", index, context.Cause(ctx), statusErr, node.ReadLogTail())
		}
	}
}

func checkStatus(ctx context.Context, node Node, check func(client.Status) error) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := node.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	return check(status)
}

func checkReady(status client.Status) error {
	if !status.IsReady {
		return fmt.Errorf("not ready, with warnings %v", status.Warnings)
	}
	return nil
}

func (cluster *Cluster) checkRunning(nodes []Node) error {
	for _, node := range nodes {
		latest := cluster.getProcess(node.Index)
		if latest == nil {
			return fmt.Errorf("node %d has not been started", node.Index)
		}
		if !latest.isRunning() {
			return fmt.Errorf("node %d exited during start-up (%s); %s", node.Index, latest.command.ProcessState, node.ReadLogTail())
		}
	}
	return nil
}

// GetPID returns the process ID of a node, or 0 if it is not running.
func (cluster *Cluster) GetPID(index int) int {
	if latest := cluster.getProcess(index); latest.isRunning() {
		return latest.command.Process.Pid
	}
	return 0
}

// SignalNode sends signal to a running node, for example to pause it.
func (cluster *Cluster) SignalNode(index int, signal os.Signal) error {
	latest := cluster.getProcess(index)
	if !latest.isRunning() {
		return fmt.Errorf("signal node %d: %w", index, os.ErrProcessDone)
	}
	return latest.command.Process.Signal(signal)
}

// KillNode kills a node, if it is running, and waits until it has exited.
func (cluster *Cluster) KillNode(index int) {
	if latest := cluster.getProcess(index); latest != nil {
		latest.kill()
	}
}

// StopAll asks every node to stop, kills those that have not after stopTimeout,
// and returns when all have exited.
func (cluster *Cluster) StopAll() {
	for index := range cluster.Nodes {
		// Windows cannot deliver SIGTERM.
		if err := cluster.SignalNode(index, syscall.SIGTERM); err != nil && !errors.Is(err, os.ErrProcessDone) {
			cluster.KillNode(index)
		}
		_ = cluster.SignalNode(index, os.Interrupt) // A second signal skips the delay of a planned stop.
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	for index := range cluster.Nodes {
		if latest := cluster.getProcess(index); latest != nil {
			select {
			case <-latest.exited:
			case <-ctx.Done():
				latest.kill()
			}
		}
	}
}

func (cluster *Cluster) getProcess(index int) *process {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return cluster.processes[index]
}
