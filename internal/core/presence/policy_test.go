package presence_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"treecast/internal/core/presence"
	"treecast/internal/format/roster"
)

const (
	surveysPerHour = 60
	surveysPerDay  = 24 * surveysPerHour
	// activationDelay is that of a large network, in surveys.
	activationDelay = 15
)

// network runs the policy, and checks its invariants at each change. Member 0 is a directory.
type network struct {
	t       *testing.T
	history *presence.History
	survey  presence.Survey
	now     int
	pending presence.Change
	// pendingUntil is the survey from which pending is in force.
	pendingUntil int
	changeCount  int
	// minPresentShare is the least share of present relays in any survey since it was set.
	minPresentShare float64
}

func newNetwork(t *testing.T, memberCount int) *network {
	survey := slices.Repeat(presence.Survey{{Role: presence.RoleRelay}}, memberCount)
	survey[0].Role = presence.RoleDirectory
	return &network{t: t, history: &presence.History{}, survey: survey, minPresentShare: 1}
}

func countRelays(survey presence.Survey) (relayCount, presentCount int) {
	for _, member := range survey {
		if member.Role.IsRelay() {
			if relayCount++; member.State == presence.StatePresent {
				presentCount++
			}
		}
	}
	return relayCount, presentCount
}

func (network *network) runSurveys(count int, isPresent func(member, now int) bool) {
	for end := network.now + count; network.now < end; network.now++ {
		if network.now == network.pendingUntil {
			network.survey.Apply(network.pending)
		}
		for member := range network.survey {
			if network.survey[member].State = presence.StateSilent; isPresent(member, network.now) {
				network.survey[member].State = presence.StatePresent
			}
		}
		relayCount, presentCount := countRelays(network.survey)
		network.minPresentShare = min(network.minPresentShare, float64(presentCount)/float64(relayCount))
		network.history.AddSurvey(network.survey)
		if change := network.history.PlanChange(network.survey); network.now >= network.pendingUntil && !change.IsEmpty() {
			network.checkChange(change)
			network.pending, network.pendingUntil, network.changeCount = change, network.now+activationDelay, network.changeCount+1
		}
	}
}

func (network *network) checkChange(change presence.Change) {
	next := slices.Clone(network.survey)
	next.Apply(change)
	relayCount, presentCount := countRelays(network.survey)
	nextCount, nextPresentCount := countRelays(next)
	publicCount := len(slices.DeleteFunc(slices.Clone(next), func(member presence.Member) bool { return !member.Role.IsRelay() || member.IsOutbound }))
	for problem, isFound := range map[string]bool{
		"lacks a majority before it":       2*presentCount <= relayCount,
		"lacks a majority after it":        2*nextPresentCount <= nextCount,
		"exceeds a quarter":                4*max(len(change.Promoted), len(change.Demoted)) > relayCount,
		"lets the colluders be half":       nextCount < relayCount && 5*nextCount <= 2*len(next),
		"leaves too few public relays":     publicCount < roster.MinRelayCount,
		"follows the previous one at once": network.changeCount > 0 && network.now < network.pendingUntil+10,
		"demotes another role":             slices.ContainsFunc(change.Demoted, func(member roster.Index) bool { return network.survey[member].Role != presence.RoleRelay }),
		"promotes another role or an absent standby": slices.ContainsFunc(change.Promoted, func(member roster.Index) bool {
			return network.survey[member].Role != presence.RoleStandby || network.survey[member].State != presence.StatePresent
		}),
	} {
		if isFound {
			network.t.Fatalf("survey %d: the change from %d to %d relays %s", network.now, relayCount, nextCount, problem)
		}
	}
}

func (network *network) checkRelayCount(expected int) {
	network.t.Helper()
	if relayCount, _ := countRelays(network.survey); relayCount != expected {
		network.t.Errorf("survey %d: got %d relays; expected %d", network.now, relayCount, expected)
	}
}

func isBelow(presentCount int) func(member, now int) bool {
	return func(member, _ int) bool { return member < presentCount }
}

func TestOfflineRelaysAreDemotedAndReturn(t *testing.T) {
	network := newNetwork(t, 1000)
	network.runSurveys(surveysPerDay, isBelow(1000))
	network.runSurveys(9, isBelow(760))
	network.runSurveys(surveysPerHour, isBelow(1000))
	if network.changeCount > 0 {
		t.Error("an outage of 9 surveys has changed the relays")
	}
	network.runSurveys(10+activationDelay, isBelow(760))
	network.checkRelayCount(760)
	network.runSurveys(2*surveysPerHour, isBelow(1000))
	network.checkRelayCount(1000)
}

func TestOfflineTenthStaysUntilItIsAbandoned(t *testing.T) {
	network := newNetwork(t, 1000)
	network.runSurveys(7*surveysPerDay, isBelow(1000))
	network.runSurveys(surveysPerDay, isBelow(900))
	network.checkRelayCount(1000)
	network.runSurveys(surveysPerDay, isBelow(900))
	network.checkRelayCount(900)
}

