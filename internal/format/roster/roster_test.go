package roster_test

import (
	"bytes"
	"math"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/testutil/propertytest"
	"treecast/internal/testutil/rostertest"
)

func listMembers(members *roster.Roster) []roster.Member {
	var list []roster.Member
	for index := range roster.Index(members.MemberCount()) {
		list = append(list, members.Member(index))
	}
	return list
}

func TestSignedRosterParsesToItsMembers(t *testing.T) {
	network := rostertest.NewNetwork(t, 12, nil)
	addresses := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7000"), netip.MustParseAddrPort("[2001:db8::1]:65535"), {}}
	propertytest.Check(t, func(t *rapid.T) {
		members, header := listMembers(network.Roster), network.Roster.Header
		header.Serial, header.ActivationRound = rapid.Uint64().Draw(t, "serial"), rapid.Uint64().Draw(t, "activationRound")
		header.Parameters.Fanout = rapid.SliceOfN(rapid.IntRange(1, 3), 1, 5).Draw(t, "fanout")
		for index := roster.MinRelayCount; index < len(members); index++ {
			member := &members[index]
			member.Address, member.Domain = rapid.SampledFrom(addresses).Draw(t, "address"), roster.Domain(rapid.Uint32().Draw(t, "domain"))
			member.IsRelay = rapid.Bool().Draw(t, "isRelay")
		}
		members[0].IsDirectory = rapid.Bool().Draw(t, "hasDirectory")
		members = rapid.Permutation(members).Draw(t, "order")
		signed, err := roster.Sign(network.Operator, header, members)
		if err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(signed.Header, header.WithClassesOf(signed)) || !slices.Equal(listMembers(signed), members) {
			t.Fatalf("parsed %+v with %+v", signed.Header, listMembers(signed))
		}
		for index, member := range members {
			found, isFound := signed.FindMember(member.Keys.Identity)
			rank, isRelay := signed.RelayRank(roster.Index(index))
			if !isFound || int(found) != index || isRelay != member.IsRelay || isRelay && signed.Relay(rank) != found {
				t.Fatalf("member %d is found at %d, with relay flag %t and rank %d", index, found, isRelay, rank)
			}
			if signed.IsPublicRelay(found) != member.IsPublicRelay() || signed.IsOutboundRelay(found) != member.IsOutboundRelay() {
				t.Fatalf("member %d with address %v has rank %d among %d public relays", index, member.Address, rank, signed.PublicRelayCount())
			}
		}
	})
}

func TestNonMembersAreNotFound(t *testing.T) {
	members := rostertest.NewNetwork(t, 4, nil).Roster
	_, isFound := members.FindMember(keys.IdentityPublic{1})
	_, isRelay := members.RelayRank(math.MaxUint32)
	if isFound || isRelay || members.Contains(4) || !members.Contains(3) {
		t.Error("expected exactly the indexes 0 to 3 and their keys to be members")
	}
}

func TestParseRejectsAnyChangeAndAnotherOperator(t *testing.T) {
	network := rostertest.NewNetwork(t, 4, nil)
	checkEveryChangeIsRejected(t, network.Roster.Bytes(), network.Operator.Public())
	extended := rostertest.SignUpdate(t, network.Operator, network.Roster, addField(99))
	checkEveryChangeIsRejected(t, extended.Bytes(), network.Operator.Public())
}

func checkEveryChangeIsRejected(t *testing.T, encoded []byte, operator keys.OperatorPublic) {
	t.Helper()
	for offset := range encoded {
		changed := bytes.Clone(encoded)
		changed[offset] ^= 0x80
		for name, input := range map[string][]byte{"changed": changed, "truncated": encoded[:offset]} {
			if _, err := roster.Parse(input, operator); err == nil {
				t.Errorf("accepted a roster that is %s at offset %d", name, offset)
			}
		}
	}
	if _, err := roster.Parse(append(bytes.Clone(encoded), 0), operator); err == nil {
		t.Error("accepted a trailing byte")
	}
	if _, err := roster.Parse(encoded, keys.OperatorPublic{1}); err == nil || !strings.Contains(err.Error(), "operator key") {
		t.Errorf("another operator gave %v", err)
	}
}

func TestSignNamesTheInvalidSetting(t *testing.T) {
	network := rostertest.NewNetwork(t, 4, nil)
	for expected, edit := range map[string]func(*roster.Parameters, []roster.Member){
		"same identity key":  func(_ *roster.Parameters, m []roster.Member) { m[1].Keys = m[0].Keys },
		"at least 4 relays":  func(_ *roster.Parameters, m []roster.Member) { m[1].IsRelay = false },
		"3 public relays":    func(_ *roster.Parameters, m []roster.Member) { m[1].Address = netip.AddrPort{} },
		"both the directory": func(_ *roster.Parameters, m []roster.Member) { m[0].IsDirectory, m[1].IsDirectory = true, true },
		"0 layers":           func(p *roster.Parameters, _ []roster.Member) { p.Fanout = nil },
		"holds headers":      func(p *roster.Parameters, _ []roster.Member) { p.Fanout = shape.Fanout{1, 30, 30} },
		"trees_per_round":    func(p *roster.Parameters, _ []roster.Member) { p.TreesPerRound = 0 },
		"guard_ms":           func(p *roster.Parameters, _ []roster.Member) { p.GuardMs = p.SlotMs },
		"fault_bound":        func(p *roster.Parameters, _ []roster.Member) { p.FaultBound = math.NaN() },
	} {
		header, members := network.Roster.Header, listMembers(network.Roster)
		edit(&header.Parameters, members)
		if _, err := roster.Sign(network.Operator, header, members); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Sign returned %v; expected an error with %q", err, expected)
		}
	}
}
