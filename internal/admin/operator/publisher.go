package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/host/wait"
)

const (
	registryPollInterval = 250 * time.Millisecond
	publishRetryInterval = 5 * time.Second
)

// publication is the publisher's latest view. It is immutable.
type publication struct {
	network Network
	// newest is the roster that was published or adopted last, or nil.
	newest *roster.Roster
	// earlier is the result of listEarlierRosters for newest.
	earlier []*roster.Roster
	// localAddresses is the result of findLocalAddresses at the start, or at the last move of this host.
	localAddresses map[roster.Index]netip.AddrPort
	// addressList is the last that the service has signed, or nil.
	addressList *roster.AddressList
	// isFirstRun: this process has seen the registry before its first roster.
	isFirstRun bool
	// isAlone: this process has taken Network.IsAlone at aloneSince, and has not proven a majority since.
	isAlone    bool
	aloneSince time.Time
	// hasReachedNetwork is that of the contact on which obstacle rests.
	hasReachedNetwork bool
	// followedSince is that of the same contact.
	followedSince clock.Network
	// unspreadCount is the number of rosters that were signed since the contact had spreadSerial, and since aloneSince.
	unspreadCount int
	spreadSerial  uint64
	// revision is the latest of the registry that newest is known to match. No change
	// that newest lacks is older than matchedAt.
	revision  uint64
	matchedAt time.Time
	// failure is why the last attempt to publish failed, at failedAt, or nil.
	failure  error
	failedAt time.Time
	// listed is the latest version that a quorum has confirmed, and examinedHead the head's version before
	// the latest listChanges, whose result is listingErr.
	listed, examinedHead chain.RegistryVersion
	listingErr           error
	// obstacle is failure, or why no attempt is made, or nil.
	obstacle error
	// overrideErr names the overrides that rosters leave out, or is nil.
	overrideErr error
	// snapshotSeenAt is the time of the last attempt to record that the files may be a snapshot.
	snapshotSeenAt time.Time
}

// readRegistry updates the network and the roster of state.
func (server *server) readRegistry(state *publication) error {
	network, err := server.operator.ReadNetwork()
	if err != nil {
		return err
	}
	if state.newest == nil || network.RosterDigest != state.network.RosterDigest {
		newest, err := server.operator.findOwnRoster(network)
		if err != nil {
			return err
		}
		state.newest = cmp.Or(newest, state.newest)
		state.earlier = server.operator.listEarlierRosters(state.newest)
	}
	if network.Addresses != state.network.Addresses {
		state.localAddresses = server.operator.findLocalAddresses(network)
	}
	state.network, state.addressList = network, server.addressList.Load()
	state.isFirstRun = !network.IsRestored && (state.isFirstRun || network.Serial == 0)
	return nil
}

// runPublisher keeps at most one roster pending. Changes that come meanwhile go into
// the next one together.
func (server *server) runPublisher(ctx context.Context) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, registryPollInterval) {
		server.pollRegistry()
	}
}

func (server *server) pollRegistry() {
	previous, polledAt := server.state.Load(), time.Now()
	state := *previous
	// This takes seconds after an upgrade, so it precedes the reads of the registry and of the time.
	_, state.overrideErr = server.operator.verdicts.selectOverrides(state.network, state.countActiveMembers())
	// Only a write stores the suspension of invitations, which the status reports.
	if time.Since(state.snapshotSeenAt) > publishRetryInterval && server.operator.mayBeSnapshot(state.network) {
		state.snapshotSeenAt = time.Now()
		server.recordService(getBootID())
	}
	err := server.readRegistry(&state)
	// publish reads every desk, which would take most of the registry's time while many desks join.
	if changeCount := state.network.Revision - previous.network.Revision; changeCount == state.network.JoinCount-previous.network.JoinCount {
		state.revision += changeCount
	} else {
		state.failure, state.failedAt = nil, time.Time{}
	}
	if state.network.RestoredRevision != previous.network.RestoredRevision && state.network.Serial != 0 {
		state.isFirstRun = false
		server.monitor.discardPastContact()
	}
	contact := server.monitor.getContact()
	state.hasReachedNetwork = contact.hasReachedNetwork
	server.endBranchAfterJump(&state, contact)
	// The confirmation moves to memory, so that no later copy of the registry has it.
	if err == nil && state.network.IsAlone {
		state.aloneSince = time.Now()
		err = server.operator.update(func(registry *registry) error {
			state.isAlone, registry.IsAlone = registry.IsAlone && time.Now().Before(registry.AloneExpiry), false
			return nil
		})
		if state.isAlone {
			state.unspreadCount = 0
			confirmed := *previous
			confirmed.isAlone = true
			server.state.Store(&confirmed)
		}
	}
	state.isAlone = state.isAlone && (!contact.isInNetwork || contact.provenAt.Before(state.aloneSince)) && !state.network.IsRestored
	if err == nil {
		err = cmp.Or(server.checkMayPublish(&state, contact), state.checkRostersSpread(contact))
	}
	if state.spreadSerial != previous.spreadSerial {
		server.recordSpreadIndexes(&state)
	}
	if err == nil {
		err = server.finishReadmission(&state, contact)
	}
	now := contact.getNetworkTime()
	hasWork := state.revision != state.network.Revision || state.failure != nil || server.operator.areGrantsOutdated(state.newest) ||
		server.offers.IsDue(state.newest, time.Now()) || isPostdated(state.newest, now, server.ActivationDelay)
	isPostponed := state.isPending(now, server.ActivationDelay) || state.isAwaitingFirstContact(now)
	if err == nil {
		err = server.listAndPublish(&state, hasWork && !isPostponed && time.Since(state.failedAt) > publishRetryInterval)
	}
	if state.revision == state.network.Revision {
		state.matchedAt = polledAt
	}
	if errors.Is(err, errNoContact) && !state.network.IsRestored && time.Since(server.startedAt) < catchUpTimeout {
		err = nil // Every start takes a moment.
	}
	if state.obstacle = cmp.Or(err, state.failure); state.obstacle != nil && fmt.Sprint(state.obstacle) != fmt.Sprint(previous.obstacle) {
		server.Logger.Warn("cannot publish a roster", "reason", state.obstacle)
	}
	server.state.Store(&state)
}

