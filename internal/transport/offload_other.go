//go:build !linux

package transport

// Only Linux segments and coalesces datagrams.

const controlBufferSize = 0

type segmentControl []byte

func tunePacketSocket(int) segmentControl { return nil }

func (control segmentControl) encodeSize(int) []byte { return control }

func parseSegmentSize([]byte) int { return 0 }
