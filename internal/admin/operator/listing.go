package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"treecast/internal/admin/appointment"
	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
	"treecast/internal/host/wait"
)

// The operator signs, and the chain orders. Each roster, revocation and cancellation gives the registry a new version,
// which the directories list only if it names the previous one. So of two copies of a registry only one can go on.

const (
	// maxVersionCount earlier versions are kept, because a new epoch can start from one of them.
	maxVersionCount = 64
	// listingTimeout exceeds an election among the directories.
	listingTimeout = 5 * time.Second
	// proposalTimeout covers an election and the exchanges that propose and confirm a version. Each
	// lasts until a call's timeout if one directory is silent and the others have yet to agree.
	proposalTimeout     = 3 * listingTimeout
	listingPollInterval = 25 * time.Millisecond
)

var (
	errSuperseded = fmt.Errorf("the chain lists a change that this registry lacks: %w", errUnknownRoster)
	errRestored   = errors.New("the registry may lack later changes; run \"treecast operator recover\"")
)

// Listing relates the registry to chain.Header.Registry.
type Listing struct {
	// Versions are the latest of this registry and those that Recover has adopted, oldest first. Each is stored before it is proposed.
	Versions []chain.RegistryVersion `json:"versions,omitempty"`
	// IsDue: the last version lacks a change.
	IsDue bool `json:"due,omitempty"`
	// IsSuperseded: the chain has listed a version of another copy, and Recover has not run since.
	IsSuperseded bool `json:"superseded,omitempty"`
	// IsRecovered: no version was listed since Recover, so the next may follow that of another copy.
	IsRecovered bool `json:"recovered,omitempty"`
}

func (listing Listing) getLast() (last chain.RegistryVersion) {
	if len(listing.Versions) > 0 {
		last = listing.Versions[len(listing.Versions)-1]
	}
	return last
}

func (listing Listing) canFollow(listed chain.RegistryVersion) bool {
	return listing.IsRecovered || listed == chain.RegistryVersion{} || slices.Contains(listing.Versions, listed)
}

func (listing *Listing) markRecovered() {
	listing.IsDue, listing.IsSuperseded, listing.IsRecovered = true, false, true
}

// recordCancellation follows a change that keeps a key out if isEffective, and which no earlier copy of the registry may undo.
func (network *Network) recordCancellation(isEffective bool) {
	if isEffective {
		network.NeedsRoster, network.Listing.IsDue = true, true
	}
}

// chainView is what the directory node knows of the chain.
type chainView struct {
	// Until the node has an epoch, epoch is the one that was signed last, or nil.
	epoch   *chain.Epoch
	isFresh bool
	// listed is the head's version, which the node first saw at listedHeight. Most relays have stored replicated.
	listed, replicated chain.RegistryVersion
	listedHeight       chain.Height
}

func (view *chainView) recordStatus(status node.ChainStatus) {
	if status.Epoch == nil {
		return
	}
	head := &status.Epoch.Base
	if view.epoch, view.isFresh = status.Epoch, status.IsFresh; status.HeadCheckpoint != nil {
		head = &status.HeadCheckpoint.Header
	}
	if head.Registry != view.listed {
		view.listed, view.listedHeight = head.Registry, head.Height
	}
	if head.ReplicatedHeight >= view.listedHeight {
		view.replicated = view.listed
	}
}

// isIndependent reports whether other hosts order the changes. A directory on this host alone is
// lost, restored and cut off together with the registry, so no change waits for it.
func (view chainView) isIndependent() bool {
	return slices.ContainsFunc(appointment.ListMembers(view.epoch), func(member roster.Index) bool { return member != directoryIndex })
}

// registryExchange is appointment.ExchangeRegistry.
type registryExchange func(context.Context, appointment.Caller, *chain.Epoch, *chain.RegistryChange) (chain.RegistryVersion, error)

func (state *publication) newCaller() appointment.Caller {
	return newCaller(state.network, state.newest.WithAddresses(state.addressList), state.earlier, state.localAddresses)
}

// readListedVersion tries until ctx ends if mayRetry is set. The directories disagree while they apply a change or an epoch.
func (server *server) readListedVersion(ctx context.Context, state *publication, mayRetry bool) (chain.RegistryVersion, error) {
	for {
		listed, err := server.exchangeRegistry(ctx, state.newCaller(), server.monitor.getContact().chain.epoch, nil)
		if err == nil || !mayRetry || wait.Sleep(ctx, registryPollInterval) != nil {
			return listed, err
		}
	}
}

