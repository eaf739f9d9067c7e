package operator

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/cloudflare/circl/dh/x25519"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/transport"
)

// relayTester is enrollment.MeasureRelay, or a function that queues for it.
type relayTester func(ctx context.Context, address netip.AddrPort, token enrollment.Secret) (float64, error)

var (
	errRelayBarred  = errors.New("the operator does not admit it as a relay")
	errKeptRole     = errors.New(enrollment.KeptRoleReason)
	errRoleUnknown  = errors.New("the operator's restored records do not show whether it has relayed; to relay, join with --relay yes")
	errAddressTaken = errors.New("another relay has the address")
	errKeyRefused   = enrollment.NewRefusal("the operator has revoked or replaced this desk's key; ask for a new invitation")
)

// join redeems an invitation for a desk at source. The registry is not held during
// the relay test, so the request is checked before and after it.
func (operator *Operator) join(ctx context.Context, request enrollment.JoinRequest, source netip.Addr, testRelay relayTester) (response enrollment.JoinResponse, err error) {
	var desk *Desk
	var directory netip.Addr
	if err := operator.view(func(registry *registry) (err error) {
		directory = registry.Addresses.Directory.Addr()
		desk, err = registry.checkJoin(request)
		return err
	}); err != nil {
		return response, err
	}
	var reason error
	switch offer := request.Relay; {
	case offer == nil:
		reason = errors.New("it joined with --relay no")
	case desk.IsRelayBarred:
		reason = errRelayBarred
	case offer.IsDefault && desk.IsRoleUnknown:
		reason = errRoleUnknown
	case offer.IsDefault && desk.Entry != nil && !desk.Entry.Address.IsValid():
		reason = errKeptRole
	case !isReachableLike(source, directory):
		reason = fmt.Errorf("members that reach %s may be unable to reach its address %s", directory, source)
	case offer.Port == 0 && desk.Entry != nil && desk.Entry.Address == netip.AddrPortFrom(source, cmp.Or(offer.ListedPort, desk.Entry.Address.Port())):
		response.RelayAddress = desk.Entry.Address
	case offer.Port == 0:
		response.RelayAddress, reason = operator.findRunningRelay(ctx, desk, netip.AddrPortFrom(source, offer.ListedPort))
	default:
		response.RelayAddress = netip.AddrPortFrom(source, offer.Port)
		response.UploadMbitsPerSecond, reason = testRelay(ctx, response.RelayAddress, offer.Token)
	}
	if ctx.Err() != nil {
		return response, ctx.Err()
	}
	err = operator.updateForDesk(ctx, func(registry *registry) (err error) {
		if desk, err = registry.checkJoin(request); err != nil {
			return err
		}
		if reason == nil && desk.IsRelayBarred {
			reason = errRelayBarred
		} else if reason == nil {
			reason = registry.checkAddressIsFree(response.RelayAddress, desk)
		}
		if response.Name = desk.Name; reason != nil {
			if request.Relay != nil && request.Relay.IsRequired && !errors.Is(reason, errKeptRole) {
				return enrollment.NewRefusal(enrollment.RelayRefusalPrefix+"%v. The invitation is still valid", reason)
			}
			response.RelayAddress, response.NonRelayReason = netip.AddrPort{}, reason.Error()
			response.MayBeOutbound = request.Relay != nil && mayBeOutbound(reason)
		}
		registry.JoinCount++
		desk.IsRedeemed, desk.Joined = true, &Entry{Keys: request.Keys, Address: response.RelayAddress}
		return errors.Join(registry.claimEntry(desk, *desk.Joined), registry.putDesk(desk))
	})
	return response, err
}

// findRunningRelay returns address if the desk's node, which holds that port, answers there with its listed key.
func (operator *Operator) findRunningRelay(ctx context.Context, desk *Desk, address netip.AddrPort) (netip.AddrPort, error) {
	portErr := errors.New("its port is in use; stop the program that has it, which may be this desk's node, or choose another with --port")
	newest, _ := operator.findNewestRoster() // The publisher reports an error.
	if newest == nil || !desk.IsPublicRelay() || address.Port() != desk.Entry.Address.Port() {
		return netip.AddrPort{}, portErr
	}
	if transport.CallRelayAt(ctx, newest, desk.Index, address, func(*tls.Conn) error { return nil }) != nil {
		return netip.AddrPort{}, fmt.Errorf("its node does not answer at %s, and %w", address, portErr)
	}
	return address, nil
}

// updateForDesk is update in a queue of its own. Thousands of desks may join at
// once, and the publisher and each check-in then wait for only one of their writes.
func (operator *Operator) updateForDesk(ctx context.Context, change func(*registry) error) error {
	operator.admissionMutex.Lock()
	defer operator.admissionMutex.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	return operator.update(change)
}

