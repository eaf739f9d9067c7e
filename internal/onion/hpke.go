package onion

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/cloudflare/circl/dh/x25519"
	fixedbase "github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"treecast/internal/keys"
)

// This file is the key schedule of RFC 9180, sections 4.1 and 5.1, for one suite.
// No HPKE library lets its caller choose the X25519 code, which is a third of an idle
// node's CPU time (journal/node-cost.md). A test checks it against crypto/hpke.

const (
	hpkeInfo = "treecast cell header"
	// The labels start with the version and the suite's ID.
	kemLabel   = "HPKE-v1" + "KEM\x00\x20"
	suiteLabel = "HPKE-v1" + "HPKE\x00\x20\x00\x01\x00\x01"

	hpkeKeySize, hpkeNonceSize = 16, 12
)

// scheduleContext is key_schedule_context in base mode.
var scheduleContext = slices.Concat([]byte{0},
	extractLabeled(nil, suiteLabel+"psk_id_hash", nil), extractLabeled(nil, suiteLabel+"info_hash", []byte(hpkeInfo)))

var errLowOrderKey = errors.New("the public key is a low-order point")

func computePublicKey(private keys.OnionPrivate) (public keys.OnionPublic) {
	fixedbase.ScalarBaseMult((*[keys.Size]byte)(&public), (*[keys.Size]byte)(&private))
	return public
}

// setUpHPKE returns the cipher and the nonce of a context's first message. peer is
// recipient at the sender, and encapsulatedKey at the recipient.
func setUpHPKE(private keys.OnionPrivate, peer, encapsulatedKey, recipient keys.OnionPublic) (cipher.AEAD, []byte, error) {
	var point x25519.Key
	if !x25519.Shared(&point, (*x25519.Key)(&private), (*x25519.Key)(&peer)) {
		return nil, nil, errLowOrderKey
	}
	sharedSecret := expandLabeled(extractLabeled(nil, kemLabel+"eae_prk", point[:]),
		kemLabel+"shared_secret", slices.Concat(encapsulatedKey[:], recipient[:]), sha256.Size)
	secret := extractLabeled(sharedSecret, suiteLabel+"secret", nil)
	block, _ := aes.NewCipher(expandLabeled(secret, suiteLabel+"key", scheduleContext, hpkeKeySize)) // the key size is valid
	aead, err := cipher.NewGCM(block)
	return aead, expandLabeled(secret, suiteLabel+"base_nonce", scheduleContext, hpkeNonceSize), err
}

// HKDF fails only for an excessive size, or in FIPS-only mode, which X25519 rules out.

func extractLabeled(salt []byte, label string, material []byte) []byte {
	key, _ := hkdf.Extract(sha256.New, slices.Concat([]byte(label), material), salt)
	return key
}

func expandLabeled(key []byte, label string, info []byte, size byte) []byte {
	output, _ := hkdf.Expand(sha256.New, key, string([]byte{0, size})+label+string(info), int(size))
	return output
}
