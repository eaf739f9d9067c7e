package networktest

import (
	"context"
	"slices"
	"time"

	"treecast/client"
	"treecast/internal/host/wait"
)

const (
	readInterval   = 250 * time.Millisecond
	requestTimeout = 30 * time.Second
)

// fault is a reason for which P1 sets a node no deadline.
type fault int

const (
	faultStopped fault = iota
	faultPaused
	faultFirewall
	faultBandwidth
	faultSystemCalls
	faultFullDisk
	faultOther
)

// nodeRecord is what one node's clients have seen, and what excuses that node.
type nodeRecord struct {
	// MayHaveGaps is set by Group.AllowGaps.
	MayHaveGaps bool

	faults         map[fault]bool
	recoveredAt    time.Time
	hasLimitedDisk bool
	// hasSlowLink: LimitBandwidth has left the node enough for new tips, but not for a long history.
	hasSlowLink     bool
	mayRejectCursor bool
	// logs has a further element after each rejection of the reader's cursor.
	logs          []*readerLog
	unsettledTips Tips
}

// readerLog holds the entries that a reader has got by following one chain of cursors.
type readerLog struct {
	// mayHaveNeedlessGaps: a time gap need not cover a missing tip.
	mayHaveNeedlessGaps bool
	entries             []client.Entry
	deliveryByID        map[string]delivery
	// removedUntil is when the reader last got a gap for entries that the node had stored, and removedCount their total.
	removedUntil time.Time
	removedCount uint64
	// isRestored: the log follows a rejected cursor, so retention may have removed its start before the reader began.
	isRestored bool
}

type delivery struct {
	readAt time.Time
	// healthySince is the end of the node's last fault, or readAt during a fault.
	healthySince time.Time
	hasSlowLink  bool
}

func (node *Node) setFault(kind fault, isActive bool) {
	node.Network.mutex.Lock()
	defer node.Network.mutex.Unlock()
	if isActive {
		node.faults[kind] = true
	} else if node.faults[kind] {
		delete(node.faults, kind)
		node.recoveredAt = time.Now()
	}
}

func (group Group) setFault(kind fault, isActive bool) {
	for _, node := range group {
		node.setFault(kind, isActive)
	}
}

// ExemptFromDeadline is for a fault that the harness cannot see. The node must still deliver every tip in the end.
func (node *Node) ExemptFromDeadline() { node.setFault(faultOther, true) }

// isResponsive is false while the test keeps the node stopped or paused.
func (node *Node) isResponsive() bool {
	node.Network.mutex.Lock()
	defer node.Network.mutex.Unlock()
	return !node.faults[faultStopped] && !node.faults[faultPaused]
}

// startRecording starts a reader that keeps its cursor across restarts, and a client that polls the node's unsettled tips.
func (node *Node) startRecording() {
	network := node.Network
	node.logs = []*readerLog{{deliveryByID: map[string]delivery{}}}
	network.workers.Go(func() {
		for cursor := ""; wait.Sleep(network.ctx, readInterval) == nil; {
			if node.isResponsive() {
				cursor = node.recordEntries(cursor)
			}
		}
	})
	network.workers.Go(func() {
		for wait.Sleep(network.ctx, pollInterval) == nil {
			if node.isResponsive() {
				node.pollTips()
			}
		}
	})
}

func (node *Node) getLog() *readerLog { return node.logs[len(node.logs)-1] }

func (node *Node) recordEntries(cursor string) (nextCursor string) {
	network := node.Network
	ctx, cancel := context.WithTimeout(network.ctx, requestTimeout)
	defer cancel()
	nextCursor, err := node.Client.ReadToEnd(ctx, cursor, node.recordEntry)
	if client.GetErrorCode(err) != client.CodeUnknownCursor {
		return nextCursor
	}
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if !node.mayRejectCursor {
		network.Errorf("%s has rejected the cursor %s, although it has lost no disk", node.Name, cursor)
	}
	node.mayRejectCursor, node.logs = false, append(node.logs, &readerLog{deliveryByID: map[string]delivery{}, isRestored: true})
	return ""
}

