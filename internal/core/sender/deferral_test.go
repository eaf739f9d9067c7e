package sender_test

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/core/sender"
	"treecast/internal/format/csprng"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

// returnSpreadRounds is the longest deferral in a newLongLivedFixture, unless an hour has passed.
const returnSpreadRounds = 648

// restartAndAwaitDeferral offers no tree meanwhile.
func (f *fixture) restartAndAwaitDeferral() {
	f.restart()
	for end := f.round + int(f.Roster.ComputeDeferralSpread()/time.Second) + 2*decisionRound; f.round < end; f.store() {
		f.round++
		f.Tick(f.getTime())
	}
}

// sampleDeferrals returns the sorted delays of submission after an outage that ends in resumeRound.
func (f *fixture) sampleDeferrals(submission outbox.Submission, interrupt func(*fixture, int), resumeRound int) (delays []int) {
	for sample := range 40 {
		f.round, f.Random = 0, csprng.New([32]byte{byte(sample)})
		f.resetNetwork()
		f.Tick(f.getTime())
		sent := f.submitMany(submission, 1)[0]
		interrupt(f, resumeRound)
		delays = append(delays, f.measureDeferral(sent)...)
	}
	slices.Sort(delays)
	return delays
}

// checkUniformDelays uses the Kolmogorov-Smirnov distance, at a level of 1%.
func checkUniformDelays(t *testing.T, name string, delays []int, spreadRounds float64) {
	t.Helper()
	for index, delay := range delays {
		if sampleCount := float64(len(delays)); math.Abs(float64(delay)/spreadRounds-float64(index)/sampleCount) > 1.63/math.Sqrt(sampleCount) {
			t.Fatalf("%s: the delays are %v s; expected a uniform spread over %.0f s", name, delays, spreadRounds)
		}
	}
}

var linkOutageNames = []string{"no trees", "lost cells", "unnoticed cut", "partition"}

func TestReleaseAfterAShortOutageOfTheHostDoesNotShowWhenTheNodeReturned(t *testing.T) {
	t.Parallel()
	f := newLongLivedFixture(t)
	for _, name := range []string{"restart", "suspend", "full disk"} {
		checkUniformDelays(t, name, f.sampleDeferrals(outbox.Submission{Payload: tip}, outages[name], 6), returnSpreadRounds)
		// A node that wakes from a suspension or recovers its disk can be cut off at first.
		checkUniformDelays(t, name+" and partition", f.sampleDeferrals(outbox.Submission{Payload: tip}, func(f *fixture, resumeRound int) {
			outages[name](f, resumeRound-5)
			outages["partition"](f, resumeRound)
		}, 11), returnSpreadRounds)
	}
}

func TestShortWaitForABusyHostIsAnOutageOfTheLink(t *testing.T) {
	t.Parallel()
	f, busy := newLongLivedFixture(t), ready
	busy.IsHostBusy = true
	f.SetRoster(rostertest.NewNetwork(t, 100, func(parameters *roster.Parameters, _ []roster.Member) {
		*parameters = roster.NewDefaultParameters(40_000)
	}).Roster.SimulateAsLarge(40_000))
	sampleLongest := func(before, after sender.Conditions, resumeRound int) int {
		return slices.Max(f.sampleDeferrals(outbox.Submission{Payload: tip}, func(f *fixture, resumeRound int) {
			f.SetConditions(before)
			outages["suspend"](f, resumeRound)
			f.SetConditions(after)
		}, resumeRound))
	}
	if longest := sampleLongest(busy, busy, 6); longest > returnSpreadRounds/10 {
		t.Errorf("a wait of 6 s defers a tip by up to %d s; expected at most %d", longest, returnSpreadRounds/10)
	}
	if shortest := min(sampleLongest(busy, busy, 14), sampleLongest(ready, busy, 6)); shortest < returnSpreadRounds/2 {
		t.Errorf("a long pause, or one of an idle host, defers a tip by at most %d s; expected up to %d", shortest, returnSpreadRounds)
	}
}

func TestOutageOfTheHostReplacesTheDeferralOfALinkOutage(t *testing.T) {
	t.Parallel()
	f := newLongLivedFixture(t)
	for _, name := range []string{"suspend", "full disk"} {
		checkUniformDelays(t, name, f.sampleDeferrals(outbox.Submission{Payload: tip}, func(f *fixture, resumeRound int) {
			outages["partition"](f, resumeRound-6)
			f.runUntil(f.round + 1)
			outages[name](f, resumeRound)
		}, 11), returnSpreadRounds)
	}
}

