package node

import (
	"errors"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/monitor"
	"treecast/internal/core/probe"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
)

// localActivationDelay is how long a starting node waits for network time before
// its own clock decides whether the pending roster is in force. The relays of the
// older roster may all be gone.
const localActivationDelay = 5 * time.Second

// maxReactivationWait is how long a node waits for network time to reach the activation of
// its roster again, instead of restarting.
const maxReactivationWait = time.Minute

// getEarliestTime keeps a network whose clocks have all stepped back from restarting at a
// time for which no node has a roster. The operator's signature bounds it, so a wrong time
// in the log cannot outlast a restart.
func getEarliestTime(config Config) clock.Network {
	stored := config.Log.StoredProgress()
	reachedTime := stored.CompleteUntil
	if stored.Head != nil {
		reachedTime = stored.Head.Time
	} else if stored.Epoch != nil {
		reachedTime = stored.Epoch.Base.Time
	}
	return min(config.Roster.GetActivation(), reachedTime)
}

// HandleRoster implements Core.
func (node *Node) HandleRoster(now clock.Local, next *roster.Roster, headerCipher onion.HeaderCipher) error {
	node.clock.RaiseInitialTime(now, getEarliestTime(Config{Roster: next, Log: node.inbox.Log}))
	instant := node.advanceTime(now)
	if next.Equal(node.rosters.GetNewest()) {
		return nil
	}
	if err := node.rosters.Add(next); err != nil {
		if errors.Is(err, roster.ErrMemberChanged) {
			node.gossip.HandleRosterAdded()
		}
		if !errors.Is(err, roster.ErrUpdatePending) {
			node.counters.Increment(counter.RosterRefused)
		}
		return err
	}
	node.counters.Increment(counter.RosterInstalled)
	node.relay.AddRoster(instant.Network, next, headerCipher)
	node.gossip.HandleRosterAdded()
	node.activateRoster()
	return nil
}

// HandleRosterChunkStored implements Core.
func (node *Node) HandleRosterChunkStored(now clock.Local, isValid bool) {
	node.gossip.HandleRosterChunkStored(node.advanceTime(now).Local, isValid)
}

// activateRoster moves every part to the pending roster once its round has begun.
// The relay has it already, because it selects a roster for each round.
func (node *Node) activateRoster() {
	now := node.now.Network
	switch {
	case node.clock.IsSynchronized():
		node.synchronizedAt = node.now
		node.isActivationUnconfirmed = node.isActivationUnconfirmed && now < node.roster.GetActivation()
	case node.synchronizedAt != clock.Instant{}:
		// An activation cannot be undone, so an unconfirmed step does not count.
		now = min(now, node.synchronizedAt.Network.Add(node.now.Local.Sub(node.synchronizedAt.Local)))
	case node.now.Local.Sub(node.startedAt) < localActivationDelay:
		return
	}
	next := node.rosters.Activate(now)
	if next == nil {
		return
	}
	node.roster, node.activatedRoster = next, next
	node.isActivationUnconfirmed = node.synchronizedAt == clock.Instant{}
	node.inbox.SetRoster(next)
	node.sender.SetRoster(next)
	node.probers.ForEach(func(prober *probe.Prober) { prober.SetRoster(next) })
	node.availability.SetRoster(next)
	node.updateMonitor()
	node.gossip.SetRoster(next)
	node.setTokenRoster(next)
	node.meter.SetRoster(next, schedule.NewTimetable(next.Parameters).TreeDuration())
	node.burstSize = 0 // updateConditions computes it again
}

// updateMonitor follows the chain's choice of the monitor, and runs it if that is this node.
func (node *Node) updateMonitor() {
	node.availability.FollowChain(node.now, node.inbox.Chain.Epoch(), node.inbox.Chain.Head())
	switch member, exists := node.availability.GetMonitor(); {
	case !exists || member != node.self:
		node.monitor = nil
	case node.monitor == nil:
		node.monitorConfig.Roster = node.roster
		node.monitor = monitor.New(node.monitorConfig, node.now.Local)
	case node.monitor.Roster != node.roster:
		node.monitor.SetRoster(node.roster)
	}
}

// needsRestart reports whether network time has settled before the activation of the roster in
// force. No part of a running node can return to an older roster, whose onion key it has erased.
// An activation by the host's clock alone needs no settled time to be undone.
func (node *Node) needsRestart() bool {
	return (node.clock.IsSettled() || node.isActivationUnconfirmed && node.clock.IsSynchronized()) && node.prober.HasMajority() &&
		node.rosters.IsPreviousInForce(node.now.Network.Add(maxReactivationWait))
}

func (node *Node) hasStaleRoster() bool { return node.rosters.IsStale(node.now.Network) }

// GetConflictingRoster returns the certificate of the network's roster if this node must refuse it, and otherwise nil.
func (node *Node) GetConflictingRoster() *roster.Certificate { return node.rosters.GetConflicting() }

// RestoreConflictingRoster takes the result of GetConflictingRoster from before a restart.
func (node *Node) RestoreConflictingRoster(certificate *roster.Certificate) {
	if certificate != nil && (node.roster.ConflictsWith(certificate) || node.rosters.GetNewest().ConflictsWith(certificate)) {
		node.rosters.SetConflicting(certificate)
	}
}
