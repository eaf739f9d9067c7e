package chain_test

import (
	"bytes"
	"testing"

	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

func TestDeputySignsOnlyEpochsBelowTheOperators(t *testing.T) {
	operator, key := keys.NewOperatorPrivate([keys.Size]byte{1}), keys.NewSigningPrivate([keys.Size]byte{2})
	deputy := chain.Deputy{Signer: roster.NewSigner(operator, key, 0)}
	sign := func(signer chain.EpochSigner, id chain.EpochID, previous *chain.Epoch) (*chain.Epoch, error) {
		return chain.SignEpoch(signer, id, previous, chain.Header{}, chain.IndexInherited, []chain.Directory{{Member: 1}})
	}
	epoch, err := sign(deputy, chain.MaxDeputyEpochID, nil)
	if err != nil {
		t.Fatal(err)
	}
	for offset := range epoch.Bytes() {
		changed := bytes.Clone(epoch.Bytes())
		changed[offset] ^= 1
		if _, err := chain.ParseEpoch(changed, operator.Public()); err == nil {
			t.Fatalf("a change of byte %d is accepted", offset)
		}
	}
	if _, err := chain.ParseEpoch(epoch.Bytes(), keys.NewOperatorPrivate([keys.Size]byte{3}).Public()); err == nil {
		t.Error("another network accepts the deputy")
	}
	if _, err := sign(chain.Deputy{Signer: roster.NewSigner(operator, key, 1)}, 2, nil); err == nil {
		t.Error("a signing key has signed an epoch")
	}
	explicit, err := sign(operator, chain.MaxDeputyEpochID+1, epoch)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := sign(deputy, 0, explicit); err == nil {
		t.Error("the deputy has replaced the operator's epoch")
	}
}
