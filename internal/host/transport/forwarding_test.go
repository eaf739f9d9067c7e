package transport

import (
	"testing"

	"treecast/internal/format/wire"
)

func TestGatewayCannotChangeOrInventAReply(t *testing.T) {
	const proberIndex, gatewayIndex, targetIndex = 0, 1, 2
	network := newNetwork(t)
	prober, gateway, target := startPeer(t, newConfig(network, proberIndex)), startPeer(t, newConfig(network, gatewayIndex)), startPeer(t, newConfig(network, targetIndex))
	reply := wire.ProbeReply{Nonce: 1, Forwarding: &wire.Forwarding{Prober: proberIndex, Target: targetIndex}}
	target.SendPacket(gatewayIndex, wire.Packet{ProbeReply: &reply})
	genuine := receiveEvent(t, gateway.received).packet
	changed := *genuine.ProbeReply
	changed.Time.Network++
	for _, packet := range []wire.Packet{{ProbeReply: &reply}, {ProbeReply: &changed}, genuine} {
		gateway.SendPacket(proberIndex, packet)
	}
	if got := receiveEvent(t, prober.received).packet.ProbeReply; got.Time != reply.Time || got.Forwarding.Tag != genuine.ProbeReply.Forwarding.Tag {
		t.Errorf("the prober has received %+v; expected only the genuine reply", got)
	}
	waitForCount(t, prober, DatagramsDroppedUnauthenticated, 2)
}
