package roster_test

import (
	"bytes"
	"net/netip"
	"testing"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

var movedAddress = netip.MustParseAddrPort("192.0.2.7:7400")

func TestStandbyKeepsItsAddressAndIsNoRelay(t *testing.T) {
	network := rostertest.NewNetwork(t, 8, nil)
	demoted := rostertest.SignUpdate(t, network.Operator, network.Roster, func(_ *roster.Header, members []roster.Member) []roster.Member {
		members[2].IsRelay, members[2].IsStandby, members[3].IsRelay = false, true, false
		return members
	})
	if _, isRelay := demoted.RelayRank(2); isRelay || demoted.RelayCount() != 6 || demoted.StandbyCount() != 1 || demoted.ActiveCount() != 8 {
		t.Errorf("got %d relays and %d standbys", demoted.RelayCount(), demoted.StandbyCount())
	}
	if demoted.GetListenAddress(2) != network.Roster.Member(2).Address || demoted.GetListenAddress(3).IsValid() {
		t.Error("expected a listen address for the standby, and none for the desk")
	}
	var encoded bytes.Buffer
	if err := roster.NewAssembler(demoted.Certificate(), network.Roster).WriteChunk(&encoded, demoted.BuildChunk(network.Roster, 0)); err != nil || !bytes.Equal(encoded.Bytes(), demoted.Bytes()) {
		t.Errorf("the assembled roster differs from the signed one (%v)", err)
	}
	promoted := rostertest.SignUpdate(t, network.Operator, demoted, func(_ *roster.Header, members []roster.Member) []roster.Member {
		members[2].IsRelay, members[2].IsStandby = true, false
		return members
	})
	if err := roster.NewHistory(demoted, 2).Add(promoted); err != nil {
		t.Errorf("a running standby refuses its promotion: %v", err)
	}
}

func TestAddressListAppliesUpToItsSerial(t *testing.T) {
	network := rostertest.NewNetwork(t, 8, func(_ *roster.Parameters, members []roster.Member) { rostertest.MakeOutbound(members[7:]) })
	signer := roster.NewSigner(network.Operator, keys.NewSigningPrivate([keys.Size]byte{1}), network.Roster.Serial)
	version := roster.AddressListVersion{LastSerial: network.Roster.Serial, Number: 1}
	list, err := signer.SignAddressList(version, map[roster.Index]netip.AddrPort{1: movedAddress, 7: movedAddress, 99: movedAddress})
	if err != nil {
		t.Fatal(err)
	}
	view := network.Roster.WithAddresses(list)
	if view.Member(1).Address != movedAddress || view.Member(2) != network.Roster.Member(2) || view.Member(7).Address.IsValid() || network.Roster.Member(1).Address == movedAddress {
		t.Error("expected a new address only for member 1, and only in the view")
	}
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, func(_ *roster.Header, members []roster.Member) []roster.Member { return members })
	if next.WithAddresses(list).Member(1).Address == movedAddress {
		t.Error("the list applies to a later roster")
	}
	if version.Replaces(list) || !(roster.AddressListVersion{LastSerial: version.LastSerial + 1}).Replaces(list) {
		t.Error("expected only a higher version to replace the list")
	}
	if _, err := signer.SignAddressList(roster.AddressListVersion{LastSerial: next.Serial}, nil); err == nil {
		t.Error("a signing key has signed a list beyond its serials")
	}
	for offset := range list.Bytes() {
		changed := bytes.Clone(list.Bytes())
		changed[offset] ^= 1
		if _, err := roster.ParseAddressList(changed, signer.Operator); err == nil {
			t.Fatalf("a change of byte %d is accepted", offset)
		}
	}
	addresses := map[roster.Index]netip.AddrPort{}
	for member := range roster.Index(roster.MaxMovedCount) {
		addresses[member] = movedAddress
	}
	if _, err := signer.SignAddressList(version, addresses); err != nil {
		t.Errorf("a full list is refused: %v", err)
	}
}

func FuzzParseAddressList(f *testing.F) {
	signer := roster.NewSigner(keys.NewOperatorPrivate([keys.Size]byte{2}), keys.NewSigningPrivate([keys.Size]byte{1}), 9)
	list, err := signer.SignAddressList(roster.AddressListVersion{LastSerial: 3}, map[roster.Index]netip.AddrPort{1: movedAddress})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(list.Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		version := roster.PeekAddressListVersion(encoded)
		if parsed, err := roster.ParseAddressList(encoded, signer.Operator); err == nil && (!bytes.Equal(encoded, list.Bytes()) || parsed.AddressListVersion != version) {
			t.Errorf("accepted %x", encoded)
		}
	})
}
