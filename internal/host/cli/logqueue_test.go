package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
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

func TestBlockedLogOutputDoesNotPreventAFailedNodesExit(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	// This write holds the file's lock from its first byte on.
	go func() { _, _ = writer.Write(make([]byte, 4<<20)) }()
	if _, err := reader.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	defer func(original *os.File) { os.Stderr = original }(os.Stderr)
	os.Stderr = writer
	exitCodes, missingFile := make(chan int, 1), filepath.Join(t.TempDir(), "node.toml")
	go func() { exitCodes <- Run([]string{"node", "--config", missingFile}) }()
	select {
	case exitCode := <-exitCodes:
		if exitCode == 0 {
			t.Error("the exit code is 0 without a configuration")
		}
	case <-time.After(15 * logFlushTimeout):
		t.Error("Run has not returned")
	}
}
