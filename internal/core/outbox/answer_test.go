package outbox_test

import (
	"fmt"
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/csprng"
	"treecast/internal/format/message"
	"treecast/internal/testutil/knownbug"
)

func TestOneFailedCheckDoesNotShowInAChannelsAcceptance(t *testing.T) {
	const secondRound, thirdRound = acceptRound + acceptRounds, acceptRound + 2*acceptRounds
	anonymous := outbox.Submission{Payload: tip, Channel: "a"}
	for name, test := range map[string]struct {
		submission outbox.Submission
		// The neighbors' evidence is missing from firstRound to lastRound.
		firstRound, lastRound int
		isMajorityUnproven    bool
		expectedRound         int
	}{
		"no denial":           {anonymous, 0, 0, false, secondRound},
		"first check denied":  {anonymous, 1, secondRound - 1, false, secondRound},
		"second check denied": {anonymous, acceptRound + 2, secondRound, false, secondRound},
		"both checks denied":  {anonymous, acceptRound, secondRound, false, thirdRound},
		"partition":           {anonymous, secondRound, secondRound, true, thirdRound},
		"one-shot":            {outbox.Submission{Payload: tip}, 0, 0, false, secondRound},
		"one-shot denied":     {outbox.Submission{Payload: tip}, 1, secondRound - 1, false, secondRound},
		"unlimited":           {outbox.Submission{Payload: tip, Channel: "a", IsUnlimited: true}, 0, 0, false, acceptRound},
	} {
		f := newAnonymousFixture(t)
		receipt := f.stage(test.submission)
		f.store()
		f.runUntil(burstSize)
		f.receive(f.stored.Records[0].Message)
		for round := burstSize + 1; round <= thirdRound; round++ {
			conditions := ready
			if f.confirmSpread(); round >= test.firstRound && round <= test.lastRound {
				conditions.IsBacklogged, conditions.IsEvidenceStale, conditions.IsMajorityUnproven = true, true, test.isMajorityUnproven
				f.log.SetProgress(inbox.Progress{FloodEnd: f.log.End()})
			}
			f.SetConditions(conditions)
			f.runUntil(round)
		}
		if round := f.finalRounds[receipt.ID]; round != test.expectedRound {
			t.Errorf("%s: accepted in round %d; expected %d", name, round, test.expectedRound)
		}
	}
}

// withdrawEvidence returns a channel's broadcast whose evidence was complete after its first
// check, and was then withdrawn. The broadcast returns after the time gap, if there is one.
func (f *fixture) withdrawEvidence(hasTimeGap bool) *message.Message {
	sent := f.submit("a")
	f.runUntil(burstSize)
	var progress inbox.Progress
	if hasTimeGap {
		progress.MissedUntil = f.getTime().Network
	}
	f.runUntil(f.round + 1)
	f.receive(sent)
	f.runUntil(acceptRound)
	for _, progress.SpreadEnd = range []inbox.Position{f.log.End(), 0} {
		f.log.SetProgress(progress)
		f.runUntil(f.round + 1)
	}
	return sent
}

func TestEarlierEvidenceDoesNotAcceptAMessageThatReturnedAfterATimeGap(t *testing.T) {
	f := newAnonymousFixture(t)
	sent := f.withdrawEvidence(true)
	f.runUntil(acceptRound + acceptRounds)
	f.assertState(sent, outbox.StatePending)
}

// Most disks may have been erased during the outage.
func TestEvidenceFromBeforeAnOutageDoesNotCount(t *testing.T) {
	for name, outage := range map[string]outbox.Conditions{"no proof": {IsMajorityUnproven: true}, "not ready": {NotReadyReason: "catching up"}} {
		t.Run(name, func(t *testing.T) {
			f := newAnonymousFixture(t)
			sent := f.withdrawEvidence(false)
			f.SetConditions(outage)
			f.runUntil(f.round + 1)
			f.SetConditions(ready)
			f.runUntil(acceptRound + acceptRounds)
			f.assertState(sent, outbox.StatePending)
			f.confirmSpread()
			f.runUntil(acceptRound + 2*acceptRounds)
			f.assertState(sent, outbox.StateAccepted)
		})
	}
}

