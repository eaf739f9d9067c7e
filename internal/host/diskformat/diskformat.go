// Package diskformat has the encodings that all stored files share: headers, checksums, values and lists. See docs/disk-format.md.
package diskformat

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"treecast/internal/format/keys"
)

// Errors that the errors of this package wrap.
var (
	// ErrWrongNetwork: a file was written for another network.
	ErrWrongNetwork = errors.New("the file belongs to another network")
	// ErrUnknownVersion: a file was written by an incompatible build.
	ErrUnknownVersion = errors.New("unknown format version")
	// ErrCorrupt: a file is damaged.
	ErrCorrupt = errors.New("corrupt data")
)

// Format is a kind of file. Its header is Magic, which has MagicSize bytes, and a version.
type Format struct {
	Magic string
	// Version is the one that this build writes. It reads all earlier ones too.
	Version uint32
}

// Sizes in bytes.
const (
	MagicSize     = 8
	HeaderSize    = MagicSize + 4
	ChecksumSize  = 4
	ListCountSize = 4
)

var (
	byteOrder = binary.BigEndian
	// Castagnoli is the table of CRC-32C.
	Castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// AppendHeader appends the magic and the version of format.
func AppendHeader(output []byte, format Format) []byte {
	return byteOrder.AppendUint32(append(output, format.Magic...), format.Version)
}

// ReadVersion returns the version in the header with which data begins.
func ReadVersion(data []byte) uint32 { return byteOrder.Uint32(data[MagicSize:]) }

// AppendChecksum appends the CRC-32C of output[start:]. The seed binds the bytes
// to their file and location, so that stale or misplaced data is invalid.
func AppendChecksum(output []byte, start int, seed uint32) []byte {
	return byteOrder.AppendUint32(output, crc32.Update(seed, Castagnoli, output[start:]))
}

// VerifyChecksum is the inverse of AppendChecksum.
func VerifyChecksum(data []byte, seed uint32) (content []byte, isValid bool) {
	size := len(data) - ChecksumSize
	if size < 0 || crc32.Update(seed, Castagnoli, data[:size]) != byteOrder.Uint32(data[size:]) {
		return nil, false
	}
	return data[:size:size], true
}

// GenerateRandomID returns a cryptographically random value.
func GenerateRandomID() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never returns an error.
	return byteOrder.Uint64(random[:])
}

// EncodeDocument frames the body of a file that is always replaced as a whole.
func EncodeDocument(format Format, network keys.NetworkID, body []byte) []byte {
	return AppendChecksum(append(append(AppendHeader(nil, format), network[:]...), body...), 0, 0)
}

// DecodeDocument is the inverse of EncodeDocument.
func DecodeDocument(format Format, network keys.NetworkID, data []byte) ([]byte, error) {
	if len(data) < HeaderSize+len(network)+ChecksumSize || !bytes.HasPrefix(data, []byte(format.Magic)) {
		return nil, fmt.Errorf("%w: invalid header", ErrCorrupt)
	}
	if version, newest := ReadVersion(data), format.Version; version == 0 || version > newest {
		return nil, fmt.Errorf("%w %d; this build reads versions up to %d", ErrUnknownVersion, version, newest)
	}
	content, isValid := VerifyChecksum(data, 0)
	if !isValid {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	if stored := keys.NetworkID(content[HeaderSize:]); stored != network {
		return nil, fmt.Errorf("%w: it has network ID %x; expected %x", ErrWrongNetwork, stored[:], network[:])
	}
	return content[HeaderSize+len(network):], nil
}

// AppendValue appends a value of a fixed-size type, or a slice of such values.
func AppendValue[Value any](output []byte, value Value) []byte {
	output, err := binary.Append(output, byteOrder, value)
	if err != nil {
		panic(err) // Value does not have a fixed size.
	}
	return output
}

// AppendList appends the count and the values.
func AppendList[Value any](output []byte, values []Value) []byte {
	return AppendValue(byteOrder.AppendUint32(output, uint32(len(values))), values)
}

// Decoder consumes a document's body. After an error it yields zero values.
type Decoder struct {
	Remaining []byte
	Err       error
}

// DecodeValue is the inverse of AppendValue.
func DecodeValue[Value any](input *Decoder) (value Value) {
	if input.Err == nil {
		var size int
		size, input.Err = binary.Decode(input.Remaining, byteOrder, &value)
		input.Remaining = input.Remaining[size:]
	}
	return value
}

// DecodeList is the inverse of AppendList.
func DecodeList[Value any](input *Decoder) []Value {
	count := DecodeValue[uint32](input)
	if uint64(count)*uint64(binary.Size(new(Value))) > uint64(len(input.Remaining)) {
		input.Err = io.ErrUnexpectedEOF
	}
	if input.Err != nil || count == 0 {
		return nil
	}
	values := make([]Value, count)
	var size int
	size, input.Err = binary.Decode(input.Remaining, byteOrder, values)
	input.Remaining = input.Remaining[size:]
	return values
}

// Finish returns an error unless the body was consumed exactly.
func (input *Decoder) Finish() error {
	if input.Err == nil && len(input.Remaining) > 0 {
		input.Err = errors.New("trailing bytes")
	}
	if input.Err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, input.Err)
	}
	return nil
}
