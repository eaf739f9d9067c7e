package api

import (
	"context"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"treecast/client"
)

// forwarder is an HTTP proxy that records whether it has got a token.
type forwarder struct {
	*httptest.Server
	target   atomic.Pointer[httptest.Server]
	hasToken atomic.Bool
}

// newForwarder returns a forwarder that is not started. If host is not empty, it replaces each Host header.
func newForwarder(t *testing.T, target *httptest.Server, host string) *forwarder {
	proxy := &forwarder{}
	proxy.target.Store(target)
	proxy.Server = httptest.NewUnstartedServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		proxy.hasToken.CompareAndSwap(false, request.In.Header.Get("Authorization") != "")
		request.Out.URL.Scheme, request.Out.URL.Host, request.Out.Host = "http", proxy.target.Load().Listener.Addr().String(), host
	}})
	t.Cleanup(proxy.Close)
	return proxy
}

func requestStatus(t *testing.T, nodeClient *client.Client) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	defer nodeClient.CloseIdleConnections()
	_, err := nodeClient.GetStatus(ctx)
	return err
}

func TestClientWorksThroughAProxyThatClosesEachConnection(t *testing.T) {
	proxy := newForwarder(t, newFixture(t, &fakeBackend{}).server, "")
	proxy.Config.SetKeepAlivesEnabled(false)
	proxy.Start()
	if err := requestStatus(t, client.New(proxy.URL, testToken)); err != nil {
		t.Error(err)
	}
}

func TestClientReportsARefusedHost(t *testing.T) {
	proxy := newForwarder(t, newFixture(t, &fakeBackend{}).server, "desk.test")
	proxy.Start()
	if err := requestStatus(t, client.New(proxy.URL, testToken)); client.GetErrorCode(err) != client.CodeForbidden || proxy.hasToken.Load() {
		t.Errorf("the error is %v, and the token was sent: %t; expected forbidden", err, proxy.hasToken.Load())
	}
}

func TestListenerAtTheNodesPreviousAddressGetsNoToken(t *testing.T) {
	proxy := newForwarder(t, newFixture(t, &fakeBackend{}).server, "")
	proxy.Start()
	nodeClient := client.New(proxy.URL, testToken)
	if err := requestStatus(t, nodeClient); err != nil {
		t.Fatal(err)
	}
	proxy.CloseClientConnections()
	proxy.target.Store(newFixture(t, &fakeBackend{}).server)
	proxy.hasToken.Store(false)
	if err := requestStatus(t, nodeClient); err == nil || proxy.hasToken.Load() {
		t.Errorf("after the node has moved, the error is %v, and the token was sent: %t", err, proxy.hasToken.Load())
	}
}

func TestListenerAtAnotherAddressOfLocalhostGetsNoToken(t *testing.T) {
	node := httptest.NewUnstartedServer(newFixture(t, &fakeBackend{}).handler)
	proxy := newForwarder(t, node, "")
	proxy.Start()
	// Only Linux has the first address, and not every container has the second.
	_, port, _ := net.SplitHostPort(proxy.Listener.Addr().String())
	listener, err := net.Listen("tcp", "127.0.0.2:"+port)
	if err != nil {
		if listener, err = net.Listen("tcp", "[::1]:"+port); err != nil {
			t.Fatal(err)
		}
	}
	_, node.Listener = node.Listener.Close(), listener
	node.Start()
	defer node.Close()
	if err := requestStatus(t, client.New(strings.Replace(proxy.URL, "127.0.0.1", "localhost", 1), testToken)); err != nil || proxy.hasToken.Load() {
		t.Errorf("the error is %v, and the other listener got the token: %t", err, proxy.hasToken.Load())
	}
}

func TestOnlyPreviousAddressesAndPortsAreRefused(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "node.key")
	var history AddressHistory
	for _, address := range []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.2:2"} {
		history = NewAddressHistory(keyFile, netip.MustParseAddrPort(address))
		if err := history.RecordAddress(); err != nil {
			t.Fatal(err)
		}
	}
	for dialed, isRefused := range map[string]bool{"[::1]:1": true, "127.0.0.1:2": true, "[::1]:2": false, "127.0.0.1:3": false} {
		if err := history.checkAddress(netip.MustParseAddrPort(dialed)); (err != nil) != isRefused {
			t.Errorf("checkAddress(%s) = %v", dialed, err)
		}
	}
}
