package operator

import (
	"context"
	"net/http"
	"slices"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/desk"
)

// certifyOwnName is daemon.Options.FetchNameCertificate for the operator's node, which has no join address.
func (server *server) certifyOwnName(context.Context) ([]byte, error) {
	var own *Desk
	if err := server.operator.view(func(registry *registry) (err error) {
		own, err = registry.getDesk(directoryName)
		return err
	}); err != nil {
		return nil, err
	}
	identity := own.Entry.Keys.Identity
	if inForce := server.findRosterInForce(); inForce != nil {
		identity = inForce.Member(directoryIndex).Keys.Identity
	}
	return server.certifyName(own, identity)
}

// serveName certifies the name under which the operator has invited a listed member.
func (server *server) serveName(_ *http.Request, identity keys.IdentityPublic) ([]byte, error) {
	var caller *Desk
	if err := server.operator.view(func(registry *registry) (err error) {
		caller, err = registry.findClaimant(identity[:])
		return err
	}); err != nil {
		return nil, err
	}
	return server.certifyName(caller, identity)
}

// certifyName uses the keys of the roster in force, against which desks verify the certificate.
func (server *server) certifyName(caller *Desk, identity keys.IdentityPublic) ([]byte, error) {
	network, inForce := server.state.Load().network, server.findRosterInForce()
	if caller == nil || !caller.isMember() || caller.IsRevoked || isPlaceholder(caller.Name) ||
		inForce == nil || !inForce.IsActive(caller.Index) || inForce.Member(caller.Index).Keys.Identity != identity {
		return nil, enrollment.NewRefusal("the operator has no name for a member with this key")
	}
	key := network.getSigner().Key
	for _, seed := range network.listRetiredSeeds() {
		if retired := keys.NewSigningPrivate(seed); retired.Public() == inForce.GetSigningKey() {
			key = retired
		}
	}
	return roster.CertifyName(key, caller.Index, identity, caller.Name)
}

func (network Network) listRetiredSeeds() [][keys.Size]byte {
	return append(slices.Clone(network.EarlierSigningSeeds), network.PreviousSigningSeed)
}

// keepSigningSeed precedes a rotation. It drops the earlier keys that have signed none of the directory node's rosters.
func (network *Network) keepSigningSeed(rosters []*roster.Roster) {
	network.EarlierSigningSeeds = slices.DeleteFunc(network.listRetiredSeeds(), func(seed [keys.Size]byte) bool {
		key := keys.NewSigningPrivate(seed).Public()
		return !slices.ContainsFunc(rosters, func(stored *roster.Roster) bool { return stored.GetSigningKey() == key })
	})
	network.PreviousSigningSeed = network.SigningSeed
}

// findRosterInForce returns the newest roster, which may be nil, if no earlier one is known to be in force.
func (server *server) findRosterInForce() *roster.Roster {
	state, now := server.state.Load(), server.monitor.getContact().getNetworkTime()
	for _, candidate := range append([]*roster.Roster{state.newest}, state.earlier...) {
		if candidate != nil && !desk.GetActivationTime(candidate.Header).After(now) {
			return candidate
		}
	}
	return state.newest
}
