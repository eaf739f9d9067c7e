package onion

import (
	"errors"
	"fmt"
	"io"

	"github.com/cloudflare/circl/hpke"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// HeaderOverhead is the number of bytes that a HeaderCipher adds to a plaintext:
// an encapsulated key and an authentication tag.
const HeaderOverhead = encapsulatedKeySize + 16

const encapsulatedKeySize = 32

// HeaderCipher is the public-key encryption of cell headers. The first 32 bytes
// of a sealed header are unique to it, and Open fails if any byte has changed.
type HeaderCipher interface {
	// Seal encrypts plaintext so that only recipient can open it. It takes all of
	// its randomness from random.
	Seal(random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error)
	// Open decrypts a header that was sealed to this node.
	Open(associatedData, sealed []byte) ([]byte, error)
}

var (
	hpkeSuite = hpke.NewSuite(hpke.KEM_X25519_HKDF_SHA256, hpke.KDF_HKDF_SHA256, hpke.AEAD_AES128GCM)
	kemScheme = hpke.KEM_X25519_HKDF_SHA256.Scheme()
	hpkeInfo  = []byte("treecast cell header")
)

type hpkeCipher struct {
	members  *roster.Roster
	receiver *hpke.Receiver
}

// NewHPKECipher returns the product's HeaderCipher: HPKE (RFC 9180) in base mode
// with X25519, HKDF-SHA256 and AES-128-GCM.
func NewHPKECipher(members *roster.Roster, private keys.OnionPrivate) HeaderCipher {
	// Neither call can fail: every 32-byte string is an X25519 private key, and
	// the suite is a constant.
	privateKey, _ := kemScheme.UnmarshalBinaryPrivateKey(private[:])
	receiver, _ := hpkeSuite.NewReceiver(privateKey, hpkeInfo)
	return &hpkeCipher{members, receiver}
}

func (cipher *hpkeCipher) Seal(random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error) {
	onionKey := cipher.members.Member(recipient).Keys.Onion
	publicKey, err := kemScheme.UnmarshalBinaryPublicKey(onionKey[:])
	if err != nil {
		return nil, fmt.Errorf("onion key of member %d: %w", recipient, err)
	}
	sender, err := hpkeSuite.NewSender(publicKey, hpkeInfo)
	if err != nil {
		return nil, err
	}
	encapsulatedKey, sealer, err := sender.Setup(random)
	if err != nil {
		return nil, fmt.Errorf("onion key of member %d: %w", recipient, err)
	}
	ciphertext, err := sealer.Seal(plaintext, associatedData)
	return append(encapsulatedKey, ciphertext...), err
}

func (cipher *hpkeCipher) Open(associatedData, sealed []byte) ([]byte, error) {
	if len(sealed) < HeaderOverhead {
		return nil, errors.New("sealed header is truncated")
	}
	opener, err := cipher.receiver.Setup(sealed[:encapsulatedKeySize])
	if err != nil {
		return nil, err
	}
	return opener.Open(sealed[encapsulatedKeySize:], associatedData)
}
