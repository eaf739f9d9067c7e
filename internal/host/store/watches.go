package store

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"treecast/internal/format/keys"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
	"treecast/internal/host/matchcache"
	"treecast/internal/host/query"
)

// maxWatchCount bounds the work of counting the matches of one message. It includes the exclusions.
const maxWatchCount = 64 * len(matchcache.Set{})

var watchesFormat = diskformat.Format{Magic: "TCwatch\n", Version: 2}

// ErrTooManyWatches means that the list of watches is full.
var ErrTooManyWatches = fmt.Errorf("%d watches and exclusions are saved, which is the limit; remove one first", maxWatchCount)

// Watch is a saved query.
type Watch struct {
	Name, Query string
	Syntax      query.Syntax
	// IsExclusion: the query's matches are removed from those of all other watches. Exclusions have their own names.
	IsExclusion bool
	// SeenCursor precedes the matches that count as new.
	SeenCursor string
	// SeenNumber precedes the numbers of the backfilled matches that count as new.
	SeenNumber uint64
}

func compareWatches(a, b Watch) int {
	switch {
	case a.IsExclusion == b.IsExclusion:
		return strings.Compare(a.Name, b.Name)
	case a.IsExclusion:
		return 1
	}
	return -1
}

func appendWatch(output []byte, watch Watch) []byte {
	output = diskformat.AppendList(diskformat.AppendList(diskformat.AppendList(output, []byte(watch.Name)), []byte(watch.Query)), []byte(watch.SeenCursor))
	return diskformat.AppendValue(diskformat.AppendValue(diskformat.AppendValue(output, watch.Syntax), watch.IsExclusion), watch.SeenNumber)
}

func decodeWatch(input *diskformat.Decoder, _ keys.NetworkID, version uint32) Watch {
	watch := Watch{Name: string(diskformat.DecodeList[byte](input)), Query: string(diskformat.DecodeList[byte](input)), SeenCursor: string(diskformat.DecodeList[byte](input))}
	if version >= 2 {
		watch.Syntax, watch.IsExclusion, watch.SeenNumber = diskformat.DecodeValue[query.Syntax](input), diskformat.DecodeValue[bool](input), diskformat.DecodeValue[uint64](input)
	}
	return watch
}

func newWatchFile(directory string, options inboxlog.Options) *listFile[Watch] {
	return &listFile[Watch]{
		path: filepath.Join(directory, "watches"), format: watchesFormat, files: options.Files, network: options.Network, appendItem: appendWatch, decodeItem: decodeWatch,
	}
}

// ListWatches returns the watches and then the exclusions, each in the order of their names.
func (store *Store) ListWatches() ([]Watch, error) { return store.watches.readItems() }

// PutWatch durably adds watch, or replaces the one with its name.
func (store *Store) PutWatch(watch Watch) error {
	return store.watches.updateItems(func(watches []Watch) ([]Watch, error) {
		index, exists := slices.BinarySearchFunc(watches, watch, compareWatches)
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

// RemoveWatch durably erases the watch or exclusion that has the name of removed, and reports whether there was one.
// It erases the kept matches and the readers' states first, so that a repeat completes a failed call.
func (store *Store) RemoveWatch(removed Watch) (existed bool, err error) {
	store.keptMutex.Lock()
	defer store.keptMutex.Unlock()
	if !removed.IsExclusion {
		if err := store.Kept.RemoveCollections(func(collection kept.Collection) bool { return collection == kept.GetWatchCollection(removed.Name) }); err != nil {
			return false, fmt.Errorf("%w: erase the kept matches: %w", ErrListNotWritten, err)
		}
		if _, err := store.readers.removeItem(func(state ReaderState) bool { return state.WatchName == removed.Name }); err != nil {
			return false, err
		}
	}
	return store.watches.removeItem(func(watch Watch) bool { return compareWatches(watch, removed) == 0 })
}

// KeepMatches adds entries and coverages to the collections of the watches whose names are their keys, unless those have been removed meanwhile.
func (store *Store) KeepMatches(entries map[string][]inboxlog.Entry, coverages map[string]kept.Coverage) error {
	store.keptMutex.Lock()
	defer store.keptMutex.Unlock()
	watches, err := store.ListWatches()
	additions := map[kept.Collection]kept.Coverage{}
	for _, watch := range watches {
		collection := kept.GetWatchCollection(watch.Name)
		if err == nil && !watch.IsExclusion && len(entries[watch.Name]) > 0 {
			err = store.Kept.AddEntries(collection, entries[watch.Name])
		}
		if coverage, exists := coverages[watch.Name]; exists && !watch.IsExclusion {
			additions[collection] = coverage
		}
	}
	if err != nil || len(additions) == 0 {
		return err
	}
	return store.Kept.ExtendCoverages(additions)
}

// GetMatchCache returns the one cache of the watches' matches in the log.
func (store *Store) GetMatchCache() *matchcache.Cache { return &store.matches }

// GetKeptStore returns Kept.
func (store *Store) GetKeptStore() *kept.Store { return store.Kept }

// ReadKeptEntry is kept.Store.ReadEntry. Every entry is visible.
func (store *Store) ReadKeptEntry(record kept.Record) (entry inboxlog.Entry, isVisible bool, err error) {
	entry, err = store.Kept.ReadEntry(record)
	return entry, err == nil, err
}
