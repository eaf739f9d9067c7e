package diskio

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"
)

func writeDirectly(file File, data []byte, offset int64) error {
	if retrying, isWrapped := file.(retryingFile); isWrapped {
		file = retrying.File
	}
	opened, isReal := file.(osFile)
	if !isReal {
		return errors.ErrUnsupported
	}
	flags, err := unix.FcntlInt(opened.Fd(), unix.F_GETFL, 0)
	if err == nil {
		_, err = unix.FcntlInt(opened.Fd(), unix.F_SETFL, flags|unix.O_DIRECT)
	}
	if err != nil {
		return err
	}
	_, writeErr := opened.WriteAt(data, offset)
	_, err = unix.FcntlInt(opened.Fd(), unix.F_SETFL, flags)
	return cmp.Or(writeErr, err)
}
