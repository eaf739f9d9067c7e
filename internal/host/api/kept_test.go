package api

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"treecast/client"
	"treecast/internal/host/conversation"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
	"treecast/internal/host/watchkeeper"
	"treecast/internal/testutil/require"
)

func (fixture *fixture) startKeeper() *watchkeeper.Keeper {
	return watchkeeper.New(conversation.NewLog(fixture.store, conversation.Desk{}), func(inboxlog.Entry) bool { return false }, slog.New(slog.DiscardHandler))
}

// searchTexts returns the results of a search, with a gap's kind in place of a text.
func (fixture *fixture) searchTexts(t *testing.T, filter client.Filter) string {
	t.Helper()
	var texts []string
	for entry, err := range fixture.client.Search(t.Context(), filter) {
		if requireNoError(t, err); entry.Gap != nil {
			entry.Payload = []byte(entry.Gap.Kind)
		}
		texts = append(texts, string(entry.Payload))
	}
	return strings.Join(texts, "|")
}

func TestMatchesOutliveRetentionUntilTheirWatchIsRemoved(t *testing.T) {
	fixture, ctx := newFixture(t, &fakeBackend{}), t.Context()
	keeper := fixture.startKeeper()
	requireNoError(t, errors.Join(fixture.client.SaveWatch(ctx, client.Watch{Name: "a", Query: "port", HasWholeWords: true}),
		fixture.client.PutWatch(ctx, "b", "dock"), fixture.client.PutExclusion(ctx, client.Exclusion{Name: "a", Query: "wine"})))
	tips := signTips("port 1", "report", "port wine", "port dock")
	fixture.appendMessages(tips)
	fixture.checkNewCounts(t, false, 2, 1)
	fixture.removeAllEntries()
	fixture.appendMessages(signTips("port 2"))
	fixture.checkNewCounts(t, false, 3, 1)
	requireNoError(t, fixture.client.RemoveExclusion(ctx, "a")) // The count starts again, as after a restart.
	fixture.checkNewCounts(t, false, 3, 1)
	require.Equal(t, "all tips", fixture.searchTexts(t, client.Filter{}), "port 2|retention|port dock|port 1")
	require.Equal(t, "matches of b", fixture.searchTexts(t, client.Filter{Watch: "b"}), "retention|port dock")
	entry, err := fixture.client.GetMessage(ctx, tips[0].ID().String())
	require.Equal(t, "the lookup has found a kept tip", err == nil && entry.KeptCursor != "" && !entry.IsArchived, true)

	backfill := signTips("dock 0", "other")
	for range 2 {
		matchCount, err := keeper.KeepBackfill(ctx, []inboxlog.Entry{{Message: backfill[0], AppendTime: 1}, {Message: backfill[1]}})
		requireNoError(t, err)
		require.Equal(t, "number of backfilled matches", matchCount, 1)
	}
	fixture.checkNewCounts(t, false, 3, 2)
	requireNoError(t, errors.Join(fixture.client.MarkWatchSeen(ctx, "b", ""), fixture.client.RemoveWatch(ctx, "a")))
	fixture.checkNewCounts(t, false, 0)
	require.Equal(t, "all tips", fixture.searchTexts(t, client.Filter{}), "port 2|retention|port dock|dock 0")

	requireNoError(t, fixture.client.PutWatch(ctx, "b", "port"))
	fixture.appendMessages(signTips("port 3"))
	fixture.removeAllEntries()
	requireNoError(t, fixture.client.PutWatch(ctx, "b", "port OR pier"))
	fixture.checkNewCounts(t, true, 1) // The removed entries were not tested for the new query.
}

func TestSearchPagesThroughKeptMatchesAndQuotaLeavesAGap(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	const keptCount = maxKeptReadCount + 256
	fixture.store.Kept.Quota = keptCount * 4096
	fixture.startKeeper()
	requireNoError(t, fixture.client.PutWatch(t.Context(), "a", "port"))
	var texts []string
	for index := range keptCount + 80 {
		texts = append(texts, fmt.Sprint("port ", index))
	}
	fixture.appendMessages(signTips(texts...))
	fixture.removeAllEntries()
	slices.Reverse(texts)
	require.Equal(t, "all tips", fixture.searchTexts(t, client.Filter{}), "retention|"+strings.Join(texts[:keptCount], "|"))
	require.Equal(t, "the oldest tip", fixture.searchTexts(t, client.Filter{Match: `"port 80"`}), "retention|port 80")
	fixture.checkNewCounts(t, true, keptCount)
}

func TestExclusionsApplyToWatchesAndOnRequest(t *testing.T) {
	fixture, ctx := newFixture(t, &fakeBackend{}), t.Context()
	requireNoError(t, fixture.store.PutWatch(store.Watch{Name: "released", Query: "port OR lang:de", SeenCursor: fixture.store.EndCursor()}))
	fixture.appendMessages(signTips("report", "port casino", "slang:dense", "casinos"))
	fixture.checkNewCounts(t, false, 3)
	exclusion := client.Exclusion{Name: "spam", Query: "casino", HasWholeWords: true}
	requireNoError(t, fixture.client.PutExclusion(ctx, exclusion))
	fixture.checkNewCounts(t, false, 2)
	exclusions, err := fixture.client.ListExclusions(ctx)
	require.Equal(t, "the list has the exclusion", err == nil && slices.Equal(exclusions, []client.Exclusion{exclusion}), true)
	for filter, expected := range map[client.Filter]string{
		{Watch: client.AnyWatch}: "slang:dense|report", {AppliesExclusions: true}: "casinos|slang:dense|report",
		{Match: "port"}: "port casino|report", {Match: "port", HasWholeWords: true}: "port casino",
	} {
		require.Equal(t, fmt.Sprintf("results of %+v", filter), fixture.searchTexts(t, filter), expected)
	}
	require.Equal(t, "code", client.GetErrorCode(fixture.client.RemoveExclusion(ctx, "released")), client.CodeNotFound)
}

func TestFingerprintsGroupNearlyIdenticalTips(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	const text = "The harbor authority has backdated the dredging permit, and the deputy mayor knew about it since March."
	fixture.appendMessages(signTips(text, "A bridge will close on Friday.", "FWD: "+strings.ToUpper(text)+"!!", "ok", "no", "OK.", ":)", ":("))
	var grouper client.Grouper
	var indexes []int
	_, err := fixture.client.ReadMatchesToEnd(t.Context(), "", client.Filter{HasFingerprints: true}, func(entry client.Entry) error {
		index, _ := grouper.AddFingerprint(entry.Fingerprint)
		indexes = append(indexes, index)
		return nil
	})
	requireNoError(t, err)
	require.Equal(t, "groups", fmt.Sprint(indexes), "[0 1 0 2 3 2 4 5]")
}
