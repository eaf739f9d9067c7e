package store

import (
	"errors"
	"maps"
	"os"
	"slices"

	"treecast/internal/core/inbox"
)

// Parity cannot restore a key file that is lost as a whole. So a file that the indexes can no longer
// rebuild gets a mirror: a second file with the same blocks and fence pointers at the same offsets.

const keyMirrorSuffix = ".mirror"

// readMirror is readChecksummed for the mirror. It returns nil without an error if the block is missing or invalid.
func (opened *keyFile) readMirror(blockIndex int, buffer []byte) ([]byte, error) {
	mirror, err := opened.files.openFile(opened.path+keyMirrorSuffix, os.O_RDONLY, 0)
	if err == nil {
		defer closeQuietly(mirror)
		_, err = mirror.ReadAt(buffer, getBlockOffset(blockIndex))
	}
	if err != nil && !isDamage(err) {
		return nil, err
	}
	if content, isValid := verifyChecksum(buffer, opened.getSeed(blockIndex)); isValid && err == nil {
		return content, nil
	}
	return nil, nil
}

// mirrorKeyFiles gives a mirror to each file that has keys of positions before retainedStart. A failure
// must not stop retention, which frees a full disk, so the next call tries again.
func (log *diskLog) mirrorKeyFiles(retainedStart inbox.Position) {
	log.mutex.Lock()
	files := slices.Concat(slices.Collect(maps.Values(log.keyFiles))...)
	log.mutex.Unlock()
	for _, opened := range files {
		if opened.First < retainedStart && !opened.hasMirror && opened.isIntact() && !log.isUsingReserve {
			opened.hasMirror = log.writeMirror(opened) == nil
		}
	}
}

// isMirrorIntact reads the whole mirror. A bad page counts as damage, because the key file has the same keys.
func (opened *keyFile) isMirrorIntact() (bool, error) {
	for index := range opened.getBlockCount() + 1 {
		if content, err := opened.readMirror(index, make([]byte, opened.getChecksummedSize(index))); isBadPage(err) {
			return false, nil
		} else if content == nil {
			return false, err
		}
	}
	return true, nil
}

// writeMirror replaces a mirror that is not intact.
func (log *diskLog) writeMirror(opened *keyFile) error {
	blockCount, path := opened.getBlockCount(), opened.path+keyMirrorSuffix
	fences := appendChecksum(appendValue(nil, opened.fences), 0, opened.getSeed(blockCount))
	if isIntact, err := opened.isMirrorIntact(); isIntact || err != nil {
		return err
	}
	// A damaged mirror may have the only copy of a block. Maintenance then replaces both files.
	if err := opened.visitKeys(func(keyEntry) {}); err != nil || !opened.isIntact() || opened.dependsOnMirror.Load() {
		return errors.Join(err, ErrCorrupt)
	}
	if err := removeIfExists(log.files, path); err != nil {
		return err
	}
	mirror, err := log.files.openFile(path, os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return err
	}
	if err = opened.copyBlocks(mirror); err == nil {
		err = writeAndSync(mirror, fences, getBlockOffset(blockCount))
	}
	if err := errors.Join(err, mirror.Close(), log.files.syncDirectory(log.directory)); err != nil {
		return errors.Join(err, log.files.remove(path))
	}
	return nil
}

// copyBlocks durably writes the file's header and verified blocks to mirror.
func (opened *keyFile) copyBlocks(mirror file) error {
	if _, err := mirror.WriteAt(appendFileHeader(nil, keyFileMagic), 0); err != nil {
		return err
	}
	buffer := new([keyBlockSize]byte)
	for index := range opened.getBlockCount() {
		block, err := opened.readBlock(index, buffer)
		if block == nil {
			return errors.Join(err, ErrCorrupt)
		}
		if _, err := mirror.WriteAt(appendChecksum(slices.Clone(block), 0, opened.getSeed(index)), getBlockOffset(index)); err != nil {
			return err
		}
	}
	return mirror.syncData()
}
