package inbox_test

import (
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
)

func TestGapOfAnExpiredPredecessorOutlastsAStepBack(t *testing.T) {
	f, channel := newFixture(), newChannel("a")
	first, second := channel.Sign(hour, "first"), channel.Sign(hour+lifetimeHours+1, "second")
	f.setTime(second.Hour().Start())
	f.assertAdd(t, inbox.ResultDelivered, second)
	f.setTime(hour.Start())
	f.assertAdd(t, inbox.ResultRejected, first)
}

func TestStoredGapResolvesNoUnexpiredPredecessor(t *testing.T) {
	f, channel, later := newFixture(), newChannel("a"), hour+lifetimeHours+1
	f.assertAdd(t, inbox.ResultDelivered, channel.Sign(hour, "first"))
	fork := *channel
	channel.Sign(hour, "expired")
	fork.Sign(later, "withheld")
	f.setTime(later.Start())
	f.assertAdd(t, inbox.ResultDelivered, channel.Sign(later, "third"))
	f.restart()
	f.assertAdd(t, inbox.ResultOrphaned, fork.Sign(later, "forged third"))
}

func TestStartWithAWrongDateForgetsNoLiveHour(t *testing.T) {
	f := newFixture()
	f.log.SetProgress(inbox.Progress{CompleteUntil: hour.Start()})
	f.restart()
	wrong := (hour + 4*lifetimeHours).Start()
	f.AdvanceRetention(clock.Instant{Local: clock.Local(wrong), Network: wrong}, true)
	f.Expire(wrong)
	f.restart()
	f.assertAdd(t, inbox.ResultDelivered, newChannel("a").Sign(hour, "tip"))
}

func TestKeysAreForgottenAfterALongAbsence(t *testing.T) {
	f, returnedAt := newFixture(), (hour + 4*lifetimeHours).Start()
	for _, now := range []clock.Network{returnedAt, returnedAt.Add(7 * time.Hour)} {
		f.AdvanceRetention(clock.Instant{Local: clock.Local(now), Network: now}, true)
		f.Expire(now)
	}
	if f.log.FirstIndexedHour() <= hour {
		t.Errorf("the first indexed hour is %d; expected over %d", f.log.FirstIndexedHour(), hour)
	}
}

func TestTimeOfAMinorityDatesNoEntry(t *testing.T) {
	f := newFixture()
	f.now.Network = f.now.Network.Add(2 * time.Hour)
	f.SetTimeTrusted(f.now.Network, false)
	f.AdvanceRetention(f.now, false)
	f.assertAdd(t, inbox.ResultDelivered, newChannel("a").Sign(hour+1, "tip"))
	if f.log.Sync(); f.log.GetLoggedUntil() != hour.Start() {
		t.Errorf("the entry is dated %v ahead", f.log.GetLoggedUntil().Sub(hour.Start()))
	}
}

func TestWatermarkShowsARollbackAfterAStepBack(t *testing.T) {
	f, chain := newFixture(), newChannel("a").SignMany(hour, 2)
	f.assertAdd(t, inbox.ResultDelivered, chain[0])
	f.log.Sync()
	olderCopy := f.log.GetLoggedUntil()
	f.now.Network = f.now.Network.Add(-time.Minute)
	f.assertAdd(t, inbox.ResultDelivered, chain[1])
	f.log.Sync()
	var watermark inbox.Watermark
	watermark.Observe(f.log.GetLoggedUntil())
	if watermark.Observe(olderCopy); watermark.LostUntil == 0 {
		t.Error("the watermark shows no loss")
	}
}
