package portmap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
	"golang.org/x/net/html/charset"
)

const (
	// Devices of version 2 also answer a search for version 1.
	gatewayDeviceType = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"
	// codeOnlyPermanentLeases is the error of a router that accepts no lease but 0.
	codeOnlyPermanentLeases = 725
	// codeConflict is the error for a port that is mapped to another address.
	codeConflict = 718
	httpTimeout  = 5 * time.Second
)

// serviceTypes have the same actions for port mappings.
var serviceTypes = []string{
	"urn:schemas-upnp-org:service:WANIPConnection:2",
	"urn:schemas-upnp-org:service:WANIPConnection:1",
	"urn:schemas-upnp-org:service:WANPPPConnection:1",
}

// gatewayClient uses no proxy and follows no redirect, so that a request reaches only the host of its URL.
var gatewayClient = http.Client{
	Timeout: httpTimeout, Transport: &http.Transport{DisableKeepAlives: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func init() {
	goupnp.HTTPClientDefault, goupnp.CharsetReaderDefault = &gatewayClient, charset.NewReaderLabel
}

// upnpMapper calls one connection service of the gateway.
type upnpMapper struct {
	Mapping
	service *goupnp.Service
	// localIP is the address of this host in the latest request.
	localIP string
}

// findLocalIP returns the present address of this host on the path to the gateway.
func (mapping Mapping) findLocalIP() (string, error) {
	route, err := net.DialUDP("udp4", nil, &net.UDPAddr{IP: mapping.Gateway.AsSlice(), Port: 1}) // It sends nothing.
	if err != nil {
		return "", err
	}
	defer route.Close()
	return route.LocalAddr().(*net.UDPAddr).IP.String(), nil
}

// discoverUPnP returns at least one mapper or an error. Any host on the link can answer the search, so it
// uses only URLs at the gateway's address. Services that report no connection come last, because they may accept a mapping.
func discoverUPnP(ctx context.Context, mapping Mapping) ([]*upnpMapper, error) {
	localIP, err := mapping.findLocalIP()
	if err != nil {
		return nil, err
	}
	searcher, err := httpu.NewHTTPUClientAddr(localIP)
	if err != nil {
		return nil, err
	}
	defer searcher.Close()
	searchCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	responses, _ := ssdp.RawSearch(searchCtx, searcher, gatewayDeviceType, 3) // It returns none after an error.
	var connected, disconnected []*upnpMapper
	failure := errNoAnswer
	for _, response := range responses {
		location, err := response.Location()
		if err != nil || location.Hostname() != mapping.Gateway.String() {
			continue
		}
		root, err := goupnp.DeviceByURLCtx(ctx, location)
		if err != nil {
			failure = fmt.Errorf("cannot read its description: %.200q", err.Error()) // It may quote the router.
			continue
		}
		failure = errors.New("it describes no service for port mappings")
		for _, serviceType := range serviceTypes {
			for _, service := range root.Device.FindService(serviceType) {
				switch router := (&upnpMapper{mapping, service, localIP}); {
				case service.ControlURL.URL.Hostname() != location.Hostname():
				case router.isDisconnected(ctx):
					disconnected = append(disconnected, router)
				default:
					connected = append(connected, router)
				}
			}
		}
	}
	if len(connected)+len(disconnected) == 0 {
		return nil, failure
	}
	return slices.Concat(connected, disconnected), nil
}

// isDisconnected is false if the service reports no status.
func (router *upnpMapper) isDisconnected(ctx context.Context) bool {
	var response struct{ NewConnectionStatus string }
	err := router.performAction(ctx, "GetStatusInfo", nil, &response)
	return err == nil && response.NewConnectionStatus != "" && response.NewConnectionStatus != "Connected"
}

func (router *upnpMapper) addPort(ctx context.Context, protocol string) error {
	localIP, err := router.findLocalIP()
	if err != nil {
		return err
	}
	// Another host may get the previous address, and a router refuses to change a mapping's host.
	if localIP != router.localIP {
		removePorts(ctx, router, protocols)
		router.localIP = localIP
	}
	if err = router.requestMapping(ctx, protocol); hasErrorCode(err, codeConflict) {
		// A process that has crashed may have left the mapping with this host's previous address.
		if entry, findErr := router.findEntry(ctx, protocol); findErr == nil && entry.NewPortMappingDescription == router.getDescription() {
			router.removePort(ctx, protocol)
			err = router.requestMapping(ctx, protocol)
		}
	}
	if fault, isFault := errors.AsType[*soap.SOAPFaultError](err); isFault {
		return fmt.Errorf("error %d %.60q", fault.Detail.UPnPError.Errorcode, fault.Detail.UPnPError.ErrorDescription)
	} else if err != nil {
		return fmt.Errorf("%.200q", err.Error()) // It may quote the router.
	}
	return nil
}

func hasErrorCode(err error, code int) bool {
	fault, isFault := errors.AsType[*soap.SOAPFaultError](err)
	return isFault && fault.Detail.UPnPError.Errorcode == code
}

func (router *upnpMapper) getDescription() string { return "Treecast " + router.Owner }

func (router *upnpMapper) requestMapping(ctx context.Context, protocol string) error {
	err := router.requestLease(ctx, protocol, leaseDuration)
	if hasErrorCode(err, codeOnlyPermanentLeases) {
		return router.requestLease(ctx, protocol, 0)
	}
	return err
}

func (router *upnpMapper) requestLease(ctx context.Context, protocol string, lease time.Duration) error {
	return router.performAction(ctx, "AddPortMapping", &struct {
		NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort, NewInternalClient, NewEnabled, NewPortMappingDescription, NewLeaseDuration string
	}{
		NewExternalPort: strconv.Itoa(int(router.ExternalPort)), NewProtocol: protocol,
		NewInternalPort: strconv.Itoa(int(router.InternalPort)), NewInternalClient: router.localIP,
		NewEnabled: "1", NewPortMappingDescription: router.getDescription(), NewLeaseDuration: strconv.Itoa(int(lease.Seconds())),
	}, nil)
}

// mappingEntry is what the router has stored for a port.
type mappingEntry struct{ NewInternalClient, NewPortMappingDescription string }

func (router *upnpMapper) findEntry(ctx context.Context, protocol string) (entry mappingEntry, err error) {
	err = router.performAction(ctx, "GetSpecificPortMappingEntry", router.getEntryKey(protocol), &entry)
	return entry, err
}

func (router *upnpMapper) getEntryKey(protocol string) any {
	return &struct{ NewRemoteHost, NewExternalPort, NewProtocol string }{NewExternalPort: strconv.Itoa(int(router.ExternalPort)), NewProtocol: protocol}
}

// removePort keeps a mapping that the router shows to be another host's.
func (router *upnpMapper) removePort(ctx context.Context, protocol string) {
	entry, _ := router.findEntry(ctx, protocol)
	if entry.NewInternalClient == "" || entry.NewInternalClient == router.localIP || entry.NewPortMappingDescription == router.getDescription() {
		_ = router.performAction(ctx, "DeletePortMapping", router.getEntryKey(protocol), nil) // The lease ends it otherwise.
	}
}

func (router *upnpMapper) performAction(ctx context.Context, action string, arguments, response any) error {
	client := soap.SOAPClient{EndpointURL: router.service.ControlURL.URL, HTTPClient: gatewayClient}
	return client.PerformActionCtx(ctx, router.service.ServiceType, action, arguments, response)
}
