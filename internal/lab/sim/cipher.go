package sim

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
)

// fastPrefixSize is the random start of a header, in place of the ephemeral key.
const fastPrefixSize = len(onion.HeaderID{})

// fastCipher replaces onion.NewHeaderCipher in large runs. It is AES-GCM under one key for the
// whole run, with the recipient and the random prefix as further associated
// data. It is opaque only to code that cannot reach that key.
type fastCipher struct {
	compactBodyCipher
	aead    cipher.AEAD
	self    roster.Index
	scratch []byte
}

var _ onion.HeaderCipher = (*fastCipher)(nil)

func newFastAEAD(seed [32]byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(seed[:16])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func (fast *fastCipher) bindData(recipient roster.Index, prefix, associatedData []byte) []byte {
	fast.scratch = binary.BigEndian.AppendUint32(fast.scratch[:0], uint32(recipient))
	fast.scratch = append(append(fast.scratch, prefix...), associatedData...)
	return fast.scratch
}

func (*fastCipher) PrepareSeals(io.Reader, uint64, []roster.Index, []roster.Index) {}

func (fast *fastCipher) Seal(output []byte, random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error) {
	prefix := slices.Grow(output[:0], onion.HeaderOverhead+len(plaintext))[:fastPrefixSize]
	if _, err := io.ReadFull(random, prefix); err != nil {
		return nil, fmt.Errorf("draw the header prefix: %w", err)
	}
	return fast.aead.Seal(prefix, prefix[:fast.aead.NonceSize()], plaintext, fast.bindData(recipient, prefix, associatedData)), nil
}

func (fast *fastCipher) Open(associatedData, sealed []byte) ([]byte, error) {
	if len(sealed) < onion.HeaderOverhead {
		return nil, errors.New("sealed header is truncated")
	}
	prefix := sealed[:fastPrefixSize]
	return fast.aead.Open(nil, prefix[:fast.aead.NonceSize()], sealed[fastPrefixSize:], fast.bindData(fast.self, prefix, associatedData))
}

// Clone returns a cipher with the same key and its own state, for colluders that share their keys.
func (fast *fastCipher) Clone() onion.HeaderCipher {
	return &fastCipher{aead: fast.aead, self: fast.self}
}

// compactCoverSize is the size of a body key.
const compactCoverSize = 16

// compactBodyCipher stores a body of cover as the XOR of the keys of its layers, and any other body as the product does.
// Either changes at each hop, and its header authenticates all of it. Adversaries must not read a body's length.
type compactBodyCipher struct{ onion.PaddedBodyCipher }

func (compactBodyCipher) GetCoverSize() int { return compactCoverSize }

func (compact compactBodyCipher) ApplyLayer(key [compactCoverSize]byte, destination, source []byte) {
	if len(source) != compactCoverSize {
		compact.PaddedBodyCipher.ApplyLayer(key, destination, source)
		return
	}
	subtle.XORBytes(destination, source, key[:])
}

func (compact compactBodyCipher) ComputeDigest(body []byte) (digest [sha256.Size]byte) {
	if len(body) != compactCoverSize {
		return compact.PaddedBodyCipher.ComputeDigest(body)
	}
	copy(digest[:], body)
	return digest
}
