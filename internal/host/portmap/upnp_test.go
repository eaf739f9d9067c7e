package portmap

import (
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/huin/goupnp"
)

// The mock service on loopback has given the UDP port to another desk.
func TestUPnPLeavesOtherMappingsAlone(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		action, result := request.Header.Get("SOAPAction"), "<Response/>"
		switch {
		case strings.Contains(action, "Delete"):
			t.Errorf("the node has sent %s", body)
		case !strings.Contains(string(body), "UDP"):
		case strings.Contains(action, "Add"):
			writer.WriteHeader(http.StatusInternalServerError)
			result = "<s:Fault><detail><UPnPError><errorCode>718</errorCode></UPnPError></detail></s:Fault>"
		default:
			result = "<Response><NewInternalClient>192.0.2.9</NewInternalClient><NewPortMappingDescription>Treecast other</NewPortMappingDescription></Response>"
		}
		fmt.Fprintf(writer, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`, result)
	}))
	defer server.Close()
	router := newLoopbackMapper(server)
	if err := renewPorts(t.Context(), router); err == nil || !strings.Contains(err.Error(), "error 718") {
		t.Errorf("the renewal's error is %v; expected error 718", err)
	}
	router.removePort(t.Context(), "UDP")
}

// In its secure mode, miniupnpd lets a host delete only the mappings of its present address.
func TestUPnPMappingReturnsSoonAfterAnAddressChangeInSecureMode(t *testing.T) {
	var remainingLease atomic.Int64
	var hasAddressChanged atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct {
			LeaseSeconds int64 `xml:"Body>AddPortMapping>NewLeaseDuration"`
		}
		_ = xml.NewDecoder(request.Body).Decode(&call)
		const fault = "<s:Fault><detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></s:Fault>"
		result := "<Response><NewPortMappingDescription>Treecast own</NewPortMappingDescription></Response>"
		switch action := request.Header.Get("SOAPAction"); {
		case strings.Contains(action, "Delete"):
			writer.WriteHeader(http.StatusInternalServerError)
			result = fmt.Sprintf(fault, 606)
		case !strings.Contains(action, "Add"):
		case !hasAddressChanged.Load():
			remainingLease.Store(call.LeaseSeconds * int64(time.Second))
		case remainingLease.Load() > 0:
			writer.WriteHeader(http.StatusInternalServerError)
			result = fmt.Sprintf(fault, codeConflict)
		}
		fmt.Fprintf(writer, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`, result)
	}))
	defer server.Close()
	router := newLoopbackMapper(server)
	if err := addPorts(t.Context(), router); err != nil {
		t.Fatal(err)
	}
	hasAddressChanged.Store(true)
	var outage time.Duration
	for ; renewPorts(t.Context(), router) != nil; outage += renewalInterval {
		remainingLease.Add(-int64(renewalInterval))
	}
	if outage == 0 || outage > 2*time.Minute {
		t.Errorf("the mapping returns after %v; expected a conflict that lasts at most 2 minutes", outage)
	}
}

func newLoopbackMapper(server *httptest.Server) *upnpMapper {
	service := &goupnp.Service{ServiceType: serviceTypes[0]}
	service.ControlURL.URL = url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
	return &upnpMapper{Mapping{netip.MustParseAddr("127.0.0.1"), 7400, 7400, "own"}, service, "127.0.0.1"}
}
