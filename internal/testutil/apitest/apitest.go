// Package apitest serves a handler in the way that a node serves its API.
package apitest

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"treecast/internal/host/apitls"
)

// StartServer returns a server for plain HTTP and for the TLS of a client with token. It is closed at the end of the test.
func StartServer(t testing.TB, token string, handler http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Listener = apitls.NewListener(server.Listener, token)
	server.Start()
	t.Cleanup(server.Close)
	return server
}
