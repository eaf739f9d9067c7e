package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"treecast/internal/format/clock"
	"treecast/internal/format/extension"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// maxPosition keeps arithmetic on a neighbor's positions from overflowing.
const maxPosition = 1 << 62

var errTruncated = errors.New("truncated")

// ParseFrame is the inverse of AppendFrame, and accepts no other encoding of a
// frame. It verifies the signature of every body, and copies what it keeps. For a critical
// extension field, its error wraps extension.ErrUpgradeRequired.
func ParseFrame(network keys.NetworkID, encoded []byte) (*Frame, error) {
	frame, err := ParseUnverifiedFrame(network, encoded)
	if err != nil {
		return nil, err
	}
	if err := message.Verify(frame.Bodies...); err != nil {
		return nil, fmt.Errorf("malformed frame: %w", err)
	}
	return frame, nil
}

// ParseUnverifiedFrame is ParseFrame for a caller that passes the bodies of several
// frames to message.Verify together.
func ParseUnverifiedFrame(network keys.NetworkID, encoded []byte) (*Frame, error) {
	if len(encoded) > MaxFrameSize {
		return nil, fmt.Errorf("frame has %d bytes; the limit is %d", len(encoded), MaxFrameSize)
	}
	reader := frameReader{remaining: encoded}
	frame := reader.readFrame(network)
	if reader.err == nil && len(reader.remaining) > 0 {
		reader.err = fmt.Errorf("%d trailing bytes", len(reader.remaining))
	}
	if reader.err != nil {
		return nil, fmt.Errorf("malformed frame: %w", reader.err)
	}
	return frame, nil
}

// frameReader keeps its first error, and reads zeros from then on.
type frameReader struct {
	remaining []byte
	err       error
}

func (reader *frameReader) readFrame(network keys.NetworkID) *Frame {
	frame := &Frame{}
	parts := reader.readVarint("parts", allParts)
	if parts&hasHello != 0 {
		frame.Hello = &Hello{Salt: message.Salt(reader.readFixed()), CompleteUntil: reader.readTime(), IsQuiet: reader.readByte("quiet flag", 1) == 1}
	}
	if parts&hasRange != 0 {
		frame.Range = &Range{First: reader.readPositions(), MissedUntil: reader.readTime()}
	}
	if parts&hasStatus != 0 {
		frame.Status = &Status{
			Settled:        reader.readPositions(),
			AnnouncedUntil: reader.readTime(),
			HopSuccess:     reader.readByte("hop success", math.MaxUint8),
			IsCaughtUp:     reader.readByte("caught-up flag", 1) == 1,
			RosterSerial:   reader.readRosterSerial(),
		}
	}
	shortIDLimit := uint64(MaxAnnouncedCount)
	var previous *Run
	var last Run
	frame.Runs = readList(reader, parts&hasRuns, "run count", MaxAnnouncedCount, func() Run {
		run := reader.readRunStart(previous)
		if count := reader.readVarint("short ID count", shortIDLimit); count > 0 {
			shortIDLimit -= count
			run.ShortIDs = make([]message.ShortID, count)
		}
		for index := range run.ShortIDs {
			run.ShortIDs[index] = message.ShortID(reader.readFixed())
		}
		last, previous = run, &last
		return run
	})
	frame.Requests = readList(reader, parts&hasRequests, "request count", MaxRequestCount, func() Request {
		flags := reader.readByte("request flags", 2*byte(StreamCount)-1)
		return Request{Stream: Stream(flags >> 1), IsTokenRequired: flags&1 == 1, Position: reader.readPosition()}
	})
	frame.Bodies = readList(reader, parts&hasBodies, "body count", MaxRequestCount, func() *message.Message {
		return reader.readBody(network)
	})
	frame.Queries = readList(reader, parts&hasQueries, "query count", MaxQueryCount, reader.readFingerprint)
	frame.Answers = readList(reader, parts&hasAnswers, "answer count", MaxQueryCount, func() Answer {
		return Answer{Presence: Presence(reader.readByte("presence", byte(PresenceLogged))), Position: reader.readPosition()}
	})
	if parts&hasBitmap != 0 {
		frame.Bitmap = bytes.Clone(reader.readBytes(reader.readCount("bitmap size", MaxBitmapSize)))
	}
	if parts&hasRosterOffer != 0 {
		frame.RosterOffer = &RosterOffer{Serial: reader.readRosterSerial(), Certificate: reader.readSizedBytes("certificate size", MaxCertificateSize)}
	}
	if parts&hasRosterRequest != 0 {
		frame.RosterRequest = &RosterRequest{Serial: reader.readRosterSerial(), BaseSerial: reader.readRosterSerial(), First: reader.readMemberIndex()}
	}
	if parts&hasRosterChunk != 0 {
		frame.RosterChunk = &RosterChunk{Serial: reader.readRosterSerial(), Chunk: roster.Chunk{
			First: reader.readMemberIndex(), End: reader.readMemberIndex(), Records: reader.readSizedBytes("chunk size", roster.MaxChunkSize),
		}}
	}
	if parts&hasDeclinedEnd != 0 {
		if frame.DeclinedEnd = reader.readPosition(); frame.DeclinedEnd == 0 && reader.err == nil {
			reader.err = errors.New("declined end is 0; expected the part to be absent")
		}
	}
	if parts&hasListingRequest != 0 {
		frame.ListingRequest = &ListingRequest{From: reader.readTime(), First: reader.readPosition()}
	}
	if parts&hasListing != 0 {
		frame.Listing = reader.readListing()
	}
	reader.readCatchUpParts(frame, parts)
	if parts&hasFields != 0 {
		if err := frame.setFields(reader.readFields()); err != nil {
			reader.fail(err)
		}
	}
	return frame
}

