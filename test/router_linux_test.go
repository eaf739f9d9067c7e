package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/operator"
	"treecast/internal/testutil/seedtest"
)

func checkContains(t *testing.T, output string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(output, expected) {
			t.Errorf("the output is %q; expected %q", output, expected)
		}
	}
}

// startRelay starts the desk's node, and waits until another member has connected to it.
func (router *router) startRelay() {
	router.desk.start("node")
	router.desk.waitForStatus("has an inbound link", func(status client.Status) bool {
		return status.IsReady && status.IsRelay && status.InboundLinkCount > 0
	})
}

func (router *router) countForwardingRules() int {
	return strings.Count(router.run("nft", "list", "ruleset"), "dnat to")
}

func TestFirstJoinBehindARouter(t *testing.T) {
	segment := newSegment(startParallelTest(t), t, ipv4Prefix, 1500)
	service := segment.addHost(t)
	service.startOperator(service.primaryIP)
	addDesks(t, service, 3, "yes")
	subtests := map[string]func(*testing.T){}
	for name, check := range seedtest.IterateMap(map[string]func(t *testing.T, router *router, invitation string){
		"OtherExternalPort":  checkOtherExternalPort,
		"OtherInternalPort":  checkOtherInternalPort,
		"ForwardedElsewhere": checkForwardedElsewhere,
		"NATPMP": func(t *testing.T, router *router, invitation string) {
			router.startNATPMP()
			checkPortMapping(t, router, invitation)
		},
		"UPnP": func(t *testing.T, router *router, invitation string) {
			router.startUPnP()
			checkPortMapping(t, router, invitation)
		},
	}) {
		// The relays outlive their subtests, so that the others keep a majority.
		router := segment.addRouter(t)
		invitation := service.inviteDesk(router.desk)
		subtests[name] = func(t *testing.T) { check(t, router, invitation) }
	}
	runConcurrently(t, subtests)
}

func checkOtherExternalPort(t *testing.T, router *router, invitation string) {
	router.startNATPMP()
	router.startUPnP()
	router.setForwarding(17400, privateIP+":7400", "tcp", "udp")
	checkContains(t, router.desk.run("treecast", "join", "--port", "17400", invitation), fmt.Sprintf("relays for others at %s:17400", router.primaryIP))
	router.startRelay()
	if count := router.requestCount.Load(); count != 0 {
		t.Errorf("a desk whose port is forwarded has sent %d requests to its router", count)
	}
}

func checkOtherInternalPort(t *testing.T, router *router, invitation string) {
	router.setForwarding(7400, privateIP+":9000", "tcp", "udp")
	checkContains(t, router.desk.run("treecast", "join", invitation), "over the connections that it opens", "port 7400 to "+privateIP+":7400", "--listen-port", "--relay yes")
	router.desk.run("treecast", "join", "--relay", "yes", "--listen-port", "9000", invitation)
	router.startRelay()
}

func checkForwardedElsewhere(t *testing.T, router *router, invitation string) {
	router.serveHTTP(routerIP+":80", http.NotFound)
	router.setForwarding(7400, routerIP+":80", "tcp", "udp")
	startTime := time.Now()
	output, _ := router.desk.tryRun("treecast", "join", "--relay", "yes", invitation)
	checkContains(t, output, "forwarded to another host or program", "still valid")
	if elapsed := time.Since(startTime); elapsed >= time.Minute {
		t.Errorf("join took %v; expected less than the retries of a slow upload", elapsed)
	}
}

func checkPortMapping(t *testing.T, router *router, invitation string) {
	checkRuleCount := func(stage string, expected int) {
		if count := router.countForwardingRules(); count != expected {
			t.Errorf("the router has %d rules %s; expected %d", count, stage, expected)
		}
	}
	checkContains(t, router.desk.run("treecast", "join", invitation), fmt.Sprintf("This desk relays for others at %s:7400", router.primaryIP))
	checkRuleCount("after join", 0)
	router.startRelay()
	router.setForwarding(0, "", "tcp", "udp")
	waitUntil(router.ctx, t, "the node renews its mapping after the router's restart", func() bool {
		time.Sleep(time.Second)
		return router.countForwardingRules() == 2
	})
	router.desk.terminate()
	checkRuleCount("after the node's stop", 0)
}

func TestLostPortForwardingIsReported(t *testing.T) {
	segment := newSegment(startParallelTest(t), t, ipv4Prefix, 1500)
	service := segment.addHost(t)
	service.startOperator(service.primaryIP)
	publicRelays := addDesks(t, service, 3, "yes")
	routerByLoss := map[string]*router{"TCP or UDP": segment.addRouter(t), "UDP": segment.addRouter(t)}
	for _, router := range routerByLoss {
		router.setForwarding(7400, privateIP, "tcp", "udp")
		router.desk.joinAndStart(service, "--relay", "yes")
	}
	memberCount := 1 + len(publicRelays) + len(routerByLoss)
	for loss, router := range routerByLoss {
		router.desk.waitUntilWorking(memberCount)
		router.setForwarding(0, "", strings.Split(strings.ToLower(loss), " or ")...)
	}
	for loss, router := range routerByLoss {
		address := fmt.Sprintf("%s:7400", router.primaryIP)
		router.desk.waitForOutput(fmt.Sprintf("cannot reach this relay at %s by %s,", address, loss), "status")
		service.waitForOutput(address, "operator", "status")
		waitUntil(segment.ctx, t, "senders avoid the relay", func() bool {
			time.Sleep(500 * time.Millisecond)
			var status client.Status
			checkNoError(t, json.Unmarshal([]byte(router.desk.run("treecast", "status", "--json")), &status))
			return status.IsLeftOut
		})
	}
	waitUntil(segment.ctx, t, "the fault share includes the closed ports", func() bool {
		time.Sleep(500 * time.Millisecond)
		var health operator.Health
		checkNoError(t, json.Unmarshal([]byte(service.run("treecast", "operator", "status", "--json")), &health))
		return health.ClosedPortShare == 0.4 && health.FaultShare > 0.1
	})
	for _, relay := range publicRelays {
		if output := relay.run("treecast", "status"); strings.Contains(output, client.WarningPortClosed) {
			t.Errorf("a reachable relay has the status %q", output)
		}
	}
}
