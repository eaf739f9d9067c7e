package store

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

// getFormatVersion returns the version in which this build writes the files with magic.
// It reads all earlier versions too.
func getFormatVersion(magic string) uint32 {
	if magic == keyFileMagic {
		return 2
	}
	if magic == manifestMagic {
		return 4
	}
	if magic == outboxMagic {
		return 8
	}
	return 1
}

// The first bytes of each kind of file, which its version follows.
const (
	manifestMagic = "TCmanif\n"
	segmentMagic  = "TCsegmt\n"
	indexMagic    = "TCindex\n"
	keyFileMagic  = "TCkeyfl\n"
	hiddenMagic   = "TChiddn\n"
	outboxMagic   = "TCoutbx\n"
)

const (
	fileHeaderSize = len(manifestMagic) + 4
	checksumSize   = 4
	listCountSize  = 4
)

var (
	byteOrder  = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func appendFileHeader(output []byte, magic string) []byte {
	return byteOrder.AppendUint32(append(output, magic...), getFormatVersion(magic))
}

// readFileVersion returns the version in the header with which data begins.
func readFileVersion(data []byte) uint32 { return byteOrder.Uint32(data[len(manifestMagic):]) }

// appendChecksum appends the CRC-32C of output[start:]. The seed binds the bytes
// to their file and location, so that stale or misplaced data is invalid.
func appendChecksum(output []byte, start int, seed uint32) []byte {
	return byteOrder.AppendUint32(output, crc32.Update(seed, castagnoli, output[start:]))
}

// verifyChecksum is the inverse of appendChecksum.
func verifyChecksum(data []byte, seed uint32) (content []byte, isValid bool) {
	size := len(data) - checksumSize
	if size < 0 || crc32.Update(seed, castagnoli, data[:size]) != byteOrder.Uint32(data[size:]) {
		return nil, false
	}
	return data[:size:size], true
}

func generateRandomID() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never returns an error.
	return byteOrder.Uint64(random[:])
}

// encodeDocument frames the body of a file that is always replaced as a whole.
func encodeDocument(magic string, network keys.NetworkID, body []byte) []byte {
	return appendChecksum(append(append(appendFileHeader(nil, magic), network[:]...), body...), 0, 0)
}

// decodeDocument is the inverse of encodeDocument.
func decodeDocument(magic string, network keys.NetworkID, data []byte) ([]byte, error) {
	if len(data) < fileHeaderSize+len(network)+checksumSize || !bytes.HasPrefix(data, []byte(magic)) {
		return nil, fmt.Errorf("%w: invalid header", ErrCorrupt)
	}
	if version, newest := readFileVersion(data), getFormatVersion(magic); version == 0 || version > newest {
		return nil, fmt.Errorf("%w %d; this build reads versions up to %d", ErrUnknownVersion, version, newest)
	}
	content, isValid := verifyChecksum(data, 0)
	if !isValid {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	if stored := keys.NetworkID(content[fileHeaderSize:]); stored != network {
		return nil, fmt.Errorf("%w: it has network ID %x; expected %x", ErrWrongNetwork, stored[:], network[:])
	}
	return content[fileHeaderSize+len(network):], nil
}

// appendValue appends a value of a fixed-size type, or a slice of such values.
func appendValue[Value any](output []byte, value Value) []byte {
	output, err := binary.Append(output, byteOrder, value)
	if err != nil {
		panic(err) // Value does not have a fixed size.
	}
	return output
}

// appendList appends the count and the values.
func appendList[Value any](output []byte, values []Value) []byte {
	return appendValue(byteOrder.AppendUint32(output, uint32(len(values))), values)
}

// decoder consumes a document's body. After an error it yields zero values.
type decoder struct {
	remaining []byte
	err       error
}

func decodeValue[Value any](input *decoder) (value Value) {
	if input.err == nil {
		var size int
		size, input.err = binary.Decode(input.remaining, byteOrder, &value)
		input.remaining = input.remaining[size:]
	}
	return value
}

func decodeList[Value any](input *decoder) []Value {
	count := decodeValue[uint32](input)
	if uint64(count)*uint64(binary.Size(new(Value))) > uint64(len(input.remaining)) {
		input.err = io.ErrUnexpectedEOF
	}
	if input.err != nil || count == 0 {
		return nil
	}
	values := make([]Value, count)
	var size int
	size, input.err = binary.Decode(input.remaining, byteOrder, values)
	input.remaining = input.remaining[size:]
	return values
}

// finish returns an error unless the body was consumed exactly.
func (input *decoder) finish() error {
	if input.err == nil && len(input.remaining) > 0 {
		input.err = errors.New("trailing bytes")
	}
	if input.err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, input.err)
	}
	return nil
}
