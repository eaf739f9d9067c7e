package sender_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/core/outbox"
	"treecast/internal/core/sender"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

// newMeteredFixture has the default parameters, and so the real budget. The first relayCount members relay.
func newMeteredFixture(t *testing.T, memberCount, relayCount int) *fixture {
	f := newFixture(t)
	network := rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, members []roster.Member) {
		*parameters = roster.NewDefaultParameters(memberCount)
		parameters.MaxChannelLength, parameters.RetryDelayMs = parameters.ComputeChannelLimit(memberCount, relayCount), 1000*retryRounds
		members[operatorNode].IsDirectory = true
		for index := relayCount; index < memberCount; index++ {
			members[index] = roster.Member{Keys: members[index].Keys}
		}
	})
	f.Roster, f.directory.operator, f.leftOutShare = network.Roster, network.Operator, 0.1
	f.resetNetwork()
	return f
}

// publishBitmap lists the members of absent, of which excludedCount are online.
func (f *fixture) publishBitmap(absent []int, excludedCount int, level availability.AuditLevel) {
	findings, conditions := availability.Findings{IssuedAt: f.getTime().Network, ExcludedCount: excludedCount, AuditLevel: level}, ready
	for _, index := range absent {
		if _, isRelay := f.Roster.RelayRank(roster.Index(index)); isRelay {
			findings.Absent = append(findings.Absent, roster.Index(index))
		}
	}
	conditions.Bitmap = availability.SignBitmap(f.Roster, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), findings)
	f.SetConditions(conditions)
}

// fillChannel submits once in gapRounds, until a receipt reports no remaining broadcast. It returns the length of the channel.
func (f *fixture) fillChannel(gapRounds int, prepare func()) int {
	for {
		prepare()
		receipt, err := f.Submit(f.getTime().Network, nextInChannel)
		if err != nil {
			f.t.Fatalf("a channel with remaining broadcasts gave %v", err)
		}
		f.store()
		if receipt.Remaining == 0 {
			return int(receipt.Sequence)
		}
		sent, nextRound := f.stored.Records[len(f.stored.Records)-1].Message, f.round+gapRounds
		f.runUntil(f.round + 1)
		f.receive(sent)
		f.confirmSpread()
		f.runUntil(nextRound)
	}
}

// countSlowTips returns the length of a slow channel without retries that has reserved reservedCount replies. It continues while it can pay for a mean tip.
func countSlowTips(budget *roster.ChannelBudget, reservedCount int) int {
	return 1 + int((budget.Bits-float64(1+reservedCount)*budget.GetSlowBits())/(budget.PromisedCost.FirstBits+roster.SlowUptimeBits))
}

// Members 200 to 999 are honest, and the first 100 of order are offline.
func TestChannelLengthFollowsTheMembersThatStayOnline(t *testing.T) {
	t.Parallel()
	budget := newMeteredFixture(t, 1000, 1000).Roster.GetChannelBudget()
	full, slow := int(budget.MaxLength), countSlowTips(budget, 0)
	for name, test := range map[string]struct {
		gapRounds, swapCount, excludedCount  int
		hasNoBitmap, hidesChurn, hasRestarts bool
		level                                availability.AuditLevel
		minLength, maxLength                 int
	}{
		"conversation":             {gapRounds: 250, swapCount: 1, minLength: full, maxLength: full},
		"short outages":            {gapRounds: 250, swapCount: 100, minLength: slow, maxLength: slow},
		"slow channel":             {gapRounds: 14_400, swapCount: 100, minLength: slow, maxLength: slow},
		"monitor that hides churn": {gapRounds: 14_400, swapCount: 100, hidesChurn: true, minLength: slow, maxLength: slow + 1},
		"no bitmap":                {gapRounds: 250, hasNoBitmap: true, minLength: slow, maxLength: slow},
		"restart before each":      {gapRounds: 250, swapCount: 1, hasRestarts: true, minLength: slow, maxLength: slow},
		"a fifth excluded":         {gapRounds: 20, excludedCount: 200, minLength: full / 3, maxLength: slow},
		"audited exclusions":       {gapRounds: 20, excludedCount: 200, level: availability.MaxAuditLevel, minLength: full, maxLength: full},
	} {
		f, random := newMeteredFixture(t, 1000, 1000), rand.New(rand.NewPCG(1, 2))
		order := slices.DeleteFunc(random.Perm(1000), func(index int) bool { return index < 200 })
		f.leftOutShare = float64(100+test.excludedCount) / 1000
		length := f.fillChannel(test.gapRounds, func() {
			for index := 0; index < test.swapCount && !test.hidesChurn; index++ {
				other := 100 + random.IntN(700)
				order[index], order[other] = order[other], order[index]
			}
			if test.hasRestarts {
				f.restart()
				f.catchUp()
			}
			if !test.hasNoBitmap {
				f.publishBitmap(order[:100+test.excludedCount], test.excludedCount, test.level)
			}
		})
		if t.Logf("%s: %d broadcasts", name, length); length < test.minLength || length > test.maxLength {
			t.Errorf("%s: expected %d to %d broadcasts", name, test.minLength, test.maxLength)
		}
	}
}

