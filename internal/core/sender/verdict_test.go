package sender_test

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/lab/memorylog"
)

// maxSilentRoundCount is the longest time between two bursts.
const maxSilentRoundCount = 310

// Enforcement drops the message from all pools once. The trees of its repeat are then lost, as when leaves shed load.
func TestRepeatLastsUntilItsMessageReturns(t *testing.T) {
	const roundCount = 3000
	f := newFixture(t)
	sent := f.submitAndReturn("")
	f.enforceTokens(2)
	f.runWithCheckpoints(roundCount)
	if lastRound := slices.Max(f.attemptRounds[sent.ID()]); f.round-lastRound > maxSilentRoundCount {
		t.Errorf("the last attempt was in round %d of %d", lastRound, f.round)
	}
	f.assertAcceptedOnReturn(sent)
}

func TestBroadcastWhoseTreesWereLostBeforeAGapIsSentAgain(t *testing.T) {
	f := newFixture(t)
	sent := f.submitMany(nextInChannel, 2)
	f.runUntil(600)
	f.skipHistory()
	clear(f.attemptRounds)
	for end := f.round + 320; len(f.attemptRounds) < len(sent) && f.round < end; {
		f.runWithCheckpoints(1)
	}
	f.assertState(sent[0], outbox.StatePending)
	f.assertAcceptedOnReturn(sent...)
}

// assertAwaitsVerdict checks that sent is pending, and that the directories' verdict on it ends that.
func (f *fixture) assertAwaitsVerdict(sent *message.Message) {
	f.t.Helper()
	f.assertState(sent, outbox.StatePending)
	f.rejectMessage(sent, chain.ReasonListed)
	for end := f.round + 2*maxSilentRoundCount; f.finalRounds[sent.ID()] == 0 && f.round < end; {
		f.runWithCheckpoints(1)
	}
	f.assertState(sent, outbox.StateListed)
}

func TestBroadcastWithAGapIsSentUntilItsVerdict(t *testing.T) {
	shedding, beyondBound := ready, ready
	shedding.AdmissionProbability, shedding.FloorProbability, beyondBound.IsBeyondFaultBound = 0.01, 1, true
	for name, run := range map[string]func(f *fixture){
		"no checkpoints":   func(f *fixture) { f.runUntil(600) },
		"overload":         func(f *fixture) { f.SetConditions(shedding); f.runWithCheckpoints(600) },
		"beyond the bound": func(f *fixture) { f.SetConditions(beyondBound); f.runWithCheckpoints(600) },
	} {
		t.Log(name)
		f := newFixture(t)
		sent := f.submit("")
		f.runUntil(burstSize)
		f.skipHistory()
		run(f)
		f.SetConditions(ready)
		f.runWithCheckpoints(roundsPerHour)
		if lastRound := slices.Max(f.attemptRounds[sent.ID()]); f.round-lastRound > maxSilentRoundCount {
			t.Errorf("the last attempt was in round %d of %d", lastRound, f.round)
		}
		if f.assertAwaitsVerdict(sent); f.stored.Records[0].Message != nil {
			t.Error("the listed message is still stored")
		}
	}
}

func TestListedSuccessorEndsTheBroadcastsInAGap(t *testing.T) {
	f, unlimited := newFixture(t), outbox.Submission{Payload: tip, Channel: "a", IsUnlimited: true}
	missed := f.submitMany(unlimited, 2)
	f.runUntil(2 * burstSize)
	f.signCheckpoint(missed...)
	f.skipHistory()
	successor := f.submitMany(unlimited, 1)[0]
	f.runUntil(f.round + burstSize)
	f.publishCheckpoint(successor)
	f.fetchCheckpoints(f.signReplication())
	f.runWithCheckpoints(acceptRound)
	f.assertState(missed[0], outbox.StateListed)
	f.assertState(missed[1], outbox.StateListed)
	f.assertState(successor, outbox.StateAccepted)
	f.assertContinuesAfter(successor)
}

