package gossip

import (
	"time"

	"treecast/internal/format/clock"
)

// Readers get a message once the log has synced it, and a round's messages arrive within a few hundred milliseconds. One sync
// after most of them, and prompt ones for the rest, deliver the last sooner than a fixed interval does, with fewer syncs.
const (
	// The first sync follows all but one in syncQuantileDivisor pushes. Each push moves that estimate by up to syncQuantileStep.
	syncQuantileDivisor = 24
	syncQuantileStep    = 8 * time.Millisecond
	// minSyncInterval separates the syncs of late messages.
	minSyncInterval = 60 * time.Millisecond
)

// syncSchedule is the state of inbox.Log.ScheduleSync.
type syncSchedule struct {
	// delay is the time from a release to its first sync.
	delay time.Duration
	// dueAt is the time of the latest scheduled sync, and startedAt that of the one before.
	dueAt, startedAt clock.Local
}

// schedulePushSync precedes the delivery of a frame's pushes.
func (gossip *Gossip) schedulePushSync(now, origin clock.Local) {
	schedule := &gossip.syncs
	if now.Sub(origin) > schedule.delay {
		schedule.delay += syncQuantileStep
	}
	schedule.delay = min(max(schedule.delay-syncQuantileStep/syncQuantileDivisor, 0), gossip.deadline)
	gossip.scheduleRoundSync(now, origin)
}

// scheduleRoundSync defers the sync of a round only at a busy node, because another has few syncs to save.
func (gossip *Gossip) scheduleRoundSync(now, origin clock.Local) {
	if gossip.isBusy() {
		gossip.scheduleSync(now, min(origin.Add(gossip.syncs.delay), now.Add(gossip.deadline)))
	} else {
		gossip.scheduleSync(now, now)
	}
}

// scheduleHeadSync follows a new head. Its tips are accepted only once most relays have synced it.
func (gossip *Gossip) scheduleHeadSync(now clock.Local) {
	if gossip.Inbox.AwaitsSync() {
		gossip.scheduleSync(now, now)
	}
}

// scheduleSync never postpones a sync that is scheduled.
func (gossip *Gossip) scheduleSync(now, dueAt clock.Local) {
	schedule := &gossip.syncs
	if now >= schedule.dueAt {
		schedule.startedAt, schedule.dueAt = schedule.dueAt, clock.Never
	}
	if dueAt = max(dueAt, now, schedule.startedAt.Add(minSyncInterval)); dueAt < schedule.dueAt-clock.Local(time.Millisecond) {
		schedule.dueAt = dueAt
		gossip.Inbox.Log.ScheduleSync(dueAt.Sub(now))
	}
}
