package conversation

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hpke"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/seedtest"
)

const testChannelLimit = 4

type fixture struct {
	*Log
	t         testing.TB
	directory string
	network   rostertest.Network
	now       clock.Network
	// retentionSize is that of the next reopenLog.
	retentionSize int64
}

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, directory: t.TempDir(), now: 1}
	f.network = rostertest.NewNetwork(t, 8, func(parameters *roster.Parameters, _ []roster.Member) { parameters.MaxChannelLength = testChannelLimit })
	f.reopenLog()
	t.Cleanup(func() { checkNoError(t, f.Close()) })
	return f
}

func (f *fixture) reopenLog() {
	if f.Log != nil {
		checkNoError(f.t, f.Close())
	}
	stored, err := store.Open(f.directory, inboxlog.Options{CommitInterval: time.Millisecond, RetentionAge: time.Hour, RetentionSize: f.retentionSize})
	checkNoError(f.t, err)
	f.Log = NewLog(stored, Desk{
		GetRoster: func() *roster.Roster { return f.network.Roster }, Identity: f.network.Keys[1].Identity, CertificateFile: filepath.Join(f.directory, "name"),
	})
}

func newChannel() outbox.Channel { return outbox.Channel{Key: message.ChannelKey(drawSecret())} }

func (f *fixture) signPayload(channel outbox.Channel, payload []byte) *message.Message {
	signed, err := message.Sign(keys.NetworkID{}, channel.Key, channel.Last, message.GetHour(f.now), payload)
	checkNoError(f.t, err)
	return signed
}

func (f *fixture) encodeRequest(channel outbox.Channel, request Request) ([]byte, error) {
	var submission outbox.Submission
	if request.Text == nil {
		request.Text = []byte("text of the " + request.Kind)
	}
	if _, err := f.NewDraft(f.t.Context(), request, &submission); err != nil {
		return nil, err
	}
	return submission.EncodePayload(channel)
}

func (f *fixture) signRequest(request Request) *message.Message {
	f.t.Helper()
	channel := newChannel()
	payload, err := f.encodeRequest(channel, request)
	checkNoError(f.t, err)
	return f.signPayload(channel, payload)
}

func (f *fixture) deliverRequest(request Request) *message.Message {
	f.t.Helper()
	signed := f.signRequest(request)
	f.appendMessages(signed)
	return signed
}

func (f *fixture) appendMessages(messages ...*message.Message) {
	log := f.Store.Log()
	for _, appended := range messages {
		log.AppendMessage(appended, f.now)
	}
	for log.SyncedEnd() < log.End() {
		time.Sleep(time.Millisecond)
	}
	checkNoError(f.t, f.retainAmendments(f.t.Context()))
}

// expireEntries appends kept, lets retention remove all earlier entries, and restarts.
func (f *fixture) expireEntries(kept ...*message.Message) {
	f.reopenLog() // This starts a new segment.
	log := f.Store.Log()
	end := log.End()
	f.now = f.now.Add(2 * time.Hour)
	f.appendMessages(append(kept, f.signPayload(newChannel(), []byte("later")))...)
	log.SetProgress(&inbox.Progress{LogEnd: log.End()}, true)
	for deadline := time.Now().Add(testTimeout); log.Start() < end; time.Sleep(time.Millisecond) {
		if log.SetRetention(f.now, end); time.Now().After(deadline) {
			f.t.Fatalf("the log starts at %d; expected %d", log.Start(), end)
		}
	}
	f.reopenLog()
}

func (f *fixture) checkRefusal(request Request, expected client.ErrorCode) {
	f.t.Helper()
	if _, err := f.encodeRequest(newChannel(), request); client.GetErrorCode(err) != expected {
		f.t.Errorf("the %s gave %v; expected %s", request.Kind, err, expected)
	}
}

func (f *fixture) checkAmendment(tip, expected *message.Message, expectedStatus client.TipStatus) {
	f.t.Helper()
	entry, exists, err := f.FindEntry(tip.ID())
	checkNoError(f.t, err)
	if !exists {
		pins, err := f.ListPins()
		checkNoError(f.t, err)
		entry = pins[inboxlog.FindMessageIndex(pins, tip.ID())]
	}
	if actual := entry.Annotation; actual.Status != expectedStatus || expected != nil && actual.Amendment.ID != expected.ID().String() {
		f.t.Errorf("the annotation is %+v; expected the status %q", actual.Annotation, expectedStatus)
	}
}

func (f *fixture) listReplies(secret Secret) []client.Reply {
	list, err := f.ListReplies(f.t.Context(), secret, "")
	checkNoError(f.t, err)
	return list.Replies
}

