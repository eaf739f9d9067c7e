//go:build !linux

package transport

// Only Linux segments and coalesces datagrams.

type segmentControl []byte

func tunePacketSocket(int) segmentControl { return nil }

func (control segmentControl) encodeSize(int) []byte { return control }
