package wire

import (
	"encoding/binary"
	"math/bits"

	"treecast/internal/format/extension"
	"treecast/internal/format/message"
)

// A frame starts with a varint that has one bit for each part that is present.
const (
	hasHello = 1 << iota
	hasRange
	hasStatus
	hasRuns
	hasRequests
	hasBodies
	hasQueries
	hasAnswers
	hasBitmap
	hasRosterOffer
	hasRosterRequest
	hasRosterChunk
	hasDeclinedEnd
	hasListingRequest
	hasListing
	hasAncestorQueries
	hasAncestors
	hasHistoryEnd
	hasFields
	allParts = 1<<iota - 1
)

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

func (writer *frameWriter) writeFrame(frame *Frame) {
	fields := extension.Append(nil, frame.listFields())
	var parts uint64
	for bit, isPresent := range [...]bool{
		frame.Hello != nil, frame.Range != nil, frame.Status != nil, len(frame.Runs) > 0,
		len(frame.Requests) > 0, len(frame.Bodies) > 0, len(frame.Queries) > 0, len(frame.Answers) > 0,
		len(frame.Bitmap) > 0, frame.RosterOffer != nil, frame.RosterRequest != nil, frame.RosterChunk != nil,
		frame.DeclinedEnd > 0, frame.ListingRequest != nil, frame.Listing != nil,
		len(frame.AncestorQueries) > 0, len(frame.Ancestors) > 0, frame.HistoryEnd != 0,
		len(fields) > 0,
	} {
		if isPresent {
			parts |= 1 << bit
		}
	}
	writer.writeVarint(parts)
	if hello := frame.Hello; hello != nil {
		writer.writeFixed(uint64(hello.Salt))
		writer.writeFixed(uint64(hello.CompleteUntil))
		writer.writeBool(hello.IsQuiet)
	}
	if streamRange := frame.Range; streamRange != nil {
		writer.writePositions(streamRange.First)
		writer.writeFixed(uint64(streamRange.MissedUntil))
	}
	if status := frame.Status; status != nil {
		writer.writePositions(status.Settled)
		writer.writeFixed(uint64(status.AnnouncedUntil))
		writer.writeByte(status.HopSuccess)
		writer.writeBool(status.IsCaughtUp)
		writer.writeVarint(status.RosterSerial)
	}
	writer.writeCount(len(frame.Runs))
	var previous *Run
	for index := range frame.Runs {
		run := &frame.Runs[index]
		if previous.isContinuedBy(run) {
			writer.writeVarint(uint64(StreamCount) + run.First - previous.getEnd())
		} else {
			writer.writeVarint(uint64(run.Stream))
			writer.writeVarint(run.First)
			writer.writeVarint(uint64(run.Hour))
		}
		previous = run
		writer.writeVarint(uint64(len(run.ShortIDs)))
		for _, short := range run.ShortIDs {
			writer.writeFixed(uint64(short))
		}
	}
	writer.writeCount(len(frame.Requests))
	for _, request := range frame.Requests {
		writer.writeByte(request.packFlags())
		writer.writeVarint(request.Position)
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
	writer.writeFingerprints(frame.Queries)
	writer.writeCount(len(frame.Answers))
	for _, answer := range frame.Answers {
		writer.writeByte(byte(answer.Presence))
		writer.writeVarint(answer.Position)
	}
	writer.writeCount(len(frame.Bitmap))
	writer.writeBytes(frame.Bitmap)
	writer.writeRosterParts(frame)
	if frame.DeclinedEnd > 0 {
		writer.writeVarint(frame.DeclinedEnd)
	}
	writer.writeListingParts(frame)
	writer.writeCatchUpParts(frame)
	writer.writeCount(len(fields))
	writer.writeBytes(fields)
}

func (writer *frameWriter) writeFingerprints(fingerprints []message.Fingerprint) {
	writer.writeCount(len(fingerprints))
	for _, fingerprint := range fingerprints {
		writer.writeVarint(uint64(fingerprint.Hour))
		writer.writeFixed(fingerprint.High)
		writer.writeFixed(fingerprint.Low)
	}
}

func (writer *frameWriter) writeCatchUpParts(frame *Frame) {
	writer.writeFingerprints(frame.AncestorQueries)
	writer.writeCount(len(frame.Ancestors))
	for _, entry := range frame.Ancestors {
		writer.writeVarint(entry.Position)
		writer.writeVarint(uint64(entry.Key.Hour))
		writer.writeFixed(uint64(entry.Key.Short))
	}
	if frame.HistoryEnd != 0 {
		writer.writeVarint(frame.HistoryEnd)
	}
}

func (writer *frameWriter) writeListingParts(frame *Frame) {
	if request := frame.ListingRequest; request != nil {
		writer.writeFixed(uint64(request.From))
		writer.writeVarint(request.First)
	}
	if listing := frame.Listing; listing != nil {
		writer.writeVarint(listing.First)
		writer.writeVarint(uint64(len(listing.Keys)))
		var previous message.Hour
		for _, key := range listing.Keys {
			writer.writeVarint(uint64(key.Hour ^ previous))
			writer.writeFixed(uint64(key.Short))
			previous = key.Hour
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

func (writer *frameWriter) writePositions(positions [StreamCount]uint64) {
	for _, position := range positions {
		writer.writeVarint(position)
	}
}

func (writer *frameWriter) writeBool(value bool) {
	if value {
		writer.writeByte(1)
	} else {
		writer.writeByte(0)
	}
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

func (request Request) packFlags() byte {
	if request.IsTokenRequired {
		return byte(request.Stream)<<1 | 1
	}
	return byte(request.Stream) << 1
}

func getVarintSize(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }
