package sender_test

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/core/sender"
	"treecast/internal/format/chain"
	"treecast/internal/format/csprng"
	"treecast/internal/format/message"
	"treecast/internal/testutil/seedtest"
)

// maxDeferralRounds is that among 1,000 members.
const maxDeferralRounds = 72*roundsPerHour/10 + treeRounds + 2*retryRounds

func newRenewingFixture(t *testing.T) *fixture {
	return newSizedRenewingFixture(t, largeMemberCount)
}

func newSizedRenewingFixture(t *testing.T, memberCount int) *fixture {
	f := newSizedFixture(t, memberCount)
	f.Roster.Parameters.MessageLifetimeHours, f.Roster.Parameters.RenewableMessages = 24, 1
	f.resetNetwork()
	return f
}

// runUntilSent returns the next version of each message that leaves, or nil after maxDeferralRounds.
func (f *fixture) runUntilSent(waiting ...*message.Message) (sent []*message.Message) {
	f.sentVersions = map[message.ID]*message.Message{}
	isUnsent := func(version *message.Message) bool { return f.sentVersions[version.ID()] == nil }
	for end := f.round + maxDeferralRounds; slices.ContainsFunc(waiting, isUnsent) && f.round < end; {
		if f.directory.isRunning && !f.Inbox.Chain.IsFresh(f.getTime().Local.Add(time.Second)) {
			f.publishCheckpoint()
		}
		f.runUntil(f.round + 1)
	}
	for _, version := range waiting {
		sent = append(sent, f.sentVersions[version.ID()])
	}
	return sent
}

func (f *fixture) assertRenewed(sent ...*message.Message) {
	f.t.Helper()
	hour := message.GetHour(f.getTime().Network.Add(-time.Minute))
	for index, version := range sent {
		if version == nil {
			f.t.Fatalf("message %d was not sent", index)
		}
		if version.Hour() < hour || version.HasPredecessor() && version.PredecessorFingerprint().Hour < hour {
			f.t.Fatalf("message %d shows an hour before %d", index, hour)
		}
	}
}

func (f *fixture) assertAcceptedOnReturn(returned ...*message.Message) {
	f.t.Helper()
	for _, version := range returned {
		f.receive(version)
	}
	f.confirmSpread()
	f.runUntil(f.round + 3*acceptRound)
	for _, version := range returned {
		f.assertState(version, outbox.StateAccepted)
	}
}

func TestBroadcastThatWaitsThroughAnOutageIsSentWithThePresentHour(t *testing.T) {
	f := newRenewingFixture(t)
	for name, interrupt := range seedtest.IterateMap(outages) {
		t.Log(name)
		f.round, f.Random = 0, csprng.New([32]byte{})
		f.resetNetwork()
		waiting := []*message.Message{f.submit(""), f.submit("a"), f.submit("a")}
		interrupt(f, 8*roundsPerHour)
		f.catchUp()
		sent := f.runUntilSent(waiting...)
		f.assertRenewed(sent...)
		f.restart()
		f.catchUp()
		f.assertRenewed(f.submit("a"))
		f.assertAcceptedOnReturn(sent[0], waiting[1], sent[2]) // a colluder has kept an attempt
		for _, record := range f.stored.Records {
			if record.Receipt.State == outbox.StateAccepted && record.Renewal != (outbox.Renewal{}) {
				t.Errorf("the key of an accepted broadcast is still stored")
			}
		}
	}
}

func TestDeferralAmongFewMembersIsUniformEvenJustBeforeTheExpiry(t *testing.T) {
	const sampleCount = 20
	f := newRenewingFixture(t)
	var delays []int
	for sample := range sampleCount {
		f.round, f.Random = 0, csprng.New([32]byte{byte(sample)})
		f.resetNetwork()
		waiting := f.submit("")
		outages["restart"](f, 25*roundsPerHour-11*60)
		sent := f.runUntilSent(waiting)
		if f.assertRenewed(sent...); sent[0].Hour() > waiting.Hour()+f.Inbox.GetRenewalSpan() {
			t.Fatalf("hour %d is renewed as %d, which outlasts its key", waiting.Hour(), sent[0].Hour())
		}
		delays = append(delays, f.round-(25*roundsPerHour-11*60))
		f.assertAcceptedOnReturn(sent...)
	}
	if slices.Sort(delays); delays[sampleCount/4] > maxDeferralRounds/2 || delays[3*sampleCount/4] < maxDeferralRounds/2 {
		t.Errorf("the delays are %v s; expected a uniform spread over %d", delays, maxDeferralRounds)
	}
}

