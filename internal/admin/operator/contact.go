package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/host/desk"
	"treecast/internal/host/wait"
)

// Nothing on its disk shows that a snapshot of the state directory was restored. The network shows it,
// by a roster that the registry did not sign. So after each start, the service neither publishes nor admits
// until its directory node has heard of the network's rosters.

const (
	contactSampleInterval = 100 * time.Millisecond
	// catchUpTimeout is how long links must last to count as contact while the directory node has a
	// majority, but is still catching up.
	catchUpTimeout = 30 * time.Second
	// outageTimeout is how long the directory node must lack its majority to count as cut off. It exceeds the
	// time of a new proof, so that a stall or a roster's activation does not fail a command.
	outageTimeout = 5 * time.Second
	// shareSampleCount averages the node's reachable share over a minute, because chance peaks must release no roster.
	shareSampleCount = float64(time.Minute / contactSampleInterval)
)

var errNoContact = errors.New("the directory node has not reached the network, which may have a newer roster than " +
	"this registry; if this lasts, check this host's connection, and see \"treecast operator recover --help\"")

var errRosterLost = errors.New(rosterFileName + " is missing or damaged, and the directory node has no copy; " +
	"see --roster in \"treecast operator recover --help\"")

// contact is what the directory node has learned since the service started.
type contact struct {
	// isMajorityUnproven: the node is still ready, but its recent probes do not rule out a minority partition.
	isMajorityUnproven bool
	// isInNetwork: a majority answers, and neighbors have had the time to name their rosters. A minority
	// proves nothing, because it may be relays that a later roster revokes. hasReachedNetwork: that has held once.
	isInNetwork, hasReachedNetwork bool
	// provenAt is when the probes of the latest proof of a majority began.
	provenAt time.Time
	// knownSerial is the highest serial of which the node has seen a certificate.
	knownSerial uint64
	// spreadSerial is the highest serial that half of the node's outbound neighbors have held, while a majority answered.
	spreadSerial uint64
	// The node has had unprovenSerial since unprovenSince. Only a later proof shows that a majority could get that roster.
	// provenSerial is the highest that has had one, and unprovenSince is zero if none awaits it.
	unprovenSerial, provenSerial uint64
	unprovenSince                time.Time
	// These are from the latest status. claimedSerial is neighborSerial without the check against a certificate.
	claimedSerial    uint64
	neighborSerial   uint64
	holderCount      int
	serialInForce    uint64
	hasRefusedRoster bool
	// reachableShare rises from 0 to the mean for the roster with serialInForce.
	reachableShare float64
	// answeredProbeCount adds up the node's counter over its restarts, while it has a proven majority.
	// probeCounter is that counter's last value.
	answeredProbeCount, probeCounter uint64
	// linkedSince is the zero value while the node has no outbound link.
	linkedSince time.Time
	// contactDeadline is when the node counts as cut off, unless it has a link and a proven majority by then.
	contactDeadline time.Time
	// networkTime applied at sampledAt. isTimeProven: the node was ready then.
	networkTime, sampledAt time.Time
	isTimeProven           bool
	chain                  chainView
	// followedSince is that of node.ChainStatus.
	followedSince clock.Network
}

func (contact contact) hasLastingLink() bool {
	return !contact.linkedSince.IsZero() && time.Since(contact.linkedSince) >= catchUpTimeout
}

func (contact contact) isCutOff() bool {
	return !contact.contactDeadline.IsZero() && time.Now().After(contact.contactDeadline)
}

// getNetworkTime does not follow steps of the host's clock once the node has run.
func (contact contact) getNetworkTime() time.Time {
	if contact.sampledAt.IsZero() {
		return time.Now()
	}
	return contact.networkTime.Add(time.Since(contact.sampledAt))
}

// contactMonitor is safe for concurrent use.
type contactMonitor struct {
	mutex   sync.Mutex
	contact contact
}

func (monitor *contactMonitor) getContact() contact {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return monitor.contact
}

// discardPastContact follows a recovery, because another host may have published since this one was cut off.
func (monitor *contactMonitor) discardPastContact() {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.contact.hasReachedNetwork = monitor.contact.isInNetwork
}

// recordSurveyedMajority counts as contact. A survey asks every relay, and so shows a majority that is too narrow for the node's samples.
func (monitor *contactMonitor) recordSurveyedMajority() {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.contact.hasReachedNetwork = monitor.contact.hasReachedNetwork || monitor.contact.hasLastingLink()
}

// observeStatus implements daemon.Options.ObserveStatus.
func (monitor *contactMonitor) observeStatus(ctx context.Context, getStatus func() node.Status) {
	monitor.mutex.Lock()
	monitor.contact.contactDeadline = time.Now().Add(catchUpTimeout)
	monitor.mutex.Unlock()
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, contactSampleInterval) {
		monitor.recordStatus(getStatus())
	}
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.contact.linkedSince, monitor.contact.isInNetwork = time.Time{}, false
}

