package sender_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/rostertest"
)

// Colluders that alone hold an attempt suspect the desks that go down before its retry is overdue. Among 1,000 members, 20 honest desks go down in 2 hours.
func TestEndOfTheRetriesDoesNotShowWhenTheDeskWentDown(t *testing.T) {
	const sampleCount = 10
	f, longestDelay := newRenewingFixture(t), 0
	for range sampleCount {
		f.round = 0
		f.resetNetwork()
		withheld := f.submit("")
		f.runUntil(burstSize)
		if f.runUntilSent(withheld)[0] == nil {
			t.Fatal("the broadcast is not retried")
		}
		longestDelay = max(longestDelay, f.round-burstSize)
	}
	var violation error
	if longestDelay < 2*roundsPerHour {
		violation = fmt.Errorf("a running desk retries within %d s", longestDelay)
	}
	knownbug.ExpectFailure(t, "outage-shows-in-attempts", violation)
}

func TestBroadcastOfAnEarlierReleaseShowsNoPassedHour(t *testing.T) {
	f := newRenewingFixture(t)
	waiting := f.storeFixedMessage()
	outages["restart"](f, 8*roundsPerHour)
	var violation error
	if sent := f.runUntilSent(waiting)[0]; sent.Hour() < message.GetHour(f.getTime().Network) {
		violation = fmt.Errorf("it leaves with hour %d", sent.Hour())
	}
	knownbug.ExpectFailure(t, "outage-shows-in-attempts", violation)
}

func TestBroadcastWhoseCellsWereLostOutlastsALongAbsenceAndARebuiltIndex(t *testing.T) {
	f := newFixture(t)
	lost := f.submit("")
	f.runUntil(burstSize)
	outages["restart"](f, 1000*roundsPerHour)
	f.directory.header.FirstOpenHour = startHour + 990
	f.rebuildIndex()
	f.runWithCheckpoints(300)
	var violation error
	if receipt, _ := f.GetReceipt(lost.ID()); receipt.State == outbox.StateFailed {
		violation = errors.New("it has failed, although no node has it")
	}
	knownbug.ExpectFailure(t, "gap-fails-undelivered-tip", violation)
}

// Each burst that colluders see rules out the desks that are offline then.
func TestHourlyRetriesStayWithinTheLeakBudget(t *testing.T) {
	f, conditions := newAnonymousFixture(t), ready
	f.Roster.Parameters.MessageLifetimeHours, conditions.ArrivalProbability = 24, 1
	f.resetNetwork()
	f.SetConditions(conditions)
	shed := f.submit("")
	f.runUntil(24 * roundsPerHour)
	hourCount := len(slices.CompactFunc(f.attemptRounds[shed.ID()], func(a, b int) bool { return a/roundsPerHour == b/roundsPerHour }))
	withDefaults := rostertest.NewNetwork(t, largeMemberCount, func(parameters *roster.Parameters, _ []roster.Member) {
		*parameters = roster.NewDefaultParameters(largeMemberCount)
	}).Roster
	var violation error
	if bits, budget := float64(hourCount)*roster.SlowUptimeBits, withDefaults.GetChannelBudget().Bits; bits > budget {
		violation = fmt.Errorf("its bursts in %d different hours reveal up to %.1f bits; expected at most %.1f", hourCount, bits, budget)
	}
	knownbug.ExpectFailure(t, "hourly-retries-show-uptime", violation)
}

// A client that submits a single tip on each acceptance pauses for as long as its desk's neighbors withhold the checkpoints.
func TestNeighborsCannotMoveTheAcceptanceOfASingleTip(t *testing.T) {
	var acceptedRounds []int
	for _, delayRounds := range []int{0, 5 * effectRounds} {
		f := newAnonymousFixture(t)
		sent := f.submitAndReturn("")
		f.signCheckpoint(sent)
		f.signReplication()
		f.runUntil(f.round + delayRounds)
		f.catchUp()
		f.runWithCheckpoints(3 * acceptRound)
		f.assertState(sent, outbox.StateAccepted)
		acceptedRounds = append(acceptedRounds, f.finalRounds[sent.ID()])
	}
	var violation error
	if acceptedRounds[0] != acceptedRounds[1] {
		violation = fmt.Errorf("it is accepted in round %d instead of %d", acceptedRounds[1], acceptedRounds[0])
	}
	knownbug.ExpectFailure(t, "late-acceptance-tests-suspect", violation)
}

func TestStopBeforeAClientHasSeenTheAcceptanceLeavesNoID(t *testing.T) {
	f := newFixture(t)
	accepted := f.submit("")
	f.assertAcceptedOnReturn(accepted)
	f.RequestLastWrite()
	f.store()
	var violation error
	if stored := f.stored.Conceal(func(message.ID) bool { return false }); len(stored.Records) > 0 && stored.Records[0].Receipt.ID == accepted.ID() {
		violation = errors.New("the outbox has the ID")
	}
	knownbug.ExpectFailure(t, "seized-desk-shows-recent-tips", violation)
}
