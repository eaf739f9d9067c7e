package outboxfile

import (
	"crypto/subtle"
	"slices"

	"treecast/internal/host/diskformat"
)

// The outbox has the only copy of its pending tips. So a page of parity follows each document,
// with which the XOR of all their pages is zero. That restores any one page.

const pageSize = 4 << 10

func appendParity(document []byte) []byte {
	sum, offset := sumPages(document), len(document)%pageSize
	return append(append(document, sum[offset:]...), sum[:offset]...)
}

// sumPages returns the XOR of the pages of data.
func sumPages(data []byte) []byte {
	sum := make([]byte, pageSize)
	for page := range slices.Chunk(data, pageSize) {
		subtle.XORBytes(sum, sum, page)
	}
	return sum
}

// repairDocument is the inverse of appendParity for a document that ends with a checksum of seed. It repairs
// one page of data in place. It returns nil, and leaves data unchanged, if that is not enough.
func repairDocument(data []byte, seed uint32) []byte {
	if len(data) < pageSize+diskformat.HeaderSize {
		return nil
	}
	document, difference := data[:len(data)-pageSize], sumPages(data)
	// The parity comes first, so that an intact document takes one step.
	for _, page := range slices.Backward(slices.Collect(slices.Chunk(data, pageSize))) {
		subtle.XORBytes(page, page, difference)
		if _, isValid := diskformat.VerifyChecksum(document, seed); isValid {
			return document
		}
		subtle.XORBytes(page, page, difference)
	}
	return nil
}
