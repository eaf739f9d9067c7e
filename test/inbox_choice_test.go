package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestInboxAsksForAChannelWhenATipIsAddedToAnotherDraft(t *testing.T) {
	f := startSendingTest(t)
	f.proxy.setInterceptor("GET /v1/broadcasts/", reportFailure)
	f.sendText("unlinked tip")
	f.waitForText("#outcomes", "Failed.")
	f.proxy.removeInterceptor()
	f.chooseNewChannel("other story")
	f.sendText("first part")
	f.waitForText("#outcomes", "Accepted.")
	f.pasteDraft(" ")
	f.activateControl("#outcomes button")
	f.activateControl("#send")
	if texts := f.readTexts("#outcomes [data-state=refused]"); len(texts) != 1 || !strings.Contains(texts[0], "Choose a channel") {
		t.Errorf("the outcomes are %q; expected a refusal until a channel is chosen", f.readTexts("#outcomes li"))
	}
	f.checkSequences(1)
}

func TestInboxRestoresTheNameOfAChannelThatWasNotOpened(t *testing.T) {
	f := startSendingTest(t)
	f.proxy.setInterceptor("POST /v1/broadcasts", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(writer, `{"error":"outcome_unknown"}`, http.StatusGone)
	})
	f.chooseNewChannel("story")
	f.sendText("a tip")
	f.waitForText("#outcomes", "Outcome unknown.")
	evaluateScript[bool](f.browser, `channel.value = 'none', channel.dispatchEvent(new Event('change'))`)
	f.activateControl("#outcomes button")
	if choice := evaluateScript[string](f.browser, `channel.value + ' ' + document.getElementById('channel-name').value`); choice != "new story" {
		t.Errorf("the choice is %q; expected the new channel story", choice)
	}
}

func TestInboxRepeatReopensNoClosedChannel(t *testing.T) {
	for isStored, expectedOutcome := range map[bool]string{true: "Accepted.", false: "Not sent. The channel has been closed."} {
		t.Run(fmt.Sprint("stored=", isStored), func(t *testing.T) {
			f := startSendingTest(t)
			f.chooseNewChannel("story")
			if !isStored {
				f.sendText("first part")
				f.waitForText("#outcomes", "Accepted.")
			}
			var requestCount atomic.Int32
			f.proxy.setInterceptor("POST /v1/broadcasts", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
				if requestCount.Add(1) == 1 {
					if isStored {
						node.ServeHTTP(httptest.NewRecorder(), request)
					}
					if _, err := f.desk.Client.CloseChannel(f.testCtx, "story"); err != nil {
						t.Error(err)
					}
					dropRequest(writer, request, node)
					return
				}
				node.ServeHTTP(writer, request)
			})
			f.sendText("a tip")
			f.waitForText("#outcomes", expectedOutcome)
			f.checkSequences()
		})
	}
}

func TestInboxKeepsNoNameInTheHiddenField(t *testing.T) {
	f := startSendingTest(t)
	f.chooseNewChannel("story")
	evaluateScript[bool](f.browser, `channel.value = 'none', channel.dispatchEvent(new Event('change'))`)
	f.checkEmptyUndoHistory()
}
