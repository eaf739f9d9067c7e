package cli

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestBlockedLogOutputBlocksNoWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := newLogQueue(writer)
		defer close(queue.lines)
		for range 1 + maxQueuedLineCount + 7 {
			_, _ = queue.Write([]byte("event\n"))
			synctest.Wait()
		}
		queue.flushLines()

		go func() {
			queue.flushLines()
			writer.Close()
		}()
		output, _ := io.ReadAll(reader)
		if count := strings.Count(string(output), "event\n"); count != 1+maxQueuedLineCount || !strings.Contains(string(output), "line_count=7\n") {
			t.Errorf("the output has %d lines and starts with %.100q; expected %d and a count of 7 dropped ones", count, output, 1+maxQueuedLineCount)
		}
	})
}
