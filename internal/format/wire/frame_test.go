package wire_test

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"treecast/internal/format/chain"
	"treecast/internal/format/extension"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/propertytest"
)

var network = keys.NetworkID{1}

// newFullFrame returns a frame with every part and the largest values.
func newFullFrame(payloadSize int) *wire.Frame {
	channel, span := messagetest.NewChannel(network, "a"), chain.Range{First: chain.MaxPosition / 2, End: chain.MaxPosition}
	channel.Sign(1, "first")
	reply := &wire.CheckpointReply{Checkpoints: []*chain.Checkpoint{chain.NewCheckpoint(chain.Header{}, []chain.Listing{{Hour: 1}}, nil)}}
	return &wire.Frame{
		Hello: &wire.Hello{Salt: math.MaxUint64},
		Status: &wire.Status{
			SettledCount: math.MaxInt64, Epoch: math.MaxUint32, Height: chain.MaxPosition, Held: [...]chain.Range{span, span}, HopSuccess: 255, RosterSerial: math.MaxUint64,
			PushLimit: math.MaxInt64,
		},
		Offers:      []wire.Offer{{Short: math.MaxUint64, Hour: math.MaxUint32, HasToken: true}, {IsPushed: true}},
		Requests:    []wire.Request{{Fingerprint: message.Fingerprint{Hour: math.MaxUint32, High: 1, Low: 2}, IsHistory: true}},
		IsHistory:   true,
		Addresses:   []byte("addresses"),
		Notices:     []byte("notices"),
		Bodies:      []*message.Message{channel.Sign(1, strings.Repeat("x", payloadSize))},
		Pushes:      []wire.Push{{Body: channel.Sign(1, strings.Repeat("y", payloadSize)).WithToken(message.Token{}), Round: math.MaxInt64}},
		Routes:      &wire.Routes{Subscriptions: math.MaxUint64, DefersOffers: true, Stripes: slices.Repeat([]wire.Route{{Weight: 255, Departure: 1}}, roster.MaxStripeCount)},
		HeadRequest: new(chain.Height(chain.MaxPosition)), Heads: reply, ListRequest: &span, Lists: reply,
		Epoch: []byte{1}, DirectoryMessage: []byte{2}, Bitmap: []byte{3}, Loss: new(reply.Checkpoints[0].GetSignedHeader()),
		UnknownFields: []extension.Field{{Tag: 1}, {Tag: extension.Critical - 1, Value: []byte("value")}},
	}
}

func TestFramesRoundTrip(t *testing.T) {
	full := newFullFrame(10)
	replies := rapid.SampledFrom([]*wire.CheckpointReply{nil, {}, full.Heads})
	propertytest.Check(t, func(t *rapid.T) {
		frame := &wire.Frame{
			Hello:            rapid.SampledFrom([]*wire.Hello{nil, {}, full.Hello}).Draw(t, "hello"),
			Status:           rapid.SampledFrom([]*wire.Status{nil, {}, full.Status}).Draw(t, "status"),
			Routes:           rapid.SampledFrom([]*wire.Routes{nil, {}, full.Routes}).Draw(t, "routes"),
			Offers:           drawList(t, "offers", rapid.Make[wire.Offer]()),
			Requests:         drawList(t, "requests", rapid.SampledFrom([]wire.Request{{}, {OfferNumber: 1 << 60}, full.Requests[0]})),
			Bodies:           drawList(t, "bodies", rapid.SampledFrom([]*message.Message{nil, full.Bodies[0]})),
			Pushes:           drawList(t, "pushes", rapid.SampledFrom([]wire.Push{{Body: full.Bodies[0]}, full.Pushes[0]})),
			HeadRequest:      rapid.SampledFrom([]*chain.Height{nil, new(chain.Height), full.HeadRequest}).Draw(t, "headRequest"),
			Heads:            replies.Draw(t, "heads"),
			ListRequest:      rapid.SampledFrom([]*chain.Range{nil, {}, full.ListRequest}).Draw(t, "listRequest"),
			Lists:            replies.Draw(t, "lists"),
			Epoch:            drawList(t, "epoch", rapid.Byte()),
			Loss:             rapid.SampledFrom([]*chain.SignedHeader{nil, {}, full.Loss}).Draw(t, "loss"),
			Rival:            rapid.SampledFrom([]*chain.SignedHeader{nil, {}, full.Loss}).Draw(t, "rival"),
			DirectoryMessage: drawList(t, "directoryMessage", rapid.Byte()),
			Bitmap:           drawList(t, "bitmap", rapid.Byte()),
			UnknownFields:    rapid.SampledFrom([][]extension.Field{nil, full.UnknownFields}).Draw(t, "fields"),
		}
		encoded := wire.AppendFrame(nil, frame)
		parsed, err := wire.ParseFrame(network, encoded)
		clear(encoded) // the frame must not refer to its input
		if err != nil || !reflect.DeepEqual(parsed, frame) || frame.Size() != len(encoded) {
			t.Fatalf("%+v of size %d has %d bytes and parses as %+v, %v", frame, frame.Size(), len(encoded), parsed, err)
		}
	})
}

// drawList returns nil for an empty list, as ParseFrame does.
func drawList[Item any](t *rapid.T, name string, item *rapid.Generator[Item]) []Item {
	return append([]Item(nil), rapid.SliceOfN(item, 0, 4).Draw(t, name)...)
}