func TestReplacedDeferralKeepsAnAmendmentWithItsTip(t *testing.T) {
	t.Parallel()
	f := newLongLivedFixture(t)
	for sample := range 10 {
		f.round, f.Random = 0, csprng.New([32]byte{byte(sample)})
		f.resetNetwork()
		f.Tick(f.getTime())
		amended := f.submit("")
		outages["partition"](f, 5)
		f.runUntil(6)
		amendment := f.submitMany(outbox.Submission{Payload: tip, IsLinked: true, AmendedIDs: []message.ID{amended.ID()}}, 1)[0]
		outages["suspend"](f, 11)
		if delays := f.measureDeferral(amended, amendment); delays[1] < delays[0] || delays[1] > delays[0]+2*decisionRound {
			t.Errorf("the tip waited for %d s, and its amendment for %d s; expected at most %d s more", delays[0], delays[1], 2*decisionRound)
		}
	}
}

func TestReleaseAfterAnOutageOfTheLinkIsSpreadInProportionToIt(t *testing.T) {
	t.Parallel()
	const outageRounds, detectionRounds = 94, 6
	f := newRenewingFixture(t)
	f.SetRoster(rostertest.NewNetwork(t, 1000, func(parameters *roster.Parameters, _ []roster.Member) {
		*parameters = roster.NewDefaultParameters(1000)
	}).Roster)
	for _, name := range linkOutageNames {
		checkUniformDelays(t, name, f.sampleDeferrals(outbox.Submission{Payload: tip}, outages[name], outageRounds), (outageRounds+detectionRounds)/2)
	}
	channelFactor := 1 / (math.Exp2(roster.SlowUptimeBits) - 1)
	checkUniformDelays(t, "channel", f.sampleDeferrals(nextInChannel, outages["partition"], outageRounds), channelFactor*(outageRounds+detectionRounds))
}

// The plain trees of this network skip no attempts, so a guess after the shortest outage would name too many of its retried tips.
func TestShortOutageOfTheLinkDefersLongerIfFewTipsAreRetried(t *testing.T) {
	const detectionRounds = 6
	f := newRenewingFixture(t)
	checkUniformDelays(t, "partition", f.sampleDeferrals(outbox.Submission{Payload: tip}, outages["partition"], 5), detectionRounds*99)
}

func TestLongOutageOfTheLinkDefersNoLongerThanARestart(t *testing.T) {
	t.Parallel()
	f := newLongLivedFixture(t)
	checkUniformDelays(t, "partition", f.sampleDeferrals(nextInChannel, outages["partition"], 120), returnSpreadRounds)
}

func TestOutageDefersNothingInASmallNetworkOrIfNobodyCanSeeIt(t *testing.T) {
	t.Parallel()
	for name, interrupt := range outages {
		fixturesByOutageRounds := map[int]*fixture{600: newFixture(t), 2: newLongLivedFixture(t)}
		if name == "restart" {
			delete(fixturesByOutageRounds, 2)
		}
		for outageRounds, f := range fixturesByOutageRounds {
			f.Tick(f.getTime())
			sent := f.submit("")
			interrupt(f, outageRounds)
			if delay := f.measureDeferral(sent)[0]; delay > decisionRound || f.HasDeferred() {
				t.Errorf("%s for %d s: the broadcast waited for %d s", name, outageRounds, delay)
			}
		}
	}
}

func TestDeferralRefusesNothingAndDelaysOnlyItsSuccessors(t *testing.T) {
	f := newSizedRenewingFixture(t, 40_000)
	passed := f.submit("a")
	f.submitMany(outbox.Submission{Payload: tip}, 48)
	named := f.submitMany(outbox.Submission{Payload: tip, Channel: "named", IsUnlimited: true}, 1)[0]
	outages["restart"](f, 2*roundsPerHour)
	f.Tick(f.getTime())
	if delay := f.measureDeferral(named)[0]; delay > decisionRound {
		t.Errorf("the unlimited channel waited for %d s", delay)
	}
	f.receive(named)
	if f.runUntil(f.round + 30); !strings.Contains(f.GetDeferralWarning(), "within 60 minutes") {
		t.Fatalf("the warning is %q", f.GetDeferralWarning())
	}
	successor, recent := f.submit("a"), f.submitMany(outbox.Submission{Payload: tip}, 40)
	for _, sent := range recent {
		f.runUntil(f.round + burstSize)
		if f.receive(sent); len(f.attemptRounds[sent.ID()]) == 0 {
			t.Fatal("a later broadcast is deferred too")
		}
	}
	f.assertAttempts(passed)
	f.assertAttempts(successor)
	for _, sent := range f.runUntilSent(passed, successor) {
		if sent == nil || sent.Hour() < startHour+2 || sent.HasPredecessor() && sent.PredecessorFingerprint().Hour < startHour+2 {
			t.Fatal("a broadcast of the channel is not sent, or shows the passed hour")
		}
	}
}

