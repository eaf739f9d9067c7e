package api

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/host/store"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// removeAllEntries lets retention empty the log.
func (fixture *fixture) removeAllEntries() {
	log := fixture.store.Log()
	log.SetProgress(&inbox.Progress{LogEnd: log.End()}, true)
	for log.SetRetention(testAppendTime.Add(2*testRetentionAge), log.End()); log.Start() < log.End(); {
		time.Sleep(time.Millisecond)
	}
}

func (fixture *fixture) checkNewCounts(t *testing.T, expectsGap bool, expected ...uint64) {
	t.Helper()
	watches, err := fixture.client.ListWatches(t.Context())
	requireNoError(t, err)
	if !slices.EqualFunc(watches, expected, func(watch client.Watch, count uint64) bool {
		return watch.NewCount == count && watch.HasGap == expectsGap
	}) {
		t.Errorf("the watches are %+v; expected the counts %v and HasGap %t", watches, expected, expectsGap)
	}
}

func TestWatchesCountEachNewMatchOnce(t *testing.T) {
	fixture, ctx := newFixture(t, &fakeBackend{}), t.Context()
	fixture.appendMessages(signTips("port 1"))
	requireNoError(t, fixture.client.PutWatch(ctx, "a/b?", `"port"`))
	fixture.appendMessages(slices.Concat(signChannel(t, maxCountedEntryCount, 1), signTips("port 2", "airport")))
	middleCursor := fixture.store.EndCursor()
	requireNoError(t, fixture.client.PutWatch(ctx, "second", "port"))
	fixture.appendMessages(signTips("port 3"))
	fixture.checkNewCounts(t, false, 2, 1)
	fixture.checkNewCounts(t, false, 2, 1)

	requireNoError(t, fixture.client.PutWatch(ctx, "a/b?", "port"))
	fixture.checkNewCounts(t, false, 3, 1)
	requireNoError(t, errors.Join(fixture.client.MarkWatchSeen(ctx, "a/b?", middleCursor),
		fixture.client.MarkWatchSeen(ctx, "second", ""), fixture.client.MarkWatchSeen(ctx, "second", middleCursor)))
	fixture.checkNewCounts(t, false, 1, 0)

	fixture.appendMessages(signTips("port 4"))
	fixture.removeAllEntries()
	fixture.checkNewCounts(t, true, 1, 0)
}

func TestWatchContinuesAfterTheLossOfItsLog(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	requireNoError(t, fixture.store.PutWatch(store.Watch{Name: "a", Query: "port", SeenCursor: newFixture(t, &fakeBackend{}).store.EndCursor()}))
	fixture.appendMessages(signTips("port"))
	fixture.checkNewCounts(t, true, 1)
	requireNoError(t, fixture.client.MarkWatchSeen(t.Context(), "a", ""))
	fixture.checkNewCounts(t, false, 0)
}

func TestStreamFollowsChangesOfItsWatch(t *testing.T) {
	fixture, ctx := newFixture(t, &fakeBackend{}), t.Context()
	requireNoError(t, fixture.client.PutWatch(ctx, "a", "port"))
	fixture.appendMessages(signTips("dock 1", "port 1"))
	var texts []string
	err := fixture.client.FollowMatches(ctx, "", client.Filter{Watch: "a"}, func(entry client.Entry) (err error) {
		if texts = append(texts, string(entry.Payload)); len(texts) == 1 {
			err = fixture.client.PutWatch(ctx, "a", "dock")
			fixture.appendMessages(signTips("port 2", "dock 2"))
		} else {
			err = fixture.client.RemoveWatch(ctx, "a")
			fixture.appendMessages(signTips("dock 3"))
		}
		return err
	}, nil)
	if expected := []string{"port 1", "dock 2"}; !slices.Equal(texts, expected) || client.GetErrorCode(err) != client.CodeNotFound {
		t.Errorf("the stream had %q and ended with %v; expected %q and not_found", texts, err, expected)
	}
	for expectedCount, text := range []string{`"port 1"`, `"dock 3"`, "unused"} {
		if body := fixture.sendRequest("GET", "/v1/messages?watch=*", "").Body.String(); strings.Count(body, `"id"`) != expectedCount {
			t.Errorf("the matches of %d watches are %s", expectedCount, body)
		}
		requireNoError(t, fixture.client.PutWatch(ctx, text, text))
	}
}

func TestPinOutlivesRetention(t *testing.T) {
	fixture, ctx, tips := newFixture(t, &fakeBackend{}), t.Context(), signTips("pinned", "other")
	fixture.appendMessages(tips)
	pinnedID, otherID := tips[0].ID().String(), tips[1].ID().String()
	for range 2 {
		_, err := fixture.client.AddPin(ctx, pinnedID)
		requireNoError(t, err)
	}
	other, err := fixture.client.GetMessage(ctx, strings.ToUpper(otherID))
	requireNoError(t, err)
	fixture.removeAllEntries()
	pinned, err := fixture.client.GetMessage(ctx, pinnedID)
	requireNoError(t, err)
	checkEntries(t, []client.Entry{pinned, other}, tips)
	pins, err := fixture.client.ListPins(ctx)
	requireNoError(t, errors.Join(err, fixture.client.RemovePin(ctx, pinnedID)))
	checkEntries(t, pins, []*message.Message{tips[0]})

	for statusCode, requestLines := range map[int][]string{
		404: {"GET messages/" + pinnedID, "PUT pins/" + otherID, "DELETE pins/" + pinnedID, "DELETE watches/a", "PATCH watches/a", "GET messages/search?watch=a"},
		400: {
			"GET messages/abc", "PUT pins/", "PUT watches/a", "PUT watches/a?match=(", "PUT watches/*?match=a", "PUT watches/%ff?match=a",
			"PUT watches/" + strings.Repeat("a", maxWatchNameSize+1) + "?match=a", "PATCH watches/a?seen_cursor=x",
		},
	} {
		for _, requestLine := range requestLines {
			method, path, _ := strings.Cut(requestLine, " ")
			if response := fixture.sendRequest(method, "/v1/"+path, ""); response.Code != statusCode {
				t.Errorf("%s got %d %s; expected %d", requestLine, response.Code, response.Body, statusCode)
			}
		}
	}
}
