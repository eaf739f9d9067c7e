// Package portmap has a router forward a relay's TCP and UDP port, by NAT-PMP or UPnP.
//
// Only a Mapping sends anything, and it needs a gateway. FindGateway finds none on a path over loopback
// or within one link, so a network on one host never contacts a router.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"github.com/libp2p/go-netroute"

	"treecast/internal/host/wait"
)

const (
	// renewalInterval bounds how long a relay is unreachable after its router has restarted.
	renewalInterval = 30 * time.Second
	// leaseDuration bounds how long the port stays open after a crash. It also bounds the outage after a change of this host's
	// address, because neither NAT-PMP nor UPnP in a secure mode removes the previous address's mapping.
	leaseDuration = 4 * renewalInterval
	// requestTimeout covers three transmissions of a NAT-PMP request, and the second for which SSDP may delay an answer.
	requestTimeout = 1500 * time.Millisecond
)

var protocols = []string{"TCP", "UDP"}

// Mapping asks Gateway to forward ExternalPort to InternalPort of this host.
type Mapping struct {
	Gateway                    netip.Addr
	ExternalPort, InternalPort uint16
	// Owner tells this desk's mappings from those of other desks behind the router, which any of its hosts can read.
	Owner string
}

// mapper applies a Mapping by one protocol. Its methods take one of protocols.
type mapper interface {
	addPort(ctx context.Context, protocol string) error
	removePort(ctx context.Context, protocol string)
	// isDisconnected reports whether the router says that it forwards nothing through this mapper.
	isDisconnected(ctx context.Context) bool
}

// FindGateway returns the next hop toward remote. It returns the zero value unless that and local are private IPv4 addresses.
func FindGateway(local, remote netip.Addr) netip.Addr {
	if !local.Is4() || !local.IsPrivate() {
		return netip.Addr{}
	}
	routes, err := netroute.New()
	if err != nil {
		return netip.Addr{}
	}
	_, nextHop, _, err := routes.Route(remote.AsSlice())
	if gateway, _ := netip.AddrFromSlice(nextHop.To4()); err == nil && gateway.IsPrivate() {
		return gateway
	}
	return netip.Addr{}
}

// Add creates the mapping for both protocols or for neither. remove ends it before its lease does.
func (mapping Mapping) Add(ctx context.Context) (remove func(), err error) {
	router, err := mapping.findMapper(ctx, addPorts)
	if err != nil {
		return nil, err
	}
	return func() { removePorts(ctx, router, protocols) }, nil
}

// findMapper returns the first mapper for which add succeeds.
func (mapping Mapping) findMapper(ctx context.Context, add func(context.Context, mapper) error) (mapper, error) {
	natPMPErr := add(ctx, natPMPMapper{mapping})
	if natPMPErr == nil {
		return natPMPMapper{mapping}, nil
	}
	services, upnpErr := discoverUPnP(ctx, mapping)
	for _, service := range services {
		if upnpErr = add(ctx, service); upnpErr == nil {
			return service, nil
		}
	}
	return nil, fmt.Errorf("the router %s has not mapped port %d (NAT-PMP: %w; UPnP: %w)", mapping.Gateway, mapping.ExternalPort, natPMPErr, upnpErr)
}

var errNoAnswer = errors.New("no answer")

func addPorts(ctx context.Context, router mapper) error {
	for index, protocol := range protocols {
		if err := router.addPort(ctx, protocol); err != nil {
			removePorts(ctx, router, protocols[:index])
			return err
		}
	}
	return nil
}

// renewPorts is addPorts for a mapping whose leases may outlast the failure.
func renewPorts(ctx context.Context, router mapper) error {
	for _, protocol := range protocols {
		if err := router.addPort(ctx, protocol); err != nil {
			return err
		}
	}
	return nil
}

func removePorts(ctx context.Context, router mapper, protocols []string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*requestTimeout)
	defer cancel()
	for _, protocol := range protocols {
		router.removePort(ctx, protocol)
	}
}

// Maintain keeps the mapping until ctx ends, and then removes it.
func (mapping Mapping) Maintain(ctx context.Context, logger *slog.Logger) {
	var router mapper
	add := addPorts
	for loggedError := ""; ctx.Err() == nil; _ = wait.Sleep(ctx, renewalInterval) {
		// Another service may have taken over the connection. The mapping stays, because the status may be wrong.
		if router != nil && !router.isDisconnected(ctx) && renewPorts(ctx, router) == nil {
			continue
		}
		// A router that has restarted may serve UPnP at another URL.
		if found, err := mapping.findMapper(ctx, add); err == nil {
			router, add, loggedError = found, renewPorts, ""
		} else if err.Error() != loggedError && ctx.Err() == nil {
			loggedError = err.Error()
			logger.Warn("cannot renew the port mapping", "error", err)
		}
	}
	if router != nil {
		removePorts(ctx, router, protocols)
	}
}
