package onion

import (
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cloudflare/circl/dh/x25519"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/x25519"
	"golang.org/x/crypto/chacha20poly1305"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// HeaderOverhead is the number of bytes that a HeaderCipher adds to a plaintext:
// an ephemeral public key and an authentication tag.
const HeaderOverhead = x25519.Size + chacha20poly1305.Overhead

// HeaderCipher is the public-key encryption of cell headers. The first 32 bytes
// of a sealed header are unique to it, and Open fails if any byte has changed.
type HeaderCipher interface {
	// BodyCipher is that of the same cipher suite.
	BodyCipher
	// Seal encrypts plaintext so that only recipient can open it. It takes all of
	// its randomness from random. It overwrites output if that has enough capacity.
	Seal(output []byte, random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error)
	// PrepareSeals does the public-key work of later Seals in round: for firstHops in layer 1, and once for
	// each of recipients in another layer. It discards what an earlier call has left of the latter.
	PrepareSeals(random io.Reader, round uint64, firstHops, recipients []roster.Index)
	// Open decrypts a header that was sealed to this node.
	Open(associatedData, sealed []byte) ([]byte, error)
}

const keyPurpose = "treecast cell header"

// headerNonce can be constant, because each key seals one header.
var headerNonce [chacha20poly1305.NonceSize]byte

type x25519Cipher struct {
	PaddedBodyCipher
	members         *roster.Roster
	private, public x25519.Key
	prepared        []agreement
	withFirstHops   reusedSecrets[roster.Index]
	// withSenders is indexed by the ephemeral key.
	withSenders reusedSecrets[x25519.Key]
}

// agreement is the public-key part of one seal.
type agreement struct {
	recipient         roster.Index
	ephemeral, secret x25519.Key
}

// NewHeaderCipher returns the product's HeaderCipher: ECIES with X25519, SHA-256 and ChaCha20-Poly1305.
// HPKE has the same structure and size, but its libraries take half as long again (journal/node-cost.md).
func NewHeaderCipher(members *roster.Roster, private keys.OnionPrivate) HeaderCipher {
	return &x25519Cipher{members: members, private: x25519.Key(private), public: x25519.Key(private.Public())}
}

func (own *x25519Cipher) computeAgreement(random io.Reader, recipient roster.Index) (agreed agreement, err error) {
	var private x25519.Key
	defer clear(private[:]) // It would show a later reader of the memory what this node has sent.
	if _, err := io.ReadFull(random, private[:]); err != nil {
		return agreed, err
	}
	onionKey := x25519.Key(own.members.Member(recipient).Keys.Onion)
	if agreed.recipient = recipient; !x25519.Shared(&agreed.secret, &private, &onionKey) {
		return agreed, fmt.Errorf("onion key of member %d has a low order", recipient)
	}
	voi.ScalarBaseMult((*[x25519.Size]byte)(&agreed.ephemeral), (*[x25519.Size]byte)(&private)) // twice as fast as circl's
	return agreed, nil
}

func (own *x25519Cipher) PrepareSeals(random io.Reader, round uint64, firstHops, recipients []roster.Index) {
	for _, firstHop := range firstHops {
		_, _ = own.getFirstHopAgreement(random, round, firstHop) // Seal reports the error.
	}
	clear(own.prepared)
	own.prepared = slices.Grow(own.prepared[:0], len(recipients))
	for _, recipient := range recipients {
		if agreed, err := own.computeAgreement(random, recipient); err == nil { // Seal reports the error.
			own.prepared = append(own.prepared, agreed)
		}
	}
}

// takeAgreement erases a prepared agreement as it returns it, because each may seal only one header.
func (own *x25519Cipher) takeAgreement(random io.Reader, recipient roster.Index) (agreement, error) {
	index := slices.IndexFunc(own.prepared, func(agreed agreement) bool { return agreed.recipient == recipient })
	if index < 0 {
		return own.computeAgreement(random, recipient)
	}
	agreed := own.prepared[index]
	own.prepared = slices.Delete(own.prepared, index, index+1)
	return agreed, nil
}

func (own *x25519Cipher) Seal(output []byte, random io.Reader, recipient roster.Index, associatedData, plaintext []byte) (sealed []byte, err error) {
	var agreed agreement
	if round, isFirstHop := findFirstHopRound(associatedData); isFirstHop {
		agreed, err = own.getFirstHopAgreement(random, round, recipient)
		agreed.ephemeral = maskKey(agreed.ephemeral, associatedData)
	} else {
		agreed, err = own.takeAgreement(random, recipient)
	}
	if err != nil {
		return nil, err
	}
	defer clear(agreed.secret[:])
	onionKey := x25519.Key(own.members.Member(recipient).Keys.Onion)
	sealed = append(slices.Grow(output[:0], HeaderOverhead+len(plaintext)), agreed.ephemeral[:]...)
	return deriveAEAD(&agreed.secret, &agreed.ephemeral, &onionKey).Seal(sealed, headerNonce[:], plaintext, associatedData), nil
}

func (own *x25519Cipher) Open(associatedData, sealed []byte) ([]byte, error) {
	if len(sealed) < HeaderOverhead {
		return nil, errors.New("sealed header is truncated")
	}
	encoded, agreed := x25519.Key(sealed), agreement{ephemeral: x25519.Key(sealed)}
	var known *agreement
	round, isFirstHop := findFirstHopRound(associatedData)
	if isFirstHop {
		agreed.ephemeral = maskKey(encoded, associatedData)
		known = own.withSenders.find(round, agreed.ephemeral)
	}
	if known != nil {
		agreed = *known
	} else if !x25519.Shared(&agreed.secret, &own.private, &agreed.ephemeral) {
		return nil, errors.New("ephemeral key has a low order")
	}
	plaintext, err := deriveAEAD(&agreed.secret, &encoded, &own.public).Open(nil, headerNonce[:], sealed[x25519.Size:], associatedData)
	if err == nil && isFirstHop && known == nil {
		own.withSenders.add(round, agreed.ephemeral, agreed)
	}
	return plaintext, err
}

// deriveAEAD hashes the ephemeral key as it is encoded. Other encodings give the same secret, and would pass the replay check.
func deriveAEAD(secret, ephemeral, recipient *x25519.Key) cipher.AEAD {
	input := append(make([]byte, 0, len(keyPurpose)+3*x25519.Size), keyPurpose...)
	key := sha256.Sum256(append(append(append(input, secret[:]...), ephemeral[:]...), recipient[:]...))
	aead, _ := chacha20poly1305.New(key[:]) // The key size is valid.
	return aead
}
