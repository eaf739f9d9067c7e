package inbox_test

import (
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
)

// newFixtureWithExpiredOrphans returns an inbox with a time gap, in which all originals but the first have expired as orphans.
func newFixtureWithExpiredOrphans(t *testing.T) (f *fixture, originals, renewed []*message.Message) {
	f = newFixture()
	f.log.SetProgress(inbox.Progress{MissedUntil: hour.Start()})
	originals, renewed = newChannel("a").SignVersions(hour, hour+f.GetRenewalSpan(), 3)
	f.assertAdd(t, inbox.ResultOrphaned, originals[2], originals[1])
	f.setTime(f.GetExpiry(hour))
	f.setTime(f.GetExpiry(renewed[0].Hour()) - 1)
	f.assertLog(t)
	return f, originals, renewed
}

func TestExpiredOrphansAreDeliveredOnceNoRenewalCanArrive(t *testing.T) {
	f, originals, renewed := newFixtureWithExpiredOrphans(t)
	for offset := range message.Hour(2) {
		f.setTime(f.GetExpiry(renewed[0].Hour() + offset))
		f.assertLog(t, nil, originals[1], originals[2])
	}
}

func TestRenewedVersionsReplaceExpiredOrphans(t *testing.T) {
	f, originals, renewed := newFixtureWithExpiredOrphans(t)
	f.assertAdd(t, inbox.ResultDelivered, renewed[:2]...)
	f.setTime(f.GetExpiry(renewed[0].Hour()))
	f.assertLog(t, renewed[0], renewed[1], originals[2])
}

func TestExpiredOrphanIsNotDeliveredAfterAGapThatCoversIt(t *testing.T) {
	f, _, renewed := newFixtureWithExpiredOrphans(t)
	f.assertAdd(t, inbox.ResultOrphaned, renewed[2])
	if isSkipped, err := f.SkipMessage(f.now.Network, f.GetKey(renewed[1].Fingerprint())); !isSkipped {
		t.Fatalf("SkipMessage returned false, %v", err)
	}
	f.setTime(f.GetExpiry(renewed[0].Hour()))
	f.assertLog(t, nil, renewed[2])
}

func TestExpiredOrphanPrecedesASuccessorOfALaterHour(t *testing.T) {
	f, channel := newFixture(), newChannel("a")
	f.log.SetProgress(inbox.Progress{MissedUntil: hour.Start()})
	second, third := channel.SignMany(hour, 2)[1], channel.Sign(hour+1, "third")
	f.assertAdd(t, inbox.ResultOrphaned, third, second)
	f.setTime(f.GetExpiry(hour))
	f.assertLog(t, nil, second, third)
}