func TestStatusIsTheSameInEveryOrderOfArrival(t *testing.T) {
	sender, secret := newFixture(t), drawSecret()
	tip := sender.deliverRequest(Request{Kind: client.KindTip, Secret: &secret, Text: make([]byte, client.MaxFramedSize)})
	correction := Request{Kind: client.KindCorrection, Secret: &secret}
	first, second := sender.signRequest(correction), sender.signRequest(correction)
	retraction := newFixture(t).signRequest(Request{Kind: client.KindRetraction, Secret: &secret})
	for _, order := range [][]*message.Message{{tip, first, second}, {second, first, tip}, {second, tip, first}, {retraction, tip, second}, {tip, second, retraction}} {
		reader := newFixture(t)
		for _, delivered := range order {
			reader.appendMessages(delivered)
		}
		for range 2 {
			if slices.Contains(order, retraction) {
				reader.checkAmendment(tip, retraction, client.StatusRetracted)
				reader.checkAmendment(second, retraction, client.StatusRetracted)
			} else {
				reader.checkAmendment(tip, second, client.StatusCorrected)
			}
			reader.reopenLog()
		}
	}
}

func TestCorrectionSupersedesOneThatIsPendingAtAnotherDesk(t *testing.T) {
	crashed, other, secret := newFixture(t), newFixture(t), drawSecret()
	tip := crashed.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
	older := crashed.signRequest(Request{Kind: client.KindCorrection, Secret: &secret})
	other.appendMessages(tip)
	newer := other.deliverRequest(Request{Kind: client.KindCorrection, Secret: &secret, LinkedCount: 2, LastRevision: 1})
	other.appendMessages(older)
	other.checkAmendment(tip, newer, client.StatusCorrected)
}

func TestRetractionLastsAsLongAsItsTip(t *testing.T) {
	pinning, reordered, secret := newFixture(t), newFixture(t), drawSecret()
	tip := pinning.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
	entry, _, _ := pinning.FindEntry(tip.ID())
	checkNoError(t, pinning.AddPin(entry))
	retraction := pinning.deliverRequest(Request{Kind: client.KindRetraction, Secret: &secret})
	pinning.expireEntries()
	reordered.appendMessages(retraction)
	reordered.expireEntries(tip)
	for _, f := range []*fixture{pinning, reordered} {
		f.appendMessages()
		f.checkAmendment(tip, retraction, client.StatusRetracted)
	}
	_, err := pinning.RemovePin(tip.ID())
	if _, statErr := os.Stat(filepath.Join(pinning.directory, "pins")); err != nil || !os.IsNotExist(statErr) {
		t.Errorf("unpinning gave %v, and the file of the pins and their amendments %v; expected none", err, statErr)
	}
}

func TestImitatedFramesAreOrdinaryTips(t *testing.T) {
	f, secret, forger, channel := newFixture(t), drawSecret(), drawSecret(), newChannel()
	tip := f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
	// signBody signs a retraction with the public key of author, for the next message of channel.
	signBody := func(author, authorSigner Secret, channelSigner outbox.Channel) []byte {
		payload := (&frame{kind: frameRetraction, content: []byte("forged")}).encodePayload(author, channel)
		body := payload[:len(payload)-trailerSize]
		input := buildSignatureInput(deriveMessageKey(channel), 1, body)
		return slices.Concat(body, ed25519.Sign(authorSigner.deriveAuthorKey(), input), ed25519.Sign(ed25519.NewKeyFromSeed(channelSigner.Key[:]), input), []byte(frameMagic))
	}
	if parseFrame(f.signPayload(channel, signBody(secret, secret, channel))) == nil {
		t.Fatal("a frame with both keys is refused")
	}
	for name, payload := range seedtest.IterateMap(map[string][]byte{
		"copied tip":            tip.Payload(),
		"copied question":       f.signRequest(Request{Kind: client.KindQuestion, To: tip.ID()}).Payload(),
		"copied retraction":     newFixture(t).signRequest(Request{Kind: client.KindRetraction, Secret: &secret}).Payload(),
		"without the secret":    signBody(secret, forger, channel),
		"without a channel key": signBody(forger, forger, newChannel()),
		"only the magic":        bytes.Repeat([]byte(frameMagic), message.MaxPayloadSize/len(frameMagic)),
	}) {
		imitation := f.signPayload(channel, payload)
		f.appendMessages(imitation)
		if entry, exists, err := f.FindEntry(imitation.ID()); !exists || entry.Annotation != nil || !bytes.Equal(entry.GetPayload(), payload) {
			t.Errorf("%s: the entry is %+v with error %v", name, entry, err)
		}
	}
	f.checkAmendment(tip, nil, "")
	f.appendMessages(f.signPayload(newChannel(), tip.Payload()))
	retraction := f.deliverRequest(Request{Kind: client.KindRetraction, Secret: &secret})
	for range 2 { // A scan meets the copies first.
		if entry, _, err := f.FindEntry(retraction.ID()); entry.Annotation.TipID != tip.ID().String() {
			t.Errorf("the retraction amends %q with error %v; expected the original", entry.Annotation.TipID, err)
		}
		f.reopenLog()
	}
}

