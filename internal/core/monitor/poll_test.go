package monitor_test

import (
	"slices"
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// The fixture's node never loses its majority, as in the first seconds of a real cut.
func TestMonitorSignsNothingInAMinority(t *testing.T) {
	for _, secondCount := range []int{5, 6, 7, 8, 11, 12} {
		f := newFixture(t)
		f.run(20 + secondCount) // varies the time from the cut to the next poll
		last := f.getBitmap()
		f.isOffline = func(member roster.Index) bool { return member >= 45 }
		if f.run(secondCount); f.getBitmap() != last {
			t.Errorf("cut of %d s: bitmap %d was signed; expected none after %d", secondCount, f.getBitmap().Serial(), last.Serial())
		}
		f.isOffline = func(roster.Index) bool { return false }
		for range 10 {
			if f.run(1); f.countLeftOut(0, 99) != 0 || f.getBitmap().HopSuccess() != 255 {
				t.Fatalf("cut of %d s: %d relays are left out, and hop success is %d; expected 0 and 255", secondCount, f.countLeftOut(0, 99), f.getBitmap().HopSuccess())
			}
		}
		if f.getBitmap() == last {
			t.Errorf("cut of %d s: no bitmap was signed within 10 s of the heal", secondCount)
		}
	}
}

func TestPollCountsEachRelayOnceAndSurvivesLoss(t *testing.T) {
	f := newFixture(t)
	now, last := f.getTime(), f.getBitmap()
	tickAt := func(due clock.Local) []wire.AddressedPacket {
		now = clock.Instant{Local: due, Network: clock.Network(due)}
		f.monitor.Tick(now, true)
		return slices.DeleteFunc(f.Output.Take().Packets, func(sent wire.AddressedPacket) bool { return sent.Packet.Probe == nil })
	}
	waitForPoll := func() (sent []wire.AddressedPacket) {
		for len(sent) == 0 {
			for member := range roster.Index(memberCount) {
				f.monitor.HandleHeartbeat(now, member, &wire.Heartbeat{}) // so that no relay is overdue
			}
			sent = tickAt(f.monitor.NextTick())
		}
		return sent
	}
	waitForPoll() // these probes are lost
	repeated := waitForPoll()
	if len(repeated) != memberCount-1 {
		t.Fatalf("%d probes were repeated; expected %d", len(repeated), memberCount-1)
	}
	nonce := repeated[0].Packet.Probe.Nonce
	for member := range roster.Index(memberCount) {
		f.monitor.HandleProbeReply(now, member/2, &wire.ProbeReply{Nonce: nonce})
		f.monitor.HandleProbeReply(now, member, &wire.ProbeReply{Nonce: nonce + 1})
	}
	if tickAt(now.Local); f.getBitmap() != last {
		t.Fatal("a bitmap was signed after valid replies from only half of the relays")
	}
	f.monitor.HandleProbeReply(now, memberCount/2, &wire.ProbeReply{Nonce: nonce})
	tickAt(f.monitor.NextTick())
	if lead := f.getBitmap().GetActivation().Sub(now.Network); f.getBitmap() == last || lead < availability.ActivationDelay {
		t.Errorf("the newest bitmap has %v to spread; expected a new one with at least %v", lead, availability.ActivationDelay)
	}
}
