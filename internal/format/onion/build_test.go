package onion_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
)

const mergeLayer = 3

var mergeFanout = shape.Fanout{3, 1, 1, 1, 2}

func (f fixture) buildRoute(isMerged bool, depth int) onion.Route {
	stems := [][]roster.Index{{1, 2, 3}, {2, 1, 3}, {3, 2, 3}}
	return onion.Route{Stems: stems, SampleChildren: f.listChildren, IsMerged: isMerged, Depth: depth}
}

// listCellsByLayer forwards every cell, duplicates included.
func (f fixture) listCellsByLayer(t *testing.T, cells []wire.AddressedPacket) (layers [][]wire.AddressedPacket) {
	for len(cells) > 0 {
		layers = append(layers, cells)
		cells = nil
		for _, sent := range layers[len(layers)-1] {
			peeled, err := f.codecs[sent.To].Peel(sent.Packet.Cell)
			if err != nil {
				t.Fatalf("layer %d: %v", len(layers), err)
			}
			cells = append(cells, peeled.Children...)
		}
	}
	return layers
}

func TestMergedCopiesAreEqualFromTheMergeLayerOn(t *testing.T) {
	f := newFixture(t, mergeFanout, nil)
	content := messagetest.NewChannel(f.network, "a").Sign(1, "tip")
	for _, isMerged := range []bool{false, true} {
		cells := f.codecs[0].BuildRoute(rand.NewChaCha8([32]byte{}), round, content, f.buildRoute(isMerged, len(mergeFanout)))
		layers := f.listCellsByLayer(t, cells)
		for index, cells := range layers {
			first, last := cells[0].Packet.Cell, cells[len(cells)*2/3].Packet.Cell
			expected := isMerged && index+1 >= mergeLayer
			if bytes.Equal(first.Header, last.Header) != expected || bytes.Equal(first.Body, last.Body) != expected {
				t.Errorf("isMerged %t: the copies' equality in layer %d is not %t", isMerged, index+1, expected)
			}
		}
		for _, leaf := range layers[len(mergeFanout)-1] {
			if peeled, _ := f.codecs[leaf.To].Peel(leaf.Packet.Cell); !bytes.Equal(peeled.Content, content.Bytes()) {
				t.Errorf("isMerged %t: leaf %d received %q", isMerged, leaf.To, peeled.Content)
			}
		}
	}
}

func TestCoverEndsAtItsDepth(t *testing.T) {
	f := newFixture(t, mergeFanout, nil)
	for depth := 1; depth <= len(mergeFanout); depth++ {
		cells := f.codecs[0].BuildRoute(rand.NewChaCha8([32]byte{}), round, nil, f.buildRoute(true, depth))
		if layers := f.listCellsByLayer(t, cells); len(layers) != depth {
			t.Errorf("cover reached layer %d; expected %d", len(layers), depth)
		}
	}
}

type countingCipher struct {
	onion.HeaderCipher
	sealCount int
}

func (cipher *countingCipher) Seal(random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error) {
	cipher.sealCount++
	return cipher.HeaderCipher.Seal(random, recipient, associatedData, plaintext)
}

func TestEveryTreeCostsTheSameSeals(t *testing.T) {
	f := newFixture(t, mergeFanout, nil)
	network := rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.Fanout = mergeFanout
	})
	for _, route := range []onion.Route{f.buildRoute(false, 5), f.buildRoute(true, 5), f.buildRoute(false, 1), f.buildRoute(true, 4)} {
		cipher := &countingCipher{HeaderCipher: onion.NewHPKECipher(network.Roster, network.Keys[0].Onion)}
		onion.NewCodec(network.Roster, cipher).BuildRoute(rand.NewChaCha8([32]byte{}), round, nil, route)
		if expected := mergeFanout.RelayCount(); cipher.sealCount != expected {
			t.Errorf("IsMerged %t and Depth %d cost %d seals; expected %d", route.IsMerged, route.Depth, cipher.sealCount, expected)
		}
	}
}
