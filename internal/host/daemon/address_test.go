package daemon

import (
	"context"
	"errors"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"

	"treecast/client"
	"treecast/internal/testutil/knownbug"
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
	running := startAtAddress(current)

	for address, isAllowed := range map[netip.AddrPort]bool{previous: false, tunnel: true} {
		hasToken, err := requestThroughForwarder(ctx, t, address, current, settings.APIToken)
		if hasToken != isAllowed || (err == nil) != isAllowed {
			t.Errorf("the listener got the token: %t, and the error is %v; expected a success: %t", hasToken, err, isAllowed)
		}
	}

	// An earlier release has recorded no address.
	running.stop()
	requireNoError(t, os.Remove(settings.KeyFile+".addresses"))
	startAtAddress(current)
	var violation error
	if hasToken, _ := requestThroughForwarder(ctx, t, previous, current, settings.APIToken); hasToken {
		violation = errors.New("a listener at an address from before the upgrade got the token")
	}
	knownbug.ExpectFailure(t, "outdated-url-reveals-token", violation)
}

// requestThroughForwarder requests the status from a proxy at address, and reports whether that got the token.
func requestThroughForwarder(ctx context.Context, t *testing.T, address, target netip.AddrPort, token string) (bool, error) {
	t.Helper()
	var hasToken atomic.Bool
	forwarder := httptest.NewUnstartedServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		hasToken.CompareAndSwap(false, request.In.Header.Get("Authorization") != "")
		request.Out.URL.Scheme, request.Out.URL.Host = "http", target.String()
	}})
	listener, err := net.Listen("tcp", address.String())
	requireNoError(t, err)
	_, forwarder.Listener = forwarder.Listener.Close(), listener
	forwarder.Start()
	_, err = client.New(forwarder.URL, token).GetStatus(ctx)
	forwarder.Close()
	return hasToken.Load(), err
}