func (reader *frameReader) readFingerprint() message.Fingerprint {
	return message.Fingerprint{Hour: reader.readHour(), High: reader.readFixed(), Low: reader.readFixed()}
}

func (reader *frameReader) readCatchUpParts(frame *Frame, parts uint64) {
	frame.AncestorQueries = readList(reader, parts&hasAncestorQueries, "ancestor query count", MaxQueryCount,
		reader.readFingerprint)
	frame.Ancestors = readList(reader, parts&hasAncestors, "ancestor count", MaxAncestorCount, func() LogEntry {
		position := reader.readPosition()
		return LogEntry{position, message.Key{Hour: reader.readHour(), Short: message.ShortID(reader.readFixed())}}
	})
	if parts&hasHistoryEnd != 0 {
		if frame.HistoryEnd = reader.readPosition(); frame.HistoryEnd == 0 {
			reader.fail(errors.New("history end is 0 in a part that is marked present"))
		}
	}
}

func (reader *frameReader) readFields() []extension.Field {
	fields, err := extension.Parse(reader.readBytes(reader.readCount("size of the extension fields", extension.MaxSize)))
	if err == nil {
		err = extension.CheckSkippable(fields)
	}
	if err != nil {
		reader.fail(err)
	}
	return fields
}

func (reader *frameReader) readListing() *Listing {
	listing := &Listing{First: reader.readVarint("position", maxPosition-MaxListingCount)}
	var hour message.Hour
	for range reader.readVarint("listed key count", MaxListingCount) {
		hour ^= reader.readHour()
		listing.Keys = append(listing.Keys, message.Key{Hour: hour, Short: message.ShortID(reader.readFixed())})
	}
	return listing
}

// readRunStart reads a run up to its count. previous is nil for the first run.
func (reader *frameReader) readRunStart(previous *Run) Run {
	form := reader.readVarint("run form", uint64(StreamCount)+maxPosition)
	if form >= uint64(StreamCount) {
		if previous == nil {
			reader.fail(errors.New("the first run continues no other"))
			return Run{}
		}
		first := reader.checkLimit("position", previous.getEnd()+form-uint64(StreamCount), maxPosition)
		return Run{Stream: previous.Stream, First: first, Hour: previous.Hour}
	}
	run := Run{Stream: Stream(form), First: reader.readPosition(), Hour: reader.readHour()}
	if previous.isContinuedBy(&run) {
		reader.fail(errors.New("a run that continues the previous one is not encoded by its distance"))
	}
	return run
}

