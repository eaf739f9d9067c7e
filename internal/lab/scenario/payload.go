package scenario

import (
	"bytes"
	"encoding/binary"
)

// MinPayloadSize holds the submission number and four bytes derived from it.
const MinPayloadSize = 8

// BuildPayload returns the payload of the submission with this number: the
// number in four bytes, then bytes derived from the number and the seed.
func (plan *Plan) BuildPayload(number int) []byte {
	payload := make([]byte, plan.Submissions[number].PayloadSize)
	_, _ = plan.newSource("payload", number).Read(payload) // ChaCha8.Read never fails
	binary.BigEndian.PutUint32(payload, uint32(number))
	if frameKind := plan.Submissions[number].FrameKind; frameKind != 0 {
		writeFrameTrailer(payload, frameKind)
	}
	return payload
}

// IdentifyPayload returns the number of the submission whose payload this is,
// byte for byte, or false if there is none.
func (plan *Plan) IdentifyPayload(payload []byte) (int, bool) {
	if len(payload) < MinPayloadSize {
		return 0, false
	}
	number := int64(binary.BigEndian.Uint32(payload))
	if number >= int64(len(plan.Submissions)) || !bytes.Equal(payload, plan.BuildPayload(int(number))) {
		return 0, false
	}
	return int(number), true
}
