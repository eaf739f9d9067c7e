package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// outboundLinkCount equals that of a Treecast node.
	outboundLinkCount = 8
	callTimeout       = 30 * time.Second
)

// gossipSubSettings are the choices that a scenario does not make.
type gossipSubSettings struct {
	sendsIDontWant bool
	// environment has NAME=VALUE entries for each node's Go runtime.
	environment []string
}

// nodeProcess is a child process that serves a Node.
type nodeProcess struct {
	index   int
	command *exec.Cmd
	client  *rpc.Client
}

// cluster is a GossipSub network with one process per node.
type cluster []*nodeProcess

// startCluster returns the nodes that it started even with an error. The caller must stop them.
func startCluster(nodeCount int, settings gossipSubSettings) (cluster, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var nodes cluster
	for index := range nodeCount {
		command := exec.Command(executable, "node", fmt.Sprintf("--idontwant=%t", settings.sendsIDontWant))
		command.Env, command.Stderr = append(os.Environ(), settings.environment...), os.Stderr
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		if err := errors.Join(inputErr, outputErr); err != nil {
			return nodes, err
		}
		if err := command.Start(); err != nil {
			return nodes, fmt.Errorf("start node %d: %w", index, err)
		}
		nodes = append(nodes, &nodeProcess{index, command, rpc.NewClient(pipePair{output, input})})
	}
	return nodes, nil
}

func (nodes cluster) stop() {
	for _, node := range nodes {
		_ = node.command.Process.Kill() // It fails only if the process has exited.
	}
	for _, node := range nodes {
		_ = node.command.Wait() // It reports the kill, and closes the pipes.
	}
}

// connect makes each node dial outboundLinkCount uniformly sampled others. Two
// nodes that sample each other share one connection.
func (nodes cluster) connect(ctx context.Context, seed uint64) error {
	addresses := make([]string, len(nodes))
	err := nodes.forEach(func(node *nodeProcess) error {
		return node.call(ctx, "GetAddress", Empty{}, &addresses[node.index])
	})
	if err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for _, node := range nodes {
		others := slices.DeleteFunc(random.Perm(len(nodes)), func(index int) bool { return index == node.index })
		for _, other := range others[:min(outboundLinkCount, len(others))] {
			if err := node.call(ctx, "Connect", addresses[other], &Empty{}); err != nil {
				return err
			}
		}
	}
	return nil
}

// forEach calls visit for all nodes concurrently, and returns the first error.
func (nodes cluster) forEach(visit func(*nodeProcess) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return visit(node) })
	}
	return group.Wait()
}

// call invokes a method of Node. After an error, reply must not be read.
func (node *nodeProcess) call(ctx context.Context, method string, argument, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// Client.Go would block outside the timeout while the pipe is full.
	result := make(chan error, 1)
	go func() { result <- node.client.Call("Node."+method, argument, reply) }()
	var err error
	select {
	case err = <-result:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("node %d: %s: %w", node.index, method, err)
	}
	return nil
}
