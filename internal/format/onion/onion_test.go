package onion_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/propertytest"
	"treecast/internal/testutil/rostertest"
)

const (
	memberCount = 4
	round       = 77
)

// fixture has a Codec for each member. Member 0 sends, and the children of a node
// are the members that follow it.
type fixture struct {
	fanout     shape.Fanout
	parameters roster.Parameters
	network    keys.NetworkID
	codecs     []*onion.Codec
}

func newFixture(t testing.TB, fanout shape.Fanout, editMembers func([]roster.Member)) fixture {
	return newEditedFixture(t, func(parameters *roster.Parameters, members []roster.Member) {
		if parameters.Fanout = fanout; editMembers != nil {
			editMembers(members)
		}
	})
}

func newEditedFixture(t testing.TB, edit func(*roster.Parameters, []roster.Member)) fixture {
	network := rostertest.NewNetwork(t, memberCount, edit)
	created := fixture{fanout: network.Roster.Parameters.Fanout, parameters: network.Roster.Parameters, network: network.Roster.NetworkID()}
	for _, private := range network.Keys {
		created.codecs = append(created.codecs, onion.NewCodec(network.Roster, onion.NewHeaderCipher(network.Roster, private.Onion)))
	}
	return created
}

func (f fixture) listChildren(layer int, parent roster.Index) []roster.Index {
	var children []roster.Index
	for offset := range roster.Index(f.fanout.ChildCount(layer - 1)) {
		children = append(children, (parent+1+offset)%memberCount)
	}
	return children
}

func (f fixture) buildTree(content *message.Message) []wire.AddressedPacket {
	return f.codecs[0].BuildTree(rand.NewChaCha8([32]byte{}), round, 0, content, f.listChildren)
}

func TestEveryLeafReceivesTheContentAndSizeDependsOnlyOnTheLayer(t *testing.T) {
	propertytest.Check(t, func(property *rapid.T) {
		f := newFixture(t, rapid.SliceOfN(rapid.IntRange(1, 2), 1, 4).Draw(property, "fanout"), nil)
		var content *message.Message
		var expected []byte
		if size := rapid.SampledFrom([]int{0, 1, 1000, message.MaxPayloadSize}).Draw(property, "payloadSize"); size > 0 {
			channel := messagetest.NewChannel(f.network, "a")
			channel.Sign(1, "first")
			content = channel.Sign(1, strings.Repeat("x", size))
			expected = content.Bytes()
		}
		cells := f.buildTree(content)
		for layer := 1; layer <= f.fanout.LayerCount(); layer++ {
			if len(cells) != f.fanout.Width(layer) {
				property.Fatalf("layer %d has %d cells", layer, len(cells))
			}
			var next []wire.AddressedPacket
			for _, sent := range cells {
				cell := sent.Packet.Cell
				peeled, err := f.codecs[sent.To].Peel(cell)
				if err != nil || cell.Round != round || int(cell.Layer) != layer || len(cell.Header) != onion.GetHeaderSize(f.parameters, layer) {
					property.Fatalf("layer %d: cell of round %d and layer %d with %d header bytes: %v", layer, cell.Round, cell.Layer, len(cell.Header), err)
				}
				if isLeaf := layer == f.fanout.LayerCount(); isLeaf && !bytes.Equal(peeled.Content, expected) || !isLeaf && peeled.Content != nil {
					property.Fatalf("layer %d sees %d bytes of content", layer, len(peeled.Content))
				}
				if !slices.EqualFunc(peeled.Children, f.listChildren(layer+1, sent.To), func(child wire.AddressedPacket, to roster.Index) bool { return child.To == to }) {
					property.Fatalf("layer %d has other children than the sampled ones", layer)
				}
				next = append(next, peeled.Children...)
			}
			cells = next
		}
	})
}

func TestRootCopiesShareNoCiphertext(t *testing.T) {
	cells := newFixture(t, shape.Fanout{2, 1}, nil).buildTree(nil)
	first, second := wire.AppendPacket(nil, cells[0].Packet), cells[1].Packet.Cell
	for chunk := range slices.Chunk(slices.Concat(second.Header, second.Body), 8) {
		if len(chunk) == 8 && bytes.Contains(first, chunk) {
			t.Fatalf("both copies contain %x", chunk)
		}
	}
}

func TestUnusableRelayKeyCostsOnlyThatRelaysSubtree(t *testing.T) {
	f := newFixture(t, shape.Fanout{2, 1}, func(members []roster.Member) { members[1].Keys.Onion = keys.OnionPublic{} })
	cells := f.buildTree(nil)
	if len(cells) != 2 || cells[0].Packet.Size() != cells[1].Packet.Size() {
		t.Fatalf("the tree has %d cells; expected 2 of equal size", len(cells))
	}
	if _, err := f.codecs[2].Peel(cells[1].Packet.Cell); err != nil {
		t.Error(err)
	}
}

