package probe

import (
	"testing"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

func TestMedianClaimIsCurrentAtTheFirstProofAfterAPause(t *testing.T) {
	const claim = clock.Network(time.Hour)
	for claimingCount, expected := range map[roster.Index]clock.Network{20: 0, 80: claim} {
		f := newFixture(t)
		f.run(30*time.Second, f.reply)
		for f.now = f.now.Add(time.Minute); !f.HasRecentProof(f.now); {
			f.run(batchInterval, func(to roster.Index, nonce uint64) {
				reply := &wire.ProbeReply{Nonce: nonce, Time: clock.Instant{Local: f.now, Network: clock.Network(f.now)}}
				if to <= claimingCount {
					reply.MissedUntil = claim
				}
				f.HandleReply(f.now, to, reply)
			})
		}
		if actual := f.GetMedianClaim(clock.Network(f.now)); actual != expected {
			t.Errorf("GetMedianClaim is %d with %d claiming relays; expected %d", actual, claimingCount, expected)
		}
	}
}
