package token_test

import (
	"testing"

	"treecast/internal/core/token"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/testutil/messagetest"
)

func TestTokenIsValidForOneVersionOfAMessage(t *testing.T) {
	members, scheme := newRoster(t, 0), fasttoken.Scheme{}
	originals, renewed := messagetest.NewChannel(members.NetworkID(), "a").SignVersions(1, 2, 1)
	spent, verifier := scheme.Spend(fasttoken.NewStock(&members.TokenKey, [32]byte{}, 1)[0], originals[0].ID()), token.NewVerifier(scheme, members, 1)
	if !verifier.RemoveInvalidToken(originals[0].WithToken(spent)).HasToken() || verifier.RemoveInvalidToken(renewed[0].WithToken(spent)).HasToken() {
		t.Error("expected the token to be valid for the first version only")
	}
}
