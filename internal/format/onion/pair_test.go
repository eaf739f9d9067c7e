package onion_test

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/messagetest"
)

// pairFanout merges in mergeLayer, and ends in two pairs of leaves.
var pairFanout = shape.Fanout{4, 1, 1, 1, 1, 2}

const mergeLayer = 4

func setPairTree(parameters *roster.Parameters, _ []roster.Member) {
	parameters.Fanout, parameters.MergeLayer, parameters.MinCopyCount, parameters.MaxCopyCount = pairFanout, mergeLayer, 2, 3
}

func listPairs(layer int, _ roster.Index) []roster.Index {
	return []roster.Index{0, 1, 2, 3}[:roster.PairSize*pairFanout.ChildCount(layer-1)]
}

func (f fixture) newBuilder(depth int) onion.Builder {
	return onion.Builder{Codec: f.codecs[0], Random: rand.NewChaCha8([32]byte{}), Depth: depth}
}

var mergeDuty = onion.Duty{Round: round, Layer: mergeLayer}

func TestStemsMergeAndEachTwinReachesEveryLeaf(t *testing.T) {
	f := newEditedFixture(t, setPairTree)
	content, builder := messagetest.NewChannel(f.network, "a").Sign(1, "tip"), f.newBuilder(len(pairFanout))
	mergeCells := builder.BuildMergeCells(mergeDuty, []roster.Index{2, 3}, content, listPairs)
	bodies := map[string]bool{}
	for range 3 {
		layers := f.listCellsByLayer(t, []wire.AddressedPacket{builder.BuildStem(round, []roster.Index{1, 2, 1}, mergeCells)})
		bodies[string(layers[mergeLayer-2][0].Packet.Cell.Body)] = true
		if !reflect.DeepEqual(layers[mergeLayer-1], mergeCells) {
			t.Fatal("the merge layer did not receive mergeCells")
		}
		if next := layers[mergeLayer]; len(next) != 4 || !reflect.DeepEqual(next[:2], next[2:]) {
			t.Fatalf("the twins sent %d cells; expected the same 2 from each", len(next))
		}
		for index, leaf := range layers[len(pairFanout)-1][:4] {
			if peeled, _ := f.codecs[leaf.To].Peel(leaf.Packet.Cell); leaf.To != roster.Index(index) || !bytes.Equal(peeled.Content, content.Bytes()) {
				t.Errorf("leaf %d is member %d and has %d bytes of content", index, leaf.To, len(peeled.Content))
			}
		}
	}
	if len(bodies) != 3 {
		t.Errorf("3 copies have %d distinct bodies before the merge", len(bodies))
	}
}

func TestTwinRejectsAnyChangeOfItsHeaderAndThatOfTheOtherTwin(t *testing.T) {
	f := newEditedFixture(t, setPairTree)
	cells := f.newBuilder(len(pairFanout)).BuildMergeCells(mergeDuty, []roster.Index{2, 3}, nil, listPairs)
	if _, err := f.codecs[2].Peel(cells[1].Packet.Cell); err == nil {
		t.Error("a twin peeled the other's cell")
	}
	for offset := range cells[0].Packet.Cell.Header {
		changed := *cells[0].Packet.Cell
		changed.Header = slices.Clone(changed.Header)
		changed.Header[offset] ^= 0x80
		if _, err := f.codecs[2].Peel(&changed); err == nil {
			t.Errorf("peeled a header that is changed at offset %d", offset)
		}
	}
}

func TestParentOfAPairCannotReadItsChildren(t *testing.T) {
	f := newEditedFixture(t, setPairTree)
	layers := f.listCellsByLayer(t, f.newBuilder(len(pairFanout)).BuildMergeCells(mergeDuty, []roster.Index{2, 3}, nil, listPairs))
	for chunk := range slices.Chunk(layers[1][0].Packet.Cell.Header, 8) {
		if len(chunk) == 8 && bytes.Contains(layers[0][0].Packet.Cell.Header, chunk) {
			t.Fatalf("the headers of a twin and of its child both contain %x", chunk)
		}
	}
}

// A relay that could tell the two kinds of decoy apart would learn about the number of copies.
func TestDecoyLooksLikeAStemThatEndsEarly(t *testing.T) {
	f := newEditedFixture(t, setPairTree)
	builder := f.newBuilder(roster.DecoyLayer)
	stem := builder.BuildStem(round, []roster.Index{1, 2, 1}, builder.BuildMergeCells(mergeDuty, []roster.Index{2, 3}, nil, listPairs))
	for name, cell := range map[string]wire.AddressedPacket{"stem": stem, "decoy": builder.BuildDecoy(round, []roster.Index{1, 2})} {
		layers := f.listCellsByLayer(t, []wire.AddressedPacket{cell})
		if len(layers) != roster.DecoyLayer || cell.Packet.Size() != stem.Packet.Size() {
			t.Fatalf("the %s has %d layers and %d bytes; expected %d and %d", name, len(layers), cell.Packet.Size(), roster.DecoyLayer, stem.Packet.Size())
		}
		body := f.codecs[2].DecryptBody(layers[1][0].Packet.Cell)
		if zeroCount := bytes.Count(body, []byte{0}); zeroCount > len(body)/100 {
			t.Errorf("the last relay of the %s decrypts a body with %d zeros; expected random bytes", name, zeroCount)
		}
	}
}
