package monitor

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/keepalive"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/csprng"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

func TestSamplerConfirmsOnlyAbsentRelaysThatAreSilent(t *testing.T) {
	members := rostertest.NewNetwork(t, 200, nil).Roster
	listFirst := func(count int) schedule.Absence {
		absence := make(schedule.Absence, 25)
		for relay := range count {
			absence[relay/8] |= 1 << (relay % 8)
		}
		return absence
	}
	for seed := range byte(50) {
		sampler, now := &OfflineSampler{Self: 199, Random: csprng.New([32]byte{seed}), Output: &wire.Output{}}, clock.Local(time.Hour)
		// The first 24% of the relays are offline.
		for range openBatchCount + closedBatchCount {
			if sampler.ConfirmsShare(listFirst(48), 0.24) {
				t.Fatal("an incomplete sample confirms the share")
			}
			now = now.Add(sampleBatchInterval)
			sampler.Tick(now, members, true, true)
			for _, sent := range sampler.Output.Take().Packets {
				// Another relay cannot answer for an offline one.
				sampler.HandleProbeReply(max(sent.To, roster.Index(48)), &wire.ProbeReply{Nonce: sent.Packet.Probe.Nonce})
			}
		}
		for _, test := range []struct {
			absentCount int
			share       float64
			expected    bool
		}{{48, 0.24, true}, {100, 0.24, true}, {100, 0.34, false}, {28, 0.24, false}} {
			if sampler.ConfirmsShare(listFirst(test.absentCount), test.share) != test.expected {
				t.Errorf("seed %d: the sampler disagrees with %+v", seed, test)
			}
		}
		if sampler.Tick(now.Add(time.Minute), members, true, true); sampler.ConfirmsShare(listFirst(48), 0.24) {
			t.Fatal("a sample from before a pause confirms the share")
		}
	}
}

// A directory that has just started or been appointed cannot send to an outbound relay before that relay's next keepalive.
func TestNewDirectoryDoesNotTakeOutboundRelaysForOffline(t *testing.T) {
	const outboundCount, startedAt = 80, clock.Local(time.Hour)
	members := rostertest.NewNetwork(t, 200, func(_ *roster.Parameters, members []roster.Member) { rostertest.MakeOutbound(members[:outboundCount]) }).Roster
	absence := append(slices.Repeat(schedule.Absence{0xff}, outboundCount/8), make(schedule.Absence, 15)...)
	for _, areOnline := range []bool{true, false} {
		sampler, isConfirmed := &OfflineSampler{Self: 199, Random: csprng.New([32]byte{}), Output: &wire.Output{}}, false
		for now := startedAt; now < startedAt.Add(2*keepalive.MaxInterval); now = now.Add(sampleBatchInterval) {
			sampler.Tick(now, members, true, true)
			for _, sent := range sampler.Output.Take().Packets {
				if sent.To >= outboundCount || areOnline && now.Sub(startedAt) >= keepalive.MaxInterval*time.Duration(sent.To+1)/outboundCount {
					sampler.HandleProbeReply(sent.To, &wire.ProbeReply{Nonce: sent.Packet.Probe.Nonce})
				}
			}
			isConfirmed = isConfirmed || sampler.ConfirmsShare(absence, 0.3)
		}
		if isConfirmed == areOnline {
			t.Errorf("the outbound relays are online: %t; the offline share is confirmed: %t", areOnline, isConfirmed)
		}
	}
}
