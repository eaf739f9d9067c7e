package api

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
)

func checkEntries(t *testing.T, entries []client.Entry, expected []*message.Message) {
	t.Helper()
	if len(entries) != len(expected) {
		t.Fatalf("read %d entries; expected %d", len(entries), len(expected))
	}
	for index, signed := range expected {
		expectedEntry := client.Entry{
			Cursor: entries[index].Cursor, ID: signed.ID().String(), Tag: signed.Tag().String(), Sequence: signed.Sequence(), Payload: signed.Payload(),
			ReceivedAt: time.Unix(1, 0).UTC(),
		}
		if !reflect.DeepEqual(entries[index], expectedEntry) {
			t.Fatalf("entry %d is %+v; expected %+v", index, entries[index], expectedEntry)
		}
	}
}

func TestPagesCoverTheLog(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	expectedBody := `{"messages":[` + "\n" + `],"next_cursor":"` + fixture.store.EndCursor() + "\"}\n"
	if body := fixture.sendRequest("GET", "/v1/messages?after=", "").Body.String(); body != expectedBody {
		t.Errorf("empty page is %s; expected %s", body, expectedBody)
	}
	messages := signChannel(t, 3*batchEntryCount, 100)
	fixture.appendMessages(messages)
	for _, limit := range []int{1, batchEntryCount, batchEntryCount + 1, 1 << 30} {
		var entries []client.Entry
		for cursor := ""; len(entries) < len(messages); {
			page, err := fixture.client.ReadPage(t.Context(), cursor, limit)
			if expectedCount := min(limit, len(messages)-len(entries)); err != nil || len(page.Entries) != expectedCount {
				t.Fatalf("page has %d entries and error %v; expected %d entries", len(page.Entries), err, expectedCount)
			}
			if cursor, entries = page.NextCursor, append(entries, page.Entries...); cursor != entries[len(entries)-1].Cursor {
				t.Fatalf("next_cursor %s is not the last entry's cursor", cursor)
			}
		}
		checkEntries(t, entries, messages)
	}
}

func TestGapEncoding(t *testing.T) {
	tag := message.Tag{1}
	for expected, gap := range map[string]inboxlog.Gap{
		`"gap":{"kind":"retention","entry_count":9}`:                         {Reason: inboxlog.GapRetention, EntryCount: 9},
		`"gap":{"kind":"unreadable","entry_count":1}`:                        {Reason: inboxlog.GapUnreadable, EntryCount: 1},
		`"gap":{"kind":"time","until":"1970-01-01T00:00:02Z"}`:               {Reason: inboxlog.GapMissed, Missed: inbox.Gap{Until: 2e9}},
		`"tag":"` + tag.String() + `","sequence":4,"gap":{"kind":"channel"}`: {Reason: inboxlog.GapMissed, Missed: inbox.Gap{Tag: tag, Sequence: 4}},

		`"tag":"` + tag.String() + `","gap":{"kind":"blocked","until":"1970-01-01T00:00:02Z"}`: {Reason: inboxlog.GapMissed, Missed: inbox.Gap{Tag: tag, Until: 2e9}},
	} {
		if encoded := string(new(entryEncoder).appendEntry(nil, inboxlog.Entry{Cursor: "c", Gap: &gap})); encoded != `{"cursor":"c",`+expected+"}" {
			t.Errorf("entry is %s; expected the members %s", encoded, expected)
		}
	}
}

func TestMessageEncodingEqualsStandardJSON(t *testing.T) {
	signed := signChannel(t, 1, message.MaxPayloadSize)[0]
	var encoder entryEncoder
	for _, appendTime := range []time.Duration{0, 999 * time.Millisecond, time.Second, 500_000 * time.Hour} {
		expected, err := json.Marshal(client.Entry{
			Cursor: "c", ID: signed.ID().String(), Tag: signed.Tag().String(), Sequence: 1, Payload: signed.Payload(),
			ReceivedAt: time.Unix(int64(appendTime.Seconds()), 0).UTC(),
		})
		encoded := encoder.appendEntry(nil, inboxlog.Entry{Cursor: "c", Message: signed, AppendTime: clock.Network(appendTime)})
		if err != nil || string(encoded) != string(expected) {
			t.Errorf("entry is %s; expected %s", encoded, expected)
		}
	}
}

