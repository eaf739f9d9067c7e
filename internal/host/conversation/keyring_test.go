package conversation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
	"treecast/internal/testutil/require"
)

func drawKeyring() *Keyring { return new(Keyring(drawSecret())) }

func (f *fixture) listKeyring(keyring *Keyring, after string) (entries map[string]client.KeyringEntry, nextCursor string) {
	entries = map[string]client.KeyringEntry{}
	page := client.KeyringPage{HasMore: true, NextCursor: after}
	for page.HasMore {
		var err error
		page, err = f.ListKeyring(f.t.Context(), *keyring, page.NextCursor)
		checkNoError(f.t, err)
		for _, entry := range page.Entries {
			entries[entry.ID] = entry
		}
	}
	return entries, page.NextCursor
}

func (f *fixture) findEntry(keyring *Keyring, sent *message.Message) (client.KeyringEntry, Secret) {
	f.t.Helper()
	entries, _ := f.listKeyring(keyring, "")
	entry := entries[sent.ID().String()]
	secret, err := ParseSecret(entry.Secret)
	checkNoError(f.t, err)
	return entry, secret
}

func TestPassphraseToleratesItsFormAndNamesATypingError(t *testing.T) {
	require.Equal(t, "number of words", len(slices.Compact(slices.Clone(listWords()))), 6*6*6*6*6-4)
	passphrase := DrawPassphrase()
	keyring, err := ParsePassphrase(passphrase)
	checkNoError(t, err)
	saved := "\ufeff" + strings.ToUpper(strings.ReplaceAll(string(passphrase), " ", "-\r\n")) + "\r\n"
	if parsed, err := ParsePassphrase(client.Passphrase(saved)); parsed != keyring {
		t.Errorf("%q gives another keyring, with error %v", saved, err)
	}
	for text, expected := range map[client.Passphrase]string{
		"correct horse battery staple": "has 4 words", passphrase + "qq": "word 8", client.Passphrase(strings.Repeat("abacus ", 8)): "has not generated",
	} {
		if _, err := ParsePassphrase(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives the error %v; expected %q", text, err, expected)
		}
	}
	for _, kind := range []client.Kind{client.KindTip, client.KindAnswer, client.KindCorrection, client.KindRetraction} {
		newFixture(t).checkRefusal(Request{Kind: kind, Secret: new(drawSecret()), Text: []byte("pasted: " + saved + " by accident")}, client.CodeInvalidRequest)
	}
	checkNoError(t, CheckText([]byte(strings.Repeat("abacus ", 100))))
}

// A change of the derivation would lose every keyring.
func TestKeyringDerivationIsStable(t *testing.T) {
	keyring, err := ParsePassphrase("abacus abacus abacus abacus able zoom zoom able")
	checkNoError(t, err)
	secret := keyring.deriveSecret(make([]byte, keySize), 1)
	require.Equal(t, "secret", secret.formatText(), "treecast-secret-6ca339976e05d621715ff25634b9a585f9d53736f2cd8e1063238bfac11e2111")
	require.Equal(t, "start of the question marker", secret.deriveQuestionMarker()[0], 109)
}

func FuzzParsePassphrase(f *testing.F) {
	f.Add(string(DrawPassphrase()))
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := ParsePassphrase(client.Passphrase(text)); err == nil && CheckText([]byte(text)) == nil {
			t.Errorf("the passphrase %q can be sent as a text", text)
		}
	})
}

func TestKeyringFindsItsConversationInEveryStore(t *testing.T) {
	f, sender, asker := newFixture(t), drawKeyring(), drawKeyring()
	tip := f.signRequest(Request{Kind: client.KindTip, Keyring: sender})
	f.index.lastEncoded.id = tip.ID()
	if entry, _ := f.findEntry(sender, tip); !entry.IsPending || string(entry.Payload) != "text of the tip" {
		t.Errorf("the unsent tip is %+v", entry)
	}
	f.appendMessages(tip)
	other := f.deliverRequest(Request{Kind: client.KindTip, Keyring: drawKeyring()})
	question := f.deliverRequest(Request{Kind: client.KindQuestion, Keyring: asker, To: tip.ID()})
	_, secret := f.findEntry(sender, tip)
	answer := f.deliverRequest(Request{Kind: client.KindAnswer, Secret: &secret, To: question.ID()})
	backfilled := newFixture(t)
	checkNoError(t, backfilled.KeepBackfilledFrames([]inboxlog.Entry{{Message: answer}, {Message: question}, {Message: other}, {Message: tip}}, true))

	checkDesk := func(name string, desk *fixture) {
		tipEntry, tipSecret := desk.findEntry(sender, tip)
		_, questionSecret := desk.findEntry(asker, question)
		if tipEntry.IsPending || tipEntry.LinkedCount != 2 || string(tipEntry.Payload) != "text of the tip" {
			t.Errorf("%s: the tip is %+v", name, tipEntry)
		}
		for secret, expected := range map[Secret]*message.Message{tipSecret: question, questionSecret: answer} {
			if replies := desk.listReplies(secret); len(replies) != 1 || replies[0].ID != expected.ID().String() {
				t.Errorf("%s: the replies are %+v; expected only %s", name, replies, expected.ID())
			}
		}
		if entries, _ := desk.listKeyring(drawKeyring(), ""); len(entries) > 0 {
			t.Errorf("%s: another keyring has %+v", name, entries)
		}
	}
	checkDesk("log", f)
	f.expireEntries()
	checkDesk("after retention", f)
	backfilled.reopenLog()
	checkDesk("backfill", backfilled)
	f.signRequest(Request{Kind: client.KindAnswer, Secret: &secret, To: question.ID(), LinkedCount: 2})

	// A flood, or the age limit, leaves the keys with which the tip can be corrected and retracted.
	checkNoError(t, f.Kept.RemoveOlderChunks(kept.Replies, time.Now().Add(-time.Hour)))
	f.findEntry(asker, question)
	checkNoError(t, f.Kept.RemoveOlderChunks(kept.Replies, time.Now().Add(time.Hour)))
	if entries, _ := f.listKeyring(sender, ""); len(entries) != 1 || entries[""].Secret != secret.formatText() {
		t.Errorf("without its kept tip, the keyring has %+v; expected only that tip's secret", entries)
	}
}