func TestRenewedVersionLeavesOnlyOnceItIsStored(t *testing.T) {
	f := newRenewingFixture(t)
	waiting := f.submit("a")
	outages["restart"](f, 8*roundsPerHour)
	for end := f.round + maxDeferralRounds; f.round < end; f.round++ {
		if f.Tick(f.getTime()); f.TakeAttempt(f.buildOffer()).Message != nil {
			t.Fatal("a version has left that a restart would not know")
		}
	}
	f.assertRenewed(f.runUntilSent(waiting)...)
}

func TestHourThatPassesAtAReadyNodeIsRenewedWithoutADeferral(t *testing.T) {
	f := newRenewingFixture(t)
	waiting, rationed := f.submit(""), ready
	rationed.TokenMode = chain.TokensEnforced
	f.SetConditions(rationed)
	f.runUntil(3 * roundsPerHour)
	f.SetConditions(ready)
	if f.assertRenewed(f.runUntilSent(waiting)...); f.round > 3*roundsPerHour+retryRounds {
		t.Errorf("the broadcast waited until round %d", f.round)
	}
}

func TestBurstThatASuspensionInterruptsEndsBeforeTheNodeIsReady(t *testing.T) {
	f := newRenewingFixture(t)
	waiting := f.submit("")
	outages["suspend"](f, 8*roundsPerHour)
	f.SetConditions(sender.Conditions{NotReadyReason: "catching up"})
	f.runUntil(f.round + burstSize)
	f.assertAttempts(waiting, 1)
}

func TestAfterATimeGapABroadcastIsSentWhetherOrNotItHasLeft(t *testing.T) {
	f := newRenewingFixture(t)
	for _, name := range []string{"queued", "cut off", "left", "restored"} {
		t.Log(name)
		f.round = 0
		f.resetNetwork()
		waiting := f.submit("")
		if name == "cut off" || name == "left" {
			f.RecordEmission(f.getTime().Local, waiting)
			conditions := sender.Conditions{NotReadyReason: "no majority", LastReplyAt: f.getTime().Local.Add(-time.Second)}
			if name == "left" {
				conditions.LastReplyAt = f.getTime().Local.Add(time.Second)
			}
			f.SetConditions(conditions)
			f.runUntil(2)
		}
		f.stored.IsRestored = name == "restored"
		outages["restart"](f, 8*roundsPerHour)
		if isUnsent := f.stored.Records[0].Renewal.IsUnsent; isUnsent != (name != "left") {
			t.Errorf("IsUnsent is %t", isUnsent)
		}
		f.skipHistory()
		f.directory.isRunning = true
		sent := f.runUntilSent(waiting)
		f.assertRenewed(sent...)
		f.assertAcceptedOnReturn(sent...)
	}
}

func TestFewNewMessagesLookRenewedAndASuccessorFollowsAPendingPredecessor(t *testing.T) {
	const sampleCount = 4000
	f, renewedCount := newRenewingFixture(t), 0
	f.round = roundsPerHour / 2
	for range sampleCount {
		f.stored = outbox.Snapshot{}
		f.restart()
		first, second := f.submit("a"), f.submit("a")
		if !first.IsRenewable() || second.Hour() != first.Hour() || second.Form() != first.Form() {
			t.Fatalf("the hours are %d and %d, and the forms %d and %d", first.Hour(), second.Hour(), first.Form(), second.Form())
		}
		if first.Form() == message.FormRenewed {
			renewedCount++
		}
	}
	if renewedCount < 5 || renewedCount > 30 {
		t.Errorf("%d of %d new messages have FormRenewed; expected about 16", renewedCount, sampleCount)
	}
}

