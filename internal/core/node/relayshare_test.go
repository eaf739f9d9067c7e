package node

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/rostertest"
)

func TestStatusWarnsIfTooFewMembersRelayToHideASender(t *testing.T) {
	const now = clock.Local(500_000 * time.Hour)
	for relayCount, expected := range map[int]bool{500: true, 750: false} {
		network := rostertest.NewNetwork(t, 1000, func(parameters *roster.Parameters, members []roster.Member) {
			*parameters = roster.NewDefaultParameters(len(members))
			for index := relayCount; index < len(members); index++ {
				members[index].IsRelay, members[index].Address = false, netip.AddrPort{}
			}
		})
		headerCipher := onion.NewHeaderCipher(network.Roster, network.Keys[0].Onion)
		warnings := New(Config{Roster: network.Roster, HeaderCipher: headerCipher, Log: memorylog.New(0), UploadMbitPerSecond: 20}, now).GetStatus(now).Warnings
		if slices.ContainsFunc(warnings, func(warning Warning) bool { return warning.Code == "too_few_relays" }) != expected {
			t.Errorf("with %d relays, the warnings are %v; expected too_few_relays: %t", relayCount, warnings, expected)
		}
	}
}

// Earlier releases gave networks of under 1,000 members the small tree.
func TestStatusWarnsOfAStoredRosterWithTheSmallTree(t *testing.T) {
	const now = clock.Local(500_000 * time.Hour)
	for defaultsSize, expected := range map[int]bool{0: true, roster.MinAnonymousMemberCount: false} {
		network := rostertest.NewNetwork(t, roster.MinAnonymousMemberCount, func(parameters *roster.Parameters, _ []roster.Member) {
			*parameters = roster.NewDefaultParameters(defaultsSize)
		})
		headerCipher := onion.NewHeaderCipher(network.Roster, network.Keys[0].Onion)
		warnings := New(Config{Roster: network.Roster, HeaderCipher: headerCipher, Log: memorylog.New(0), UploadMbitPerSecond: 20}, now).GetStatus(now).Warnings
		if slices.ContainsFunc(warnings, func(warning Warning) bool { return warning.Code == "network_too_small" }) != expected {
			t.Errorf("with the defaults for %d members, the warnings are %v; expected network_too_small: %t", defaultsSize, warnings, expected)
		}
	}
}
