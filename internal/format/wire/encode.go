package wire

import (
	"encoding/binary"
	"math/bits"

	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
	"treecast/internal/format/extension"
)

// A frame starts with a varint that has one bit for each part that is present.
const (
	hasHello = 1 << iota
	hasStatus
	hasOffers
	hasRequests
	hasBodies
	hasHeadRequest
	hasHeads
	hasListRequest
	hasLists
	hasEpoch
	hasDirectoryMessage
	hasBitmap
	hasRosterOffer
	hasRosterRequest
	hasRosterChunk
	hasFields
	hasPushes
	hasLoss
	isHistory
	hasAddresses
	hasRoutes
	hasNotices
	allParts = 1<<iota - 1
)

// rivalTag is the extension field of Frame.Rival.
const rivalTag extension.Tag = 0

// AppendFrame appends the encoding of frame to encoded.
func AppendFrame(encoded []byte, frame *Frame) []byte {
	writer := frameWriter{encoded: encoded}
	writer.writeFrame(frame)
	return writer.encoded
}

// Size returns the length of the frame's encoding.
func (frame *Frame) Size() int {
	writer := frameWriter{isCounting: true}
	writer.writeFrame(frame)
	return writer.size
}

// frameWriter appends to encoded or, if isCounting is set, only adds up size.
type frameWriter struct {
	encoded    []byte
	size       int
	isCounting bool
}

// IsEmpty reports whether the frame has no part.
func (frame *Frame) IsEmpty() bool { return frame.listParts() == 0 }

func (frame *Frame) listParts() (parts uint64) {
	for bit, isPresent := range [...]bool{
		frame.Hello != nil, frame.Status != nil, len(frame.Offers) > 0, len(frame.Requests) > 0, len(frame.Bodies) > 0,
		frame.HeadRequest != nil, frame.Heads != nil, frame.ListRequest != nil, frame.Lists != nil, len(frame.Epoch) > 0,
		len(frame.DirectoryMessage) > 0, len(frame.Bitmap) > 0, frame.RosterOffer != nil, frame.RosterRequest != nil,
		frame.RosterChunk != nil, len(frame.UnknownFields) > 0 || frame.Rival != nil, len(frame.Pushes) > 0, frame.Loss != nil, frame.IsHistory,
		len(frame.Addresses) > 0, frame.Routes != nil, len(frame.Notices) > 0,
	} {
		if isPresent {
			parts |= 1 << bit
		}
	}
	return parts
}

func (writer *frameWriter) writeFrame(frame *Frame) {
	writer.writeVarint(frame.listParts())
	if frame.Hello != nil {
		writer.writeFixed(uint64(frame.Hello.Salt))
	}
	if status := frame.Status; status != nil {
		writer.writeVarint(status.SettledCount)
		writer.writeVarint(uint64(status.Epoch))
		writer.writeVarint(uint64(status.Height))
		writer.writeRange(status.Held[0])
		writer.writeRange(status.Held[1])
		writer.writeByte(status.HopSuccess)
		writer.writeByte(status.UplinkLoad)
		writer.writeVarint(status.RosterSerial)
		writer.writeVarint(status.PushLimit)
	}
	if frame.Routes != nil {
		writer.writeRoutes(frame.Routes)
	}
	writer.writeMessageParts(frame)
	writer.writeChainParts(frame)
	writer.writeOptionalBytes(frame.Bitmap)
	writer.writeRosterParts(frame)
	fields := frame.UnknownFields
	if frame.Rival != nil {
		fields = append([]extension.Field{{Tag: rivalTag, Value: codec.Append(nil, frame.Rival)}}, fields...)
	}
	writer.writeOptionalBytes(extension.Append(nil, fields))
	writer.writeCount(len(frame.Pushes))
	for _, pushed := range frame.Pushes {
		writer.writeVarint(pushed.Round)
		writer.writeOptionalBytes(pushed.Body.Bytes())
	}
	if frame.Loss != nil {
		writer.writeBytes(codec.Append(nil, frame.Loss))
	}
	writer.writeOptionalBytes(frame.Addresses)
	writer.writeOptionalBytes(frame.Notices)
}

func (writer *frameWriter) writeRoutes(routes *Routes) {
	writer.writeVarint(uint64(routes.Subscriptions))
	packed := uint64(len(routes.Stripes)) << 1
	if routes.DefersOffers {
		packed |= 1
	}
	writer.writeVarint(packed)
	for _, route := range routes.Stripes {
		writer.writeByte(route.Weight)
		writer.writeByte(byte(route.Departure))
	}
}

