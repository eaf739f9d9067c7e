//go:build !linux

package diskio

import "errors"

func (opened osFile) SyncData() error { return opened.Sync() }

func (osFile) Preallocate(int64, int64) error { return errors.ErrUnsupported }

func writeDirectly(File, []byte, int64) error { return errors.ErrUnsupported }
