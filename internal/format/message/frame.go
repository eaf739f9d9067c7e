package message

import (
	"bytes"
	"crypto/ed25519"
)

// A payload that is a frame of package conversation ends with its kind, two signatures and FrameMagic.
const (
	FrameMagic       = "\xffTCfrm1\xfe"
	FrameTrailerSize = 2*ed25519.SignatureSize + len(FrameMagic)

	FrameKindTip        = 1
	FrameKindCorrection = 2
	FrameKindRetraction = 3
	FrameKindReply      = 4
)

// ClaimsAmendment reports whether the payload ends like a correction or a retraction. Any sender can make it do so.
func (message *Message) ClaimsAmendment() bool {
	kind := message.GetClaimedFrameKind()
	return kind == FrameKindCorrection || kind == FrameKindRetraction
}

// GetClaimedFrameKind returns 0 unless the payload ends like a frame.
func (message *Message) GetClaimedFrameKind() uint8 {
	payload := message.Payload()
	if len(payload) <= FrameTrailerSize || !bytes.HasSuffix(payload, []byte(FrameMagic)) {
		return 0
	}
	return payload[len(payload)-FrameTrailerSize-1]
}
