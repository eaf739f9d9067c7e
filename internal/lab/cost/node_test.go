package cost

import (
	"sync/atomic"
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/rostertest"
)

// An offline node runs until its kill arrives, which takes long on a busy machine.
func TestOnlyHonestNodesReleaseTips(t *testing.T) {
	const nodeCount = 10
	network, start := rostertest.NewNetwork(t, nodeCount, nil), time.Unix(1_900_000_000, 0)
	var load atomic.Pointer[Load]
	load.Store(&Load{NodeCount: nodeCount, OfflinePercent: 20, Rate: 20, PayloadSize: 32, ChannelLength: 1, Duration: time.Second, Start: start})
	now, releaseCount := clock.Local(start.Add(time.Second).UnixNano()), 0
	for self := range roster.Index(nodeCount) {
		config := node.Config{
			Roster: network.Roster, Self: self, HeaderCipher: onion.NewHeaderCipher(network.Roster, network.Keys[self].Onion),
			Log: memorylog.New(0), UploadMbitPerSecond: 20,
		}
		tested := newInjector(config, now, &load, func(err error) { t.Error(err) })
		tested.Tick(now)
		releaseCount += (tested.nextNumber - int(self)) / load.Load().CountHonestNodes()
	}
	if releaseCount != 20 {
		t.Errorf("the nodes have released %d tips; expected 20", releaseCount)
	}
}
