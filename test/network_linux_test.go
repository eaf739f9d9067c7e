package test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"treecast/client"
	"treecast/internal/format/message"
)

const (
	ipv4Prefix = "198.51.100.0/24"
	ipv6Prefix = "2001:db8:1::/64"
)

// runConcurrently runs subtests that mostly wait within one of the parallel test slots.
func runConcurrently(t *testing.T, subtests map[string]func(*testing.T)) {
	var running sync.WaitGroup
	for name, subtest := range subtests {
		running.Go(func() { t.Run(name, subtest) })
	}
	running.Wait()
}

func TestOrdinaryNetworks(t *testing.T) {
	ctx := startParallelTest(t)
	subtests := map[string]func(*testing.T){
		"TemporaryAddress": func(t *testing.T) { checkTemporaryAddress(t, newSegment(ctx, t, ipv6Prefix, 1500)) },
		"DualStack":        func(t *testing.T) { checkDualStack(t, newSegment(ctx, t, ipv4Prefix, 1500)) },
	}
	for name, prefix := range map[string]string{"IPv4": ipv4Prefix, "IPv6": ipv6Prefix} {
		subtests["SmallMTU"+name] = func(t *testing.T) { checkSmallMTU(t, newSegment(ctx, t, prefix, 1280)) }
		subtests["SecondAddress"+name] = func(t *testing.T) { checkSecondAddress(t, newSegment(ctx, t, prefix, 1500)) }
	}
	runConcurrently(t, subtests)
}

// addDesks starts count desks that join with the given value of --relay.
func addDesks(t *testing.T, operator *host, count int, relayMode string) (desks []*host) {
	for range count {
		desk := operator.segment.addHost(t)
		desk.joinAndStart(operator, "--relay", relayMode)
		desks = append(desks, desk)
	}
	return desks
}

// checkLargestTipArrives sends from the first desk to all of them.
func checkLargestTipArrives(desks ...*host) {
	for _, desk := range desks {
		desk.waitUntilWorking(1 + len(desks))
	}
	marker := rand.Text()
	desks[0].run("treecast", "send", strings.Repeat("x", message.MaxPayloadSize-len(marker))+marker)
	for _, desk := range desks {
		desk.waitForOutput(marker, "tail")
	}
}

func checkSmallMTU(t *testing.T, segment *segment) {
	operator := segment.addHost(t)
	operator.startOperator(operator.primaryIP)
	checkLargestTipArrives(append(addDesks(t, operator, 1, "no"), addDesks(t, operator, 3, "yes")...)...)
}

func checkSecondAddress(t *testing.T, segment *segment) {
	operator, relay, firewalled := segment.addHost(t), segment.addHost(t), segment.addHost(t)
	operator.addSecondIP()
	operator.startOperator(operator.secondIP)
	firewalled.setFirewall("input", "ct state established accept; meta l4proto udp counter drop;")
	firewalled.joinAndStart(operator, "--relay", "no")
	desks := append([]*host{firewalled, relay}, addDesks(t, operator, 2, "yes")...)
	// This relay's upstream lets no datagram pass from the primary address.
	relay.addSecondIP()
	family := map[bool]string{true: "ip", false: "ip6"}[relay.primaryIP.Is4()]
	relay.setFirewall("output", fmt.Sprintf("meta l4proto udp %s saddr %s counter drop;", family, relay.primaryIP))
	relay.joinAndStart(operator, "--relay", "yes", "--address", relay.secondIP.String())
	checkLargestTipArrives(desks...)
	for _, desk := range []*host{firewalled, relay} {
		if rules := desk.run("nft", "list", "ruleset"); !strings.Contains(rules, "counter packets 0 ") {
			t.Errorf("the firewall has dropped datagrams from a wrong address:\n%s", rules)
		}
	}

	// A new key changes neither the address nor the role.
	for desk, expected := range map[*host]string{relay: relay.secondIP.String(), firewalled: "does not relay"} {
		invitation := findInvitation(t, operator.run("treecast", "operator", "rotate", desk.port))
		if output := desk.run("treecast", "join", invitation); !strings.Contains(output, expected) {
			t.Errorf("the second join printed %q; expected %q", output, expected)
		}
	}
}

func checkTemporaryAddress(t *testing.T, segment *segment) {
	operator, desk := segment.addHost(t), segment.addHost(t)
	operator.startOperator(operator.primaryIP)
	desk.runScript("echo 2 > /proc/sys/net/ipv6/conf/eth0/use_tempaddr")
	desk.changeIP("change", desk.primaryIP, "mngtmpaddr")
	waitUntil(segment.ctx, t, "the system selects a temporary address", func() bool {
		return !strings.Contains(
			desk.run("ip", "route", "get", operator.primaryIP.String()),
			"src "+desk.primaryIP.String()+" ",
		)
	})
	if output := desk.joinAndStart(
		operator,
		"--relay",
		"yes",
	); !strings.Contains(
		output,
		fmt.Sprintf("[%s]:7400", desk.primaryIP),
	) {
		t.Errorf("join printed %q; expected the stable address %s", output, desk.primaryIP)
	}
}

