// Package rostertest builds deterministic rosters for tests.
package rostertest

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"testing"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/seedtest"
)

// Network is a roster together with all of its private keys.
type Network struct {
	Roster   *roster.Roster
	Operator keys.OperatorPrivate
	Keys     []keys.MemberPrivate
}

// NewNetwork returns a network of memberCount relays with default parameters,
// each in its own failure domain. edit, if not nil, may change the parameters
// and members before they are signed.
func NewNetwork(t testing.TB, memberCount int, edit func(*roster.Parameters, []roster.Member)) Network {
	t.Helper()
	network := Network{Operator: keys.NewOperatorPrivate(sha256.Sum256([]byte("operator")))} // It has signed rosters in testdata.
	members := make([]roster.Member, memberCount)
	for index := range members {
		private := keys.NewMemberPrivate(seedtest.DeriveKey(fmt.Sprintf("member %d", index)))
		network.Keys = append(network.Keys, private)
		members[index] = roster.Member{
			Keys:    private.Public(),
			Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(1+index%65535)),
			Domain:  roster.Domain(index),
			IsRelay: true,
		}
	}
	header := roster.Header{Serial: 1, Seed: seedtest.DeriveKey("seed"), Parameters: roster.NewDefaultParameters(memberCount)}
	if edit != nil {
		_ = header.Parameters.Override(func() error {
			edit(&header.Parameters, members)
			return nil
		})
	}
	var err error
	if network.Roster, err = roster.Sign(network.Operator, header, members); err != nil {
		t.Fatal(err)
	}
	return network
}

// MakeOutbound turns members into outbound relays.
func MakeOutbound(members []roster.Member) {
	for index := range members {
		members[index].Address = netip.AddrPort{}
	}
}

// NewRosterWithTokens returns a roster whose first member is the directory.
func NewRosterWithTokens(t testing.TB, memberCount int, key roster.TokenKey, edit func(*roster.Parameters)) *roster.Roster {
	t.Helper()
	network := NewNetwork(t, memberCount, nil)
	return SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.TokenKey, members[0].IsDirectory = key, true
		edit(&header.Parameters)
		return members
	})
}

// SignUpdate returns a successor of previous with the next serial and a new seed.
// edit, if not nil, may change the header and returns the members to sign.
func SignUpdate(t testing.TB, operator keys.OperatorPrivate, previous *roster.Roster,
	edit func(*roster.Header, []roster.Member) []roster.Member,
) *roster.Roster {
	t.Helper()
	header := previous.Header
	header.Serial, header.Seed = header.Serial+1, sha256.Sum256(header.Seed[:])
	var members []roster.Member
	for index := range roster.Index(previous.MemberCount()) {
		members = append(members, previous.Member(index))
	}
	if edit != nil {
		members = edit(&header, members)
	}
	next, err := roster.Sign(operator, header, members)
	if err != nil {
		t.Fatal(err)
	}
	return next
}
