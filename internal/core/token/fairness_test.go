package token_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/core/token"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/testutil/rostertest"
)

// slowScheme signs 16 batches a second, an eighth of the default token_issue_rate.
type slowScheme struct {
	fasttoken.Scheme
	now, idleAt clock.Local
}

func (scheme *slowScheme) StartSigning(_ *roster.TokenKey, blinded *wire.TokenBlocks) func() (*wire.TokenBlocks, bool) {
	endsAt := max(scheme.now, scheme.idleAt).Add(time.Second / 16)
	scheme.idleAt = endsAt
	return func() (*wire.TokenBlocks, bool) {
		if scheme.now < endsAt {
			return nil, false
		}
		return blinded, true
	}
}

// Every member has one batch when a flood begins, and some restart during it.
func TestSlowIssuerServesMembersWithFewTokensFirst(t *testing.T) {
	const (
		walletCount, restartCount     = 1000, 80
		floodAt, restartAt, endAt     = clock.Local(30 * time.Second), clock.Local(75 * time.Second), clock.Local(10 * time.Minute)
		maxRestartWait, maxSecondWait = 30 * time.Second, 90 * time.Second
	)
	members, scheme := rostertest.NewRosterWithTokens(t, walletCount, fasttoken.NewKey(0), func(*roster.Parameters) {}), &slowScheme{}
	random := rand.NewChaCha8([32]byte{})
	issuer := token.NewIssuer(fasttoken.Scheme{}, members, uploadMbitPerSecond)
	wallets := make([]*token.Wallet, walletCount)
	var restartWait, secondWait time.Duration
	for ; scheme.now < endAt; scheme.now = scheme.now.Add(tickInterval) {
		if scheme.now == floodAt {
			issuer = token.NewIssuer(scheme, members, uploadMbitPerSecond)
		}
		for _, index := range rand.New(random).Perm(walletCount) {
			if wallets[index] == nil || scheme.now == restartAt && index < restartCount {
				wallets[index] = token.NewWallet(scheme, members, random, nil)
			}
			wallet, isFlooded := wallets[index], scheme.now >= floodAt
			if request := wallet.TakeRequest(scheme.now, isFlooded); request != nil {
				if reply := issuer.HandleRequest(scheme.now, roster.Index(index), request, isFlooded); reply != nil {
					wallet.HandleReply(reply)
				}
			}
			if !wallet.HasReceived() {
				restartWait = scheme.now.Sub(restartAt)
			} else if index >= restartCount && wallet.CountTokens() == wire.TokenBatchSize {
				secondWait = scheme.now.Sub(floodAt)
			}
		}
	}
	if t.Logf("longest wait: %v after a restart, %v for a second batch", restartWait, secondWait); restartWait > maxRestartWait || secondWait > maxSecondWait {
		t.Errorf("expected at most %v and %v", maxRestartWait, maxSecondWait)
	}
}

// Only token_issue_rate limits the issuer. A restarted member has drawn more recently than most.
func TestRestartedMembersAreServedFirstAtTheIssueRate(t *testing.T) {
	const walletCount, restartInterval, maxWait = 1000, 2 * time.Second, 2 * time.Second
	members := rostertest.NewRosterWithTokens(t, walletCount, fasttoken.NewKey(0), func(*roster.Parameters) {})
	random, issuer := rand.NewChaCha8([32]byte{}), token.NewIssuer(fasttoken.Scheme{}, members, uploadMbitPerSecond)
	wallets := make([]*token.Wallet, walletCount)
	var longestWait time.Duration
	for elapsed := tickInterval; elapsed < 3*time.Minute; elapsed += tickInterval {
		now, isFlooded := clock.Local(elapsed), elapsed >= 30*time.Second
		if isFlooded && elapsed%restartInterval == 0 {
			wallets[elapsed/restartInterval] = nil
		}
		for _, index := range rand.New(random).Perm(walletCount) {
			if wallets[index] == nil {
				wallets[index] = token.NewWallet(fasttoken.Scheme{}, members, random, nil)
			}
			wallet := wallets[index]
			if request := wallet.TakeRequest(now, isFlooded); request != nil {
				if reply := issuer.HandleRequest(now, roster.Index(index), request, isFlooded); reply != nil {
					wallet.HandleReply(reply)
				}
			}
			if isFlooded && !wallet.HasReceived() {
				longestWait = max(longestWait, wallet.GetWait())
			}
		}
	}
	if longestWait > maxWait {
		t.Errorf("a member had no token for %v after its restart; expected at most %v", longestWait, maxWait)
	}
}
