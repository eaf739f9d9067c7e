package api

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
	"treecast/internal/testutil/messagetest"
)

// signTips gives each text its own channel.
func signTips(texts ...string) (tips []*message.Message) {
	for _, text := range texts {
		tips = append(tips, messagetest.NewChannel(keys.NetworkID{}, text).Sign(1, text))
	}
	return tips
}

func TestFiltersOfPagesAndStreamsKeepMatchesAndGaps(t *testing.T) {
	fixture, filter := newFixture(t, &fakeBackend{}), client.Filter{Match: `"sao paulo" OR rio -grande`}
	tips := signTips("São Paulo", "Rio Grande", "Rio de Janeiro")
	fixture.appendMessages(slices.Concat(tips[:1], signChannel(t, 2*defaultPageLimit+1, 1), tips[1:]))
	fixture.store.Log().AppendGap(inbox.Gap{Until: 1}, testAppendTime)
	fixture.appendMessages(signTips("last"))

	var paged, streamed []client.Entry
	endCursor, err := fixture.client.ReadMatchesToEnd(t.Context(), "", filter, func(entry client.Entry) error {
		paged = append(paged, entry)
		return nil
	})
	if err != nil || endCursor != fixture.store.EndCursor() || len(paged) != 3 || paged[2].Gap == nil {
		t.Fatalf("the pages have %v until %q, with error %v; expected two tips and a gap until the end", paged, endCursor, err)
	}
	errGap := errors.New("gap")
	if err := fixture.client.FollowMatches(t.Context(), "", filter, func(entry client.Entry) error {
		if entry.Gap != nil {
			return errGap
		}
		streamed = append(streamed, entry)
		return nil
	}, nil); !errors.Is(err, errGap) {
		t.Fatal(err)
	}
	checkEntries(t, paged[:2], []*message.Message{tips[0], tips[2]})
	checkEntries(t, streamed, []*message.Message{tips[0], tips[2]})
	for _, path := range []string{"", "/stream", "/search"} {
		checkError(t, fixture.sendRequest("GET", "/v1/messages"+path+"?match=rio+OR", ""), 400, "invalid_request")
	}
}

func TestFilteredStreamReportsItsCursorWhileNothingMatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened, err := store.Open(t.TempDir(), inboxlog.Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = opened.Close() }()
		connection, _ := startPipeRequest(t, opened, "GET /v1/messages/stream?match=absent", "\r\n")
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _, _ = connection.Close(), response.Body.Close() }()
		startTime := time.Now()
		for index := range 10 {
			time.Sleep(time.Second)
			opened.Log().AppendMessage(signTips(fmt.Sprint(index))[0], testAppendTime)
		}
		var lines []string
		for scanner := bufio.NewScanner(response.Body); len(lines) < 5 && scanner.Scan(); {
			lines = append(lines, scanner.Text())
		}
		expected := []string{": keep-alive", "", "id: " + opened.EndCursor(), "", ": keep-alive"}
		if elapsed := time.Since(startTime); !slices.Equal(lines, expected) || elapsed != 2*keepAliveInterval {
			t.Errorf("the stream has %q after %v; expected %q after %v", lines, elapsed, expected, 2*keepAliveInterval)
		}
	})
}

// hidingLog shows no entry, as a log of questions and answers does.
type hidingLog struct{ *store.Store }

func (log hidingLog) ReadEntries(after string, limit int) ([]inboxlog.Entry, string, error) {
	return inboxlog.ReadSelectedEntries(log.Store.ReadEntries, after, limit, func([]inboxlog.Entry) ([]inboxlog.Entry, error) { return nil, nil })
}

func TestFilteredStreamReportsItsCursorAfterHiddenEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened, err := store.Open(t.TempDir(), inboxlog.Options{})
		requireNoError(t, err)
		defer func() { _ = opened.Close() }()
		connection, _ := startPipeRequest(t, hidingLog{opened}, "GET /v1/messages/stream?match=absent", "\r\n")
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		requireNoError(t, err)
		defer func() { _, _ = connection.Close(), response.Body.Close() }()
		opened.Log().AppendMessage(signTips("reply")[0], testAppendTime)
		var lines []string
		for scanner := bufio.NewScanner(response.Body); len(lines) < 3 && scanner.Scan(); {
			lines = append(lines, scanner.Text())
		}
		if expected := "id: " + opened.EndCursor(); !slices.Contains(lines, expected) {
			t.Errorf("the stream has %q; expected %q", lines, expected)
		}
	})
}
