package api

import (
	"net/http"
	"strings"
	"testing"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/query"
	"treecast/internal/host/watchkeeper"
)

func TestSearchPassesAnyNumberOfSkips(t *testing.T) {
	const skipCount = maxSkipsPerSearch + 1000
	fixture := newFixture(t, &fakeBackend{})
	fixture.appendMessages(signChannel(t, 1, 1))
	for index := range skipCount {
		fixture.store.Log().AppendGap(inbox.NewSkip(0, message.ID{1, byte(index), byte(index >> 8)}), testAppendTime)
	}
	fixture.waitUntilSynced()
	skippedIDs, matchCount := map[string]bool{}, 0
	for entry, err := range fixture.client.Search(t.Context(), client.Filter{}) {
		if requireNoError(t, err); entry.Gap == nil {
			matchCount++
			continue
		}
		for _, id := range entry.Gap.IDs {
			skippedIDs[id] = true
		}
	}
	if len(skippedIDs) != skipCount || matchCount != 1 {
		t.Errorf("the search found %d skips and %d tips; expected %d and 1", len(skippedIDs), matchCount, skipCount)
	}
}

func TestCachedBatchHidesNoChangeOfStatus(t *testing.T) {
	var cache batchCache
	tip := signChannel(t, 1, 1)[0]
	for _, status := range []client.TipStatus{"", client.StatusRetracted} {
		batch, err := cache.readBatch(repeatingLog{{Message: tip, Annotation: &inboxlog.Annotation{Annotation: client.Annotation{Status: status}}}}, "")
		if err != nil || batch.entries[0].Annotation.Status != status {
			t.Errorf("the annotation is %+v with the error %v; expected the status %q", batch.entries[0].Annotation, err, status)
		}
	}
}

func TestWatchCountsAnEarlyAmendmentWithItsTip(t *testing.T) {
	parsed, err := query.Parse("harbor", query.SyntaxSubstrings)
	requireNoError(t, err)
	watch := &parsedWatch{Rule: watchkeeper.Rule{Selection: parsed}}
	for _, step := range []struct {
		annotation    client.Annotation
		text          string
		expectedCount uint64
	}{
		{client.Annotation{AuthorKey: "a", Kind: client.KindRetraction}, "forged", 0},
		{client.Annotation{AuthorKey: "b", Kind: client.KindRetraction}, "forged", 0},
		{client.Annotation{AuthorKey: "b", AcceptsReplies: true}, "airport", 0},
		{client.Annotation{AuthorKey: "a", AcceptsReplies: true}, "harbor", 2},
	} {
		watch.countMessage(inboxlog.Entry{Annotation: &inboxlog.Annotation{Annotation: step.annotation}}, parsed.MatchesPayload([]byte(step.text)))
		if watch.matches.count != step.expectedCount {
			t.Errorf("after %+v, the count is %d", step, watch.matches.count)
		}
	}
}

func TestStreamTakesItsCursorAsLastEventIDParameter(t *testing.T) {
	response := newFixture(t, &fakeBackend{}).sendRequest("GET", streamPath+"?lastEventId=malformed", "")
	if !strings.Contains(response.Body.String(), "cursor") {
		t.Errorf("the response is %s; expected the refusal of the cursor", response.Body)
	}
}

func TestNamedTokenCannotSeeTheCheckOfChannels(t *testing.T) {
	desk := newFixture(t, &fakeBackend{status: Status{Status: node.Status{Warnings: []node.Warning{{Code: node.WarningCheckingChannels}}}}})
	for token, isShown := range map[string]bool{testToken: true, desk.createToken(t, "editor", "read,send"): false} {
		body := desk.sendRequest("GET", "/v1/status", "", "Authorization", "Bearer "+token).Body.String()
		if strings.Contains(body, node.WarningCheckingChannels) != isShown || strings.Contains(body, `"ready":false`) != isShown {
			t.Errorf("the status is %s; expected the check: %t", body, isShown)
		}
	}
}

func TestEarlierAPITokenRevivesNoNamedTokenOrSession(t *testing.T) {
	directory := t.TempDir()
	desk := newHandlerFixture(testToken, directory)
	credentials := map[string]string{"token": desk.createToken(t, "editor", "read"), "session": desk.createSessionOf(t, testToken)}
	newHandlerFixture(testToken+"2", directory)
	for description, credential := range credentials {
		newHandlerFixture(testToken, directory).checkAccess(t, description, "GET /v1/status", credential, http.StatusUnauthorized)
	}
}

func TestPinningShowsNoPayloadWithoutTheScopeRead(t *testing.T) {
	desk, tip := newFixture(t, &fakeBackend{}), signChannel(t, 1, 8)
	desk.appendMessages(tip)
	for scopes, expectedSize := range map[string]int{"curate": 0, "curate,read": 8} {
		entry, err := client.New(desk.server.URL, desk.createToken(t, scopes, scopes)).AddPin(t.Context(), tip[0].ID().String())
		if err != nil || entry.ID != tip[0].ID().String() || len(entry.Payload) != expectedSize {
			t.Errorf("with the scopes %s, the entry is %+v with the error %v", scopes, entry, err)
		}
	}
}

func TestPinMatchesByItsAmendment(t *testing.T) {
	parsed, err := query.Parse("dredging", query.SyntaxSubstrings)
	requireNoError(t, err)
	filter := entryFilter{query: parsed}
	for text, expected := range map[string]bool{"the dredging license": true, "the permit": false} {
		annotation := client.Annotation{Status: client.StatusCorrected, Amendment: &client.Amendment{Payload: []byte(text)}}
		if pin := (inboxlog.Entry{Message: signChannel(t, 1, 1)[0], Annotation: &inboxlog.Annotation{Annotation: annotation}}); filter.matchesPin(pin) != expected {
			t.Errorf("the pin with the correction %q matches: %t", text, !expected)
		}
	}
}
