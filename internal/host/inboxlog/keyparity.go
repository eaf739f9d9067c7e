package inboxlog

import (
	"crypto/subtle"

	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// After retention, a key file has the only copy of its keys. It therefore ends with the XOR
// of its blocks, which restores one damaged or unreadable block.

type restoredBlock struct {
	index   int
	content []byte
}

func (info keyFileInfo) getParityOffset() int64 {
	return getBlockOffset(info.getBlockCount()) + int64(8*info.getBlockCount()+diskformat.ChecksumSize)
}

// restoreBlock returns the verified content of a block of size bytes, or nil if the parity cannot restore it.
func (opened *keyFile) restoreBlock(blockIndex, size int) ([]byte, error) {
	if blockIndex == opened.getBlockCount() || opened.isParityInsufficient.Load() {
		return nil, nil
	}
	sum, buffer := make([]byte, size), make([]byte, size)
	err := opened.readAt(sum, opened.getParityOffset())
	for index := 0; index < opened.getBlockCount() && err == nil; index++ {
		if index != blockIndex {
			err = opened.readAt(buffer, getBlockOffset(index))
			subtle.XORBytes(sum, sum, buffer)
		}
	}
	if err != nil && !diskio.IsDamage(err) {
		return nil, err
	}
	content, isValid := diskformat.VerifyChecksum(sum, opened.getSeed(blockIndex))
	if isValid {
		opened.restored.Store(&restoredBlock{blockIndex, content})
	}
	opened.isParityInsufficient.Store(!isValid)
	return content, nil
}
