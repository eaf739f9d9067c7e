package conversation

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/inbox"
)

func TestArchiveThatStopsRetentionIsReported(t *testing.T) {
	f := newFixture(t)
	f.appendMessages(f.signFrame(drawSecret(), frameRetraction, 1, 9))
	path := filepath.Join(f.directory, "archive")
	checkNoError(t, os.RemoveAll(path))
	checkNoError(t, os.WriteFile(path, nil, 0o600))
	f.reopenLog() // This starts a new segment.
	log := f.Store.Log()
	end := log.End()
	f.now = f.now.Add(2 * time.Hour)
	f.appendMessages(f.signPayload(newChannel(), []byte("later")))
	log.SetProgress(&inbox.Progress{LogEnd: log.End()}, true)
	waitUntil(t, "a storage error", func() bool {
		log.SetRetention(f.now, end)
		return f.Err() != nil
	})
	checkNoError(t, os.Remove(path))
	f.removeBefore(end)
	waitUntil(t, "the end of the error", func() bool { return f.Err() == nil })
}

func TestDamagedFileThatStopsReadersIsReported(t *testing.T) {
	for _, name := range []string{filepath.Join("archive", "0"), "pins", "watches"} {
		f := newFixture(t)
		f.appendUnindexed(f.signFrame(drawSecret(), frameRetraction, 1, 9))
		f.expireEntries(f.signFrame(drawSecret(), frameTip, 0, 9))
		checkNoError(t, f.ReadErr())
		checkNoError(t, os.WriteFile(filepath.Join(f.directory, name), []byte("damaged"), 0o600))
		f.reopenLog()
		_, _, entryErr := f.ReadEntries("", 100)
		_, watchErr := f.ListWatches()
		if err := f.ReadErr(); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("with a damaged %s, readers got %v and %v, and ReadErr is %v; expected it to name the file", name, entryErr, watchErr, err)
		}
	}
}
