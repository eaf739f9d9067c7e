package canary

import (
	"bytes"
	"testing"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

var (
	testOperator = keys.NewOperatorPrivate([keys.Size]byte{1})
	testSigner   = roster.NewSigner(testOperator, keys.NewSigningPrivate([keys.Size]byte{2}), 1)
)

func TestOnlyTheOperatorsExactBytesAreACanary(t *testing.T) {
	payload, otherOperator := NewPayload(testSigner), keys.NewOperatorPrivate([keys.Size]byte{3})
	if !IsCanary(testOperator.Public(), payload) || bytes.Equal(payload, NewPayload(testSigner)) {
		t.Fatalf("%q is not recognized, or not unique", payload)
	}
	imitations := [][]byte{NewPayload(roster.NewSigner(otherOperator, testSigner.Key, 1)), append(bytes.Clone(payload), " and a tip"...), []byte(Prefix)}
	for index := range payload {
		changed := bytes.Clone(payload)
		changed[index] ^= 1
		imitations = append(imitations, changed)
	}
	for _, imitation := range imitations {
		if IsCanary(testOperator.Public(), imitation) {
			t.Errorf("%q is taken for a canary", imitation)
		}
	}
}

func FuzzIsCanary(f *testing.F) {
	f.Add(NewPayload(testSigner))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if IsCanary(keys.NewOperatorPrivate([keys.Size]byte{3}).Public(), payload) {
			t.Errorf("%q is a canary of an operator that signed none", payload)
		}
	})
}
