package store

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/inboxlog"
)

// maxPinCount bounds the file, and the response that lists it, to under 12 MiB.
const maxPinCount = 1000

// ErrTooManyPins means that the list of pins is full.
var ErrTooManyPins = fmt.Errorf("%d tips are pinned, which is the limit; unpin one first", maxPinCount)

func newPinFile(directory string, options inboxlog.Options) *listFile[inboxlog.Entry] {
	return &listFile[inboxlog.Entry]{
		path: filepath.Join(directory, "pins"), format: inboxlog.EntryListFormat, files: options.Files, network: options.Network,
		appendItem: inboxlog.AppendEntry,
		decodeItem: func(input *diskformat.Decoder, network keys.NetworkID, _ uint32) inboxlog.Entry {
			return inboxlog.DecodeEntry(input, network, nil)
		},
	}
}

// ListPins returns the pinned entries, latest delivery first. Retention does not remove them.
func (store *Store) ListPins() ([]inboxlog.Entry, error) {
	items, err := store.pins.readItems()
	return slices.DeleteFunc(items, isAmendmentCopy), err
}

// sortPins keeps the file from showing the order in which the user has pinned.
func sortPins(items []inboxlog.Entry) []inboxlog.Entry {
	slices.SortStableFunc(items, func(a, b inboxlog.Entry) int {
		return cmp.Or(cmp.Compare(b.AppendTime, a.AppendTime), inboxlog.CompareCursors(b.Cursor, a.Cursor))
	})
	return items
}

// AddPin durably stores a copy of entry, which must have a Message, unless its ID is pinned already.
func (store *Store) AddPin(entry inboxlog.Entry) error {
	return store.pins.updateItems(func(items []inboxlog.Entry) ([]inboxlog.Entry, error) {
		pins := slices.DeleteFunc(slices.Clone(items), isAmendmentCopy)
		if inboxlog.FindMessageIndex(pins, entry.Message.ID()) >= 0 {
			return nil, errUnchanged
		}
		if len(pins) >= maxPinCount {
			return nil, ErrTooManyPins
		}
		return sortPins(append(items, entry)), nil
	})
}

// RemovePin durably erases the pin of id, and reports whether there was one.
func (store *Store) RemovePin(id message.ID) (existed bool, err error) {
	return store.pins.removeItem(func(pin inboxlog.Entry) bool { return !isAmendmentCopy(pin) && pin.Message.ID() == id })
}
