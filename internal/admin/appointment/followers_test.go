package appointment

import (
	"errors"
	"testing"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/rostertest"
)

// newFollowerSurvey has called calledCount relays of members, of which runningCount answer and have never restarted.
func newFollowerSurvey(members *roster.Roster, calledCount, runningCount int) *Survey {
	survey := Caller{Roster: members}.newSurvey()
	for rank := range calledCount {
		if relay := members.Relay(rank); rank < runningCount {
			survey.reports[relay], survey.errors[relay] = Report{}, nil
		} else {
			survey.errors[relay] = errors.New("timeout")
		}
	}
	return survey
}

func TestHalfOfTheNewestRosterRulesOutNoLossUnderTheEarlierOne(t *testing.T) {
	network := rostertest.NewNetwork(t, 9, nil)
	revoking := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.ActivationRound = network.Roster.ActivationRound + 100
		for index := range members[7:] {
			members[7+index] = roster.Member{Keys: members[7+index].Keys, IsRevoked: true}
		}
		return members
	})
	counts, activation := RelayCounts{{Count: 8, Until: 1}, {Count: 20, Until: 0}}.Add([]*roster.Roster{revoking, network.Roster}), revoking.GetActivation()
	for name, test := range map[string]struct {
		headTime     clock.Network
		runningCount int
		expected     bool
	}{
		"pending at the head":        {activation - 1, 4, false},
		"pending, and five have run": {activation - 1, 5, true},
		"in force at the head":       {activation, 4, true},
	} {
		relayCount := counts.FindMaxSince(test.headTime)
		if actual := newFollowerSurvey(revoking, 7, test.runningCount).hasHalfFollowedSince(test.headTime, relayCount); actual != test.expected {
			t.Errorf("%s: a loss is ruled out: %t; expected %t", name, actual, test.expected)
		}
	}
}

func TestHalfOfASampleRulesOutNoLoss(t *testing.T) {
	members := rostertest.NewNetwork(t, 1000, nil).Roster
	for runningCount, expected := range map[int]bool{sampleSize / 2: false, sampleSize * 6 / 10: false, sampleSize * 2 / 3: true} {
		if actual := newFollowerSurvey(members, sampleSize, runningCount).hasHalfFollowedSince(0, members.RelayCount()); actual != expected {
			t.Errorf("with %d of %d relays, a loss is ruled out: %t; expected %t", runningCount, sampleSize, actual, expected)
		}
	}
}

// The earlier roster has 7 relays and 4 readers. An unknown roster can have only 4 relays, so at most 2 possible ones may be missing.
func TestUnknownRosterMayListEachMemberWithANewKey(t *testing.T) {
	network := rostertest.NewNetwork(t, 11, func(_ *roster.Parameters, members []roster.Member) {
		for index := range members[7:] {
			members[7+index] = roster.Member{Keys: members[7+index].Keys}
		}
	})
	addMember := func(isRevoked bool) func([]roster.Member) []roster.Member {
		return func(members []roster.Member) []roster.Member {
			return append(members, roster.Member{Keys: keys.MemberPublic{Identity: keys.IdentityPublic{1}}, IsRevoked: isRevoked})
		}
	}
	for name, test := range map[string]struct {
		skippedCount         uint64
		edit                 func([]roster.Member) []roster.Member
		expectedRunningCount int
	}{
		"no roster is unknown":      {0, addMember(true), 4},
		"a restoration":             {roster.RestorationSerialGap, addMember(true), 5},
		"a member joins and leaves": {1, addMember(true), 6},
		"a reader joins":            {1, addMember(false), 6},
		"a reader gets a new key": {1, func(members []roster.Member) []roster.Member {
			members[7].Keys.Identity = keys.IdentityPublic{1}
			return members
		}, 6},
		"the readers are revoked": {1, func(members []roster.Member) []roster.Member {
			for index := range members[7:] {
				members[7+index].IsRevoked = true
			}
			return members
		}, 5},
	} {
		next := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
			header.Serial, header.ActivationRound = network.Roster.Serial+1+test.skippedCount, network.Roster.ActivationRound+100
			return test.edit(members)
		})
		appointment := Appointment{Roster: next, RelayCounts: RelayCounts{}.Add([]*roster.Roster{next, network.Roster})}
		if count := (appointment.findMaxRelayCount(chain.Header{Time: next.GetActivation() - 1}) + 1) / 2; count != test.expectedRunningCount {
			t.Errorf("%s: %d relays must have run; expected %d", name, count, test.expectedRunningCount)
		}
	}
}