func TestRepliesArePrivateAndAlike(t *testing.T) {
	f, secret, asker, other := newFixture(t), drawSecret(), drawSecret(), drawSecret()
	tip := f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
	otherTip := f.deliverRequest(Request{Kind: client.KindTip, Secret: &other})
	question := f.deliverRequest(Request{Kind: client.KindQuestion, To: tip.ID(), Secret: &asker, Text: bytes.Repeat([]byte("text"), client.MaxReplySize/4)})
	answer := f.deliverRequest(Request{Kind: client.KindAnswer, To: question.ID(), Secret: &secret})
	id, tipFrame := tip.ID(), parseFrame(tip)
	for _, public := range [][]byte{id[:], tipFrame.author[:], tipFrame.tip.ReplyKey[:], []byte("texttext"), []byte("text of")} {
		if len(question.Payload()) != len(answer.Payload()) || bytes.Contains(slices.Concat(question.Bytes(), answer.Bytes()), public) {
			t.Errorf("the replies differ in size, or contain %q", public)
		}
	}
	// The sender of one tip must not answer as that of another.
	claim, channel := openPlaintext(question, secret.deriveDecryptionKey(client.KindQuestion), secret.deriveAuthor()), newChannel()
	claim.TipID = otherTip.ID()
	ciphertext, err := sealPlaintext(claim, claim.AnswerKey, deriveMessageKey(channel), authorKey{})
	checkNoError(t, err)
	for _, content := range [][]byte{ciphertext, parseFrame(question).content} {
		f.appendMessages(f.signPayload(channel, (&frame{kind: frameSealed, content: content}).encodePayload(drawSecret(), channel)))
	}
	questions, answers := f.listReplies(secret), f.listReplies(asker)
	if len(questions) != 1 || len(questions[0].Payload) != client.MaxReplySize || len(answers) != 1 || answers[0].TipID != id.String() || len(f.listReplies(other)) != 0 {
		t.Errorf("the questions are %.80v, and the answers %+v", questions, answers)
	}
	if entries, _, err := f.ReadEntries("", 3); len(entries) != 2 {
		t.Errorf("the log shows %d entries with error %v; expected the 2 tips", len(entries), err)
	}
	f.checkRefusal(Request{Kind: client.KindAnswer, To: question.ID(), Secret: &other}, client.CodeNotFound)
	f.checkRefusal(Request{Kind: client.KindQuestion, To: id, Text: make([]byte, client.MaxReplySize+1)}, client.CodePayloadTooLarge)
}

func TestOnlyItsDeskCanUseACertifiedName(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	request := Request{Kind: client.KindQuestion, To: f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret}).ID(), IsSigned: true}
	for _, key := range []keys.SigningPrivate{keys.NewSigningPrivate(drawSecret()), f.network.Operator.DeriveSigningKey()} {
		f.checkRefusal(request, client.CodeInvalidRequest)
		certificate, err := roster.CertifyName(key, 1, f.network.Keys[1].Public().Identity, "North Post")
		checkNoError(t, err)
		checkNoError(t, os.WriteFile(f.desk.CertificateFile, certificate, 0o600))
	}
	question := f.deliverRequest(request)
	if name := f.listReplies(secret)[0].DeskName; name != "North Post" {
		t.Errorf("the name is %q", name)
	}
	opened := openPlaintext(question, secret.deriveDecryptionKey(client.KindQuestion), secret.deriveAuthor())
	copiedName := opened.getDeskName(f.network.Roster, deriveMessageKey(newChannel()))
	opened.Text[0]++
	if editedName := opened.getDeskName(f.network.Roster, question.PublicKey()); copiedName+editedName != "" {
		t.Errorf("a copied question has the name %q, and an edited one %q", copiedName, editedName)
	}
}

