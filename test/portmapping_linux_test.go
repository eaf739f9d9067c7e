package test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"treecast/internal/testutil/seedtest"
)

func TestPortMappingSurvivesFaults(t *testing.T) {
	segment := newSegment(startParallelTest(t), t, ipv4Prefix, 1500)
	service := segment.addHost(t)
	service.startOperator(service.primaryIP)
	addDesks(t, service, 3, "yes")
	subtests := map[string]func(*testing.T){}
	for name, check := range seedtest.IterateMap(map[string]func(t *testing.T, router *router, invitation string){
		"NewPrivateAddress": func(t *testing.T, router *router, invitation string) {
			checkNewPrivateAddress(t, router, invitation, false)
		},
		"NewPrivateAddressAfterACrash": func(t *testing.T, router *router, invitation string) {
			checkNewPrivateAddress(t, router, invitation, true)
		},
		"ServiceDisconnectsLater": checkServiceDisconnectsLater,
		"KilledJoin":              checkKilledJoin,
		"DisconnectedService": func(t *testing.T, router *router, invitation string) {
			checkTwoServices(t, router, invitation, "utf-8")
		},
		"Latin1Description": func(t *testing.T, router *router, invitation string) {
			checkTwoServices(t, router, invitation, "ISO-8859-1")
		},
		"UnreadableDescription": func(t *testing.T, router *router, invitation string) {
			router.startTwoServices("unknown")
			output, _ := router.desk.tryRun("treecast", "join", "--relay", "yes", invitation)
			checkContains(t, output, "UPnP: cannot read its description")
		},
	}) {
		router := segment.addRouter(t)
		invitation := service.inviteDesk(router.desk)
		subtests[name] = func(t *testing.T) { check(t, router, invitation) }
	}
	runConcurrently(t, subtests)
}

func checkNewPrivateAddress(t *testing.T, router *router, invitation string, hasCrashed bool) {
	const nextIP = "192.168.1.3"
	router.startUPnP()
	router.desk.run("treecast", "join", "--relay", "yes", invitation)
	if router.startRelay(); hasCrashed {
		router.desk.stop()
	}
	router.desk.runScript(fmt.Sprintf("ip address del %s/24 dev eth0; ip address add %s/24 dev eth0; ip route replace default via %s", privateIP, nextIP, routerIP))
	if hasCrashed {
		router.desk.start("node")
	}
	waitUntil(router.ctx, t, "the router forwards to the new address", func() bool {
		time.Sleep(time.Second)
		return strings.Count(router.run("nft", "list", "ruleset"), "dnat to "+nextIP) == 2
	})
}

func checkKilledJoin(t *testing.T, router *router, invitation string) {
	var isMapped atomic.Bool
	router.serveDatagrams(routerIP+":5351", func([]byte) [][]byte {
		router.setForwarding(7400, privateIP, "tcp", "udp")
		isMapped.Store(true)
		return nil
	})
	// The description arrives only after the kill, so the first join cannot finish.
	router.announceGateway()
	router.serveHTTP(routerIP+":5000", func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	router.desk.start("join", "--relay", "yes", invitation)
	waitUntil(router.ctx, t, "join requests a mapping", isMapped.Load)
	router.desk.stop()
	router.desk.run("treecast", "join", "--relay", "yes", invitation)
	requestCount := router.requestCount.Load()
	router.desk.start("node")
	waitUntil(router.ctx, t, "the node renews the mapping", func() bool { return router.requestCount.Load() > requestCount })
}

func checkTwoServices(t *testing.T, router *router, invitation, encoding string) {
	router.startTwoServices(encoding)
	checkContains(t, router.desk.run("treecast", "join", invitation), "This desk relays for others at")
}

func checkServiceDisconnectsLater(t *testing.T, router *router, invitation string) {
	connectedPath := router.startTwoServices("utf-8")
	router.desk.run("treecast", "join", "--relay", "yes", invitation)
	router.setForwarding(0, "", "tcp", "udp") // The inbound link then needs the node's own mapping.
	router.startRelay()
	waitUntil(router.ctx, t, "both ports are mapped", func() bool { return router.countForwardingRules() == 2 })
	time.Sleep(time.Second) // The mock sets both rules at each request.
	connectedPath.Store("/first")
	router.setForwarding(0, "", "tcp", "udp")
	waitUntil(router.ctx, t, "the node maps its port on the other service", func() bool {
		time.Sleep(time.Second)
		return router.countForwardingRules() == 2
	})
}

func (router *router) announceGateway() {
	router.serveDatagrams("239.255.255.250:1900", func([]byte) [][]byte {
		return [][]byte{fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nST: urn:schemas-upnp-org:device:InternetGatewayDevice:1\r\n"+
			"USN: uuid:gateway\r\nLOCATION: http://%s:5000/\r\n\r\n", routerIP)}
	})
}

// startTwoServices serves a description in encoding. Both services accept mappings, but only that of connectedPath is connected.
func (router *router) startTwoServices(encoding string) (connectedPath *atomic.Value) {
	connectedPath = &atomic.Value{}
	connectedPath.Store("/second")
	const service = "<service><serviceType>urn:schemas-upnp-org:service:%s:1</serviceType><controlURL>/%s</controlURL></service>"
	router.announceGateway()
	router.serveHTTP(routerIP+":5000", func(writer http.ResponseWriter, request *http.Request) {
		status := map[bool]string{true: "Connected", false: "Disconnected"}[request.URL.Path == connectedPath.Load()]
		if request.URL.Path == "/" {
			fmt.Fprintf(writer, `<?xml version="1.0" encoding=%q?><root><device><serviceList>`+service+service+`</serviceList></device></root>`,
				encoding, "WANIPConnection", "first", "WANPPPConnection", "second")
			return
		}
		if status == "Connected" && strings.Contains(request.Header.Get("SOAPAction"), "AddPortMapping") {
			router.setForwarding(7400, privateIP, "tcp", "udp")
		}
		fmt.Fprintf(writer, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>`+
			`<Response><NewConnectionStatus>%s</NewConnectionStatus></Response></s:Body></s:Envelope>`, status)
	})
	return connectedPath
}
