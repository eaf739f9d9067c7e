package wire

import (
	"encoding/binary"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

// MaxKeyDigestCount bounds a DutyReport. It exceeds the largest batch.
const MaxKeyDigestCount = 4096

const (
	// A kind, a round and one byte precede the items of both packets.
	monitorPrefixSize = 1 + 8 + 1
	pathSeedSize      = 16
)

// KeyDigest shows that a relay has opened a cell. Only the cell's builder and that
// relay can compute it, and it does not link the cell to any other.
type KeyDigest uint16

// DutyReport tells the monitor which cells a relay mixed in one duty.
type DutyReport struct {
	Round uint64
	Layer uint8
	// Digests are in ascending order, which hides the order of arrival.
	Digests []KeyDigest
}

// PathOrder asks a member to emit one more root copy of cover in Round, as a path
// probe of the monitor.
type PathOrder struct {
	Round uint64
	// Delay is the rounds for which the relay of the delay layer holds the probe.
	Delay uint8
	// Seed determines the body keys.
	Seed [pathSeedSize]byte
	// Path has one relay per layer.
	Path []roster.Index
}

// GetRound returns the Round and the Delay of the probe's Cell for layer.
func (order *PathOrder) GetRound(layer, delayLayer int) (round uint64, delay uint8) {
	if layer <= delayLayer {
		return order.Round, 0
	}
	if layer == delayLayer+1 {
		delay = order.Delay
	}
	return order.Round + uint64(order.Delay), delay
}

func (report *DutyReport) getSize() int { return monitorPrefixSize + 2*len(report.Digests) }

func (order *PathOrder) getSize() int {
	return monitorPrefixSize + pathSeedSize + 1 + 4*len(order.Path)
}

func appendDutyReport(encoded []byte, report *DutyReport) []byte {
	encoded = append(binary.BigEndian.AppendUint64(append(encoded, kindDutyReport), report.Round), report.Layer)
	for _, digest := range report.Digests {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(digest))
	}
	return encoded
}

func appendPathOrder(encoded []byte, order *PathOrder) []byte {
	encoded = append(binary.BigEndian.AppendUint64(append(encoded, kindPathOrder), order.Round), byte(len(order.Path)))
	encoded = append(append(encoded, order.Seed[:]...), order.Delay)
	for _, relay := range order.Path {
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(relay))
	}
	return encoded
}

// parseMonitorPacket returns false unless encoded is a DutyReport or a PathOrder.
func parseMonitorPacket(encoded []byte) (Packet, bool) {
	if len(encoded) < monitorPrefixSize {
		return Packet{}, false
	}
	round, layer, items := binary.BigEndian.Uint64(encoded[1:]), encoded[monitorPrefixSize-1], encoded[monitorPrefixSize:]
	switch {
	case layer > shape.MaxLayerCount:
	case encoded[0] == kindDutyReport && len(items)%2 == 0 && len(items) <= 2*MaxKeyDigestCount:
		report := &DutyReport{Round: round, Layer: layer, Digests: make([]KeyDigest, 0, len(items)/2)}
		for item := range slices.Chunk(items, 2) {
			report.Digests = append(report.Digests, KeyDigest(binary.BigEndian.Uint16(item)))
		}
		return Packet{DutyReport: report}, slices.IsSorted(report.Digests)
	case encoded[0] == kindPathOrder && len(items) == pathSeedSize+1+4*int(layer):
		order := &PathOrder{Round: round, Delay: items[pathSeedSize], Seed: [pathSeedSize]byte(items)}
		for item := range slices.Chunk(items[pathSeedSize+1:], 4) {
			order.Path = append(order.Path, roster.Index(binary.BigEndian.Uint32(item)))
		}
		return Packet{PathOrder: order}, true
	}
	return Packet{}, false
}
