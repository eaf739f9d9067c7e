package conversation

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
)

// Invariant: no file depends on a keyring. The secret of each of its messages derives from the message's own random public key,
// so the keyring finds its entries by testing the frames that every desk stores, and nobody else can relate two of them.

// maxTestedCount bounds the time of one ListKeyring.
const maxTestedCount = 8192

// Keyring is the key that a passphrase determines. A node never stores one.
type Keyring [keySize]byte

func (keyring Keyring) deriveSecret(messageKey []byte, sequence uint32) Secret {
	return Secret(deriveBytes(keyring, fmt.Sprintf("secret %x %d", messageKey, sequence), keySize))
}

// deriveQuestionMarker lets a keyring recognize its question, which it cannot decrypt.
func (secret Secret) deriveQuestionMarker() marker {
	return marker(deriveBytes(secret, "question marker", len(marker{})))
}

// findTipSecret returns the secret of the tip with masked, if that belongs to keyring.
func (keyring Keyring) findTipSecret(masked inboxlog.MaskedAccount) (secret Secret, isOwn bool) {
	secret = keyring.deriveSecret(masked.MessageKey[:], masked.Sequence)
	// The account's first byte spares 99% of the other tips the derivation of an author key.
	kind := channelKind(secret.applyMask(masked.Masked[:], masked.MessageKey[:], masked.Sequence)[0])
	return secret, kind <= channelUnlimited && secret.deriveAuthor() == masked.Author
}

// findSecret returns the secret of carrier, if that is a tip or a question of keyring. carrier may be nil.
func (keyring Keyring) findSecret(carrier *message.Message) (secret Secret, kind client.Kind, isOwn bool) {
	if carrier == nil {
		return secret, "", false
	}
	switch f := splitFrame(carrier.Payload()); {
	case f != nil && f.kind == frameTip:
		secret, isOwn = keyring.findTipSecret(newMaskedAccount(f, carrier.PublicKey(), carrier.Sequence()))
		return secret, client.KindTip, isOwn && parseFrame(carrier) != nil
	case f != nil && f.kind == frameSealed:
		secret = keyring.deriveSecret(carrier.PublicKey(), carrier.Sequence())
		return secret, client.KindQuestion, f.linked.Marker == secret.deriveQuestionMarker()
	}
	return secret, "", false
}

// ListKeyring returns the tips and questions of keyring that follow the cursor after, and its pending tips. An entry can be repeated.
func (log *Log) ListKeyring(ctx context.Context, keyring Keyring, after string) (page client.KeyringPage, err error) {
	// A tip moves from the outbox to the log, so this order misses none.
	page.Entries = log.listPendingEntries(keyring)
	addEntry := func(entry inboxlog.Entry, _ string) {
		if secret, kind, isOwn := keyring.findSecret(entry.Message); isOwn {
			found := client.KeyringEntry{
				Secret: secret.formatText(), Kind: kind, ID: entry.Message.ID().String(), ReceivedAt: convertAppendTime(entry),
				RepliesCursor: log.findCursorBefore(entry.Message.Hour().Start().Add(-maxHourLead)),
			}
			if kind == client.KindTip {
				found.Payload = splitFrame(entry.Message.Payload()).content
			}
			page.Entries = append(page.Entries, found)
		}
	}
	if after == "" {
		for _, masked := range log.archivedBudgets.Load().Accounts {
			if secret, isOwn := keyring.findTipSecret(masked); isOwn {
				page.Entries = append(page.Entries, client.KeyringEntry{Secret: secret.formatText(), Kind: client.KindTip})
			}
		}
		pins, _ := log.Store.ListPins() // Unreadable pins must not hide the other entries.
		for _, pin := range pins {
			addEntry(pin, "")
		}
	}
	page.NextCursor, page.HasMore, err = log.scanStoredFrames(ctx, after, frameScan{
		positions: &log.index.frames, maxCount: maxTestedCount, visit: addEntry,
		isSelected: func(record kept.Record) bool {
			return record.IsTipWithSecret() || record.GetCollection() == kept.Replies
		},
	})
	for index := 0; index < len(page.Entries) && err == nil; index++ {
		if entry := &page.Entries[index]; entry.Kind == client.KindTip {
			err = log.describeTip(ctx, entry)
		}
	}
	return page, err
}

func (log *Log) listPendingEntries(keyring Keyring) []client.KeyringEntry {
	var tips []reservation
	log.mutex.Lock()
	for key, reserved := range log.index.reservations {
		if key.kind == frameTip && reserved.id != (message.ID{}) {
			tips = append(tips, *reserved)
		}
	}
	log.mutex.Unlock()
	entries := []client.KeyringEntry{}
	for _, tip := range tips {
		if secret, isOwn := keyring.findTipSecret(tip.account); isOwn {
			entries = append(entries, client.KeyringEntry{Secret: secret.formatText(), Kind: client.KindTip, ID: tip.id.String(), Payload: tip.text, IsPending: true})
		}
	}
	return entries
}

// describeTip sets the status and the counts of entry.
func (log *Log) describeTip(ctx context.Context, entry *client.KeyringEntry) error {
	secret, _ := ParseSecret(entry.Secret) // ListKeyring has formatted it.
	draft := &Draft{Request: Request{Secret: &secret}, log: log, limit: log.getLimit()}
	historyErr := draft.readHistory(ctx)
	entry.AuthorKey = secret.FormatAuthorKey()
	entry.Status, _, _ = log.findStatus(secret.deriveAuthor()) // historyErr has its error.
	if historyErr != nil {                                     // The tip stays listed, because a retraction needs no counts.
		return ctx.Err()
	}
	mayLackMarkers := draft.budget.isArchived && len(log.archivedBudgets.Load().Markers) == maxArchivedMarkerCount && !log.hasKeptSuccessors(secret.deriveAuthor())
	log.mutex.Lock()
	defer log.mutex.Unlock()
	entry.LinkedCount = max(draft.countLinked(log.index.newRecentMarkerTest()), 1)
	if mayLackMarkers { // Only the reserved correction is known to be safe.
		entry.LinkedCount = max(entry.LinkedCount, draft.limit-1)
	}
	entry.LastRevision = int(draft.getNextRevision(log.index.getRecentRank(secret.deriveAuthor())) - 1)
	return nil
}

// findTipText returns the ID and the text of the tip of author, or "" if the desk has neither.
func (log *Log) findTipText(author authorKey) (id string, text []byte, err error) {
	log.mutex.Lock()
	if reserved := log.index.reservations[reservationKey{kind: frameTip, author: author}]; reserved != nil {
		id, text = reserved.id.String(), reserved.text
	}
	log.mutex.Unlock()
	tip, err := log.findTip(author)
	if tip == nil {
		var keptErr error
		tip, keptErr = log.findKeptTip(author)
		err = cmp.Or(err, keptErr)
	}
	if tip != nil {
		return tip.Message.ID().String(), tip.content, nil
	}
	return id, text, err
}

func convertAppendTime(entry inboxlog.Entry) time.Time {
	return time.Unix(0, int64(entry.AppendTime)).UTC().Truncate(time.Second)
}
