package observation

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"treecast/internal/keys"
	"treecast/internal/roster"
	"treecast/internal/schedule"
)

// formatVersion is the version of the export format.
const formatVersion = 1

// line is one line of an observation file. Exactly one field is set.
type line struct {
	Header  *header  `json:"header,omitempty"`
	Round   *Round   `json:"round,omitempty"`
	Pools   *pools   `json:"pools,omitempty"`
	Message *Message `json:"message,omitempty"`
}

type header struct {
	Version    int               `json:"version"`
	PeerCount  int               `json:"peers"`
	Parameters roster.Parameters `json:"parameters"`
	Colluders  PeerSet           `json:"colluders"`
	Operator   []byte            `json:"operator"`
	Roster     []byte            `json:"roster"`
}

// pools is the public schedule of a round, for readers that cannot compute it.
type pools struct {
	Round uint64 `json:"round"`
	// Layers lists the relays on duty, from layer 1 on.
	Layers [][]roster.Index `json:"layers"`
}

func newHeader(members *roster.Roster, colluders PeerSet) *header {
	operator := members.Operator()
	return &header{formatVersion, members.MemberCount(), members.Parameters, colluders, operator[:], members.Bytes()}
}

// Write writes the log as JSON Lines.
func (log *Log) Write(output io.Writer) error {
	lines, duties := []line{{Header: newHeader(log.Roster, log.Colluders)}}, schedule.New(log.Roster)
	for _, round := range log.Rounds {
		lines = append(lines, line{Round: round}, line{Pools: &pools{round.Number, ListPools(duties, log.Roster, round.Number)}})
	}
	for _, seen := range log.Messages {
		lines = append(lines, line{Message: seen})
	}
	return writeLines(output, lines)
}

// ListPools returns the relays on duty in round, from layer 1 on.
func ListPools(duties *schedule.Schedule, members *roster.Roster, round uint64) [][]roster.Index {
	layers := make([][]roster.Index, members.Parameters.Fanout.LayerCount())
	for index := range layers {
		for offset := range duties.GetPoolSize(index + 1) {
			layers[index] = append(layers[index], duties.GetPoolMember(round, index+1, offset))
		}
	}
	return layers
}

func writeLines(output io.Writer, lines []line) error {
	encoder := json.NewEncoder(output)
	for _, next := range lines {
		if err := encoder.Encode(next); err != nil {
			return fmt.Errorf("write observations: %w", err)
		}
	}
	return nil
}

// Merge adds an observation file of the same run to the collector. It ignores a
// truncated last line, which a killed process leaves.
func (collector *Collector) Merge(input io.Reader) error {
	decoder := json.NewDecoder(input)
	for number := 1; ; number++ {
		var next line
		err := decoder.Decode(&next)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		}
		switch {
		case err != nil:
		case (next.Header != nil) != (number == 1):
			err = errors.New("the first line, and no other, must be a header")
		case next.Header != nil:
			err = collector.mergeHeader(next.Header)
		case next.Round != nil:
			err = collector.mergeRound(next.Round)
		case next.Message != nil:
			err = collector.mergeMessage(next.Message)
		}
		if err != nil {
			return fmt.Errorf("observation line %d: %w", number, err)
		}
	}
}

func (collector *Collector) mergeHeader(read *header) error {
	if read.Version != formatVersion || len(read.Operator) != keys.Size {
		return fmt.Errorf("version is %d and operator has %d bytes; expected %d and %d", read.Version, len(read.Operator), formatVersion, keys.Size)
	}
	members, err := roster.Parse(read.Roster, keys.OperatorPublic(read.Operator))
	if err != nil {
		return err
	}
	if !slices.Equal(read.Colluders, collector.colluders) || len(NewPeerSet(members.MemberCount())) != len(collector.colluders) ||
		collector.roster != nil && !slices.Equal(read.Roster, collector.roster.Bytes()) {
		return errors.New("the roster or the colluders are those of another run")
	}
	collector.roster = members
	return nil
}

func (collector *Collector) mergeRound(read *Round) error {
	isValid := func(layer uint8, from, to roster.Index) bool {
		return layer >= 1 && int(layer) <= collector.roster.Parameters.Fanout.LayerCount() &&
			collector.roster.Contains(from) && collector.roster.Contains(to)
	}
	if len(read.Present) != len(collector.colluders) ||
		slices.ContainsFunc(read.Cells, func(cell Cell) bool { return !isValid(cell.Layer, cell.Parent, cell.Relay) }) ||
		slices.ContainsFunc(read.Hops, func(hop Hop) bool { return !isValid(hop.Layer, hop.Relay, hop.Child) }) {
		return fmt.Errorf("round %d has a layer or a peer that the roster does not have", read.Number)
	}
	collector.updateRound(read.Number, func(round *Round) {
		round.Cells, round.Hops = append(round.Cells, read.Cells...), append(round.Hops, read.Hops...)
		round.Present.AddAll(read.Present)
	})
	return nil
}

func (collector *Collector) mergeMessage(read *Message) error {
	if len(read.AnnouncedMs) != collector.roster.MemberCount() || len(read.Requesters) != len(collector.colluders) {
		return fmt.Errorf("announced_ms or requesters of message %q does not have one entry per peer", read.ID)
	}
	collector.messages.LoadOrStore(read.Digest, read)
	seen := collector.findMessage(read.Digest)
	seen.Requesters.AddAll(read.Requesters)
	for peer, announcedMs := range read.AnnouncedMs {
		if announcedMs != 0 {
			seen.addAnnouncement(roster.Index(peer), int64(announcedMs))
		}
	}
	return nil
}
