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

func TestExpiredChannelGapsAreBoundedAndDisplaceNoOthers(t *testing.T) {
	const hour, lifetimeHours = message.Hour(500_000), 24
	now := clock.Instant{Local: 1, Network: hour.Start()}
	parameters := roster.Parameters{Scalars: roster.Scalars{MessageLifetimeHours: lifetimeHours}}
	skipPredecessor := func(box *inbox.Inbox, chain []*message.Message) {
		requireEqual(t, "result for an orphan", box.Add(now, chain[1]), inbox.ResultOrphaned)
		_, _ = box.SkipMessage(now.Network, box.GetKey(chain[0].Fingerprint()))
		requireEqual(t, "result for a message after a gap", box.Add(now, chain[1]), inbox.ResultDuplicate)
	}
	synctest.Test(t, func(t *testing.T) {
		files := newMemoryFileSystem()
		store := openStore(t, testDirectory, Options{files: files})
		earlier := messagetest.NewChannel(testNetwork, "earlier").SignMany(hour, 2)
		skipPredecessor(inbox.New(store.Log(), parameters, &counter.Set{}), earlier)
		// This is what the inbox records for each message with an expired, unknown predecessor.
		for serial := range 2 * inbox.MaxChannelGapCount {
			gap := inbox.Gap{Sequence: 1, Hour: hour - lifetimeHours - 1}
			byteOrder.PutUint64(gap.Tag[:], uint64(serial))
			store.Log().AppendGap(gap, now.Network)
		}
		advanceTime(time.Second)
		requireNoError(t, store.Close())
		size, err := getFileSize(files, store.log.getPath(manifestName))
		if requireNoError(t, err); size > 2<<20 {
			t.Errorf("the manifest has %d bytes; expected at most 2 MiB", size)
		}

		store = openStore(t, testDirectory, Options{files: files})
		box := inbox.New(store.Log(), parameters, &counter.Set{})
		requireEqual(t, "result for a message behind a gap", box.Add(now, earlier[0]), inbox.ResultRejected)
		skipPredecessor(box, messagetest.NewChannel(testNetwork, "later").SignMany(hour, 2))
		requireNoError(t, store.Close())
	})
}
