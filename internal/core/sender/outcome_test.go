package sender_test

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

// submitAndReturn returns a broadcast that is in the pool after one burst.
func (f *fixture) submitAndReturn(channel string) *message.Message {
	sent := f.submit(channel)
	f.runUntil(f.round + burstSize)
	f.receive(sent)
	return sent
}

// failInGap returns a broadcast that has failed because a rebuilt index may lack its listing, and its hour has closed.
func (f *fixture) failInGap(channel string) *message.Message {
	f.t.Helper()
	sent := f.submit(channel)
	f.runUntil(f.round + burstSize)
	f.directory.header.FirstOpenHour = sent.Hour() + f.Inbox.GetRenewalSpan() + 1
	f.round = int(f.directory.header.FirstOpenHour-startHour) * roundsPerHour
	f.rebuildIndex()
	f.runWithCheckpoints(200)
	f.assertState(sent, outbox.StateFailed)
	return sent
}

func TestTimeOfReturnShowsInNeitherAttemptsNorReceiptNorAcceptance(t *testing.T) {
	for returnRound := 1; returnRound < decisionRound; returnRound++ {
		f := newFixture(t)
		sent := f.submit("")
		f.runUntil(returnRound)
		f.receive(sent)
		for _, round := range []int{decisionRound - 1, decisionRound} {
			f.runUntil(round)
			if receipt, _ := f.GetReceipt(sent.ID()); receipt.HasSpread != (round == decisionRound) {
				t.Errorf("after a return in round %d, HasSpread is %t in round %d", returnRound, receipt.HasSpread, round)
			}
		}
		f.confirmSpread()
		f.runUntil(40)
		f.assertAttempts(sent, 1, 2)
		if f.assertState(sent, outbox.StateAccepted); f.finalRounds[sent.ID()] != decisionRound+effectRounds {
			t.Errorf("returned in round %d and accepted in round %d; expected %d", returnRound, f.finalRounds[sent.ID()], decisionRound+effectRounds)
		}
	}
}

// The neighbors withhold the body and delay the checkpoints.
func TestNeighborsCannotMoveTheAcceptanceWithinTheEffectDelay(t *testing.T) {
	for delayRounds := range effectRounds {
		f := newAnonymousFixture(t)
		sent, inChannel := f.submit(""), f.submit("a")
		f.runUntil(burstSize + treeRounds)
		f.signCheckpoint(sent, inChannel)
		f.signReplication()
		f.runUntil(f.round + delayRounds)
		f.catchUp()
		f.assertAttempts(sent, 1, 2)
		if round, bits := f.finalRounds[sent.ID()], f.getExtraBits(0); round != burstSize+treeRounds+effectRounds || bits != 0 {
			t.Errorf("after a delay of %d s, the broadcast is accepted in round %d and costs %v bits", delayRounds, round, bits)
		}
	}
}

// The fixture's rounds are too long for this, so the test ticks by itself.
func TestLateCheckpointRevealsNoMoreThanItsCharge(t *testing.T) {
	const trialCount, step, chargedBits = 2000, 250 * time.Millisecond, 0.08
	f := newAnonymousFixture(t)
	var shares [2][20]float64
	for trial := range 2 * trialCount {
		f.round = 0
		f.resetNetwork()
		sent, side := f.submitAndReturn("a"), trial%2
		f.publishCheckpoint(sent)
		late := f.signReplication()
		f.runUntil(f.round + effectRounds)
		for index := range shares[side] {
			now := f.getTime()
			now.Local, now.Network = now.Local.Add(time.Duration(index)*step), now.Network.Add(time.Duration(index)*step)
			if index == side {
				f.fetchCheckpoints(late)
			}
			f.Tick(now)
			if f.store(); f.CountPending() == 0 {
				shares[side][index] += 1.0 / trialCount
				break
			}
		}
	}
	bits := 0.0
	for side := range shares {
		for index, share := range shares[side] {
			if share > 0 {
				bits += share / 2 * math.Log2(2*share/(shares[0][index]+shares[1][index]))
			}
		}
	}
	if t.Logf("%.3f bits", bits); bits < chargedBits/2 || bits > 1.1*chargedBits {
		t.Errorf("expected about %v bits from the times %.2f", chargedBits, shares)
	}
}

