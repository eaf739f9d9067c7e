package outbox

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
)

// checkpointInterval bounds how often Snapshot.CurrentUntil alone causes a write, and so
// the part of the log that a start has to search again.
const checkpointInterval = 10 * time.Second

// outageCheckpointInterval applies while a channel can be charged for an outage, which a crash overstates by this much at most.
const outageCheckpointInterval = 3 * time.Second

// checkpoint keeps Snapshot.CurrentUntil recent.
type checkpoint struct {
	// currentUntil applies to the channels that are not being searched for. It is 0 until the node is ready.
	currentUntil clock.Network
	// logEnd is the log's end at currentUntil, and storedLogEnd its value at the last write.
	logEnd, storedLogEnd inbox.Position
	// losses and storedLosses are the log's at the same times.
	losses, storedLosses LogLosses
	// dueAt is the earliest time of the next write.
	dueAt clock.Local
}

// advanceCheckpoint notes that the outbox knows all broadcasts of its checked channels until now,
// and asks for a write if the stored CurrentUntil has fallen behind the log.
func (outbox *Outbox) advanceCheckpoint(now clock.Instant) {
	if c := &outbox.checkpoint; outbox.setCurrentUntil(now.Network) && now.Local >= c.dueAt {
		c.dueAt = now.Local.Add(outbox.getCheckpointInterval())
		// A large network's channels also need the time as the start of an outage.
		isBehind := c.logEnd != c.storedLogEnd || c.losses != c.storedLosses || outbox.Roster.IsLarge()
		outbox.writer.isDirty = outbox.writer.isDirty || outbox.hasOpenChannel() && isBehind
	}
}

func (outbox *Outbox) getCheckpointInterval() time.Duration {
	if outbox.Roster.IsLarge() && slices.ContainsFunc(outbox.channels, func(channel Channel) bool { return channel.hasKey() && !channel.IsUnlimited }) {
		return outageCheckpointInterval
	}
	return checkpointInterval
}

// setCurrentUntil does nothing and returns false while now may be wrong.
func (outbox *Outbox) setCurrentUntil(now clock.Network) bool {
	if outbox.conditions.NotReadyReason != "" {
		return false
	}
	outbox.recordOutage(Outage{outbox.checkpoint.currentUntil, now}, 0)
	outbox.checkpoint.currentUntil, outbox.checkpoint.logEnd, outbox.checkpoint.losses = now, outbox.Log.End(), outbox.getLogLosses()
	return true
}

func (outbox *Outbox) getLogLosses() LogLosses {
	return LogLosses{outbox.Log.Progress().MissedUntil, outbox.Log.RemovedUntil()}
}

// getCurrentUntil returns Channel.CurrentUntil for a write.
func (outbox *Outbox) getCurrentUntil(channel Channel) clock.Network {
	return cmp.Or(outbox.restoration.currentUntil[channel.Tag], outbox.checkpoint.currentUntil)
}

// takeCheckpoint returns Snapshot.CurrentUntil and Snapshot.CheckedLosses for a write at now.
func (outbox *Outbox) takeCheckpoint(now clock.Local) (clock.Network, LogLosses) {
	c := &outbox.checkpoint
	if !outbox.restoration.isActive() && outbox.conditions.NotReadyReason == "" {
		c.storedLogEnd, c.storedLosses, c.dueAt = c.logEnd, c.losses, now.Add(outbox.getCheckpointInterval())
	}
	switch {
	case !outbox.hasOpenChannel() && len(outbox.listPendingTags()) == 0:
		return 0, LogLosses{} // the time would show when the last broadcast was accepted
	case outbox.restoration.isActive():
		return outbox.restoration.getSearchStart(), outbox.restoration.checkedLosses
	}
	return c.currentUntil, c.losses
}
