package rsatoken_test

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	"testing"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/rsatoken"
	"treecast/internal/testutil/rostertest"
)

func newIssuer(t testing.TB) (*rsatoken.Scheme, *roster.TokenKey) {
	directory := keys.NewMemberPrivate([keys.Size]byte{1})
	key, err := rsatoken.DeriveKey([keys.Size]byte{2}, []roster.Member{{}, {Keys: directory.Public(), IsDirectory: true}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return &rsatoken.Scheme{Transport: directory.Transport, Logger: slog.New(slog.DiscardHandler)}, &key
}

func signBatch(issuer *rsatoken.Scheme, key *roster.TokenKey, blinded *wire.TokenBlocks) *wire.TokenBlocks {
	for poll := issuer.StartSigning(key, blinded); ; time.Sleep(100 * time.Microsecond) {
		if signatures, hasEnded := poll(); hasEnded {
			return signatures
		}
	}
}

func TestTokensVerifyAndDifferFromWhatTheIssuerSaw(t *testing.T) {
	issuer, key := newIssuer(t)
	member, id := &rsatoken.Scheme{Logger: issuer.Logger}, message.ID{7}
	blinded, unblind, err := member.Blind(key, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	if signBatch(member, key, &blinded) != nil {
		t.Error("a member that is not the directory signed")
	}
	if tooLarge := (wire.TokenBlocks{[256]byte(bytes.Repeat([]byte{255}, 256))}); signBatch(issuer, key, &tooLarge) != nil {
		t.Error("a block beyond the modulus was signed")
	}
	if unblind(&blinded) != nil {
		t.Error("a reply without signatures gave tokens")
	}
	signatures := signBatch(issuer, key, &blinded)
	tokens := unblind(signatures)
	if len(tokens) != wire.TokenBatchSize {
		t.Fatalf("the reply gave %d tokens", len(tokens))
	}
	for index, unspent := range tokens {
		spent := member.Spend(unspent, id)
		if !member.Verify(key, spent, id) || member.Verify(key, spent, message.ID{8}) || spent.IssuerSignature == signatures[index] {
			t.Errorf("token %d is invalid, valid for another message, or not blinded", index)
		}
		if spent.IssuerSignature[9] ^= 1; member.Verify(key, spent, id) {
			t.Errorf("token %d is valid with a changed signature", index)
		}
	}
}

func BenchmarkToken(b *testing.B) {
	issuer, key := newIssuer(b)
	blinded, unblind, _ := issuer.Blind(key, rand.Reader)
	spent := issuer.Spend(unblind(signBatch(issuer, key, &blinded))[0], message.ID{})
	b.Run("sign_batch", func(b *testing.B) {
		for b.Loop() {
			signBatch(issuer, key, &blinded)
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			issuer.Verify(key, spent, message.ID{})
		}
	})
}

func TestOnlyDirectoriesCanIssueWithTheRostersKey(t *testing.T) {
	network := rostertest.NewNetwork(t, 8, func(_ *roster.Parameters, members []roster.Member) { members[0].IsDirectory = true })
	key := &rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		var err error
		if header.TokenKey, err = rsatoken.DeriveKey([keys.Size]byte{2}, members, []roster.Index{1, 2, 3, 4, 5, 6}); err != nil {
			t.Fatal(err)
		}
		return members
	}).TokenKey
	for member, private := range network.Keys {
		scheme := &rsatoken.Scheme{Transport: private.Transport, Logger: slog.New(slog.DiscardHandler)}
		blinded, unblind, err := scheme.Blind(key, rand.Reader)
		if err != nil {
			t.Fatal(err)
		}
		signatures := signBatch(scheme, key, &blinded)
		if hasIssued := signatures != nil && unblind(signatures) != nil; hasIssued != (member < 7) {
			t.Errorf("member %d has issued tokens: %t; expected that of the first 7", member, hasIssued)
		}
	}
}