func TestLateCheckpointsAreChargedUnlessTheNodeOrTheDirectoriesWereDown(t *testing.T) {
	for name, test := range map[string]struct {
		delay        func(f *fixture)
		expectedBits float32
	}{
		"late checkpoint":     {func(f *fixture) { f.signReplication(); f.runUntil(f.round + effectRounds) }, 0.16},
		"restart":             {func(f *fixture) { f.signReplication(); outages["restart"](f, f.round+5) }, 0},
		"partition":           {func(f *fixture) { f.signReplication(); outages["partition"](f, f.round+5) }, 0},
		"stopped directories": {func(f *fixture) { f.runUntil(600); f.signReplication() }, 0},
	} {
		f := newAnonymousFixture(t)
		sent := []*message.Message{f.submitAndReturn("a"), f.submitAndReturn("a")}
		f.publishCheckpoint(sent...)
		test.delay(f)
		f.catchUp()
		f.assertState(sent[1], outbox.StateAccepted)
		if bits := f.getExtraBits(0); bits != test.expectedBits {
			t.Errorf("%s: the channel is charged %v bits, and is %+v; expected %v bits", name, bits, f.ListChannels()[0], test.expectedBits)
		}
	}
}

func TestBurstThatMeetsALateChangeOfTokenModeIsCharged(t *testing.T) {
	for delayRounds, expectedBits := range map[int]float32{0: 0, effectRounds: 1} {
		f := newAnonymousFixture(t)
		f.publishCheckpoint()
		f.submitAndReturn("a")
		f.directory.header.TokenMode = chain.TokensAnnounced
		change, effectRound := f.signCheckpoint(), f.round+effectRounds
		f.runUntil(f.round + delayRounds)
		f.fetchCheckpoints(change)
		f.runUntil(effectRound)
		if f.submitAndReturn("a"); f.getExtraBits(0) != expectedBits {
			t.Errorf("a delay of %d s costs %v bits; expected %v", delayRounds, f.getExtraBits(0), expectedBits)
		}
	}
}

func TestOmittedBroadcastIsNeitherRetriedNorAccepted(t *testing.T) {
	f := newFixture(t)
	sent := f.submitAndReturn("")
	for range 100 {
		f.publishCheckpoint(f.signForeignMessage())
		f.fetchCheckpoints(f.signReplication())
		f.runUntil(f.round + 30)
	}
	f.publishCheckpoint(sent)
	f.runUntil(f.round + 100)
	f.assertState(sent, outbox.StatePending)
	f.assertAcceptedOnReturn(sent)
	f.assertAttempts(sent, 1, 2)
}

// Colluders that drop every tree draw as many (TestTreesThatReachTheLeavesAreBoundedOverALifetime).
func TestDirectoriesCauseTwoPromptRepeatsAndBoundedTrees(t *testing.T) {
	f, conditions := newAnonymousFixture(t), ready
	f.Roster.Parameters.MessageLifetimeHours, conditions.ArrivalProbability = 24, 1
	f.SetConditions(conditions)
	sent := f.submitAndReturn("")
	for seenCount := 0; f.round < 24*roundsPerHour; f.runUntil(f.round + 1) {
		if count := len(f.attemptRounds[sent.ID()]); count > seenCount {
			seenCount = count
			f.receive(sent)
			f.rejectMessage(sent, chain.ReasonHour)
		}
	}
	rounds := f.attemptRounds[sent.ID()]
	if earlyCount, _ := slices.BinarySearch(rounds, 1000); earlyCount > 12*burstSize || len(rounds) > 200 || slices.Max(rounds) < 22*roundsPerHour {
		t.Errorf("attempts were sent in rounds %v; expected at most 12 bursts in 1,000 s, and 200 attempts until the expiry", rounds)
	}
	f.assertState(sent, outbox.StatePending)
	f.round, f.directory.header.FirstOpenHour = 30*roundsPerHour, startHour+1
	f.publishCheckpoint()
	f.runUntil(f.round + retryRounds)
	f.assertState(sent, outbox.StateFailed)
}

