package onion

import (
	"encoding/binary"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// The plaintext of a header has one entry for each position among the relay's children. Twins have the same
// plaintext, so their parent holds it once, encrypted under a key of that pair:
//
//	plaintext:          body key(16) { entry }
//	entry of a relay:   index(4) header
//	entry of a pair:    index(4) sealed pair key(64) index(4) sealed pair key(64) encrypted plaintext
//	header of a relay:  sealed plaintext
//	header of a twin:   sealed pair key(64) encrypted plaintext
//
// Each seal of a pair key covers the encrypted plaintext, so one twin cannot change what the other reads.

const sealedKeySize = HeaderOverhead + bodyKeySize

// headerLayout describes the headers of one layer.
type headerLayout struct {
	twinCount int
	// A header has sealedSize bytes that are its relay's own, followed by sharedSize bytes that its twin has too.
	sealedSize, sharedSize int
}

func (layout headerLayout) getSize() int { return layout.sealedSize + layout.sharedSize }

func (layout headerLayout) getEntrySize() int {
	return layout.twinCount*(indexSize+layout.sealedSize) + layout.sharedSize
}

// computeLayouts returns the layouts by layer, with an empty one after the leaves.
func computeLayouts(parameters roster.Parameters) []headerLayout {
	layouts := make([]headerLayout, parameters.Fanout.LayerCount()+2)
	for layer := parameters.Fanout.LayerCount(); layer >= 1; layer-- {
		plaintextSize := bodyKeySize + parameters.Fanout.ChildCount(layer)*layouts[layer+1].getEntrySize()
		layouts[layer] = headerLayout{twinCount: 1, sealedSize: HeaderOverhead + plaintextSize}
		if parameters.IsPairLayer(layer) {
			layouts[layer] = headerLayout{twinCount: roster.PairSize, sealedSize: sealedKeySize, sharedSize: plaintextSize}
		}
	}
	return layouts
}

// GetHeaderSize returns the size of the header of every cell for layer.
func GetHeaderSize(parameters roster.Parameters, layer int) int {
	return computeLayouts(parameters)[layer].getSize()
}

// position is the cells of the relay, or of the twins, at one position of a tree.
type position []wire.AddressedPacket

func (builder Builder) startPlaintext(layer int, key bodyKey) []byte {
	return append(make([]byte, 0, builder.layouts[layer].getSize()), key[:]...)
}

// appendEntry adds child to the plaintext of a header of layer. In the last layer of a
// tree that ends early, it adds as many bytes that name no child.
func (builder Builder) appendEntry(plaintext []byte, layer int, child position) []byte {
	layout := builder.layouts[layer+1]
	if layer == builder.Depth {
		return append(binary.BigEndian.AppendUint32(plaintext, noChild), make([]byte, layout.getEntrySize()-indexSize)...)
	}
	for _, twin := range child {
		plaintext = binary.BigEndian.AppendUint32(plaintext, uint32(twin.To))
		plaintext = append(plaintext, twin.Packet.Cell.Header[:layout.sealedSize]...)
	}
	return append(plaintext, child[0].Packet.Cell.Header[layout.sealedSize:]...)
}

// appendChildren is the inverse of appendEntry. The cells get body, and follow parent.
func (codec *Codec) appendChildren(children []wire.AddressedPacket, parent *wire.Cell, entry, body []byte) []wire.AddressedPacket {
	if binary.BigEndian.Uint32(entry) == noChild {
		return children
	}
	layout := codec.layouts[parent.Layer+1]
	sharedStart := len(entry) - layout.sharedSize
	for own := range slices.Chunk(entry[:sharedStart], indexSize+layout.sealedSize) {
		child := Duty{Relay: roster.Index(binary.BigEndian.Uint32(own)), Round: parent.Round, Layer: int(parent.Layer) + 1}
		children = append(children, child.addressCell(append(own[indexSize:], entry[sharedStart:]...), body)) // own has no spare capacity
	}
	return children
}

// sealPosition returns a cell with body for each of relays, which replace duty.Relay. It overwrites plaintext.
func (builder Builder) sealPosition(duty Duty, relays []roster.Index, associatedData, plaintext, body []byte) position {
	var shared []byte
	if builder.layouts[duty.Layer].twinCount > 1 {
		pairKey := builder.drawKey()
		builder.cipher.ApplyLayer(pairKey, plaintext, plaintext)
		shared, plaintext = plaintext, pairKey[:]
		associatedData = slices.Concat(associatedData, shared)
	}
	cells := make(position, len(relays))
	for index, relay := range relays {
		duty.Relay = relay
		cells[index] = duty.addressCell(append(builder.sealHeader(nil, relay, associatedData, plaintext), shared...), body)
	}
	return cells
}

func (builder Builder) sealHeader(output []byte, relay roster.Index, associatedData, plaintext []byte) []byte {
	header, err := builder.cipher.Seal(output, builder.Random, relay, associatedData, plaintext)
	if err != nil {
		// The relay's roster key is unusable. It counts as one more faulty relay,
		// and the rest of the tree is emitted as usual.
		header = make([]byte, HeaderOverhead+len(plaintext))
		_, _ = builder.Random.Read(header)
	}
	return header
}

// openHeader returns the plaintext of a header that has the size of layer.
func (codec *Codec) openHeader(layer int, associatedData, header []byte) ([]byte, error) {
	layout := codec.layouts[layer]
	shared := header[layout.sealedSize:]
	opened, err := codec.cipher.Open(append(associatedData, shared...), header[:layout.sealedSize])
	if err != nil || layout.twinCount == 1 {
		return opened, err
	}
	plaintext := make([]byte, len(shared))
	codec.cipher.ApplyLayer(bodyKey(opened), plaintext, shared)
	return plaintext, nil
}
