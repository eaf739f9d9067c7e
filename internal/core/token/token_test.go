package token_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/token"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
)

const (
	memberCount  = 10
	issueRate    = 20
	tickInterval = 250 * time.Millisecond

	uploadMbitPerSecond = 20
)

func newRoster(t *testing.T, keySerial uint8) *roster.Roster {
	return rostertest.NewRosterWithTokens(t, memberCount, fasttoken.NewKey(keySerial), func(parameters *roster.Parameters) {
		parameters.TokenIssueRate = issueRate
	})
}

func newWallet(members *roster.Roster) *token.Wallet {
	return token.NewWallet(fasttoken.Scheme{}, members, rand.NewChaCha8([32]byte{}), nil)
}

func TestRequestsDoNotDependOnSpending(t *testing.T) {
	members := newRoster(t, 0)
	listRequestTimes := func(isSpending bool) (times []clock.Local) {
		wallet, issuer := newWallet(members), token.NewIssuer(fasttoken.Scheme{}, members, uploadMbitPerSecond)
		for now := clock.Local(0); now < clock.Local(time.Hour); now = now.Add(tickInterval) {
			isFlooded := now > clock.Local(20*time.Minute) && now < clock.Local(22*time.Minute)
			if request := wallet.TakeRequest(now, isFlooded); request != nil {
				times = append(times, now)
				if reply := issuer.HandleRequest(now, 1, request, isFlooded); reply != nil {
					wallet.HandleReply(reply)
				}
			}
			for isSpending && wallet.CountTokens() > 0 {
				wallet.TakeToken()
			}
		}
		if !isSpending && wallet.CountTokens() != token.StockSize {
			t.Errorf("the stock has %d tokens; expected %d", wallet.CountTokens(), token.StockSize)
		}
		return times
	}
	idle, busy := listRequestTimes(false), listRequestTimes(true)
	if !slices.Equal(idle, busy) {
		t.Errorf("an idle wallet requested at %v, and a busy one at %v", idle, busy)
	}
	if last := idle[len(idle)-1]; len(idle) < 30 || last > clock.Local(40*time.Minute) {
		t.Errorf("%d requests ended at %v; expected the allowance of the flood, and none long after it", len(idle), last.Sub(0))
	}
}

func TestFirstRequestsAreSpreadUnlessFlooded(t *testing.T) {
	const walletCount, span = 400, memberCount * wire.TokenBatchSize * time.Second / issueRate
	members, countsByQuarter := newRoster(t, 0), [4]int{}
	for index := range walletCount {
		seed := [32]byte{byte(index), byte(index >> 8)}
		if token.NewWallet(fasttoken.Scheme{}, members, rand.NewChaCha8(seed), nil).TakeRequest(0, true) == nil {
			t.Fatal("a wallet delayed its first request during a flood")
		}
		wallet := token.NewWallet(fasttoken.Scheme{}, members, rand.NewChaCha8(seed), nil)
		for quarter := range len(countsByQuarter) + 1 {
			if wallet.TakeRequest(clock.Local(span/4)*clock.Local(quarter), false) != nil {
				countsByQuarter[max(quarter-1, 0)]++
				break
			}
		}
	}
	if slices.Min(countsByQuarter[:]) < walletCount/6 {
		t.Errorf("the quarters of %s had %v first requests; expected about %d each", span, countsByQuarter, walletCount/4)
	}
}

func TestRepeatedRequestsDoNotStayInStep(t *testing.T) {
	const walletCount = 200
	members, countsByTick := newRoster(t, 0), map[clock.Local]int{}
	for index := range walletCount {
		wallet := token.NewWallet(fasttoken.Scheme{}, members, rand.NewChaCha8([32]byte{byte(index)}), nil)
		for now := clock.Local(0); now < clock.Local(time.Minute); now = now.Add(tickInterval) {
			if wallet.TakeRequest(now, true) != nil && now > clock.Local(20*time.Second) {
				if countsByTick[now]++; countsByTick[now] > walletCount/2 {
					t.Fatalf("over half of the wallets repeated their request at %v", now)
				}
			}
		}
	}
	if len(countsByTick) == 0 {
		t.Error("no request was repeated")
	}
}

