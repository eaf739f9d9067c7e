package daemon

import (
	"context"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"sync/atomic"
	"testing"

	"treecast/client"
)

func TestNewClientWithAnOutdatedURLRevealsNoToken(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	configs := writeNetwork(t, 5)
	settings, previous, current, tunnel := configs[0], configs[0].APIAddress, configs[1].APIAddress, configs[2].APIAddress
	startAtAddress := func(address netip.AddrPort) runningNode {
		settings.APIAddress = address
		running := startNode(t, settings, Options{})
		waitUntil(ctx, t, "the status", func() error { _, err := running.GetStatus(ctx); return err })
		return running
	}
	startAtAddress(current).stop()
	startAtAddress(previous).stop()
	startAtAddress(current)

	for address, isAllowed := range map[netip.AddrPort]bool{previous: false, tunnel: true} {
		var hasToken atomic.Bool
		forwarder := httptest.NewUnstartedServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
			hasToken.CompareAndSwap(false, request.In.Header.Get("Authorization") != "")
			request.Out.URL.Scheme, request.Out.URL.Host = "http", current.String()
		}})
		listener, err := net.Listen("tcp", address.String())
		requireNoError(t, err)
		_, forwarder.Listener = forwarder.Listener.Close(), listener
		forwarder.Start()
		_, err = client.New(forwarder.URL, settings.APIToken).GetStatus(ctx)
		if forwarder.Close(); hasToken.Load() != isAllowed || (err == nil) != isAllowed {
			t.Errorf("the listener got the token: %t, and the error is %v; expected a success: %t", hasToken.Load(), err, isAllowed)
		}
	}
}
