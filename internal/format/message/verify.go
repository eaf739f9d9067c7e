package message

import (
	"errors"

	"treecast/internal/format/signature"
)

// ErrInvalidSignature is returned for a message that its key did not sign.
var ErrInvalidSignature = errors.New("message signature is invalid")

// Verify checks the signatures of messages from ParseTrusted, and skips nil
// elements. It returns ErrInvalidSignature if any is invalid.
func Verify(messages ...*Message) error {
	var claims []signature.Claim
	for _, message := range messages {
		if message != nil && message.getSignatureSize() > 0 {
			claims = append(claims, signature.Claim{Key: message.PublicKey(), Input: message.getSignatureInput(), Signature: message.getSignature()})
		}
	}
	if !signature.Verify(claims...) {
		return ErrInvalidSignature
	}
	return nil
}