// measureAcceptanceRound submits in round 0, and lets the neighbors deny their evidence until deniedUntilRound.
func measureAcceptanceRound(t *testing.T, channel string, seed byte, deniedUntilRound int) int {
	f := newAnonymousFixture(t)
	f.Random = csprng.New([32]byte{seed})
	f.restart()
	sent := f.submit(channel)
	f.runUntil(burstSize)
	f.receive(sent)
	f.runUntil(deniedUntilRound)
	f.confirmSpread()
	f.runUntil(100)
	return f.finalRounds[sent.ID()]
}

func TestLongDenialShowsInAChannelsAcceptance(t *testing.T) {
	var violation error
	if denied, usual := measureAcceptanceRound(t, "a", 0, 30), measureAcceptanceRound(t, "a", 0, 0); denied != usual {
		violation = fmt.Errorf("the acceptance moves from round %d to %d", usual, denied)
	}
	knownbug.ExpectFailure(t, "late-acceptance-tests-suspect", violation)
}

func TestTimeOfAcceptanceFollowsFromTheRelease(t *testing.T) {
	var violation error
	if round := measureAcceptanceRound(t, "", 1, 0); round == measureAcceptanceRound(t, "", 2, 0) {
		violation = fmt.Errorf("a desk that stops at its acceptance always stops in round %d", round)
	}
	knownbug.ExpectFailure(t, "uptime-names-sender", violation)
}

func TestAcceptanceAwaitsTheDetectionOfHangingDisks(t *testing.T) {
	for unacknowledgedCount, expectedRound := range []int{acceptRound, acceptRound + 8} {
		f := newFixture(t)
		sent := f.submit("")
		f.runUntil(burstSize + treeRounds)
		f.receive(sent)
		f.confirmSpread()
		conditions := ready
		conditions.UnacknowledgedCount = inbox.Position(unacknowledgedCount)
		f.SetConditions(conditions)
		f.runUntil(acceptRound + 20)
		f.assertState(sent, outbox.StateAccepted)
		if round := f.finalRounds[sent.ID()]; round != expectedRound {
			t.Errorf("with %d unacknowledged entries, the acceptance was in round %d; expected %d", unacknowledgedCount, round, expectedRound)
		}
	}
}

func TestOneNeighborCannotDelayTheAcceptanceOfASingleTip(t *testing.T) {
	var rounds [2]int
	for unacknowledgedCount := range rounds {
		f := newAnonymousFixture(t)
		sent := f.submit("")
		f.runUntil(burstSize + treeRounds)
		f.receive(sent)
		f.confirmSpread()
		conditions := ready
		conditions.UnacknowledgedCount = inbox.Position(unacknowledgedCount)
		f.SetConditions(conditions)
		f.runUntil(acceptRound + 20)
		f.assertState(sent, outbox.StateAccepted)
		rounds[unacknowledgedCount] = f.finalRounds[sent.ID()]
	}
	if rounds[0] != rounds[1] {
		t.Errorf("a withheld acknowledgement moves the acceptance from round %d to %d", rounds[0], rounds[1])
	}
}

func TestTipsThatAwaitTheirSecondCheckPutNoLaterTipIntoAWindow(t *testing.T) {
	f := newAnonymousFixture(t)
	f.Roster.Parameters.MergeLayer = 1
	sent := f.submitMany(outbox.Submission{Payload: tip}, 2)
	f.runUntil(2 * burstSize)
	f.receive(sent[0])
	f.receive(sent[1])
	for range 10 {
		f.receive(f.signForeignMessage())
	}
	f.confirmSpread()
	f.runUntil(acceptRound + burstSize + 1)
	f.assertState(sent[0], outbox.StatePending)
	f.submit("")
	offer := f.buildOffer()
	offer.MergedReleaseAt = offer.ReleaseAt
	if content := f.TakeAttempt(offer); content.Message == nil || content.IsMerged {
		t.Errorf("the tree has %+v; expected a message without a window", content)
	}
}
