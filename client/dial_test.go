package client

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"treecast/internal/host/apitls"
	"treecast/internal/testutil/apitest"
)

func TestListenerWithoutTheTokenGetsNoRequest(t *testing.T) {
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("the listener got %s %s", request.Method, request.URL)
	})
	connection, err := tls.Dial("tcp", apitest.StartServer(t, "token", handler).Listener.Addr().String(), apitls.NewClientConfig("token"))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	copied := tls.Certificate{
		Certificate: [][]byte{connection.ConnectionState().PeerCertificates[0].Raw}, PrivateKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
	}
	startServer := func(config *tls.Config) *httptest.Server {
		server := httptest.NewUnstartedServer(handler)
		if server.Config.ReadHeaderTimeout = 5 * time.Second; config != nil {
			server.Listener = tls.NewListener(server.Listener, config)
		}
		server.Start()
		t.Cleanup(server.Close)
		return server
	}
	for name, server := range map[string]*httptest.Server{
		"plain HTTP":             startServer(nil),
		"another token":          apitest.StartServer(t, "other", handler),
		"the node's certificate": startServer(&tls.Config{Certificates: []tls.Certificate{copied}}),
	} {
		if _, err := New(server.URL, "token").Submit(t.Context(), Submission{Payload: []byte("tip")}, 0); err == nil || errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("%s: Submit returned %v; expected an error that means not sent", name, err)
		}
	}
}
