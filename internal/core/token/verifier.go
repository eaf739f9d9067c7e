package token

import (
	"treecast/internal/core/recent"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// spentCapacity tokens are remembered at least, in 1 to 3 MiB. A token can be used
// again only after that many others, so reuse multiplies a member's k tokens by a
// share of k / spentCapacity of all traffic with tokens.
const spentCapacity = 1 << 16

// Verifier accepts each token for one message.
type Verifier struct {
	scheme Scheme
	// Roster is the one in force.
	Roster *roster.Roster
	salt   message.Salt
	// spent maps a digest of a token's key to one of its message's ID. A collision
	// makes this one node treat a token as spent, with probability at most 3e-5.
	spent recent.Map[uint32, uint32]
}

// NewVerifier returns a Verifier that has seen no token. salt must be secret.
func NewVerifier(scheme Scheme, members *roster.Roster, salt message.Salt) *Verifier {
	return &Verifier{scheme, members, salt, recent.Map[uint32, uint32]{Capacity: spentCapacity}}
}

// RemoveInvalidToken returns received, without its token if that is invalid or has
// been spent on another message, or on a version of it with another hour.
func (verifier *Verifier) RemoveInvalidToken(received *message.Message) *message.Message {
	if !received.HasToken() {
		return received
	}
	attached := received.Token()
	keyDigest, idDigest := verifier.computeDigest(attached.Key), verifier.computeDigest(received.ID())+uint32(received.Hour())
	if spentOn, isSpent := verifier.spent.Get(keyDigest); isSpent && spentOn != idDigest ||
		!verifier.Roster.HasTokens() || !verifier.scheme.Verify(&verifier.Roster.TokenKey, attached, received.ID()) {
		return received.WithoutToken()
	}
	verifier.spent.Set(keyDigest, idDigest)
	return received
}

func (verifier *Verifier) computeDigest(value [32]byte) uint32 {
	return uint32(message.NewFingerprint(0, value).Key(verifier.salt).Short >> 32)
}
