// Package onion builds and peels the cells of a relay tree.
//
// The header of a relay's cell is sealed to that relay and holds
//
//	body key(16) { child index(4) child header }
//
// The body has one AES-CTR layer per tree layer. All relays of one layer under
// one root copy share their body key, because their outputs must stay equal for
// the leaves to reach the same plaintext. Root copies share nothing.
package onion

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"treecast/internal/format/csprng"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
)

const (
	bodyKeySize = 16
	indexSize   = 4
	lengthSize  = wire.CellBodySize - message.MaxEncodedSize
)

type bodyKey [bodyKeySize]byte

// HeaderID identifies a sealed header, for replay detection.
type HeaderID [encapsulatedKeySize]byte

// ChildSampler chooses the children of parent, which is in layer - 1.
type ChildSampler func(layer int, parent roster.Index) []roster.Index

// Codec builds and peels the cells of one network at one node.
type Codec struct {
	network keys.NetworkID
	fanout  shape.Fanout
	cipher  HeaderCipher
}

// NewCodec returns a Codec for the roster's network and tree shape.
func NewCodec(members *roster.Roster, headerCipher HeaderCipher) *Codec {
	return &Codec{members.NetworkID(), members.Parameters.Fanout, headerCipher}
}

// GetHeaderSize returns the size of the header of every cell for layer.
func GetHeaderSize(fanout shape.Fanout, layer int) int {
	descendantCount := fanout.DescendantCount(layer)
	return (1+descendantCount)*(HeaderOverhead+bodyKeySize) + descendantCount*indexSize
}

// rootCopy is the state shared by the subtree of one first-layer relay. Its
// arrays are indexed by layer.
type rootCopy struct {
	random         csprng.Source
	sampleChildren ChildSampler
	keys           [shape.MaxLayerCount + 1]bodyKey
	associatedData [shape.MaxLayerCount + 1][]byte
}

// BuildTree returns the first-layer cells of a new tree that sender emits in
// round. The leaves receive content, or nothing if content is nil. Both cases
// do the same work.
func (codec *Codec) BuildTree(random csprng.Source, round uint64, sender roster.Index,
	content *message.Message, sampleChildren ChildSampler,
) []wire.AddressedPacket {
	var packets []wire.AddressedPacket
	for _, firstHop := range sampleChildren(1, sender) {
		subtree := rootCopy{random: random, sampleChildren: sampleChildren}
		for layer := codec.fanout.LayerCount(); layer >= 1; layer-- {
			_, _ = random.Read(subtree.keys[layer][:]) // Source.Read never fails
		}
		packets = append(packets, codec.buildRootCopy(&subtree, round, firstHop, content))
	}
	return packets
}

// buildRootCopy returns the cell for firstHop, under the keys of subtree.
func (codec *Codec) buildRootCopy(subtree *rootCopy, round uint64, firstHop roster.Index, content *message.Message) wire.AddressedPacket {
	body := make([]byte, wire.CellBodySize)
	if content != nil {
		binary.BigEndian.PutUint16(body, uint16(copy(body[lengthSize:], content.Bytes())))
	}
	for layer := codec.fanout.LayerCount(); layer >= 1; layer-- {
		applyBodyLayer(subtree.keys[layer], body, body)
		subtree.associatedData[layer] = codec.buildAssociatedData(round, layer, body)
	}
	cell := &wire.Cell{Round: round, Layer: 1, Header: codec.buildHeader(subtree, 1, firstHop), Body: body}
	return wire.AddressedPacket{To: firstHop, Packet: wire.Packet{Cell: cell}}
}

func (codec *Codec) buildHeader(subtree *rootCopy, layer int, relay roster.Index) []byte {
	headerSize := GetHeaderSize(codec.fanout, layer)
	plaintext := append(make([]byte, 0, headerSize-HeaderOverhead), subtree.keys[layer][:]...)
	if layer < codec.fanout.LayerCount() {
		for _, child := range subtree.sampleChildren(layer+1, relay) {
			plaintext = binary.BigEndian.AppendUint32(plaintext, uint32(child))
			plaintext = append(plaintext, codec.buildHeader(subtree, layer+1, child)...)
		}
	}
	header, err := codec.cipher.Seal(subtree.random, relay, subtree.associatedData[layer], plaintext)
	if err != nil {
		// The relay's roster key is unusable. It counts as one more faulty relay,
		// and the rest of the tree is emitted as usual.
		header = make([]byte, headerSize)
		_, _ = subtree.random.Read(header)
	}
	return header
}

// Peeled is a cell with one layer removed.
type Peeled struct {
	HeaderID HeaderID
	// Children are the cells for the next layer. Their addresses are unchecked.
	Children []wire.AddressedPacket
	// Content is the encoded message at a leaf, unchecked. It is empty for cover.
	Content []byte
	key     bodyKey
}

// Peel authenticates a cell that is addressed to this node and removes one layer.
func (codec *Codec) Peel(cell *wire.Cell) (Peeled, error) {
	layer := int(cell.Layer)
	if layer < 1 || layer > codec.fanout.LayerCount() ||
		len(cell.Header) != GetHeaderSize(codec.fanout, layer) || len(cell.Body) != wire.CellBodySize {
		return Peeled{}, fmt.Errorf("no cell for layer %d has %d header bytes and %d body bytes", layer, len(cell.Header), len(cell.Body))
	}
	plaintext, err := codec.cipher.Open(codec.buildAssociatedData(cell.Round, layer, cell.Body), cell.Header)
	if err != nil {
		return Peeled{}, fmt.Errorf("open cell header: %w", err)
	}
	body := make([]byte, wire.CellBodySize)
	applyBodyLayer(bodyKey(plaintext), body, cell.Body)
	peeled := Peeled{HeaderID: HeaderID(cell.Header), key: bodyKey(plaintext)}
	if layer == codec.fanout.LayerCount() {
		contentSize := int(binary.BigEndian.Uint16(body))
		if contentSize > message.MaxEncodedSize {
			return Peeled{}, fmt.Errorf("cell content has %d bytes; the limit is %d", contentSize, message.MaxEncodedSize)
		}
		peeled.Content = body[lengthSize:][:contentSize]
		return peeled, nil
	}
	entrySize := indexSize + GetHeaderSize(codec.fanout, layer+1)
	for entries := plaintext[bodyKeySize:]; len(entries) > 0; entries = entries[entrySize:] {
		child := &wire.Cell{Round: cell.Round, Layer: cell.Layer + 1, Header: entries[indexSize:entrySize], Body: body}
		peeled.Children = append(peeled.Children, wire.AddressedPacket{
			To: roster.Index(binary.BigEndian.Uint32(entries)), Packet: wire.Packet{Cell: child},
		})
	}
	return peeled, nil
}

// buildAssociatedData binds a header to its network, round, layer and body, so
// that the next honest relay drops a changed or moved cell.
func (codec *Codec) buildAssociatedData(round uint64, layer int, body []byte) []byte {
	bodyHash := sha256.Sum256(body)
	data := append(make([]byte, 0, len(codec.network)+8+1+len(bodyHash)), codec.network[:]...)
	data = append(binary.BigEndian.AppendUint64(data, round), byte(layer))
	return append(data, bodyHash[:]...)
}

// applyBodyLayer adds or removes one layer. A key encrypts a single body, so the
// counter may start at zero.
func applyBodyLayer(key bodyKey, destination, source []byte) {
	block, _ := aes.NewCipher(key[:]) // the key size is valid
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(destination, source)
}
