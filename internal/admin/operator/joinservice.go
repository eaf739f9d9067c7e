package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/admin/rotation"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/desk"
)

const (
	// maxRelayTestCount tests share the host's download, at 20 Mbit/s or more each.
	maxRelayTestCount = 4
	// checkInsPerDelay is how often a waiting node asks within one activation delay.
	checkInsPerDelay = 10
	minCheckInDelay  = 500 * time.Millisecond
)

func (server *server) newJoinHandler() http.Handler {
	mux := http.NewServeMux()
	for path, serve := range map[string]func(*http.Request, keys.IdentityPublic) ([]byte, error){
		enrollment.PathJoin: server.serveJoin, enrollment.PathCheckIn: server.serveCheckIn, enrollment.PathRoster: server.serveRoster,
		enrollment.PathOffer: server.serveOffer, enrollment.PathName: server.serveName, enrollment.PathMove: server.serveMove,
		enrollment.PathUDPTest: server.serveUDPTest,
	} {
		mux.Handle("POST "+path, server.newEndpoint(enrollment.MaxMessageSize, func(_ http.ResponseWriter, request *http.Request, identity keys.IdentityPublic) ([]byte, error) {
			return serve(request, identity)
		}))
	}
	mux.Handle("POST "+enrollment.PathOutbound, server.newEndpoint(enrollment.MaxUploadSize, server.serveOutbound))
	return mux
}

func (server *server) newEndpoint(maxBodySize int64, serve func(http.ResponseWriter, *http.Request, keys.IdentityPublic) ([]byte, error)) http.Handler {
	return http.MaxBytesHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body []byte
		identity, err := enrollment.GetClientIdentity(request.TLS)
		if err == nil && request.URL.Path != enrollment.PathJoin && request.URL.Path != enrollment.PathUDPTest {
			err = server.checkMayAnswer(request.Context(), identity)
		}
		if err == nil {
			body, err = serve(writer, request, identity)
		}
		if refusal, isRefusal := errors.AsType[*enrollment.Refusal](err); isRefusal {
			body, _ = json.Marshal(refusal)
			writer.WriteHeader(http.StatusForbidden)
		} else if err != nil {
			server.Logger.Warn("a join request failed", "error", err)
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = writer.Write(body)
	}), maxBodySize)
}

// checkMayAnswer keeps an outdated registry from admitting a desk, assigning another member's index
// or refusing a valid key. Listed members need not wait, because they may be the relays that the
// directory node has to reach, and lack the roster.
func (server *server) checkMayAnswer(ctx context.Context, identity keys.IdentityPublic) error {
	err := server.waitUnlessExempt(ctx, identity[:], func(state *publication, caller *Desk) bool {
		return isListed(state.newest, caller, identity)
	})
	if newest := server.state.Load().newest; err != nil || newest == nil {
		return err
	} else if _, hasEntry := newest.FindMember(identity); hasEntry {
		return nil
	}
	return server.checkMayAdmit(ctx, identity[:])
}

// checkMayRedeem exempts an invitation that is newer than this start, because no later registry can have cancelled it.
func (server *server) checkMayRedeem(ctx context.Context, secret enrollment.Secret) error {
	if err := server.waitUnlessExempt(ctx, digestSecret(secret), func(state *publication, caller *Desk) bool {
		return !state.network.IsRestored && caller.InvitationRevision > server.startRevision
	}); err != nil {
		return err
	}
	return server.checkMayAdmit(ctx, digestSecret(secret))
}

func (server *server) waitUnlessExempt(ctx context.Context, claim []byte, isExempt func(*publication, *Desk) bool) error {
	if state := server.state.Load(); errors.Is(state.checkRegistryIsCurrent(server.monitor.getContact()), errNoContact) {
		var caller *Desk
		if err := server.operator.view(func(registry *registry) (err error) {
			caller, err = registry.findClaimant(claim)
			return err
		}); err != nil || caller != nil && isExempt(state, caller) {
			return err
		}
	}
	return server.waitUntilRegistryIsCurrent(ctx)
}

func (server *server) serveJoin(request *http.Request, identity keys.IdentityPublic) ([]byte, error) {
	var join enrollment.JoinRequest
	if err := json.NewDecoder(request.Body).Decode(&join); err != nil {
		return nil, enrollment.NewRefusal("the request is malformed: %v", err)
	}
	if join.Keys.Identity != identity {
		return nil, enrollment.NewRefusal("the identity key differs from the one in the client certificate")
	}
	source, err := netip.ParseAddrPort(request.RemoteAddr)
	if err != nil {
		return nil, err
	}
	if err := server.checkMayRedeem(request.Context(), join.Secret); err != nil {
		return nil, err
	}
	response, err := server.operator.join(request.Context(), join, source.Addr().Unmap(), server.addUploadRetries(server.testRelay))
	if err != nil {
		return nil, err
	}
	server.Logger.Info("a desk joined", "name", response.Name, "is_relay", response.RelayAddress.IsValid())
	return json.Marshal(response)
}

