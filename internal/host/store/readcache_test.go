package store

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// A page of a listing needs five blocks in the cache at once.
func TestConcurrentListingsOfASlowDiskEnd(t *testing.T) {
	const linkCount = 64
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		appendMessages(disk.Log(), (linkCount+1)*wire.MaxListingCount, 10)
		disk.options.files = &hookedFileSystem{disk.files, func(string, int64) error {
			time.Sleep(8 * time.Millisecond)
			return nil
		}}
		disk.reopenStore()
		var pending []inbox.Position
		for index := range inbox.Position(linkCount) {
			pending = append(pending, index*wire.MaxListingCount+1)
		}
		page := make([]message.Fingerprint, wire.MaxListingCount)
		for range 1000 {
			pending = slices.DeleteFunc(pending, func(first inbox.Position) bool {
				_, err := disk.Log().ReadFingerprints(first, page)
				return err == nil
			})
			advanceTime(10 * time.Millisecond)
		}
		requireEqual(t, "pages that are unread after 10 s", len(pending), 0)
	})
}
