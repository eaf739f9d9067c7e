package observation

import (
	"io"
	"slices"
	"time"

	"treecast/internal/clock"
	"treecast/internal/node"
)

// flushInterval bounds the observations that a killed process loses.
const flushInterval = 500 * time.Millisecond

// streamer moves one colluder's observations to a file as they are made.
type streamer struct {
	node.Core
	collector *Collector
	output    io.Writer
	fail      func(error)
	flushAt   clock.Local
	// unwritten starts with the header.
	unwritten []line
	isWritten map[*Message]bool
}

// NewStreamingCore records the one colluder of this process, and appends what is
// new to output twice a second. Collector.Merge reads the result. fail receives
// write errors.
func NewStreamingCore(core node.Core, config node.Config, isColluder []bool, output io.Writer, fail func(error)) node.Core {
	collector := NewCollector(isColluder)
	return &streamer{
		Core: collector.WrapCore(core, config), collector: collector, output: output, fail: fail,
		unwritten: []line{{Header: newHeader(config.Roster, collector.colluders)}}, isWritten: map[*Message]bool{},
	}
}

func (stream *streamer) Tick(now clock.Local) {
	stream.Core.Tick(now)
	if now >= stream.flushAt {
		stream.flushAt = now.Add(flushInterval)
		stream.flush()
	}
}

// flush empties each record in place, because the recorder keeps pointers to them.
func (stream *streamer) flush() {
	lines := stream.unwritten
	for _, round := range stream.collector.rounds {
		if len(round.Cells)+len(round.Hops) > 0 || slices.Max(round.Present) != 0 {
			lines = append(lines, line{Round: round})
		}
	}
	for _, value := range stream.collector.messages.Range {
		if seen := value.(*Message); !stream.isWritten[seen] || slices.Max(seen.AnnouncedMs) != 0 || slices.Max(seen.Requesters) != 0 {
			lines, stream.isWritten[seen] = append(lines, line{Message: seen}), true
		}
	}
	if err := writeLines(stream.output, lines); err != nil {
		stream.fail(err)
	}
	stream.unwritten = nil
	for _, written := range lines {
		if round := written.Round; round != nil {
			round.Cells, round.Hops = nil, nil
			clear(round.Present)
		} else if seen := written.Message; seen != nil {
			clear(seen.AnnouncedMs)
			clear(seen.Requesters)
		}
	}
}
