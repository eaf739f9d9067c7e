package test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"treecast/internal/core/archive"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/host/api"
)

// backfillBackend is a node whose archive.Status a test sets.
type backfillBackend struct {
	idleBackend
	status atomic.Pointer[archive.Status]
}

func (backend *backfillBackend) GetStatus(context.Context) (api.Status, error) {
	return api.Status{Archive: backend.status.Load()}, nil
}

func (backend *backfillBackend) SearchArchive(query string, since clock.Network) error {
	backend.status.Store(&archive.Status{Query: query, Since: since})
	return nil
}

func TestInboxShowsTheBackfillAndSearchesTheArchive(t *testing.T) {
	ctx, backend := startParallelTest(t), &backfillBackend{}
	f := startLogServerWith(t, backend)
	f.browser = startBrowser(ctx, t)
	spans := []archive.Span{{Range: chain.Range{First: 100, End: 1300}, From: 1, Until: clock.Network(time.Now().UnixNano())}}
	backend.status.Store(&archive.Status{Backfill: archive.JobStatus{Phase: archive.PhaseCapped, Progress: archive.Progress{Missing: spans, FetchedCount: 5}}})
	f.openPage()
	f.waitForText("#backfill-notice", "download limit is reached. Checked 5 tips. Still missing: 1,200 tips from")
	backend.status.Store(&archive.Status{Backfill: archive.JobStatus{Progress: archive.Progress{Expired: spans}}})
	f.waitForText("#backfill-notice", "Done. Your watches have their matches. No longer in the archive: 1,200 tips")
	f.activateControl("#backfill-notice button")
	f.waitForTexts("#backfill-notice", "no notice", func(texts []string) bool { return len(texts) == 0 })

	f.pressKeys("/bridge\r")
	f.activateControl("#search-archive")
	f.activateControl("#archive-dialog .primary")
	f.waitForText("#archive-search-notice", "bridge")
	if age := time.Since(time.Unix(0, int64(backend.status.Load().Since))); age < 24*time.Hour || age > 25*time.Hour {
		t.Errorf("the search covers %v; expected a day", age)
	}
	f.activateControl("#show-all")
	f.activateControl("#show-archive-results")
	f.waitForText("#feed-title", "bridge")
	f.activateControl("#end-archive-search")
	f.waitForTexts("#archive-search-notice", "no notice", func(texts []string) bool { return slices.Equal(texts, nil) })
}
