package message

import (
	"bytes"
	"crypto/ed25519"
)

// A payload that is a frame of package conversation ends with its kind, two signatures and FrameMagic.
const (
	FrameMagic       = "\xffTCfrm1\xfe"
	FrameTrailerSize = 2*ed25519.SignatureSize + len(FrameMagic)

	FrameKindCorrection = 2
	FrameKindRetraction = 3
)

// ClaimsAmendment reports whether the payload ends like a correction or a retraction. Any sender can make it do so.
func (message *Message) ClaimsAmendment() bool {
	payload := message.Payload()
	kindOffset := len(payload) - FrameTrailerSize - 1
	return kindOffset >= 0 && bytes.HasSuffix(payload, []byte(FrameMagic)) &&
		(payload[kindOffset] == FrameKindCorrection || payload[kindOffset] == FrameKindRetraction)
}
