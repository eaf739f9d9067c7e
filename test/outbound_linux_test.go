package test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"treecast/client"
)

// natKinds are the actions of a router's source NAT. The first keeps a desk's port, and the second draws one for each peer.
var natKinds = []string{"masquerade", "masquerade fully-random"}

// setNAT replaces the router's source NAT, whose UDP mappings then last for 30 s.
func (router *router) setNAT(action string) {
	router.run("nft", "flush chain ip router outbound; add rule ip router outbound oifname eth0 "+action)
	router.runScript("cd /proc/sys/net/netfilter; echo 30 > nf_conntrack_udp_timeout; echo 30 > nf_conntrack_udp_timeout_stream")
}

// moveKeepingMappings gives the router its second address. Its existing mappings keep the first for as long as they are used.
func (router *router) moveKeepingMappings() {
	router.changeIP("delete", router.primaryIP, "")
	router.changeIP("add", router.secondIP, "")
	router.setNAT("snat to " + router.secondIP.String())
	// The neighbors' ARP caches would keep the first address reachable.
	router.run("nft", fmt.Sprintf("table ip moved { chain input { type filter hook prerouting priority -300; ip daddr %s drop; }; }", router.primaryIP))
}

// waitForMoreCells waits until the desk has mixed 30 further cells, and senders use it.
func (host *host) waitForMoreCells() client.Status {
	host.t.Helper()
	firstCount := host.waitForStatus("is a relay", func(status client.Status) bool { return status.IsRelay }).Counters["cells_accepted"]
	return host.waitForStatus("mixes cells", func(status client.Status) bool {
		return status.IsReady && !status.IsLeftOut && status.Counters["cells_accepted"] >= firstCount+30
	})
}

func TestDesksBehindNATRelayAndCountInMajorities(t *testing.T) {
	segment := newSegment(startParallelTest(t), t, ipv4Prefix, 1500)
	service := segment.addHost(t)
	service.startOperator(service.primaryIP)
	publicRelays := addDesks(t, service, 3, "yes")
	var routers []*router
	var outboundRelays []*host
	for index := range 6 {
		added := segment.addRouter(t)
		added.setNAT(natKinds[index%2])
		routers, outboundRelays = append(routers, added), append(outboundRelays, added.desk)
	}
	moving, reader := routers[0], outboundRelays[5]
	moving.setNAT("snat to " + moving.primaryIP.String())
	checkContains(t, reader.joinAndStart(service, "--relay", "no"), "does not relay")
	var joins sync.WaitGroup
	for index, desk := range outboundRelays[:5] {
		invitation, flags := service.inviteDesk(desk), [][]string{nil, {"--relay", "outbound"}}[index/3]
		joins.Go(func() {
			output, _ := desk.tryRun("treecast", append([]string{"join", invitation}, flags...)...)
			checkContains(t, output, "relays for others over the connections that it opens", "address is not published")
		})
	}
	joins.Wait()
	for _, desk := range outboundRelays[:5] {
		desk.start("node")
	}
	desks := slices.Concat(outboundRelays, publicRelays)
	reader.waitUntilWorking(1 + len(desks))
	checkContains(t, reader.run("treecast", "relay"), "relays for others")
	for _, desk := range outboundRelays {
		if status := desk.waitForMoreCells(); !status.IsOutboundRelay || status.InboundLinkCount != 0 {
			t.Errorf("%s is an outbound relay: %t, with %d inbound links", desk.port, status.IsOutboundRelay, status.InboundLinkCount)
		}
	}
	if list := service.run("treecast", "operator", "list"); slices.ContainsFunc(routers, func(router *router) bool {
		return strings.Contains(list, router.primaryIP.String()+":")
	}) {
		t.Errorf("the operator lists the address of an outbound relay:\n%s", list)
	}
	// The four public relays are a minority, so an acceptance needs outbound ones.
	checkLargestTipArrives(desks...)

	moving.moveKeepingMappings()
	moving.desk.waitForStatus("takes a new port", func(status client.Status) bool { return status.Counters["transport_ports_changed"] > 0 })
	moving.desk.waitForMoreCells()
	checkLargestTipArrives(desks...)

	for _, router := range routers {
		segment.run("ip", "link", "set", router.port, "down")
	}
	if output, err := publicRelays[0].tryRun("treecast", "send", "--timeout", "10s", "minority"); err == nil {
		t.Errorf("the public relays alone have accepted a tip: %s", output)
	}
	publicRelays[1].waitForOutput("(no_majority)", "status")
	for _, router := range routers {
		segment.run("ip", "link", "set", router.port, "up")
	}
	checkLargestTipArrives(desks...)

	// A new key keeps the role.
	invitation := findInvitation(t, service.run("treecast", "operator", "rotate", reader.port))
	checkContains(t, reader.run("treecast", "join", invitation), "relays for others over the connections that it opens")
}

func TestOnlyDesksThatMayRelayBecomeOutboundRelays(t *testing.T) {
	segment := newSegment(startParallelTest(t), t, ipv4Prefix, 1500)
	service := segment.addHost(t)
	service.startOperator(service.primaryIP)
	slow, barred, public := segment.addRouter(t), segment.addRouter(t), segment.addHost(t)
	slow.run("nft", "table ip shaper { chain upload { type filter hook forward priority 0; oifname eth0 limit rate over 500 kbytes/second burst 100 kbytes drop; }; }")
	checkContains(t, slow.desk.run("treecast", "join", service.inviteDesk(slow.desk)), "does not relay", "a relay needs 20")
	invitation := findInvitation(t, service.run("treecast", "operator", "invite", "--no-relay", barred.port))
	checkContains(t, barred.desk.run("treecast", "join", invitation), "does not relay", "does not admit it")
	public.run("treecast", "join", "--relay", "yes", service.inviteDesk(public))
	for desk, expected := range map[*host]string{barred.desk: "does not admit it", public: fmt.Sprint("is a public relay at ", public.primaryIP)} {
		output, err := desk.tryRun("treecast", "relay")
		if checkContains(t, output, expected); err == nil {
			t.Errorf("the command has succeeded for %s", desk.port)
		}
	}
}
