package onion_test

import (
	"io"
	"math/rand/v2"
	"testing"

	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

var deepFanout = shape.Fanout{1, 1, 1, 2}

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

type countingCipher struct {
	onion.HeaderCipher
	sealCount int
}

func (cipher *countingCipher) Seal(output []byte, random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error) {
	cipher.sealCount++
	return cipher.HeaderCipher.Seal(output, random, recipient, associatedData, plaintext)
}

func TestCoverEndsAtItsDepthAndCostsTheSameSeals(t *testing.T) {
	f := newFixture(t, deepFanout, nil)
	network := rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.Fanout = deepFanout
	})
	for depth := 1; depth <= len(deepFanout); depth++ {
		cipher := &countingCipher{HeaderCipher: onion.NewHeaderCipher(network.Roster, network.Keys[0].Onion)}
		builder := onion.Builder{Codec: onion.NewCodec(network.Roster, cipher), Random: rand.NewChaCha8([32]byte{}), Depth: depth}
		cell := builder.BuildSubtree(onion.Duty{Relay: 2, Round: round, Layer: 2}, nil, f.listChildren)
		cell = builder.BuildStem(round, []roster.Index{1}, []wire.AddressedPacket{cell})
		layerCount := len(f.listCellsByLayer(t, []wire.AddressedPacket{cell}))
		if layerCount != depth || cipher.sealCount != deepFanout.RelayCount() {
			t.Errorf("cover reached layer %d with %d seals; expected %d and %d", layerCount, cipher.sealCount, depth, deepFanout.RelayCount())
		}
	}
}
