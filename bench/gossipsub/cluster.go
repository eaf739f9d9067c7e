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

	"treecast/internal/lab/cost"
)

const callTimeout = 30 * time.Second

// nodeProcess is a child process that serves a Node.
type nodeProcess struct {
	index   int
	command *exec.Cmd
	client  *rpc.Client
}

// cluster is a GossipSub network with one process per node.
type cluster []*nodeProcess

// startCluster returns the nodes that it started even with an error. The caller must stop them.
func startCluster(nodeCount int, settings Settings) (cluster, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var nodes cluster
	for index := range nodeCount {
		command := exec.Command(executable, "node")
		command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=1", fmt.Sprintf("GOGC=%d", settings.GCPercent)), os.Stderr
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

// sampleEdges returns pairs of a dialer and a listener. Each node samples dialCount others
// uniformly, and two nodes that sample each other share one connection.
func sampleEdges(nodeCount, dialCount int, seed uint64) (edges [][2]int) {
	random := rand.New(rand.NewPCG(seed, 0))
	sampled := make([][]int, nodeCount)
	for index := range sampled {
		for len(sampled[index]) < min(dialCount, nodeCount-1) {
			other := random.IntN(nodeCount)
			if other == index || slices.Contains(sampled[index], other) {
				continue
			}
			if sampled[index] = append(sampled[index], other); !slices.Contains(sampled[other], index) {
				edges = append(edges, [2]int{index, other})
			}
		}
	}
	return edges
}

// connect makes every node join the topic and dial its neighbors.
func (nodes cluster) connect(ctx context.Context, load cost.Load, settings Settings, seed uint64) error {
	addresses := make([]string, len(nodes))
	err := nodes.forEach(func(node *nodeProcess) error {
		return node.call(ctx, "Join", JoinRequest{settings, node.index, load}, &addresses[node.index])
	})
	if err != nil {
		return err
	}
	for _, edge := range sampleEdges(len(nodes), settings.DialCount, seed) {
		if err := nodes[edge[0]].call(ctx, "Connect", addresses[edge[1]], &Empty{}); err != nil {
			return err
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
