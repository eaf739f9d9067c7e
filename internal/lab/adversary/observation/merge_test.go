package observation

import (
	"bytes"
	"encoding/gob"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"treecast/internal/testutil/rostertest"
)

const memberCount = 8

func newHeaderBatch(t testing.TB) streamBatch {
	members := rostertest.NewNetwork(t, memberCount, nil).Roster
	return streamBatch{Header: &streamHeader{ObservedShare: 1, Operator: members.Operator(), Roster: members.Bytes()}}
}

func encodeStream(t testing.TB, batches ...streamBatch) []byte {
	var encoded bytes.Buffer
	encoder := gob.NewEncoder(&encoded)
	for _, batch := range batches {
		if err := encoder.Encode(batch); err != nil {
			t.Fatal(err)
		}
	}
	return encoded.Bytes()
}

func mergeStreams(first, second []byte) (*Collector, error) {
	collector := NewCollector(make([]bool, memberCount))
	return collector, collector.MergeStreams(fstest.MapFS{"colluder-1.gob": {Data: first}, "host/colluder-2.gob": {Data: second}})
}

var validBatches = []streamBatch{
	{
		Rounds:   []roundUpdate{{Number: 7, Present: []uint32{0}, Hops: []Hop{{Body: 5, Layer: 2, Child: 3}}}},
		Messages: []messageUpdate{{Digest: 9, ID: "a", Announcers: []uint32{1, 2}, AnnouncedMs: []uint32{30, 20}, Requesters: []uint32{0}}},
	}, {
		Rounds:   []roundUpdate{{Number: 7, Present: []uint32{2}, Hops: []Hop{{Body: 5, Layer: 2, Child: 3, IsSent: true}}}},
		Messages: []messageUpdate{{Digest: 9, ID: "a", Announcers: []uint32{0, 1, 2}, AnnouncedMs: []uint32{5, 10, 25}, Requesters: []uint32{1}}},
	},
}

func TestMergeKeepsTheUnionAndTheEarliestTimes(t *testing.T) {
	header := newHeaderBatch(t)
	truncated := encodeStream(t, header, validBatches[1], streamBatch{Rounds: []roundUpdate{{Number: 7, Present: []uint32{6}}}})
	collector, err := mergeStreams(encodeStream(t, header, validBatches[0]), truncated[:len(truncated)-1])
	if err != nil {
		t.Fatal(err)
	}
	log := collector.BuildLog()
	if round := log.Rounds[0]; round.Present[0] != 5 || !slices.Equal(round.Hops, []Hop{{Body: 5, Layer: 2, Child: 3, IsSent: true}}) {
		t.Errorf("the round is %+v", round)
	}
	if seen := log.Messages[0]; seen.Requesters[0] != 3 || !slices.Equal(seen.AnnouncedMs[:4], []uint32{5, 10, 20, 0}) {
		t.Errorf("the message is %+v", seen)
	}
}

func TestMergeRefusesBadStreams(t *testing.T) {
	header := newHeaderBatch(t)
	for expected, batches := range map[string][]streamBatch{
		"must have a header":  validBatches,
		"roster, are missing": {{Header: &streamHeader{ObservedShare: 1}}},
		"round 0 has a layer": {header, {Rounds: []roundUpdate{{Cells: []Cell{{Layer: 1, Parent: 8}}}}}},
		"round 0 has a peer":  {header, {Rounds: []roundUpdate{{Present: []uint32{8}}}}},
		"message 1 lacks":     {header, {Messages: []messageUpdate{{Digest: 1}}}},
		"message 2 lacks":     {header, {Messages: []messageUpdate{{Digest: 2, ID: "a", Announcers: []uint32{1}}}}},
	} {
		if _, err := mergeStreams(encodeStream(t, batches...), nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("MergeStreams returned %v; expected %q", err, expected)
		}
	}
	other := streamBatch{Header: &streamHeader{ObservedShare: 0.5, Operator: header.Header.Operator}}
	if _, err := mergeStreams(encodeStream(t, header), encodeStream(t, other)); err == nil {
		t.Error("MergeStreams accepted two observed shares")
	}
}

// FuzzMergeStreams checks that whatever MergeStreams accepts can be exported.
func FuzzMergeStreams(f *testing.F) {
	header := newHeaderBatch(f)
	first := encodeStream(f, header)
	header.Header.Roster = nil
	f.Add(encodeStream(f, append([]streamBatch{header}, validBatches...)...))
	f.Fuzz(func(t *testing.T, second []byte) {
		if collector, err := mergeStreams(first, second); err == nil {
			if err := collector.BuildLog().Write(io.Discard); err != nil {
				t.Error(err)
			}
		}
	})
}