func TestOrphanIsRepeatedOnlyIfItIsNotListedWithItsPredecessor(t *testing.T) {
	for listedCount, expectedBurstCount := range map[int]int{1: 2, 2: 1} {
		f := newFixture(t)
		sent := f.submitMany(nextInChannel, 2)
		f.runUntil(2 * burstSize)
		f.rejectMessage(sent[1], chain.ReasonOrphan)
		f.runUntil(100)
		f.publishCheckpoint(sent[:listedCount]...)
		f.fetchCheckpoints(f.signReplication())
		if f.runUntil(108); len(f.attemptRounds[sent[1].ID()]) != expectedBurstCount*burstSize {
			t.Errorf("the orphan was sent in rounds %v; expected %d bursts", f.attemptRounds[sent[1].ID()], expectedBurstCount)
		}
		f.assertAcceptedOnReturn(sent[1])
	}
}

func TestBroadcastFailsOnlyOnceTheChainHasClosedItsLastHour(t *testing.T) {
	f := newFixture(t)
	sent := f.submitMany(nextInChannel, 2)
	f.runUntil(2 * burstSize)
	f.rebuildIndex() // Otherwise every hour can be renewed.
	f.runUntil(5 * roundsPerHour)
	f.directory.isRunning = true
	if f.assertState(sent[0], outbox.StatePending); f.runUntilSent(sent...)[0] == nil {
		t.Error("the broadcast is not sent although its hour is open")
	}
	f.directory.header.FirstOpenHour = f.stored.Records[0].Message.Hour() + 1
	f.publishCheckpoint()
	f.runUntil(f.round + retryRounds)
	f.assertState(sent[0], outbox.StateFailed)
	f.assertState(sent[1], outbox.StateFailed)
	f.assertEnded("a", "has failed")
}

func TestAcceptanceNeedsNoBodyInAnyLog(t *testing.T) {
	for name, removeBody := range map[string]func(f *fixture){
		"no body": func(*fixture) {},
		"erased log": func(f *fixture) {
			f.restore(f.stored)
			f.fetchCheckpoints(f.directory.checkpoints...) // Only they show that the listing is on the head's branch.
		},
	} {
		t.Log(name)
		f := newFixture(t)
		sent := f.submit("")
		f.runUntil(burstSize)
		f.publishCheckpoint(sent)
		f.runUntil(20)
		removeBody(f)
		f.fetchCheckpoints(f.signReplication())
		f.runUntil(30)
		if f.assertState(sent, outbox.StateAccepted); f.stored.CurrentUntil != 0 || f.stored.ScannedEnd != 0 || f.stored.Records[0].Search != (outbox.Search{}) {
			t.Errorf("the snapshot %+v keeps a time or a position of the accepted broadcast", f.stored)
		}
	}
}

func TestHoleDelaysOnlyTheBroadcastsThatItMayList(t *testing.T) {
	f := newFixture(t)
	old := f.submit("")
	f.runUntil(burstSize)
	missed := f.signCheckpoint(old)
	f.restart()
	f.fetchCheckpoints(f.signReplication())
	recent := f.submit("")
	f.runUntil(f.round + decisionRound + 1)
	f.assertAcceptedOnReturn(recent)
	f.assertAttempts(recent, 3, 4, 11, 12)
	f.assertState(old, outbox.StatePending)
	f.fetchCheckpoints(missed, f.signReplication())
	f.runUntil(f.round + 1)
	f.assertState(old, outbox.StateAccepted)
	f.assertAttempts(old, 1, 2)
}

func TestNewEpochVoidsAListing(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newFixture(t)
		sent := f.submitAndReturn("a")
		f.publishCheckpoint(sent)
		f.runUntil(20)
		if f.signEpoch(chain.Header{}); isRestarted {
			f.restore(f.stored, sent)
		}
		f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
		// These take the void position and its successor.
		other := newFixture(t)
		other.submit("")
		f.publishCheckpoint(other.submitMany(nextInChannel, 2)...)
		f.fetchCheckpoints(f.signReplication())
		f.runUntil(60)
		f.assertState(sent, outbox.StatePending)
		f.assertAcceptedOnReturn(sent)
		f.assertAttempts(sent, 1, 2)
		f.assertContinuesAfter(sent)
	}
}

