package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/appointment"
	"treecast/internal/core/follower"
	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
	"treecast/internal/host/devnet"
)

// loadInterval is the time between the tips of one sender of a loadedCluster.
const loadInterval = 300 * time.Millisecond

// loadedCluster is a network whose last four nodes send single tips and a channel each.
type loadedCluster struct {
	*devnet.Cluster
	t        *testing.T
	ctx      context.Context
	stopLoad context.CancelFunc
	workers  sync.WaitGroup

	mutex  sync.Mutex
	stored payloadSet
	// firstIDs are those of the stored tips with sequence 1.
	firstIDs []string
	// acceptances are in the order of acceptedAt.
	acceptances []acceptance
}

type acceptance struct{ submittedAt, acceptedAt time.Time }

func startLoadedCluster(t *testing.T, nodeCount int) *loadedCluster {
	ctx := startParallelTest(t)
	ctx, cancel := context.WithCancel(ctx)
	loadCtx, stopLoad := context.WithCancel(ctx)
	cluster := &loadedCluster{Cluster: startCluster(ctx, t, nodeCount), t: t, ctx: ctx, stopLoad: stopLoad, stored: payloadSet{}}
	t.Cleanup(func() {
		cancel()
		cluster.workers.Wait()
	})
	for _, sender := range cluster.Nodes[nodeCount-4:] {
		cluster.workers.Go(func() {
			for tipIndex := 0; loadCtx.Err() == nil; tipIndex++ {
				cluster.sendTip(sender, tipIndex)
				time.Sleep(loadInterval)
			}
		})
	}
	cluster.waitForAcceptance()
	return cluster
}

func (cluster *loadedCluster) sendTip(sender devnet.Node, tipIndex int) {
	submission, submittedAt := newTip("", fmt.Sprintf("tip %d of node %d", tipIndex, sender.Index)), time.Now()
	if tipIndex%2 == 0 {
		submission.Channel, submission.IsUnlimited = "load", true
	}
	receipt, err := submitUntilAdmitted(cluster.ctx, sender, submission, 0)
	if err != nil {
		cluster.reportFailure("%s was not stored: %v", submission.Payload, err)
		return
	}
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if cluster.stored[receipt.ID] = string(submission.Payload); receipt.Sequence == 1 {
		cluster.firstIDs = append(cluster.firstIDs, receipt.ID)
	}
	cluster.workers.Go(func() {
		if final, err := sender.Client.WaitUntilFinal(cluster.ctx, receipt); err != nil || final.State != client.StateAccepted {
			cluster.reportFailure("%s is %q with error %v; expected accepted", submission.Payload, final.State, err)
			return
		}
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		cluster.acceptances = append(cluster.acceptances, acceptance{submittedAt, time.Now()})
	})
}

// reportFailure omits the many errors that follow from the first.
func (cluster *loadedCluster) reportFailure(format string, arguments ...any) {
	if !cluster.t.Failed() {
		cluster.t.Errorf(format, arguments...)
	}
}

func (cluster *loadedCluster) getProgress() (payloadSet, []acceptance) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return maps.Clone(cluster.stored), slices.Clone(cluster.acceptances)
}

func (cluster *loadedCluster) hasSingleTips(node devnet.Node) bool {
	messages, err := node.WaitForMessages(cluster.ctx, 1)
	checkNoError(cluster.t, err)
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return !slices.ContainsFunc(cluster.firstIDs, func(id string) bool {
		return !slices.ContainsFunc(messages, func(entry client.Entry) bool { return entry.ID == id })
	})
}

func (cluster *loadedCluster) hasAcceptedTipFrom(start time.Time) bool {
	_, acceptances := cluster.getProgress()
	return slices.ContainsFunc(acceptances, func(tip acceptance) bool { return tip.submittedAt.After(start) })
}

func (cluster *loadedCluster) waitForAcceptance() {
	cluster.t.Helper()
	start := time.Now()
	waitUntil(cluster.ctx, cluster.t, "a new tip is accepted", func() bool { return cluster.hasAcceptedTipFrom(start) })
}

// applyFault checks that a tip is accepted after fault, and logs the longest time without an acceptance until then.
func (cluster *loadedCluster) applyFault(name string, fault func()) {
	cluster.t.Helper()
	_, earlier := cluster.getProgress()
	fault()
	cluster.waitForAcceptance()
	var longest time.Duration
	_, acceptances := cluster.getProgress()
	for index := len(earlier); index < len(acceptances); index++ {
		longest = max(longest, acceptances[index].acceptedAt.Sub(acceptances[index-1].acceptedAt))
	}
	cluster.t.Logf("%s: acceptance paused for %.2f s", name, longest.Seconds())
}

