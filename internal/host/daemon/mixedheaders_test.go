package daemon

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"treecast/internal/core/relay"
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
	file := &headerFile{path: filepath.Join(t.TempDir(), "cells"), logger: slog.New(slog.DiscardHandler)}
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
	syncedSize := int64(0)
	file := &headerFile{path: filepath.Join(t.TempDir(), "cells"), logger: slog.New(slog.DiscardHandler), syncFile: func(output *os.File) (err error) {
		syncedSize, err = output.Seek(0, io.SeekEnd)
		return err
	}}
	writeAtStop(file, []relay.HeaderPrefix{1}, []relay.HeaderPrefix{2, 3})
	if err := os.Truncate(file.path, syncedSize); err != nil {
		t.Fatal(err)
	}
	if actual, expected := file.readHeaders(), []relay.HeaderPrefix{1, 2, 3}; !slices.Equal(actual, expected) {
		t.Errorf("read %v; expected %v", actual, expected)
	}
}

func TestUnwritableHeaderFileIsLoggedOnce(t *testing.T) {
	var log bytes.Buffer
	file := &headerFile{path: filepath.Join(t.TempDir(), "missing", "cells"), logger: slog.New(slog.NewTextHandler(&log, nil))}
	writeAtStop(file, []relay.HeaderPrefix{1}, []relay.HeaderPrefix{2})
	if prefixes := file.readHeaders(); len(prefixes) != 0 || strings.Count(log.String(), "\n") != 1 {
		t.Errorf("read %v, with the log %q; expected nothing, and one line", prefixes, log.String())
	}
}
