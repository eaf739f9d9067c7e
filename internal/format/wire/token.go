package wire

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"treecast/internal/format/message"
)

// TokenBatchSize is the number of tokens in one request to the issuer.
const TokenBatchSize = 8

const tokenBatchPacketSize = 1 + 8 + TokenBatchSize*message.IssuerSignatureSize

// TokenBlocks are blinded token keys, or the issuer's signatures of them.
type TokenBlocks [TokenBatchSize][message.IssuerSignatureSize]byte

// TokenBatch is a member's request for tokens, or the issuer's reply. A member
// repeats a request unchanged until the reply with its Nonce arrives.
type TokenBatch struct {
	IsReply bool
	Nonce   uint64
	Blocks  TokenBlocks
}

// FloodReport is what a relay tells those that probe it about floods.
type FloodReport uint8

// The flags of a FloodReport.
const (
	// ReportIssued: the issuer has given the relay tokens, spent or not.
	ReportIssued FloodReport = 1 << iota
	// ReportSaturated: the relay cannot download new messages as fast as its neighbors announce them, and their number explains that.
	ReportSaturated
	// The bits from tokenWaitShift on hold the bit length of the relay's wait for tokens in minutes.
	tokenWaitShift = 4
	allReports     = 1<<tokenWaitShift - 1
)

// WithTokenWait returns the flags of report, with the time for which the relay's request for tokens has been unanswered.
func (report FloodReport) WithTokenWait(wait time.Duration) FloodReport {
	bitLength := min(bits.Len64(uint64(max(wait, 0)/time.Minute)), math.MaxUint8>>tokenWaitShift)
	return report&allReports | FloodReport(bitLength<<tokenWaitShift)
}

// GetTokenWait returns the argument of WithTokenWait, rounded down to 0 or to a power of two of minutes.
func (report FloodReport) GetTokenWait() time.Duration {
	return time.Duration(1<<(report>>tokenWaitShift)>>1) * time.Minute
}

func appendTokenBatch(encoded []byte, batch *TokenBatch) []byte {
	kind := kindTokenRequest
	if batch.IsReply {
		kind = kindTokenReply
	}
	encoded = binary.BigEndian.AppendUint64(append(encoded, kind), batch.Nonce)
	for index := range batch.Blocks {
		encoded = append(encoded, batch.Blocks[index][:]...)
	}
	return encoded
}

// parseTokenBatch decodes a packet of tokenBatchPacketSize bytes.
func parseTokenBatch(encoded []byte) *TokenBatch {
	batch := &TokenBatch{IsReply: encoded[0] == kindTokenReply, Nonce: binary.BigEndian.Uint64(encoded[1:])}
	for index := range batch.Blocks {
		copy(batch.Blocks[index][:], encoded[1+8+index*message.IssuerSignatureSize:])
	}
	return batch
}