// checkNothingIsLost waits until every stored tip is accepted, and checks each node's deliveries.
func (cluster *loadedCluster) checkNothingIsLost(nodes []devnet.Node) {
	cluster.t.Helper()
	cluster.stopLoad()
	cluster.workers.Wait()
	cluster.stored.checkDeliveries(cluster.ctx, cluster.t, nodes)
}

// waitUntilAllSign returns the leader and the monitor once every directory is live.
func (cluster *loadedCluster) waitUntilAllSign() (leader, monitor int) {
	cluster.t.Helper()
	var directories []appointment.DirectoryStatus
	defer func() {
		if cluster.ctx.Err() != nil {
			cluster.t.Logf("the directories are %+v", directories)
		}
	}()
	waitUntil(cluster.ctx, cluster.t, "all directories are live, and one leads", func() bool {
		survey, err := cluster.SurveyDirectories(context.Background())
		checkNoError(cluster.t, err)
		leader, monitor, directories = -1, int(survey.Head.Monitor), survey.ListDirectories()
		for _, directory := range directories {
			if directory.State != appointment.StateLive {
				return false
			} else if directory.IsLeader {
				leader = int(directory.Member)
			}
		}
		return leader >= 0
	})
	return leader, monitor
}

func (cluster *loadedCluster) startNodes(indexes ...int) {
	for _, index := range indexes {
		checkNoError(cluster.t, cluster.StartNode(index))
	}
	for _, index := range indexes {
		checkNoError(cluster.t, cluster.WaitUntilReady(cluster.ctx, index))
	}
}

func (cluster *loadedCluster) killNodes(indexes ...int) {
	for _, index := range indexes {
		cluster.KillNode(index)
	}
}

func (cluster *loadedCluster) checkEpoch(expectedNumber uint32, expectedSource chain.IndexSource) {
	cluster.t.Helper()
	survey, err := cluster.SurveyDirectories(cluster.ctx)
	checkNoError(cluster.t, err)
	if survey.Epoch.Number() != expectedNumber || survey.Epoch.IndexSource != expectedSource {
		cluster.t.Fatalf("the epoch is %+v; expected number %d with index source %d", survey.Epoch, expectedNumber, expectedSource)
	}
}

func TestDirectoryThatIsKilledOrPausedLosesNothing(t *testing.T) {
	cluster := startLoadedCluster(t, 10)
	for _, role := range []string{"monitor", "leader"} {
		findTarget := func() int {
			leader, monitor := cluster.waitUntilAllSign()
			return map[string]int{"leader": leader, "monitor": monitor}[role]
		}
		target := findTarget()
		cluster.applyFault("kill the "+role, func() { cluster.KillNode(target) })
		cluster.startNodes(target)
		target = findTarget()
		cluster.applyFault("pause the "+role, func() { checkNoError(t, cluster.SignalNode(target, syscall.SIGSTOP)) })
		cluster.applyFault("resume the "+role, func() { checkNoError(t, cluster.SignalNode(target, syscall.SIGCONT)) })
	}
	cluster.checkEpoch(1, chain.IndexInherited)
	cluster.checkNothingIsLost(cluster.Nodes)
}

func TestDirectoryThatIsRolledBackOrErasedLosesNothing(t *testing.T) {
	cluster := startLoadedCluster(t, 10)
	snapshots := map[int]string{}
	for index := range cluster.Directories {
		snapshots[index] = t.TempDir()
		pauseNode(cluster.ctx, t, cluster.Cluster, index)
		checkNoError(t, errors.Join(os.CopyFS(snapshots[index], os.DirFS(cluster.Nodes[index].Config.DataDir)), cluster.SignalNode(index, syscall.SIGCONT)))
	}
	cluster.waitForAcceptance()

	leader, _ := cluster.waitUntilAllSign()
	cluster.applyFault("roll the leader back", func() {
		cluster.KillNode(leader)
		dataDirectory := cluster.Nodes[leader].Config.DataDir
		checkNoError(t, errors.Join(os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(snapshots[leader]))))
		cluster.startNodes(leader)
	})
	checkNoError(t, cluster.RepairDirectories(cluster.ctx))

	_, monitor := cluster.waitUntilAllSign()
	cluster.applyFault("erase the monitor", func() {
		cluster.KillNode(monitor)
		checkNoError(t, os.RemoveAll(cluster.Nodes[monitor].Config.DataDir))
		cluster.startNodes(monitor)
	})
	cluster.applyFault("appoint it again", func() { checkNoError(t, cluster.RepairDirectories(cluster.ctx)) })
	cluster.waitUntilAllSign()
	// The quorum now needs the directory that was erased.
	other := (monitor + 1) % len(cluster.Directories)
	cluster.applyFault("kill another", func() { cluster.KillNode(other) })
	cluster.startNodes(other)
	cluster.checkNothingIsLost(cluster.Nodes)
}

