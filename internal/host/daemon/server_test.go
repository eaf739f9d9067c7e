package daemon

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"treecast/client"
)

// The listener stands for a tunnel, and for another program on a tunnel's port or at a previous api_address.
func TestForwardingListenerReadsNeitherTokenNorTip(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	settings := writeNetwork(t, 5)[0]
	running := startNode(t, settings, Options{})
	waitUntil(ctx, t, "the status", func() error { _, err := running.GetStatus(ctx); return err })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	upstream, err := net.Dial("tcp", settings.APIAddress.String())
	requireNoError(t, err)
	var requests, responses bytes.Buffer
	var forwarders sync.WaitGroup
	forwarders.Go(func() {
		defer upstream.Close()
		if accepted, err := listener.Accept(); err == nil {
			defer accepted.Close()
			forwarders.Go(func() { _, _ = io.Copy(accepted, io.TeeReader(upstream, &responses)) })
			_, _ = io.Copy(upstream, io.TeeReader(accepted, &requests))
		}
	})

	tunneled := client.New("http://"+listener.Addr().String(), settings.APIToken)
	if _, err := tunneled.Submit(ctx, client.Submission{Payload: []byte("secret tip")}, 0); client.GetErrorCode(err) != client.CodeBusy {
		t.Fatalf("Submit returned %v; expected %s from a node without peers", err, client.CodeBusy)
	}
	tunneled.CloseIdleConnections()
	forwarders.Wait()
	for _, secret := range []string{settings.APIToken, "secret tip", "/v1/broadcasts", `"busy"`} {
		if strings.Contains(requests.String()+responses.String(), secret) {
			t.Errorf("the listener read %q", secret)
		}
	}
}
