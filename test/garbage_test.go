package test

import (
	"errors"
	"fmt"
	"net"
	"testing"

	"treecast/client"
	"treecast/internal/testutil/seedtest"
)

func TestGarbageOnPeerPortsIsCountedAndDropped(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := startCluster(ctx, t, 8)
	node := cluster.Nodes[0]
	countDrops := func(counterNames []string) (total uint64) {
		status, err := node.Client.GetStatus(ctx)
		checkNoError(t, err)
		for _, name := range counterNames {
			total += status.Counters[name]
		}
		return total
	}
	for protocol, counterNames := range seedtest.IterateMap(map[string][]string{
		"tcp": {"transport_handshakes_failed"},
		"udp": {
			"transport_datagrams_dropped_malformed", "transport_datagrams_dropped_version",
			"transport_datagrams_dropped_non_member", "transport_datagrams_dropped_unauthenticated",
		},
	}) {
		for _, size := range []int{1, 40, 1200, 2 * client.MaxPayloadSize} {
			countBefore := countDrops(counterNames)
			connection, err := net.Dial(protocol, cluster.GetPeerAddress(0).String())
			checkNoError(t, err)
			_, err = connection.Write(generatePayload(size))
			checkNoError(t, errors.Join(err, connection.Close()))
			waitUntil(ctx, t, fmt.Sprintf("%d bytes of %s are counted", size, protocol), func() bool { return countDrops(counterNames) > countBefore })
		}
	}
	expected := payloadSet{}
	expected.broadcastTips(ctx, t, node, newTip("", "still working"))
	expected.checkDeliveries(ctx, t, cluster.Nodes)
}
