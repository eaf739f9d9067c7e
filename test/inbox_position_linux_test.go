package test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"treecast/client"
)

func TestInboxMarksTheNewMatchesOfAWatch(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("port 1")
	checkNoError(t, f.desk.Client.PutWatch(f.ctx, "ports", "port"))
	f.appendTips("port 2", "other", "port 3")
	f.openPage()
	f.waitForText("#watches .count", "2 new")
	f.activateControl("#watches button")
	f.waitForTips("port 3", "port 2", "port 1")
	if marked := f.readTexts(".tip:has(.new-label:not([hidden])) .tip-text"); !slices.Equal(marked, []string{"port 3", "port 2"}) {
		t.Errorf("the tips %q are marked as new; expected the newest two", marked)
	}
}

func TestInboxReturnsFromOlderPagesWithoutSkippingTips(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips(listFillers(300)...)
	f.openPage()
	waitForRange := func(newest, oldest string) {
		t.Helper()
		f.waitForTexts("#tips .tip-text", newest+" to "+oldest, func(texts []string) bool {
			return len(texts) > 0 && strings.HasSuffix(texts[0], newest) && strings.HasSuffix(texts[len(texts)-1], oldest)
		})
	}
	for _, oldest := range []string{"250", "200", "150", "100"} {
		waitForRange("299", oldest)
		f.activateControl("#show-older")
	}
	waitForRange("249", " 50")
	f.activateControl("#show-older")
	waitForRange("199", " 0")
	f.activateControl("#show-newer")
	waitForRange("249", "200")
	f.activateControl("#show-newer")
	waitForRange("299", "250")
}

func TestInboxKeepsTheCountOfMatchesThatItHasNotListed(t *testing.T) {
	f := startReadingTest(t)
	texts := listFillers(140)
	f.appendTips(texts[:50]...)
	checkNoError(t, f.desk.Client.PutWatch(f.ctx, "fillers", "filler"))
	f.openPage()
	f.activateControl("#watches button")
	f.waitForText("#tips", "filler 49")
	f.activateControl("#pause")
	f.appendTips(texts[50:]...)
	f.waitForText("#show-newest", "Show 90 new tips")
	f.waitForText("#watches .count", "90 new")
	f.activateControl("#show-newest")
	f.waitForText("#tips", "filler 139")
	var listCount atomic.Int32
	f.proxy.setInterceptor("GET /v1/watches", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		listCount.Add(1)
		node.ServeHTTP(writer, request)
	})
	f.waitForTexts("#health", "three further counts", func([]string) bool { return listCount.Load() >= 3 })
	if counts := f.readTexts("#watches .count"); !slices.Equal(counts, []string{"90 new"}) {
		t.Errorf("the count is %q although 40 matches are not listed", counts)
	}
	f.activateControl("#show-older")
	f.waitForTexts("#watches .count", "no count", func(texts []string) bool { return len(texts) == 0 })
}

func TestInboxExportsASecretWithItsCountAndChecksum(t *testing.T) {
	f := startSendingTest(t)
	f.openNewKeyring()
	f.toggleCheckbox("#accepts-replies")
	f.sendText("tip")
	f.openOwnTip()
	f.activateControl("#secret-export summary")
	f.waitForText("#secret-export code", "linked_count")
	text := f.readTexts("#secret-export code")[0]
	if expected := appendChecksum(client.Secret(strings.Fields(text)[0])) + " linked_count 1 "; !strings.HasPrefix(text, expected) {
		t.Errorf("the page exports %q; expected %q first", text, expected)
	}
}

func TestInboxCountsACorrectionWithAnUnknownOutcome(t *testing.T) {
	f := startSendingTest(t)
	f.proxy.setInterceptor("POST /v1/broadcasts", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(writer, `{"error":"outcome_unknown"}`, http.StatusGone)
	})
	f.activateControl("#use-secret")
	f.fillField("#secret", f.storeTipWithSecret()+" linked_count 2 last_revision 1")
	f.fillField("#author-text", "text")
	f.activateControl("#correct")
	f.waitForText("#author-counts", "linked_count 3 last_revision 2")
}

func TestInboxKeepsAnAnswersDraftAndTheTextOfAFailedCorrection(t *testing.T) {
	f := startSendingTest(t)
	f.proxy.setInterceptor("GET /v1/replies", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_, _ = io.WriteString(writer, `{"replies":[{"id":"a","kind":"question","accepts_answers":true,"payload":"d2hvPw=="}],"next_cursor":""}`)
	})
	secretText := f.storeTipWithSecret()
	f.findReplies(secretText)
	f.waitForText("#replies", "who?")
	f.fillField("#replies textarea", "draft")
	f.fillField("#secret", secretText+" linked_count 1")
	if draft := evaluateScript[string](f.browser, `document.querySelector('#replies textarea')?.value ?? ''`); draft != "draft" {
		t.Errorf("the answer is %q after the count was added to the secret", draft)
	}

	f.proxy.setInterceptor("POST /v1/broadcasts", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_, _ = io.WriteString(writer, `{"id":"a","state":"failed"}`)
	})
	f.fillField("#author-text", "my correction")
	f.activateControl("#correct")
	f.waitForText("#author-outcome", "could not confirm")
	if text := evaluateScript[string](f.browser, `document.getElementById('author-text').value`); text != "my correction" {
		t.Errorf("the field has %q after the failure; expected the correction", text)
	}
}
