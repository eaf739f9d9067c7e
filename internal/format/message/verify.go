package message

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// ErrInvalidSignature is returned for a message that its key did not sign.
var ErrInvalidSignature = errors.New("message signature is invalid")

// minBatchSize is the least number of signatures that are faster to verify together.
const minBatchSize = 3

// verifyOptions selects ZIP-215, under which single and batch verification agree
// on every signature. Otherwise a crafted one could reach only some of the nodes.
var verifyOptions = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verify checks the signatures of messages from ParseTrusted, and skips nil
// elements. It returns ErrInvalidSignature if any is invalid.
func Verify(messages ...*Message) error {
	var signed []*Message
	for _, message := range messages {
		if message != nil && message.getSignatureSize() > 0 {
			signed = append(signed, message)
		}
	}
	if len(signed) >= minBatchSize {
		return verifyBatch(signed)
	}
	for _, message := range signed {
		if !ed25519.VerifyWithOptions(message.PublicKey(), message.getSignatureInput(), message.getSignature(), verifyOptions) {
			return ErrInvalidSignature
		}
	}
	return nil
}

// verifyBatch seeds the batch's coefficients with a hash of all its inputs, as
// BIP-340 does, so a forger cannot choose signatures whose errors cancel out. An
// ID covers its key.
func verifyBatch(messages []*Message) error {
	verifier := ed25519.NewBatchVerifierWithCapacity(len(messages)).ForceNoPublicKeyExpansion()
	transcript := sha256.New()
	for _, message := range messages {
		input := message.getSignatureInput()
		verifier.AddWithOptions(message.PublicKey(), input, message.getSignature(), verifyOptions)
		transcript.Write(input)
		transcript.Write(message.getSignature())
	}
	if !verifier.VerifyBatchOnly(bytes.NewReader(transcript.Sum(nil))) {
		return ErrInvalidSignature
	}
	return nil
}