// The relays have IPv4, and the join service's name also has an IPv6 address, which desks prefer.
func checkDualStack(t *testing.T, segment *segment) {
	operator, desk := segment.addHost(t), segment.addHost(t)
	operator.runScript("ip address add 2001:db8::1/64 dev eth0")
	operator.startOperator(operator.primaryIP, "--join-address", "join.test:7411")
	desk.runScript("ip address add 2001:db8::2/64 dev eth0")
	hosts := fmt.Sprintf("2001:db8::1 join.test\n%s join.test\n", operator.primaryIP)
	checkNoError(t, os.WriteFile(filepath.Join(desk.home, "hosts"), []byte(hosts), 0o600))
	const mountHosts = "unshare --mount sh -ec 'mount --bind hosts /etc/hosts; %s'"
	if output, err := desk.tryRun("sh", "-c", fmt.Sprintf(mountHosts, "true")); err != nil {
		t.Skipf("cannot replace /etc/hosts in a mount namespace: %s", output)
	}
	script := fmt.Sprintf(mountHosts, "treecast join --relay yes "+operator.inviteDesk(desk))
	desk.changeIP("delete", desk.primaryIP, "")
	if output, err := desk.tryRun(
		"sh",
		"-c",
		script,
	); err == nil ||
		!strings.Contains(output, "this host has no IPv4") {
		t.Errorf("without IPv4, join printed %q; expected that reason", output)
	}
	desk.changeIP("add", desk.primaryIP, "")
	if output := desk.run("sh", "-ec", script); !strings.Contains(output, desk.primaryIP.String()) {
		t.Errorf("join printed %q; expected the address %s", output, desk.primaryIP)
	}
}

func TestStatusNamesTheCause(t *testing.T) {
	ctx := startParallelTest(t)
	segment := newSegment(ctx, t, ipv4Prefix, 1500)
	operator := segment.addHost(t)
	operator.startOperator(operator.primaryIP)
	relays, desks := addDesks(t, operator, 6, "yes"), addDesks(t, operator, 7, "no")
	memberCount := 1 + len(relays) + len(desks)
	for _, desk := range slices.Concat(relays, desks) {
		desk.waitUntilWorking(memberCount)
	}
	// Every fault begins before any is examined, so that their detection times overlap.
	expectedCodes := map[*host]string{}
	for index, fault := range []struct{ code, rules string }{
		{client.WarningTCPBlocked, "meta l4proto tcp drop;"},
		{client.WarningUDPBlocked, "meta l4proto udp drop;"},
		{client.WarningNetworkUnreachable, "drop;"},
		{client.WarningMTUTooSmall, "udp length > 1000 drop;"},
	} {
		desks[index].setFirewall("output", fault.rules)
		expectedCodes[desks[index]] = fault.code
	}
	narrow, revoked, moved := desks[4], desks[5], relays[0]
	narrow.stop()
	narrow.setPortMTU(1000)
	narrow.start("node")
	revoked.stop()
	operator.run("treecast", "operator", "revoke", revoked.port)
	for _, original := range []*host{desks[6], relays[1]} {
		duplicate := segment.addHost(t)
		original.stop()
		original.run("cp", "-a", ".treecast", duplicate.home)
		original.start("node")
		duplicate.start("node")
		expectedCodes[original], expectedCodes[duplicate] = client.WarningDuplicateDesk, client.WarningDuplicateDesk
	}
	moved.setFirewall("input", "tcp dport 7400 drop;") // The service would otherwise list the new address.
	moved.switchToSecondIP()
	relays[2].waitUntilWorking(memberCount - 1)
	revoked.start("node")
	expectedCodes[narrow], expectedCodes[revoked] = client.WarningMTUTooSmall, client.WarningRevoked
	expectedCodes[moved] = client.WarningAddressChanged
	for desk, code := range expectedCodes {
		desk.waitForOutput("("+code+")", "status")
	}
	if output, err := revoked.tryRun("treecast", "send", "tip"); err == nil || err.Error() != "exit status 1" {
		t.Errorf("send at the revoked desk printed %q with error %v; expected exit status 1", output, err)
	}
	desks[1].waitForOutput("UDP is blocked", "send", "tip")

	// The others show no cause, and a cause ends with its fault.
	narrow.setPortMTU(1500)
	for _, desk := range desks[:4] {
		desk.setFirewall("output", "")
	}
	for _, desk := range slices.Concat(relays[2:], desks[:5]) {
		desk.waitUntilWorking(memberCount - 1)
	}
}

func TestJoinSaysThatItPublishesTheAddressAndCanBeWithdrawn(t *testing.T) {
	t.Parallel()
	network := startManagedNetwork(t, "--canary-interval", "0")
	desk, invitation := network.NewUser("desk", "node"), network.Operator.Run("operator", "invite", "North")
	output := desk.Run("join", invitation, "--port", fmt.Sprint(network.TakePort()))
	if !strings.Contains(output, "address is published") || !strings.Contains(output, "treecast join --relay no") {
		t.Errorf("join printed %q; expected that the address is published, and how to prevent it", output)
	}
	if output := desk.Run("join", invitation, "--relay", "no"); !strings.Contains(output, "does not relay") {
		t.Errorf("the repeated join printed %q; expected a desk that does not relay", output)
	}
	desk.Launch()
	for _, name := range []string{"A", "B", "C"} {
		network.AdmitDesk(name, "--relay", "yes")
	}
	desk.WaitForOutput("a member that does not relay", "status")
}