func TestListingOfAnAbandonedBranchIsNotAccepted(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newFixture(t)
		sent, forkHeader := f.submitAndReturn(""), f.directory.header
		f.publishCheckpoint(sent)
		f.runUntil(20)
		f.RequestWrite()
		f.store()
		// The directory is rolled back, and the node misses the heights at which the branches overlap.
		f.directory.header, f.directory.checkpoints = forkHeader, nil
		clear(f.directory.positions)
		f.signCheckpoint()
		f.signCheckpoint()
		if f.fetchCheckpoints(f.signCheckpoint(f.signForeignMessage()), f.signReplication()); isRestarted {
			f.restore(f.stored, sent)
			f.fetchCheckpoints(f.directory.checkpoints...)
		}
		f.signEpoch(f.directory.header)
		f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
		f.fetchCheckpoints(f.signReplication())
		f.runUntil(30)
		f.assertState(sent, outbox.StatePending)
	}
}

func TestSeededRepeatOfAListedBroadcastIsAccepted(t *testing.T) {
	f := newFixture(t)
	seeded := outbox.Submission{Payload: tip, Seed: &outbox.Seed{Key: message.ChannelKey{1}, Time: f.getTime().Network}}
	sent := f.submitMany(seeded, 1)[0]
	f.assertAcceptedOnReturn(sent)
	f.restore(outbox.Snapshot{}, sent)
	f.catchUp()
	f.submitMany(seeded, 1)
	f.publishCheckpoint()
	f.runUntil(f.round + acceptRound)
	f.assertState(sent, outbox.StateAccepted)
	f.assertAttempts(sent)
}

func TestChannelOutlastsAGapOnceTheDirectoriesRun(t *testing.T) {
	f := newFixture(t)
	last := f.deliver(true)
	f.restart()
	f.skipHistory()
	f.runUntil(f.round + 60)
	f.assertBusy(nextInChannel)
	f.publishCheckpoint()
	f.runUntil(f.round + 1)
	f.assertContinuesAfter(last)
}

func TestUpgradedChannelContinuesOnlyIfItsLastAcceptedBroadcastWasImported(t *testing.T) {
	for _, isImported := range []bool{false, true} {
		f := newFixture(t)
		accepted, pending, oneShot := f.deliver(true), f.submit("a"), f.submit("")
		old := f.stored
		old.Epoch, old.ScannedEnd, old.Channels[0].Listed = 0, 0, outbox.ChannelListing{}
		old.Records[1].Search, old.Records[2].Search = outbox.Search{}, outbox.Search{}
		old.Records[2].Renewal.IsUnsent = false
		f.resetNetwork()
		f.restore(old)
		f.directory.header.Import.IsOpen = true
		for range 10 {
			f.publishCheckpoint()
			f.runUntil(f.round + 2)
		}
		if f.directory.header.Import.IsOpen = false; isImported {
			f.signCheckpoint(accepted)
		}
		f.signCheckpoint(oneShot)
		f.catchUp()
		f.fetchCheckpoints(f.signReplication())
		f.runUntil(f.round + effectRounds)
		f.assertState(oneShot, outbox.StateAccepted)
		if f.assertAttempts(oneShot); isImported {
			f.assertAcceptedOnReturn(pending)
			f.assertContinuesAfter(pending)
		} else {
			f.assertBusy(nextInChannel)
			for range 2 * chain.OrphanLifetime {
				f.rejectMessage(pending, chain.ReasonOrphan)
				f.runUntil(f.round + 10)
			}
			f.assertState(pending, outbox.StateFailed)
			f.assertEnded("a", "has failed")
		}
	}
}