func (monitor *contactMonitor) recordStatus(status node.Status) {
	now := time.Now()
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	contact := &monitor.contact
	contact.chain.recordStatus(status.Chain)
	contact.followedSince = status.Chain.FollowedSince
	contact.knownSerial = max(contact.knownSerial, status.KnownRosterSerial)
	if contact.unprovenSince.IsZero() && contact.knownSerial > contact.provenSerial {
		contact.unprovenSerial, contact.unprovenSince = contact.knownSerial, now
	}
	contact.hasRefusedRoster = slices.ContainsFunc(status.Warnings, func(warning node.Warning) bool { return warning.Code == "roster_refused" })
	contact.claimedSerial, contact.neighborSerial = status.NeighborRosterSerial, min(status.NeighborRosterSerial, status.KnownRosterSerial)
	if contact.holderCount = status.NeighborRosterHolderCount; contact.serialInForce != status.RosterSerial {
		contact.serialInForce, contact.reachableShare = status.RosterSerial, 0
	}
	contact.reachableShare += (status.ReachableShare - contact.reachableShare) / shareSampleCount
	probeCounter := status.Counters[counter.ProbeAnswered]
	if desk.HasMajority(status) && !status.IsMajorityUnproven {
		contact.provenAt = now.Add(-status.ProofAge)
		if !contact.provenAt.Before(contact.unprovenSince) {
			contact.provenSerial, contact.unprovenSince = contact.unprovenSerial, time.Time{}
		}
		contact.spreadSerial = max(contact.spreadSerial, min(contact.neighborSerial, contact.provenSerial))
		contact.answeredProbeCount += probeCounter - min(probeCounter, contact.probeCounter)
		if status.OutboundLinkCount > 0 {
			contact.contactDeadline = now.Add(outageTimeout)
		}
	}
	contact.probeCounter, contact.isMajorityUnproven = probeCounter, status.IsReady && status.IsMajorityUnproven
	if status.OutboundLinkCount == 0 {
		contact.linkedSince = time.Time{}
	} else if contact.linkedSince.IsZero() {
		contact.linkedSince = now
	}
	contact.isInNetwork = !status.IsMajorityUnproven &&
		(status.IsReady && status.OutboundLinkCount > 0 || desk.HasMajority(status) && contact.hasLastingLink())
	contact.hasReachedNetwork = contact.hasReachedNetwork || contact.isInNetwork
	if status.IsReady || !contact.isTimeProven {
		contact.networkTime, contact.sampledAt, contact.isTimeProven = time.Unix(0, int64(status.Time.Network)), now, status.IsReady
	}
}

// checkRegistryIsCurrent returns an error if the network has, or may have, a roster that
// is newer than the registry.
func (state *publication) checkRegistryIsCurrent(contact contact) error {
	switch network := state.network; {
	case contact.knownSerial > network.Serial:
		return newUnknownRosterError(contact.knownSerial)
	case network.Listing.IsSuperseded:
		return errSuperseded
	case contact.hasReachedNetwork, state.isAlone, state.isFirstRun:
		return nil
	case state.newest == nil && network.Serial != 0:
		return fmt.Errorf("%w: %w", errRosterLost, errNoContact)
	}
	return errNoContact
}

// checkMayPublish is checkRegistryIsCurrent, with the exceptions that a recovery needs.
func (server *server) checkMayPublish(state *publication, contact contact) error {
	err := cmp.Or(state.checkRegistryIsCurrent(contact), state.checkMayUseNewKey(contact))
	switch {
	case state.network.IsRestored:
		// Relays and directories that were revoked since the backup would confirm it.
		return cmp.Or(err, errRestored)
	case err == nil || state.network.Listing.IsSuperseded:
	case errors.Is(err, errNoContact):
		if server.isReadmitting(state) {
			return nil
		}
	case contact.hasRefusedRoster && state.network.Readmission.Serial == 0:
		// The node never downloads a roster that conflicts with its own, so publish cannot see it.
	case contact.knownSerial < state.network.MinSerial && contact.hasLastingLink():
		// A thief of the retired key may withhold the entries. publish refuses if the node has them.
		return nil
	}
	return err
}

// isReadmitting reports whether members refuse the directory node until the operator gives one of them the next roster.
func (server *server) isReadmitting(state *publication) bool {
	return state.network.Readmission.Serial != 0 || state.newest != nil && server.operator.isAwaitingReadmission(state.newest)
}

// waitUntilRegistryIsCurrent delays a request after a start or a recovery, so that neither fails a join.
func (server *server) waitUntilRegistryIsCurrent(ctx context.Context) error {
	for deadline := time.Now().Add(listingTimeout); ; {
		state := server.state.Load()
		err := state.failure
		if !errors.Is(err, errUnknownRoster) {
			err = server.refreshSerial(state).checkRegistryIsCurrent(server.monitor.getContact())
		}
		mayEnd := errors.Is(err, errNoContact) && time.Since(server.startedAt) <= catchUpTimeout
		if err != nil && !mayEnd && time.Now().Before(deadline) {
			mayEnd, _ = server.operator.isRolledBack(state.network.Revision) // The publisher has yet to read a recovery.
		}
		if !mayEnd || wait.Sleep(ctx, contactSampleInterval) != nil {
			return err
		}
	}
}

// refreshSerial covers the time in which the node has read a roster whose publication has not returned yet.
func (server *server) refreshSerial(state *publication) *publication {
	refreshed := *state
	refreshed.network.Serial = max(state.network.Serial, server.operator.signedSerial.Load())
	return &refreshed
}
