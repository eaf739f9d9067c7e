package onion

import (
	"encoding/binary"

	"treecast/internal/format/csprng"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
)

// ChildSampler chooses the children of parent, which is in layer - 1.
type ChildSampler func(layer int, parent roster.Index) []roster.Index

// Route describes the relays of one tree.
type Route struct {
	// Stems has the first relays of each root copy. Only the last relay of a stem may branch.
	Stems [][]roster.Index
	// SampleChildren supplies the relays below the stems.
	SampleChildren ChildSampler
	// IsMerged: the stems end at one relay, which receives the same cell from each.
	IsMerged bool
	// Depth is the layer whose relays forward nothing.
	Depth int
}

// rootCopy is the state shared by the subtree of one first-layer relay. Its
// arrays are indexed by layer.
type rootCopy struct {
	*Codec
	random         csprng.Source
	round          uint64
	sampleChildren ChildSampler
	depth          int
	keys           [shape.MaxLayerCount + 1]bodyKey
	associatedData [shape.MaxLayerCount + 1][]byte
}

// BuildTree is BuildRoute for a tree that reaches the leaves and does not merge.
func (codec *Codec) BuildTree(random csprng.Source, round uint64, sender roster.Index,
	content *message.Message, sampleChildren ChildSampler,
) []wire.AddressedPacket {
	route := Route{SampleChildren: sampleChildren, Depth: codec.fanout.LayerCount()}
	for _, firstHop := range sampleChildren(1, sender) {
		route.Stems = append(route.Stems, []roster.Index{firstHop})
	}
	return codec.BuildRoute(random, round, content, route)
}

// BuildRoute returns the first-layer cells of a new tree of round. The leaves receive content,
// or nothing if content is nil. The work is the same for every content, depth and merge, so
// that the time of emission shows none of them.
func (codec *Codec) BuildRoute(random csprng.Source, round uint64, content *message.Message, route Route) []wire.AddressedPacket {
	var packets []wire.AddressedPacket
	var sharedCell wire.AddressedPacket
	for index, stem := range route.Stems {
		subtree := rootCopy{Codec: codec, random: random, round: round, sampleChildren: route.SampleChildren, depth: route.Depth}
		for layer := codec.fanout.LayerCount(); layer >= 1; layer-- {
			_, _ = random.Read(subtree.keys[layer][:]) // Source.Read never fails
		}
		cell := subtree.buildCell(len(stem), stem[len(stem)-1], content)
		if index == 0 {
			sharedCell = cell
		} else if route.IsMerged {
			cell = sharedCell
		}
		for layer := len(stem) - 1; layer >= 1; layer-- {
			cell = subtree.wrapCell(stem[layer-1], cell)
		}
		packets = append(packets, cell)
	}
	return packets
}

// buildCell returns the cell for relay in layer, with the headers of all relays below it.
func (subtree *rootCopy) buildCell(layer int, relay roster.Index, content *message.Message) wire.AddressedPacket {
	body := make([]byte, wire.CellBodySize)
	if content != nil {
		binary.BigEndian.PutUint16(body, uint16(copy(body[lengthSize:], content.Bytes())))
	}
	for inner := subtree.fanout.LayerCount(); inner >= layer; inner-- {
		subtree.addBodyLayer(inner, body, body)
	}
	return subtree.addressCell(layer, relay, subtree.buildHeader(layer, relay), body)
}

// wrapCell returns the cell from which relay obtains child.
func (subtree *rootCopy) wrapCell(relay roster.Index, child wire.AddressedPacket) wire.AddressedPacket {
	inner := child.Packet.Cell
	layer, body := int(inner.Layer)-1, make([]byte, wire.CellBodySize)
	subtree.addBodyLayer(layer, body, inner.Body)
	plaintext := subtree.appendChild(subtree.startPlaintext(layer), layer, child.To, inner.Header)
	return subtree.addressCell(layer, relay, subtree.sealHeader(layer, relay, plaintext), body)
}

func (subtree *rootCopy) addressCell(layer int, relay roster.Index, header, body []byte) wire.AddressedPacket {
	cell := &wire.Cell{Round: subtree.round, Layer: uint8(layer), Header: header, Body: body}
	return wire.AddressedPacket{To: relay, Packet: wire.Packet{Cell: cell}}
}

func (subtree *rootCopy) addBodyLayer(layer int, destination, source []byte) {
	applyBodyLayer(subtree.keys[layer], destination, source)
	subtree.associatedData[layer] = subtree.buildAssociatedData(subtree.round, layer, destination)
}

func (subtree *rootCopy) buildHeader(layer int, relay roster.Index) []byte {
	plaintext := subtree.startPlaintext(layer)
	if layer < subtree.fanout.LayerCount() {
		for _, child := range subtree.sampleChildren(layer+1, relay) {
			plaintext = subtree.appendChild(plaintext, layer, child, subtree.buildHeader(layer+1, child))
		}
	}
	return subtree.sealHeader(layer, relay, plaintext)
}

func (subtree *rootCopy) startPlaintext(layer int) []byte {
	return append(make([]byte, 0, GetHeaderSize(subtree.fanout, layer)-HeaderOverhead), subtree.keys[layer][:]...)
}

// appendChild adds a child to the plaintext of a header of layer. In the last layer of a
// tree that ends early, it adds an entry of the same size that names no child.
func (subtree *rootCopy) appendChild(plaintext []byte, layer int, child roster.Index, header []byte) []byte {
	if layer == subtree.depth {
		return append(binary.BigEndian.AppendUint32(plaintext, uint32(noChild)), make([]byte, len(header))...)
	}
	return append(binary.BigEndian.AppendUint32(plaintext, uint32(child)), header...)
}

func (subtree *rootCopy) sealHeader(layer int, relay roster.Index, plaintext []byte) []byte {
	header, err := subtree.cipher.Seal(subtree.random, relay, subtree.associatedData[layer], plaintext)
	if err != nil {
		// The relay's roster key is unusable. It counts as one more faulty relay,
		// and the rest of the tree is emitted as usual.
		header = make([]byte, HeaderOverhead+len(plaintext))
		_, _ = subtree.random.Read(header)
	}
	return header
}
