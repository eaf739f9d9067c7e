package byline_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"treecast/client"
	"treecast/internal/format/byline"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/require"
	"treecast/internal/testutil/rostertest"
)

const (
	deskIndex = 1
	deskName  = "Radio North"
)

var channelKey = message.ChannelKey{1}

type fixture struct {
	rostertest.Network
	t testing.TB
}

func newFixture(t testing.TB) fixture { return fixture{rostertest.NewNetwork(t, 6, nil), t} }

func (f fixture) checkNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f fixture) certifyName(key keys.SigningPrivate, name string) roster.NameCertificate {
	encoded, err := roster.CertifyName(key, deskIndex, f.Keys[deskIndex].Public().Identity, name)
	f.checkNoError(err)
	certificate, err := roster.ParseNameCertificate(encoded)
	f.checkNoError(err)
	return certificate
}

func (f fixture) encodeBody(text string, certificate roster.NameCertificate, signer roster.Index) []byte {
	return byline.Encode([]byte(text), f.Roster.NetworkID(), channelKey, certificate, f.Keys[signer].Identity)
}

func (f fixture) signDraft(draft message.Draft, key message.ChannelKey) *message.Message {
	signed, err := draft.Sign(f.Roster.NetworkID(), key)
	f.checkNoError(err)
	return signed
}

// signBody returns the message of draft, whose payload is body with a valid channel signature.
func (f fixture) signBody(draft message.Draft, key message.ChannelKey, body []byte) *message.Message {
	draft.Payload = body
	draft.Payload = slices.Concat(body, byline.Sign(key, f.signDraft(draft, key).ID()))
	return f.signDraft(draft, key)
}

func readName(members *roster.Roster, carrier *message.Message) string {
	if text, credential := byline.Parse(members.NetworkID(), carrier); text != nil && credential.Verify(members) {
		return credential.ClaimedName
	}
	return ""
}

func TestNameIsValidOnlyInItsOwnMessage(t *testing.T) {
	f, draft := newFixture(t), message.Draft{Hour: 5, Form: message.FormOriginal}
	certificate := f.certifyName(f.Operator.DeriveSigningKey(), deskName)
	body := f.encodeBody("The dam is safe.", certificate, deskIndex)
	first := f.signBody(draft, channelKey, body)
	second := f.signBody(message.Draft{Predecessor: first.Reference(), Hour: 5}, channelKey, body)
	renewed, err := first.Renew(f.Roster.NetworkID(), channelKey, message.Reference{}, 0, 9)
	f.checkNoError(err)
	for _, valid := range []*message.Message{first, second, renewed} {
		text, _ := byline.Parse(f.Roster.NetworkID(), valid)
		require.Equal(t, "text and name", string(text)+readName(f.Roster, valid), "The dam is safe."+deskName)
	}

	otherKey, renamed := message.ChannelKey{2}, certificate
	renamed.Name[0] = 'P'
	for description, forged := range map[string]*message.Message{
		"a copy in another channel":        f.signDraft(message.Draft{Hour: 5, Payload: first.Payload()}, otherKey),
		"a credential in another channel":  f.signBody(draft, otherKey, body),
		"another member's signature":       f.signBody(draft, channelKey, f.encodeBody("text", certificate, deskIndex+1)),
		"an edited name":                   f.signBody(draft, channelKey, f.encodeBody("text", renamed, deskIndex)),
		"a name that another key has made": f.signBody(draft, channelKey, f.encodeBody("text", f.certifyName(keys.NewSigningPrivate([keys.Size]byte{3}), deskName), deskIndex)),
	} {
		require.Equal(t, "name of "+description, readName(f.Roster, forged), "")
	}
	// A first message has no signature of its own, so any member can change its hour, its nonce, its flags or its text.
	for offset := range first.Bytes() {
		changed := bytes.Clone(first.Bytes())
		changed[offset] ^= 2
		if replayed, err := message.Parse(f.Roster.NetworkID(), changed); err == nil && readName(f.Roster, replayed) != "" {
			t.Errorf("the name is valid after a change at offset %d", offset)
		}
	}
	otherNetwork := keys.NewOperatorPrivate([keys.Size]byte{4}).Public().NetworkID()
	replayed, err := message.Parse(otherNetwork, first.Bytes())
	f.checkNoError(err)
	if text, _ := byline.Parse(otherNetwork, replayed); text != nil {
		t.Error("the byline is valid in another network")
	}
	for description, editMember := range map[string]func(*roster.Member){
		"a revocation": func(member *roster.Member) { member.IsRevoked, member.IsRelay = true, false },
		"a new key":    func(member *roster.Member) { member.Keys = keys.NewMemberPrivate([keys.Size]byte{5}).Public() },
	} {
		next := rostertest.SignUpdate(t, f.Operator, f.Roster, func(_ *roster.Header, members []roster.Member) []roster.Member {
			editMember(&members[deskIndex])
			return members
		})
		require.Equal(t, "name after "+description, readName(next, first), "")
	}
}

func TestLargestTextFitsWithTheLongestName(t *testing.T) {
	f, name := newFixture(t), strings.Repeat("n", len(roster.NameCertificate{}.Name))
	body := f.encodeBody(strings.Repeat("t", client.MaxSignedSize), f.certifyName(f.Operator.DeriveSigningKey(), name), deskIndex)
	require.Equal(t, "name", readName(f.Roster, f.signBody(message.Draft{}, channelKey, body)), name)
}

func FuzzSplit(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	fuzzer.Add(f.signBody(message.Draft{}, channelKey, f.encodeBody("text", f.certifyName(f.Operator.DeriveSigningKey(), deskName), deskIndex)).Payload())
	fuzzer.Fuzz(func(t *testing.T, payload []byte) {
		text, credential := byline.Split(payload)
		if !bytes.HasPrefix(payload, text) || credential.Verify(f.Roster) {
			t.Errorf("the text %q is no prefix, or a credential without a channel is valid", text)
		}
	})
}
