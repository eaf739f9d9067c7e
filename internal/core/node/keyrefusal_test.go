package node

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/rostertest"
)

func TestKeyRefusalRevokesOnlyANodeThatLacksTheRosterInForce(t *testing.T) {
	network, now := rostertest.NewNetwork(t, 4, nil), clock.Local(500_000*time.Hour)
	headerCipher := onion.NewHeaderCipher(network.Roster, network.Keys[0].Onion)
	node := New(Config{Roster: network.Roster, HeaderCipher: headerCipher, Log: memorylog.New(0), UploadMbitPerSecond: 20}, now)
	isRevoked := func() bool {
		hasWarning := slices.Contains(node.GetStatus(now).Warnings, warningRevoked)
		node.HandlePacket(now, 1, wire.Packet{Probe: &wire.Probe{}})
		if isAnswered := len(node.gossip.Output.Take().Packets) > 0; isAnswered == hasWarning {
			t.Errorf("the node warns revoked: %t, and answers a probe: %t", hasWarning, isAnswered)
		}
		return hasWarning
	}
	if node.HandleKeyRefusal(now, network.Roster.Serial); isRevoked() {
		t.Error("the node is revoked, although the roster in force lists it")
	}
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, nil)
	if node.HandleKeyRefusal(now, next.Serial); !isRevoked() {
		t.Error("the node ignores the refusal")
	}
	if err := node.HandleRoster(now, next, headerCipher); err != nil || isRevoked() {
		t.Errorf("the error is %v; expected that a roster that lists the node ends the revocation", err)
	}
}
