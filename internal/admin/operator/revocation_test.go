package operator

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"treecast/internal/host/store"
)

func TestRevocationNeedsFreshEvidenceFromTheNetwork(t *testing.T) {
	for fields, isSuccessExpected := range map[string]bool{
		`"spread":false,"probes_answered":COUNT`:                           false,
		`"spread":true,"probes_answered":7`:                                true,
		`"spread":true,"unpublished_changes":true,"probes_answered":7`:     false,
		`"spread":true,"unpublished_changes":true,"probes_answered":COUNT`: true,
	} {
		var requestCount atomic.Int32
		service := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"connected":true,"registry_revision":9,%s}`, strings.ReplaceAll(fields, "COUNT", fmt.Sprint(requestCount.Add(1))))
		}))
		address, state := netip.MustParseAddrPort(service.Listener.Addr().String()), New(t.TempDir())
		_, err := state.Create(Addresses{Directory: netip.AddrPortFrom(address.Addr(), address.Port()-metricsPortOffset)})
		checkNoError(t, err)
		checkError(t, state.CheckPublisher(t.Context()), "does not use the state directory")
		lock, err := store.LockFile(state.getPath(serveLockFileName))
		checkNoError(t, err)
		t.Cleanup(func() { _ = lock.Close() })
		timeout := time.Second
		if isSuccessExpected {
			timeout = contactTimeout
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		if err := state.CheckPublisher(ctx); (err == nil) != isSuccessExpected {
			t.Errorf("with %s, the error is %v", fields, err)
		}
		cancel()
		service.Close()
	}
}
