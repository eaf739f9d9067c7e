package test

import (
	"fmt"
	"testing"
)

func TestRunningRelayRegistersItsNewAddress(t *testing.T) {
	segment := newSegment(startParallelTest(t), t, ipv4Prefix, 1500)
	service := segment.addHost(t)
	service.startOperator(service.primaryIP)
	relays := addDesks(t, service, 4, "yes")
	moved := relays[0]
	moved.waitUntilWorking(len(relays) + 1)
	moved.changeIP("delete", moved.primaryIP, "")
	moved.addSecondIP()
	invitation := findInvitation(t, service.run("treecast", "operator", "rotate", moved.port))

	moved.setFirewall("input", "tcp dport 7400 reject with tcp reset;")
	output, _ := moved.tryRun("treecast", "join", invitation)
	checkContains(t, output, "its node does not answer at", "still valid")
	moved.setFirewall("input", "")
	checkContains(t, moved.run("treecast", "join", invitation), fmt.Sprintf("This desk relays for others at %s:7400", moved.secondIP))
	moved.waitUntilWorking(len(relays) + 1)
}
