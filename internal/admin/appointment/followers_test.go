package appointment

import (
	"errors"
	"fmt"
	"testing"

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

func TestSkippedRosterMayHaveHadTheRevokedRelays(t *testing.T) {
	network := rostertest.NewNetwork(t, 7, nil)
	for skippedCount, expected := range map[uint64]int{0: 0, 1: 9, roster.RestorationSerialGap: 0} {
		next := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
			header.Serial, header.ActivationRound = network.Roster.Serial+1+skippedCount, network.Roster.ActivationRound+100
			for index := range byte(2) {
				members = append(members, roster.Member{Keys: keys.MemberPublic{Identity: keys.IdentityPublic{index}}, IsRevoked: true})
			}
			return members
		})
		if count := (RelayCounts{}).Add([]*roster.Roster{next, network.Roster}).FindMaxSince(next.GetActivation() - 1); count != expected {
			t.Errorf("after %d skipped serials, the count is %d; expected %d", skippedCount, count, expected)
		}
	}
}

func TestReadersThatWereRevokedSinceTheBackupCountAsNoRelays(t *testing.T) {
	network := rostertest.NewNetwork(t, 9, func(_ *roster.Parameters, members []roster.Member) {
		for index := range members[5:] {
			members[5+index] = roster.Member{Keys: members[5+index].Keys}
		}
	})
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.Serial, header.ActivationRound = network.Roster.Serial+2, network.Roster.ActivationRound+100
		for index := range members[5:] {
			members[5+index].IsRevoked = true
		}
		return members
	})
	var violation error
	if count := (RelayCounts{}).Add([]*roster.Roster{next, network.Roster}).FindMaxSince(next.GetActivation() - 1); count > 5 {
		violation = fmt.Errorf("the count is %d; no roster has had over 5 relays", count)
	}
	knownbug.ExpectFailure(t, "revoked-readers-cause-a-gap", violation)
}
