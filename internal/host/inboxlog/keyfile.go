package inboxlog

import (
	"bufio"
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"
	"sync/atomic"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const (
	keyFileSuffix = ".keys"

	// keyBlockSize sets the memory for fence pointers: 8 bytes per block, or
	// 1.35 MB for 48 hours at 500 keys per second.
	keyBlockSize = 8192
	keyEntrySize = 16
	keysPerBlock = (keyBlockSize - diskformat.ChecksumSize) / keyEntrySize

	// Beyond maxOpenHourCount hours with keys, each read opens its file. A long outage of the directories closes no hour.
	maxOpenHourCount = 128
)

// keyFileInfo describes an immutable file of one hour's keys in ascending order.
type keyFileInfo struct {
	// ID is random. It names the file and seeds its checksums.
	ID       uint64
	Hour     message.Hour
	KeyCount uint32
	// First and End delimit the positions of the keys.
	First, End inbox.Position
}

func (info keyFileInfo) getName() string {
	return fmt.Sprintf("%d-%016x%s", info.Hour, info.ID, keyFileSuffix)
}

func (info keyFileInfo) getBlockCount() int {
	return (int(info.KeyCount) + keysPerBlock - 1) / keysPerBlock
}

// getSeed returns the checksum seed of a block. The fence pointers count as the
// block after the last.
func (info keyFileInfo) getSeed(blockIndex int) uint32 { return uint32(info.ID) + uint32(blockIndex) }

// getChecksummedSize returns the size of a block, or of the fence pointers, with its checksum.
func (info keyFileInfo) getChecksummedSize(blockIndex int) int {
	if blockIndex == info.getBlockCount() {
		return 8*blockIndex + diskformat.ChecksumSize
	}
	return min(keysPerBlock, int(info.KeyCount)-blockIndex*keysPerBlock)*keyEntrySize + diskformat.ChecksumSize
}

// getBlockOffset leaves the first block to the file header, to align the others.
func getBlockOffset(blockIndex int) int64 { return int64(blockIndex+1) * keyBlockSize }

type keyEntry struct {
	short    message.ShortID
	position inbox.Position
}

func compareKeyEntries(a, b keyEntry) int { return cmp.Compare(a.short, b.short) }

func (entry keyEntry) precedes(other keyEntry) bool {
	return entry.short < other.short || entry.short == other.short && entry.position > other.position
}

// keyBlock is the verified keys of one block.
type keyBlock []byte

func (block keyBlock) getCount() int { return len(block) / keyEntrySize }

func (block keyBlock) getEntry(index int) keyEntry {
	data := block[index*keyEntrySize:][:keyEntrySize]
	return keyEntry{message.ShortID(byteOrder.Uint64(data)), inbox.Position(byteOrder.Uint64(data[8:]))}
}

// keyFile is an open key file.
type keyFile struct {
	keyFileInfo
	files diskio.FileSystem
	path  string
	// file is nil if the file could not be opened, or maxOpenHourCount was reached.
	file diskio.File
	// restored is the block that the parity has restored, if any.
	restored atomic.Pointer[restoredBlock]
	// isParityInsufficient: the parity is missing, or more than one block is damaged.
	isParityInsufficient atomic.Bool
	// fences has the first key of each block. It is nil if they are unreadable.
	fences []message.ShortID
	// filter, if not nil, has every key of the file.
	filter atomic.Pointer[keyFilter]
	// lookupCount counts while countedHour is the latest hour, and hadManyLookups is about the hour before. The last two belong to the maintenance goroutine.
	lookupCount    atomic.Uint64
	countedHour    message.Hour
	hadManyLookups bool
	// isDamaged asks maintenance to rewrite the file.
	isDamaged atomic.Bool
	// hasBadPage: a read has returned an diskio.ErrBadPage.
	hasBadPage atomic.Bool
	// isDeleted: path did not exist at the last attempt to open it.
	isDeleted atomic.Bool
	// rebuilt caches the result of rebuildKeys.
	rebuilt atomic.Pointer[[]keyEntry]
}

func (log *diskLog) openKeyFile(info keyFileInfo) (*keyFile, error) {
	opened := &keyFile{keyFileInfo: info, files: log.files, path: log.getPath(info.getName())}
	var err error
	if opened.file, err = log.files.OpenFile(opened.path, os.O_RDONLY, 0); err != nil && !diskio.IsDamage(err) && !diskio.IsBadPage(err) {
		return nil, err
	}
	if err := opened.loadFences(); err != nil && !diskio.IsBadPage(err) {
		opened.close()
		return nil, err
	}
	log.limitDescriptors(opened)
	return opened, nil
}

// limitDescriptors closes a file that no lookup can use yet, if too many are open.
func (log *diskLog) limitDescriptors(opened *keyFile) {
	log.mutex.Lock()
	hourCount := len(log.keyFiles)
	log.mutex.Unlock()
	if hourCount >= maxOpenHourCount {
		opened.close()
		opened.file = nil
	}
}

func (opened *keyFile) loadFences() error {
	blockCount := opened.getBlockCount()
	content, err := opened.readChecksummed(blockCount, make([]byte, opened.getChecksummedSize(blockCount)))
	opened.fences = slices.Grow(opened.fences, len(content)/8)
	for fence := range slices.Chunk(content, 8) {
		opened.fences = append(opened.fences, message.ShortID(byteOrder.Uint64(fence)))
	}
	return err
}

// readAt uses the path once the open file has failed, so that it notices a deletion or a replacement.
func (opened *keyFile) readAt(buffer []byte, offset int64) (err error) {
	source := opened.file
	if source == nil || opened.hasBadPage.Load() {
		if source, err = opened.files.OpenFile(opened.path, os.O_RDONLY, 0); err != nil {
			opened.isDeleted.Store(diskio.IsDamage(err))
			return err
		}
		defer diskio.CloseQuietly(source)
	}
	_, err = source.ReadAt(buffer, offset)
	return err
}

// readChecksummed fills buffer from a block's offset and returns the content. If that is
// missing or invalid, it marks the file as damaged and returns nil without an error.
func (opened *keyFile) readChecksummed(blockIndex int, buffer []byte) ([]byte, error) {
	if restored := opened.restored.Load(); restored != nil && restored.index == blockIndex {
		return restored.content, nil
	}
	readErr := opened.readAt(buffer, getBlockOffset(blockIndex))
	if content, isValid := diskformat.VerifyChecksum(buffer, opened.getSeed(blockIndex)); isValid && readErr == nil {
		return content, nil
	}
	if readErr != nil && !diskio.IsDamage(readErr) && !diskio.IsBadPage(readErr) {
		return nil, readErr
	}
	content, parityErr := opened.restoreBlock(blockIndex, len(buffer))
	if content != nil {
		return content, nil
	}
	for _, err := range []error{parityErr, readErr} {
		if err != nil && !diskio.IsDamage(err) {
			opened.hasBadPage.CompareAndSwap(false, diskio.IsBadPage(err))
			return nil, err
		}
	}
	opened.isDamaged.Store(true)
	return nil, nil
}

// readBlock returns nil if the block is damaged.
func (opened *keyFile) readBlock(blockIndex int, buffer *[keyBlockSize]byte) (keyBlock, error) {
	return opened.readChecksummed(blockIndex, buffer[:opened.getChecksummedSize(blockIndex)])
}

// needsRebuild reports whether the file is to be replaced with the help of the indexes, which
// begin at start. A bad page may hold the only copy of a removed entry's key, so its file is kept.
func (opened *keyFile) needsRebuild(start inbox.Position) bool {
	if opened.hasBadPage.Load() && !opened.isDeleted.Load() {
		return opened.First >= start
	}
	return opened.isDamaged.Load()
}

func (opened *keyFile) mayContain(short message.ShortID) bool {
	filter := opened.filter.Load()
	return filter == nil || filter.mayContain(short)
}

// find needs no read if the filter excludes short, and otherwise one, or
// one per block if the fence pointers are damaged.
func (opened *keyFile) find(short message.ShortID, buffer *[keyBlockSize]byte) (lookup, error) {
	if !opened.mayContain(short) {
		return lookup{}, nil
	}
	first, end := 0, opened.getBlockCount()
	if opened.fences != nil {
		end = sort.Search(end, func(i int) bool { return opened.fences[i] > short })
		first = max(end-1, 0)
	}
	for blockIndex := first; blockIndex < end; blockIndex++ {
		block, err := opened.readBlock(blockIndex, buffer)
		if err != nil {
			return lookup{}, err
		}
		index, isFound := sort.Find(block.getCount(), func(i int) int { return cmp.Compare(short, block.getEntry(i).short) })
		if isFound {
			return lookup{block.getEntry(index).position, true}, nil
		}
	}
	return lookup{}, nil
}

// visitKeys calls visit for each key of the intact blocks.
func (opened *keyFile) visitKeys(visit func(keyEntry)) error {
	return mergeKeySources([]keySource{opened.newSource()}, visit)
}

// verifyBlocks reads the file as visitKeys does, but decodes no key.
func (opened *keyFile) verifyBlocks() error {
	buffer := new([keyBlockSize]byte)
	for blockIndex := range opened.getBlockCount() {
		if _, err := opened.readBlock(blockIndex, buffer); err != nil && !diskio.IsBadPage(err) {
			return err
		}
	}
	return nil
}

func (opened *keyFile) close() {
	if opened.file != nil {
		diskio.CloseQuietly(opened.file)
	}
}

// keySource yields batches of keys in ascending order, and then an empty one. A
// batch is valid until the next call.
type keySource func() ([]keyEntry, error)

func newSliceSource(entries []keyEntry) keySource {
	return func() (batch []keyEntry, _ error) {
		batch, entries = entries, nil
		return batch, nil
	}
}

// newSource skips damaged blocks and bad pages, which set isDamaged and hasBadPage.
func (opened *keyFile) newSource() keySource {
	buffer, batch, blockIndex := new([keyBlockSize]byte), make([]keyEntry, 0, keysPerBlock), 0
	return func() ([]keyEntry, error) {
		for batch = batch[:0]; len(batch) == 0 && blockIndex < opened.getBlockCount(); blockIndex++ {
			block, err := opened.readBlock(blockIndex, buffer)
			if err != nil && !diskio.IsBadPage(err) {
				return nil, err
			}
			for i := range block.getCount() {
				batch = append(batch, block.getEntry(i))
			}
		}
		return batch, nil
	}
}

// isIntact reports whether no read of the file has had to skip a block.
func (opened *keyFile) isIntact() bool { return !opened.isDamaged.Load() && !opened.hasBadPage.Load() }

// mergeKeySources calls emit for each distinct key in ascending order, with its highest position.
func mergeKeySources(sources []keySource, emit func(keyEntry)) (err error) {
	batches := make([][]keyEntry, len(sources))
	for i, source := range sources {
		if batches[i], err = source(); err != nil {
			return err
		}
	}
	var previous message.ShortID
	for isFirst := true; ; isFirst = false {
		least := -1
		for i, batch := range batches {
			if len(batch) > 0 && (least < 0 || batch[0].precedes(batches[least][0])) {
				least = i
			}
		}
		if least < 0 {
			return nil
		}
		if entry := batches[least][0]; isFirst || entry.short != previous {
			emit(entry)
			previous = entry.short
		}
		if batches[least] = batches[least][1:]; len(batches[least]) == 0 {
			if batches[least], err = sources[least](); err != nil {
				return err
			}
		}
	}
}

// writeKeyFile merges sources into a durable file. It sets info's ID and KeyCount.
func (log *diskLog) writeKeyFile(info keyFileInfo, sources []keySource) (*keyFile, error) {
	info.ID, info.KeyCount = diskformat.GenerateRandomID(), 0
	path := log.getPath(info.getName())
	created := &keyFile{keyFileInfo: info, files: log.files, path: path}
	var err error
	if created.file, err = log.files.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, diskio.FileMode); err != nil {
		return nil, err
	}
	output := bufio.NewWriterSize(io.NewOffsetWriter(created.file, 0), 16*keyBlockSize)
	block := diskformat.AppendHeader(make([]byte, 0, keyBlockSize), keyFileFormat)
	writeBlock := func() {
		clear(block[len(block):keyBlockSize])
		_, _ = output.Write(block[:keyBlockSize]) // Flush returns the first error.
		block = block[:0]
	}
	writeBlock()
	parity := make([]byte, keyBlockSize)
	finishBlock := func() {
		block = diskformat.AppendChecksum(block, 0, info.getSeed(len(created.fences)-1))
		subtle.XORBytes(parity, parity, block)
		writeBlock()
	}
	readErr := mergeKeySources(sources, func(entry keyEntry) {
		if len(block) == 0 {
			created.fences = append(created.fences, entry.short)
		}
		block = byteOrder.AppendUint64(byteOrder.AppendUint64(block, uint64(entry.short)), uint64(entry.position))
		if created.KeyCount++; len(block) == keysPerBlock*keyEntrySize {
			finishBlock()
		}
	})
	if len(block) > 0 {
		finishBlock()
	}
	created.fences = slices.Clone(created.fences)
	_, _ = output.Write(diskformat.AppendChecksum(diskformat.AppendValue(nil, created.fences), 0, info.getSeed(len(created.fences))))
	_, _ = output.Write(parity)
	if err := errors.Join(readErr, output.Flush(), created.file.SyncData(), log.files.SyncDirectory(log.directory)); err != nil {
		created.close()
		return nil, errors.Join(err, log.files.Remove(path))
	}
	log.limitDescriptors(created)
	return created, nil
}
