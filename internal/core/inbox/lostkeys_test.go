package inbox_test

import (
	"testing"
	"time"
)

func TestReplayIsNotDeliveredEarlyAfterTheLossOfItsKey(t *testing.T) {
	for name, run := range map[string]func(*desk, time.Duration){"with checkpoints": (*desk).runWithHeads, "without checkpoints": (*desk).run} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			replayed := d.newChannel().Sign(hour, "replayed")
			d.add(replayed)
			d.list(replayed)
			d.signer.RaiseFloor(len(d.signer.Checkpoints))
			d.runWithHeads(time.Minute)
			d.log.RetainLast(0)
			d.log.LoseRemovedKeys()
			d.log.Sync()
			d.crash()
			d.add(replayed)
			if d.CountPooled() != 1 {
				t.Fatalf("the pool has %d messages; expected the replay, whose key is lost", d.CountPooled())
			}
			if run(d, 30*time.Second); d.log.Start() != 1 || d.log.End() != 1 {
				t.Errorf("the log has the positions from %d to %d; expected only the removed entry", d.log.Start(), d.log.End())
			}
		})
	}
}
