package token

import (
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/csprng"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// calmRequestInterval spreads the filling of a new stock, so that a network that
	// starts does not load the issuer.
	calmRequestInterval = time.Minute
	// The delay before a request is repeated starts at minRepeatDelay and doubles, up
	// to baseRepeatLimit or, in a large network, the time in which two tokens are earned.
	minRepeatDelay  = 100 * time.Millisecond
	baseRepeatLimit = 4 * time.Second
)

// Wallet keeps one member's tokens, in memory only. It requests one stock after it
// starts, its allowance during a flood, and one more stock after that. When and how
// much it requests never depends on what it has spent.
type Wallet struct {
	scheme  Scheme
	members *roster.Roster
	random  csprng.Source
	stock   []Unspent // oldest first
	// publicStock is for public messages. It takes half of the next batch if isPublicStockDue, and nothing of
	// stock, so that the times of those messages do not show what the member has spent on others.
	publicStock      []Unspent
	isPublicStockDue bool
	// receivedCount is the tokens received under the present key, and dueCount those
	// still to be requested.
	receivedCount, dueCount int
	requestedAt             clock.Local

	// polledAt is the time of the latest TakeRequest, and stockedAt its value when a batch last entered stock.
	polledAt, stockedAt clock.Local
	reports             reportWindow
	issued              issuedTest

	// firstRequestAt is 0 until it has been drawn.
	firstRequestAt clock.Local

	request     *wire.TokenBatch // unanswered, or nil
	unblind     func(*wire.TokenBlocks) []Unspent
	repeatAt    clock.Local
	repeatDelay time.Duration
}

// NewWallet returns a Wallet. If stock is not empty, it stands for the first stock.
func NewWallet(scheme Scheme, members *roster.Roster, random csprng.Source, stock []Unspent) *Wallet {
	wallet := &Wallet{scheme: scheme, members: members, random: random, stock: stock, dueCount: StockSize}
	if len(stock) > 0 {
		wallet.receivedCount, wallet.dueCount = StockSize, 0
	}
	return wallet
}

// SetRoster changes the allowance. A new token key empties the wallet.
func (wallet *Wallet) SetRoster(members *roster.Roster) {
	if members.TokenKey.Modulus != wallet.members.TokenKey.Modulus {
		*wallet = *NewWallet(wallet.scheme, members, wallet.random, nil)
	}
	wallet.members = members
}

// TakeRequest returns the request to send to the issuer now, or nil. isFlooded must
// be public knowledge.
func (wallet *Wallet) TakeRequest(now clock.Local, isFlooded bool) *wire.TokenBatch {
	if wallet.polledAt = now; isFlooded {
		wallet.dueCount = StockSize
	}
	if wallet.dueCount <= 0 || !wallet.members.HasTokens() || !isFlooded && wallet.isBeforeFirstRequest(now) {
		return nil
	}
	if wallet.request == nil && (wallet.receivedCount == 0 || now.Sub(wallet.requestedAt) >= wallet.getRequestInterval(isFlooded)) {
		blinded, unblind, err := wallet.scheme.Blind(&wallet.members.TokenKey, wallet.random)
		if err != nil {
			return nil // the roster's key is unusable, which is the same as an absent issuer
		}
		wallet.request, wallet.unblind = &wire.TokenBatch{Nonce: wallet.random.Uint64() &^ firstRequestBit, Blocks: blinded}, unblind
		if !wallet.HasReceived() {
			wallet.request.Nonce |= firstRequestBit
		}
		wallet.requestedAt, wallet.repeatAt, wallet.repeatDelay = now, now, minRepeatDelay
	}
	if wallet.request == nil || now < wallet.repeatAt {
		return nil
	}
	// A flood starts all members' requests together, and the issuer cannot save its idle time.
	wallet.repeatAt = now.Add(wallet.repeatDelay/2 + time.Duration(rand.New(wallet.random).Int64N(int64(wallet.repeatDelay))))
	wallet.repeatDelay = min(2*wallet.repeatDelay, max(baseRepeatLimit, 2*wallet.members.GetTokenInterval()))
	return wallet.request
}

