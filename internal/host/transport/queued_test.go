package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
)

func TestQueuedStreamKeepsOrderUnderBackpressureAndReportsTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := net.Pipe()
		sender, receiver := newQueuedStream(first), newQueuedStream(second)
		defer receiver.close()
		sent, buffer := make([]byte, 5*queuedChunkCount*queuedChunkSize+1), make([]byte, linkReadSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		var received []byte
		for remaining := sent; len(received) < len(sent); {
			size, _ := sender.writeAvailable(remaining)
			if remaining = remaining[size:]; size == len(sent) {
				t.Fatal("the queue took everything at once")
			}
			synctest.Wait()
			size, err := receiver.readAvailable(buffer)
			if received = append(received, buffer[:size]...); err != nil {
				t.Fatal(err)
			}
		}
		sender.close()
		synctest.Wait()
		if _, err := receiver.readAvailable(buffer); !errors.Is(err, io.EOF) || !bytes.Equal(received, sent) {
			t.Errorf("got %d bytes and error %v; expected the %d sent and io.EOF", len(received), err, len(sent))
		}
	})
}
