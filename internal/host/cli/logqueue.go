package cli

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLineCount = 1024
	// logFlushTimeout bounds how long a blocked output delays the exit.
	logFlushTimeout = 2 * time.Second
)

// logQueue writes log lines from its own goroutine, so that a stopped terminal or a stalled
// log collector blocks no caller. It counts the lines that exceed the queue, and drops them.
type logQueue struct {
	lines                        chan []byte
	unwrittenCount, droppedCount atomic.Int64
}

func newLogQueue(output io.Writer) *logQueue {
	queue := &logQueue{lines: make(chan []byte, maxQueuedLineCount)}
	go func() {
		for line := range queue.lines {
			_, _ = output.Write(line) // There is nowhere to report a failure.
			if count := queue.droppedCount.Swap(0); count > 0 {
				fmt.Fprintf(output, "level=WARN msg=\"dropped log lines while the output was blocked\" line_count=%d\n", count)
			}
			queue.unwrittenCount.Add(-1)
		}
	}()
	return queue
}

// Write never blocks or fails.
func (queue *logQueue) Write(line []byte) (int, error) {
	queue.unwrittenCount.Add(1)
	select {
	case queue.lines <- bytes.Clone(line):
	default:
		queue.droppedCount.Add(1)
		queue.unwrittenCount.Add(-1)
	}
	return len(line), nil
}

// flushLines waits for the queued lines, for at most logFlushTimeout.
func (queue *logQueue) flushLines() {
	for deadline := time.Now().Add(logFlushTimeout); queue.unwrittenCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}