func TestIssuerBoundsAGreedyMember(t *testing.T) {
	for isFlooded, expected := range map[bool]int{false: 2 * token.StockSize, true: token.StockSize + 3600*issueRate/memberCount} {
		issuer, issuedCount := token.NewIssuer(fasttoken.Scheme{}, newRoster(t, 0), uploadMbitPerSecond), 0
		for now := clock.Local(0); now < clock.Local(time.Hour); now = now.Add(tickInterval) {
			request := &wire.TokenBatch{Nonce: uint64(now)}
			if reply := issuer.HandleRequest(now, 1, request, isFlooded); reply != nil {
				issuedCount += wire.TokenBatchSize
				if issuer.HandleRequest(now.Add(2*tickInterval), 1, request, isFlooded) == nil {
					t.Fatal("a repeated request got no reply")
				}
			}
		}
		if issuedCount > expected || issuedCount < expected-wire.TokenBatchSize {
			t.Errorf("flooded %t: %d tokens were issued in an hour; expected %d", isFlooded, issuedCount, expected)
		}
		if issuer.HandleRequest(0, memberCount, &wire.TokenBatch{}, isFlooded) != nil {
			t.Error("a stranger got tokens")
		}
	}
}

// The issuer's uplink has a full queue, so the wallet repeats each request before its reply arrives.
func TestRequestsThatCrossTheirReplyGetNoFurtherCopy(t *testing.T) {
	const roundTrip, step = 400 * time.Millisecond, 10 * time.Millisecond
	members := newRoster(t, 0)
	wallet, issuer := newWallet(members), token.NewIssuer(fasttoken.Scheme{}, members, uploadMbitPerSecond)
	inFlight, countsByNonce := map[clock.Local]*wire.TokenBatch{}, map[uint64]int{}
	for now := clock.Local(step); now < clock.Local(time.Minute); now = now.Add(step) {
		if reply := inFlight[now]; reply != nil {
			wallet.HandleReply(reply)
		}
		if request := wallet.TakeRequest(now, true); request != nil {
			if reply := issuer.HandleRequest(now, 1, request, true); reply != nil {
				inFlight[now.Add(roundTrip)] = reply
				countsByNonce[reply.Nonce]++
			}
		}
	}
	if len(inFlight) != len(countsByNonce) || wallet.CountTokens() != token.StockSize {
		t.Errorf("%d batches took %d replies, and the stock has %d tokens; expected one reply each and %d", len(countsByNonce), len(inFlight), wallet.CountTokens(), token.StockSize)
	}
}

func TestTokenIsValidForOneMessageUnderOneKey(t *testing.T) {
	members, scheme := newRoster(t, 0), fasttoken.Scheme{}
	stock, verifier := fasttoken.NewStock(&members.TokenKey, [32]byte{}, 2), token.NewVerifier(scheme, members, 1)
	chain := messagetest.NewChannel(members.NetworkID(), "a").SignMany(1, 2)
	first := chain[0].WithToken(scheme.Spend(stock[0], chain[0].ID()))
	for range 2 {
		if !verifier.RemoveInvalidToken(first).HasToken() {
			t.Error("a valid token was removed")
		}
	}
	if verifier.RemoveInvalidToken(chain[1].WithToken(scheme.Spend(stock[0], chain[1].ID()))).HasToken() {
		t.Error("a token was accepted for a second message")
	}
	if verifier.RemoveInvalidToken(chain[1].WithToken(scheme.Spend(stock[1], chain[0].ID()))).HasToken() {
		t.Error("a token was accepted for another message than its own")
	}
	wallet := token.NewWallet(scheme, members, rand.NewChaCha8([32]byte{}), stock)
	if wallet.AttachToken(first) != first || wallet.CountTokens() != len(stock) {
		t.Error("a message that has a token got another")
	}
	verifier.Roster = newRoster(t, 1)
	if wallet.SetRoster(verifier.Roster); verifier.RemoveInvalidToken(first).HasToken() || wallet.AttachToken(first) != nil {
		t.Error("a token outlived its key")
	}
}

func TestLowIssueRateServesAMemberWithoutTokens(t *testing.T) {
	members := rostertest.NewRosterWithTokens(t, memberCount, fasttoken.NewKey(0), func(parameters *roster.Parameters) {
		parameters.TokenIssueRate = 2
	})
	issuer := token.NewIssuer(fasttoken.Scheme{}, members, uploadMbitPerSecond)
	for index := range uint64(20) {
		issuer.HandleRequest(0, roster.Index(1+index%2), &wire.TokenBatch{Nonce: 2 * index}, true)
	}
	if issuer.HandleRequest(0, 3, newWallet(members).TakeRequest(0, true), true) == nil {
		t.Error("the first request of a member got no reply while two others filled their stocks")
	}
}
