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
	tracker.discardExpired(now.Network)
	previous, _ := tracker.GetMonitor()
	tracker.head = head
	if monitor, _ := tracker.GetMonitor(); monitor != previous || tracker.isUnready || tracker.wasPaused(now.Network) {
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

// IsFaultyMonitor reports whether a directory cannot sign a usable bitmap, is the last one whose
// bitmaps were often late, or is the monitor and has let the last one become outdated.
func (tracker *Tracker) IsFaultyMonitor(now clock.Instant, member roster.Index) bool {
	monitor, exists := tracker.GetMonitor()
	return !tracker.isDirectory(member) || tracker.hasConflictOf(member) || tracker.lateMonitor != nil && *tracker.lateMonitor == member ||
		exists && member == monitor && now.Local.Sub(tracker.monitorExcusedAt) > currentSeconds*time.Second &&
			!tracker.GetNewest(now.Network).IsCurrent(now.Network)
}

// IsSigningBitmaps reports whether member has signed the newest bitmap, and its next one is not overdue.
func (tracker *Tracker) IsSigningBitmaps(now clock.Instant, member roster.Index) bool {
	newest := tracker.GetNewest(now.Network)
	return newest != nil && newest.Signer() == member && newest.Serial()+overdueSeconds > getSecond(now.Network)
}

func hasMember(term chain.Term, member roster.Index) bool {
	return slices.ContainsFunc(term.Directories, func(directory chain.Directory) bool { return directory.Member == member })
}

// isDirectory includes the earlier directories whose keys the epoch still has, so that their last bitmap outlasts their term.
func (tracker *Tracker) isDirectory(member roster.Index) bool {
	_, hasBitmaps := tracker.Roster.Directory()
	_, isRelay := tracker.Roster.RelayRank(member)
	return hasBitmaps && isRelay && tracker.Epoch != nil &&
		slices.ContainsFunc(tracker.Epoch.Terms, func(term chain.Term) bool { return hasMember(term, member) })
}

// discardUnverifiable discards what a revoked or replaced key has signed. A node that starts
// later could not verify those bitmaps, and would sample from other pools.
func (tracker *Tracker) discardUnverifiable() {
	tracker.keyChangeCount++
	tracker.conflicts = slices.DeleteFunc(tracker.conflicts, func(held conflict) bool { return tracker.verifyCertificate(&held.first) != nil })
	tracker.discardBitmaps(func(held heldBitmap) bool { return tracker.VerifyBitmap(held.Bitmap) != nil })
}

// discardExpired handles a bitmap that expires before one that it outranks. Only a corrupt monitor
// signs such a pair, and only some nodes may still hold the second.
func (tracker *Tracker) discardExpired(now clock.Network) {
	hasExpired := func(held heldBitmap) bool { return isExpired(now, held.Serial()) }
	firstAlive := slices.IndexFunc(tracker.held, func(held heldBitmap) bool { return !hasExpired(held) })
	if firstAlive >= 0 && slices.ContainsFunc(tracker.held[firstAlive:], hasExpired) {
		tracker.discardBitmaps(hasExpired)
		tracker.incompleteUntil = now
	}
}

// discardBitmaps sends the remaining bitmaps again, because a neighbor may have dropped them as superseded.
func (tracker *Tracker) discardBitmaps(isInvalid func(heldBitmap) bool) {
	previousCount := len(tracker.held)
	if tracker.held = slices.DeleteFunc(tracker.held, isInvalid); len(tracker.held) < previousCount {
		tracker.lateArrivals = 0
	}
	for index := range tracker.held {
		tracker.addedCount++
		tracker.held[index].number = tracker.addedCount
	}
}