func TestStreamResumesAcrossDisconnections(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	messages := signChannel(t, 400, message.MaxPayloadSize)
	fixture.appendMessages(messages[:100])
	var entries []client.Entry
	errComplete := errors.New("complete")
	err := fixture.client.Follow(t.Context(), "", func(entry client.Entry) error {
		entries = append(entries, entry)
		switch entryCount := len(entries); {
		case entryCount == len(messages):
			return errComplete
		case entryCount%100 == 0:
			fixture.appendMessages(messages[entryCount : entryCount+100])
		case entryCount%150 == 1:
			fixture.server.CloseClientConnections()
		}
		return nil
	})
	if !errors.Is(err, errComplete) {
		t.Fatal(err)
	}
	checkEntries(t, entries, messages)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	request := httptest.NewRequestWithContext(ctx, "GET", "http://localhost/v1/messages/stream?after="+entries[0].Cursor, nil)
	request.Header = http.Header{"Authorization": {"Bearer " + testToken}, "Last-Event-Id": {entries[398].Cursor}}
	response := httptest.NewRecorder()
	fixture.handler.ServeHTTP(response, request)
	if expected := "id: " + entries[399].Cursor + "\ndata: {"; !strings.HasPrefix(response.Body.String(), expected) {
		t.Errorf("stream starts with %.80q; expected %q", response.Body, expected)
	}
}

// repeatingLog returns the same entries for every cursor.
type repeatingLog []inboxlog.Entry

func (log repeatingLog) ReadEntries(string, int) ([]inboxlog.Entry, string, error) {
	return log, "c", nil
}
func (log repeatingLog) EndCursor() string               { return "c" }
func (log repeatingLog) CheckHistoryCursor(string) error { return nil }
func (log repeatingLog) HistoryCursor() string           { return "" }
func (log repeatingLog) OutboxGeneration() uint64        { return 0 }
func (log repeatingLog) SearchEntries(context.Context, inboxlog.Search) (string, uint64, error) {
	return "", 0, nil
}
func (log repeatingLog) WaitForEntries(ctx context.Context, _ string) error {
	if len(log) == 0 {
		<-ctx.Done()
	}
	return ctx.Err()
}

// slowBackend accepts a broadcast at its timeout, unless the request ends first.
type slowBackend struct{ fakeBackend }

func (*slowBackend) Submit(ctx context.Context, _ outbox.Submission, _ time.Time, timeout time.Duration) (outbox.Receipt, error) {
	select {
	case <-time.After(timeout):
		return outbox.Receipt{State: outbox.StateAccepted}, nil
	case <-ctx.Done():
		return outbox.Receipt{}, ctx.Err()
	}
}

// pipeListener accepts one in-memory connection, so that synctest controls its deadlines.
type pipeListener chan net.Conn

func (listener pipeListener) Close() error   { return nil }
func (listener pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
func (listener pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-listener; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

// startPipeRequest sends an authorized request, of which rest follows the first
// headers. The channel is closed when the server closes the connection.
func startPipeRequest(t *testing.T, log Storage, requestLine, rest string) (net.Conn, <-chan struct{}) {
	clientEnd, serverEnd := net.Pipe()
	t.Cleanup(func() { clientEnd.Close() })
	listener, closed := make(pipeListener, 1), make(chan struct{})
	listener <- serverEnd
	close(listener)
	server := &http.Server{Handler: NewHandler(testToken, t.TempDir(), &slowBackend{}, log), ConnState: func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			close(closed)
		}
	}}
	if err := server.Serve(listener); !errors.Is(err, net.ErrClosed) {
		t.Fatal(err)
	}
	if _, err := clientEnd.Write([]byte(requestLine + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + testToken + "\r\n" + rest)); err != nil {
		t.Fatal(err)
	}
	return clientEnd, closed
}

func TestStalledReaderIsDisconnected(t *testing.T) {
	log := repeatingLog{{Cursor: "c", Message: signChannel(t, 1, 100)[0]}}
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		_, closed := startPipeRequest(t, logStorage{LogReader: log}, "GET /v1/messages/stream", "\r\n")
		<-closed
		if elapsed := time.Since(startTime); elapsed != transferTimeout {
			t.Errorf("disconnected after %s; expected %s", elapsed, transferTimeout)
		}
	})
}

