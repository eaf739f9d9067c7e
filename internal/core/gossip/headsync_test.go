package gossip

import (
	"testing"
	"time"
)

func TestRelaySchedulesASyncForACheckpointWithListings(t *testing.T) {
	n := newNetwork(t)
	n.run(5 * time.Second)
	n.isChainStopped = true
	n.release(n.peers[0], n.signSingles(1)...)
	n.run(3 * time.Second)
	relay := n.peers[1]
	relay.isDiskStalled = true
	relay.log.TakeSyncDelay()
	n.signCheckpoint()
	n.run(time.Second)
	if delay, exists := relay.log.TakeSyncDelay(); !exists || delay != 0 {
		t.Errorf("a sync is scheduled: %t, with the delay %v; expected one at once", exists, delay)
	}
}
