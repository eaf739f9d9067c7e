package store

import (
	"bytes"
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
)

// maxPinCount bounds the file, and the response that lists it, to under 12 MiB.
const maxPinCount = 1000

// ErrTooManyPins means that the list of pins is full.
var ErrTooManyPins = fmt.Errorf("%d tips are pinned, which is the limit; unpin one first", maxPinCount)

func newPinFile(directory string, options Options) *listFile[Entry] {
	return &listFile[Entry]{
		path: filepath.Join(directory, "pins"), format: pinsFormat, files: options.files, network: options.Network,
		appendItem: func(output []byte, pin Entry) []byte {
			return diskformat.AppendList(diskformat.AppendValue(diskformat.AppendList(output, []byte(pin.Cursor)), pin.AppendTime), pin.Message.Bytes())
		},
		decodeItem: func(input *diskformat.Decoder, network keys.NetworkID) Entry { return decodePin(input, network, nil) },
	}
}

// decodePin omits a Message that does not contain substring, and so its hashing.
func decodePin(input *diskformat.Decoder, network keys.NetworkID, substring []byte) Entry {
	pin := Entry{Cursor: string(diskformat.DecodeList[byte](input)), AppendTime: diskformat.DecodeValue[clock.Network](input)}
	if encoded := diskformat.DecodeList[byte](input); input.Err == nil && bytes.Contains(encoded, substring) {
		pin.Message, input.Err = message.ParseTrusted(network, encoded)
	}
	return pin
}

// ListPins returns the pinned entries, latest delivery first. Retention does not remove them.
func (store *Store) ListPins() ([]Entry, error) {
	items, err := store.pins.readItems()
	return slices.DeleteFunc(items, isAmendmentCopy), err
}

// sortPins keeps the file from showing the order in which the user has pinned.
func sortPins(items []Entry) []Entry {
	slices.SortStableFunc(items, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(b.AppendTime, a.AppendTime), CompareCursors(b.Cursor, a.Cursor))
	})
	return items
}

// AddPin durably stores a copy of entry, which must have a Message, unless its ID is pinned already.
func (store *Store) AddPin(entry Entry) error {
	return store.pins.updateItems(func(items []Entry) ([]Entry, error) {
		pins := slices.DeleteFunc(slices.Clone(items), isAmendmentCopy)
		if FindMessageIndex(pins, entry.Message.ID()) >= 0 {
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
	return store.pins.removeItem(func(pin Entry) bool { return !isAmendmentCopy(pin) && pin.Message.ID() == id })
}

// FindMessageIndex returns the index of the entry whose message has id, or -1.
func FindMessageIndex(entries []Entry, id message.ID) int {
	return slices.IndexFunc(entries, func(entry Entry) bool { return entry.Message != nil && entry.Message.ID() == id })
}
