// Package fasttoken replaces RSA tokens in the simulator and in tests. Its tokens
// and packets have the real sizes, but they are neither blind nor unforgeable to
// code that calls this package.
package fasttoken

import (
	"crypto/sha256"
	"io"

	"treecast/internal/core/token"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Scheme implements token.Scheme. A token's seed is its key, and the issuer's
// signature is the first bytes of the modulus.
type Scheme struct{}

var _ token.Scheme = Scheme{}

const signatureSize = 8

// NewKey returns the token key with this serial.
func NewKey(serial uint8, grantees ...roster.Index) roster.TokenKey {
	key := roster.TokenKey{Modulus: [256]byte{0x80, serial}, Grants: roster.TokenGrants{Count: uint8(len(grantees))}}
	for index, member := range grantees {
		key.Grants.Entries[index].Member = member
	}
	return key
}

// NewStock returns count tokens that follow from seed.
func NewStock(key *roster.TokenKey, seed [32]byte, count int) []token.Unspent {
	stock := make([]token.Unspent, count)
	for index := range stock {
		seed = sha256.Sum256(seed[:])
		stock[index] = token.Unspent{Seed: seed, IssuerSignature: key.Modulus[:signatureSize]}
	}
	return stock
}

// Blind implements token.Scheme.
func (Scheme) Blind(key *roster.TokenKey, random io.Reader) (blinded wire.TokenBlocks, unblind func(*wire.TokenBlocks) []token.Unspent, err error) {
	var seed [32]byte
	_, err = io.ReadFull(random, seed[:])
	return blinded, func(*wire.TokenBlocks) []token.Unspent { return NewStock(key, seed, wire.TokenBatchSize) }, err
}

// StartSigning implements token.Scheme.
func (Scheme) StartSigning(_ *roster.TokenKey, blinded *wire.TokenBlocks) func() (*wire.TokenBlocks, bool) {
	return func() (*wire.TokenBlocks, bool) { return blinded, true }
}

// Spend implements token.Scheme.
func (Scheme) Spend(unspent token.Unspent, id message.ID) message.Token {
	spent := message.Token{Key: unspent.Seed}
	copy(spent.IssuerSignature[:], unspent.IssuerSignature)
	copy(spent.IDSignature[:], id[:])
	return spent
}

// IsBound implements token.Scheme.
func (Scheme) IsBound(spent message.Token, id message.ID) bool {
	return message.ID(spent.IDSignature[:]) == id
}

// Verify implements token.Scheme.
func (scheme Scheme) Verify(key *roster.TokenKey, spent message.Token, id message.ID) bool {
	return spent == scheme.Spend(token.Unspent{Seed: spent.Key, IssuerSignature: key.Modulus[:signatureSize]}, id)
}
