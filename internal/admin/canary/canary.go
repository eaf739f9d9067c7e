// Package canary builds and recognizes the operator's test broadcasts.
//
// A canary's payload is a fixed text and then, in base64, a random nonce, the
// signing key's delegation and its signature of the nonce. It has no free text, so
// hiding it, or a member's copy of it, hides nothing.
package canary

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// Prefix starts the payload of every canary.
const Prefix = "Treecast canary: "

type body struct {
	Nonce      [16]byte
	Delegation roster.Delegation
	Signature  [ed25519.SignatureSize]byte
}

// PayloadSize is the size of every canary.
var PayloadSize = len(Prefix) + base64.RawStdEncoding.EncodedLen(binary.Size(body{}))

func (canary body) computeDigest() [sha256.Size]byte {
	return sha256.Sum256(append([]byte(Prefix), canary.Nonce[:]...))
}

// NewPayload returns a canary that differs from every other.
func NewPayload(signer roster.Signer) []byte {
	canary := body{Delegation: signer.Delegation}
	_, _ = rand.Read(canary.Nonce[:]) // crypto/rand.Read never fails.
	copy(canary.Signature[:], signer.Key.Sign(canary.computeDigest()))
	encoded, _ := binary.Append(nil, binary.BigEndian, canary)
	return base64.RawStdEncoding.AppendEncode([]byte(Prefix), encoded)
}

// IsCanary reports whether a signing key of operator made payload.
func IsCanary(operator keys.OperatorPublic, payload []byte) bool {
	if len(payload) != PayloadSize || !bytes.HasPrefix(payload, []byte(Prefix)) {
		return false
	}
	var canary body
	encoded, err := base64.RawStdEncoding.Strict().AppendDecode(nil, payload[len(Prefix):])
	if err == nil {
		_, err = binary.Decode(encoded, binary.BigEndian, &canary)
	}
	return err == nil && canary.Delegation.Verify(operator) == nil && canary.Delegation.Key.Verify(canary.computeDigest(), canary.Signature[:])
}
