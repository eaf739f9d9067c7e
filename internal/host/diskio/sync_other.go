//go:build !linux

package diskio

func (opened osFile) SyncData() error { return opened.Sync() }