// needsListing reports whether the registry or the head has changed since the last listChanges, or that has failed.
func (state *publication) needsListing(view chainView) bool {
	listing := state.network.Listing
	return listing.IsDue || listing.getLast() != state.listed || view.listed != state.examinedHead || state.listingErr != nil
}

// hasUnlistedChanges reports whether a copy of the registry from before a change could still go on.
func (state *publication) hasUnlistedChanges(view chainView) bool {
	listing := state.network.Listing
	if view.isIndependent() {
		return listing.IsDue || listing.getLast() != state.listed
	}
	return listing.IsDue || listing.getLast() != view.replicated
}

// listChanges returns nil if the service may release a roster: the chain lists all stored changes, or cannot order them.
func (server *server) listChanges(state *publication, isRosterWaiting bool) (err error) {
	view := server.monitor.getContact().chain
	switch {
	case view.epoch == nil || state.newest == nil:
	case state.network.Listing.IsRecovered && (server.isReadmitting(state) || state.isUndoing(view) || server.isRestoringDirectory(state, view)):
	case view.isIndependent():
		if err = server.proposeVersions(state, state.listingErr == nil); errors.Is(err, appointment.ErrNoQuorum) {
			err = fmt.Errorf("%w; see \"treecast operator directories\"", err)
		}
	default:
		if err = server.checkCanFollow(view.listed); err == nil && view.isFresh && !isRosterWaiting {
			_ = server.proposeVersions(state, false) // hasUnlistedChanges shows a failure, and the next poll repeats the attempt.
		}
	}
	state.examinedHead, state.listingErr = view.listed, err
	return err
}

// isUndoing reports whether the newest roster is a thief's, or lacks a quorum of the directories.
// Only the recovery's rosters can bring those directories back, so they cannot list them.
func (state *publication) isUndoing(view chainView) bool {
	listedCount := 0
	for _, member := range appointment.ListMembers(view.epoch) {
		if _, isRelay := state.newest.RelayRank(member); isRelay {
			listedCount++
		}
	}
	return state.network.isStolen(state.newest) || listedCount < view.epoch.GetTerm().GetQuorum()
}

// isRestoringDirectory reports whether the next roster brings a directory back. The others may lack a quorum
// without it, because the restoration has erased the one on this host.
func (server *server) isRestoringDirectory(state *publication, view chainView) (isRestoring bool) {
	unlisted := slices.DeleteFunc(appointment.ListMembers(view.epoch), func(member roster.Index) bool {
		_, isRelay := state.newest.RelayRank(member)
		return isRelay
	})
	return len(unlisted) > 0 && server.operator.view(func(registry *registry) error {
		desks, err := registry.listDesks()
		isRestoring = slices.ContainsFunc(desks, func(desk *Desk) bool { return desk.IsRelay() && slices.Contains(unlisted, desk.Index) })
		return err
	}) == nil && isRestoring
}

// proposeVersions returns nil once a quorum has applied a version with all changes that were stored before the call.
func (server *server) proposeVersions(state *publication, mayRetry bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), listingTimeout)
	defer cancel()
	network, head := *server.operator.loadedNetwork.Load(), server.monitor.getContact().chain.listed
	if network.Serial > network.Delegation.MaxSerial {
		return errKeyRetired
	}
	listed, err := server.readListedVersion(ctx, state, mayRetry)
	// The directories need not agree on a version that a thief keeps changing.
	if err != nil && network.getRetiredEnd() == 0 {
		return err
	}
	if err == nil {
		ctx, cancel = context.WithTimeout(context.Background(), proposalTimeout)
		defer cancel()
	}
	for hasAllChanges := !network.Listing.IsDue; listed != network.Listing.getLast() || !hasAllChanges; {
		if err := server.checkCanFollow(listed); err != nil {
			return err
		}
		// An unlisted version is proposed again, so that an outage evicts no listed one.
		last := network.Listing.getLast()
		if listed == last || last.Serial < max(listed.Serial, network.getRetiredEnd()) ||
			network.Listing.IsRecovered && (!hasAllChanges || !slices.Contains(network.Listing.Versions, listed)) {
			if network, err = server.operator.addVersion(listed); err != nil {
				return err
			}
			hasAllChanges = true
		} else if wait.Sleep(ctx, listingPollInterval) != nil {
			return fmt.Errorf("%w before the timeout", appointment.ErrNoQuorum)
		}
		change := chain.SignRegistryChange(network.getSigner(), listed, network.Listing.getLast(), network.getRetiredEnd())
		if applied, err := server.exchangeRegistry(ctx, state.newCaller(), server.monitor.getContact().chain.epoch, change); err == nil {
			listed = applied
		}
	}
	state.listed = listed
	return server.operator.finishRecovery(network, head)
}