func TestBroadcastThatIsRenewedAfterAGapAwaitsItsVerdictDespiteARestart(t *testing.T) {
	f := newRenewingFixture(t)
	waiting := f.submit("")
	outages["restart"](f, 8*roundsPerHour)
	f.skipHistory()
	f.directory.isRunning = true
	f.assertRenewed(f.runUntilSent(waiting)...)
	f.restart()
	f.runUntilSent(waiting)
	f.runWithCheckpoints(200)
	f.assertAwaitsVerdict(waiting)
}

// newRenewingFixtureWithShortDeferral has a deferral of at most an hour.
func newRenewingFixtureWithShortDeferral(t *testing.T) *fixture {
	return newSizedRenewingFixture(t, 10_000)
}

func TestBroadcastIsSentIfAnOutageEndsAfterItsFirstVersionHasExpired(t *testing.T) {
	f := newRenewingFixtureWithShortDeferral(t)
	for name, interrupt := range seedtest.IterateMap(outages) {
		t.Log(name)
		f.round = 0
		f.resetNetwork()
		waiting := f.submit("")
		interrupt(f, 27*roundsPerHour)
		sent := f.runUntilSent(waiting)
		f.assertRenewed(sent...)
		f.RecordEmission(f.getTime().Local, sent[0])
		f.store()
		f.restart()
		f.assertAcceptedOnReturn(sent...)
	}
}

// A deferral that is cut to the remaining 10 minutes would show when the desk has returned.
func TestDeferralIsNotShortenedBeforeTheLastRenewableHourEnds(t *testing.T) {
	const sampleCount = 60
	f, sentCount := newRenewingFixtureWithShortDeferral(t), 0
	for range sampleCount {
		f.round = 0
		f.resetNetwork()
		waiting := f.submit("")
		f.runUntil(burstSize)
		clear(f.attemptRounds)
		outages["restart"](f, int(f.Inbox.GetRenewalSpan()+1)*roundsPerHour-10*60)
		f.rebuildIndex()
		f.runWithCheckpoints(roundsPerHour)
		f.directory.header.FirstOpenHour = message.GetHour(f.getTime().Network)
		f.confirmSpread()
		f.runUntil(f.round + acceptRound)
		f.assertState(waiting, outbox.StateFailed)
		sentCount += min(len(f.attemptRounds[waiting.ID()]), 1)
	}
	if sentCount == 0 || sentCount > sampleCount/3 {
		t.Errorf("%d of %d broadcasts were sent; expected about a sixth", sentCount, sampleCount)
	}
}

func TestRenewalLowersNoHour(t *testing.T) {
	f := newSizedRenewingFixture(t, 4)
	for range 40 {
		f.round = 0
		f.resetNetwork()
		first := f.submit("a")
		f.round = 3 * roundsPerHour / 2
		second := f.submit("a")
		if sent := f.runUntilSent(first, second); sent[1].Hour() < second.Hour() || sent[0].Hour() != sent[1].Hour() {
			t.Fatalf("hours %d and %d are renewed as %d and %d; expected one that is no lower", first.Hour(), second.Hour(), sent[0].Hour(), sent[1].Hour())
		}
	}
}

func TestNodeWithoutTreesRenewsNothingBeforeItsDeferral(t *testing.T) {
	f := newRenewingFixture(t)
	f.submit("")
	outages["restart"](f, 8*roundsPerHour)
	outages["no trees"](f, f.round+1)
	if f.runUntil(f.round + 1); !f.HasDeferred() {
		t.Error("the broadcast is not deferred")
	}
}

func TestManyArrivalsDoNotShortenTheDeferralAfterAnOutage(t *testing.T) {
	const sampleCount = 20
	f, earlyCount := newRenewingFixture(t), 0
	for range sampleCount {
		f.round = 0
		f.resetNetwork()
		f.submit("")
		f.stored.Records[0].ArrivalCount = 120
		outages["restart"](f, 8*roundsPerHour)
		clear(f.attemptRounds)
		f.runUntil(f.round + roundsPerHour)
		earlyCount += len(f.attemptRounds)
	}
	if earlyCount > sampleCount/3 {
		t.Errorf("%d of %d broadcasts left within an hour; expected under a seventh", earlyCount, sampleCount)
	}
}