func (server *server) testRelay(ctx context.Context, address netip.AddrPort, token enrollment.Secret) (float64, error) {
	select {
	case server.relayTestPermits <- struct{}{}:
		defer func() { <-server.relayTestPermits }()
		return enrollment.MeasureRelay(ctx, address, token)
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (server *server) serveCheckIn(_ *http.Request, identity keys.IdentityPublic) ([]byte, error) {
	caller, err := server.operator.checkIn(identity)
	if errors.Is(err, errKeyRefused) {
		contact := server.monitor.getContact()
		return nil, &enrollment.Refusal{Reason: err.Error(), SerialInForce: min(contact.serialInForce, contact.spreadSerial),
			Revocations: server.state.Load().network.Revocations}
	} else if err != nil {
		return nil, err
	}
	state := server.state.Load()
	response := enrollment.CheckInResponse{
		IsListed:     isListed(state.newest, caller, identity) && server.isKnownToRelays(state, caller),
		NetworkTime:  server.monitor.getContact().getNetworkTime(),
		RetryAfterMs: server.getCheckInDelay(state).Milliseconds(),
		IsRestored:   state.network.IsRestored,
	}
	switch {
	case response.IsListed:
		response.Serial = state.newest.Serial
		contact := server.monitor.getContact()
		response.HasSpread = state.isAlone || contact.spreadSerial >= response.Serial
		response.IsUnsent = !response.HasSpread && contact.spreadSerial != 0 && contact.neighborSerial < response.Serial &&
			!isHalfOfRelays(server.countWaitingRelays(state, contact, caller), caller)
	case isListed(state.newest, caller, identity):
		response.Reason = "a roster lists this desk, and has yet to reach the relays; if this lasts, tell the operator"
	case caller.IsInvitationUnconfirmed && caller.Joined != nil && caller.Joined.Keys.Identity == identity:
		response.Reason = unconfirmedInvitationReason
	case caller.Joined != nil && caller.Joined.Keys.Identity == identity:
		response.Reason = fmt.Sprintf("the network needs %d relays, so this desk stays one with its old key until another has joined", roster.MinRelayCount)
	case state.newest == nil && state.obstacle != nil:
		response.Reason = fmt.Sprintf("the network starts once %d desks that can relay at an open port have joined and run their nodes", roster.MinRelayCount-1)
	case state.obstacle != nil:
		response.Reason = "the operator's roster updates are held up; the operator's status says why"
	case state.isPending(response.NetworkTime, server.ActivationDelay):
		response.Reason = "the operator lists this desk in its next roster, which it publishes after " + desk.GetActivationTime(state.newest.Header).UTC().Format(time.DateTime+" MST")
	default:
		response.Reason = "the operator is about to publish a roster that lists this desk"
	}
	return json.Marshal(response)
}

func (server *server) serveRoster(_ *http.Request, identity keys.IdentityPublic) ([]byte, error) {
	caller, err := server.operator.checkIn(identity)
	if err != nil {
		return nil, err
	}
	state := server.state.Load()
	if !isListed(state.newest, caller, identity) || !server.isKnownToRelays(state, caller) {
		return nil, enrollment.NewRefusal("no roster lists this desk yet")
	}
	return state.newest.Bytes(), nil
}

func (server *server) serveOffer(request *http.Request, identity keys.IdentityPublic) ([]byte, error) {
	var offer rotation.Offer
	if err := json.NewDecoder(request.Body).Decode(&offer); err != nil || isLowOrder(offer.Next) {
		return nil, enrollment.NewRefusal("the offer is malformed, or its key is not a valid X25519 key")
	}
	// The roster authenticates an offer, so that offers never wait for the registry.
	if newest := server.state.Load().newest; newest != nil {
		if index, isMember := newest.FindMember(identity); isMember && server.offers.Add(newest, index, offer) == nil {
			return nil, nil
		}
	}
	return nil, enrollment.NewRefusal("%v", rotation.ErrOutdatedOffer)
}

// isKnownToRelays reports whether the relays, if there are any, have a roster with the caller's key. They
// refuse any other key, so new relays with a roster that has not spread could form a second network.
func (server *server) isKnownToRelays(state *publication, caller *Desk) bool {
	contact := server.monitor.getContact()
	if caller.SerialBeforeEntry == 0 || state.isAlone || contact.spreadSerial > caller.SerialBeforeEntry {
		return true
	}
	// A majority of the new roster can need the relays that wait here, so one of the earlier roster counts too.
	// A link outlasts a partition by seconds, so only a neighbor that has taken the roster counts as reachable.
	reachableCount := float64(1 + contact.holderCount)
	if contact.serialInForce == state.newest.Serial {
		reachableCount = max(reachableCount, contact.reachableShare*float64(state.newest.RelayCount()))
	}
	waitingCount := server.countWaitingRelays(state, contact, caller)
	return isHalfOfRelays(waitingCount, caller) ||
		contact.neighborSerial > caller.SerialBeforeEntry && 2*(reachableCount+float64(waitingCount)) > float64(caller.RelayCountBeforeEntry)
}

// countWaitingRelays returns the number of relays of the caller's earlier roster that wait for
// their new keys' roster. It records the caller as one, or returns 0 if it is none.
func (server *server) countWaitingRelays(state *publication, contact contact, caller *Desk) int {
	if !caller.WasRelayBeforeEntry || contact.spreadSerial > caller.SerialBeforeEntry {
		return 0
	}
	return server.waitingRelays.recordCheckIn(caller, server.getCheckInDelay(state)+requestReadTimeout, contact.serialInForce)
}

// isHalfOfRelays reports whether waitingCount relays and the directory node are a majority of the caller's
// earlier roster. That node may then have no neighbor until they get the roster.
func isHalfOfRelays(waitingCount int, caller *Desk) bool {
	return caller.RelayCountBeforeEntry > 0 && 2*waitingCount >= caller.RelayCountBeforeEntry
}

func (server *server) getCheckInDelay(state *publication) time.Duration {
	return max(chooseActivationDelay(server.ActivationDelay, state.network.MemberCount)/checkInsPerDelay, minCheckInDelay)
}

func isListed(newest *roster.Roster, caller *Desk, identity keys.IdentityPublic) bool {
	return caller.isMember() && caller.Entry.Keys.Identity == identity &&
		newest != nil && newest.IsActive(caller.Index) && newest.Member(caller.Index).Keys.Identity == identity
}
