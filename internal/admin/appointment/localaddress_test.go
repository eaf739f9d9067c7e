package appointment

import (
	"net/netip"
	"testing"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

func TestLocalRelayIsCalledAtItsListenAddress(t *testing.T) {
	network := startFakeNetwork(t)
	var members []roster.Member
	for index := range roster.Index(network.Roster.MemberCount()) {
		members = append(members, network.Roster.Member(index))
	}
	// The listed addresses of relays 1 and 2 lead to another host.
	listenAddress := members[1].Address
	members[1].Address, members[2].Address = members[2].Address, members[1].Address
	signer := roster.NewSigner(network.Operator, keys.NewSigningPrivate([keys.Size]byte{1}), network.Roster.Serial)
	listed, err := signer.Sign(network.Roster.Header, members)
	checkNoError(t, err)
	caller := Caller{Roster: listed, Signer: signer, LocalAddresses: map[roster.Index]netip.AddrPort{1: listenAddress, 3: listenAddress}}
	for relay, isAnswerExpected := range map[roster.Index]bool{1: true, 2: false, 3: true} {
		if _, err := caller.CallRelay(t.Context(), relay, Request{}); (err == nil) != isAnswerExpected {
			t.Errorf("the call of relay %d has the error %v; expected an answer: %t", relay, err, isAnswerExpected)
		}
	}
}