// They fill 95% of the pool's buffer.
func TestFeedAndSuccessorsAreStoredForThreeMinutesWithoutDirectories(t *testing.T) {
	const roundCount, feedRate = 192, 20
	var received []*message.Message
	f := newFixture(t)
	f.sentVersions = map[message.ID]*message.Message{}
	for f.round < roundCount {
		for range feedRate {
			f.stage(inFeed)
		}
		if f.round%burstSize == 0 {
			f.stage(outbox.Submission{Payload: tip, Channel: "a", IsUnlimited: true})
		}
		f.store()
		f.runUntil(f.round + 1)
		for _, sent := range slices.AppendSeq(f.TakeReleases(f.getTime()), maps.Values(f.sentVersions)) {
			f.receive(sent)
			received = append(received, sent)
		}
		clear(f.sentVersions)
	}
	if f.runUntil(f.round + 12); f.log.End() != 2 {
		t.Errorf("%d broadcasts were delivered without a listing; expected the first of each channel", f.log.End())
	}
	for listed := range slices.Chunk(received, chain.MaxVerdictCount) {
		f.publishCheckpoint(listed...)
	}
	if f.runUntil(f.round + 12); f.log.End() != roundCount*feedRate+roundCount/burstSize {
		t.Errorf("%d broadcasts were delivered; expected %d", f.log.End(), roundCount*feedRate+roundCount/burstSize)
	}
}

func TestBroadcastThatSeemsNotToHaveLeftIsNotDeliveredAgain(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.signCheckpoint(sent) // The desk has crashed between its cell and the next write.
	outages["restart"](f, 1000*roundsPerHour)
	f.skipHistory()
	f.directory.isRunning = true
	repeated := f.runUntilSent(sent)[0]
	f.receive(repeated) // This log stands for any that has dropped the key.
	f.rejectMessage(repeated, chain.ReasonListed)
	if f.runUntil(f.round + 30); f.log.GetMessage(f.log.End()-1) != nil {
		t.Errorf("the listed message is delivered again with hour %d", repeated.Hour())
	}
	f.assertState(sent, outbox.StateListed)
}

func TestSuccessorIsNotAcceptedWhileItsPredecessorsCheckpointIsMissing(t *testing.T) {
	f := newFixture(t)
	first, second := f.submit("a"), f.submit("a")
	f.runUntil(5)
	f.receive(first)
	f.receive(second)
	missing := f.signCheckpoint(first)
	f.fetchCheckpoints(f.signCheckpoint(second), f.signReplication())
	f.runUntil(30)
	f.assertState(second, outbox.StatePending)
	f.fetchCheckpoints(missing, f.signReplication())
	f.runUntil(35)
	f.assertState(second, outbox.StateAccepted)
}

func TestListingIsNotAcceptedByTheReplicatedEndOfAnEarlierEpoch(t *testing.T) {
	f := newFixture(t)
	f.signCheckpoint(f.signForeignMessage())
	earlierHead, earlier := f.signReplication(), f.directory.epoch
	f.signEpoch(chain.Header{})
	f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
	sent := f.submitAndReturn("")
	f.publishCheckpoint(sent)
	f.runUntil(20)
	f.RequestWrite()
	f.store()
	// A crash loses the log's record of the new epoch, and keeps the outbox's.
	f.directory.epoch, f.directory.checkpoints = earlier, nil
	f.restore(f.stored, sent)
	f.fetchCheckpoints(earlierHead)
	f.runUntil(60)
	f.assertState(sent, outbox.StatePending)
}

func TestRepeatOfAnOrphanLastsUntilItReturns(t *testing.T) {
	f := newFixture(t)
	sent := f.submitMany(nextInChannel, 2)
	f.runUntil(2 * burstSize)
	f.rejectMessage(sent[1], chain.ReasonOrphan)
	f.assertAcceptedOnReturn(sent[0])
	f.runWithCheckpoints(600)
	clear(f.attemptRounds)
	if f.runWithCheckpoints(600); len(f.attemptRounds[sent[1].ID()]) == 0 {
		t.Error("the orphan has no more attempts, although none has returned")
	}
	f.assertAcceptedOnReturn(sent[1])
}