// endBranchAfterJump allows for a process that is resumed from an image, whose original has continued the branch.
func (server *server) endBranchAfterJump(state *publication, contact contact) {
	if contact.followedSince.Sub(state.followedSince) > follower.StaleTimeout {
		server.operator.ownBranch.Store(nil)
	}
	state.followedSince = contact.followedSince
}

// finishReadmission makes a postponed change of the directory node's key, once the relays use a roster of the present signing key.
func (server *server) finishReadmission(state *publication, contact contact) error {
	network := state.network
	if !network.AwaitsReadmittedRelays && !network.IsDirectoryKeyDue || min(contact.spreadSerial, contact.serialInForce) < network.MinSerial {
		return nil
	}
	return server.operator.update(func(registry *registry) error {
		isDue := registry.IsDirectoryKeyDue
		if registry.AwaitsReadmittedRelays, registry.IsDirectoryKeyDue = false, false; !isDue {
			return nil
		}
		return server.operator.replaceDirectoryKey(registry)
	})
}

// listAndPublish signs a roster, if isRosterDue, only while the chain follows this registry. So an outage uses up no serials.
func (server *server) listAndPublish(state *publication, isRosterDue bool) error {
	if view := server.monitor.getContact().chain; state.needsListing(view) || isRosterDue && view.isIndependent() {
		// The node may hear of a later roster during the listing.
		if err := cmp.Or(server.listChanges(state, isRosterDue), server.checkMayPublish(state, server.monitor.getContact())); err != nil {
			return err
		}
	}
	if isRosterDue {
		if state.failure = server.publishChanges(state, server.monitor.getContact().getNetworkTime()); state.failure != nil {
			state.failedAt = time.Now()
			_ = server.readRegistry(state) // The attempt's own revision must not end the pause.
		}
	}
	return nil
}

func (state *publication) countActiveMembers() int {
	if state.newest == nil {
		return state.network.MemberCount
	}
	return state.newest.ActiveCount()
}

func (server *server) publishChanges(state *publication, now time.Time) error {
	server.operator.isIsolated.Store(!state.hasReachedNetwork)
	server.operator.unknownSerials.Store(state.findUnknownSerials(server.monitor.getContact().chain))
	server.operator.examinedRevision.Store(state.network.Revision)
	server.operator.examinedKey.Store(new(state.network.Delegation))
	defer server.operator.examinedKey.Store(nil)
	signed, err := server.operator.publish(now.Add(-server.computeDelayReduction(state)), server.ActivationDelay, &server.offers,
		func() error { return server.listChanges(state, true) })
	if err != nil && !errors.Is(err, errUnchanged) {
		return err
	}
	// Publishing is itself one revision. A concurrent change makes the count differ.
	if state.revision = state.network.Revision; err == nil {
		state.newest, state.revision, state.network.Serial = signed, state.revision+1, signed.Serial
		state.network.Revision, state.network.RosterDigest = state.revision, digestRoster(signed)
		state.unspreadCount, state.earlier = state.unspreadCount+1, server.operator.listEarlierRosters(signed)
		server.Logger.Info("roster published", "serial", signed.Serial, "member_count", signed.ActiveCount(), "activation_round", signed.ActivationRound)
		select {
		case server.rosterFileChanges <- struct{}{}:
		default:
		}
	}
	return nil
}