// getRetiredEnd returns chain.RegistryChange.RetiredEnd.
func (network Network) getRetiredEnd() uint64 {
	if network.Listing.IsRecovered {
		return network.MinSerial
	}
	return 0
}

// checkCanFollow returns errSuperseded if another copy of the registry has proposed listed, and stores that for Recover.
func (server *server) checkCanFollow(listed chain.RegistryVersion) error {
	if server.operator.loadedNetwork.Load().Listing.canFollow(listed) {
		return nil
	}
	return errors.Join(errSuperseded, server.operator.update(func(registry *registry) error {
		registry.Listing.IsSuperseded = !registry.Listing.canFollow(listed)
		return nil
	}))
}

// addVersion stores a version that can follow listed.
func (operator *Operator) addVersion(listed chain.RegistryVersion) (network Network, err error) {
	err = operator.update(func(registry *registry) error {
		if listed.Serial > registry.Serial && listed.Serial >= registry.MinSerial {
			// A lost host may have given that roster to a few members, so the next one must exceed it.
			registry.Serial, registry.NeedsRoster = listed.Serial, true
		} else {
			registry.JoinCount++
		}
		next, seed, listing := chain.RegistryVersion{Serial: max(registry.Serial, registry.MinSerial)}, drawSeed(), &registry.Listing
		copy(next.ID[:], seed[:])
		if listing.IsRecovered && !slices.Contains(listing.Versions, listed) { // A new epoch's base can still have it.
			listing.Versions = append(listing.Versions, listed)
		}
		listing.Versions, listing.IsDue = append(listing.Versions[max(len(listing.Versions)+1-maxVersionCount, 0):], next), false
		network = registry.Network
		return nil
	})
	return network, err
}

// finishRecovery follows the listing of listed's last version. The directory node's head had earlierHead before that, and may still.
func (operator *Operator) finishRecovery(listed Network, earlierHead chain.RegistryVersion) error {
	if !listed.Listing.IsRecovered {
		return nil
	}
	return operator.update(func(registry *registry) error {
		listing := &registry.Listing
		if listing.IsRecovered = false; !listing.canFollow(earlierHead) {
			listing.Versions = slices.Insert(listing.Versions, max(len(listing.Versions)-1, 0), earlierHead)
		}
		registry.JoinCount++
		return nil
	})
}

// checkMayAdmit reads the chain before claim admits a key, because a service cannot notice that its memory was restored.
func (server *server) checkMayAdmit(ctx context.Context, claim []byte) error {
	state, view := server.state.Load(), server.monitor.getContact().chain
	if view.epoch == nil || state.newest == nil || state.isAlone {
		return nil
	}
	var caller *Desk
	if err := server.operator.view(func(registry *registry) (err error) {
		caller, err = registry.findClaimant(claim)
		return err
	}); err != nil || caller == nil || !caller.canBeAdmitted(time.Now()) {
		return err
	}
	if !view.isIndependent() {
		return server.checkCanFollow(view.listed)
	}
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	listed, err := server.readListedVersion(ctx, state, true)
	if err != nil && server.hasNoNetworkConfirmation() {
		return nil
	} else if err != nil {
		return err
	}
	return server.checkCanFollow(listed)
}

// hasNoNetworkConfirmation also sees one that the publisher has yet to report, because it waits for the directories too.
func (server *server) hasNoNetworkConfirmation() bool {
	network, err := server.operator.ReadNetwork()
	return err == nil && network.IsAlone && time.Now().Before(network.AloneExpiry) || server.state.Load().isAlone
}
