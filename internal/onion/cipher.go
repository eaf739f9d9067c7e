package onion

import (
	"errors"
	"fmt"
	"io"

	"treecast/internal/keys"
	"treecast/internal/roster"
)

// HeaderOverhead is the number of bytes that a HeaderCipher adds to a plaintext:
// an encapsulated key and an authentication tag.
const HeaderOverhead = encapsulatedKeySize + 16

const encapsulatedKeySize = 32

// HeaderCipher is the public-key encryption of cell headers. The first 32 bytes
// of a sealed header are unique to it, and Open fails if any byte has changed.
type HeaderCipher interface {
	// Seal encrypts plaintext so that only recipient can open it. It takes all of
	// its randomness from random, which must fill every buffer.
	Seal(random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error)
	// Open decrypts a header that was sealed to this node.
	Open(associatedData, sealed []byte) ([]byte, error)
}

type hpkeCipher struct {
	members *roster.Roster
	private keys.OnionPrivate
	public  keys.OnionPublic
}

// NewHPKECipher returns the product's HeaderCipher: HPKE (RFC 9180) in base mode
// with X25519, HKDF-SHA256 and AES-128-GCM.
func NewHPKECipher(members *roster.Roster, private keys.OnionPrivate) HeaderCipher {
	return &hpkeCipher{members, private, computePublicKey(private)}
}

func (cipher *hpkeCipher) Seal(random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error) {
	var ephemeral keys.OnionPrivate
	if _, err := random.Read(ephemeral[:]); err != nil {
		return nil, err
	}
	encapsulatedKey, onionKey := computePublicKey(ephemeral), cipher.members.Member(recipient).Keys.Onion
	aead, nonce, err := setUpHPKE(ephemeral, onionKey, encapsulatedKey, onionKey)
	if err != nil {
		return nil, fmt.Errorf("onion key of member %d: %w", recipient, err)
	}
	sealed := append(make([]byte, 0, HeaderOverhead+len(plaintext)), encapsulatedKey[:]...)
	return aead.Seal(sealed, nonce, plaintext, associatedData), nil
}

func (cipher *hpkeCipher) Open(associatedData, sealed []byte) ([]byte, error) {
	if len(sealed) < HeaderOverhead {
		return nil, errors.New("sealed header is truncated")
	}
	encapsulatedKey := keys.OnionPublic(sealed)
	aead, nonce, err := setUpHPKE(cipher.private, encapsulatedKey, encapsulatedKey, cipher.public)
	if err != nil {
		return nil, err
	}
	return aead.Open(nil, nonce, sealed[encapsulatedKeySize:], associatedData)
}
