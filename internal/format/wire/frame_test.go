package wire_test

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"treecast/internal/format/extension"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/propertytest"
)

const maxPosition = 1 << 62

var network = keys.NetworkID{1}

// newFullFrame returns a frame with every part and the largest values.
func newFullFrame(payloadSize int) *wire.Frame {
	channel, positions := messagetest.NewChannel(network, "a"), [wire.StreamCount]uint64{maxPosition, maxPosition, maxPosition}
	channel.Sign(1, "first")
	return &wire.Frame{
		Hello:       &wire.Hello{Salt: math.MaxUint64, CompleteUntil: math.MaxInt64, IsQuiet: true},
		Range:       &wire.Range{First: positions, MissedUntil: math.MaxInt64},
		Status:      &wire.Status{Settled: positions, AnnouncedUntil: math.MaxInt64, HopSuccess: 255, IsCaughtUp: true, RosterSerial: maxPosition},
		Runs:        []wire.Run{{Stream: wire.StreamHistory, First: maxPosition, Hour: math.MaxUint32, ShortIDs: []message.ShortID{math.MaxUint64}}},
		Requests:    []wire.Request{{Stream: wire.StreamOrphan, IsTokenRequired: true, Position: maxPosition}},
		Bodies:      []*message.Message{channel.Sign(1, strings.Repeat("x", payloadSize))},
		Queries:     []message.Fingerprint{{Hour: math.MaxUint32, High: 1, Low: 2}},
		Answers:     []wire.Answer{{Presence: wire.PresenceLogged, Position: maxPosition}},
		DeclinedEnd: maxPosition,

		Bitmap:         []byte{1},
		UnknownFields:  []extension.Field{{Tag: 1}, {Tag: extension.Critical - 1, Value: []byte("value")}},
		ListingRequest: &wire.ListingRequest{From: math.MaxInt64, First: maxPosition, IsForRemoved: true},
		Listing: &wire.Listing{
			First: maxPosition - wire.MaxListingCount, Keys: []message.Key{{Hour: math.MaxUint32, Short: 1}, {}},
			Removal: &wire.RemovalReport{End: maxPosition, RemovedUntil: math.MaxInt64, UnlistedUntil: 1, IsUndecided: true},
		},

		AncestorQueries: []message.Fingerprint{{Hour: math.MaxUint32, High: 3, Low: 4}},
		Ancestors:       []wire.LogEntry{{Position: maxPosition, Key: message.Key{Hour: math.MaxUint32, Short: 5}}},
		HistoryEnd:      maxPosition,
		ChannelQuery:    &message.Fingerprint{Hour: math.MaxUint32, High: 6, Low: 7},
		ChannelPage:     &wire.ChannelPage{EntryCount: wire.MaxAncestorCount, Next: message.Fingerprint{Hour: 1, High: 8, Low: 9}},
	}
}