func TestCursorNeitherRepeatsNorSkipsAReplyThatRetentionMoves(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	question := Request{Kind: client.KindQuestion, To: f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret}).ID()}
	f.deliverRequest(question)
	first, err := f.ListReplies(t.Context(), secret, "")
	checkNoError(t, err)
	removed, logged := f.deliverRequest(question), f.signRequest(question)
	f.expireEntries(logged)
	second, err := f.ListReplies(t.Context(), secret, first.NextCursor)
	checkNoError(t, err)
	if replies := second.Replies; len(replies) != 2 || replies[0].ID != removed.ID().String() || replies[1].ID != logged.ID().String() || replies[0].IsArchived {
		t.Errorf("the later replies are %+v; expected the removed one and then the logged one", replies)
	}
	require.Equal(t, "number of all replies", len(f.listReplies(secret)), 3)
	require.Equal(t, "text of the tip", string(second.TipPayload), "text of the tip")
}

func TestTipsOfOneKeyringShareNoKey(t *testing.T) {
	f, keyring, channel := newFixture(t), drawKeyring(), newChannel()
	seen := map[[keySize]byte]bool{}
	for index := range 4 {
		if index%2 == 0 {
			channel = newChannel()
		}
		payload, err := f.encodeRequest(channel, Request{Kind: client.KindTip, Keyring: keyring})
		checkNoError(t, err)
		tip := splitFrame(payload)
		seen[tip.author], seen[tip.tip.ReplyKey], seen[[keySize]byte(tip.tip.MaskedAccount[:])] = true, true, true
		channel.Last.Sequence++
		if !HasSubmittedPayload(payload, (&Draft{Request: Request{Kind: client.KindTip, Keyring: keyring, Text: tip.content}}).buildIdentity()) || bytes.Contains(payload, keyring[:]) {
			t.Errorf("tip %d does not match its submission, or contains the keyring", index)
		}
	}
	require.Equal(t, "number of distinct fields", len(seen), 12)
}

func TestAnswersLeaveTheLastBroadcastToACorrection(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	tip := f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
	answer := Request{Kind: client.KindAnswer, Secret: &secret, To: f.deliverRequest(Request{Kind: client.KindQuestion, Secret: new(drawSecret()), To: tip.ID()}).ID()}
	for range testChannelLimit - 2 {
		f.deliverRequest(answer)
	}
	f.checkRefusal(answer, client.CodeBudgetExhausted)
	f.deliverRequest(Request{Kind: client.KindCorrection, Secret: &secret})
	f.checkRefusal(Request{Kind: client.KindCorrection, Secret: &secret}, client.CodeBudgetExhausted)
	f.deliverRequest(Request{Kind: client.KindRetraction, Secret: &secret})
}

// BenchmarkKeptReplies scans a full default quota: once to find a keyring's entries, and once for one secret's replies.
func BenchmarkKeptReplies(b *testing.B) {
	f := newFixture(b)
	question := Request{Kind: client.KindQuestion, To: f.deliverRequest(Request{Kind: client.KindTip, Secret: new(drawSecret())}).ID()}
	entries := make([]inboxlog.Entry, kept.DefaultQuota/4096)
	for index := range entries {
		entries[index].Message = f.signRequest(question)
	}
	checkNoError(b, f.Kept.AddEntries(kept.Replies, entries))
	b.Run("keyring", func(b *testing.B) {
		for b.Loop() {
			f.listKeyring(drawKeyring(), "")
		}
	})
	b.Run("secret", func(b *testing.B) {
		for b.Loop() {
			for page, err := (client.ReplyList{HasMore: true}), error(nil); page.HasMore; checkNoError(b, err) {
				page, err = f.ListReplies(b.Context(), Secret{}, page.NextCursor)
			}
		}
	})
}
