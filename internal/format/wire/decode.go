package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
	"treecast/internal/format/extension"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

var errTruncated = errors.New("truncated")

// ParseFrame is the inverse of AppendFrame, and accepts no other encoding of a
// frame. It verifies the signature of every body, and copies what it keeps. For a critical
// extension field, its error wraps extension.ErrUpgradeRequired.
func ParseFrame(network keys.NetworkID, encoded []byte) (*Frame, error) {
	frame, err := ParseUnverifiedFrame(network, encoded)
	if err != nil {
		return nil, err
	}
	if err := message.Verify(frame.ListBodies()...); err != nil {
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
	parts := reader.readVarint("parts", allParts)
	frame := &Frame{IsHistory: parts&isHistory != 0}
	if parts&hasHello != 0 {
		frame.Hello = &Hello{Salt: message.Salt(reader.readFixed())}
	}
	if parts&hasStatus != 0 {
		frame.Status = &Status{
			SettledCount: reader.readVarint("settled count", math.MaxInt64),
			Epoch:        chain.EpochID(reader.readVarint("epoch", math.MaxUint64)),
			Height:       reader.readHeight(),
			Held:         [...]chain.Range{reader.readRange(), reader.readRange()},
			HopSuccess:   reader.readByte(),
			UplinkLoad:   reader.readByte(),
			RosterSerial: reader.readRosterSerial(),
			PushLimit:    reader.readVarint("push limit", math.MaxInt64),
		}
	}
	if parts&hasRoutes != 0 {
		frame.Routes = reader.readRoutes()
	}
	var hour message.Hour
	frame.Offers = readList(reader, parts&hasOffers, "offer count", OfferWindow, func() Offer {
		packed := reader.readVarint("packed hour", math.MaxUint32<<2|3)
		hour ^= message.Hour(packed >> 2)
		return Offer{Hour: hour, HasToken: packed&1 != 0, IsPushed: packed&2 != 0, Short: message.ShortID(reader.readFixed())}
	})
	frame.Requests = readList(reader, parts&hasRequests, "request count", 2*MaxRequestCount, reader.readRequest)
	frame.Bodies = readList(reader, parts&hasBodies, "body count", MaxRequestCount, func() *message.Message {
		return reader.readBody(network)
	})
	reader.readChainParts(frame, parts)
	frame.Bitmap = reader.readOptionalBytes(parts&hasBitmap, "bitmap size", MaxBitmapSize)
	reader.readRosterParts(frame, parts)
	if parts&hasFields != 0 {
		frame.UnknownFields = reader.readFields()
	}
	if fields := frame.UnknownFields; len(fields) > 0 && fields[0].Tag == rivalTag {
		frame.Rival, frame.UnknownFields = reader.parseSignedHeader(fields[0].Value), append([]extension.Field(nil), fields[1:]...)
	}
	frame.Pushes = readList(reader, parts&hasPushes, "push count", MaxPushCount, func() Push { return reader.readPush(network) })
	if parts&hasLoss != 0 {
		frame.Loss = reader.parseSignedHeader(reader.readBytes(binary.Size(chain.SignedHeader{})))
	}
	frame.Addresses = reader.readOptionalBytes(parts&hasAddresses, "address list size", roster.MaxAddressListSize)
	frame.Notices = reader.readOptionalBytes(parts&hasNotices, "notice list size", roster.MaxNoticeListSize)
	return frame
}

func (reader *frameReader) parseSignedHeader(encoded []byte) *chain.SignedHeader {
	signed := &chain.SignedHeader{}
	if !codec.Decode(encoded, signed) || !bytes.Equal(encoded, codec.Append(nil, signed)) {
		reader.fail(errors.New("the header of a loss is not canonical"))
	}
	return signed
}

func (reader *frameReader) readRoutes() *Routes {
	routes := &Routes{Subscriptions: StripeSet(reader.readVarint("subscriptions", math.MaxUint64))}
	packed := reader.readVarint("stripe count code", roster.MaxStripeCount<<1|1)
	if routes.DefersOffers = packed&1 == 1; packed>>1 > 0 {
		routes.Stripes = make([]Route, packed>>1)
	}
	for index := range routes.Stripes {
		routes.Stripes[index] = Route{Weight: reader.readByte(), Departure: Delay(reader.readByte())}
	}
	return routes
}

func (reader *frameReader) readPush(network keys.NetworkID) Push {
	pushed := Push{Round: reader.readVarint("round", math.MaxInt64), Body: reader.readBody(network)}
	if pushed.Body == nil {
		reader.fail(errors.New("a push has no body"))
	}
	return pushed
}

func (reader *frameReader) readRequest() Request {
	packed := reader.readVarint("request", math.MaxInt64)
	if packed&1 == 0 {
		return Request{OfferNumber: packed >> 1}
	}
	hour := message.Hour(reader.checkLimit("hour", packed>>2, math.MaxUint32))
	request := Request{Fingerprint: message.Fingerprint{Hour: hour, High: reader.readFixed(), Low: reader.readFixed()}, IsHistory: packed&2 != 0}
	if request.IsForOffer() {
		reader.fail(errors.New("a request has the zero fingerprint"))
	}
	return request
}

func (reader *frameReader) readChainParts(frame *Frame, parts uint64) {
	if parts&hasHeadRequest != 0 {
		frame.HeadRequest = new(reader.readHeight())
	}
	if parts&hasHeads != 0 {
		frame.Heads = reader.readCheckpointReply()
	}
	if parts&hasListRequest != 0 {
		frame.ListRequest = new(reader.readRange())
	}
	if parts&hasLists != 0 {
		frame.Lists = reader.readCheckpointReply()
	}
	frame.Epoch = reader.readOptionalBytes(parts&hasEpoch, "epoch size", chain.MaxEpochSize)
	frame.DirectoryMessage = reader.readOptionalBytes(parts&hasDirectoryMessage, "directory message size", MaxDirectoryMessageSize)
}

func (reader *frameReader) readCheckpointReply() *CheckpointReply {
	reply := &CheckpointReply{}
	for range reader.readVarint("checkpoint count", MaxCheckpointCount) {
		checkpoint, err := chain.ParseCheckpoint(reader.readBytes(reader.readCount("checkpoint size", chain.MaxCheckpointSize)))
		if err != nil {
			reader.fail(err)
			return nil
		}
		reply.Checkpoints = append(reply.Checkpoints, checkpoint)
	}
	return reply
}

func (reader *frameReader) readRosterParts(frame *Frame, parts uint64) {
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

func (reader *frameReader) readOptionalBytes(partBit uint64, name string, maxSize uint64) []byte {
	if partBit == 0 {
		return nil
	}
	return bytes.Clone(reader.readBytes(reader.readCount(name, maxSize)))
}

func (reader *frameReader) readRange() chain.Range {
	first := reader.readVarint("position", chain.MaxPosition)
	count := reader.readVarint("position count", chain.MaxPosition-first)
	return chain.Range{First: chain.Position(first), End: chain.Position(first + count)}
}

func (reader *frameReader) readHeight() chain.Height {
	return chain.Height(reader.readVarint("height", chain.MaxPosition))
}

func (reader *frameReader) readByte() byte {
	if encoded := reader.readBytes(1); encoded != nil {
		return encoded[0]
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