func TestPromotedStandbysRuleOutNoLossUnderTheEarlierRoster(t *testing.T) {
	setStandbys := func(members []roster.Member, first, end int) {
		for index := range members {
			members[index].IsStandby = index >= first && index < end
			members[index].IsRelay = !members[index].IsStandby
		}
	}
	network := rostertest.NewNetwork(t, 10, func(_ *roster.Parameters, members []roster.Member) { setStandbys(members, 8, 10) })
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.ActivationRound += 100
		setStandbys(members, 6, 8)
		return members
	})
	// Four of the earlier relays must have run, and the two promoted ones may be among the callers.
	appointment := Appointment{Roster: next, RelayCounts: RelayCounts{}.Add([]*roster.Roster{next, network.Roster})}
	if count := appointment.findMaxRelayCount(chain.Header{Time: next.GetActivation() - 1}) / 2; count != 6 {
		t.Errorf("%d relays must have run; expected 6", count)
	}
}

func TestHeadThatListsALaterRosterRulesOutNoLoss(t *testing.T) {
	members := rostertest.NewNetwork(t, 7, nil).Roster
	for serial, expected := range map[uint64]bool{members.Serial: true, members.Serial + 1: false} {
		relayCount := Appointment{Roster: members}.findMaxRelayCount(chain.Header{Registry: chain.RegistryVersion{Serial: serial}})
		if actual := newFollowerSurvey(members, 7, 7).hasHalfFollowedSince(0, relayCount); actual != expected {
			t.Errorf("with serial %d in the head, a loss is ruled out: %t; expected %t", serial, actual, expected)
		}
	}
}

func TestReadersThatJoinedSinceTheBackupCountAsNoRelays(t *testing.T) {
	network := rostertest.NewNetwork(t, 5, nil)
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.Serial, header.ActivationRound = network.Roster.Serial+2, network.Roster.ActivationRound+100
		for index := range byte(2) {
			members = append(members, roster.Member{Keys: keys.MemberPublic{Identity: keys.IdentityPublic{index}}})
		}
		return members
	})
	var violation error
	relayCount := RelayCounts{}.Add([]*roster.Roster{next, network.Roster}).FindMaxSince(next.GetActivation() - 1)
	if !newFollowerSurvey(next, 5, 4).hasHalfFollowedSince(0, relayCount) {
		violation = errors.New("no loss is ruled out, although all relays but the operator's node have run")
	}
	knownbug.ExpectFailure(t, "new-readers-cause-a-gap", violation)
}

func TestRelaysThatWereRevokedSinceTheBackupCauseNoGap(t *testing.T) {
	network := rostertest.NewNetwork(t, 8, nil)
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.Serial, header.ActivationRound = network.Roster.Serial+2, network.Roster.ActivationRound+100
		members[6], members[7] = roster.Member{Keys: members[6].Keys, IsRevoked: true}, roster.Member{Keys: members[7].Keys, IsRevoked: true}
		return members
	})
	var violation error
	relayCount := RelayCounts{}.Add([]*roster.Roster{next, network.Roster}).FindMaxSince(next.GetActivation() - 1)
	if !newFollowerSurvey(next, 6, 5).hasHalfFollowedSince(0, relayCount) {
		violation = errors.New("no loss is ruled out, although all relays but the operator's node have run")
	}
	knownbug.ExpectFailure(t, "new-readers-cause-a-gap", violation)
}

func TestRestorationAmongManyRunningRelaysCausesNoGap(t *testing.T) {
	members := rostertest.NewNetwork(t, 1000, nil).Roster
	var violation error
	if !newFollowerSurvey(members, sampleSize, sampleSize).hasHalfFollowedSince(0, GetUnseenCount(members.RelayCount())) {
		violation = errors.New("no loss is ruled out, although the whole sample has run")
	}
	knownbug.ExpectFailure(t, "new-readers-cause-a-gap", violation)
}
