package store

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync"

	"treecast/internal/core/inbox"
	"treecast/internal/host/diskio"
	"treecast/internal/host/inboxlog"
)

const (
	frameTableName = "frames"
	// A slot is digest(16) position(8) data(8). One that was never used is zero.
	frameSlotSize, frameDigestSize = 32, 16
	framePageSize                  = 32 * frameSlotSize
	// residentPageCount is the size of the first level, which stays in memory. Each further level is four times its predecessor.
	residentPageCount = 256
)

type framePage [framePageSize]byte

// getChecksum is never 0.
func (page *framePage) getChecksum() uint32 { return crc32.ChecksumIEEE(page[:]) | 1 }

// FrameRecord is a value of a FrameTable. It expires when retention removes Position.
type FrameRecord struct {
	Position inbox.Position
	Data     uint64
}

// FrameTable is a hash table that lasts until Close, evicts nothing, and overflows to a file. A key has one page
// in each level, and is in the first of them that had room. Its methods are safe for concurrent use.
type FrameTable struct {
	log   *inboxlog.Store
	files diskio.FileSystem
	path  string

	mutex sync.Mutex
	// salt keeps a member from choosing keys that share their pages.
	salt   string
	opened diskio.File
	// resident has the first level, and the pages whose write has failed.
	resident map[int]*framePage
	// checksums has 0 for an empty page. One in the page itself would not detect a lost write.
	checksums []uint32
	buffer    framePage
	err       error
}

// GetFrameTable returns the table of package conversation.
func (store *Store) GetFrameTable() *FrameTable { return store.frames }

// Reset removes all records, the file and the error.
func (table *FrameTable) Reset() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.opened != nil {
		diskio.CloseQuietly(table.opened)
		_ = table.files.Remove(table.path) // Its content is never read again.
	}
	table.salt, table.opened, table.resident, table.checksums, table.err = rand.Text(), nil, map[int]*framePage{}, nil, nil
}

// Err returns the failure that has lost records. All calls return it until Reset.
func (table *FrameTable) Err() error {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.err
}

// GetRecord returns the latest record of key, unless that has expired.
func (table *FrameTable) GetRecord(key []byte) (record FrameRecord, exists bool, err error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if slot := table.findSlot(key); table.err == nil && slot.isLive {
		return slot.record, true, nil
	}
	return FrameRecord{}, false, table.err
}

// PutRecord replaces the record of key.
func (table *FrameTable) PutRecord(key []byte, record FrameRecord) error {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	slot := table.findSlot(key)
	if page := table.readPage(slot.pageIndex); table.err == nil {
		copy(page[slot.offset:], binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(slot.digest[:frameDigestSize], uint64(record.Position)), record.Data))
		table.writePage(slot.pageIndex, page)
	}
	return table.err
}

type frameSlot struct {
	digest            [sha256.Size]byte
	pageIndex, offset int
	// isLive: record belongs to the key, and has not expired.
	isLive bool
	record FrameRecord
}

// findSlot returns the slot that has key, or else the first that is expired or unused.
func (table *FrameTable) findSlot(key []byte) frameSlot {
	slot, start := frameSlot{digest: sha256.Sum256(append([]byte(table.salt), key...))}, table.log.GetStartPosition()
	hash, hasVacancy := binary.BigEndian.Uint64(slot.digest[frameDigestSize:]), false
	for firstIndex, pageCount := 0, residentPageCount; table.err == nil; firstIndex, pageCount = firstIndex+pageCount, 4*pageCount {
		pageIndex := firstIndex + int(hash%uint64(pageCount))
		page := table.readPage(pageIndex)
		for offset := 0; offset < framePageSize; offset += frameSlotSize {
			stored := (*[frameSlotSize]byte)(page[offset:])
			record := FrameRecord{inbox.Position(binary.BigEndian.Uint64(stored[frameDigestSize:])), binary.BigEndian.Uint64(stored[frameDigestSize+8:])}
			hasKey, isUnused := bytes.Equal(stored[:frameDigestSize], slot.digest[:frameDigestSize]), [frameDigestSize]byte(stored[:]) == [frameDigestSize]byte{}
			if hasKey || !hasVacancy && (isUnused || record.Position < start) {
				slot.pageIndex, slot.offset, slot.record, slot.isLive, hasVacancy = pageIndex, offset, record, hasKey && record.Position >= start, true
			}
			if hasKey || isUnused { // A page with an unused slot has never overflowed.
				return slot
			}
		}
	}
	return slot
}

// readPage returns a page that the next call may overwrite. It sets err if that page is lost.
func (table *FrameTable) readPage(index int) *framePage {
	if page := table.resident[index]; page != nil {
		return page
	}
	if index >= len(table.checksums) || table.checksums[index] == 0 {
		table.buffer = framePage{}
	} else if _, err := table.opened.ReadAt(table.buffer[:], int64(index)*framePageSize); err != nil || table.buffer.getChecksum() != table.checksums[index] {
		table.err = fmt.Errorf("page %d of %s is damaged or unreadable", index, table.path)
	}
	return &table.buffer
}

func (table *FrameTable) writePage(index int, page *framePage) {
	if index >= residentPageCount && table.storePage(index, page) == nil {
		table.checksums = slices.Grow(table.checksums, max(index+1-len(table.checksums), 0))[:max(index+1, len(table.checksums))]
		table.checksums[index] = page.getChecksum()
		delete(table.resident, index)
	} else if page == &table.buffer {
		table.resident[index] = new(*page)
	}
}

func (table *FrameTable) storePage(index int, page *framePage) (err error) {
	if table.opened == nil {
		if table.opened, err = table.files.OpenFile(table.path, os.O_RDWR|os.O_CREATE, diskio.FileMode); err != nil {
			return err
		}
	}
	_, err = table.opened.WriteAt(page[:], int64(index)*framePageSize)
	return err
}