func TestBroadcastThatNeverLeftIsSentHoweverLongItHasWaited(t *testing.T) {
	for _, isCleanStop := range []bool{false, true} {
		for name, f := range map[string]*fixture{"small network": newFixture(t), "large network": newRenewingFixture(t)} {
			t.Logf("%s, clean stop %t", name, isCleanStop)
			waiting := []*message.Message{f.submit(""), f.submit("a"), f.submit("a")}
			f.stored.IsFromCleanStop = isCleanStop
			outages["restart"](f, 8*roundsPerHour)
			f.runUntil(f.round + 2)
			f.stored.IsFromCleanStop = isCleanStop
			outages["restart"](f, 1000*roundsPerHour)
			// Only a crash, which can lose the record of a burst, makes the broadcast await the directories.
			f.directory.header.FirstOpenHour, f.directory.isRunning = startHour+990, !isCleanStop
			f.skipHistory()
			sent := f.runUntilSent(waiting...)
			f.assertRenewed(sent...)
			f.assertAcceptedOnReturn(sent...)
		}
	}
}

func TestBroadcastIsRenewedExactlyWhileTheIndexCannotHaveForgottenIt(t *testing.T) {
	for name, test := range map[string]struct {
		absentHours              int
		missedCount              chain.Position
		isCleanStop, isRenewable bool
	}{
		"many listings in 89 days":   {89 * 24, 2 * chain.MinIndexLength, false, true},
		"few listings in two years":  {730 * 24, chain.MinIndexLength - 1, false, true},
		"unsent through two years":   {730 * 24, 2 * chain.MinIndexLength, true, true},
		"many listings in 90.1 days": {90*24 + 3, chain.MinIndexLength, false, false},
	} {
		t.Log(name)
		f := newRenewingFixture(t)
		waiting := f.submit("")
		f.stored.IsFromCleanStop = test.isCleanStop
		outages["restart"](f, test.absentHours*roundsPerHour)
		f.directory.header.FirstOpenHour, f.directory.header.Listed.End = startHour+message.Hour(test.absentHours)-24, test.missedCount
		f.directory.isRunning = true
		f.skipHistory()
		if sent := f.runUntilSent(waiting); test.isRenewable {
			f.assertRenewed(sent...)
			f.assertAcceptedOnReturn(sent...)
		} else if f.assertState(waiting, outbox.StateFailed); sent[0] != nil {
			t.Error("a version has left that the directories could list a second time")
		}
	}
}

func TestBroadcastThatIsPooledAfterAGapAwaitsItsVerdict(t *testing.T) {
	f := newRenewingFixture(t)
	waiting := f.submit("")
	outages["restart"](f, 8*roundsPerHour)
	f.skipHistory()
	f.directory.isRunning = true
	f.receive(f.runUntilSent(waiting)[0])
	f.directory.pool = nil
	runDirectory := func(roundCount int) {
		for range roundCount {
			f.confirmSpread()
			f.runUntil(f.round + 1)
		}
	}
	runDirectory(100)
	f.runUntil(f.round + 300)
	runDirectory(100)
	f.assertState(waiting, outbox.StatePending)
	runDirectory(30)
	f.assertAwaitsVerdict(waiting)
}

func TestBroadcastThatIsRenewedBeforeItsGapIsKnownAwaitsItsVerdict(t *testing.T) {
	f := newRenewingFixture(t)
	waiting := f.submit("")
	missed := f.signCheckpoint(waiting) // The desk has crashed between its cell and the next write.
	outages["restart"](f, 8*roundsPerHour)
	f.assertRenewed(f.runUntilSent(waiting)...)
	f.restart()
	f.directory.header.Floor, f.directory.header.FloorTime = missed.Listed.End, missed.Time
	f.fetchCheckpoints(f.signReplication())
	f.directory.isRunning = true
	f.runUntilSent(waiting)
	f.runWithCheckpoints(200)
	f.assertAwaitsVerdict(waiting)
}