func TestBudgetCountsPendingAndRemovedBroadcasts(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	tip, correction := Request{Kind: client.KindTip, Secret: &secret}, Request{Kind: client.KindCorrection, Secret: &secret}
	signed := f.signRequest(tip)
	f.checkRefusal(tip, client.CodeSecretInUse)
	f.appendMessages(signed)
	f.checkRefusal(tip, client.CodeSecretInUse)
	for range testChannelLimit - 1 {
		f.signRequest(correction)
	}
	f.checkRefusal(correction, client.CodeBudgetExhausted)

	f.expireEntries()
	f.checkRefusal(correction, client.CodeNotFound)
	correction.LinkedCount = testChannelLimit - 1
	f.deliverRequest(correction)
	f.reopenLog()
	f.checkRefusal(correction, client.CodeBudgetExhausted)
	retraction := Request{Kind: client.KindRetraction, Secret: &secret}
	f.deliverRequest(retraction)
	f.checkRefusal(retraction, client.CodeTipRetracted)
}

// BenchmarkIndex scans a log whose entries all have one kind, and 3,000 bytes of text.
func BenchmarkIndex(b *testing.B) {
	const entryCount = 10_000
	for name, kind := range map[string]frameKind{"ordinary": 0, "tip": frameTip, "retraction": frameRetraction} {
		b.Run(name, func(b *testing.B) {
			f, messages := newFixture(b), make([]*message.Message, entryCount)
			for index := range messages {
				channel, payload := newChannel(), make([]byte, 3000)
				if kind != 0 {
					payload = (&frame{kind: kind, content: payload}).encodePayload(drawSecret(), channel)
				}
				messages[index] = f.signPayload(channel, payload)
			}
			f.appendMessages(messages...)
			f.saveVerdicts(b.Context())
			for b.Loop() {
				checkNoError(b, NewLog(f.Store, f.desk).updateIndex(b.Context()))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*entryCount), "ns/entry")
		})
	}
}

func FuzzFrame(f *testing.F) {
	secret, channel := Secret{1}, outbox.Channel{}
	for kind := frameTip; kind <= frameSealed; kind++ {
		f.Add((&frame{kind: kind, content: []byte("text")}).encodePayload(secret, channel))
	}
	f.Add((&plaintext{TextSize: client.MaxReplySize + 1}).encodeBytes())
	f.Add([]byte(client.SecretPrefix + strings.Repeat("0", 64)))
	reader, members := newRecipient(secret), rostertest.NewNetwork(f, 8, nil).Roster
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = ParseSecret(client.Secret(input))
		ciphertext, err := hpke.Seal(reader.questionKey.PublicKey(), hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), buildInfo(deriveMessageKey(channel), reader.author), input)
		checkNoError(t, err)
		for _, payload := range [][]byte{input, (&frame{kind: frameSealed, content: ciphertext}).encodePayload(secret, channel)} {
			carrier, err := message.Sign(keys.NetworkID{}, channel.Key, message.Reference{}, 0, payload)
			if err != nil {
				continue
			}
			reader.openReply(carrier, members)
			if parsed := parseFrame(carrier); parsed != nil && !bytes.Equal(parsed.encodePayload(secret, channel), payload) {
				t.Errorf("the frame %+v encodes to other bytes", parsed)
			}
		}
	})
}

func TestCorrectionSupersedesOneThatWasPendingAtARestart(t *testing.T) {
	desk, secret := newFixture(t), drawSecret()
	tip := desk.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
	correction := Request{Kind: client.KindCorrection, Secret: &secret}
	first, second := desk.signRequest(correction), desk.signRequest(correction)
	desk.reopenLog()
	desk.RestoreReservations([]outbox.Record{{Message: second}, {Message: first}, {}})
	third := desk.deliverRequest(correction)
	desk.checkRefusal(correction, client.CodeBudgetExhausted)
	desk.appendMessages(first, second)
	desk.checkAmendment(tip, third, client.StatusCorrected)
}

func TestRepliesReportTheGapsAfterTheirTip(t *testing.T) {
	desk, secret := newFixture(t), drawSecret()
	checkGap := func(expected bool) {
		t.Helper()
		if list, err := desk.ListReplies(t.Context(), secret, ""); err != nil || list.MissingUntil.IsZero() == expected {
			t.Errorf("the list is %+v with the error %v; expected a gap: %t", list, err, expected)
		}
	}
	desk.now = desk.now.Add(2 * time.Hour)
	desk.Store.Log().AppendGap(inbox.Gap{Until: 1}, desk.now)
	desk.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
	checkGap(false)
	desk.Store.Log().AppendGap(inbox.Gap{From: 1, Until: 2}, desk.now)
	desk.appendMessages()
	checkGap(true)
	desk.reopenLog()
	checkGap(true)
	desk.expireEntries()
	checkGap(true)
}
