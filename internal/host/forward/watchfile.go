package forward

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/host/diskio"
	"treecast/internal/host/wait"
)

const (
	watchFileSuffix = ".watches"
	// watchPollInterval bounds the time for which the file lacks a new watch.
	watchPollInterval = 2 * time.Second
)

// watchRecord is the content of a watchFile.
type watchRecord struct {
	Names        []string `json:"names"`
	RemovalCount uint64   `json:"removal_count"`
}

// watchFile has the watches that client.AnyWatch stands for. A node can lose them with its data directory,
// and its stream would then pass the matches of those that are not added again yet.
type watchFile struct {
	path      string
	node      *client.Client
	getCursor func() string

	mutex    sync.Mutex
	recorded watchRecord
}

// openWatchFile takes a missing or damaged file for an empty one.
func openWatchFile(path string, node *client.Client, getCursor func() string) *watchFile {
	file := &watchFile{path: path, node: node, getCursor: getCursor}
	content, _ := os.ReadFile(path)
	_ = json.Unmarshal(content, &file.recorded)
	return file
}

// repeatUntilAnswered returns the first result of request that is the node's decision, or the last one when ctx ends.
func repeatUntilAnswered[Result any](ctx context.Context, request func(context.Context) (Result, error)) (Result, error) {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		result, err := request(attemptCtx)
		if cancel(); err == nil || isRefusal(err) || wait.Sleep(ctx, minRetryDelay) != nil {
			return result, err
		}
	}
}

// checkWatches returns an error if the node has lost a recorded watch, and otherwise records its watches. It waits for a node that does not answer.
func (file *watchFile) checkWatches(ctx context.Context) error {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	list, err := repeatUntilAnswered(ctx, file.node.GetWatchList)
	if err != nil {
		return err
	}
	current := watchRecord{RemovalCount: list.RemovalCount}
	for _, watch := range list.Watches {
		current.Names = append(current.Names, watch.Name)
	}
	lost := slices.DeleteFunc(slices.Clone(file.recorded.Names), func(name string) bool { return slices.Contains(current.Names, name) })
	isRemoved := current.RemovalCount >= file.recorded.RemovalCount+uint64(len(lost))
	if len(lost) > 0 && isRemoved { // After the loss of the log, the removals can be those of other watches.
		_, err := repeatUntilAnswered(ctx, func(ctx context.Context) (client.Page, error) { return file.node.ReadPage(ctx, file.getCursor(), 1) })
		if isRemoved = err == nil; !isRemoved && client.GetErrorCode(err) != client.CodeUnknownCursor {
			return err
		}
	}
	if len(lost) > 0 && !isRemoved {
		return fmt.Errorf("the node has lost the watches %q; add them again, or remove %s to continue without their matches", lost, file.path)
	}
	if slices.Equal(current.Names, file.recorded.Names) && current.RemovalCount == file.recorded.RemovalCount {
		return nil
	}
	content, _ := json.Marshal(current) // No field can fail.
	if err := diskio.WriteFileAtomically(file.path, append(content, '\n'), 0o600); err != nil {
		return fmt.Errorf("write the file of watches: %w", err)
	}
	file.recorded = current
	return nil
}

// followWatches repeats checkWatches until it fails or ctx ends.
func (file *watchFile) followWatches(ctx context.Context) (err error) {
	for err == nil {
		if err = file.checkWatches(ctx); err == nil {
			err = wait.Sleep(ctx, watchPollInterval)
		}
	}
	return err
}
