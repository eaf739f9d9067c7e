package probe

import (
	"testing"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

func TestNoBatchConfirmsTheTimeAfterAFreezeOfBothClocks(t *testing.T) {
	f := newFixture(t)
	f.run(10*time.Second, f.reply)
	expected := f.now.Add(-batchInterval)
	f.run(batchInterval, func(to roster.Index, nonce uint64) {
		later := f.now.Add(3 * time.Hour)
		f.HandleReply(f.now, to, &wire.ProbeReply{Nonce: nonce, Time: clock.Instant{Local: later, Network: clock.Network(later)}})
	})
	if actual := f.GetTimeConfirmedAt(); actual != expected {
		t.Errorf("the time is confirmed at %d; expected the last batch before the freeze, at %d", actual, expected)
	}
}
