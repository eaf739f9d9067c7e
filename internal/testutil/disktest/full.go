package disktest

import (
	"io/fs"
	"syscall"

	"treecast/internal/host/diskio"
)

// FullFileSystem is the real one, on which no file can grow, as if another program took every freed block.
type FullFileSystem struct{ diskio.OS }

type fixedSizeFile struct{ diskio.File }

// OpenFile implements diskio.FileSystem.
func (files FullFileSystem) OpenFile(path string, flag int, mode fs.FileMode) (diskio.File, error) {
	opened, err := files.OS.OpenFile(path, flag, mode)
	return fixedSizeFile{opened}, err
}

func (opened fixedSizeFile) WriteAt(data []byte, offset int64) (int, error) {
	if size, _ := opened.GetSize(); offset+int64(len(data)) > size {
		return 0, syscall.ENOSPC
	}
	return opened.File.WriteAt(data, offset)
}
