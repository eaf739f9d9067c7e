package sender_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/core/token"
	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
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

// receiveTokenBatch answers the wallet's next request in a flood.
func (f *fixture) receiveTokenBatch() {
	now := f.getTime().Local.Add(time.Duration(f.round) * time.Hour) // No request is too early.
	request := f.Wallet.TakeRequest(now, true)
	signed, _ := fasttoken.Scheme{}.StartSigning(&f.Roster.TokenKey, &request.Blocks)()
	f.Wallet.HandleReply(&wire.TokenBatch{Nonce: request.Nonce, Blocks: *signed})
}

func TestStoredPublicBroadcastsLeaveDuringAFloodWhateverTheDeskHasSpent(t *testing.T) {
	for _, savedCount := range []int{0, 20} {
		f := newFixture(t)
		f.Roster = rostertest.NewRosterWithTokens(t, 4, fasttoken.NewKey(1), func(*roster.Parameters) {})
		stored := f.submitMany(inFeed, 6)
		f.startFlood(savedCount, true)
		var releaseCounts []int
		for range 3 {
			f.runUntil(f.round + 1)
			released := f.TakeReleases(f.getTime())
			for _, sent := range released {
				if !sent.HasToken() || sent.ID() != stored[0].ID() {
					t.Fatalf("sequence %d is released; expected %d, with a token", sent.Sequence(), stored[0].Sequence())
				}
				stored = stored[1:]
			}
			releaseCounts = append(releaseCounts, len(released))
			f.receiveTokenBatch()
		}
		if expected := []int{0, 4, 2}; !slices.Equal(releaseCounts, expected) || f.Wallet.CountTokens() != savedCount+4+4+8 {
			t.Errorf("with %d saved tokens, %v messages are released and %d tokens remain; expected %v and 16 more", savedCount, releaseCounts, f.Wallet.CountTokens(), expected)
		}
	}
}
