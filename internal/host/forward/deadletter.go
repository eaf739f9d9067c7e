package forward

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"treecast/client"
	"treecast/internal/host/diskio"
)

const (
	deadLetterFileSuffix = ".refused"
	// maxDeadLetterFileSize holds at least 10,000 entries. Further refused ones stay in the queue.
	maxDeadLetterFileSize = 64 << 20
)

// deadLetterFile has the JSON of each entry that the webhook refuses, one per line.
type deadLetterFile struct{ path string }

// appendEntry is durable when it returns nil.
func (file deadLetterFile) appendEntry(entry client.Entry) (err error) {
	output, err := os.OpenFile(file.path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, output.Close()) }()
	info, err := output.Stat()
	if err != nil {
		return err
	} else if info.Size() >= maxDeadLetterFileSize {
		return fmt.Errorf("it has %d bytes; the limit is %d", info.Size(), maxDeadLetterFileSize)
	}
	line, last := append(encodeJSON(entry), '\n'), []byte{'\n'}
	if _, _ = output.ReadAt(last, info.Size()-1); last[0] != '\n' { // A write was interrupted.
		line = append([]byte{'\n'}, line...)
	}
	if _, err := output.Write(line); err != nil {
		return err
	}
	return errors.Join(output.Sync(), diskio.SyncDirectory(filepath.Dir(file.path)))
}

// retryDeadLetters posts each dead letter once, and removes those that the webhook accepts.
func (queue *queue) retryDeadLetters(ctx context.Context) error {
	path := queue.deadLetters.path
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the dead-letter file: %w", err)
	}
	var remaining []byte
	acceptedCount := 0
	for line := range bytes.Lines(bytes.TrimPrefix(content, []byte("\ufeff"))) {
		entry, err := client.DecodeEntry(bytes.TrimSpace(line))
		var refusal *refusalError
		if err == nil {
			refusal, err = queue.Webhook.postUntilAnswered(ctx, func() []client.Entry {
				queue.refreshEntry(ctx, &entry)
				return []client.Entry{entry}
			}, new(minRetryDelay), queue.Logger.With("key", getIdempotencyKey(entry)))
		}
		if err == nil && refusal == nil {
			acceptedCount++
		} else if len(bytes.TrimSpace(line)) > 0 {
			remaining = append(remaining, line...)
		}
	}
	queue.Logger.Info("the dead letters were posted again", "accepted_count", acceptedCount, "remaining_count", bytes.Count(remaining, []byte("\n")))
	if len(remaining) == 0 {
		return diskio.RemoveFile(path)
	}
	return diskio.WriteFileAtomically(path, remaining, 0o600)
}
