//go:build !linux

package store

func (opened osFile) syncData() error { return opened.Sync() }
