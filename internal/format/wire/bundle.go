package wire

import (
	"encoding/binary"
	"errors"
)

// A bundle is several cells in place of one packet: kindBundle { size(2) cell }. It holds no smaller
// kind of packet, so a byte of it causes no more work or replies than a byte of a single cell.
const (
	kindBundle     = 255
	cellLengthSize = 2
)

var errMalformedBundle = errors.New("bundle does not consist of at least two cells")

// GetBundleSize returns the length of the result of AppendBundle for at least two cells, and an upper bound for one.
func GetBundleSize(cells []Packet) int {
	size := 1
	for _, cell := range cells {
		size += cellLengthSize + cell.Size()
	}
	return size
}

// AppendBundle appends the encoding of cells, which is that of a packet if there is only one.
func AppendBundle(encoded []byte, cells []Packet) []byte {
	if len(cells) == 1 {
		return AppendPacket(encoded, cells[0])
	}
	encoded = append(encoded, kindBundle)
	for _, cell := range cells {
		encoded = AppendPacket(binary.BigEndian.AppendUint16(encoded, uint16(cell.Size())), cell)
	}
	return encoded
}

// ParseBundle appends the cells of a bundle, or the packet of ParsePacket, to packets. They refer to encoded.
func ParseBundle(packets []Packet, encoded []byte) ([]Packet, error) {
	if len(encoded) == 0 || encoded[0] != kindBundle {
		packet, err := ParsePacket(encoded)
		return append(packets, packet), err
	}
	previousCount := len(packets)
	for encoded = encoded[1:]; len(encoded) >= cellLengthSize; {
		end := min(cellLengthSize+int(binary.BigEndian.Uint16(encoded)), len(encoded))
		packet, err := ParsePacket(encoded[cellLengthSize:end:end])
		if err != nil || packet.Cell == nil || packet.Size() != int(binary.BigEndian.Uint16(encoded)) {
			return nil, errMalformedBundle
		}
		packets, encoded = append(packets, packet), encoded[end:]
	}
	if len(encoded) > 0 || len(packets) < previousCount+2 {
		return nil, errMalformedBundle
	}
	return packets, nil
}