func TestTwoOfSixDirectoriesAreKilledAndReplaced(t *testing.T) {
	cluster := startLoadedCluster(t, 16)
	leader, second := cluster.waitUntilAllSign()
	if second == leader {
		second = (leader + 1) % len(cluster.Directories)
	}
	cluster.applyFault("kill two of six", func() { cluster.killNodes(leader, second) })
	next := slices.Clone(cluster.Directories)
	next[leader], next[second] = 6, 7
	cluster.applyFault("replace both", func() { checkNoError(t, cluster.AppointDirectories(cluster.ctx, next)) })
	// The retired directories return with their keys, and have missed the epoch.
	cluster.startNodes(leader, second)
	cluster.applyFault("replace all", func() { checkNoError(t, cluster.AppointDirectories(cluster.ctx, []roster.Index{8, 9, 10, 11})) })
	cluster.checkEpoch(3, chain.IndexInherited)
	cluster.checkNothingIsLost(cluster.Nodes)
}

func TestSingleTipsAreDeliveredButPendingWithoutDirectories(t *testing.T) {
	cluster := startLoadedCluster(t, 14)
	cluster.killNodes(0, 1, 2, 3)
	killedAt := time.Now()
	time.Sleep(follower.EffectDelay) // A tip that has left before the kill has its receipt by then.
	listable, _ := cluster.getProgress()
	time.Sleep(follower.StaleTimeout - follower.EffectDelay)
	cluster.stopLoad()
	time.Sleep(follower.EffectDelay)
	for _, node := range cluster.Nodes[4:] {
		waitUntil(cluster.ctx, t, fmt.Sprintf("node %d has every single tip", node.Index), func() bool { return cluster.hasSingleTips(node) })
	}
	for _, node := range cluster.Nodes[4:] {
		messages, err := node.WaitForMessages(cluster.ctx, 1)
		checkNoError(t, err)
		if slices.ContainsFunc(messages, func(entry client.Entry) bool { return entry.Sequence > 1 && listable[entry.ID] == "" }) {
			t.Fatalf("node %d has delivered a successor that was stored without directories", node.Index)
		}
	}
	if cluster.hasAcceptedTipFrom(killedAt) {
		t.Fatal("a tip was accepted without directories")
	}
	returnedAt := time.Now()
	cluster.startNodes(0, 1, 2, 3)
	cluster.workers.Wait()
	t.Logf("all tips were accepted %.1f s after the return", time.Since(returnedAt).Seconds())
	if !cluster.hasAcceptedTipFrom(killedAt) {
		t.Error("no tip from the outage was accepted")
	}
	cluster.checkNothingIsLost(cluster.Nodes)
}

func TestNetworkRecoversFromTheLossOfAllDirectories(t *testing.T) {
	cluster := startLoadedCluster(t, 14)
	cluster.applyFault("lose all for 3 s", func() {
		cluster.killNodes(0, 1, 2, 3)
		time.Sleep(3 * time.Second)
		checkNoError(t, cluster.AppointDirectories(cluster.ctx, []roster.Index{4, 5, 6, 7}))
	})
	cluster.checkEpoch(2, chain.IndexFromFloor)
	// The old set was only cut off, and may sign again before it learns the epoch.
	cluster.applyFault("the old set returns", func() { cluster.startNodes(0, 1, 2, 3) })
	cluster.checkNothingIsLost(cluster.Nodes)
}

func TestDevnetResumesAfterItsDirectoriesWereErased(t *testing.T) {
	ctx := startParallelTest(t)
	directory, expected := t.TempDir(), payloadSet{}
	listNodes := func(manifest devnet.Manifest) (nodes []devnet.Node) {
		for _, node := range manifest.Nodes {
			if nodes = append(nodes, devnet.Node{Index: node.Index, Client: client.New(node.APIURL, node.APIToken)}); node.IsDirectory != (node.Index < 4) {
				t.Errorf("is_directory of node %d is %t; expected it for the first 4", node.Index, node.IsDirectory)
			}
		}
		return nodes
	}
	command, manifest := startDevnet(ctx, t, directory, 0)
	expected.broadcastTips(ctx, t, listNodes(manifest)[7], newTip("story", "before"))
	checkNoError(t, errors.Join(command.Process.Signal(syscall.SIGINT), command.Wait()))
	for _, node := range manifest.Nodes[:4] {
		checkNoError(t, os.RemoveAll(node.DataDir))
	}
	command, manifest = startDevnet(ctx, t, directory, manifest.Nodes[0].PID)
	expected.broadcastTips(ctx, t, listNodes(manifest)[7], newTip("story", "after"))
	expected.checkDeliveries(ctx, t, listNodes(manifest))
	checkNoError(t, errors.Join(command.Process.Signal(syscall.SIGINT), command.Wait()))
}
