package conversation

import (
	"context"
	"crypto/subtle"
	"fmt"
	"slices"
	"strconv"

	"treecast/internal/core/outbox"
	"treecast/internal/host/inboxlog"
)

// A tip, its channel and their answers and amendments share one leak budget, of which the channel has a fixed part. The nth answer or amendment
// carries the nth marker of a budgetKey. Whoever has that key can count them in any desk's log, and nobody else can.

// maxMarkerNumber bounds the lookups of one count, and so a budget, whatever max_channel_length is.
const maxMarkerNumber = 256

// The archive has the latest markers and accounts that retention has removed, in 2.6 MiB.
const maxArchivedMarkerCount, maxArchivedAccountCount = 1 << 16, 1 << 14

type (
	budgetKey [keySize]byte
	marker    [16]byte
)

// deriveMarker takes the sequence of the tip in an anonymous channel, and otherwise 0. Two tips
// of a channel therefore never share a marker, which would link an answer to an amendment.
func (key budgetKey) deriveMarker(number int, sequence uint32) marker {
	label := "marker " + strconv.Itoa(number)
	if sequence > 1 {
		label += " " + strconv.Itoa(int(sequence))
	}
	return marker(deriveBytes(key, label, len(marker{})))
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

func newMaskedAccount(tip *frame, messageKey []byte, sequence uint32) inboxlog.MaskedAccount {
	return inboxlog.MaskedAccount{Author: tip.author, MessageKey: [keySize]byte(messageKey), Sequence: sequence, Masked: tip.tip.MaskedAccount}
}

// archivedBudgets is immutable.
type archivedBudgets struct {
	inboxlog.ArchivedBudgets
	hasMarker map[marker]bool
}

func newArchivedBudgets(stored inboxlog.ArchivedBudgets) *archivedBudgets {
	budgets := &archivedBudgets{stored, make(map[marker]bool, len(stored.Markers))}
	for _, archived := range stored.Markers {
		budgets.hasMarker[archived] = true
	}
	return budgets
}

// archiveBudgets lets the tips of one channel count each other's answers and amendments beyond retention. The caller holds retainMutex.
func (log *Log) archiveBudgets(added inboxlog.ArchivedBudgets) {
	if len(added.Markers)+len(added.Accounts) == 0 {
		return
	}
	previous := log.archivedBudgets.Load()
	markers, accounts := slices.Concat(previous.Markers, added.Markers), slices.Concat(previous.Accounts, added.Accounts)
	budgets := newArchivedBudgets(inboxlog.ArchivedBudgets{
		Markers: markers[max(len(markers)-maxArchivedMarkerCount, 0):], Accounts: accounts[max(len(accounts)-maxArchivedAccountCount, 0):],
	})
	log.WriteArchivedBudgets(budgets.ArchivedBudgets)
	log.archivedBudgets.Store(budgets)
}

// budget is what the desk knows of one secret's tip. It has only fallbackKey if the desk has never had that tip.
type budget struct {
	account
	// channelLength is what the tip and its channel count for.
	channelLength int
	// sequence is the argument of deriveMarker.
	sequence    uint32
	fallbackKey budgetKey
	// isArchived: retention has removed the tip, and the archive may have lost its markers.
	isArchived bool
}

// readBudget looks for the tip in the order in which it moves: from the outbox to the log, and then to the archive.
func (log *Log) readBudget(ctx context.Context, secret Secret) (found budget, err error) {
	found.fallbackKey = deriveBudgetKey(secret)
	var masked inboxlog.MaskedAccount
	author := secret.deriveAuthor()
	log.mutex.Lock()
	if reserved := log.index.reservations[reservationKey{kind: frameTip, author: author}]; reserved != nil {
		masked = reserved.account
	}
	log.mutex.Unlock()
	if err = log.updateIndex(ctx); err == nil && masked.Sequence == 0 {
		var tip *framedEntry
		tip, err = log.findTip(author)
		found.isArchived = tip != nil && tip == log.getCopies().tips[author]
		if tip == nil && err == nil {
			tip, _ = log.findKeptTip(author) // The archived accounts may have it too.
			found.isArchived = tip != nil
		}
		if tip != nil {
			masked = newMaskedAccount(tip.frame, tip.Message.PublicKey(), tip.Message.Sequence())
		}
	}
	if masked.Sequence == 0 {
		accounts := log.archivedBudgets.Load().Accounts
		index := slices.IndexFunc(accounts, func(archived inboxlog.MaskedAccount) bool { return archived.Author == author })
		if index < 0 {
			return found, err
		}
		masked, found.isArchived = accounts[index], true
	}
	encoded := secret.applyMask(masked.Masked[:], masked.MessageKey[:], masked.Sequence)
	found.account, found.channelLength = account{channelKind(encoded[0]), budgetKey(encoded[1:])}, 1
	if found.channelKind == channelAnonymous {
		found.channelLength, found.sequence = log.getChannelPart(), masked.Sequence
	}
	return found, err
}

// deriveMarker returns the marker of the broadcast with which the tip has linkedCount. One that no desk has to count is
// random, because its number could repeat.
func (b budget) deriveMarker(linkedCount, limit int) marker {
	switch {
	case linkedCount > limit || b.channelKind == channelUnlimited:
		return deriveBudgetKey(drawSecret()).deriveMarker(0, 0)
	case b.channelLength == 0:
		return b.fallbackKey.deriveMarker(linkedCount, 0)
	}
	return b.key.deriveMarker(linkedCount-b.channelLength, b.sequence)
}

// numberedMarker shows that a tip has at least linkedCount broadcasts.
type numberedMarker struct {
	marker
	linkedCount int
}

// listMarkers returns the markers that count for the tip. channelLimit is the highest sequence of an anonymous channel.
func (b budget) listMarkers(limit, channelLimit int) (markers []numberedMarker) {
	lastSequence := uint32(1)
	if b.channelKind == channelAnonymous {
		lastSequence = max(b.sequence, uint32(min(channelLimit, maxMarkerNumber)))
	}
	for count := 1; count <= limit; count++ {
		markers = append(markers, numberedMarker{b.fallbackKey.deriveMarker(count, 0), count})
		for sequence := uint32(1); b.channelLength > 0 && count > b.channelLength && sequence <= lastSequence; sequence++ {
			markers = append(markers, numberedMarker{b.key.deriveMarker(count-b.channelLength, sequence), count})
		}
	}
	return markers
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

// countLogged applies count to the markers of the log and the archive. If that fails, it uses those that are indexed so far.
func (log *Log) countLogged(ctx context.Context, count func(markerTest) int) (result int, err error) {
	readCount := func() error {
		result = count(func(tested marker) bool {
			logged, _ := log.index.getRank(keyMarker, tested[:]) // table.Err has the error.
			return logged != rank{} || log.archivedBudgets.Load().hasMarker[tested]
		})
		return log.index.table.Err()
	}
	if err = log.readIndex(ctx, readCount); err != nil {
		_ = readCount()
	}
	return result, err
}

// countLinked returns the number of broadcasts that are known to have spent the draft's budget.
func (draft *Draft) countLinked(isUsed markerTest) int {
	count := max(draft.loggedCount, draft.budget.channelLength)
	for _, candidate := range slices.Backward(draft.markers) {
		if candidate.linkedCount > count && isUsed(candidate.marker) {
			return candidate.linkedCount
		}
	}
	return count
}
