package inbox_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/propertytest"
)

func TestVersionsInAnyOrderAreDeliveredOnceAndInOrder(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		const count = 4
		originals, renewed := newChannel("a").SignVersions(hour, hour+1, count)
		_, latest := newChannel("a").SignVersions(hour, hour+2, count)
		f := newFixture()
		f.setTime((hour + 2).Start())
		versions := rapid.Permutation(slices.Concat(originals, renewed, latest)).Draw(t, "versions")
		versions = versions[:rapid.IntRange(1, len(versions)).Draw(t, "count")]
		for _, version := range versions {
			f.Add(f.now, version)
		}
		expectedCount := 0
		for slices.ContainsFunc(versions, func(added *message.Message) bool { return int(added.Sequence()) == expectedCount+1 }) {
			expectedCount++
		}
		delivered := f.readLog()
		if !slices.EqualFunc(delivered, originals[:expectedCount], func(a, b *message.Message) bool { return a != nil && a.ID() == b.ID() }) {
			t.Fatalf("the log has %d entries; expected the first %d messages in order", len(delivered), expectedCount)
		}
		if expectedCount == count && len(f.ListOrphans()) > 0 {
			t.Fatalf("%d orphans remain", len(f.ListOrphans()))
		}
	})
}

func TestLatestPermittedVersionIsNeverDeliveredAfterTheFirst(t *testing.T) {
	f := newFixture()
	f.Inbox = inbox.New(f.log, roster.Parameters{Scalars: roster.Scalars{MessageLifetimeHours: 24}}, &f.counters)
	lastHour := hour + f.GetRenewalSpan()
	originals, renewed := newChannel("a").SignVersions(hour, lastHour, 1)
	f.assertAdd(t, inbox.ResultDelivered, originals...)
	for now := lastHour.Start(); now < f.GetExpiry(lastHour+1); now = now.Add(10 * time.Minute) {
		f.setTime(now)
		f.assertAdd(t, inbox.ResultRejected, renewed...)
	}
	if f.log.FirstIndexedHour() <= hour {
		t.Error("the first version's key has not been forgotten")
	}
}

func TestGapOfASkippedMessageOutlastsItsVersions(t *testing.T) {
	f := newFixture()
	originals, renewed := newChannel("a").SignVersions(hour, hour+lifetimeHours, 2)
	f.assertAdd(t, inbox.ResultOrphaned, originals[1])
	if isSkipped, err := f.SkipMessage(f.now.Network, f.GetKey(originals[0].Fingerprint())); !isSkipped {
		t.Fatal("the message was not skipped:", err)
	}
	f.restart()
	f.setTime((hour + 2*lifetimeHours).Start())
	f.assertAdd(t, inbox.ResultRejected, renewed...)
	// A full table drops the gaps of expired hours.
	if gaps := f.log.ReadChannelGaps(); len(gaps) != 1 || f.IsExpired(f.now.Network, gaps[0].Hour) {
		t.Errorf("the gaps are %+v; expected one that has not expired", gaps)
	}
}
