package wire_test

import (
	"testing"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

func TestTokenWaitSetsNoFlagThatEarlierReleasesReject(t *testing.T) {
	const localTime = clock.Local(1_800_000_000_123_456_789)
	for _, wait := range []time.Duration{0, time.Minute, 64 * time.Minute} {
		sent := wire.ProbeReply{Time: clock.Instant{Local: localTime}, Flood: wire.ReportStrict.WithTokenWait(wait)}
		encoded := wire.AppendPacket(nil, wire.Packet{ProbeReply: &sent})
		parsed, err := wire.ParsePacket(encoded)
		if flags := wire.FloodReport(encoded[len(encoded)-1]); err != nil || flags != wire.ReportStrict {
			t.Fatalf("a wait of %s gives the flags %#x and the error %v", wait, flags, err)
		}
		if reply := parsed.ProbeReply; reply.Flood.GetTokenWait() != wait || reply.Time.Local.Sub(localTime).Abs() > 66*time.Microsecond {
			t.Errorf("%+v arrives as %+v", sent, *reply)
		}
	}
}
