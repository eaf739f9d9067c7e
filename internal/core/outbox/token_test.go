package outbox_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/core/token"
	"treecast/internal/lab/fasttoken"
)

// startFlood gives the outbox tokenCount tokens, and requires them.
func (f *fixture) startFlood(tokenCount int, areTokensCommon bool) {
	f.Wallet = token.NewWallet(fasttoken.Scheme{}, f.Roster, rand.NewChaCha8([32]byte{}), fasttoken.NewStock(&f.Roster.TokenKey, [32]byte{}, tokenCount))
	flooded := ready
	flooded.AreTokensRequired, flooded.AreTokensEnforced, flooded.AreTokensCommon = true, true, areTokensCommon
	f.SetConditions(flooded)
}

func (f *fixture) acknowledgeDuringFlood() {
	f.log.SetProgress(inbox.Progress{SpreadEnd: f.log.End(), FloodEnd: f.log.End()})
}

func TestBurstThatMeetsAFloodIsRepeatedWithOneToken(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(burstSize + treeRounds)
	f.receive(sent)
	f.startFlood(2, true)
	f.acknowledgeDuringFlood()
	f.runUntil(40)
	f.assertState(sent, outbox.StatePending)
	if count := len(f.attemptRounds[sent.ID()]); count < 3*burstSize || f.Wallet.CountTokens() != 1 {
		t.Fatalf("%d attempts left %d tokens; expected several bursts with one token", count, f.Wallet.CountTokens())
	}
	f.spread = inbox.SpreadQuorum
	f.runUntil(60)
	f.assertState(sent, outbox.StateAccepted)
}

func TestMessageThatReturnedDuringTheGracePeriodNeedsNoToken(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(burstSize + treeRounds)
	f.receive(sent)
	f.spread = inbox.SpreadQuorum
	f.acknowledgeDuringFlood()
	f.SetConditions(outbox.Conditions{BurstSize: burstSize, AdmissionProbability: 1, AreTokensRequired: true, IsBacklogged: true})
	f.runUntil(acceptRound)
	f.startFlood(0, true)
	f.runUntil(acceptRound + acceptRounds)
	f.assertState(sent, outbox.StateAccepted)
	f.assertAttempts(sent, 1, 2)
}

func TestAcknowledgementsFromAFloodNeverSufficeAfterARestart(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(burstSize + treeRounds)
	f.receive(sent)
	f.acknowledgeDuringFlood()
	f.spread = inbox.SpreadCorroborated
	f.restart()
	f.runUntil(1190)
	f.assertState(sent, outbox.StatePending)
	f.assertAttempts(sent, 1, 2)
	f.runUntil(1230)
	f.assertState(sent, outbox.StateFailed)
}

func TestFloodAdmitsOneSubmissionPerToken(t *testing.T) {
	for areTokensCommon, expected := range map[bool]int{true: 2, false: 0} {
		f := newFixture(t)
		f.startFlood(2, areTokensCommon)
		for range expected {
			f.submit("")
		}
		if _, err := f.Submit(f.getTime().Network, outbox.Submission{Payload: []byte("tip")}); !errors.As(err, new(*outbox.BusyError)) {
			t.Errorf("tokens common %t: submission %d got %v; expected busy", areTokensCommon, expected+1, err)
		}
	}
}

func TestMessageThatReturnedInAMinorityIsRepeatedWithAToken(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(burstSize + treeRounds)
	f.receive(sent)
	f.SetConditions(outbox.Conditions{BurstSize: burstSize, AdmissionProbability: 1, NotReadyReason: "no majority"})
	f.runUntil(acceptRound + acceptRounds)
	f.spread = inbox.SpreadCorroborated
	f.acknowledgeDuringFlood()
	f.startFlood(1, true)
	f.runUntil(60)
	if count := len(f.attemptRounds[sent.ID()]); count < 3*burstSize || f.Wallet.CountTokens() != 0 {
		t.Errorf("%d attempts left %d tokens; expected repeated bursts with the token", count, f.Wallet.CountTokens())
	}
	f.spread = inbox.SpreadQuorum
	f.runUntil(80)
	f.assertState(sent, outbox.StateAccepted)
}