// Half of the honest relays go offline at each broadcast, so after a few only the colluders have stayed.
func TestColludersAndMembersWithoutHeartbeatsDoNotProlongAChannel(t *testing.T) {
	t.Parallel()
	for _, relayCount := range []int{1000, 900} {
		f, random := newMeteredFixture(t, 1000, relayCount), rand.New(rand.NewPCG(1, 2))
		length := 0
		for ; length < 20; length++ {
			honest := slices.DeleteFunc(random.Perm(relayCount), func(index int) bool { return index < 200 })
			f.publishBitmap(honest[:len(honest)/2], 0, 0)
			if _, err := f.Submit(f.getTime().Network, nextInChannel); err != nil {
				break
			}
			f.store()
			f.runUntil(f.round + 1)
		}
		if length > 3 {
			t.Errorf("with %d relays, the channel had %d broadcasts; expected at most 3", relayCount, length)
		}
	}
}

func TestRetriesAndSmallPoolsShortenAChannelButStopNoBroadcast(t *testing.T) {
	t.Parallel()
	var remainingCounts []int
	fullCount := int(roster.NewDefaultParameters(1000).MaxChannelLength) - 1
	for _, test := range []struct {
		leftOutShare float64
		roundCount   int
	}{{0.1, 1}, {0.4, 1}, {0.4, 300}} {
		f := newMeteredFixture(t, 1000, 1000)
		f.leftOutShare = test.leftOutShare
		sent := f.submit("a")
		f.stage(outbox.Submission{Payload: tip, Channel: "open", IsUnlimited: true})
		f.runUntil(test.roundCount)
		f.restart()
		f.catchUp()
		remainingCounts = append(remainingCounts, max(f.ListChannels()[0].Remaining, 0)) // An ended channel is not listed.
		f.runUntilSent(sent)
		if f.runUntil(f.round + 200); slices.Max(f.attemptRounds[sent.ID()]) < f.round-80 {
			t.Errorf("%+v: the attempts were in the rounds %v; expected later ones", test, f.attemptRounds[sent.ID()])
		}
		if receipt := f.stage(outbox.Submission{Payload: tip, Channel: "open"}); receipt.Remaining != outbox.UnlimitedRemaining {
			t.Errorf("%+v: the unlimited channel has the receipt %+v", test, receipt)
		}
	}
	if remainingCounts[0] < fullCount || remainingCounts[1] > remainingCounts[0]-1 || remainingCounts[2] > 0 {
		t.Errorf("%v broadcasts remain; expected %d, then fewer, and then none", remainingCounts, fullCount)
	}
}

// A colluding leaf counts the copies of each attempt that reaches it, whether or not the tip is then released.
func TestRetryThatProbablyReachesTheLeavesCostsMostOfATip(t *testing.T) {
	for arrivalProbability, maxShare := range map[float64]float64{1: 1, 0.1: 0.2} {
		f, conditions := newMeteredFixture(t, 1000, 1000), ready
		conditions.ArrivalProbability = arrivalProbability
		f.SetConditions(conditions)
		sent := f.submit("a")
		f.runUntil(2)
		firstBits := f.stored.Channels[0].SpentBits
		for len(f.attemptRounds[sent.ID()]) < 2 {
			f.runUntil(f.round + 1)
		}
		f.runUntil(f.round + 1)
		if share := float64(f.stored.Channels[0].SpentBits-firstBits) / f.Roster.GetChannelBudget().PromisedCost.MeanBits; share > maxShare || share < 0.6*arrivalProbability {
			t.Errorf("a retry that arrives with probability %v costs %.2f of a tip; expected %.2f to %v", arrivalProbability, share, 0.6*arrivalProbability, maxShare)
		}
	}
}

func TestDeskWithLateRoundsGetsShorterChannelsInAdvance(t *testing.T) {
	full := int(roster.NewDefaultParameters(1000).MaxChannelLength)
	for lateShare, expected := range map[float64]int{0: full, 0.001: full/2 + 1, 0.01: 1} {
		f, conditions := newMeteredFixture(t, 1000, 1000), ready
		conditions.LateShare = lateShare
		f.SetConditions(conditions)
		if length := 1 + f.stage(nextInChannel).Remaining; length > expected || length < expected-1 {
			t.Errorf("with %v of the rounds late, a new channel has %d broadcasts; expected %d", lateShare, length, expected)
		}
	}
}

