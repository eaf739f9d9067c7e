package forward

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"treecast/client"
	"treecast/internal/testutil/require"
)

// runQueue posts entries, and returns the finished queue.
func runQueue(t *testing.T, forwarder Forwarder, entries ...client.Entry) *queue {
	t.Helper()
	forwarder.CursorPath, forwarder.Logger = cmp.Or(forwarder.CursorPath, filepath.Join(t.TempDir(), "cursor")), cmp.Or(forwarder.Logger, slog.New(slog.DiscardHandler))
	file, err := openCursorFile(forwarder.CursorPath)
	checkNoError(t, err)
	defer file.close()
	queue := newQueue(forwarder)
	queue.refreshEntry = func(context.Context, *client.Entry) {}
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	go func() {
		defer close(queue.additions)
		for _, entry := range entries {
			_ = queue.addEntry(ctx, file, entry, entry.Cursor) // postEntries has the error.
		}
	}()
	checkNoError(t, queue.postEntries(ctx))
	require.Equal(t, "cursor", readCursor(forwarder.CursorPath), entries[len(entries)-1].Cursor)
	return queue
}

func readCursor(path string) string {
	content, _ := os.ReadFile(path)
	return strings.TrimSpace(string(content))
}

// listEntries returns entries whose ID and cursor are their index. Some share one of 16 channels, and some one of 50 authors.
func listEntries(count int) (entries []client.Entry) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range count {
		id := fmt.Sprintf("%06d", index)
		entry := client.Entry{Cursor: id, ID: id, Tag: id}
		if random.IntN(4) == 0 {
			entry.Tag = fmt.Sprint("channel ", random.IntN(16))
		}
		if random.IntN(4) == 0 {
			entry.AuthorKey = fmt.Sprint("author ", random.IntN(50))
		}
		entries = append(entries, entry)
	}
	return entries
}

// fakeReceiver is a webhook that takes 25 to 75 ms.
type fakeReceiver struct {
	mutex    sync.Mutex
	accepted []client.Entry
	// getStatus is called under mutex.
	getStatus func([]client.Entry) int
}

func (receiver *fakeReceiver) newWebhook(t *testing.T, batchSize int) *Webhook {
	webhook, err := NewWebhook("http://127.0.0.1/", FormatJSON, batchSize, nil)
	checkNoError(t, err)
	webhook.transport = roundTripFunc(func(request *http.Request) (*http.Response, error) {
		body, _ := io.ReadAll(request.Body)
		if batchSize == 1 {
			body = slices.Concat([]byte("["), body, []byte("]"))
		}
		var entries []client.Entry
		if err := json.Unmarshal(body, &entries); err != nil || len(entries) > batchSize {
			t.Errorf("the request has %d entries and the error %v", len(entries), err)
		}
		time.Sleep(time.Duration(25+int(entries[0].ID[5])*37%51) * time.Millisecond)
		receiver.mutex.Lock()
		defer receiver.mutex.Unlock()
		statusCode := receiver.getStatus(entries)
		if statusCode == http.StatusOK {
			receiver.accepted = append(receiver.accepted, entries...)
		}
		return &http.Response{StatusCode: statusCode, Body: http.NoBody}, nil
	})
	return webhook
}

// checkOrder checks that the receiver has expectedCount entries, each once, and those of each channel and author in order.
func (receiver *fakeReceiver) checkOrder(t *testing.T, expectedCount int) {
	t.Helper()
	lastIDs := map[string]string{}
	for _, entry := range receiver.accepted {
		for _, key := range []string{entry.Tag, entry.AuthorKey} {
			if key != "" && lastIDs[key] >= entry.ID {
				t.Fatalf("%s follows %s in %s", entry.ID, lastIDs[key], key)
			}
			lastIDs[key] = entry.ID
		}
	}
	require.Equal(t, "number of accepted entries", len(receiver.accepted), expectedCount)
}

var queueSettings = []struct{ concurrency, batchSize int }{{defaultConcurrency, 1}, {1, chatBatchSize}, {4, 8}}

