package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
	"treecast/internal/host/portmap"
)

// joinAttempt is the outcome of one join request.
type joinAttempt struct {
	response enrollment.JoinResponse
	err      error
	// isUnreachable: the relay test got no answer. wasReached: its connection arrived at this host.
	isUnreachable, wasReached bool
}

// requestJoin redeems invitation. If the relay test cannot reach a desk behind a router, it repeats the request with
// each other way in which the port may be forwarded, and stores the one that has worked in options.
func (options *JoinOptions) requestJoin(ctx context.Context, invitation enrollment.Invitation, member keys.MemberPrivate) (enrollment.JoinResponse, error) {
	service, err := enrollment.NewClient(invitation.Service, member)
	if err != nil {
		return enrollment.JoinResponse{}, err
	}
	service.Source = enrollment.Source{IP: options.Address, IsRelay: options.Relay.offersPort()}
	attemptAt := func(listenAddress netip.AddrPort) joinAttempt {
		return options.attemptJoin(ctx, service, enrollment.JoinRequest{Secret: invitation.Secret, Keys: enrollment.MemberKeys(member.Public())}, listenAddress)
	}
	listenIP := netip.IPv4Unspecified() // all interfaces, unless the whole network is on loopback
	if address, _ := netip.ParseAddrPort(invitation.Address); address.Addr().IsLoopback() {
		listenIP = address.Addr()
	}
	// The test must reach the address that the node will bind.
	listenAddress := cmp.Or(options.listenAddress, netip.AddrPortFrom(listenIP, options.Port))
	first := attemptAt(listenAddress)
	if !first.isUnreachable {
		return first.response, first.err
	}
	localIP, serviceIP := service.GetLastPath()
	gateway := portmap.FindGateway(localIP, serviceIP)
	if !gateway.IsValid() {
		return first.response, first.err
	}
	if !options.listenAddress.IsValid() && !first.wasReached && options.Port != DefaultPort && options.apiPort != DefaultPort {
		defaultAddress := netip.AddrPortFrom(listenIP, DefaultPort)
		if attempt := attemptAt(defaultAddress); attempt.mayBeRelay() {
			options.listenAddress = defaultAddress
			return attempt.response, attempt.err
		}
	}
	if err := diskio.WriteFileAtomically(options.gatewayFile, []byte(gateway.String()), config.SecretFileMode); err != nil {
		return first.response, err
	}
	remove, err := portmap.Mapping{Gateway: gateway, ExternalPort: options.Port, InternalPort: listenAddress.Port(), Owner: options.mappingOwner}.Add(ctx)
	if err == nil {
		defer remove()
		if attempt := attemptAt(listenAddress); attempt.mayBeRelay() || !attempt.isUnreachable {
			options.gateway = gateway
			return attempt.response, attempt.err
		}
		err = fmt.Errorf("the router %s has mapped the port, but a second router or a firewall blocks it", gateway)
	}
	_ = os.Remove(options.gatewayFile)
	return first.addAdvice(fmt.Sprintf("This host is behind a router, and automatic forwarding has failed: %v. Forward TCP and UDP port %d to %s; "+
		"if the router's two ports differ, pass the external one as --port and this host's as --listen-port",
		err, options.Port, netip.AddrPortFrom(localIP, listenAddress.Port())))
}

// errUntestable marks a port that this host cannot bind.
var errUntestable = errors.New("cannot test port")

// mayBeRelay is also true if the service's answer was lost.
func (attempt joinAttempt) mayBeRelay() bool {
	if attempt.err == nil {
		return attempt.response.RelayAddress.IsValid()
	}
	return !errors.As(attempt.err, new(*enrollment.Refusal)) && !errors.Is(attempt.err, errUntestable)
}

func (attempt joinAttempt) addAdvice(advice string) (enrollment.JoinResponse, error) {
	if attempt.err != nil {
		return attempt.response, fmt.Errorf("%w. %s", attempt.err, advice)
	}
	attempt.response.NonRelayReason += ". " + advice
	return attempt.response, nil
}

// attemptJoin sends request, and answers the relay test at listenAddress meanwhile.
func (options *JoinOptions) attemptJoin(
	ctx context.Context, service *enrollment.Client, request enrollment.JoinRequest, listenAddress netip.AddrPort,
) (attempt joinAttempt) {
	var responder *enrollment.Responder
	if service.Source.IsRelay {
		request.Relay = &enrollment.RelayOffer{IsRequired: options.Relay == RelayYes, IsDefault: options.isRelayDefault, ListedPort: options.listedPort}
		// Without a test, the service keeps listedPort. That is right only if the desk's running node has the same ports.
		isPortChanged := options.Relay == RelayYes && options.Port != options.listedPort
		isListenPortChanged := listenAddress.Port() != cmp.Or(options.storedListenPort, options.Port)
		var err error
		if responder, err = enrollment.StartResponder(ctx, listenAddress); err == nil {
			defer responder.Close()
			request.Relay.Port, request.Relay.Token = options.Port, responder.Token
		} else if options.listedPort != 0 && isPortChanged || isListenPortChanged {
			return joinAttempt{err: options.explainRelayError(fmt.Errorf("%w %d: %w", errUntestable, options.Port, err))}
		}
	}
	attempt.response, attempt.err = service.Join(ctx, request)
	reason := attempt.response.NonRelayReason
	if refusal, isRefused := errors.AsType[*enrollment.Refusal](attempt.err); isRefused {
		reason = refusal.Reason
	}
	if responder != nil {
		attempt.isUnreachable, attempt.wasReached = enrollment.IsUnreachableReason(reason), responder.WasReached()
	}
	return attempt
}
