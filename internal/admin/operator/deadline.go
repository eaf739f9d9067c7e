package operator

import (
	"fmt"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/host/desk"
)

// A revocation takes effect within two activation delays. It may wait for a pending roster, and both
// activations are rounded up to a round, so the second roster gets less than a whole delay.

const (
	// activationMargin lets every node activate a roster before the next one arrives.
	activationMargin = time.Second
	// minRevocationDelay takes the place of MinActivationDelay for a roster with a revocation that has waited.
	minRevocationDelay = 1500 * time.Millisecond
)

// checkActivationDelay returns an error unless the rounding of one roster and the least delay of the next fit in delay.
func checkActivationDelay(delay time.Duration, parameters roster.Parameters) error {
	round := roster.ToDuration(parameters.RoundMs)
	if minDelay := round + (registryPollInterval + minRevocationDelay + round).Truncate(round); delay < minDelay {
		return fmt.Errorf("with round_ms %d and an activation delay of %v, a revocation could take more than two delays; "+
			"start \"treecast operator serve\" with an --activation-delay of at least %v", parameters.RoundMs, delay, minDelay)
	}
	return nil
}

// computeOverhead returns by how much two rosters in a row can exceed two delays. newest must be set.
func (state *publication) computeOverhead() time.Duration {
	return 2*(roster.ToDuration(state.newest.Parameters.RoundMs)+registryPollInterval) + activationMargin
}

// isUrgent reports whether a revocation waits, and activationDelay leaves no room for
// activationMargin and MinActivationDelay. newest must be set.
func (state *publication) isUrgent(activationDelay time.Duration) bool {
	return state.network.NeedsRoster &&
		chooseActivationDelay(activationDelay, state.newest.ActiveCount()) < state.computeOverhead()+MinActivationDelay
}

// isPending is false for a roster that the next one has to replace.
func (state *publication) isPending(now time.Time, activationDelay time.Duration) bool {
	if state.newest == nil || state.network.isStolen(state.newest) || isPostdated(state.newest, now, activationDelay) ||
		state.network.mayReplace(state.newest, now, chooseActivationDelay(activationDelay, state.newest.ActiveCount())) {
		return false
	}
	age := now.Sub(desk.GetActivationTime(state.newest.Header))
	return age < 0 || age < activationMargin && !state.isUrgent(activationDelay)
}

// mayReplace reports whether the next roster takes the place of newest, which is pending with enough time left to spread another.
// Members download no roster that takes effect after their pending one, so a thief could always keep one pending. And the
// roster that undoes a thief's would shut desks out for a whole delay, although the operator has readmitted them.
func (network Network) mayReplace(newest *roster.Roster, now time.Time, delay time.Duration) bool {
	activation := desk.GetActivationTime(newest.Header)
	return (network.isStolen(newest) || network.NeedsRoster && activation.Equal(network.UndoActivation)) &&
		activation.Sub(now) >= max(delay/2, MinActivationDelay)
}

// setActivation sets the round of header, which follows newest.
func (network *Network) setActivation(header *roster.Header, newest *roster.Roster, now time.Time, delay time.Duration) {
	roundMs, isReplacement := uint64(header.Parameters.RoundMs), network.mayReplace(newest, now, delay)
	if header.ActivationRound = uint64(now.Add(delay).UnixMilli())/roundMs + 1; isReplacement {
		header.ActivationRound = min(header.ActivationRound, uint64(desk.GetActivationTime(newest.Header).UnixMilli())/roundMs)
	}
	if isReplacement || network.isStolen(newest) {
		network.UndoActivation = desk.GetActivationTime(*header).UTC()
	}
}

// computeDelayReduction returns by how much the next roster's delay must shrink, so that its oldest change takes
// effect within two delays. It takes more than half of the delay only if computeOverhead requires that.
func (server *server) computeDelayReduction(state *publication) time.Duration {
	if state.newest == nil {
		return 0
	}
	delay, shortestDelay := chooseActivationDelay(server.ActivationDelay, state.newest.ActiveCount()), chooseActivationDelay(server.ActivationDelay, 0)
	excess, minDelay := time.Since(state.matchedAt)+roster.ToDuration(state.newest.Parameters.RoundMs)-delay, MinActivationDelay
	if state.isUrgent(server.ActivationDelay) {
		minDelay = minRevocationDelay
	}
	return max(0, min(excess, max(shortestDelay/2, state.computeOverhead()), shortestDelay-minDelay))
}
