package follower

import (
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

const (
	// EffectDelay is the time from a checkpoint's Time to its effects on senders. It exceeds the
	// time in which checkpoints arrive, so that all nodes act at one moment, wherever they are.
	EffectDelay = 2 * time.Second
	// MinAcceptanceDelay is the least time from a checkpoint's Time to an acceptance that follows from it.
	MinAcceptanceDelay = 1500 * time.Millisecond
	// StaleTimeout without a new head means that the directories have stopped, or cannot be reached. They
	// sign a checkpoint at least every 2 s.
	StaleTimeout = 6 * time.Second
	// maxReplyDelay is the delay at which gossip replaces a link, and so bounds the interval between heads behind a slow one.
	maxReplyDelay = 10 * time.Second
	// acceptanceTimeout without a new head ends a node's acceptances, so that they stop within 5 s of a cut.
	acceptanceTimeout = 2*EffectDelay + 500*time.Millisecond
	// maxHeadAge bounds the age of the floor against which a node accepts. A current neighbor serves only younger heads.
	maxHeadAge = 30 * time.Second
	// tokenModeLifetime ends token mode when the directories stop, because nobody issues tokens then.
	tokenModeLifetime = time.Minute
)

// Acceptance describes the first checkpoint here whose replicated height covers a position.
type Acceptance struct {
	// At is EffectDelay after that checkpoint's Time.
	At clock.Network
	// Margin is how long before At it arrived. It is negative if it came late, and zero if
	// this process did not see the checkpoint before it, so that other nodes may have an earlier At.
	Margin time.Duration
}

// FindAcceptance returns when the message at position counts as accepted, or false while that is not decided.
func (follower *Follower) FindAcceptance(position chain.Position) (Acceptance, bool) {
	if follower.hasConflict || position >= follower.head.ReplicatedEnd || len(follower.recent) == 0 || !follower.IsVerified(position) {
		return Acceptance{}, false
	}
	index := slices.IndexFunc(follower.recent, func(known arrival) bool { return position < known.ReplicatedEnd })
	first := follower.recent[index]
	acceptance := Acceptance{At: first.Time.Add(EffectDelay)}
	if follower.hasPrevious(index) {
		acceptance.Margin = acceptance.At.Sub(first.arrivedAt.Network)
	}
	return acceptance, true
}

// IsFresh reports whether this process has received a new head within StaleTimeout.
func (follower *Follower) IsFresh(now clock.Local) bool {
	return follower.hasHeadWithin(now, StaleTimeout)
}

func (follower *Follower) hasHeadWithin(now clock.Local, timeout time.Duration) bool {
	return len(follower.recent) > 0 && now.Sub(follower.recent[len(follower.recent)-1].arrivedAt.Local) < timeout
}

// IsCurrent reports whether the head is that of the network, up to maxHeadAge. Its Time cannot show that
// behind a slow link, or after network time has stepped back. Heads must then keep arriving, because a single
// reply may have waited in a socket throughout a pause. Within a minority, old heads can do that too.
func (follower *Follower) IsCurrent(now clock.Instant, isCutOff bool) bool {
	age := now.Network.Sub(follower.head.Time)
	if !follower.hasHeadWithin(now.Local, acceptanceTimeout) || age > maxHeadAge {
		return false
	}
	headArrivedAt := follower.recent[len(follower.recent)-1].arrivedAt.Local
	return age.Abs() <= StaleTimeout || !isCutOff && slices.ContainsFunc(follower.recent, func(earlier arrival) bool {
		interval := headArrivedAt.Sub(earlier.arrivedAt.Local)
		return interval >= EffectDelay && interval <= maxReplyDelay
	})
}

// hasPrevious reports whether recent has the height before that at index.
func (follower *Follower) hasPrevious(index int) bool {
	return index > 0 && follower.recent[index-1].Height+1 == follower.recent[index].Height
}

// GetEffective returns the header of the newest checkpoint that has taken effect, or else the oldest in memory.
func (follower *Follower) GetEffective(now clock.Instant) *chain.Header {
	for index, known := range slices.Backward(follower.recent) {
		// A checkpoint's Time never falls, so it can be far ahead after network time has stepped back.
		if index == 0 || now.Network >= known.Time.Add(EffectDelay) || now.Local >= known.arrivedAt.Local.Add(2*EffectDelay) {
			return &known.Header
		}
	}
	return follower.head
}

// GetTokenMode returns the mode in effect.
func (follower *Follower) GetTokenMode(now clock.Instant) chain.TokenMode {
	if len(follower.recent) == 0 || now.Network.Sub(follower.head.Time) > tokenModeLifetime {
		return chain.TokensOff
	}
	return follower.GetEffective(now).TokenMode
}
