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

// Duty is one relay's position in a tree.
type Duty struct {
	Relay roster.Index
	Round uint64
	Layer int
	// Delay is how many rounds earlier the parent is on duty.
	Delay uint8
}

// Builder builds cells from the leaves backward. Its work is the same for every content and
// depth, so that the time of emission shows neither.
type Builder struct {
	*Codec
	Random csprng.Source
	// Depth is the layer whose relays forward nothing. Only cover ends before the leaves.
	Depth int
}

// subtree is the state shared by the relays below root. Its arrays are indexed by layer.
type subtree struct {
	Builder
	root           Duty
	successors     []*message.Message
	sampleChildren ChildSampler
	keys           [shape.MaxLayerCount + 1]bodyKey
	associatedData [shape.MaxLayerCount + 1][]byte
}

// BuildTree returns the first-layer cells of a tree that sender emits in round, and that
// reaches the leaves without a merge. They receive content, or nothing if content is nil.
func (codec *Codec) BuildTree(random csprng.Source, round uint64, sender roster.Index,
	content *message.Message, sampleChildren ChildSampler,
) []wire.AddressedPacket {
	builder := Builder{codec, random, codec.fanout.LayerCount()}
	var packets []wire.AddressedPacket
	for _, firstHop := range sampleChildren(1, sender) {
		packets = append(packets, builder.BuildSubtree(Duty{Relay: firstHop, Round: round, Layer: 1}, content, sampleChildren))
	}
	return packets
}

// BuildSubtree returns the cell for root, which has no delay, with the headers of all relays below it.
// successors follow content in the body, and FitsInCell must hold for all of them.
func (builder Builder) BuildSubtree(
	root Duty, content *message.Message, sampleChildren ChildSampler, successors ...*message.Message,
) wire.AddressedPacket {
	tree := subtree{Builder: builder, root: root, successors: successors, sampleChildren: sampleChildren}
	for layer := builder.fanout.LayerCount(); layer >= root.Layer; layer-- {
		tree.keys[layer] = builder.drawKey()
	}
	return tree.buildCell(content)
}

// Wrap returns the cell from which parent obtains child. Several parents can wrap one
// child, and their cells share nothing.
func (builder Builder) Wrap(parent Duty, child wire.AddressedPacket) wire.AddressedPacket {
	return builder.wrapWithKey(parent, builder.drawKey(), child)
}

func (builder Builder) wrapWithKey(parent Duty, key bodyKey, child wire.AddressedPacket) wire.AddressedPacket {
	inner, body := child.Packet.Cell, make([]byte, wire.CellBodySize)
	applyBodyLayer(key, body, inner.Body)
	entry := uint32(inner.Delay)<<delayShift | uint32(child.To)
	plaintext := builder.appendChild(builder.startPlaintext(parent.Layer, key), parent.Layer, entry, inner.Header)
	header := builder.sealHeader(parent.Relay, builder.buildAssociatedData(parent.Round, parent.Layer, parent.Delay, body), plaintext)
	return parent.addressCell(header, body)
}

func (duty Duty) addressCell(header, body []byte) wire.AddressedPacket {
	cell := &wire.Cell{Round: duty.Round, Layer: uint8(duty.Layer), Delay: duty.Delay, Header: header, Body: body}
	return wire.AddressedPacket{To: duty.Relay, Packet: wire.Packet{Cell: cell}}
}

func (tree *subtree) buildCell(content *message.Message) wire.AddressedPacket {
	body := encodeContents(content, tree.successors)
	for layer := tree.fanout.LayerCount(); layer >= tree.root.Layer; layer-- {
		applyBodyLayer(tree.keys[layer], body, body)
		tree.associatedData[layer] = tree.buildAssociatedData(tree.root.Round, layer, 0, body)
	}
	return tree.root.addressCell(tree.buildHeader(tree.root.Layer, tree.root.Relay), body)
}

func (tree *subtree) buildHeader(layer int, relay roster.Index) []byte {
	plaintext := tree.startPlaintext(layer, tree.keys[layer])
	if layer < tree.fanout.LayerCount() {
		for _, child := range tree.sampleChildren(layer+1, relay) {
			plaintext = tree.appendChild(plaintext, layer, uint32(child), tree.buildHeader(layer+1, child))
		}
	}
	return tree.sealHeader(relay, tree.associatedData[layer], plaintext)
}

func (builder Builder) drawKey() (key bodyKey) {
	_, _ = builder.Random.Read(key[:]) // Source.Read never fails
	return key
}

func (builder Builder) startPlaintext(layer int, key bodyKey) []byte {
	return append(make([]byte, 0, GetHeaderSize(builder.fanout, layer)-HeaderOverhead), key[:]...)
}

// appendChild adds a child to the plaintext of a header of layer. In the last layer of a
// tree that ends early, it adds as many bytes that name no child.
func (builder Builder) appendChild(plaintext []byte, layer int, entry uint32, header []byte) []byte {
	if layer == builder.Depth {
		return append(binary.BigEndian.AppendUint32(plaintext, noChild), make([]byte, len(header))...)
	}
	return append(binary.BigEndian.AppendUint32(plaintext, entry), header...)
}

func (builder Builder) sealHeader(relay roster.Index, associatedData, plaintext []byte) []byte {
	header, err := builder.cipher.Seal(builder.Random, relay, associatedData, plaintext)
	if err != nil {
		// The relay's roster key is unusable. It counts as one more faulty relay,
		// and the rest of the tree is emitted as usual.
		header = make([]byte, HeaderOverhead+len(plaintext))
		_, _ = builder.Random.Read(header)
	}
	return header
}
