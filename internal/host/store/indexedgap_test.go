package store

import (
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/messagetest"
)

func TestChannelGapBeyondTheLimitOutlastsRestartsAndRetention(t *testing.T) {
	const hour = message.Hour(500_000)
	now := clock.Instant{Local: 1, Network: hour.Start()}
	parameters := roster.Parameters{Scalars: roster.Scalars{MessageLifetimeHours: 24}}
	synctest.Test(t, func(t *testing.T) {
		options := Options{files: newMemoryFileSystem(), RetentionAge: time.Minute}
		store := openStore(t, testDirectory, options)
		for serial := range inbox.MaxChannelGapCount {
			gap := inbox.Gap{Sequence: 1, Hour: hour}
			byteOrder.PutUint64(gap.Tag[:], uint64(serial))
			store.Log().AppendGap(gap, now.Network)
		}
		advanceTime(time.Second)
		store.Log().SetProgress(inbox.Progress{MissedUntil: now.Network})
		box := inbox.New(store.Log(), parameters, &counter.Set{})
		addMessage := func(added *message.Message) inbox.Result {
			result := box.Add(now, added)
			for ; result == inbox.ResultUndecided; result = box.Add(now, added) {
				advanceTime(time.Second)
			}
			return result
		}
		chain := messagetest.NewChannel(testNetwork, "a").SignMany(hour, 6)
		requireEqual(t, "result for the first message", addMessage(chain[0]), inbox.ResultDelivered)
		requireEqual(t, "result for an orphan", addMessage(chain[3]), inbox.ResultOrphaned)
		_, err := box.SkipMessage(now.Network, box.GetKey(chain[2].Fingerprint()))
		requireNoError(t, err)
		for _, successor := range chain[4:] {
			advanceTime(time.Minute)
			requireNoError(t, store.Close())
			store = openStore(t, testDirectory, options)
			box = inbox.New(store.Log(), parameters, &counter.Set{})
			requireEqual(t, "result for a message after the gap", addMessage(successor), inbox.ResultDelivered)
			requireEqual(t, "result for the first skipped message", addMessage(chain[1]), inbox.ResultRejected)
			requireEqual(t, "result for the second skipped message", addMessage(chain[2]), inbox.ResultOrphaned)
			isSkipped, _ := box.SkipMessage(now.Network, box.GetKey(chain[1].Fingerprint()))
			requireEqual(t, "skip before the gap", isSkipped, false)
			store.Log().SetRetentionTime(now.Network.Add(time.Hour))
		}
		if store.Log().Start() < inbox.MaxChannelGapCount+2 {
			t.Errorf("the log starts at %d; expected retention to have removed the gap", store.Log().Start())
		}
		requireNoError(t, store.Close())
	})
}