func TestQueueKeepsUpWithThePeakAndKeepsOrderThroughAnOutage(t *testing.T) {
	for _, setting := range queueSettings {
		for _, outageStatus := range []int{http.StatusOK, http.StatusInternalServerError, http.StatusServiceUnavailable} {
			synctest.Test(t, func(t *testing.T) {
				entries, startTime, path := listEntries(1000), time.Now(), filepath.Join(t.TempDir(), "cursor")
				isAccepted, firstMissing := map[string]bool{}, 0
				receiver := &fakeReceiver{getStatus: func(posted []client.Entry) int {
					for isAccepted[entries[firstMissing].ID] {
						firstMissing++
					}
					if cursor := readCursor(path); cursor >= entries[firstMissing].Cursor {
						t.Errorf("the cursor is %s while the webhook lacks %d", cursor, firstMissing)
					}
					if elapsed := time.Since(startTime); outageStatus != http.StatusOK && time.Second < elapsed && elapsed < 20*time.Second {
						return outageStatus
					}
					for _, entry := range posted {
						isAccepted[entry.ID] = true
					}
					return http.StatusOK
				}}
				runQueue(t, Forwarder{Webhook: receiver.newWebhook(t, setting.batchSize), Concurrency: setting.concurrency, CursorPath: path}, entries...)
				receiver.checkOrder(t, len(entries))
				if duration := time.Since(startTime); outageStatus == http.StatusOK && duration > 5*time.Second {
					t.Errorf("with %+v, the tips of 5 s take %v of simulated time", setting, duration)
				}
			})
		}
	}
}

func TestRefusedEntriesBecomeDeadLettersAndCanBePostedAgain(t *testing.T) {
	for _, setting := range queueSettings {
		for _, statusCode := range []int{http.StatusBadRequest, http.StatusForbidden} {
			if setting.concurrency == 1 && statusCode == http.StatusForbidden {
				continue // No other entry may pass it, so nothing tells it from a wrong credential.
			}
			synctest.Test(t, func(t *testing.T) {
				entries := listEntries(400)
				isRefused := func(entry client.Entry) bool { return strings.HasSuffix(entry.ID, "07") }
				receiver := &fakeReceiver{getStatus: func(posted []client.Entry) int {
					return map[bool]int{true: statusCode, false: http.StatusOK}[slices.ContainsFunc(posted, isRefused)]
				}}
				queue := runQueue(t, Forwarder{Webhook: receiver.newWebhook(t, setting.batchSize), Concurrency: setting.concurrency}, entries...)
				receiver.checkOrder(t, len(entries)-4)

				isRefused = func(entry client.Entry) bool { return entry.ID == "000107" }
				checkNoError(t, queue.retryDeadLetters(t.Context()))
				content, err := os.ReadFile(queue.deadLetters.path)
				checkNoError(t, err)
				require.Equal(t, "dead letters", string(content), string(encodeJSON(entries[107]))+"\n")
				require.Equal(t, "number of accepted entries", len(receiver.accepted), len(entries)-1)
			})
		}
	}
}

func TestWebhookThatRefusesEverythingMakesNoDeadLetter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		receiver := &fakeReceiver{getStatus: func([]client.Entry) int {
			return map[bool]int{true: http.StatusBadRequest, false: http.StatusOK}[time.Since(startTime) < 5*time.Minute]
		}}
		runQueue(t, Forwarder{Webhook: receiver.newWebhook(t, 1), Concurrency: defaultConcurrency}, listEntries(50)...)
		require.Equal(t, "number of accepted entries", len(receiver.accepted), 50)
	})
}

// A proxy refuses at once, while the requests from before the outage are still in flight.
func TestAcceptanceOfAnEarlierRequestMakesNoDeadLetter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, entries := time.Now(), listEntries(200)
		receiver := &fakeReceiver{getStatus: func([]client.Entry) int { return http.StatusOK }}
		webhook := receiver.newWebhook(t, 1)
		backend := webhook.transport
		webhook.transport = roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if elapsed := time.Since(startTime); 100*time.Millisecond < elapsed && elapsed < time.Minute {
				return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody}, nil
			}
			return backend.RoundTrip(request)
		})
		runQueue(t, Forwarder{Webhook: webhook, Concurrency: defaultConcurrency}, entries...)
		receiver.checkOrder(t, len(entries))
	})
}