func TestOrphanKeepsItsLastRepeatUntilItsPredecessorIsAccepted(t *testing.T) {
	f := newFixture(t)
	sent := f.submitMany(nextInChannel, 2)
	for range 3 {
		f.runUntil(f.round + 20)
		if f.rejectMessage(sent[1], chain.ReasonOrphan); f.round < 60 {
			f.rejectMessage(sent[0], chain.ReasonHour)
		}
	}
	f.runUntil(f.round + 20)
	for range chain.OrphanLifetime {
		f.publishCheckpoint()
	}
	clear(f.attemptRounds)
	f.assertAcceptedOnReturn(sent[0])
	if f.assertState(sent[1], outbox.StatePending); len(f.attemptRounds[sent[1].ID()]) == 0 {
		t.Error("the orphan is not repeated after its predecessor's acceptance")
	}
}

func TestOrphanSharesTheWindowsOfItsPredecessor(t *testing.T) {
	f := newAnonymousFixture(t)
	f.Roster.Parameters.MergeLayer = 4
	sent := f.submitMany(nextInChannel, 2)
	for index := range 5 {
		offer := f.buildOffer()
		if content := f.TakeAttempt(offer); content.Message != sent[0] || !slices.Equal(content.Successors, sent[1:]) {
			t.Fatalf("window %d carries %+v; expected both broadcasts", index, content)
		}
		f.rejectMessage(sent[1], chain.ReasonOrphan)
		for range 60 {
			f.round++
			f.Tick(f.getTime())
		}
	}
}

func TestSenderThatReturnsAfterTheFloorHasPassedItsBroadcastDoesNotAcceptIt(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(f.round + 1)
	f.receive(sent)
	f.confirmSpread()
	f.round += 100 // The process is paused before the moment of acceptance.
	f.runUntil(f.round + 5)
	f.assertState(sent, outbox.StatePending)
	f.skipHistory()
	f.runUntil(f.round + 5)
	f.assertState(sent, outbox.StateListed)
}

func TestSenderWithAnErasedLogDoesNotAcceptBelowTheFloor(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(burstSize)
	f.publishCheckpoint(sent)
	f.runUntil(20)
	f.restore(f.stored)
	f.skipHistory()
	f.runUntil(30)
	f.assertState(sent, outbox.StateListed)
}

func TestSenderWhoseHeadsAllArriveLateAccepts(t *testing.T) {
	for _, batchSize := range []int{1, 9} {
		for lagRounds, expected := range map[int]outbox.State{10: outbox.StateAccepted, 20: outbox.StateAccepted, 40: outbox.StatePending} {
			f := newFixture(t)
			sent := f.submitAndReturn("")
			f.publishCheckpoint(sent)
			var queued []*chain.Checkpoint
			for range lagRounds + 20 {
				if queued = append(queued, f.signReplication()); len(queued) == lagRounds+batchSize {
					f.fetchCheckpoints(queued[:batchSize]...)
					queued = queued[batchSize:]
				}
				f.runUntil(f.round + 1)
			}
			f.assertState(sent, expected)
		}
	}
}

func TestNeighborsCannotTimeTheAcceptanceAfterAPause(t *testing.T) {
	for delayRounds := range 4 {
		f := newAnonymousFixture(t)
		f.submitAndReturn("a")
		sent := f.submitAndReturn("")
		f.confirmSpread()
		commonRound := f.round + effectRounds
		f.runUntil(f.round + 1)
		f.round += 7
		f.runUntil(f.round + 1 + delayRounds)
		f.publishCheckpoint()
		f.runUntil(f.round + effectRounds)
		f.assertState(sent, outbox.StateAccepted)
		if lateRounds, bits := f.finalRounds[sent.ID()]-commonRound, f.getExtraBits(0); lateRounds%effectRounds != 0 || bits == 0 {
			t.Errorf("the acceptance is %d s late and costs %v bits; expected a multiple of %d s, and a charge", lateRounds, bits, effectRounds)
		}
	}
}