func TestMinorityChangesNothing(t *testing.T) {
	for _, presentCount := range []int{1, 200, 400, 500} {
		network := newNetwork(t, 1000)
		if network.runSurveys(3*surveysPerDay, isBelow(presentCount)); network.changeCount > 0 {
			t.Errorf("%d present relays have made %d changes", presentCount, network.changeCount)
		}
	}
}

func TestRelaysThatReturnLastAfterAPartitionStay(t *testing.T) {
	network := newNetwork(t, 1000)
	network.runSurveys(surveysPerHour, isBelow(500))
	network.runSurveys(5, isBelow(600))
	if network.runSurveys(surveysPerHour, isBelow(1000)); network.changeCount > 0 {
		t.Errorf("got %d changes", network.changeCount)
	}
}

func TestOutageOfTheOperatorMarksNobody(t *testing.T) {
	network := newNetwork(t, 1000)
	network.runSurveys(3*surveysPerDay, isBelow(300))
	if network.runSurveys(surveysPerDay, isBelow(1000)); network.changeCount > 0 {
		t.Errorf("got %d changes after the operator's return", network.changeCount)
	}
}

func TestGradualLossLeavesTheColludersAMinority(t *testing.T) {
	network := newNetwork(t, 1000)
	for presentCount := 900; presentCount >= 300; presentCount -= 100 {
		network.runSurveys(surveysPerDay, isBelow(presentCount))
	}
	network.checkRelayCount(450)
}

func TestHalfThatStopsEveryEveningLeavesAProvableMajority(t *testing.T) {
	network := newNetwork(t, 1000)
	// Each day starts at 8:00. A further twentieth is always down.
	isPresent := func(member, now int) bool {
		return member < 450 || member >= 500 && now%surveysPerDay < 10*surveysPerHour
	}
	network.runSurveys(surveysPerDay+10*surveysPerHour, isPresent)
	network.minPresentShare, network.changeCount = 1, 0
	for range 6 {
		network.checkRelayCount(600)
		network.runSurveys(2*surveysPerHour, isPresent)
		network.checkRelayCount(450)
		// The service restarts in the night.
		network.history = presence.DecodeHistory(network.history.Encode())
		network.runSurveys(22*surveysPerHour, isPresent)
	}
	if network.minPresentShare < 0.75 || network.changeCount > 6*4 {
		t.Errorf("got %d changes in 6 days, and a present share down to %.2f", network.changeCount, network.minPresentShare)
	}
}

func TestIndependentOutagesDemoteNoPresentRelay(t *testing.T) {
	network, random := newNetwork(t, 500), rand.New(rand.NewPCG(1, 1))
	// A tenth is down, for 8 hours on average.
	isDown := make([]bool, len(network.survey))
	isPresent := func(member, _ int) bool {
		if meanDuration := map[bool]int{true: 8, false: 72}[isDown[member]]; random.IntN(meanDuration*surveysPerHour) == 0 {
			isDown[member] = !isDown[member]
		}
		return !isDown[member]
	}
	for range 7 * surveysPerDay {
		network.runSurveys(1, isPresent)
		if network.pendingUntil == network.now-1+activationDelay && slices.ContainsFunc(network.pending.Demoted, func(member roster.Index) bool { return !isDown[member] }) {
			t.Fatalf("survey %d has demoted a present relay", network.now)
		}
	}
}

func TestInvariantsHoldUnderRandomOutages(t *testing.T) {
	changeCount := 0
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		network := newNetwork(t, 5+random.IntN(100))
		for member := roster.MinRelayCount; member < len(network.survey); member++ {
			if network.survey[member].IsOutbound = random.IntN(2) == 0; random.IntN(6) == 0 {
				network.survey[member].Role = presence.RoleDesk
			}
		}
		for range 30 {
			ranks, presentCount := random.Perm(len(network.survey)), random.IntN(len(network.survey)*3/2)
			network.runSurveys(1+random.IntN(300), func(member, _ int) bool { return ranks[member] < presentCount })
		}
		changeCount += network.changeCount
	}
	if changeCount < 1000 {
		t.Errorf("only %d changes were checked", changeCount)
	}
}

func TestDirectoryNeedsADayOfUptime(t *testing.T) {
	network := newNetwork(t, 10)
	isPresent := func(member, now int) bool {
		return now < 100 || now >= 100+map[int]int{1: 5, 2: surveysPerHour}[member]
	}
	network.runSurveys(surveysPerDay-1, isPresent)
	if network.history.CanBeDirectory(3) {
		t.Error("a relay can be a directory within its first day")
	}
	network.runSurveys(1, isPresent)
	for member, expected := range map[roster.Index]bool{1: true, 2: false, 3: true, 10: false} {
		if network.history.CanBeDirectory(member) != expected {
			t.Errorf("CanBeDirectory(%d) is not %v", member, expected)
		}
	}
}

func FuzzDecodeHistory(f *testing.F) {
	f.Add([]byte{24, 3, 255, 255, 1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		network := newNetwork(t, 8)
		network.history = presence.DecodeHistory(encoded)
		if again := presence.DecodeHistory(network.history.Encode()).Encode(); !slices.Equal(again, network.history.Encode()) {
			t.Errorf("%x changes in a second encoding", encoded)
		}
		network.runSurveys(surveysPerHour, isBelow(7))
	})
}
