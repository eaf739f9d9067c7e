// Package onion builds and peels the cells of a relay tree.
//
// The header of a relay's cell is sealed to that relay and holds
//
//	body key(16) { delay(1) child index(3) child header }
//
// The body has one AES-CTR layer per tree layer. All relays of one layer under
// one root copy share their body key, because their outputs must stay equal for
// the leaves to reach the same plaintext. Root copies share nothing,
// unless they merge: those wrap one cell for the merge layer in independent outer layers.
package onion

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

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

const (
	// delayShift is the position of the delay in a child's entry.
	delayShift = 24
	// noChild replaces each child's entry in the header of a relay at which cover ends.
	noChild = ^uint32(0)
)

type bodyKey [bodyKeySize]byte

// HeaderID identifies a sealed header, for replay detection.
type HeaderID [keys.Size]byte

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

// Peeled is a cell with one layer removed.
type Peeled struct {
	HeaderID HeaderID
	// Children are the cells for the next layer. Their addresses are unchecked. Cover
	// that ends at this relay has none.
	Children []wire.AddressedPacket
	// Content is the encoded message at a leaf, unchecked. It is empty for cover.
	Content []byte
	// Successors are the further encoded messages of the cell.
	Successors [][]byte
	key        bodyKey
}

// Peel authenticates a cell that is addressed to this node and removes one layer.
func (codec *Codec) Peel(cell *wire.Cell) (Peeled, error) {
	layer := int(cell.Layer)
	if layer < 1 || layer > codec.fanout.LayerCount() ||
		len(cell.Header) != GetHeaderSize(codec.fanout, layer) || len(cell.Body) != wire.CellBodySize {
		return Peeled{}, fmt.Errorf("no cell for layer %d has %d header bytes and %d body bytes", layer, len(cell.Header), len(cell.Body))
	}
	plaintext, err := codec.cipher.Open(codec.buildAssociatedData(cell.Round, layer, cell.Delay, cell.Body), cell.Header)
	if err != nil {
		return Peeled{}, fmt.Errorf("open cell header: %w", err)
	}
	body := make([]byte, wire.CellBodySize)
	applyBodyLayer(bodyKey(plaintext), body, cell.Body)
	peeled := Peeled{HeaderID: HeaderID(cell.Header), key: bodyKey(plaintext)}
	if layer == codec.fanout.LayerCount() {
		contents, err := decodeContents(body)
		if len(contents) > 0 {
			peeled.Content, peeled.Successors = contents[0], contents[1:]
		}
		return peeled, err
	}
	entrySize := indexSize + GetHeaderSize(codec.fanout, layer+1)
	for entries := plaintext[bodyKeySize:]; len(entries) > 0; entries = entries[entrySize:] {
		entry := binary.BigEndian.Uint32(entries)
		if entry == noChild {
			continue
		}
		delay := uint8(entry >> delayShift)
		child := &wire.Cell{
			Round: cell.Round + uint64(delay), Layer: cell.Layer + 1, Delay: delay,
			Header: entries[indexSize:entrySize], Body: body,
		}
		peeled.Children = append(peeled.Children, wire.AddressedPacket{
			To: roster.Index(entry % (1 << delayShift)), Packet: wire.Packet{Cell: child},
		})
	}
	return peeled, nil
}

// buildAssociatedData binds a header to its network, round, layer, delay and body, so
// that the next honest relay drops a changed or moved cell.
func (codec *Codec) buildAssociatedData(round uint64, layer int, delay uint8, body []byte) []byte {
	bodyHash := sha256.Sum256(body)
	data := append(make([]byte, 0, len(codec.network)+8+1+1+len(bodyHash)), codec.network[:]...)
	data = append(binary.BigEndian.AppendUint64(data, round), byte(layer), delay)
	return append(data, bodyHash[:]...)
}

// applyBodyLayer adds or removes one layer. A key encrypts a single body, so the
// counter may start at zero.
func applyBodyLayer(key bodyKey, destination, source []byte) {
	block, _ := aes.NewCipher(key[:]) // the key size is valid
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(destination, source)
}
