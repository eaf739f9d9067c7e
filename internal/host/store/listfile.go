package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"treecast/internal/format/keys"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/host/inboxlog"
)

// ErrListNotWritten means that a change of the pins or the watches could not be stored.
var ErrListNotWritten = errors.New("the change is not stored")

// errUnchanged lets the argument of updateItems skip the write.
var errUnchanged = errors.New("the list is unchanged")

// listFile is a list that the user edits. Its file is replaced as a whole, and removed when the list is empty.
type listFile[Item any] struct {
	path       string
	format     diskformat.Format
	files      diskio.FileSystem
	network    keys.NetworkID
	appendItem func([]byte, Item) []byte
	decodeItem func(input *diskformat.Decoder, network keys.NetworkID, version uint32) Item

	mutex    sync.Mutex
	isLoaded bool
	// items is replaced, never modified.
	items []Item
}

func (list *listFile[Item]) encodeItems(items []Item) []byte {
	var body []byte
	for _, item := range items {
		body = list.appendItem(body, item)
	}
	return diskformat.EncodeDocument(list.format, list.network, body)
}

func (list *listFile[Item]) decodeItems(data []byte) (items []Item, err error) {
	body, err := diskformat.DecodeDocument(list.format, list.network, data)
	if err != nil {
		return nil, err
	}
	input := &diskformat.Decoder{Remaining: body}
	for len(input.Remaining) > 0 && input.Err == nil {
		items = append(items, list.decodeItem(input, list.network, diskformat.ReadVersion(data)))
	}
	return items, input.Finish()
}

// readItems returns a copy of the list. A damaged file is an error, never an empty list.
func (list *listFile[Item]) readItems() (items []Item, err error) {
	err = list.updateItems(func(current []Item) ([]Item, error) {
		items = current
		return nil, errUnchanged
	})
	return items, err
}

// updateItems durably replaces the list by the result of update, which gets a copy.
func (list *listFile[Item]) updateItems(update func([]Item) ([]Item, error)) error {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if !list.isLoaded {
		data, err := diskio.ReadFile(list.files, list.path)
		if list.items = nil; err == nil {
			list.items, err = list.decodeItems(data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("read %s: %w", list.path, err)
		}
		list.isLoaded = true
	}
	items, err := update(slices.Clone(list.items))
	if errors.Is(err, errUnchanged) {
		return nil
	} else if err != nil {
		return err
	}
	if err := list.writeItems(items); err != nil {
		return fmt.Errorf("%w: write %s: %w", ErrListNotWritten, list.path, err)
	}
	list.items = items
	return nil
}

// removeItem durably erases the items for which isSelected is true, and reports whether there was one.
func (list *listFile[Item]) removeItem(isSelected func(Item) bool) (existed bool, err error) {
	err = list.updateItems(func(items []Item) ([]Item, error) {
		if existed = slices.ContainsFunc(items, isSelected); !existed {
			return nil, errUnchanged
		}
		return slices.DeleteFunc(items, isSelected), nil
	})
	return existed, err
}

func (list *listFile[Item]) writeItems(items []Item) error {
	if len(items) > 0 {
		return diskio.ReplaceWithReserve(list.files, list.path, list.encodeItems(items), len(items) > len(list.items))
	}
	for _, suffix := range []string{"", diskio.ReserveSuffix} {
		if err := diskio.RemoveIfExists(list.files, list.path+suffix); err != nil {
			return err
		}
	}
	return list.files.SyncDirectory(filepath.Dir(list.path))
}

// openLists erases the partial copies that a killed process has left, which may have items that the user removes later.
func (store *Store) openLists(options inboxlog.Options) error {
	store.pins, store.watches = newPinFile(store.directory, options), newWatchFile(store.directory, options)
	store.amendments, store.readers = newAmendmentFile(store.directory, options), newReaderFile(store.directory, options)
	var err error
	for _, path := range []string{store.pins.path, store.amendments.path, store.watches.path, store.readers.path} {
		err = errors.Join(err, diskio.RemovePartialCopies(options.Files, path))
	}
	return err
}
