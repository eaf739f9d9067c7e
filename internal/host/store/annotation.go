package store

import (
	"path/filepath"
	"slices"

	"treecast/client"
	"treecast/internal/format/message"
)

// Annotation is what package conversation has derived from an entry. It is never stored.
type Annotation struct {
	client.Annotation
	// Text is the payload without its frame.
	Text []byte
	// TipTag and TipText belong to the tip with TipID, if that is set.
	TipTag  message.Tag
	TipText []byte
}

// GetPayload returns the bytes that the sender has submitted. The entry must have a Message.
func (entry Entry) GetPayload() []byte {
	if entry.Annotation != nil {
		return entry.Annotation.Text
	}
	return entry.Message.Payload()
}

// newAmendmentFile has the format of the pins.
func newAmendmentFile(directory string, options Options) *listFile[Entry] {
	file := newPinFile(directory, options)
	file.path = filepath.Join(directory, "amendments")
	return file
}

// ListAmendments returns the entries of the last ReplaceAmendments. Retention does not remove them.
func (store *Store) ListAmendments() ([]Entry, error) { return store.amendments.readItems() }

// ReplaceAmendments durably stores copies of entries, each of which must have a Message.
func (store *Store) ReplaceAmendments(entries []Entry) error {
	return store.amendments.updateItems(func([]Entry) ([]Entry, error) {
		return slices.SortedFunc(slices.Values(entries), func(a, b Entry) int { return CompareCursors(a.Cursor, b.Cursor) }), nil
	})
}
