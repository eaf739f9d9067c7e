package networktest

import (
	"slices"
	"sync"
	"time"

	"treecast/internal/host/config"
)

// Group is a list of nodes. A method with the name of one of Node calls that on all of them concurrently.
type Group []*Node

// ForEach calls action for all nodes concurrently, and ends the test if one call has failed.
func (group Group) ForEach(action func(*Node)) {
	var running sync.WaitGroup
	for _, node := range group {
		running.Go(func() { action(node) })
	}
	if running.Wait(); len(group) > 0 {
		group[0].Network.Helper()
		group[0].Network.Check(!group[0].Network.Failed(), "a step on %d nodes has failed", len(group))
	}
}

// Filter returns the nodes that meet condition.
func (group Group) Filter(condition func(*Node) bool) Group {
	return slices.DeleteFunc(slices.Clone(group), func(node *Node) bool { return !condition(node) })
}

// Exclude returns the group without excluded.
func (group Group) Exclude(excluded ...*Node) Group {
	return group.Filter(func(node *Node) bool { return !slices.Contains(excluded, node) })
}

// Launch starts the nodes and does not wait.
func (group Group) Launch() { group.ForEach(func(node *Node) { node.Launch() }) }

// Start starts the nodes and waits until they are ready.
func (group Group) Start() { group.ForEach((*Node).Start) }

// Stop ends the nodes cleanly.
func (group Group) Stop() { group.ForEach((*Node).Stop) }

// Kill ends the nodes with SIGKILL.
func (group Group) Kill() { group.ForEach((*Node).Kill) }

// Pause sends SIGSTOP.
func (group Group) Pause() { group.ForEach((*Node).Pause) }

// Resume sends SIGCONT.
func (group Group) Resume() { group.ForEach((*Node).Resume) }

// Restart stops the running nodes, and then starts all.
func (group Group) Restart() {
	group.Filter((*Node).IsRunning).Stop()
	group.Start()
}

// WaitUntilReady waits until each node takes submissions and has caught up.
func (group Group) WaitUntilReady(timeout time.Duration) {
	group.ForEach(func(node *Node) { node.WaitUntilReady(timeout) })
}

// RestartWithRetention is Restart with another retention_age, and the default retention_size.
func (group Group) RestartWithRetention(age time.Duration) {
	for _, node := range group {
		node.EditConfig(func(settings *config.Node) {
			settings.RetentionAge, settings.RetentionBytes = age, config.NewDefaultNode().RetentionBytes
		})
	}
	group.Restart()
}

// AllowGaps lets the nodes miss tips, if a gap covers each of those and each time gap covers one.
func (group Group) AllowGaps() {
	for _, node := range group {
		node.MayHaveGaps = true
	}
}