func TestFramesRoundTrip(t *testing.T) {
	full := newFullFrame(10)
	position, stream := rapid.Uint64Max(maxPosition), rapid.SampledFrom([]wire.Stream{wire.StreamLive, wire.StreamOrphan, wire.StreamHistory})
	propertytest.Check(t, func(t *rapid.T) {
		frame := &wire.Frame{
			Hello:  rapid.SampledFrom([]*wire.Hello{nil, {}, full.Hello}).Draw(t, "hello"),
			Range:  rapid.SampledFrom([]*wire.Range{nil, {}, full.Range}).Draw(t, "range"),
			Status: rapid.SampledFrom([]*wire.Status{nil, {}, full.Status}).Draw(t, "status"),
			Runs: drawList(t, "runs", rapid.Custom(func(t *rapid.T) wire.Run {
				return wire.Run{
					Stream: stream.Draw(t, "stream"), First: position.Draw(t, "first"), Hour: rapid.Make[message.Hour]().Draw(t, "hour"),
					ShortIDs: drawList(t, "shortIDs", rapid.Make[message.ShortID]()),
				}
			})),
			Requests: drawList(t, "requests", rapid.Custom(func(t *rapid.T) wire.Request {
				return wire.Request{Stream: stream.Draw(t, "stream"), Position: position.Draw(t, "position")}
			})),
			Bodies:      drawList(t, "bodies", rapid.SampledFrom([]*message.Message{nil, full.Bodies[0]})),
			Queries:     drawList(t, "queries", rapid.Make[message.Fingerprint]()),
			Answers:     drawList(t, "answers", rapid.SampledFrom([]wire.Answer{{}, {Presence: wire.PresenceRemoved}, full.Answers[0]})),
			DeclinedEnd: rapid.SampledFrom([]uint64{0, full.DeclinedEnd}).Draw(t, "declined end"),

			UnknownFields:  rapid.SampledFrom([][]extension.Field{nil, full.UnknownFields}).Draw(t, "fields"),
			Bitmap:         drawList(t, "bitmap", rapid.Byte()),
			ListingRequest: rapid.SampledFrom([]*wire.ListingRequest{nil, {}, full.ListingRequest}).Draw(t, "listingRequest"),
			Listing:        rapid.SampledFrom([]*wire.Listing{nil, full.Listing, {Keys: drawList(t, "keys", rapid.Make[message.Key]())}}).Draw(t, "listing"),

			AncestorQueries: drawList(t, "ancestorQueries", rapid.Make[message.Fingerprint]()),
			Ancestors:       drawList(t, "ancestors", rapid.SampledFrom([]wire.LogEntry{{}, full.Ancestors[0]})),
			ChannelQuery:    rapid.SampledFrom([]*message.Fingerprint{nil, full.ChannelQuery}).Draw(t, "channelQuery"),
			ChannelPage:     rapid.SampledFrom([]*wire.ChannelPage{nil, {}, full.ChannelPage}).Draw(t, "channelPage"),
			HistoryEnd:      position.Draw(t, "historyEnd"),
			Postponement: rapid.SampledFrom([]*wire.Postponement{
				nil, {}, {SkippedEnd: maxPosition, ToggledTags: slices.Repeat([]wire.TagPrefix{math.MaxUint64}, wire.MaxToggledTagCount)},
			}).Draw(t, "postponement"),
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

// Gossip limits the counts in a frame and never its size.
func TestLargestFrameWithinTheCountLimitsParses(t *testing.T) {
	frame := newFullFrame(message.MaxPayloadSize)
	frame.Runs = slices.Repeat(frame.Runs, wire.MaxAnnouncedCount)
	frame.Requests, frame.Bodies = slices.Repeat(frame.Requests, wire.MaxRequestCount), slices.Repeat(frame.Bodies, wire.MaxRequestCount)
	frame.Queries, frame.Answers = slices.Repeat(frame.Queries, wire.MaxQueryCount), slices.Repeat(frame.Answers, wire.MaxQueryCount)
	frame.AncestorQueries = slices.Repeat(frame.AncestorQueries, wire.MaxQueryCount)
	frame.Ancestors = slices.Repeat(frame.Ancestors, wire.MaxAncestorCount)
	frame.Listing.Keys = slices.Repeat(frame.Listing.Keys, wire.MaxListingCount/2)
	frame.ListingRequest.IsForRemoved, frame.Listing.Removal, frame.ChannelQuery, frame.ChannelPage = false, nil, nil, nil
	frame.UnknownFields = []extension.Field{{Value: make([]byte, extension.MaxSize-4)}}
	frame.Bitmap = make([]byte, wire.MaxBitmapSize)
	frame.RosterOffer, frame.RosterRequest = &wire.RosterOffer{Certificate: make([]byte, wire.MaxCertificateSize)}, &wire.RosterRequest{}
	frame.RosterChunk = &wire.RosterChunk{Chunk: roster.Chunk{Records: make([]byte, roster.MaxChunkSize)}}
	if _, err := wire.ParseFrame(network, wire.AppendFrame(nil, frame)); err != nil {
		t.Error(err)
	}
}

func TestParseFrameNamesWhatIsMalformed(t *testing.T) {
	encode := func(frame wire.Frame) []byte { return wire.AppendFrame(nil, &frame) }
	halfRun := wire.Run{ShortIDs: make([]message.ShortID, wire.MaxAnnouncedCount/2+1)}
	request, forged := encode(wire.Frame{Requests: []wire.Request{{}}}), encode(wire.Frame{Bodies: newFullFrame(1).Bodies})
	forged[len(forged)-1] ^= 1
	for expected, encoded := range map[string][]byte{
		"truncated":           encode(wire.Frame{Hello: &wire.Hello{}})[:5],
		"bitmap size is":      encode(wire.Frame{Bitmap: make([]byte, wire.MaxBitmapSize+1)}),
		"parts is":            {0x80, 0x80, 0x80, 0x40},
		"upgrade required":    encode(wire.Frame{UnknownFields: []extension.Field{{Tag: extension.Critical}}}),
		"out of order":        encode(wire.Frame{UnknownFields: []extension.Field{{Tag: 2}, {Tag: 1}}}),
		"postponement has":    encode(wire.Frame{Postponement: &wire.Postponement{ToggledTags: make([]wire.TagPrefix, wire.MaxToggledTagCount+1)}}),
		"lacks a listing":     encode(wire.Frame{UnknownFields: []extension.Field{{Tag: 0x0102}}}),
		"trailing":            append(encode(wire.Frame{}), 0),
		"the limit":           make([]byte, wire.MaxFrameSize+1),
		"minimal varint":      append(bytes.Clone(request[:len(request)-1]), 0x80, 0),
		"marked present":      append(bytes.Clone(request[:len(request)-3]), 0),
		"signature":           forged,
		"time is":             encode(wire.Frame{Hello: &wire.Hello{CompleteUntil: -1}}),
		"request flags is":    encode(wire.Frame{Requests: []wire.Request{{Stream: wire.StreamCount}}}),
		"continues no other":  {8, 1, 3, 0},
		"by its distance":     {8, 2, 0, 0, 0, 0, 0, 1, 0, 0},
		"position is":         encode(wire.Frame{Requests: []wire.Request{{Position: maxPosition + 1}}}),
		"presence is":         encode(wire.Frame{Answers: []wire.Answer{{Presence: wire.PresenceLogged + 1}}}),
		"short ID count":      encode(wire.Frame{Runs: []wire.Run{halfRun, halfRun}}),
		"run count is":        encode(wire.Frame{Runs: make([]wire.Run, wire.MaxAnnouncedCount+1)}),
		"request count is":    encode(wire.Frame{Requests: make([]wire.Request, wire.MaxRequestCount+1)}),
		"body count is":       encode(wire.Frame{Bodies: make([]*message.Message, wire.MaxRequestCount+1)}),
		"listed key count is": encode(wire.Frame{Listing: &wire.Listing{Keys: make([]message.Key, wire.MaxListingCount+1)}}),
		"query count is":      encode(wire.Frame{Queries: make([]message.Fingerprint, wire.MaxQueryCount+1)}),
	} {
		if _, err := wire.ParseFrame(network, encoded); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseFrame returned %v; expected an error with %q", err, expected)
		}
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