// isBeforeFirstRequest spreads the members' first requests under a key over the time
// that the issuer needs for all of them. At once, they would displace the heartbeats.
func (wallet *Wallet) isBeforeFirstRequest(now clock.Local) bool {
	if wallet.firstRequestAt == 0 {
		wallet.firstRequestAt = now.Add(1 + time.Duration(rand.New(wallet.random).Int64N(int64(wire.TokenBatchSize*wallet.members.GetTokenInterval()))))
	}
	return wallet.request == nil && wallet.receivedCount == 0 && now < wallet.firstRequestAt
}

func (wallet *Wallet) getRequestInterval(isFlooded bool) time.Duration {
	interval := wire.TokenBatchSize * wallet.members.GetTokenInterval()
	switch isFirstStock := wallet.receivedCount < StockSize; {
	case isFirstStock && isFlooded:
		return 0
	case isFirstStock:
		return calmRequestInterval
	case isFlooded:
		return interval
	}
	return max(interval, calmRequestInterval)
}

// HandleReply stocks the tokens of a valid reply to the open request. After the first stock, it
// drops them if most relays have been waiting since before the previous batch that it stocked.
func (wallet *Wallet) HandleReply(reply *wire.TokenBatch) {
	if wallet.request == nil || reply.Nonce != wallet.request.Nonce {
		return
	}
	received := wallet.unblind(&reply.Blocks)
	if received == nil {
		return
	}
	// Spending a batch that most relays were denied would mark this member as one that the issuer has chosen.
	if wallet.receivedCount < StockSize || !wallet.reports.haveMostWaitedLonger(wallet.polledAt.Sub(wallet.stockedAt)) {
		publicCount := 0
		if wallet.isPublicStockDue {
			publicCount, wallet.isPublicStockDue = len(received)/2, false
		}
		wallet.publicStock = append(wallet.publicStock, received[:publicCount]...)
		wallet.stock, wallet.stockedAt = append(wallet.stock, received[publicCount:]...), wallet.polledAt
	}
	wallet.stock = slices.Delete(wallet.stock, 0, max(len(wallet.stock)-StockSize, 0))
	wallet.receivedCount, wallet.dueCount = wallet.receivedCount+len(received), wallet.dueCount-len(received)
	wallet.request, wallet.unblind = nil, nil
}

// HasReceived reports whether the issuer has served this member under the present key.
func (wallet *Wallet) HasReceived() bool { return wallet.receivedCount > 0 }

// CountTokens returns the size of the stock.
func (wallet *Wallet) CountTokens() int { return len(wallet.stock) }

// TakeToken removes a token from the stock, which must not be empty.
func (wallet *Wallet) TakeToken() Unspent { return takeOldest(&wallet.stock) }

func takeOldest(stock *[]Unspent) Unspent {
	taken := (*stock)[0]
	*stock = slices.Delete(*stock, 0, 1)
	return taken
}

// AttachToken returns own with a token that is valid under the present key: the one
// that it has, or one from the stock. It returns nil if there is neither.
func (wallet *Wallet) AttachToken(own *message.Message) *message.Message {
	return wallet.attachFrom(&wallet.stock, own)
}

// AttachPublicToken is AttachToken for a message whose sender is public. If it returns nil, the next batch has tokens for such messages.
func (wallet *Wallet) AttachPublicToken(own *message.Message) *message.Message {
	withToken := wallet.attachFrom(&wallet.publicStock, own)
	wallet.isPublicStockDue = wallet.isPublicStockDue || withToken == nil
	return withToken
}

func (wallet *Wallet) attachFrom(stock *[]Unspent, own *message.Message) *message.Message {
	if own.HasToken() && wallet.scheme.Verify(&wallet.members.TokenKey, own.Token(), own.ID()) {
		return own
	}
	if len(*stock) == 0 {
		return nil
	}
	return own.WithToken(wallet.scheme.Spend(takeOldest(stock), own.ID()))
}