func TestBroadcastThatAwaitsItsPredecessorIsNotAcceptedBelowTheFloor(t *testing.T) {
	f := newFixture(t)
	sent := f.submitMany(nextInChannel, 2)
	f.runUntil(2 * burstSize)
	f.signCheckpoint(sent[0]) // No neighbor serves it before the floor passes it.
	f.fetchCheckpoints(f.signCheckpoint(sent[1]), f.signReplication())
	f.runWithCheckpoints(60)
	f.assertState(sent[1], outbox.StatePending)
	f.skipHistory()
	f.runWithCheckpoints(acceptRound)
	f.assertState(sent[0], outbox.StateListed)
	f.assertState(sent[1], outbox.StateListed)
}

func TestBroadcastIsRenewedIfARebuiltIndexClosesItsHour(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		f := newFixture(t)
		f.Roster.Parameters.MessageLifetimeHours = 24
		waiting := f.submitMany(nextInChannel, 2)
		if hasLeft {
			f.runUntil(2 * burstSize)
		}
		f.round = 4 * roundsPerHour
		f.restart()
		f.directory.header.FirstOpenHour = startHour + 3
		f.publishCheckpoint()
		sent := f.runUntilSent(waiting...)
		f.assertRenewed(sent...)
		f.assertAcceptedOnReturn(sent...)
	}
}

func TestVerdictFromBeforeThePredecessorsListingFailsNoOrphan(t *testing.T) {
	f := newFixture(t)
	sent := f.submitMany(nextInChannel, 2)
	f.runUntil(2 * burstSize)
	f.receive(sent[0])
	for range 3 { // The directories are down between the verdicts, so the orphan is repeated.
		f.rejectMessage(sent[1], chain.ReasonOrphan)
		f.runUntil(f.round + 20)
	}
	f.rejectMessage(sent[1], chain.ReasonOrphan)
	for range chain.OrphanLifetime + 1 {
		f.publishCheckpoint()
	}
	f.confirmSpread()
	clear(f.attemptRounds)
	f.runWithCheckpoints(60)
	if f.assertState(sent[1], outbox.StatePending); len(f.attemptRounds[sent[1].ID()]) == 0 {
		t.Error("the orphan is not repeated after its predecessor's acceptance")
	}
	f.assertAcceptedOnReturn(sent[1])
}

// damagedLog cannot read the checkpoint of damaged until that is stored again.
type damagedLog struct {
	*memorylog.Log
	damaged chain.Range
}

func (log *damagedLog) ReadCheckpoint(position chain.Position) (*chain.Checkpoint, error) {
	if log.damaged.Contains(position) {
		return nil, nil
	}
	return log.Log.ReadCheckpoint(position)
}

func (log *damagedLog) PutCheckpoint(checkpoint *chain.Checkpoint) {
	if log.Log.PutCheckpoint(checkpoint); checkpoint.Listed == log.damaged {
		log.damaged = chain.Range{}
	}
}

// restartWithDamagedListing restarts a node that has stored the listing of a broadcast and laterCount
// more checkpoints, but not the result of its search.
func (f *fixture) restartWithDamagedListing(laterCount int) (*message.Message, *chain.Checkpoint) {
	sent := f.submitAndReturn("")
	backup, listing := f.stored, f.signCheckpoint(sent)
	f.fetchCheckpoints(listing)
	for range laterCount {
		foreign := f.signForeignMessage()
		f.receive(foreign)
		f.publishCheckpoint(foreign)
	}
	f.fetchCheckpoints(f.signReplication())
	f.log.Sync()
	f.Inbox.Tick(f.getTime(), true)
	f.Inbox.StoreProgress()
	f.log.Sync()
	config := f.Config
	f.stored, f.Inbox = backup, inbox.New(inbox.Config{Roster: f.Roster, Log: &damagedLog{f.log, listing.Listed}, Counters: &counter.Set{}})
	f.start(config)
	return sent, listing
}

