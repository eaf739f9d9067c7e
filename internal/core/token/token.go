// Package token issues, stocks and verifies anonymous rate-limit tokens.
//
// A member's Wallet draws one-time keys and has the directory's Issuer sign them
// blindly, so that a spent token does not show to whom it was issued. Every node's
// Verifier accepts a token for one message. Package admission decides when
// messages need tokens.
package token

import (
	"io"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// StockSize is the most tokens that a Wallet keeps, and that the Issuer gives one
// member at once.
const StockSize = 8 * wire.TokenBatchSize

// Unspent is a token that the issuer has signed. It is secret.
type Unspent struct {
	// Seed determines the one-time key.
	Seed            [32]byte
	IssuerSignature []byte
}

// Scheme is the cryptography of tokens. The driver provides it.
type Scheme interface {
	// Blind draws a batch of one-time keys, with all randomness from random. unblind
	// turns the issuer's answer into tokens, or returns nil if it is invalid.
	Blind(key *roster.TokenKey, random io.Reader) (blinded wire.TokenBlocks, unblind func(*wire.TokenBlocks) []Unspent, err error)
	// StartSigning signs a batch without blocking the caller. poll returns false until
	// that has ended, and then the signatures, or nil if it has failed.
	StartSigning(key *roster.TokenKey, blinded *wire.TokenBlocks) (poll func() (*wire.TokenBlocks, bool))
	// Spend binds a token to a message.
	Spend(unspent Unspent, id message.ID) message.Token
	// IsBound reports whether the holder of the token's key has attached it to id.
	IsBound(spent message.Token, id message.ID) bool
	// Verify reports whether the issuer has signed the token and it is bound to id.
	Verify(key *roster.TokenKey, spent message.Token, id message.ID) bool
}
