package store

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"treecast/internal/format/keys"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/inboxlog"
)

// maxWatchCount bounds the work of counting the matches of one message.
const maxWatchCount = 256

var watchesFormat = diskformat.Format{Magic: "TCwatch\n", Version: 1}

// ErrTooManyWatches means that the list of watches is full.
var ErrTooManyWatches = fmt.Errorf("%d watches are saved, which is the limit; remove one first", maxWatchCount)

// Watch is a saved query.
type Watch struct {
	Name, Query string
	// SeenCursor precedes the matches that count as new.
	SeenCursor string
}

func newWatchFile(directory string, options inboxlog.Options) *listFile[Watch] {
	return &listFile[Watch]{
		path: filepath.Join(directory, "watches"), format: watchesFormat, files: options.Files, network: options.Network,
		appendItem: func(output []byte, watch Watch) []byte {
			return diskformat.AppendList(diskformat.AppendList(diskformat.AppendList(output, []byte(watch.Name)), []byte(watch.Query)), []byte(watch.SeenCursor))
		},
		decodeItem: func(input *diskformat.Decoder, _ keys.NetworkID) Watch {
			return Watch{string(diskformat.DecodeList[byte](input)), string(diskformat.DecodeList[byte](input)), string(diskformat.DecodeList[byte](input))}
		},
	}
}

// ListWatches returns the watches in the order of their names.
func (store *Store) ListWatches() ([]Watch, error) { return store.watches.readItems() }

// PutWatch durably adds watch, or replaces the one with its name.
func (store *Store) PutWatch(watch Watch) error {
	return store.watches.updateItems(func(watches []Watch) ([]Watch, error) {
		index, exists := slices.BinarySearchFunc(watches, watch, func(a, b Watch) int { return strings.Compare(a.Name, b.Name) })
		switch {
		case exists && watches[index] == watch:
			return nil, errUnchanged
		case exists:
			return slices.Replace(watches, index, index+1, watch), nil
		case len(watches) >= maxWatchCount:
			return nil, ErrTooManyWatches
		}
		return slices.Insert(watches, index, watch), nil
	})
}

// RemoveWatch durably erases the watch with name, and reports whether there was one.
func (store *Store) RemoveWatch(name string) (existed bool, err error) {
	return store.watches.removeItem(func(watch Watch) bool { return watch.Name == name })
}
