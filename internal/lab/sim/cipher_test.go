package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/scenario"
	"treecast/internal/testutil/messagetest"
)

// Both suites must pass the same checks, or large runs would test another protocol.
func TestCipherSuitesAcceptAndRejectAlike(t *testing.T) {
	for _, suite := range []scenario.CipherSuite{scenario.CipherSuiteReal, scenario.CipherSuiteFast} {
		t.Run(string(suite), func(t *testing.T) {
			plan := newNetworkPlan(t, "")
			plan.CipherSuite = suite
			simulation, err := newSimulation(plan, Options{})
			if err != nil {
				t.Fatal(err)
			}
			sender, recipient := simulation.newHeaderCipher(simulation.roster, 0), simulation.newHeaderCipher(simulation.roster, 1)
			random, data, plaintext := rand.NewChaCha8([32]byte{}), []byte("associated data"), bytes.Repeat([]byte("p"), 40)
			sealed, err := sender.Seal(nil, random, 1, data, plaintext)
			if err != nil || len(sealed) != len(plaintext)+onion.HeaderOverhead {
				t.Fatalf("Seal returned %d bytes and error %v", len(sealed), err)
			}
			if opened, err := recipient.Open(data, sealed); err != nil || !bytes.Equal(opened, plaintext) {
				t.Errorf("Open = %q, %v; expected %q", opened, err, plaintext)
			}
			assertRejected := func(subject string, cipher onion.HeaderCipher, data, sealed []byte) {
				if _, err := cipher.Open(data, sealed); err == nil {
					t.Errorf("Open accepted %s", subject)
				}
			}
			assertRejected("another recipient's header", sender, data, sealed)
			assertRejected("other associated data", recipient, data[1:], sealed)
			assertRejected("a truncated header", recipient, data, sealed[:20])
			resealed, _ := sender.Seal(nil, random, 1, data, plaintext)
			for index := range sealed {
				changed := bytes.Clone(sealed)
				changed[index] ^= 1
				assertRejected("a changed header", recipient, data, changed)
				if window := sealed[index:min(index+4, len(sealed))]; len(window) == 4 && bytes.Contains(append(resealed, plaintext...), window) {
					t.Errorf("the bytes at offset %d link the header to its plaintext or to another sealing", index)
				}
			}
		})
	}
}

func TestFastSuiteDetectsTaggedBodies(t *testing.T) {
	t.Parallel()
	plan := newNetworkPlan(t, "")
	plan.CipherSuite = scenario.CipherSuiteFast
	simulation, err := newSimulation(plan, Options{})
	if err != nil {
		t.Fatal(err)
	}
	fanout := plan.Parameters.Fanout
	codec := onion.NewCodec(simulation.roster, simulation.newHeaderCipher(simulation.roster, 0))
	sampleChildren := func(layer int, _ roster.Index) []roster.Index {
		return make([]roster.Index, fanout.ChildCount(layer-1))
	}
	for _, content := range []*message.Message{nil, messagetest.NewChannel(simulation.roster.NetworkID(), "channel").Sign(1, "tip")} {
		cell := codec.BuildTree(rand.NewChaCha8([32]byte{}), 1, 0, content, sampleChildren)[0].Packet.Cell
		for layer := 1; ; layer++ {
			if size := (wire.Packet{Cell: cell}).Size(); size <= len(cell.Header)+wire.CellBodySize {
				t.Errorf("the cell of layer %d has the size %d, which omits its padding", layer, size)
			}
			for index := range cell.Body {
				tagged := *cell
				tagged.Body = slices.Clone(cell.Body)
				tagged.Body[index] ^= 1 << (index % 8)
				if _, err := codec.Peel(&tagged); err == nil {
					t.Fatalf("layer %d accepted a body that is changed at offset %d", layer, index)
				}
			}
			peeled, err := codec.Peel(cell)
			if err != nil {
				t.Fatal(err)
			}
			if layer == fanout.LayerCount() {
				if content != nil && !bytes.Equal(peeled.Content, content.Bytes()) || content == nil && len(peeled.Content) > 0 {
					t.Errorf("the leaf has the content %x; expected %v", peeled.Content, content)
				}
				break
			}
			child := peeled.Children[0].Packet.Cell
			if bytes.Equal(child.Body[:8], cell.Body[:8]) {
				t.Errorf("the body's first bytes link the cells of layers %d and %d", layer, layer+1)
			}
			cell = child
		}
	}
}