func TestOldHeadDoesNotCountAsCurrentWhileTheChainsTimeIsAhead(t *testing.T) {
	for _, expected := range []outbox.State{outbox.StateAccepted, outbox.StateListed} {
		f := newFixture(t)
		f.directory.header.Time = f.getTime().Network.Add(time.Hour)
		sent := f.submitAndReturn("")
		f.confirmSpread()
		f.runUntil(f.round + 1)
		buffered := f.signCheckpoint()
		f.round += 100 // The process is paused, and its socket keeps a reply.
		f.fetchCheckpoints(buffered)
		f.runUntil(f.round + 40)
		if f.assertState(sent, outbox.StatePending); expected == outbox.StateListed {
			f.skipHistory()
		}
		for range 3 * effectRounds {
			f.publishCheckpoint()
			f.runUntil(f.round + 1)
		}
		f.assertState(sent, expected)
	}
}

func TestBroadcastThatSeemsNotToHaveLeftBeforeAGapAwaitsTheDirectories(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.signCheckpoint(sent) // The desk has crashed between its cell and the next write.
	outages["restart"](f, 1000*roundsPerHour)
	f.directory.header.FirstOpenHour = startHour + 900
	f.skipHistory()
	f.runUntil(f.round + 600)
	f.assertAttempts(sent)
	for range 2 * retryRounds {
		f.publishCheckpoint()
		f.runUntil(f.round + 1)
	}
	if len(f.attemptRounds[sent.ID()]) == 0 {
		t.Error("the broadcast is not sent although the directories run")
	}
}

func TestGapThatEndsBeforeASubmissionDoesNotFailIt(t *testing.T) {
	f := newFixture(t)
	missed := f.signCheckpoint(f.signForeignMessage())
	f.runUntil(5)
	sent := f.submit("")
	f.runUntil(f.round + burstSize)
	f.directory.header.Floor, f.directory.header.FloorTime = missed.Listed.End, missed.Time
	f.fetchCheckpoints(f.signReplication())
	f.runUntil(f.round + 100)
	f.assertAcceptedOnReturn(sent)
}

// A desk that has just returned could no longer fetch it.
func TestBroadcastIsOnlyListedIfTheFloorPassesItWithinTheEffectDelay(t *testing.T) {
	f := newAnonymousFixture(t)
	sent := f.submitAndReturn("")
	f.publishCheckpoint(sent)
	unpublished := f.signReplication()
	f.runUntil(f.round + 100)
	f.directory.header.Floor = unpublished.Listed.End
	f.fetchCheckpoints(unpublished, f.signCheckpoint())
	f.runUntil(f.round + 2*effectRounds)
	f.assertState(sent, outbox.StateListed)
}

// Nodes with the same gap pool the message below their bar, and drop it after a minute.
func TestBroadcastThatKeepsLeavingThePoolAfterAGapAwaitsItsVerdict(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.restart()
	f.directory.header.BarHour = startHour + 2
	f.skipHistory()
	for seenCount := 0; f.round < 400; f.runUntil(f.round + 1) {
		if f.publishCheckpoint(); len(f.attemptRounds[sent.ID()]) > seenCount {
			seenCount = len(f.attemptRounds[sent.ID()])
			f.receive(sent)
		}
	}
	f.assertAwaitsVerdict(sent)
}

func TestChannelOutlastsAGapIfASuccessorIsPending(t *testing.T) {
	for isListedInGap, expected := range map[bool]outbox.State{true: outbox.StateListed, false: outbox.StateAccepted} {
		f := newFixture(t)
		feed := outbox.Submission{Payload: tip, Channel: "a", IsUnlimited: true}
		f.assertAcceptedOnReturn(f.submitMany(feed, 1)[0])
		missed := f.submitMany(feed, 1)[0]
		f.runUntil(f.round + burstSize)
		successor := f.submitMany(feed, 1)[0]
		if f.restart(); isListedInGap {
			f.signCheckpoint(missed)
		}
		f.skipHistory()
		f.receive(successor)
		f.runWithCheckpoints(300)
		f.assertState(missed, outbox.StatePending)
		f.publishCheckpoint(missed)
		f.assertAcceptedOnReturn(successor)
		f.assertState(missed, expected)
		f.assertContinuesAfter(successor)
	}
}
