package daemon

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/relay"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

// writeAtStop passes batches to a writer whose context has already ended.
func writeAtStop(file *headerFile, batches ...[]relay.HeaderPrefix) {
	queue := make(chan []relay.HeaderPrefix, len(batches))
	for _, batch := range batches {
		queue <- batch
	}
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	file.writeQueued(ctx, queue)
}

func TestHeaderFileSurvivesATornEntryAndRotates(t *testing.T) {
	file := &headerFile{files: diskio.OS{}, path: filepath.Join(t.TempDir(), "cells"), logger: slog.New(slog.DiscardHandler)}
	writeAtStop(file, []relay.HeaderPrefix{1}, []relay.HeaderPrefix{2})
	if err := os.Truncate(file.path, 2*headerPrefixSize-1); err != nil {
		t.Fatal(err)
	}
	filler := slices.Repeat([]relay.HeaderPrefix{3}, relay.ReplayHistoryCapacity)
	for _, ends := range [][]relay.HeaderPrefix{{1, 4}, {4, 5}} {
		writeAtStop(file, filler, ends[1:])
		if actual := file.readHeaders(); !slices.Equal(actual, slices.Concat(ends[:1], filler, ends[1:])) {
			t.Errorf("read %d prefixes; expected %d between %v", len(actual), len(filler), ends)
		}
	}
}

func TestHeaderFileSurvivesAPowerFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, queue := disktest.NewFileSystem(), make(chan []relay.HeaderPrefix, headerQueueCapacity)
		file := &headerFile{files: files, path: "cells", logger: slog.New(slog.DiscardHandler)}
		defer startWorker(func(ctx context.Context) { file.writeQueued(ctx, queue) })()
		var expected []relay.HeaderPrefix
		for index := range 30 {
			expected = append(expected, relay.HeaderPrefix(index+1))
			queue <- expected[index:]
			time.Sleep(headerSyncInterval / 10)
			synctest.Wait()
		}
		survivor := files.Clone()
		survivor.ModifyFile(file.path, func([]byte) []byte { return files.Durable[file.path].Durable })
		actual, syncCount := (&headerFile{files: survivor, path: file.path}).readHeaders(), files.GetCounts()[disktest.OperationSync]
		if !slices.Equal(actual, expected) || syncCount != 3 || len(survivor.Cached[file.path].Cached) != headerFileStepSize {
			t.Errorf("read %v after %d syncs; expected %v after 3, in a file that has grown once", actual, syncCount, expected)
		}
	})
}

func TestUnwritableHeaderFileIsLoggedOnce(t *testing.T) {
	var log bytes.Buffer
	file := &headerFile{files: diskio.OS{}, path: filepath.Join(t.TempDir(), "missing", "cells"), logger: slog.New(slog.NewTextHandler(&log, nil))}
	writeAtStop(file, []relay.HeaderPrefix{1}, []relay.HeaderPrefix{2})
	if prefixes := file.readHeaders(); len(prefixes) != 0 || strings.Count(log.String(), "\n") != 1 {
		t.Errorf("read %v, with the log %q; expected nothing, and one line", prefixes, log.String())
	}
}