func TestEveryStartHasARecentDamagedCheckpointFetched(t *testing.T) {
	for _, isSender := range []bool{false, true} {
		f := newFixture(t)
		sent, listing := f.restartWithDamagedListing(3)
		if !isSender {
			f.stored = outbox.Snapshot{}
			f.restart()
		}
		f.runWithCheckpoints(300)
		if missing := f.Inbox.Chain.FindUnstored(0); missing != listing.Listed {
			t.Fatalf("with isSender=%t, the node fetches %v; expected %v", isSender, missing, listing.Listed)
		}
		f.fetchCheckpoints(listing)
		if f.runWithCheckpoints(acceptRound); isSender {
			f.assertState(sent, outbox.StateAccepted)
			f.assertAttempts(sent, 1, 2)
		}
	}
}

func TestOldDamagedCheckpointIsSearchedOnceANeighborHasItFetched(t *testing.T) {
	f := newFixture(t)
	sent, listing := f.restartWithDamagedListing(300)
	if f.runWithCheckpoints(2 * decisionRound); !f.Inbox.Chain.FindUnstored(0).IsEmpty() {
		t.Fatal("the outbox has caused a request for the checkpoint of its broadcast")
	}
	if _, err := f.Inbox.Chain.LoadCheckpoint(listing.Listed.First); err != nil {
		t.Fatal(err)
	}
	f.fetchCheckpoints(listing)
	f.runWithCheckpoints(2 * acceptRound)
	f.assertState(sent, outbox.StateAccepted)
}

// fillBuffer gives the node successors until it has no room for another, and returns them with their predecessor.
func (f *fixture) fillBuffer() (waiting []*message.Message) {
	var last message.Reference
	for f.Inbox.HasBufferRoom(false) {
		signed, err := message.Sign(f.Roster.NetworkID(), message.ChannelKey{9}, last, startHour, tip)
		if err != nil {
			f.t.Fatal(err)
		}
		f.receive(signed)
		last, waiting = signed.Reference(), append(waiting, signed)
	}
	return waiting
}

func TestFullBufferRefusesAndStopsOnlySuccessors(t *testing.T) {
	f := newFixture(t)
	f.deliver(true)
	queued, waiting := f.submit("a"), f.fillBuffer()
	f.assertBusy(nextInChannel)
	single := f.submitAndReturn("")
	f.runUntil(f.round + 600)
	if f.assertAttempts(queued); len(f.attemptRounds[single.ID()]) != burstSize {
		t.Errorf("the single tip was sent in rounds %v; expected one burst", f.attemptRounds[single.ID()])
	}
	f.publishCheckpoint(waiting[:100]...)
	f.runUntil(f.round + burstSize)
	f.assertAttempts(queued, f.round-1, f.round)
	f.submit("a")
}

func TestDroppedSuccessorIsRepeatedOnlyOnceCheckpointsArrive(t *testing.T) {
	f := newFixture(t)
	f.deliver(true)
	sent := f.submitAndReturn("a")
	f.runUntil(f.round + decisionRound)
	f.rejectMessage(sent, chain.ReasonHour)
	clear(f.attemptRounds)
	f.runUntil(f.round + 600)
	f.assertAttempts(sent)
	f.runWithCheckpoints(burstSize)
	f.assertAttempts(sent, f.round-1, f.round)
}

// The node stands for any that has delivered the message. Only through its pool can the repeat reach the directories.
func TestRepeatOfADeliveredMessageIsPooledOnlyBelowTheFloor(t *testing.T) {
	f := newFixture(t)
	repeated := f.signForeignMessage()
	f.receive(repeated)
	f.confirmSpread()
	f.runWithCheckpoints(10)
	if f.receive(repeated); f.Inbox.IsPooled(repeated.ID()) {
		t.Error("a message that is listed above the floor is pooled again")
	}
	f.directory.header.Floor = f.directory.header.Listed.End
	f.runWithCheckpoints(10)
	logEnd := f.log.End()
	if f.receive(repeated); !f.Inbox.IsPooled(repeated.ID()) || f.log.End() != logEnd {
		t.Errorf("IsPooled is %t, and the log has %d more entries; expected true and 0", f.Inbox.IsPooled(repeated.ID()), f.log.End()-logEnd)
	}
	if f.rejectMessage(repeated, chain.ReasonListed); f.Inbox.IsPooled(repeated.ID()) {
		t.Error("the message is still pooled after its verdict")
	}
}