// checkJoin returns the desk whose invitation the request may redeem.
func (registry *registry) checkJoin(request enrollment.JoinRequest) (*Desk, error) {
	digest := digestSecret(request.Secret)
	desk, err := registry.findClaimant(digest)
	switch {
	case err != nil:
		return nil, err
	case desk == nil || !desk.hasInvitation(digest):
		return nil, enrollment.NewRefusal("the invitation was cancelled or replaced; ask the operator for a new one")
	case desk.Joined != nil && desk.Joined.Keys == request.Keys && (request.Relay == nil || !desk.IsInvitationUnconfirmed):
		return desk, nil // A suspended desk may still withdraw its offer to relay.
	case desk.hasUnconfirmedInvitation(time.Now()):
		return nil, enrollment.NewRefusal(unconfirmedInvitationReason)
	case desk.IsRedeemed:
		return nil, enrollment.NewRefusal(enrollment.UsedInvitationPrefix + "If this desk used it, run \"treecast node\"; otherwise tell the operator at once")
	case !time.Now().Before(desk.InvitationExpiry):
		return nil, enrollment.NewRefusal("the invitation expired at %s; ask the operator for a new one", desk.InvitationExpiry.Format(time.DateTime+" MST"))
	case isLowOrder(request.Keys.Transport) || isLowOrder(request.Keys.Onion):
		return nil, enrollment.NewRefusal("the transport or onion key is not a valid X25519 key")
	}
	for _, claim := range (Entry{Keys: request.Keys}).listClaims() {
		// The desk's own earlier join may have recorded the key, with its answer lost.
		switch owner, err := registry.findClaimant(claim); {
		case err != nil:
			return nil, err
		case owner != nil && (owner.Name != desk.Name || owner.Entry != nil && owner.Entry.Keys.Identity == request.Keys.Identity):
			return nil, enrollment.NewRefusal("the key was registered before; delete the files node.key.draft* and join again")
		}
	}
	return desk, nil
}

func isLowOrder(public [keys.Size]byte) bool {
	var shared x25519.Key
	return !x25519.Shared(&shared, &x25519.Key{1}, (*x25519.Key)(&public))
}

// isReachableLike reports whether everyone who can reach directory can reach ip.
func isReachableLike(ip, directory netip.Addr) bool {
	switch {
	case ip.Is4() != directory.Is4():
		return false
	case directory.IsLoopback():
		return ip.IsLoopback()
	}
	return ip.IsGlobalUnicast() && (!isPrivate(ip) || isPrivate(directory))
}

// sharedAddressSpace is that of carrier-grade NAT, RFC 6598.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

func isPrivate(ip netip.Addr) bool { return ip.IsPrivate() || sharedAddressSpace.Contains(ip) }

func (registry *registry) checkAddressIsFree(address netip.AddrPort, desk *Desk) error {
	owner, err := registry.findClaimant([]byte(address.String()))
	if owner != nil && owner.Name != desk.Name &&
		(owner.IsRelay() && owner.Entry.Address == address || owner.Joined != nil && owner.Joined.Address == address) {
		return fmt.Errorf("%w %s; choose another port with --port", errAddressTaken, address)
	}
	return err
}

// checkIn returns the desk whose running node holds identity, and lets the next
// roster list that key if it has only joined so far.
func (operator *Operator) checkIn(identity keys.IdentityPublic) (desk *Desk, err error) {
	hasJoined := false
	findDesk := func(registry *registry) (err error) {
		if desk, err = registry.findClaimant(identity[:]); err != nil {
			return err
		}
		if hasJoined = desk != nil && desk.Joined != nil && desk.Joined.Keys.Identity == identity; hasJoined ||
			desk != nil && desk.isMember() && desk.Entry.Keys.Identity == identity {
			return nil
		}
		return errKeyRefused
	}
	if err := operator.view(findDesk); err != nil || !hasJoined || desk.IsInvitationUnconfirmed {
		return desk, err
	}
	err = operator.updateForDesk(context.Background(), func(registry *registry) error {
		if err := findDesk(registry); err != nil || !hasJoined {
			return err
		}
		if desk.IsInvitationUnconfirmed {
			return errUnchanged
		}
		if desk.IsPublicRelay() && !desk.Joined.Address.IsValid() && registry.Serial != 0 {
			// No roster could be signed with fewer public relays, so the desk keeps its entry for now.
			members, err := registry.listMembers()
			if err != nil || countPublicRelays(members) <= roster.MinRelayCount {
				return cmp.Or(err, errUnchanged)
			}
		}
		if registry.RelayCount == 0 { // The second release did not store it.
			if newest, err := operator.findNewestRoster(); err != nil {
				return err
			} else if newest != nil {
				registry.RelayCount = newest.RelayCount()
			}
		}
		return registry.activateEntry(desk, *desk.Joined)
	})
	if errors.Is(err, errUnchanged) {
		return desk, nil
	}
	return desk, err
}