func (reader *frameReader) readRosterSerial() uint64 {
	return reader.readVarint("roster serial", math.MaxUint64)
}

func (reader *frameReader) readMemberIndex() roster.Index {
	return roster.Index(reader.readVarint("member index", roster.MaxMemberCount))
}

// readSizedBytes reads a size and copies that many bytes. It returns nil for none.
func (reader *frameReader) readSizedBytes(name string, maxSize uint64) []byte {
	return append([]byte(nil), reader.readBytes(int(reader.readVarint(name, maxSize)))...)
}

func readList[Item any](reader *frameReader, partBit uint64, name string, maxCount uint64, readItem func() Item) []Item {
	if partBit == 0 {
		return nil
	}
	items := make([]Item, reader.readCount(name, maxCount))
	for index := range items {
		items[index] = readItem()
	}
	return items
}

// readCount reads the length of a part that is marked present.
func (reader *frameReader) readCount(name string, maxCount uint64) int {
	count := reader.readVarint(name, maxCount)
	if count == 0 {
		reader.fail(fmt.Errorf("%s is 0 in a part that is marked present", name))
	}
	return int(count)
}

// readBody leaves the signature to ParseFrame, which verifies all of them in one batch.
func (reader *frameReader) readBody(network keys.NetworkID) *message.Message {
	encoded := reader.readBytes(int(reader.readVarint("body size", uint64(message.MaxEncodedSize))))
	if len(encoded) == 0 {
		return nil
	}
	body, err := message.ParseTrusted(network, bytes.Clone(encoded))
	if err != nil {
		reader.fail(err)
	}
	return body
}

func (reader *frameReader) readPositions() (positions [StreamCount]uint64) {
	for stream := range positions {
		positions[stream] = reader.readPosition()
	}
	return positions
}

func (reader *frameReader) readPosition() uint64 { return reader.readVarint("position", maxPosition) }

func (reader *frameReader) readHour() message.Hour {
	return message.Hour(reader.readVarint("hour", math.MaxUint32))
}

func (reader *frameReader) readTime() clock.Network {
	return clock.Network(reader.checkLimit("time", reader.readFixed(), math.MaxInt64))
}

func (reader *frameReader) readByte(name string, maxValue byte) byte {
	if encoded := reader.readBytes(1); encoded != nil {
		return byte(reader.checkLimit(name, uint64(encoded[0]), uint64(maxValue)))
	}
	return 0
}

func (reader *frameReader) readFixed() uint64 {
	if encoded := reader.readBytes(8); encoded != nil {
		return binary.BigEndian.Uint64(encoded)
	}
	return 0
}

func (reader *frameReader) readVarint(name string, maxValue uint64) uint64 {
	value, size := binary.Uvarint(reader.remaining)
	if size != getVarintSize(value) {
		reader.fail(fmt.Errorf("%s is not a minimal varint", name))
		return 0
	}
	reader.remaining = reader.remaining[size:]
	return reader.checkLimit(name, value, maxValue)
}

func (reader *frameReader) readBytes(size int) []byte {
	if len(reader.remaining) < size {
		reader.fail(errTruncated)
		return nil
	}
	value := reader.remaining[:size]
	reader.remaining = reader.remaining[size:]
	return value
}

func (reader *frameReader) checkLimit(name string, value, maxValue uint64) uint64 {
	if value > maxValue {
		reader.fail(fmt.Errorf("%s is %d; the limit is %d", name, value, maxValue))
		return 0
	}
	return value
}

func (reader *frameReader) fail(err error) {
	if reader.err == nil {
		reader.err = err
	}
	reader.remaining = nil
}
