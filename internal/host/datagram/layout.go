// Package datagram turns an encoded packet into authenticated, encrypted,
// equal-sized datagrams with Reed-Solomon parity, and back, and repairs a packet
// that lost more than its parity. It has no sockets and no handshake.
// docs/wire-format.md specifies the format:
//
//	version(1) sender(3) packet ID(11) fragment index(1) | packet size(2) fragment | tag(16)
//
// The first part is clear text and the second is encrypted. The packet ID is
// random, and together with the fragment index it is the ChaCha20-Poly1305 nonce.
// The command "go test -run '^$' -bench Cell" measures the encryption.
package datagram

import "treecast/internal/format/wire"

// Sizes in bytes.
const (
	// PathMTU bounds every IP packet that may pass a router. It is the least that IPv6 allows, and fits tunnels.
	PathMTU = 1280
	// IPOverhead is the size of the IPv6 and UDP headers.
	IPOverhead = 40 + 8
	// MaxSize is the largest UDP payload that fits PathMTU.
	MaxSize = PathMTU - IPOverhead
	// MaxJumboSize is the largest UDP payload of Sealer.SealWhole. It holds four cells of the default trees.
	MaxJumboSize = 24 << 10
	// Overhead is the part of each datagram that is not its fragment.
	Overhead = headerSize + lengthSize + tagSize

	nonceOffset  = 4
	packetIDSize = 11
	indexOffset  = nonceOffset + packetIDSize
	headerSize   = indexOffset + 1
	lengthSize   = 2
	tagSize      = 16

	maxFragmentSize = MaxSize - Overhead
	maxDataCount    = (wire.MaxPacketSize + maxFragmentSize - 1) / maxFragmentSize
)

// Layout describes the datagrams of one packet.
type Layout struct {
	// DataCount is the number of datagrams, of either kind, that restore the packet.
	DataCount   int
	ParityCount int
	// DatagramSize is the UDP payload of each datagram, in bytes.
	DatagramSize int
}

// GetLayout returns the layout of a packet of packetSize bytes, from 1 to
// wire.MaxPacketSize. A packet that fits one datagram gets no parity.
func GetLayout(packetSize, parityFragments int) Layout {
	if packetSize <= maxFragmentSize {
		return getWholeLayout(packetSize)
	}
	dataCount := (packetSize + maxFragmentSize - 1) / maxFragmentSize
	return Layout{
		DataCount:    dataCount,
		ParityCount:  parityFragments,
		DatagramSize: Overhead + (packetSize+dataCount-1)/dataCount,
	}
}

func getWholeLayout(packetSize int) Layout {
	return Layout{DataCount: 1, DatagramSize: Overhead + packetSize}
}

// DatagramCount returns the number of datagrams sent, parity included.
func (layout Layout) DatagramCount() int { return layout.DataCount + layout.ParityCount }

func (layout Layout) getFragmentSize() int { return layout.DatagramSize - Overhead }

func isValidPacketSize(packetSize int) bool {
	return packetSize >= 1 && packetSize <= wire.MaxPacketSize
}
