package gossip

import (
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// At the fault bound, 2.5% of the nodes have too few honest neighbors to corroborate a tip,
// which is more than may get it late. So a refused message that any uniform neighbor holds is a
// near miss, and starts a review at once. That leaves 0.02% to the periodic reviews.
const (
	// nearMissDelay is the wait for more announcers.
	nearMissDelay = 4 * time.Second
	// maxNearMissCount is more than honest tips cause in that time. Any others start a review themselves.
	maxNearMissCount = 2048
	// A prompt review starts within promptReviewJitter, and no sooner than promptReviewInterval
	// after the previous start, because colluders can cause near misses at will.
	promptReviewJitter   = 4 * time.Second
	promptReviewInterval = 15 * time.Second
)

// nearMiss is a refused message that has too few holders.
type nearMiss struct {
	key       message.Key
	refusedAt clock.Local
}

func (gossip *Gossip) recordNearMiss(now clock.Local, refused *want) {
	if state := &gossip.reviewer; refused.holders != 0 && len(state.nearMisses) < maxNearMissCount {
		state.nearMisses = append(state.nearMisses, nearMiss{refused.key, now})
	}
}

// checkNearMisses brings the next review forward if a near miss is still not in the log.
func (gossip *Gossip) checkNearMisses(now clock.Local) {
	state := &gossip.reviewer
	state.nearMisses = slices.DeleteFunc(state.nearMisses, func(missed nearMiss) bool {
		_, isLogged, err := gossip.Log.Find(missed.key)
		if err != nil {
			return false
		}
		isOverdue := now.Sub(missed.refusedAt) >= nearMissDelay
		if isOverdue && !isLogged && !state.isUrgent {
			dueAt := max(now.Add(time.Duration(gossip.Random.Int64N(int64(promptReviewJitter)))), state.lastStartAt.Add(promptReviewInterval))
			if state.isUrgent = true; state.dueAt == 0 || dueAt < state.dueAt {
				state.dueAt = dueAt
			}
		}
		return isLogged || isOverdue
	})
}
