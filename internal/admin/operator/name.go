package operator

import (
	"context"
	"net/http"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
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
	return server.certifyName(own, own.Entry.Keys.Identity)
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

func (server *server) certifyName(caller *Desk, identity keys.IdentityPublic) ([]byte, error) {
	state := server.state.Load()
	if caller == nil || caller.IsRevoked || !isListed(state.newest, caller, identity) || isPlaceholder(caller.Name) {
		return nil, enrollment.NewRefusal("the operator has no name for a member with this key")
	}
	return roster.CertifyName(state.network.getSigner().Key, caller.Index, identity, caller.Name)
}
