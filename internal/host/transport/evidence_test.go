package transport

import (
	"sync"
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

func TestCheckReportsTheRelaysStorageFailure(t *testing.T) {
	network := newNetwork(t)
	caller, relay := startPeer(t, newConfig(network, nonRelay)), startPeer(t, newConfig(network, 0))
	for _, isFailing := range []bool{true, false} {
		relay.SetStorageCheck(func() bool { return isFailing })
		if result, _ := checkWithNote(t, caller, Note{}); !result.IsListed || result.IsStorageFailing != isFailing {
			t.Errorf("the result is %+v; expected a listing with IsStorageFailing %t", result, isFailing)
		}
	}
}

func TestRoundTripIsMeasuredOncePerAnsweringRelay(t *testing.T) {
	const delay, timeout = sizeProbeTimeout + 100*time.Millisecond, 10 * time.Second
	network := newNetwork(t)
	caller, relay := startPeer(t, newConfig(network, nonRelay)), startPeer(t, newConfig(network, 0))
	var roundTrips []time.Duration
	var measurement sync.WaitGroup
	measurement.Go(func() { roundTrips = caller.MeasureRoundTrips(t.Context(), []roster.Index{0, 1}, timeout) })
	probes := []receivedPacket{receiveEvent(t, relay.received), receiveEvent(t, relay.received)}
	time.Sleep(delay)
	for _, probe := range append(probes, probes...) {
		relay.SendPacket(nonRelay, wire.Packet{ProbeReply: &wire.ProbeReply{Nonce: probe.packet.Probe.Nonce}})
	}
	if measurement.Wait(); len(roundTrips) != 1 || roundTrips[0] < delay {
		t.Errorf("the round trips are %v; expected one of at least %v", roundTrips, delay)
	}
}
