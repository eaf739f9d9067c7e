package onion

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"

	"treecast/internal/format/wire"
)

// BodyCipher is the layered encryption of cell bodies, and of the plaintexts that twins share. Only the simulator has another than PaddedBodyCipher.
type BodyCipher interface {
	// GetCoverSize returns the length of a body without content.
	GetCoverSize() int
	// ApplyLayer writes source to destination with the layer of key added or removed. The two may be the same slice.
	ApplyLayer(key [bodyKeySize]byte, destination, source []byte)
	// ComputeDigest returns a value that changes with any bit of body.
	ComputeDigest(body []byte) [sha256.Size]byte
}

// PaddedBodyCipher is the product's BodyCipher: AES-CTR and SHA-256 over wire.CellBodySize bytes, for every content.
type PaddedBodyCipher struct{}

// GetCoverSize implements BodyCipher.
func (PaddedBodyCipher) GetCoverSize() int { return wire.CellBodySize }

// ApplyLayer implements BodyCipher. A key encrypts a single plaintext, so the counter may start at zero.
func (PaddedBodyCipher) ApplyLayer(key [bodyKeySize]byte, destination, source []byte) {
	block, _ := aes.NewCipher(key[:]) // the key size is valid
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(destination, source)
}

// ComputeDigest implements BodyCipher.
func (PaddedBodyCipher) ComputeDigest(body []byte) [sha256.Size]byte { return sha256.Sum256(body) }
