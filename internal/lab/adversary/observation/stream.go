package observation

import (
	"encoding/gob"
	"io"
	"math/bits"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// StreamPattern matches the name of a file that holds one colluder's stream.
const StreamPattern = "colluder-*.gob"

// flushInterval bounds the observations that a killed process loses.
const flushInterval = 500 * time.Millisecond

// streamBatch is the type of the gob values in a stream. It lists peers instead of
// holding a value for each member, because one colluder sees few of them.
type streamBatch struct {
	// Header is in the first batch only.
	Header    *streamHeader
	WrittenAt clock.Local
	Rounds    []roundUpdate
	Messages  []messageUpdate
}

type streamHeader struct {
	ObservedShare float64
	Operator      keys.OperatorPublic
	// Roster is in the stream of the colluder with the lowest index only.
	Roster   []byte
	Colluder roster.Index
}

type roundUpdate struct {
	Number          uint64
	Cells           []Cell
	Hops            []Hop
	Present         []uint32
	SlotExtensionMs int32
}

type messageUpdate struct {
	Digest Digest
	// ID, Tag, Sequence, Hour, PayloadSize and IsRenewed are in a message's first update only.
	ID, Tag     string
	Sequence    uint32
	Hour        message.Hour
	PayloadSize int
	IsRenewed   bool
	// AnnouncedMs is parallel to Announcers.
	Announcers, AnnouncedMs, Requesters []uint32
}

// streamer moves one colluder's observations to a file as they are made.
type streamer struct {
	node.Core
	collector *Collector
	encoder   *gob.Encoder
	fail      func(error)
	flushAt   clock.Local
	// header is nil once it has been written.
	header *streamHeader
}

// NewStreamingCore records the one colluder of this process, and appends what is
// new to output twice a second: all cells, and the messages of observedShare of the
// tags. Collector.MergeStreams reads the result. fail receives write errors.
func NewStreamingCore(core node.Core, config node.Config, isColluder []bool, observedShare float64, output io.Writer, fail func(error)) node.Core {
	collector := NewCollector(isColluder)
	collector.observedShare, collector.isStreaming = observedShare, true
	header := &streamHeader{ObservedShare: observedShare, Operator: config.Roster.Operator(), Colluder: config.Self}
	if slices.Index(isColluder, true) == int(config.Self) {
		header.Roster = config.Roster.Bytes()
	}
	return &streamer{Core: collector.WrapCore(core, config), collector: collector, encoder: gob.NewEncoder(output), fail: fail, header: header}
}

func (stream *streamer) Tick(now clock.Local) {
	stream.Core.Tick(now)
	if now >= stream.flushAt {
		stream.flushAt = now.Add(flushInterval)
		stream.flush(now)
	}
}

// flush empties each record in place, because the recorder keeps pointers to them.
func (stream *streamer) flush(now clock.Local) {
	batch := streamBatch{Header: stream.header, WrittenAt: now}
	for number, round := range stream.collector.rounds {
		update := roundUpdate{Number: number, Cells: round.Cells, Hops: round.Hops, SlotExtensionMs: round.SlotExtensionMs}
		for index, word := range round.Present {
			for ; word != 0; word &= word - 1 {
				update.Present = append(update.Present, uint32(32*index+bits.TrailingZeros32(word)))
			}
		}
		if len(update.Cells)+len(update.Hops)+len(update.Present) > 0 {
			batch.Rounds, round.Cells, round.Hops = append(batch.Rounds, update), nil, nil
			clear(round.Present)
		}
	}
	for _, value := range stream.collector.messages.Range {
		if update := value.(*Message).unwritten; len(update.ID)+len(update.Announcers)+len(update.Requesters) > 0 {
			batch.Messages, *update = append(batch.Messages, *update), messageUpdate{Digest: update.Digest}
		}
	}
	if err := stream.encoder.Encode(batch); err != nil {
		stream.fail(err)
	}
	stream.header = nil
}