func TestBroadcastWhoseCellsAreLostAfterAGapStaysPending(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(burstSize)
	f.skipHistory()
	f.runWithCheckpoints(600)
	f.assertState(sent, outbox.StatePending)
	f.assertAcceptedOnReturn(sent)
}

func TestBroadcastThatHasLeftIsSentHoweverLongItsDeskWasAway(t *testing.T) {
	for _, hasOldRebuild := range []bool{false, true} {
		for name, f := range map[string]*fixture{"small network": newFixture(t), "large network": newRenewingFixtureWithShortDeferral(t)} {
			t.Logf("%s, index rebuilt before the submission: %t", name, hasOldRebuild)
			if hasOldRebuild {
				f.rebuildIndex()
				f.runWithCheckpoints(10)
			}
			waiting := []*message.Message{f.submit(""), f.submit("a"), f.submit("a")}
			f.runUntilSent(waiting...)
			outages["restart"](f, 1000*roundsPerHour)
			f.directory.header.FirstOpenHour, f.directory.isRunning = startHour+990, true
			f.skipHistory()
			sent := f.runUntilSent(waiting...)
			f.assertRenewed(sent...)
			f.assertAcceptedOnReturn(sent...)
		}
	}
}

// The directories could list it again, and nodes that have dropped its key would deliver it twice.
func TestBroadcastThatARebuiltIndexMayLackIsNotRenewedAfterItsKeysHaveExpired(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(burstSize)
	outages["restart"](f, 1000*roundsPerHour)
	f.directory.header.FirstOpenHour = startHour + 990
	f.rebuildIndex()
	f.runWithCheckpoints(300)
	f.assertState(sent, outbox.StateFailed)
	f.assertAttempts(sent, 1, 2)
}

// Only a broadcast that has had no burst, and has met no crash, has certainly not been listed.
func TestRebuiltIndexGetsNoRenewalThatReadersCouldDeliverTwiceOrOutOfOrder(t *testing.T) {
	for name, test := range map[string]struct {
		tipCount, absentHourCount int
		hasBursts, isCleanStop    bool
		isSent                    bool
	}{
		"seems unsent, keys have expired":   {tipCount: 1, absentHourCount: 85},
		"certainly unsent":                  {tipCount: 2, absentHourCount: 85, isCleanStop: true, isSent: true},
		"has left, readers have its key":    {tipCount: 1, absentHourCount: 27, hasBursts: true, isSent: true},
		"a channel gap may have skipped it": {tipCount: 2, absentHourCount: 27, hasBursts: true},
	} {
		for _, returnsBeforeRebuild := range []bool{false, true} {
			t.Logf("%s, returns before the rebuild: %t", name, returnsBeforeRebuild)
			f := newFixture(t)
			f.Roster.Parameters.MessageLifetimeHours = 24
			waiting := f.submitMany(nextInChannel, test.tipCount)
			if test.hasBursts {
				f.runUntil(2 * burstSize)
			}
			f.stored.IsFromCleanStop = test.isCleanStop
			outages["restart"](f, test.absentHourCount*roundsPerHour)
			f.directory.header.FirstOpenHour = message.GetHour(f.getTime().Network) - 1
			clear(f.attemptRounds)
			if returnsBeforeRebuild { // It is renewed while no checkpoints arrive.
				f.skipHistory()
				f.runUntil(f.round + 60)
			}
			f.rebuildIndex()
			f.runWithCheckpoints(300)
			if isSent := len(f.attemptRounds[waiting[0].ID()]) > 0; isSent != test.isSent {
				t.Errorf("the attempts were in the rounds %v", f.attemptRounds)
			} else if !isSent {
				f.assertState(waiting[0], outbox.StateFailed)
			}
		}
	}
}