func TestSlowReaderStaysConnected(t *testing.T) {
	log := slices.Repeat(repeatingLog{{Cursor: "c", Message: signChannel(t, 1, message.MaxPayloadSize)[0]}}, batchEntryCount)
	for _, target := range []string{"/v1/messages", "/v1/messages/stream"} {
		synctest.Test(t, func(t *testing.T) {
			connection, _ := startPipeRequest(t, logStorage{LogReader: log}, "GET "+target, "\r\n")
			for second := range 100 {
				if _, err := connection.Read(make([]byte, 4096)); err != nil {
					t.Fatalf("%s ended after %d s: %v", target, second, err)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestBinaryStreamHasTheEntriesOfTheTextStream(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	messages := slices.Concat(signChannel(t, 30, message.MaxPayloadSize), signChannel(t, 2, 9))
	fixture.appendMessages(messages)
	readStream := func(follow func(context.Context, string, func([]byte) (string, error)) error, isBinary bool) (entries []client.Entry) {
		err := follow(t.Context(), "", func(encoded []byte) (string, error) {
			entry, err := client.DecodeEntry(encoded)
			if err != nil || json.Valid(encoded) == isBinary {
				t.Errorf("with isBinary %t, got %.200q and error %v", isBinary, encoded, err)
			}
			if entries = append(entries, entry); len(entries) == len(messages) {
				return "", io.EOF
			}
			return entry.Cursor, nil
		})
		if !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
		return entries
	}
	entries := readStream(fixture.client.FollowBinary, true)
	if checkEntries(t, entries, messages); !reflect.DeepEqual(entries, readStream(fixture.client.FollowEncoded, false)) {
		t.Error("the two streams have different entries")
	}
}

func TestStreamForbidsBufferingByAProxy(t *testing.T) {
	connection, _ := startPipeRequest(t, logStorage{LogReader: repeatingLog{}}, "GET /v1/messages/stream", "\r\n")
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil || response.Header.Get("X-Accel-Buffering") != "no" {
		t.Errorf("the response is %+v with error %v; expected X-Accel-Buffering: no", response, err)
	}
}

func TestReadToEndStopsAtTheEndOfItsStart(t *testing.T) {
	const initialCount = defaultPageLimit + 10
	fixture, messages := newFixture(t, &fakeBackend{}), signChannel(t, initialCount+10, 1)
	fixture.appendMessages(messages[:initialCount])
	var entries []client.Entry
	cursor, err := fixture.client.ReadToEnd(t.Context(), "", func(entry client.Entry) error {
		if entries = append(entries, entry); len(entries) == 1 {
			fixture.appendMessages(messages[initialCount:])
		}
		return nil
	})
	checkEntries(t, entries, messages[:initialCount])
	if err != nil || cursor != entries[initialCount-1].Cursor {
		t.Errorf("ReadToEnd = %s, %v; expected the cursor of its last entry", cursor, err)
	}
}

func TestTransferTimeoutCoversUploadButNotWaiting(t *testing.T) {
	for contentLength, expectedStatus := range map[string]string{"10": " 400 ", "3": " 201 "} {
		synctest.Test(t, func(t *testing.T) {
			connection, _ := startPipeRequest(t, logStorage{LogReader: repeatingLog{}}, "POST /v1/broadcasts?timeout=10m", "Content-Length: "+contentLength+"\r\n\r\ntip")
			if line, err := bufio.NewReader(connection).ReadString('\n'); err != nil || !strings.Contains(line, expectedStatus) {
				t.Errorf("status line is %q with error %v; expected%s", line, err, expectedStatus)
			}
		})
	}
}

func TestIdleStreamStaysOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, _ := startPipeRequest(t, logStorage{LogReader: repeatingLog{}}, "GET /v1/messages/stream", "\r\n")
		startTime, lines := time.Now(), bufio.NewScanner(connection)
		for time.Since(startTime) < 10*transferTimeout {
			if !lines.Scan() {
				t.Fatalf("stream ended after %s", time.Since(startTime))
			}
		}
	})
}

func BenchmarkAppendEntry(b *testing.B) {
	entries := []inboxlog.Entry{{Cursor: "c", Message: signChannel(b, 1, message.MaxPayloadSize)[0]}}
	var buffer []byte
	var encoder entryEncoder
	b.ReportAllocs()
	for b.Loop() {
		buffer = encoder.appendEntry(buffer[:0], entries[0])
	}
}

func (repeatingLog) FindEntry(message.ID) (inboxlog.Entry, bool, error) {
	return inboxlog.Entry{}, false, nil
}

// logStorage is a Storage of which only the log is used.
type logStorage struct {
	KeptStorage
	LogReader
	PinStorage
	WatchStorage
}

func (repeatingLog) StartSearchIndex() {}
