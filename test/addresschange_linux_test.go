package test

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestRunningRelayRegistersItsNewAddress(t *testing.T) {
	segment := newSegment(startParallelTest(t), t, ipv4Prefix, 1500)
	service := segment.addHost(t)
	service.startOperator(service.primaryIP)
	relays := addDesks(t, service, 4, "yes")
	moved := relays[0]
	moved.waitUntilWorking(len(relays) + 1)
	moved.switchToSecondIP()
	invitation := findInvitation(t, service.run("treecast", "operator", "rotate", moved.port))

	moved.setFirewall("input", "tcp dport 7400 reject with tcp reset;")
	output, _ := moved.tryRun("treecast", "join", invitation)
	checkContains(t, output, "its node does not answer at", "still valid")
	moved.setFirewall("input", "")
	checkContains(t, moved.run("treecast", "join", invitation), fmt.Sprintf("This desk relays for others at %s:7400", moved.secondIP))
	moved.waitUntilWorking(len(relays) + 1)
}

func (host *host) switchToSecondIP() {
	host.changeIP("delete", host.primaryIP, "")
	host.addSecondIP()
}

// checkMovedHostWorks waits until the registry has the second address of moved, and then sends from it and to it.
func checkMovedHostWorks(t *testing.T, service, moved, other *host, memberCount int) {
	startedAt := time.Now()
	service.waitForOutput(moved.secondIP.String(), "operator", "list", "--csv")
	for sender, reader := range map[*host]*host{moved: other, other: moved} {
		marker := rand.Text()
		sender.waitUntilWorking(memberCount)
		sender.run("treecast", "send", marker)
		reader.waitForOutput(marker, "tail")
	}
	t.Logf("%s has sent and read %v after its move", moved.secondIP, time.Since(startedAt).Round(time.Second))
}

func TestHostsMoveWithoutAnInvitation(t *testing.T) {
	ctx := startParallelTest(t)
	start := func(t *testing.T) (service *host, relays []*host) {
		service = newSegment(ctx, t, ipv4Prefix, 1500).addHost(t)
		service.startOperator(service.primaryIP)
		relays = addDesks(t, service, 4, "yes")
		for _, relay := range relays {
			relay.waitUntilWorking(len(relays) + 1)
		}
		return service, relays
	}
	// No roster comes into force after this, as for 15 minutes in a large network.
	delayRosters := func(service *host) {
		service.stop()
		service.start(append(slices.Clone(operatorArguments), "--activation-delay", "15m")...)
	}
	runConcurrently(t, map[string]func(*testing.T){
		"RunningAndStoppedRelay": func(t *testing.T) {
			service, relays := start(t)
			delayRosters(service)
			relays[0].switchToSecondIP()
			checkMovedHostWorks(t, service, relays[0], relays[2], 5)
			relays[1].stop()
			relays[1].switchToSecondIP()
			relays[1].start("node")
			checkMovedHostWorks(t, service, relays[1], relays[0], 5)
		},
		"OperatorAndThenARelay": func(t *testing.T) {
			service, relays := start(t)
			delayRosters(service)
			service.switchToSecondIP()
			checkContains(t, service.run("treecast", "operator", "move", service.secondIP.String()), service.secondIP.String()+":7411")
			// The operator's node is the only directory, so this waits for its return.
			relays[1].run("treecast", "send", "tip")
			relays[0].switchToSecondIP()
			checkMovedHostWorks(t, service, relays[0], relays[2], 5)
		},
		"BackupOnAnotherHost": func(t *testing.T) {
			service, relays := start(t)
			standby := service.segment.addHost(t)
			service.run("treecast", "operator", "backup", filepath.Join(standby.home, ".treecast-operator"))
			relays = append(relays, addDesks(t, service, 1, "yes")...)
			relays[4].waitUntilWorking(6)
			service.stop()
			standby.run("treecast", "operator", "move", standby.primaryIP.String())
			standby.start(operatorArguments...)
			standby.waitForOutput(`"connected":true`, "operator", "status", "--json")
			standby.run("treecast", "operator", "recover")
			standby.run("treecast", "operator", "directories", "appoint", "--operator-key", filepath.Join(service.home, ".treecast-operator/operator.key"))
			added := addDesks(t, standby, 1, "yes")[0]
			added.waitUntilWorking(7)
			added.run("treecast", "send", "tip")
		},
	})
}
