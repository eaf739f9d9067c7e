package store

import (
	"errors"
	"io/fs"
	"syscall"
)

func (opened osFile) syncData() error {
	for {
		err := syscall.Fdatasync(int(opened.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, syscall.EINTR) {
			return &fs.PathError{Op: "fdatasync", Path: opened.Name(), Err: err}
		}
	}
}
