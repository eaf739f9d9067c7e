package forward

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/testutil/apitest"
)

func TestErrorOmitsTheResponseBodyAndRequestHasTheHostHeader(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Host != "cms.example.org" {
			t.Errorf("the request has the host %q", request.Host)
		}
		http.Error(writer, "no route for "+request.URL.Path, http.StatusNotFound)
	}))
	defer receiver.Close()
	webhook, err := NewWebhook(receiver.URL+"/secret", FormatJSON, 1, []string{"host: cms.example.org"})
	checkNoError(t, err)
	if err := webhook.postEntries(t.Context(), client.Entry{}); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("the error is %v; expected only the status", err)
	}
	if _, err := NewWebhook(receiver.URL, FormatJSON, 1, []string{"idempotency-key: a"}); err == nil {
		t.Error("a header that is never sent is accepted")
	}
}

func TestRefusedResetLogsTheCursorThatSkipsIt(t *testing.T) {
	node := apitest.StartServer(t, "token", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusGone)
		_, _ = io.WriteString(writer, `{"error":"unknown_cursor"}`)
	}))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	webhook, err := NewWebhook("http://127.0.0.1/", FormatJSON, 1, nil)
	checkNoError(t, err)
	attemptCount := 0
	webhook.transport = roundTripFunc(func(*http.Request) (*http.Response, error) {
		if attemptCount++; attemptCount > 1 {
			cancel()
		}
		return &http.Response{StatusCode: http.StatusUnprocessableEntity, Body: http.NoBody}, nil
	})
	path := filepath.Join(t.TempDir(), "cursor")
	checkNoError(t, os.WriteFile(path, []byte("lost\n"), 0o600))
	var log strings.Builder
	err = Forwarder{Node: client.New(node.URL, "token"), Webhook: webhook, CursorPath: path, Logger: slog.New(slog.NewTextHandler(&log, nil))}.Run(ctx)
	if !strings.Contains(log.String(), `has not accepted an entry" cursor="" `) {
		t.Errorf("the log before the error %v is %s; expected the empty cursor", err, &log)
	}
}

// lossyConnection discards its writes once isDropping is set.
type lossyConnection struct {
	net.Conn
	isDropping *atomic.Bool
}

func (connection lossyConnection) Write(data []byte) (int, error) {
	if connection.isDropping.Load() {
		return len(data), nil
	}
	return connection.Conn.Write(data)
}

func TestDeadHTTP2ConnectionIsClosedWithinOneAttempt(t *testing.T) {
	receiver := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	receiver.EnableHTTP2 = true
	receiver.StartTLS()
	defer receiver.Close()
	webhook, err := NewWebhook(receiver.URL, FormatJSON, 1, nil)
	checkNoError(t, err)
	transport, isDropping := webhook.transport.(*http.Transport), new(atomic.Bool)
	transport.TLSClientConfig, transport.ForceAttemptHTTP2 = receiver.Client().Transport.(*http.Transport).TLSClientConfig, true
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return lossyConnection{connection, isDropping}, err
	}
	const timeScale = 10
	if transport.HTTP2 != nil {
		transport.HTTP2.SendPingTimeout /= timeScale
		transport.HTTP2.PingTimeout /= timeScale
	}
	err = webhook.postEntries(t.Context(), client.Entry{})
	checkNoError(t, err)
	isDropping.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := webhook.postEntries(ctx, client.Entry{}); ctx.Err() != nil {
		t.Errorf("the request ended with %v; expected the loss of its connection", err)
	}
	receiver.CloseClientConnections()
}