func TestFlappingLinkDoesNotProlongADeferral(t *testing.T) {
	f := newLongLivedFixture(t)
	f.Tick(f.getTime())
	sent := f.submit("")
	for len(f.attemptRounds) == 0 && f.round < 3*returnSpreadRounds {
		outages["partition"](f, f.round+5)
		f.runUntil(f.round + 60)
	}
	if len(f.attemptRounds[sent.ID()]) == 0 {
		t.Errorf("the broadcast has had no attempt in %d s", f.round)
	}
}

func TestSignedQuestionDoesNotLeaveWithTheOtherDeferredBroadcasts(t *testing.T) {
	const sampleCount = 20
	f, closeCount := newLongLivedFixture(t), 0
	for range sampleCount {
		f.round = 0
		f.resetNetwork()
		anonymous, signed := f.submit(""), f.submitMany(outbox.Submission{Payload: tip, IsSigned: true}, 1)[0]
		f.restart()
		if delays := f.measureDeferral(anonymous, signed); max(delays[0], delays[1])-min(delays[0], delays[1]) < 20 {
			closeCount++
		}
	}
	if closeCount > sampleCount/4 {
		t.Errorf("%d of %d pairs left within 20 s; expected about 6%%", closeCount, sampleCount)
	}
}

func TestChannelPaysForEveryKindOfOutage(t *testing.T) {
	for name, interrupt := range outages {
		f := newAnonymousFixture(t)
		f.deliver(false)
		interrupt(f, f.round+150)
		f.catchUp()
		if f.submit("a"); f.getExtraBits(0) < 3 {
			t.Errorf("%s: the channel has paid %v bits; expected 3", name, f.getExtraBits(0))
		}
	}
}

func TestDeferredBroadcastHasBurstsOfOneTree(t *testing.T) {
	f := newMergingFixture(t)
	f.submit("")
	f.restartAndAwaitDeferral()
	if actual := f.takeBurst(sender.Conditions{BurstSize: 5}, 5); actual != 1 {
		t.Errorf("a burst of %d; expected 1", actual)
	}
}

// The monotonic clock of a suspended computer stops, so only network time shows that outage.
func TestSuspensionThatStopsTheLocalClockIsAnOutage(t *testing.T) {
	f := newLongLivedFixture(t)
	f.Tick(f.getTime())
	f.submit("")
	now := f.getTime()
	now.Local, now.Network = now.Local.Add(time.Second), now.Network.Add(time.Minute)
	if f.Tick(now); !f.HasDeferred() || f.TakeAttempt(f.buildOffer()).Message != nil {
		t.Error("the broadcast is not deferred")
	}
}

func TestDeferredBroadcastsReserveNoTokens(t *testing.T) {
	f := newRenewingFixture(t)
	f.submitMany(outbox.Submission{Payload: tip}, 2)
	f.restart()
	f.runUntil(2 * decisionRound)
	f.startFlood(2, true)
	f.submit("")
}

func TestBroadcastWhoseWriteStallsIsDeferred(t *testing.T) {
	for stallRounds, isDeferred := range map[int]bool{2: false, 4: true} {
		f := newRenewingFixture(t)
		f.runUntil(1)
		f.RequestWrite()
		f.TakeWrite(f.getTime().Local)
		id := f.stage(outbox.Submission{Payload: tip}).ID
		for range stallRounds {
			f.round++
			f.Tick(f.getTime())
		}
		f.HandleWritten(f.getTime().Local, true)
		f.store()
		if f.runUntil(f.round + decisionRound); f.HasDeferred() != isDeferred || (len(f.attemptRounds[id]) == 0) != isDeferred {
			t.Errorf("after a stall of %d s, the attempts were in the rounds %v", stallRounds, f.attemptRounds[id])
		}
	}
}

func TestAmendmentAwaitsTheDeferralOfItsTip(t *testing.T) {
	f := newLongLivedFixture(t)
	deferred := f.submit("")
	f.restart()
	f.runUntil(2 * decisionRound)
	amendment := f.submitMany(outbox.Submission{Payload: tip, IsLinked: true, AmendedIDs: []message.ID{deferred.ID()}}, 1)[0]
	if delays := f.measureDeferral(deferred, amendment); delays[0] < decisionRound || delays[1] < delays[0] {
		t.Errorf("the tip waited for %d s, and its amendment for %d s", delays[0], delays[1])
	}
}

