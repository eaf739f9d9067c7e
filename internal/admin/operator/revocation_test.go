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

	"treecast/client"
	"treecast/internal/host/diskio"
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
		lock, err := diskio.LockFile(state.getPath(serveLockFileName))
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

func TestRevocationDoesNotWaitForAServiceThatIsCutOff(t *testing.T) {
	future, past := time.Now().Add(time.Hour), time.Now().Add(-time.Second)
	for name, test := range map[string]struct {
		contactDeadline time.Time
		warningCode     string
		obstacle        error
		isFinalExpected bool
	}{
		"starting":             {future, "clock_unsynchronized", nil, false},
		"starting and blocked": {future, "clock_unsynchronized", errNoContact, false},
		"diagnosed at start":   {future, client.WarningNetworkUnreachable, nil, true},
		"cut off":              {past, "no_majority", nil, true},
		"cut off and blocked":  {past, "clock_unsynchronized", errNoContact, true},
	} {
		server := &server{operator: New(t.TempDir())}
		server.state.Store(&publication{obstacle: test.obstacle})
		server.monitor.contact.contactDeadline = test.contactDeadline
		server.health.recordStatus(client.Status{Warnings: []client.Warning{{Code: test.warningCode}}})
		if isFinal, err := server.describeHealth().findObstacle(0, false); err == nil || isFinal != test.isFinalExpected {
			t.Errorf("%s: isFinal is %t and the error %v; expected %t and an error", name, isFinal, err, test.isFinalExpected)
		}
	}
}

func TestRevocationWaitsForTheRosterThatRestoresAMajority(t *testing.T) {
	server := &server{operator: New(t.TempDir())}
	server.state.Store(&publication{isAlone: true})
	server.monitor.contact.contactDeadline = time.Now().Add(-time.Second)
	if isFinal, err := server.describeHealth().findObstacle(0, false); isFinal {
		t.Errorf("the error %v is final after \"recover --no-network\"", err)
	}
}
