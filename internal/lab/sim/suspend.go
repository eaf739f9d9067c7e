package sim

import "time"

// suspend freezes the whole host. Unlike a pause, it loses the datagrams that arrive,
// and it stops the monotonic clock. Frames wait, as the remote kernels retransmit them.
func (peer *peer) suspend() {
	if peer.isRunning() {
		peer.pause()
		peer.isSuspended, peer.suspendedAt = true, peer.now
	}
}

// wake ends a suspension. The wall clock has kept running, and clock.Local has not.
func (peer *peer) wake() {
	if peer.isSuspended {
		peer.isSuspended = false
		peer.localEpoch = peer.localEpoch.Add(peer.suspendedAt - peer.now)
		peer.unreportedStep += peer.now - peer.suspendedAt
	}
}

// reportWallClockStep tells a running process about a step, as the daemon does before any other event.
func (peer *peer) reportWallClockStep() {
	if peer.isRunning() && peer.unreportedStep.Abs() > time.Second {
		peer.core.HandleWallClockStep(peer.getLocalTime(), peer.unreportedStep)
		peer.unreportedStep = 0
		peer.applyActions()
	}
}
