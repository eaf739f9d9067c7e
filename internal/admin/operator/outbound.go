package operator

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
)

// mayBeOutbound reports whether a desk that is no public relay for reason should try to be an outbound one.
func mayBeOutbound(reason error) bool {
	isSlow := errors.As(reason, new(enrollment.UploadError)) && !isSilent(reason)
	return !isSlow && !errors.Is(reason, errRelayBarred) && !errors.Is(reason, errKeptRole) && !errors.Is(reason, errRoleUnknown)
}

// serveOutbound reads the body only from a desk that needs the test, and only once the host's download has room for it.
func (server *server) serveOutbound(writer http.ResponseWriter, request *http.Request, identity keys.IdentityPublic) ([]byte, error) {
	var response enrollment.OutboundResponse
	if err := server.operator.view(func(registry *registry) error {
		desk, _, err := registry.findOutboundCandidate(identity)
		response.IsAdmitted = err == nil && desk.IsRelay() && desk.Entry.IsOutbound
		return err
	}); err != nil {
		return nil, err
	}
	if !response.IsAdmitted {
		controller := http.NewResponseController(writer)
		_ = controller.SetReadDeadline(time.Now().Add(enrollment.RequestTimeout)) // A connection of the service supports deadlines.
		select {
		case server.relayTestPermits <- struct{}{}:
		case <-request.Context().Done():
			return nil, request.Context().Err()
		}
		_ = controller.SetReadDeadline(time.Now().Add(enrollment.MaxUploadDuration))
		response.UploadMbitsPerSecond = enrollment.MeasureUpload(request.Body)
		<-server.relayTestPermits
		response.IsAdmitted = response.UploadMbitsPerSecond >= enrollment.MinRelayMbitsPerSecond
	}
	if response.IsAdmitted {
		if err := server.operator.makeOutbound(request.Context(), identity); err != nil {
			return nil, err
		}
	}
	return json.Marshal(response)
}

// makeOutbound has no inverse, because appointments assume that a relay stays one for as long as it has its key.
func (operator *Operator) makeOutbound(ctx context.Context, identity keys.IdentityPublic) error {
	err := operator.updateForDesk(ctx, func(registry *registry) error {
		desk, entry, err := registry.findOutboundCandidate(identity)
		if err != nil {
			return err
		} else if entry.IsOutbound {
			return errUnchanged
		}
		entry.IsOutbound = true
		return registry.putDesk(desk)
	})
	if errors.Is(err, errUnchanged) {
		return nil
	}
	return err
}

// findOutboundCandidate returns the desk and its entry with identity, unless that cannot be an outbound relay.
func (registry *registry) findOutboundCandidate(identity keys.IdentityPublic) (desk *Desk, entry *Entry, err error) {
	switch desk, err = registry.findClaimant(identity[:]); {
	case err != nil:
		return nil, nil, err
	case desk != nil && desk.Joined != nil && desk.Joined.Keys.Identity == identity:
		entry = desk.Joined
	case desk != nil && desk.isMember() && desk.Entry.Keys.Identity == identity:
		entry = desk.Entry
	default:
		return nil, nil, errKeyRefused
	}
	if entry.Address.IsValid() {
		return nil, nil, enrollment.NewRefusal("this desk is a public relay at %s; to change that, ask for a new invitation, and join with --relay outbound", entry.Address)
	} else if desk.IsRelayBarred {
		return nil, nil, enrollment.NewRefusal("%v", errRelayBarred)
	}
	return desk, entry, nil
}
