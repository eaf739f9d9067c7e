package forward

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"treecast/internal/host/diskio"
)

const (
	authorFileSuffix = ".authors"
	// authorFileSize gives under 2% of false positives up to a million keys.
	authorFileSize = 1 << 20
)

// authorFile is a Bloom filter of the author keys that the webhook may have. It has no false
// negatives, so no flood of tips can make the forwarder drop a retraction.
type authorFile struct {
	path string
	// bits is nil if the file is lost. It then contains every key.
	bits []byte
	// mutex guards the elements of bits.
	mutex *sync.Mutex
}

// openAuthorFile creates a missing file only if isNew, because the webhook may otherwise have any tip.
func openAuthorFile(path string, isNew bool) (authorFile, error) {
	bits, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && isNew {
		bits = make([]byte, authorFileSize)
		err = diskio.WriteFileAtomically(path, bits, 0o600)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return authorFile{}, fmt.Errorf("open the file of author keys: %w", err)
	}
	if len(bits) != authorFileSize {
		bits = nil
	}
	return authorFile{path, bits, new(sync.Mutex)}, nil
}

func (file authorFile) listMissingBits(key string) (indexes []uint32) {
	digest := sha256.Sum256([]byte(key))
	for word := range slices.Chunk(digest[:], 4) {
		if index := binary.BigEndian.Uint32(word) % (8 * authorFileSize); file.bits != nil && file.bits[index/8]&(1<<(index%8)) == 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (file authorFile) mayContainKey(key string) bool {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	return len(file.listMissingBits(key)) == 0
}

// addKey is durable when it returns. It ignores the empty key of an ordinary tip.
func (file authorFile) addKey(key string) error {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if key == "" || len(file.listMissingBits(key)) == 0 {
		return nil
	}
	output, err := os.OpenFile(file.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, index := range file.listMissingBits(key) {
		file.bits[index/8] |= 1 << (index % 8)
		_, writeErr := output.WriteAt(file.bits[index/8:][:1], int64(index/8))
		err = errors.Join(err, writeErr)
	}
	return errors.Join(err, output.Sync(), output.Close())
}
