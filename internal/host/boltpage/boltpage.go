// Package boltpage checks the pages of a bbolt file before bbolt reads or frees them.
package boltpage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"go.etcd.io/bbolt"
)

// bbolt's page format, version 2. A page is a header and an array of elements.
const (
	pageHeaderSize   = 16 // ID, flags, element count, count of overflow pages
	elementSize      = 16
	bucketHeaderSize = 16 // root page ID, sequence; a root of 0 means that the page follows inline

	// A transaction writes the meta page whose ID is its own modulo metaPageCount.
	metaPageCount    = 2
	freelistIDOffset = pageHeaderSize + 32
	pageIDSize       = 8

	branchPageFlag    = 0x01
	leafPageFlag      = 0x02
	freelistPageFlag  = 0x10
	bucketElementFlag = 0x01
)

var (
	pageByteOrder  = binary.NativeEndian
	errInvalidPage = errors.New("a page has an invalid type or size")
)

// pageChecker walks the tree of pages. bbolt trusts their links and sizes, so damage can
// make it loop or allocate without bound, and no recover ends that. Its own Check has
// the same fault.
type pageChecker struct {
	file      io.ReaderAt
	pageSize  int64
	pageCount uint64
	// visited has a bit for each page, indexed by the ID divided by 64.
	visited      map[uint64]uint64
	emptyBuckets EmptyBuckets
}

// EmptyBuckets says whether a file may have an empty bucket.
type EmptyBuckets bool

// The values of EmptyBuckets.
const (
	AllowEmptyBuckets  EmptyBuckets = true
	RefuseEmptyBuckets EmptyBuckets = false
)

// CheckFile returns an error unless the pages of transaction form a tree within file, and the free list names none of them.
func CheckFile(transaction *bbolt.Tx, file io.ReaderAt, emptyBuckets EmptyBuckets) error {
	pageSize := int64(transaction.DB().Info().PageSize)
	checker := pageChecker{file, pageSize, uint64(transaction.Size() / pageSize), map[uint64]uint64{}, emptyBuckets}
	committedID := int64(transaction.ID())
	if transaction.Writable() {
		committedID--
	}
	var freelistID [8]byte
	if _, err := file.ReadAt(freelistID[:], committedID%metaPageCount*pageSize+freelistIDOffset); err != nil {
		return err
	}
	freelist, err := checker.readPage(pageByteOrder.Uint64(freelistID[:]))
	if err != nil {
		return err
	}
	if err := checker.checkTree(uint64(transaction.Cursor().Bucket().RootPage())); err != nil {
		return err
	}
	return checker.checkFreelist(freelist)
}

// checkFreelist must follow checkTree. A commit overwrites the pages that the list names.
func (checker pageChecker) checkFreelist(page []byte) error {
	count, ids := uint64(pageByteOrder.Uint16(page[10:])), page[pageHeaderSize:]
	if count == math.MaxUint16 { // The real count precedes the IDs.
		count, ids = pageByteOrder.Uint64(ids), ids[pageIDSize:]
	}
	if pageByteOrder.Uint16(page[8:]) != freelistPageFlag || count > uint64(len(ids)/pageIDSize) {
		return errInvalidPage
	}
	for index := range count {
		id := pageByteOrder.Uint64(ids[index*pageIDSize:])
		if err := checker.markVisited(id); err != nil {
			return fmt.Errorf("free list: %w", err)
		}
	}
	return nil
}

func (checker pageChecker) markVisited(id uint64) error {
	if id < metaPageCount || id >= checker.pageCount || checker.visited[id/64]>>(id%64)&1 != 0 {
		return fmt.Errorf("page %d is out of range or used twice", id)
	}
	checker.visited[id/64] |= 1 << (id % 64)
	return nil
}

// readPage returns a page with its overflow pages, none of which may have been read before.
func (checker pageChecker) readPage(id uint64) ([]byte, error) {
	header := make([]byte, checker.pageSize)
	if _, err := checker.file.ReadAt(header, int64(id)*checker.pageSize); err != nil {
		return nil, fmt.Errorf("page %d: %w", id, err)
	}
	pageCount := 1 + uint64(pageByteOrder.Uint32(header[12:]))
	if pageByteOrder.Uint64(header) != id {
		return nil, fmt.Errorf("page %d has another ID", id)
	}
	for part := id; part < id+pageCount; part++ {
		if err := checker.markVisited(part); err != nil {
			return nil, err
		}
	}
	if pageCount == 1 {
		return header, nil
	}
	page := make([]byte, int64(pageCount)*checker.pageSize)
	_, err := checker.file.ReadAt(page, int64(id)*checker.pageSize)
	return page, err
}

func (checker pageChecker) checkTree(id uint64) error {
	page, err := checker.readPage(id)
	if err != nil {
		return err
	}
	return checker.checkElements(page)
}

func (checker pageChecker) checkElements(page []byte) error {
	if len(page) < pageHeaderSize {
		return errInvalidPage
	}
	flags, count := pageByteOrder.Uint16(page[8:]), int(pageByteOrder.Uint16(page[10:]))
	if flags != branchPageFlag && flags != leafPageFlag || pageHeaderSize+count*elementSize > len(page) {
		return errInvalidPage
	}
	keyOffsetStart := pageHeaderSize + 4
	if flags == branchPageFlag {
		keyOffsetStart = pageHeaderSize
	} else if count == 0 && checker.emptyBuckets == AllowEmptyBuckets && len(page) == pageHeaderSize {
		return nil // An empty bucket is inline.
	}
	// The first key follows the last element, so its offset confirms count.
	if count == 0 || readSize(page[keyOffsetStart:]) != uint64(count*elementSize) {
		return errInvalidPage
	}
	if flags == branchPageFlag {
		return checker.checkBranch(page, count)
	}
	for index := range count {
		if err := checker.checkLeafElement(page[pageHeaderSize+index*elementSize:]); err != nil {
			return err
		}
	}
	return nil
}

// checkBranch takes a page whose count elements each have a key's offset and size, and a child's ID.
func (checker pageChecker) checkBranch(page []byte, count int) error {
	for index := range count {
		if rest := page[pageHeaderSize+index*elementSize:]; readSize(rest)+readSize(rest[4:]) > uint64(len(rest)) {
			return errInvalidPage
		}
		if err := checker.checkTree(pageByteOrder.Uint64(page[pageHeaderSize+index*elementSize+8:])); err != nil {
			return err
		}
	}
	return nil
}

// checkLeafElement takes the rest of a page, from the flags, the key's offset and size and the value's size on.
func (checker pageChecker) checkLeafElement(rest []byte) error {
	start := readSize(rest[4:]) + readSize(rest[8:])
	end := start + readSize(rest[12:])
	isBucket := pageByteOrder.Uint32(rest)&bucketElementFlag != 0
	switch {
	case start < elementSize, end > uint64(len(rest)), isBucket && end-start < bucketHeaderSize:
		return errInvalidPage
	case !isBucket:
		return nil
	}
	if root := pageByteOrder.Uint64(rest[start:]); root != 0 {
		return checker.checkTree(root)
	}
	return checker.checkElements(rest[start+bucketHeaderSize : end])
}

func readSize(field []byte) uint64 { return uint64(pageByteOrder.Uint32(field)) }