func (node *Node) recordEntry(entry client.Entry) error {
	node.Network.mutex.Lock()
	defer node.Network.mutex.Unlock()
	log, now := node.getLog(), time.Now()
	log.entries = append(log.entries, entry)
	switch {
	case entry.Gap == nil && len(node.faults) > 0:
		log.deliveryByID[entry.ID] = delivery{readAt: now, healthySince: now}
	case entry.Gap == nil:
		log.deliveryByID[entry.ID] = delivery{now, node.recoveredAt, node.hasSlowLink}
	case entry.Gap.Kind == client.GapRetention || entry.Gap.Kind == client.GapUnreadable:
		log.removedUntil, log.removedCount = now, log.removedCount+entry.Gap.EntryCount
	}
	return nil
}

// CountMissing returns how many of tips the node's reader has not got.
func (node *Node) CountMissing(tips ...*Tip) (count int) {
	node.Network.mutex.Lock()
	defer node.Network.mutex.Unlock()
	for _, tip := range tips {
		if _, isDelivered := node.getLog().deliveryByID[tip.receipt.ID]; !isDelivered {
			count++
		}
	}
	return count
}

// WaitForTips waits until the node's reader has got tips.
func (node *Node) WaitForTips(timeout time.Duration, tips ...*Tip) {
	node.Network.Helper()
	hasAll := node.Network.Poll(timeout, func() bool { return node.CountMissing(tips...) == 0 })
	node.Network.Check(hasAll, "%s lacks %d of %d tips after %v", node.Name, node.CountMissing(tips...), len(tips), timeout)
}

// WaitForTips waits until each node's reader has got tips.
func (group Group) WaitForTips(timeout time.Duration, tips ...*Tip) {
	group[0].Network.Helper()
	group.ForEach(func(node *Node) { node.WaitForTips(timeout, tips...) })
}

// CountGaps returns the number of gaps of kind that the node's reader has got.
func (node *Node) CountGaps(kind client.GapKind) (count int) {
	node.Network.mutex.Lock()
	defer node.Network.mutex.Unlock()
	for _, entry := range node.getLog().entries {
		if entry.Gap != nil && entry.Gap.Kind == kind {
			count++
		}
	}
	return count
}

// WaitForGap allows gaps at the node, and waits until its reader has got a time gap.
func (node *Node) WaitForGap() {
	node.Network.Helper()
	node.MayHaveGaps = true
	node.Network.WaitUntil(time.Minute, node.Name+" has a time gap", func() bool { return node.CountGaps(client.GapTime) > 0 })
}

// ReadMessages returns the messages that a new reader gets now.
func (node *Node) ReadMessages() []client.Entry {
	node.Network.Helper()
	messages, err := node.WaitForMessages(node.Network.ctx, 0)
	node.Network.CheckNoError(err)
	return messages
}

// IsRetaining reports whether a new reader gets tip.
func (node *Node) IsRetaining(tip *Tip) bool {
	id := tip.GetReceipt().ID
	return slices.ContainsFunc(node.ReadMessages(), func(entry client.Entry) bool { return entry.ID == id })
}

// WaitUntilHistoryAges waits until every tip that the node has counts its age in the history. That starts once the checkpoint that
// declares a tip replicated is replicated too. A step of the clocks before that does not age the tip.
func (node *Node) WaitUntilHistoryAges() {
	node.Network.Helper()
	node.WaitForStatus("every tip is listed", func(status client.Status) bool { return status.Chain.PooledCount == 0 })
	for range 2 {
		height := node.GetStatus().Chain.Height
		node.WaitForStatus("the head is replicated", func(status client.Status) bool { return status.Chain.ReplicatedHeight >= height })
	}
}

// WaitForRemoval waits until each node has delivered tip, and its retention has removed it.
func (group Group) WaitForRemoval(tip *Tip) {
	group[0].Network.Helper()
	group.WaitForTips(SetupTimeout, tip)
	for _, node := range group {
		node.Network.WaitUntil(4*time.Minute, node.Name+" has removed a tip", func() bool { return !node.IsRetaining(tip) })
	}
}

// AllowNeedlessGaps is AllowGaps for a schedule in which the nodes cannot know that they lack nothing.
func (group Group) AllowNeedlessGaps() {
	group.AllowGaps()
	for _, node := range group {
		node.Network.mutex.Lock()
		node.getLog().mayHaveNeedlessGaps = true
		node.Network.mutex.Unlock()
	}
}
