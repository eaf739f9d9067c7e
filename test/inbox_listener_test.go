package test

import (
	"bufio"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"testing"

	"treecast/client"
)

// recordTraffic makes the proxy a listener that has kept the page's connections, and forwards them to the node.
func (f sendingFixture) recordTraffic() (getTraffic func() (requests, responses []string)) {
	var mutex sync.Mutex
	var requests, responses []string
	f.proxy.isOpaque.Store(true)
	f.proxy.setInterceptor("", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		dump, err := httputil.DumpRequest(request, true)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		response := httptest.NewRecorder()
		node.ServeHTTP(response, request)
		mutex.Lock()
		requests, responses = append(requests, string(dump)), append(responses, response.Body.String())
		mutex.Unlock()
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(writer)
	})
	return func() ([]string, []string) {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(requests), slices.Clone(responses)
	}
}

func TestInboxRevealsNothingToAListenerThatForwardsItsRequests(t *testing.T) {
	f := startSendingTest(t)
	getTraffic := f.recordTraffic()
	// The name and the tip have the largest sizes.
	name := "harbor" + strings.Repeat("%", 122)
	f.chooseNewChannel(name)
	f.sendText(fmt.Sprintf("%*s", client.MaxPayloadSize, "secret tip"))
	f.waitForText("#outcomes", "Accepted.")
	channels, err := f.desk.Client.ListChannels(f.testCtx)
	checkNoError(t, err)
	f.activateControl("#close-channel")
	f.activateControl("#confirm-close")
	f.waitForText("#outcomes", "Channel closed.")

	requests, responses := getTraffic()
	traffic := strings.Join(slices.Concat(requests, responses), "")
	for _, secret := range []string{
		strings.Split(f.readSessionToken(), ".")[2], "secret tip", "harbor", channels[0].Tag, "/v1/broadcasts",
	} {
		if strings.Contains(traffic, secret) {
			t.Errorf("the listener got %q", secret)
		}
	}

	payloadSet{}.storeTips(f.testCtx, t, f.desk, newTip(name, "another story"))
	for _, dump := range requests {
		replay, err := http.ReadRequest(bufio.NewReader(strings.NewReader(dump)))
		checkNoError(t, err)
		replay.RequestURI, replay.URL.Scheme, replay.URL.Host = "", "http", f.desk.Config.APIAddress.String()
		response, err := http.DefaultClient.Do(replay)
		checkNoError(t, err)
		checkNoError(t, response.Body.Close())
	}
	f.checkSequences(1)
}

func TestInboxBelievesNoRefusalThatIsNotEncrypted(t *testing.T) {
	f := startSendingTest(t)
	f.proxy.setInterceptor("POST /v1/broadcasts", func(_ http.ResponseWriter, request *http.Request, node http.Handler) {
		node.ServeHTTP(httptest.NewRecorder(), request)
		http.Error(request.Context().Value(outerWriterKey{}).(http.ResponseWriter), `{"error":"unauthorized"}`, http.StatusUnauthorized)
	})
	f.sendText("a tip")
	f.waitForText("#outcomes", "Outcome unknown.")
}
