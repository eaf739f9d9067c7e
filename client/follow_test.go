package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestFollowReconnectsAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestedCursors []string
		client := newFakeClient(func(request *http.Request) (*http.Response, error) {
			ctx := request.Context()
			switch requestedCursors = append(requestedCursors, request.URL.Query().Get("after")); len(requestedCursors) {
			case 1: // The body stalls after two entries.
				reader, writer := io.Pipe()
				context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
				go func() {
					_, _ = io.WriteString(writer, "data: {\"cursor\":\"a\"}\n")
					_, _ = io.WriteString(writer, "data: {\"cursor\":\"b\"}\n")
				}()
				return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
			case 2: // The header stalls.
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return scriptedResponse{410, `{"error":"unknown_cursor"}`}.buildResponse()
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		err := client.Follow(ctx, "", func(Entry) error {
			time.Sleep(2 * stallTimeout)
			return nil
		})
		if expected := []string{"", "b", "b"}; GetErrorCode(err) != CodeUnknownCursor || !slices.Equal(requestedCursors, expected) {
			t.Errorf("Follow requested %q and returned %v; expected %q", requestedCursors, err, expected)
		}
	})
}

func TestFollowReportsEachNewFailureOfTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const damaged = ": unavailable \"read archive/0\"\n"
		bodies := []string{damaged, damaged, ": busy \"joining\"\n", ": keep-alive\n\n", damaged}
		client := newFakeClient(func(*http.Request) (*http.Response, error) {
			if len(bodies) == 0 {
				return scriptedResponse{410, `{"error":"unknown_cursor"}`}.buildResponse()
			}
			defer func() { bodies = bodies[1:] }()
			return scriptedResponse{200, bodies[0]}.buildResponse()
		})
		var messages []string
		client.HandleStreamFailure = func(message string) { messages = append(messages, message) }
		err := client.Follow(t.Context(), "", nil)
		if expected := []string{"read archive/0", "read archive/0"}; GetErrorCode(err) != CodeUnknownCursor || !slices.Equal(messages, expected) {
			t.Errorf("Follow reported %q and returned %v; expected %q", messages, err, expected)
		}
	})
}

func TestFollowReturnsErrorsThatNoRepeatCures(t *testing.T) {
	otherService := httptest.NewUnstartedServer(http.NotFoundHandler())
	otherService.Config.ReadHeaderTimeout = time.Second // A TLS hello may contain no line feed.
	otherService.Start()
	defer otherService.Close()
	node := newScriptedClient(t, []scriptedResponse{{400, `{"error":"invalid_request"}`}})
	for name, client := range map[string]*Client{
		"malformed cursor":     node,
		"token with a newline": New(node.baseURL, "token\n"),
		"URL without a scheme": New("localhost:1", "token"),
		"port out of range":    New("http://127.0.0.1:74010", "token"),
		"another service":      New(otherService.URL, "token"),
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		if err := client.Follow(ctx, "cursor\n", nil); errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: Follow returned %v; expected the request's error", name, err)
		}
		cancel()
	}
}
