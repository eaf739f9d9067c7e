package wire_test

import (
	"bytes"
	"reflect"
	"testing"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

func newCell(headerSize int) wire.Packet {
	return wire.Packet{Cell: &wire.Cell{Round: 1 << 40, Layer: 3, Header: bytes.Repeat([]byte{1}, headerSize), Body: bytes.Repeat([]byte{2}, wire.CellBodySize)}}
}

var (
	probe      = wire.Packet{Probe: &wire.Probe{Nonce: 7}}
	probeReply = wire.Packet{ProbeReply: &wire.ProbeReply{Nonce: 7, Time: clock.Instant{Local: -1, Network: 2}}}
	packets    = []wire.Packet{newCell(64), probe, probeReply, {Acknowledgment: &wire.Acknowledgment{Round: 1 << 40, LaterRounds: 0x8001}}, {Heartbeat: &wire.Heartbeat{IsPortClosed: true, Delays: wire.Delays{Transit: 255, Scheduling: 3, BusyShare: 1}}},
		{Heartbeat: &wire.Heartbeat{Reports: []wire.DutyReport{{Round: 1 << 40, Layer: 2, Digests: []wire.KeyDigest{1, 1, 65535}}, {Digests: make([]wire.KeyDigest, 4)}}}},
		{TokenBatch: &wire.TokenBatch{Nonce: 3, Blocks: wire.TokenBlocks{7: {255: 1}}}}, {TokenBatch: &wire.TokenBatch{IsReply: true}},
		{ProbeReply: &wire.ProbeReply{Epoch: 3, SyncedHeight: 1 << 40, Load: wire.NewLoadReport(1e6, 0.5, 16, true), Flood: (wire.ReportIssued | wire.ReportSaturated).WithTokenWait(1 << 42)}},
		{Keepalive: &wire.Keepalive{}}, {Probe: &wire.Probe{Nonce: 7, Forwarding: &wire.Forwarding{Prober: 1, Target: 1 << 19}}},
		{ProbeReply: &wire.ProbeReply{Nonce: 7, Forwarding: &wire.Forwarding{Prober: 1, Target: 2, Tag: wire.ForwardingTag{15: 3}}}},
		{Probe: &wire.Probe{Forwarding: &wire.Forwarding{Prober: 1, Target: 2, Proxying: &wire.Proxying{Proxy: 3, Gateway: 1 << 19}}}},
		{Release: &wire.Release{Round: 1 << 40, Message: []byte("message")}},
		{PathOrder: &wire.PathOrder{Round: 1 << 40, Seed: [16]byte{9}, Path: []roster.Index{4, 1 << 19}}},
	}
)

func TestPacketsRoundTrip(t *testing.T) {
	for _, packet := range packets {
		encoded := wire.AppendPacket(nil, packet)
		if parsed, err := wire.ParsePacket(encoded); err != nil || !reflect.DeepEqual(parsed, packet) || packet.Size() != len(encoded) {
			t.Errorf("%+v of size %d has %d bytes and parses as %+v, %v", packet, packet.Size(), len(encoded), parsed, err)
		}
	}
}

func TestReplyIsNoLargerThanItsProbe(t *testing.T) {
	if probeReply.Size() > probe.Size() {
		t.Errorf("a probe has %d bytes and its reply %d", probe.Size(), probeReply.Size())
	}
}

func TestParsePacketRejectsMalformedInput(t *testing.T) {
	encodedProbe := wire.AppendPacket(nil, probe)
	for name, encoded := range map[string][]byte{
		"empty":               nil,
		"unknown kind":        append([]byte{0xff}, encodedProbe[1:]...),
		"short probe":         encodedProbe[:len(encodedProbe)-1],
		"nonzero padding":     append(bytes.Clone(encodedProbe[:len(encodedProbe)-1]), 1),
		"cell with no header": wire.AppendPacket(nil, newCell(0)),
		"empty release":       wire.AppendPacket(nil, wire.Packet{Release: &wire.Release{}}),
		"oversize release":    wire.AppendPacket(nil, wire.Packet{Release: &wire.Release{Message: make([]byte, wire.CellBodySize)}}),
		"oversize cell":       wire.AppendPacket(nil, newCell(wire.MaxPacketSize)),
	} {
		if packet, err := wire.ParsePacket(encoded); err == nil {
			t.Errorf("%s: parsed as %+v", name, packet)
		}
	}
}

func FuzzParsePacket(f *testing.F) {
	for _, packet := range packets {
		f.Add(wire.AppendPacket(nil, packet))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if packet, err := wire.ParsePacket(encoded); err == nil && (!bytes.Equal(wire.AppendPacket(nil, packet), encoded) || packet.Size() != len(encoded)) {
			t.Errorf("%x encodes as %x, of size %d", encoded, wire.AppendPacket(nil, packet), packet.Size())
		}
	})
}
