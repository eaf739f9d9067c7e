package sender

import "treecast/internal/core/inbox"

// obstacle is what keeps a tip from starting a burst that is due.
type obstacle uint8

const (
	obstacleNone obstacle = iota
	// obstacleOutage: other members can see that this node is away, or the tip has yet to get its deferral.
	obstacleOutage
	// obstaclePredecessor: tip.holdsSuccessors applies to an earlier tip of its channel, or to one that it amends.
	obstaclePredecessor
	// obstacleDeferral: the tip has waited through an outage.
	obstacleDeferral
	// obstacleHold: the tip follows an outage.
	obstacleHold
	// obstacleWrite: the outbox must first store the tip's present state.
	obstacleWrite
	// obstacleWithheld: another burst would probably name the sender.
	obstacleWithheld
	// obstacleRenewal: its present version must not leave any more.
	obstacleRenewal
	// obstacleDirectories: a burst could achieve nothing until checkpoints arrive.
	obstacleDirectories
)

// findOutageObstacle returns the obstacle that follows from this node's outages, which only an anonymous tip has.
func (t *tip) findOutageObstacle() obstacle {
	switch {
	case !t.isAnonymous():
		return obstacleNone
	case t.uptime.isAway() || t.isResumed:
		return obstacleOutage
	case t.awaitsPredecessor:
		return obstaclePredecessor
	case t.tickedAt < t.deferral.until:
		return obstacleDeferral
	case t.tickedAt < t.heldUntil:
		return obstacleHold
	}
	return obstacleNone
}

// findObstacle returns the first obstacle of a pending tip.
func (t *tip) findObstacle() obstacle {
	switch outage := t.findOutageObstacle(); {
	case outage != obstacleNone:
		return outage
	case t.store.AwaitsWrite(t):
		return obstacleWrite
	case t.IsWithheld:
		return obstacleWithheld
	case t.needsRenewal():
		return obstacleRenewal
	case t.awaitsDirectories():
		return obstacleDirectories
	}
	return obstacleNone
}

// isHeld reports whether t may be neither renewed nor sent yet.
func (t *tip) isHeld() bool { return t.findOutageObstacle() != obstacleNone }

// isSendable reports whether a burst of t is due, and may start.
func (t *tip) isSendable() bool { return t.phase == phaseDue && t.findObstacle() == obstacleNone }

// isDeferred reports whether a broadcast that needs a burst waits because of an outage.
func (t *tip) isDeferred() bool {
	return t.phase != phaseReturned && (t.awaitsPredecessor || t.tickedAt < t.deferral.until && t.isAnonymous())
}

// holdsSuccessors reports whether the later broadcasts of the channel of t must wait. They
// would be orphans, and would show the channel's resumption and the passed hour of t.
func (t *tip) holdsSuccessors() bool {
	return t.awaitsPredecessor ||
		!t.IsFinal() && t.phase != phaseReturned && t.isAnonymous() && t.canSend() && (t.tickedAt < max(t.heldUntil, t.deferral.until) || t.needsRenewal() || t.IsRenewalUnstored())
}

// awaitsDirectories reports whether a burst of t could achieve nothing until checkpoints arrive again, or make room in the pools.
// It also covers the time until the next decision fails a version that a new epoch has made unsafe.
func (t *tip) awaitsDirectories() bool {
	needsListing := inbox.NeedsListing(t.Message)
	return t.isRenewedTooFar() || needsListing && !t.Inbox.HasBufferRoom(t.conditions.areTokensRequired()) ||
		!t.Inbox.Chain.IsFresh(t.tickedAt) && (needsListing && t.repeatCount > 0 || t.hasGap() && !t.IsCancellable)
}
