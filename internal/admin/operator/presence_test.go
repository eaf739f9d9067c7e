package operator

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/presence"
	"treecast/internal/format/roster"
)

func (f *fixture) tryChangeRoles(surveyed *roster.Roster, change presence.Change) error {
	return f.update(func(registry *registry) error { return registry.changeRoles(presence.ListRoles(surveyed, nil), change) })
}

func TestDemotionAwaitsThePreviousOneAndBlocksNoRevocation(t *testing.T) {
	f := newFixture(t)
	f.admit("4")
	surveyed := f.publishRoster()
	checkNoError(t, f.tryChangeRoles(surveyed, presence.Change{Demoted: []roster.Index{1}}))
	if err := f.tryChangeRoles(surveyed, presence.Change{Demoted: []roster.Index{2}}); !errors.Is(err, errUnchanged) {
		t.Fatalf("a second change from the same roster has the error %v", err)
	}
	demoted := f.publishRoster()
	if member := demoted.Member(1); !member.IsStandby || member.Address != surveyed.Member(1).Address || demoted.RelayCount() != 5 {
		t.Fatalf("got %d relays and the entry %+v", demoted.RelayCount(), member)
	}
	checkNoError(t, f.Revoke([]string{"3", "4"}))
	if revoking := f.publishRoster(); revoking.RelayCount() != roster.MinRelayCount || !revoking.Member(1).IsRelay {
		t.Errorf("got %d relays; expected the standby among %d", revoking.RelayCount(), roster.MinRelayCount)
	}
}

func TestRecoveryAdoptsStandbysAndTheHostsAddress(t *testing.T) {
	f := newFixture(t)
	outdated, movedAgain := f.restoreBackup(), f.restoreBackup()
	newest, err := f.findNewestRoster()
	checkNoError(t, err)
	checkNoError(t, f.tryChangeRoles(newest, presence.Change{Demoted: []roster.Index{1}}))
	_, err = f.Move(netip.MustParseAddr("192.0.2.2"), "")
	checkNoError(t, err)
	f.publishRoster()
	_, err = movedAgain.Move(netip.MustParseAddr("192.0.2.3"), "")
	checkNoError(t, err)
	for restored, expected := range map[*fixture]string{outdated: "192.0.2.2", movedAgain: "192.0.2.3"} {
		restored.recoverFrom(f)
		recovered := restored.publishRoster()
		network, err := restored.ReadNetwork()
		checkNoError(t, err)
		if !recovered.Member(1).IsStandby || recovered.Member(directoryIndex).Address.String() != expected+":7410" || network.Addresses.Join != expected+":7411" {
			t.Errorf("got the entries %+v and %+v, and the addresses %+v", recovered.Member(directoryIndex), recovered.Member(1), network.Addresses)
		}
	}
}

func TestMoveRefusesAnAddressThatDesksCannotReach(t *testing.T) {
	f := newFixture(t)
	for _, ip := range []string{"10.0.0.1", "2001:db8::1", "127.0.0.1", "0.0.0.0"} {
		if _, err := f.Move(netip.MustParseAddr(ip), ""); err == nil {
			t.Errorf("the host has moved to %s", ip)
		}
	}
	_, err := f.Move(netip.MustParseAddr("192.0.2.2"), "join.example:443")
	checkNoError(t, err)
	if moved, err := f.Move(netip.MustParseAddr("192.0.2.3"), ""); err != nil || moved.Join != "join.example:443" {
		t.Errorf("got the addresses %+v and the error %v; expected the DNS name to stay", moved, err)
	}
}

func TestAddressListEndsWithTheRosterThatHasItsAddresses(t *testing.T) {
	f := newFixture(t)
	inForce, err := f.findNewestRoster()
	checkNoError(t, err)
	moveRelay := func(name, address string) {
		checkNoError(t, f.update(func(registry *registry) error {
			desk, err := registry.getDesk(name)
			return errors.Join(err, registry.moveDesk(desk, netip.MustParseAddrPort(address)))
		}))
	}
	moveRelay("0", "198.51.100.7:1")
	pending := f.publishRoster()
	moveRelay("1", "198.51.100.8:2")
	list, _, err := f.signAddressList(pending.Serial, 0, nil)
	checkNoError(t, err)
	next := f.publishRoster()
	for _, members := range []*roster.Roster{inForce, pending} {
		if view := members.WithAddresses(list); view.Member(1).Address != next.Member(1).Address || view.Member(2).Address != next.Member(2).Address {
			t.Errorf("roster %d has the addresses %s and %s under the list", members.Serial, view.Member(1).Address, view.Member(2).Address)
		}
	}
	if list.AppliesTo(next) {
		t.Error("the list applies to the roster that has its addresses")
	}
	if list, _, err = f.restoreBackup().signAddressList(next.Serial, next.Serial+5, nil); list != nil || err != nil {
		t.Errorf("a restored registry has signed its relays' addresses (error: %v)", err)
	}
}

func TestFirstDirectoriesAreFoundersInDifferentDomains(t *testing.T) {
	t.Parallel()
	f := &fixture{Operator: New(t.TempDir()), t: t}
	network, err := f.Create(Addresses{Directory: testDirectoryAddress})
	checkNoError(t, err)
	var invitees []Invitee
	for index, domain := range []string{"a", "a", "b", "b", "c", "c", "c", "c", "d", "e"} {
		invitees = append(invitees, Invitee{Name: fmt.Sprint("desk ", 9-index), Domain: domain})
	}
	issued, err := f.InviteList(invitees, time.Hour, false)
	checkNoError(t, err)
	// The desks that were invited last join first, and so the one at position i of the list has the index 10 - i.
	for _, invitation := range slices.Backward(issued) {
		f.joinAndCheckIn(f.newRequest(invitation))
	}
	newest := f.publishRoster()
	for absent, expected := range map[roster.Index][]roster.Index{1: {0, 10, 8, 6}, 10: {0, 9, 8, 6}, 7: {0, 10, 6}} {
		history, survey := presence.DecodeHistory(bytes.Repeat([]byte{24, 0}, 11)), presence.ListRoles(newest, nil)
		for index := range roster.Index(len(survey)) {
			if index != absent && (absent != 7 || index != 8) {
				survey[index].State = presence.StatePresent
			}
		}
		for range 10 {
			history.AddSurvey(survey)
		}
		if chosen, err := f.chooseFirstDirectories(history, newest); err != nil || !slices.Equal(chosen, expected) {
			t.Errorf("without member %d, got the directories %v and the error %v; expected %v", absent, chosen, err, expected)
		}
	}
	if _, err := f.restoreBackup().readDeputy(network); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading a backup's deputy key has the error %v; expected no such file", err)
	}
}
