package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"treecast/client"
)

// udpBlocks are the ways in which a firewall stops a desk's datagrams. The last passes a tenth of the replies.
var udpBlocks = []struct{ hook, rules string }{
	{"output", "meta l4proto udp drop;"},
	{"output", "meta l4proto udp reject;"},
	{"input", "meta l4proto udp drop;"},
	{"input", "meta l4proto udp reject;"},
	{"input", "meta l4proto udp numgen inc mod 10 > 0 drop;"},
}

func (host *host) waitUntilReadingOverTCP(memberCount int) {
	host.t.Helper()
	host.waitForStatus("reads over TCP", func(status client.Status) bool {
		return status.IsReady && !status.IsCatchingUp && status.MemberCount == memberCount && status.Warnings[0].Code == client.WarningUDPBlocked
	})
}

// checkChannelArrives sends three tips with the further flags of "send", and expects them once and in order at each of readers.
func checkChannelArrives(sender *host, readers []*host, flags ...string) {
	channel := rand.Text()
	for sequence := range 3 {
		// A desk on a busy host can lack a majority for a moment, and then stores nothing.
		sender.waitForOutput("accepted ", append([]string{"send", "--channel", channel, fmt.Sprint(channel, sequence)}, flags...)...)
	}
	for _, reader := range readers {
		reader.waitForOutput(channel+"2", "tail")
		parts := strings.Split(reader.run("treecast", "tail"), channel)
		if len(parts) != 4 || parts[1][0] != '0' || parts[2][0] != '1' {
			reader.t.Errorf("%s has the channel's tips as %q; expected 0, 1 and 2", reader.port, parts[1:])
		}
	}
}

func TestDesksWithoutUDPReadOverTCP(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	t.Cleanup(cancel)
	segment := newSegment(ctx, t, ipv4Prefix, 1500)
	service := segment.addHost(t)
	service.startOperator(service.primaryIP)
	// The public relays that keep UDP are a minority, so a proof needs the gateways too.
	relays := slices.Concat(addDesks(t, service, 4, "yes"), addDesks(t, service, 6, "outbound"))
	var readers []*host
	var joins sync.WaitGroup
	for index, block := range udpBlocks[:4] {
		reader := segment.addHost(t)
		reader.setFirewall(block.hook, block.rules)
		readers = append(readers, reader)
		invitation := service.inviteDesk(reader)
		joins.Go(func() {
			if index == 0 {
				output, _ := reader.tryRun("treecast", "join", invitation, "--relay", "yes")
				checkContains(t, output, "cannot relay: UDP is blocked")
			}
			output, _ := reader.tryRun("treecast", append([]string{"join", invitation}, [][]string{nil, {"--relay", "outbound"}, {"--relay", "no"}, nil}[index]...)...)
			checkContains(t, output, "reads and sends public tips, but can neither send anonymously nor relay: UDP is blocked")
			if reader.start("node"); index == 1 {
				output, _ = reader.tryRun("treecast", "relay")
				checkContains(t, output, "cannot make this desk an outbound relay: UDP is blocked")
			}
		})
	}
	lossy := addDesks(t, service, 1, "no")[0]
	joins.Wait()
	memberCount := 2 + len(relays) + len(readers)
	publicRelay, outboundRelay, sender := relays[3], relays[9], relays[0]
	for _, desk := range []*host{publicRelay, outboundRelay, lossy} {
		desk.waitUntilWorking(memberCount)
	}
	publicRelay.setFirewall(udpBlocks[2].hook, udpBlocks[2].rules)
	outboundRelay.setFirewall(udpBlocks[0].hook, udpBlocks[0].rules)
	lossy.setFirewall(udpBlocks[4].hook, udpBlocks[4].rules)
	blocked := append(slices.Clone(readers), publicRelay, outboundRelay, lossy)
	for _, desk := range blocked {
		desk.waitUntilReadingOverTCP(memberCount)
	}
	for _, desk := range []*host{publicRelay, outboundRelay} {
		desk.waitForStatus("is left out", func(status client.Status) bool { return status.IsLeftOut })
	}
	checkChannelArrives(sender, blocked)
	checkChannelArrives(readers[0], []*host{sender, readers[1]}, "--public")

	refusal, err := readers[0].tryRun("treecast", "send", "refused")
	if checkContains(t, refusal, "UDP is blocked", "--queue"); fmt.Sprint(err) != "exit status 75" {
		t.Errorf("an anonymous tip gives %v; expected exit status 75", err)
	}
	queued := rand.Text()
	_, _ = readers[0].tryRun("treecast", "send", "--queue", "--timeout", "1s", queued) // It stays pending.
	readers[0].waitForOutput("udp_blocked: this host's network blocks UDP", "outbox")
	checkContains(t, readers[0].run("treecast", "status"), "not to send anonymously or to relay", "does not relay")

	// A reader follows a revocation and learns of its own. Another catches up after a restart.
	revoked, restarted := readers[2], readers[3]
	restarted.stop()
	service.run("treecast", "operator", "revoke", revoked.port)
	sender.run("treecast", "send", "missed")
	restarted.start("node")
	restarted.waitForOutput("missed", "tail")
	revoked.waitForOutput("(revoked)", "status")
	blocked = slices.DeleteFunc(blocked, func(desk *host) bool { return desk == revoked })
	for _, desk := range blocked {
		desk.waitUntilReadingOverTCP(memberCount - 1)
	}
	if strings.Contains(sender.run("treecast", "tail"), queued) {
		t.Error("the queued tip has left without UDP")
	}

	for _, desk := range blocked {
		desk.setFirewall("input", "")
	}
	for _, desk := range blocked {
		desk.waitUntilWorking(memberCount - 1)
	}
	sender.waitForOutput(queued, "tail")
	checkContains(t, readers[1].run("treecast", "relay"), "relays for others")
}
