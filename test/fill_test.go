package test

import (
	"context"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/host/devnet"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
)

// fillLog lets fill append to the log of a node that is not running, and passes it
// the current time.
func fillLog(t testing.TB, network *devnet.Network, index int, fill func(log inbox.Log, now clock.Network)) {
	opened, err := store.Open(network.Nodes[index].Config.DataDir, inboxlog.Options{Network: network.Roster.NetworkID()})
	checkNoError(t, err)
	fill(opened.Log(), clock.Network(time.Now().UnixNano()))
	checkNoError(t, opened.Close())
}

// startWithoutPeers starts one node, and waits until its API answers.
func startWithoutPeers(ctx context.Context, t testing.TB, cluster *devnet.Cluster, index int) devnet.Node {
	checkNoError(t, cluster.StartNode(index))
	node := cluster.Nodes[index]
	waitUntil(ctx, t, "the API answers", func() bool {
		_, err := node.Client.GetStatus(ctx)
		return err == nil
	})
	return node
}
