package store

import (
	"crypto/subtle"
	"slices"

	"treecast/internal/format/keys"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// The outbox has the only copy of its pending tips. So parity follows its document, with which the XOR
// of all pages of the file is zero. That restores any one page. A file that a full disk has written has no parity.

const outboxPageSize = 4 << 10

// computeOutboxParity returns the outboxPageSize bytes that follow document.
func computeOutboxParity(document []byte) []byte {
	sum, offset := sumPages(document), len(document)%outboxPageSize
	return slices.Concat(sum[offset:], sum[:offset])
}

// sumPages returns the XOR of the pages of data.
func sumPages(data []byte) []byte {
	sum := make([]byte, outboxPageSize)
	for page := range slices.Chunk(data, outboxPageSize) {
		subtle.XORBytes(sum, sum, page)
	}
	return sum
}

// findOutboxDocument returns the intact document with which the file's content data begins, or nil.
func findOutboxDocument(data []byte) []byte {
	for _, document := range [][]byte{data[:max(len(data)-outboxPageSize, 0)], data} {
		if _, isValid := diskformat.VerifyChecksum(document, 0); isValid && len(document) > diskformat.HeaderSize+len(keys.NetworkID{}) {
			return document
		}
	}
	return nil
}

// readOutboxFile returns the file's content with a damaged or unreadable page restored, and its document. That is the whole content if it is not intact.
func readOutboxFile(files diskio.FileSystem, path string) (data, document []byte, err error) {
	if data, err = diskio.ReadFile(files, path); err != nil && !diskio.IsBadPage(err) {
		return nil, nil, err
	}
	if document = findOutboxDocument(data); document != nil {
		return data, document, nil
	}
	// With the marker, the parity may be that of an earlier content, and would undo an erasure.
	if _, markerErr := diskio.GetFileSize(files, path+outboxMarkerSuffix); markerErr == nil {
		return data, data, err
	}
	difference := sumPages(data)
	for page := range slices.Chunk(data, outboxPageSize) {
		subtle.XORBytes(page, page, difference)
		if document = findOutboxDocument(data); document != nil {
			return data, document, nil
		}
		subtle.XORBytes(page, page, difference)
	}
	return data, data, err
}
