package transport

import (
	"sync"
	"testing"

	"treecast/internal/format/wire"
)

// startAnsweringPeer answers probes as the core does.
func startAnsweringPeer(t *testing.T, config Config) *testPeer {
	peer := startPeer(t, config)
	var worker sync.WaitGroup
	t.Cleanup(worker.Wait)
	worker.Go(func() {
		for {
			select {
			case event := <-peer.received:
				if probe := event.packet.Probe; probe != nil {
					peer.SendPacket(event.from, wire.Packet{ProbeReply: &wire.ProbeReply{Nonce: probe.Nonce}})
				}
			case <-t.Context().Done():
				return
			}
		}
	})
	return peer
}

func TestOnlyRelaysGetAPortTestWithinTheBound(t *testing.T) {
	network := newNetwork(t)
	tester, relay := startAnsweringPeer(t, newConfig(network, 0)), startAnsweringPeer(t, newConfig(network, 1))
	if result, isAnswered := relay.RequestPortTest(t.Context(), 0); !isAnswered || result != (PortTestResult{IsOnline: true}) {
		t.Errorf("an open port gave %+v, and isAnswered is %t", result, isAnswered)
	}
	_ = relay.listener.Close()
	if result, _ := relay.RequestPortTest(t.Context(), 0); result != (PortTestResult{IsOnline: true, IsTCPClosed: true}) {
		t.Errorf("a closed TCP port gave %+v", result)
	}
	if _, isAnswered := startAnsweringPeer(t, newConfig(network, nonRelay)).RequestPortTest(t.Context(), 0); isAnswered {
		t.Error("a member without a roster address got a test")
	}
	tester.portTestCount.Add(maxPortTestCount)
	if _, isAnswered := relay.RequestPortTest(t.Context(), 0); isAnswered {
		t.Errorf("the tester ran more than %d tests at once", maxPortTestCount)
	}
}
