package portmap

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"testing"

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
	service := &goupnp.Service{ServiceType: serviceTypes[0]}
	service.ControlURL.URL = url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
	router := &upnpMapper{Mapping{netip.MustParseAddr("127.0.0.1"), 7400, 7400, "own"}, service, "127.0.0.1"}
	if err := renewPorts(t.Context(), router); err == nil || !strings.Contains(err.Error(), "error 718") {
		t.Errorf("the renewal's error is %v; expected error 718", err)
	}
	router.removePort(t.Context(), "UDP")
}
