package outbox_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/core/token"
	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/testutil/rostertest"
)

// startFlood gives the outbox tokenCount tokens, and requires them.
func (f *fixture) startFlood(tokenCount int, areTokensCommon bool) {
	f.Wallet = token.NewWallet(fasttoken.Scheme{}, f.Roster, rand.NewChaCha8([32]byte{}), fasttoken.NewStock(&f.Roster.TokenKey, [32]byte{}, tokenCount))
	flooded := ready
	flooded.TokenMode, flooded.AreTokensCommon = chain.TokensEnforced, areTokensCommon
	f.SetConditions(flooded)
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

// enforceTokens makes the inbox drop its pool entries without a token.
func (f *fixture) enforceTokens(tokenCount int) {
	f.Inbox.Roster = rostertest.NewRosterWithTokens(f.t, 4, fasttoken.NewKey(1), func(*roster.Parameters) {})
	f.directory.header.TokenMode = chain.TokensEnforced
	f.publishCheckpoint()
	f.runUntil(f.round + effectRounds)
	f.startFlood(tokenCount, true)
}

func TestMessageThatTokenModeHasDroppedIsRepeatedOnceWithAToken(t *testing.T) {
	for _, modeRound := range []int{burstSize + treeRounds, 30} {
		f := newFixture(t)
		sent := f.submitAndReturn("")
		f.runUntil(modeRound)
		f.enforceTokens(2)
		repeated := f.runUntilSent(sent)[0]
		f.receive(repeated)
		f.runUntil(f.round + 50)
		if count := len(f.attemptRounds[sent.ID()]); count != 2*burstSize || !repeated.HasToken() || f.Wallet.CountTokens() != 1 {
			t.Fatalf("%d attempts left %d tokens; expected a second burst with one token", count, f.Wallet.CountTokens())
		}
		f.assertAcceptedOnReturn(repeated)
	}
}

func TestListedMessageNeedsNoToken(t *testing.T) {
	f := newFixture(t)
	sent := f.submitAndReturn("")
	f.publishCheckpoint(sent)
	f.enforceTokens(1)
	f.runUntil(50)
	f.assertAttempts(sent, 1, 2)
}
