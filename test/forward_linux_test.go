package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"treecast/client"
)

// webhookCall is a request that waits for its status code. The code 0 closes the connection.
type webhookCall struct {
	entry      client.Entry
	statusCode chan int
}

func TestForwardLosesNothingAcrossKillsAndFailures(t *testing.T) {
	ctx := startParallelTest(t)
	cluster, calls := startCluster(ctx, t, 5), make(chan webhookCall)
	desk, cursorPath := cluster.Nodes[4], filepath.Join(t.TempDir(), "cursor")
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		call := webhookCall{statusCode: make(chan int, 1)}
		if err := json.NewDecoder(request.Body).Decode(&call.entry); err != nil || request.Header.Get("Idempotency-Key") != call.entry.ID {
			t.Errorf("the request has %v and %+v with error %v", request.Header, call.entry, err)
		}
		select {
		case calls <- call:
		case <-ctx.Done():
		}
		select {
		case statusCode := <-call.statusCode:
			if statusCode == 0 {
				panic(http.ErrAbortHandler)
			}
			writer.WriteHeader(statusCode)
		case <-ctx.Done():
		}
	}))
	t.Cleanup(receiver.Close)
	sendTips := func(indexes ...int) {
		var submissions []client.Submission
		for _, index := range indexes {
			for _, city := range []string{"Lima", "São Paulo"} {
				submissions = append(submissions, client.Submission{Channel: "feed", IsPublic: true, Payload: fmt.Appendf(nil, "%s %d", city, index)})
			}
		}
		payloadSet{}.storeTips(ctx, t, cluster.Nodes[3], submissions...)
	}
	receiveTip := func(expectedIndex int) (call webhookCall) {
		t.Helper()
		select {
		case call = <-calls:
		case <-ctx.Done():
		}
		if !slices.Equal(call.entry.Payload, fmt.Appendf(nil, "São Paulo %d", expectedIndex)) {
			t.Fatalf("the webhook got %q; expected tip %d", call.entry.Payload, expectedIndex)
		}
		return call
	}
	arguments := []string{"forward", "--config", desk.ConfigFile, "--url", receiver.URL, "--cursor-file", cursorPath, "--match", "sao paulo"}
	sendTips(1, 2, 3)
	process := startCommand(t, arguments...)
	for _, statusCode := range []int{500, 0, 400, 200} {
		receiveTip(1).statusCode <- statusCode
	}

	receiveTip(2)
	checkNoError(t, process.Process.Kill())
	_ = process.Wait()
	process = startCommand(t, arguments...)
	repeated := receiveTip(2)

	cluster.KillNode(desk.Index)
	repeated.statusCode <- 204
	sendTips(4)
	restartNode(ctx, t, cluster, desk.Index)
	receiveTip(3).statusCode <- 200
	last := receiveTip(4)
	last.statusCode <- 200

	waitUntil(ctx, t, "the cursor is stored", func() bool {
		content, _ := os.ReadFile(cursorPath)
		return string(content) == last.entry.Cursor+"\n"
	})
	checkNoError(t, process.Process.Signal(syscall.SIGTERM))
	checkNoError(t, process.Wait())
	sendTips(5)
	startCommand(t, arguments...)
	receiveTip(5).statusCode <- 200
}