// Its receipt would say that it only awaits the directories.
func TestOrphanOfADeferredBroadcastHasNotSpread(t *testing.T) {
	f := newRenewingFixture(t)
	sent := f.submitMany(nextInChannel, 2)
	f.runUntil(2 * burstSize)
	f.receive(sent[1])
	f.restart()
	f.runUntil(f.round + 2*decisionRound)
	if receipt, _ := f.GetReceipt(sent[1].ID()); receipt.HasSpread || !f.HasDeferred() {
		t.Errorf("HasSpread is %t, and HasDeferred %t; expected false and true", receipt.HasSpread, f.HasDeferred())
	}
}

// submitAmendedAndRestart returns a deferred broadcast with a passed hour, and its later amendment, after a further clean stop.
func (f *fixture) submitAmendedAndRestart() (amended, amendment *message.Message) {
	amended = f.submit("")
	f.stored.IsFromCleanStop = true
	outages["restart"](f, 2*roundsPerHour)
	f.runUntil(f.round + 1)
	amendment = f.submitMany(outbox.Submission{Payload: tip, IsLinked: true, AmendedIDs: []message.ID{amended.ID()}}, 1)[0]
	f.stored.IsFromCleanStop, f.stored.AmendedIDs = true, map[message.ID][]message.ID{amendment.ID(): {amended.ID()}}
	f.restart()
	f.runUntil(f.round + 1)
	return amended, amendment
}

func TestAmendmentAwaitsALongerDeferralOfItsTipAfterARestart(t *testing.T) {
	f := newSizedRenewingFixture(t, 40_000)
	if delays := f.measureDeferral(f.submitAmendedAndRestart()); delays[1] < delays[0] {
		t.Errorf("the tip waited for %d s, and its amendment for %d s", delays[0], delays[1])
	}
}

func TestTipIsCancelledOnlyAfterItsUnsentAmendments(t *testing.T) {
	f := newRenewingFixture(t)
	amended, amendment := f.submitAmendedAndRestart()
	if err := f.CancelBroadcast(amended.ID()); !errors.Is(err, outbox.ErrNotCancellable) {
		t.Fatalf("cancelling the tip first gave %v", err)
	}
	if err := errors.Join(f.CancelBroadcast(amendment.ID()), f.CancelBroadcast(amended.ID())); err != nil {
		t.Error(err)
	}
}

func TestDiskWhoseWritesAllStallDefersABroadcastOnlyOnce(t *testing.T) {
	f := newRenewingFixture(t)
	waiting := f.submit("")
	outages["restart"](f, 8*roundsPerHour)
	for end := f.round + maxDeferralRounds; f.round < end; f.round++ {
		if f.Tick(f.getTime()); f.round%5 == 0 {
			f.HandleWritten(f.getTime().Local, true)
			f.TakeWrite(f.getTime().Local)
		}
		if f.TakeAttempt(f.buildOffer()).Message != nil {
			return
		}
	}
	t.Errorf("the broadcast %s has not left within the longest deferral", waiting.ID())
}

// deferUnsentBroadcast returns a broadcast that a clean stop has deferred before its first burst.
func (f *fixture) deferUnsentBroadcast() *message.Message {
	deferred := f.submit("")
	f.stored.IsFromCleanStop = true
	f.restart()
	f.runUntil(2 * decisionRound)
	return deferred
}

func TestDeferredBroadcastThatHasNeverLeftIsCancellableAfterCrashes(t *testing.T) {
	f := newRenewingFixture(t)
	deferred := f.deferUnsentBroadcast()
	for range 2 {
		f.restart()
		f.runUntil(f.round + 2*decisionRound)
	}
	if err := f.CancelBroadcast(deferred.ID()); err != nil {
		t.Error(err)
	}
}

func TestDeferredBroadcastLeavesOnlyAfterACrashCouldNotMakeItCancellable(t *testing.T) {
	f := newLongLivedFixture(t)
	deferred := f.deferUnsentBroadcast()
	for end := f.round + 2*returnSpreadRounds; f.round < end; f.HandleWritten(f.getTime().Local, false) {
		f.round++
		if f.Tick(f.getTime()); f.TakeAttempt(f.buildOffer()).Message != nil {
			t.Fatal("the broadcast has left while no write succeeded")
		}
		f.TakeWrite(f.getTime().Local)
	}
	f.runUntil(f.round + 1)
	beforeBurst := f.stored
	if delay := f.measureDeferral(deferred)[0]; delay > 1 {
		t.Errorf("the broadcast has left %d s after the write", delay)
	}
	f.stored = beforeBurst
	f.restart()
	f.runUntil(f.round + 2*decisionRound)
	if err := f.CancelBroadcast(deferred.ID()); !errors.Is(err, outbox.ErrNotCancellable) {
		t.Errorf("cancelling gave %v", err)
	}
}
