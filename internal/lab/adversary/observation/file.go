package observation

import (
	"encoding/json"
	"fmt"
	"io"

	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
)

// formatVersion is the version of the export format.
const formatVersion = 1

// line is one line of an observation file. Exactly one field is set, which is Header in the first line. Peers are
// roster indexes, and an empty list may be null.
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
	// Operator is the operator's public key, and Roster the encoding of the first roster. JSON has both in base64.
	Operator []byte `json:"operator"`
	Roster   []byte `json:"roster"`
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
	lines := []line{{Header: newHeader(log.Roster, log.Colluders)}}
	for _, round := range log.Rounds {
		lines = append(lines, line{Round: round}, line{Pools: &pools{round.Number, log.ListPools(round.Number)}})
	}
	for _, seen := range log.Messages {
		lines = append(lines, line{Message: seen})
	}
	return writeLines(output, lines)
}

// ListPools returns the relays on duty in round, from layer 1 on.
func (log *Log) ListPools(round uint64) [][]roster.Index {
	duties := schedule.New(log.GetRoster(round))
	layers := make([][]roster.Index, log.Roster.Parameters.Fanout.LayerCount())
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
