package portmap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// natPMPMapper speaks RFC 6886, which routers with its successor PCP usually answer too.
type natPMPMapper struct{ Mapping }

func (router natPMPMapper) newClient() *natpmp.Client {
	return natpmp.NewClientWithTimeout(router.Gateway.AsSlice(), requestTimeout)
}

func (router natPMPMapper) addPort(ctx context.Context, protocol string) error {
	result, err := router.newClient().AddPortMappingWithDuration(strings.ToLower(protocol), int(router.InternalPort), int(router.ExternalPort), leaseDuration)
	if errors.As(err, new(*net.OpError)) {
		return errNoAnswer
	}
	if err == nil && result.MappedExternalPort != router.ExternalPort {
		router.removePort(ctx, protocol)
		return fmt.Errorf("it offers port %d instead", result.MappedExternalPort)
	}
	return err
}

func (router natPMPMapper) removePort(_ context.Context, protocol string) {
	_, _ = router.newClient().AddPortMapping(strings.ToLower(protocol), int(router.InternalPort), 0, 0) // The lease ends it otherwise.
}

func (natPMPMapper) isDisconnected(context.Context) bool { return false }