func (writer *frameWriter) writeMessageParts(frame *Frame) {
	writer.writeCount(len(frame.Offers))
	var previous Offer
	for _, offer := range frame.Offers {
		packed := uint64(offer.Hour^previous.Hour) << 2
		if offer.IsPushed {
			packed |= 2
		}
		if offer.HasToken {
			packed |= 1
		}
		writer.writeVarint(packed)
		writer.writeFixed(uint64(offer.Short))
		previous = offer
	}
	writer.writeCount(len(frame.Requests))
	for _, request := range frame.Requests {
		if request.IsForOffer() {
			writer.writeVarint(request.OfferNumber << 1)
			continue
		}
		packed := uint64(request.Fingerprint.Hour)<<2 | 1
		if request.IsHistory {
			packed |= 2
		}
		writer.writeVarint(packed)
		writer.writeFixed(request.Fingerprint.High)
		writer.writeFixed(request.Fingerprint.Low)
	}
	writer.writeCount(len(frame.Bodies))
	for _, body := range frame.Bodies {
		var encoded []byte
		if body != nil {
			encoded = body.Bytes()
		}
		writer.writeVarint(uint64(len(encoded)))
		writer.writeBytes(encoded)
	}
}

func (writer *frameWriter) writeChainParts(frame *Frame) {
	if frame.HeadRequest != nil {
		writer.writeVarint(uint64(*frame.HeadRequest))
	}
	writer.writeCheckpointReply(frame.Heads)
	if frame.ListRequest != nil {
		writer.writeRange(*frame.ListRequest)
	}
	writer.writeCheckpointReply(frame.Lists)
	writer.writeOptionalBytes(frame.Epoch)
	writer.writeOptionalBytes(frame.DirectoryMessage)
}

func (writer *frameWriter) writeCheckpointReply(reply *CheckpointReply) {
	if reply != nil {
		writer.writeVarint(uint64(len(reply.Checkpoints)))
		for _, checkpoint := range reply.Checkpoints {
			writer.writeOptionalBytes(checkpoint.Bytes())
		}
	}
}

func (writer *frameWriter) writeRosterParts(frame *Frame) {
	if offer := frame.RosterOffer; offer != nil {
		writer.writeVarint(offer.Serial)
		writer.writeVarint(uint64(len(offer.Certificate)))
		writer.writeBytes(offer.Certificate)
	}
	if request := frame.RosterRequest; request != nil {
		writer.writeVarint(request.Serial)
		writer.writeVarint(request.BaseSerial)
		writer.writeVarint(uint64(request.First))
	}
	if chunk := frame.RosterChunk; chunk != nil {
		writer.writeVarint(chunk.Serial)
		writer.writeVarint(uint64(chunk.First))
		writer.writeVarint(uint64(chunk.End))
		writer.writeVarint(uint64(len(chunk.Records)))
		writer.writeBytes(chunk.Records)
	}
}

// writeCount writes the length of a list. An empty list is an absent part.
func (writer *frameWriter) writeCount(count int) {
	if count > 0 {
		writer.writeVarint(uint64(count))
	}
}

// writeOptionalBytes writes a size and value, or nothing for an absent part.
func (writer *frameWriter) writeOptionalBytes(value []byte) {
	writer.writeCount(len(value))
	writer.writeBytes(value)
}

func (writer *frameWriter) writeRange(span chain.Range) {
	writer.writeVarint(uint64(span.First))
	writer.writeVarint(span.Count())
}

func (writer *frameWriter) writeByte(value byte) {
	if writer.size++; !writer.isCounting {
		writer.encoded = append(writer.encoded, value)
	}
}

func (writer *frameWriter) writeBytes(value []byte) {
	if writer.size += len(value); !writer.isCounting {
		writer.encoded = append(writer.encoded, value...)
	}
}

func (writer *frameWriter) writeFixed(value uint64) {
	if writer.size += 8; !writer.isCounting {
		writer.encoded = binary.BigEndian.AppendUint64(writer.encoded, value)
	}
}

func (writer *frameWriter) writeVarint(value uint64) {
	if writer.size += getVarintSize(value); !writer.isCounting {
		writer.encoded = binary.AppendUvarint(writer.encoded, value)
	}
}

func getVarintSize(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }
