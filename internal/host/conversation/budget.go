package conversation

import (
	"context"
	"crypto/subtle"
	"fmt"
	"strconv"

	"treecast/internal/core/outbox"
)

// A tip, its channel and their answers and amendments share one leak budget, of which the channel has a fixed part. The nth answer or amendment
// carries the nth marker of a budgetKey. Whoever has that key can count them in any desk's log, and nobody else can.

// maxMarkerNumber bounds the lookups of one count, and so a budget, whatever max_channel_length is.
const maxMarkerNumber = 256

type (
	budgetKey [keySize]byte
	marker    [16]byte
)

func (key budgetKey) deriveMarker(number int) marker {
	return marker(deriveBytes(key, "marker "+strconv.Itoa(number), len(marker{})))
}

// deriveBudgetKey takes a channel's key, or the author's secret at a desk that lacks the tip.
// In that case a marker's number includes the channel's broadcasts.
func deriveBudgetKey(key [keySize]byte) budgetKey {
	return budgetKey(deriveBytes(key, "budget", keySize))
}

type channelKind uint8

const (
	channelNone channelKind = iota
	channelAnonymous
	channelUnlimited
)

// account is what a tip tells its author about its channel.
type account struct {
	channelKind channelKind
	key         budgetKey
}

const accountSize = 1 + keySize

func newAccount(channel outbox.Channel) account {
	created := account{channelNone, deriveBudgetKey(channel.Key)}
	if channel.IsUnlimited {
		created.channelKind = channelUnlimited
	} else if channel.Name != "" {
		created.channelKind = channelAnonymous
	}
	return created
}

// applyMask encrypts or decrypts an encoded account with a key stream that is unique to one message.
func (secret Secret) applyMask(input, messageKey []byte, sequence uint32) (output [accountSize]byte) {
	subtle.XORBytes(output[:], input, deriveBytes(secret, fmt.Sprintf("mask %x %d", messageKey, sequence), accountSize))
	return output
}

// budget is what the log shows of one secret's tip. It has only fallbackKey if the desk lacks that tip.
type budget struct {
	account
	// channelLength is what the tip and its channel count for.
	channelLength int
	fallbackKey   budgetKey
}

func (log *Log) readBudget(secret Secret) (budget, error) {
	found := budget{fallbackKey: deriveBudgetKey(secret)}
	tip, err := log.findTip(secret.deriveAuthor())
	if tip == nil {
		return found, err
	}
	encoded := secret.applyMask(tip.tip.MaskedAccount[:], tip.Message.PublicKey(), tip.Message.Sequence())
	found.account, found.channelLength = account{channelKind(encoded[0]), budgetKey(encoded[1:])}, 1
	if found.channelKind == channelAnonymous {
		found.channelLength = log.getChannelPart()
	}
	return found, err
}

// getLimit returns the most broadcasts that may be linked to a tip.
func (log *Log) getLimit() int {
	return int(min(log.desk.GetRoster().GetChannelBudget().GetSlowLength(), maxMarkerNumber))
}

// getChannelPart returns how many of those stand for the tip's anonymous channel, however long that is.
func (log *Log) getChannelPart() int {
	return max(log.getLimit()-log.desk.GetRoster().GetChannelBudget().GetReplyReserve(), 1)
}

// markerTest reports whether a marker is in use.
type markerTest func(marker) bool

// isMarkerRecent is the markerTest for the core. The caller holds Log.mutex.
func (index *index) isMarkerRecent(tested marker) bool {
	_, isPending := index.pendingMarkers[tested]
	_, isRecent := index.recentMarkers.Get(tested)
	return isPending || isRecent
}

// countLogged applies count to the markers of the log. If that fails, it uses those that are indexed so far.
func (log *Log) countLogged(ctx context.Context, count func(markerTest) int) (result int, err error) {
	readCount := func() error {
		result = count(func(tested marker) bool {
			logged, _ := log.index.getRank(keyMarker, tested[:]) // table.Err has the error.
			return logged != rank{}
		})
		return log.index.table.Err()
	}
	if err = log.readIndex(ctx, readCount); err != nil {
		_ = readCount()
	}
	return result, err
}

// countMarkers returns the highest number up to limit whose marker is in use.
func (key budgetKey) countMarkers(isUsed markerTest, limit int) int {
	for number := min(limit, maxMarkerNumber); number > 0; number-- {
		if isUsed(key.deriveMarker(number)) {
			return number
		}
	}
	return 0
}

// countLinked returns the number of broadcasts that are known to have spent the draft's budget.
func (draft *Draft) countLinked(isUsed markerTest) int {
	b := draft.budget
	count := max(draft.loggedCount, b.fallbackKey.countMarkers(isUsed, draft.limit))
	if b.channelLength > 0 {
		count = max(count, b.channelLength+b.key.countMarkers(isUsed, draft.limit))
	}
	return count
}