// Gossip limits the counts in a frame and never its size. Checkpoints and directory messages have frames of their own.
func TestLargestFrameWithinTheCountLimitsParses(t *testing.T) {
	frame := newFullFrame(message.MaxPayloadSize)
	frame.Offers = slices.Repeat(frame.Offers, wire.OfferWindow/2)
	frame.Requests, frame.Bodies = slices.Repeat(frame.Requests, 2*wire.MaxRequestCount), slices.Repeat([]*message.Message{frame.Bodies[0].WithToken(message.Token{})}, wire.MaxRequestCount)
	frame.Pushes = slices.Repeat(frame.Pushes, wire.MaxPushCount)
	frame.Epoch = make([]byte, chain.MaxEpochSize)
	frame.UnknownFields = []extension.Field{{Tag: 1, Value: make([]byte, extension.MaxSize-4)}}
	frame.Bitmap = make([]byte, wire.MaxBitmapSize)
	frame.RosterOffer, frame.RosterRequest = &wire.RosterOffer{Certificate: make([]byte, wire.MaxCertificateSize)}, &wire.RosterRequest{}
	frame.RosterChunk = &wire.RosterChunk{Chunk: roster.Chunk{Records: make([]byte, roster.MaxChunkSize)}}
	if _, err := wire.ParseFrame(network, wire.AppendFrame(nil, frame)); err != nil {
		t.Error(err)
	}
}

func TestParseFrameNamesWhatIsMalformed(t *testing.T) {
	encode := func(frame wire.Frame) []byte { return wire.AppendFrame(nil, &frame) }
	request, forged := encode(wire.Frame{Requests: []wire.Request{{}}}), encode(wire.Frame{Bodies: newFullFrame(1).Bodies})
	forged[len(forged)-1] ^= 1
	for expected, encoded := range map[string][]byte{
		"truncated":            encode(wire.Frame{Hello: &wire.Hello{}})[:5],
		"bitmap size is":       encode(wire.Frame{Bitmap: make([]byte, wire.MaxBitmapSize+1)}),
		"parts is":             {0x80, 0x80, 0x80, 0x40},
		"upgrade required":     encode(wire.Frame{UnknownFields: []extension.Field{{Tag: extension.Critical}}}),
		"out of order":         encode(wire.Frame{UnknownFields: []extension.Field{{Tag: 2}, {Tag: 1}}}),
		"trailing":             append(encode(wire.Frame{}), 0),
		"the limit":            make([]byte, wire.MaxFrameSize+1),
		"minimal varint":       append(bytes.Clone(request[:len(request)-1]), 0x80, 0),
		"marked present":       append(bytes.Clone(request[:len(request)-2]), 0),
		"signature":            forged,
		"height is":            encode(wire.Frame{HeadRequest: new(chain.Height(chain.MaxPosition + 1))}),
		"position count is":    encode(wire.Frame{ListRequest: &chain.Range{First: 1, End: chain.MaxPosition + 1}}),
		"zero fingerprint":     append(append(bytes.Clone(request[:len(request)-1]), 1), make([]byte, 16)...),
		"above its replicated": encode(wire.Frame{Heads: &wire.CheckpointReply{Checkpoints: []*chain.Checkpoint{chain.NewCheckpoint(chain.Header{Height: 33}, nil, nil)}}}),
		"offer count is":       encode(wire.Frame{Offers: make([]wire.Offer, wire.OfferWindow+1)}),
		"request count is":     encode(wire.Frame{Requests: make([]wire.Request, 2*wire.MaxRequestCount+1)}),
		"body count is":        encode(wire.Frame{Bodies: make([]*message.Message, wire.MaxRequestCount+1)}),
	} {
		if _, err := wire.ParseFrame(network, encoded); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseFrame returned %v; expected an error with %q", err, expected)
		}
	}
}

func TestParseFrameVerifiesPushes(t *testing.T) {
	body := newFullFrame(1).Bodies[0]
	encoded := wire.AppendFrame(nil, &wire.Frame{Pushes: []wire.Push{{Body: body}}})
	encoded[bytes.Index(encoded, body.Bytes())+len(body.Bytes())-1] ^= 1
	if _, err := wire.ParseFrame(network, encoded); err == nil {
		t.Error("accepted a push with an invalid signature")
	}
}

func TestParseFrameRejectsEveryTruncation(t *testing.T) {
	encoded := wire.AppendFrame(nil, newFullFrame(1))
	for size := range len(encoded) {
		if _, err := wire.ParseFrame(network, encoded[:size]); err == nil {
			t.Errorf("accepted the first %d of %d bytes", size, len(encoded))
		}
	}
}

func FuzzParseFrame(f *testing.F) {
	frame := newFullFrame(1)
	f.Add(wire.AppendFrame(nil, frame))
	frame.Bodies = []*message.Message{nil}
	f.Add(wire.AppendFrame(nil, frame))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if frame, err := wire.ParseFrame(network, encoded); err == nil && (!bytes.Equal(wire.AppendFrame(nil, frame), encoded) || frame.Size() != len(encoded)) {
			t.Errorf("%x encodes as %x, of size %d", encoded, wire.AppendFrame(nil, frame), frame.Size())
		}
	})
}
