package api

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"treecast/client"
	"treecast/internal/core/archive"
	"treecast/internal/format/chain"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/query"
	"treecast/internal/host/watchkeeper"
	"treecast/internal/testutil/require"
)

func backfillTexts(t *testing.T, keeper *watchkeeper.Keeper, texts ...string) {
	t.Helper()
	var entries []inboxlog.Entry
	for _, tip := range signTips(texts...) {
		entries = append(entries, inboxlog.Entry{Message: tip, AppendTime: 1})
	}
	_, err := keeper.KeepBackfill(t.Context(), entries)
	requireNoError(t, err)
}

// readBackfillTexts has a gap's kind in place of a text.
func (fixture *fixture) readBackfillTexts(t *testing.T, after string, filter client.Filter) (texts, nextCursor string) {
	t.Helper()
	var listed []string
	nextCursor, err := fixture.client.ReadBackfill(t.Context(), after, filter, func(entry client.Entry) error {
		if require.Equal(t, "mark of an archived entry", entry.IsArchived, entry.Gap == nil); entry.Gap != nil {
			entry.Payload = []byte(entry.Gap.Kind)
		}
		listed = append(listed, string(entry.Payload))
		return nil
	})
	requireNoError(t, err)
	return strings.Join(listed, "|"), nextCursor
}

func TestBackfillIsReadOnceAndApartFromTheLog(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	keeper := fixture.startKeeper()
	requireNoError(t, errors.Join(fixture.client.PutWatch(t.Context(), "a", "port"), fixture.client.PutWatch(t.Context(), "b", "dock")))
	backfillTexts(t, keeper, "port dock", "other")
	_, end := fixture.readBackfillTexts(t, client.BackfillEnd, client.Filter{})
	backfillTexts(t, keeper, "dock 2")
	backfillTexts(t, keeper, "port 3")
	for _, test := range []struct {
		after    string
		filter   client.Filter
		expected string
	}{
		{"", client.Filter{}, "port dock|dock 2|port 3"},
		{"", client.Filter{Watch: "a"}, "port dock|port 3"},
		{"", client.Filter{Match: "2"}, "dock 2"},
		{end, client.Filter{}, "dock 2|port 3"},
	} {
		texts, cursor := fixture.readBackfillTexts(t, test.after, test.filter)
		require.Equal(t, fmt.Sprintf("the entries for %+v", test.filter), texts, test.expected)
		texts, _ = fixture.readBackfillTexts(t, cursor, test.filter)
		require.Equal(t, "the entries after the last cursor", texts, "")
	}
	page, err := fixture.client.ReadPage(t.Context(), "", 0)
	require.Equal(t, "the log is empty", err == nil && len(page.Entries) == 0, true)
	_, err = fixture.client.ReadBackfill(t.Context(), page.NextCursor, client.Filter{}, nil)
	require.Equal(t, "the error for a cursor of the log", client.GetErrorCode(err), client.CodeInvalidRequest)
}

func TestChangedWatchCountsOnlyBackfilledMatchesOfItsQuery(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	keeper := fixture.startKeeper()
	requireNoError(t, fixture.client.PutWatch(t.Context(), "a", "port"))
	backfillTexts(t, keeper, "port", "port dock")
	requireNoError(t, fixture.client.PutWatch(t.Context(), "a", "dock"))
	texts, _ := fixture.readBackfillTexts(t, "", client.Filter{Watch: "a"})
	require.Equal(t, "the watch's backfilled entries", texts, "port dock")
	watches, err := fixture.client.ListWatches(t.Context())
	requireNoError(t, err)
	require.Equal(t, "new_count", watches[0].NewCount, 1)

	// A count of more records than one request reads continues, and so does one after a further backfill.
	var added []string
	for index := range maxKeptReadCount + 1 {
		added = append(added, fmt.Sprint("dock ", index))
	}
	backfillTexts(t, keeper, added...)
	watches, err = fixture.client.ListWatches(t.Context())
	requireNoError(t, err)
	require.Equal(t, "new_count after a further backfill", watches[0].NewCount, maxKeptReadCount+2)
}

func TestReaderBehindTheQuotaGetsAGapInTheBackfill(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	const keptCount = 2 * backfillPageCount
	fixture.store.Kept.Quota = keptCount * 4096
	keeper := fixture.startKeeper()
	requireNoError(t, fixture.client.PutWatch(t.Context(), "a", "port"))
	backfillTexts(t, keeper, "port first")
	_, cursor := fixture.readBackfillTexts(t, "", client.Filter{})
	var added []string
	for index := range keptCount + 100 {
		added = append(added, fmt.Sprint("port ", index))
	}
	backfillTexts(t, keeper, added...)
	texts, cursor := fixture.readBackfillTexts(t, cursor, client.Filter{})
	kept, hasGap := strings.CutPrefix(texts, "retention|")
	if !hasGap || !strings.HasSuffix(strings.Join(added, "|"), "|"+kept) || strings.Count(kept, "|") < backfillPageCount {
		t.Errorf("the reader got %.100s", texts)
	}
	texts, _ = fixture.readBackfillTexts(t, cursor, client.Filter{})
	require.Equal(t, "the entries after the last cursor", texts, "")
}

func TestOnlyAReaderSeesTheSearchOfTheArchive(t *testing.T) {
	status := &archive.Status{Query: watchkeeper.JoinSearch("port", query.SyntaxWholeWords)}
	status.Backfill.Missing = []archive.Span{{Range: chain.Range{First: 3, End: 10}, Until: 5}}
	converted := convertBackfillStatus(status, true)
	require.Equal(t, "missing count", converted.CountMissing(), 7)
	require.Equal(t, "search", converted.Search.ArchiveSearch, client.ArchiveSearch{Match: "port", HasWholeWords: true})
	require.Equal(t, "search without the scope", convertBackfillStatus(status, false).Search, nil)
}

func TestSearchOfTheArchiveNeedsAQueryAndATime(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	for parameters, expected := range map[string]int{
		"match=port&since=2027-01-08T17:00:00Z": http.StatusOK,
		"since=2027-01-08T17:00:00Z":            http.StatusBadRequest,
		"match=port":                            http.StatusBadRequest,
		"match=port&since=9999-01-01T00:00:00Z": http.StatusBadRequest,
	} {
		fixture.checkAccess(t, "search", "PUT /v1/backfill/search?"+parameters, testToken, expected)
	}
}