func TestIndexThatWasRebuiltBeforeASubmissionLimitsNoRenewalAfterALaterEpoch(t *testing.T) {
	f := newFixture(t)
	f.rebuildIndex()
	f.runUntil(1)
	lost := f.submit("")
	f.runUntil(f.round + burstSize)
	outages["restart"](f, 1000*roundsPerHour)
	f.directory.header.FirstOpenHour = startHour + 990
	f.skipHistory()
	f.signEpoch(f.directory.header)
	f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
	f.runWithCheckpoints(300)
	f.assertState(lost, outbox.StatePending)
	f.directory.isRunning = true
	f.assertRenewed(f.runUntilSent(lost)...)
}

// The lost state may have sent it, and readers no longer have its key.
func TestRestoredBroadcastIsNotTakenForUnsentAfterARebuiltIndex(t *testing.T) {
	f := newFixture(t)
	restored := f.submit("")
	f.stored.IsFromCleanStop, f.stored.IsRestored = true, true
	outages["restart"](f, 1000*roundsPerHour)
	f.directory.header.FirstOpenHour = startHour + 990
	f.rebuildIndex()
	f.runWithCheckpoints(300)
	f.assertAttempts(restored)
}

// loseQuorum starts an epoch with a gap from the last checkpoint, which the node receives with its first checkpoint.
func (f *fixture) loseQuorum(source chain.IndexSource) {
	f.signEpochWithIndex(f.directory.header.WithGap(f.getTime().Network), source)
	f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
	f.publishCheckpoint()
}

// An epoch voids only what follows its base, and no checkpoint lists a closed hour.
func TestGapThatFollowsTheClosureOfItsHourLimitsNoRenewal(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isClosedAtBase, hasEarlierLoss   bool
		isRestored, isRenewedBeforeEpoch bool
		source                           chain.IndexSource
		isSent                           bool
	}{
		"closed at the base":                  {isClosedAtBase: true, isSent: true},
		"a lost state may have renewed it":    {isClosedAtBase: true, isRestored: true},
		"a later version is open at the base": {isClosedAtBase: true, isRenewedBeforeEpoch: true},
		"open at the base":                    {},
		"an earlier epoch has a gap too":      {isClosedAtBase: true, hasEarlierLoss: true},
		"the epoch has rebuilt the index":     {isClosedAtBase: true, source: chain.IndexFromFloor},
	} {
		for size, f := range map[string]*fixture{"small": newFixture(t), "large": newRenewingFixtureWithShortDeferral(t)} {
			t.Logf("%s, %s network", name, size)
			f.deliver(false)
			lost := f.submit("")
			f.runUntilSent(lost)
			if test.isRestored { // Its first write clears the flag.
				f.stored.IsRestored = true
				f.restart()
				f.runUntil(f.round + 2)
			}
			outages["restart"](f, 1000*roundsPerHour)
			if test.isRenewedBeforeEpoch {
				f.directory.isRunning = true
				f.assertRenewed(f.runUntilSent(lost)...)
				f.runUntil(f.round + burstSize)
			}
			if test.hasEarlierLoss {
				f.signEpoch(f.directory.header.WithGap(f.getTime().Network.Add(-999 * time.Hour)))
			}
			if test.isClosedAtBase {
				f.directory.header.FirstOpenHour = startHour + 990
			}
			missed := f.signCheckpoint(f.signForeignMessage())
			f.directory.header.Floor, f.directory.header.FloorTime = missed.Listed.End, missed.Time
			f.signReplication()
			f.loseQuorum(test.source)
			f.directory.header.FirstOpenHour, f.directory.isRunning = startHour+990, true
			f.publishCheckpoint()
			sent := f.runUntilSent(lost)
			if !test.isSent {
				if f.assertState(lost, outbox.StateFailed); sent[0] != nil {
					t.Errorf("it is sent with hour %d", sent[0].Hour())
				}
				continue
			}
			f.assertRenewed(sent...)
			f.runWithCheckpoints(300) // The renewed version is repeated too.
			f.assertAcceptedOnReturn(f.runUntilSent(lost)...)
		}
	}
}