func TestTipWithASecretReservesItsRepliesForGood(t *testing.T) {
	withSecret := outbox.Submission{Payload: tip, Channel: "a", IsLinked: true}
	f := newMeteredFixture(t, 1000, 1000)
	f.receive(f.submitMany(withSecret, 1)[0])
	budget := f.Roster.GetChannelBudget()
	if length := f.fillChannel(20, func() {}); length != countSlowTips(budget, budget.GetReplyReserve()) {
		t.Errorf("a slow channel had %d broadcasts beside its %d replies; expected %d", length, budget.GetReplyReserve(), countSlowTips(budget, budget.GetReplyReserve()))
	}
	f = newMeteredFixture(t, 1000, 1000)
	f.submitMany(nextInChannel, countSlowTips(budget, budget.GetReplyReserve())+1)
	f.assertRefused(withSecret, outbox.ErrInvalidSubmission)
	f.submit("a")
}

func TestExhaustedBudgetStaysExhausted(t *testing.T) {
	failWrite := func(f *fixture) {
		f.stage(outbox.Submission{Payload: tip})
		f.TakeWrite(f.getTime().Local)
		f.HandleWritten(f.getTime().Local, false)
	}
	for name, exhaust := range map[string]func(f *fixture, charge func()){
		"restart":      func(f *fixture, charge func()) { charge(); f.runUntil(f.round + 1); f.restart() },
		"failed write": func(f *fixture, charge func()) { charge(); failWrite(f) },
		"failed write and restart": func(f *fixture, charge func()) {
			charge()
			failWrite(f)
			f.runUntil(f.round + 1)
			f.restart()
		},
		"charge during a write, and a failed one": func(f *fixture, charge func()) {
			f.stage(outbox.Submission{Payload: tip})
			f.TakeWrite(f.getTime().Local)
			charge()
			f.HandleWritten(f.getTime().Local, true)
			failWrite(f)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newAnonymousFixture(t)
			sent := f.submit("a")
			f.runUntil(burstSize)
			exhaust(f, func() { f.spendBudget(sent.Tag(), 0) })
			f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
		})
	}
}

func TestLongQueueOfAChannelIsNotDeferred(t *testing.T) {
	t.Parallel()
	for _, isRestart := range []bool{false, true} {
		f := newMergingFixture(t)
		f.SetRoster(rostertest.NewNetwork(t, 1000, func(parameters *roster.Parameters, _ []roster.Member) {
			*parameters = f.Roster.Parameters
			parameters.MaxChannelLength, parameters.NotAnonymous = 45, 1
		}).Roster)
		f.submitMany(outbox.Submission{Payload: make([]byte, message.MaxPayloadSize), Channel: "a"}, 45)
		if isRestart {
			f.restartAndAwaitDeferral()
		}
		f.SetConditions(sender.Conditions{BurstSize: burstSize, AdmissionProbability: 1, ArrivalProbability: 1})
		f.Tick(f.getTime())
		for range 45 {
			f.offerTree()
		}
		if f.HasDeferred() {
			t.Errorf("restart %t: a broadcast is deferred before any retry", isRestart)
		}
	}
}

func TestCrashBeforeTheNextWriteLosesNoChargeOfAnAttempt(t *testing.T) {
	f := newMeteredFixture(t, 1000, 1000)
	sent := f.submit("a")
	f.runUntil(burstSize)
	var beforeRetry outbox.Snapshot
	for len(f.attemptRounds[sent.ID()]) <= burstSize {
		beforeRetry = f.stored
		f.runUntil(f.round + 1)
	}
	expected := f.stored.Channels[0].SpentBits - f.stored.Channels[0].SpentBits/1000
	f.stored = beforeRetry
	f.restart()
	if f.runUntil(f.round + 1); f.stored.Channels[0].SpentBits < expected || expected <= beforeRetry.Channels[0].SpentBits {
		t.Errorf("the channel has spent %v bits before the retry and %v after the crash; expected %v", beforeRetry.Channels[0].SpentBits, f.stored.Channels[0].SpentBits, expected)
	}
}

func TestCrashesChargeNoAttemptOfAListedBroadcast(t *testing.T) {
	f := newMeteredFixture(t, 1000, 1000)
	f.publishCheckpoint(f.submitAndReturn("a"))
	f.runUntil(decisionRound)
	expected := f.stored.Channels[0].SpentBits
	f.restart()
	if f.runUntil(f.round + 1); f.stored.Channels[0].SpentBits != expected {
		t.Errorf("the channel has spent %v bits; expected %v", f.stored.Channels[0].SpentBits, expected)
	}
}
