package availability

import (
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// SetRoster changes the keys with which bitmaps are verified.
func (tracker *Tracker) SetRoster(members *roster.Roster) {
	tracker.Roster = members
	tracker.discardUnverifiable()
}

// FollowChain takes the newest epoch, and header. Call it before each Tick.
func (tracker *Tracker) FollowChain(now clock.Instant, epoch *chain.Epoch, head *chain.Header) {
	if epoch != tracker.Epoch {
		tracker.Epoch = epoch
		tracker.discardUnverifiable()
	}
	previous, _ := tracker.GetMonitor()
	tracker.head = head
	if monitor, _ := tracker.GetMonitor(); monitor != previous || tracker.isUnready || now.Network.Sub(tracker.runningAt) > maxTickInterval {
		tracker.monitorExcusedAt = now.Local
	}
}

// GetMonitor returns the directory that gets this node's reports, and whose orders it follows.
// Before the first checkpoint, that is the roster's directory. A roster without one has no monitor.
func (tracker *Tracker) GetMonitor() (monitor roster.Index, exists bool) {
	monitor, exists = tracker.Roster.Directory()
	if exists && tracker.head != nil && tracker.head.Epoch > 0 {
		monitor = tracker.head.Monitor
		_, exists = tracker.Roster.RelayRank(monitor)
	}
	return monitor, exists
}

// IsFaultyMonitor reports whether a directory cannot sign a usable bitmap, or
// is the monitor and has let the last one become outdated.
func (tracker *Tracker) IsFaultyMonitor(now clock.Instant, member roster.Index) bool {
	monitor, exists := tracker.GetMonitor()
	return !tracker.IsDirectory(member) ||
		exists && member == monitor && now.Local.Sub(tracker.monitorExcusedAt) > currentSeconds*time.Second &&
			!tracker.GetNewest(now.Network).IsCurrent(now.Network)
}

// IsSigningBitmaps reports whether member has signed the newest bitmap, and its next one is not overdue.
func (tracker *Tracker) IsSigningBitmaps(now clock.Instant, member roster.Index) bool {
	newest := tracker.GetNewest(now.Network)
	return newest != nil && newest.Signer() == member && newest.Serial()+overdueSeconds > getSecond(now.Network)
}

// discardUnverifiable discards what a revoked or replaced key has issued. A node that starts later could not verify those
// bitmaps, and would sample from other pools. It sends the others again, because a neighbor may have dropped them as superseded.
func (tracker *Tracker) discardUnverifiable() {
	tracker.keyChangeCount++
	// The countersigner differs between nodes, so discarding by it would divide them.
	tracker.held = slices.DeleteFunc(tracker.held, func(held heldBitmap) bool { return tracker.verifyMonitor(held.Bitmap) != nil })
	for index := range tracker.held {
		tracker.addedCount++
		tracker.held[index].number = tracker.addedCount
	}
}
