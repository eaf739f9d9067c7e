package conversation

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"treecast/client"
)

const keySize = 32

// Secret determines all keys of a tip's author, or of a reader who awaits answers. A node never stores one.
type Secret [keySize]byte

// ParseSecret decodes a client.Secret. Its error omits text.
func ParseSecret(text client.Secret) (Secret, error) {
	digits, hasPrefix := strings.CutPrefix(string(text), client.SecretPrefix)
	decoded, err := hex.DecodeString(digits)
	if !hasPrefix || err != nil || len(decoded) != keySize {
		return Secret{}, fmt.Errorf("the secret is malformed; expected %q and %d random hexadecimal digits", client.SecretPrefix, 2*keySize)
	}
	return Secret(decoded), nil
}

func (secret Secret) formatText() client.Secret {
	return client.Secret(client.SecretPrefix + hex.EncodeToString(secret[:]))
}

func drawSecret() Secret {
	secret, _ := ParseSecret(client.NewSecret()) // A new secret is well-formed.
	return secret
}

func deriveBytes(key [keySize]byte, label string, size int) []byte {
	derived, _ := hkdf.Key(sha256.New, key[:], nil, "treecast conversation "+label, size) // Every size is a small constant.
	return derived
}

func (secret Secret) deriveAuthorKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(deriveBytes(secret, "author", ed25519.SeedSize))
}

func (secret Secret) deriveAuthor() authorKey {
	return authorKey(secret.deriveAuthorKey()[ed25519.SeedSize:])
}

// FormatAuthorKey returns the client.Annotation.AuthorKey of the secret's tip.
func (secret Secret) FormatAuthorKey() string {
	return hex.EncodeToString(new(secret.deriveAuthor())[:])
}

// deriveDecryptionKey differs by kind, so that a question with a tip's secret does not show that tip's key.
func (secret Secret) deriveDecryptionKey(kind client.Kind) hpke.PrivateKey {
	key, _ := hpke.DHKEM(ecdh.X25519()).DeriveKeyPair(deriveBytes(secret, "decryption "+string(kind), keySize)) // X25519 accepts any input.
	return key
}
