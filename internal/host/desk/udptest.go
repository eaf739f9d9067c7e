package desk

import (
	"context"
	"fmt"
	"sync"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/host/config"
	"treecast/internal/host/transport"
)

// testUDP precedes the use of the invitation, and returns JoinResult.UDPFault. It keeps a desk with a fault from relaying.
func (options *JoinOptions) testUDP(ctx context.Context, invitation enrollment.Invitation, member keys.MemberPrivate) (fault string, err error) {
	service, err := enrollment.NewClient(invitation.Service, member)
	if err != nil {
		return "", err
	}
	service.Source.IP = options.Address
	if fault, err = service.FindUDPFault(ctx, invitation.Secret); fault == "" || err != nil {
		return "", err
	}
	if options.Relay == RelayYes {
		return fault, options.explainRelayError(fmt.Errorf("%s%s", enrollment.RelayRefusalPrefix, fault))
	}
	options.Relay = RelayNo
	return fault, nil
}

// serveWhileWaiting is serveWaitingAPI, and answers the UDP tests of the desks that join before the operator's node runs.
func serveWhileWaiting(ctx context.Context, settings config.Node, watcher *keyWatcher, echo transport.Echo) error {
	var worker sync.WaitGroup
	defer worker.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	worker.Go(func() { echo.Serve(ctx, settings.ListenAddress) })
	return serveWaitingAPI(ctx, settings, watcher)
}
