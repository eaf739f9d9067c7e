package forward

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"treecast/client"
	"treecast/internal/host/store"
	"treecast/internal/host/wait"
)

const (
	watchFileSuffix = ".watches"
	// watchPollInterval bounds the time for which the file lacks a new watch.
	watchPollInterval = 2 * time.Second
)

// watchFile has the names of the watches that client.AnyWatch stands for. A node loses its watches with its log,
// and the stream of the new log would pass the matches of those that are not added again yet.
type watchFile struct {
	path string
	node *client.Client
	// While the node knows the cursor in cursorFile, it has lost no watch.
	cursorFile *cursorFile
}

func (file watchFile) listNodeNames(ctx context.Context) ([]string, error) {
	watches, err := file.node.ListWatches(ctx)
	names := []string{}
	for _, watch := range watches {
		names = append(names, watch.Name)
	}
	return names, err
}

// readNames returns no name if the file is absent.
func (file watchFile) readNames() (names []string, err error) {
	content, err := os.ReadFile(file.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(content, &names)
	}
	return names, err
}

// recordNames keeps the file unchanged if the node does not answer, or has lost its log.
func (file watchFile) recordNames(ctx context.Context) error {
	cursor := file.cursorFile.getCursor()
	names, err := file.listNodeNames(ctx)
	recorded, _ := file.readNames() // A damaged file is replaced.
	if err != nil || slices.Equal(names, recorded) {
		return nil
	}
	if _, err := file.node.ReadPage(ctx, cursor, 1); err != nil {
		return nil
	}
	content, _ := json.Marshal(names) // Strings cannot fail.
	return store.WriteFileAtomically(file.path, append(content, '\n'), 0o600)
}

// followNames calls recordNames until ctx ends.
func (file watchFile) followNames(ctx context.Context, logger *slog.Logger) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, watchPollInterval) {
		if err := file.recordNames(ctx); err != nil {
			logger.Warn("the names of the watches cannot be stored", "error", err)
		}
	}
}

// checkNames returns an error unless the node has every recorded watch. It waits for a node that does not answer.
func (file watchFile) checkNames(ctx context.Context) error {
	recorded, err := file.readNames()
	if err != nil {
		return fmt.Errorf("the node has lost its log, and perhaps watches; add them again, and then remove the unreadable %s: %w", file.path, err)
	}
	for len(recorded) > 0 {
		names, err := file.listNodeNames(ctx)
		if isRefusal(err) {
			return err
		} else if err != nil {
			if err := wait.Sleep(ctx, minRetryDelay); err != nil {
				return err
			}
		} else if recorded = slices.DeleteFunc(recorded, func(name string) bool { return slices.Contains(names, name) }); len(recorded) > 0 {
			return fmt.Errorf("the node has lost its log and the watches %q; add them again, or remove %s to continue without their matches", recorded, file.path)
		}
	}
	return nil
}
