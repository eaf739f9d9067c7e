package token

import (
	"slices"
	"time"

	"treecast/internal/core/recent"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// calmTokenInterval lets a member that restarts replace its stock once an hour. It
	// bounds what a member can save up while there is no flood.
	calmTokenInterval = time.Hour / StockSize
	// At least minKeptReplyCount replies are kept for members that repeat their request.
	minKeptReplyCount = 1024
	// maxUploadShare of the directory's uplink may carry signatures. Replies are datagrams, so
	// without this limit they would displace its links, probes and bitmaps.
	maxUploadShare = 0.25
	// minResendDelay exceeds a round trip through a full uplink queue. A request that is repeated sooner has
	// crossed its reply, and further copies of that would exceed maxUploadShare and keep the queue full.
	minResendDelay = 500 * time.Millisecond
)

// Issuer signs each member's allowance of tokens. It runs on the directory, and
// stores nothing: after a restart every member may draw one more stock.
type Issuer struct {
	scheme              Scheme
	members             *roster.Roster
	uploadMbitPerSecond float64
	// accounts is indexed by member, and total limits all of them together.
	accounts []account
	total    account
	fairness fairness
	signing  []func() (*wire.TokenBlocks, bool)
	replies  recent.Map[roster.Index, pendingReply]
}

// account counts the tokens drawn and not yet earned.
type account struct {
	debt      float64
	updatedAt clock.Local
}

type pendingReply struct {
	nonce uint64
	poll  func() (*wire.TokenBlocks, bool)
	// resendAt is 0 until the reply has been sent.
	resendAt clock.Local
}

// NewIssuer returns an Issuer at which every member may draw a full stock.
func NewIssuer(scheme Scheme, members *roster.Roster, uploadMbitPerSecond float64) *Issuer {
	return &Issuer{scheme: scheme, members: members, uploadMbitPerSecond: uploadMbitPerSecond}
}

// SetRoster changes the members and their allowance. A new key clears all accounts.
func (issuer *Issuer) SetRoster(members *roster.Roster) {
	if members.TokenKey.Modulus != issuer.members.TokenKey.Modulus {
		*issuer = *NewIssuer(issuer.scheme, members, issuer.uploadMbitPerSecond)
	}
	issuer.members = members
}

// HandleRequest returns the reply to a request once it is signed, and otherwise nil.
// A repeated request gets the same reply, at most once per minResendDelay, and costs the member nothing.
func (issuer *Issuer) HandleRequest(now clock.Local, from roster.Index, request *wire.TokenBatch, isFlooded bool) *wire.TokenBatch {
	reply, exists := issuer.replies.Get(from)
	if !exists || reply.nonce != request.Nonce {
		if !issuer.chargeBatch(now, from, request.Nonce&firstRequestBit != 0, isFlooded) {
			return nil
		}
		reply = pendingReply{nonce: request.Nonce, poll: issuer.scheme.StartSigning(&issuer.members.TokenKey, &request.Blocks)}
		// A wallet repeats its request within the time in which each member earns 3 tokens.
		issuer.replies.Capacity = max(minKeptReplyCount, 3*issuer.members.MemberCount()/wire.TokenBatchSize)
		issuer.replies.Set(from, reply)
		issuer.signing = append(issuer.signing, reply.poll)
	}
	if signatures, _ := reply.poll(); signatures != nil && (reply.resendAt == 0 || now >= reply.resendAt) {
		reply.resendAt = now.Add(minResendDelay)
		issuer.replies.Set(from, reply)
		return &wire.TokenBatch{IsReply: true, Nonce: request.Nonce, Blocks: *signatures}
	}
	return nil
}

// chargeBatch reports whether the member's allowance and the issuer's capacity
// cover one more batch, and if so charges both.
func (issuer *Issuer) chargeBatch(now clock.Local, from roster.Index, isFirstRequest, isFlooded bool) bool {
	issuer.signing = slices.DeleteFunc(issuer.signing, func(poll func() (*wire.TokenBlocks, bool)) bool {
		_, hasEnded := poll()
		return hasEnded
	})
	if !issuer.members.HasTokens() || !issuer.members.IsActive(from) {
		return false
	}
	issuer.accounts = append(issuer.accounts, make([]account, issuer.members.MemberCount()-len(issuer.accounts))...)
	member, interval, issueRate := &issuer.accounts[from], issuer.members.GetTokenInterval(), issuer.getIssueRate()
	if !isFlooded {
		interval = max(interval, calmTokenInterval)
	}
	member.credit(now, interval)
	issuer.total.credit(now, time.Duration(float64(time.Second)/issueRate))
	// When requests exceed token_issue_rate, those who have drawn least come first.
	// The limit spans at least a stock, or one batch would exclude all priorities alike.
	totalLimit := (1 - member.debt/StockSize) * max(issueRate, StockSize)
	hasPriority := isFirstRequest && issuer.fairness.hasFirstPriority(issuer.members, from)
	if hasPriority {
		totalLimit = max(issueRate, StockSize) + StockSize // A member without any token cannot send at all, whatever it drew before.
	}
	if member.debt+wire.TokenBatchSize > StockSize || issuer.total.debt >= totalLimit ||
		!issuer.fairness.admitBatch(issuer.members, from, hasPriority, len(issuer.signing)) {
		return false
	}
	member.debt += wire.TokenBatchSize
	issuer.total.debt += wire.TokenBatchSize
	return true
}

// getIssueRate returns the tokens per second that the roster and the uplink allow.
func (issuer *Issuer) getIssueRate() float64 {
	uploadRate := maxUploadShare * issuer.uploadMbitPerSecond * 1e6 / 8 / message.IssuerSignatureSize
	return min(float64(issuer.members.GetTokenIssueRate()), uploadRate)
}

// credit deducts one token for each interval since the last call.
func (a *account) credit(now clock.Local, interval time.Duration) {
	if a.debt > 0 {
		a.debt = max(a.debt-float64(now.Sub(a.updatedAt))/float64(interval), 0)
	}
	a.updatedAt = now
}