func TestPeelRejectsAnyChangeAndAnotherRelay(t *testing.T) {
	f := newFixture(t, shape.Fanout{1, 1}, nil)
	sent := f.buildTree(nil)[0]
	if _, err := f.codecs[sent.To+1].Peel(sent.Packet.Cell); err == nil {
		t.Error("another relay peeled the cell")
	}
	encoded := wire.AppendPacket(nil, sent.Packet)
	for offset := range encoded {
		if isInnerBody := offset > len(encoded)-wire.CellBodySize && offset < len(encoded)-1; isInnerBody && offset%256 != 0 {
			continue
		}
		changed := bytes.Clone(encoded)
		changed[offset] ^= 0x80 // X25519 ignores this bit of a key's last byte
		if packet, err := wire.ParsePacket(changed); err == nil && packet.Cell != nil {
			if _, err := f.codecs[sent.To].Peel(packet.Cell); err == nil {
				t.Errorf("peeled a cell that is changed at offset %d", offset)
			}
		}
	}
}

// identityCipher opens any header, as a sender can seal any plaintext.
type identityCipher struct{ onion.HeaderCipher }

func (identityCipher) Open(_, sealed []byte) ([]byte, error) {
	return sealed[onion.HeaderOverhead:], nil
}

func FuzzPeel(f *testing.F) {
	members := rostertest.NewNetwork(f, memberCount, setPairTree).Roster
	parameters, fanout := members.Parameters, pairFanout
	codec := onion.NewCodec(members, identityCipher{onion.NewHeaderCipher(members, keys.OnionPrivate{})})
	for layer := range fanout.LayerCount() + 1 {
		f.Add(uint8(layer), make([]byte, onion.GetHeaderSize(parameters, layer)), []byte{0x66, 0xe9})
		f.Add(uint8(layer+1), make([]byte, onion.GetHeaderSize(parameters, layer)), []byte{})
	}
	f.Add(uint8(6), make([]byte, onion.GetHeaderSize(parameters, 6)), []byte{})
	f.Fuzz(func(t *testing.T, layer uint8, header, bodyPrefix []byte) {
		body := make([]byte, wire.CellBodySize)
		copy(body, bodyPrefix)
		peeled, err := codec.Peel(&wire.Cell{Layer: layer, Header: header, Body: body})
		if err != nil {
			return
		}
		if len(peeled.Children) > fanout.ChildCount(int(layer))*parameters.CountTwins(int(layer)+1) || len(peeled.Content) > message.MaxEncodedSize {
			t.Errorf("layer %d has %d children and %d bytes of content", layer, len(peeled.Children), len(peeled.Content))
		}
		for _, child := range peeled.Children {
			if cell := child.Packet.Cell; len(cell.Header) != onion.GetHeaderSize(parameters, int(layer)+1) || len(cell.Body) != wire.CellBodySize {
				t.Errorf("a child has %d header bytes and %d body bytes", len(cell.Header), len(cell.Body))
			}
		}
	})
}

func TestPathProbeFollowsItsOrderAndLooksLikeCover(t *testing.T) {
	f := newFixture(t, shape.Fanout{1, 1, 2}, nil)
	order := &wire.PathOrder{Round: round, Seed: [16]byte{1}, Path: []roster.Index{3, 0, 2}}
	next, cover := f.codecs[0].BuildPathProbe(rand.NewChaCha8([32]byte{}), order, 1, f.listChildren), f.buildTree(nil)[0]
	if next.To != 3 || next.Packet.Size() != cover.Packet.Size() {
		t.Fatalf("the probe goes to %d and has %d bytes; expected 3 and %d", next.To, next.Packet.Size(), cover.Packet.Size())
	}
	for index, relay := range order.Path {
		peeled, err := f.codecs[relay].Peel(next.Packet.Cell)
		if err != nil || peeled.ComputeKeyDigest(relay) != onion.ComputePathDigest(order, index+1) ||
			len(peeled.Children) != f.fanout.ChildCount(index+1) || len(peeled.Content) > 0 {
			t.Fatalf("layer %d peeled %d children and %d bytes of content, or reports another digest: %v", index+1, len(peeled.Children), len(peeled.Content), err)
		}
		for _, child := range peeled.Children {
			if child.To == order.Path[index+1] {
				next = child
			}
		}
	}
}
