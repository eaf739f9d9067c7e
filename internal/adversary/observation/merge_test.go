package observation

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"treecast/internal/roster/rostertest"
)

const memberCount = 8

func newEmptyCollector() *Collector { return NewCollector(make([]bool, memberCount)) }

func encodeHeader(t testing.TB) string {
	var encoded strings.Builder
	members := rostertest.NewNetwork(t, memberCount, nil).Roster
	if err := writeLines(&encoded, []line{{Header: newHeader(members, NewPeerSet(memberCount))}}); err != nil {
		t.Fatal(err)
	}
	return encoded.String()
}

const validLines = `{"round":{"number":7,"present":[1],"hops":[{"body":"5","layer":2,"child":3}]}}
{"round":{"number":7,"present":[4],"hops":[{"body":"5","layer":2,"child":3,"is_sent":true}]}}
{"message":{"digest":"9","announced_ms":[0,30,20,0,0,0,0,0],"requesters":[1]}}
{"message":{"digest":"9","announced_ms":[5,10,25,0,0,0,0,0],"requesters":[2]}}
`

func TestMergeKeepsTheUnionAndTheEarliestTimes(t *testing.T) {
	collector := newEmptyCollector()
	if err := collector.Merge(strings.NewReader(encodeHeader(t) + validLines)); err != nil {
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

func TestMergeRefusesBadFiles(t *testing.T) {
	header := encodeHeader(t)
	for _, test := range []struct{ input, expected string }{
		{validLines, "line 1: the first line"},
		{strings.Replace(header, `"version":1`, `"version":2`, 1), "version is 2"},
		{strings.Replace(header, `"colluders":[0]`, `"colluders":[1]`, 1), "another run"},
		{header + `{"round":{"present":[0],"cells":[{"layer":1,"parent":8}]}}`, "line 2: round 0"},
		{header + `{"message":{"announced_ms":[1],"requesters":[0]}}`, "line 2: announced_ms"},
	} {
		if err := newEmptyCollector().Merge(strings.NewReader(test.input)); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("Merge returned %v; expected %q", err, test.expected)
		}
	}
}

// FuzzMerge checks that whatever Merge accepts can be written and merged again.
func FuzzMerge(f *testing.F) {
	header := encodeHeader(f)
	f.Add(validLines)
	f.Fuzz(func(t *testing.T, lines string) {
		collector := newEmptyCollector()
		if collector.Merge(strings.NewReader(header+lines)) != nil {
			return
		}
		var written bytes.Buffer
		if err := collector.BuildLog().Write(&written); err != nil {
			t.Fatal(err)
		}
		if err := newEmptyCollector().Merge(&written); err != nil {
			t.Error(err)
		}
	})
}
