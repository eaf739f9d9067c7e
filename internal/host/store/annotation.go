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

// copyCursor marks an item of the pins that is not pinned, but the latest amendment of a pin. A backup of that one file is thus complete.
const copyCursor = "amendment"

func isAmendmentCopy(entry Entry) bool { return entry.Cursor == copyCursor }

// newAmendmentFile is where earlier releases have stored those copies. It has the format of the pins.
func newAmendmentFile(directory string, options Options) *listFile[Entry] {
	file := newPinFile(directory, options)
	file.path = filepath.Join(directory, "amendments")
	return file
}

// ListAmendments returns the entries of the last ReplaceAmendments. Retention does not remove them.
// isMigrationDue: some are in the file of an earlier release, which ReplaceAmendments removes.
func (store *Store) ListAmendments() (entries []Entry, isMigrationDue bool, err error) {
	earlier, err := store.amendments.readItems()
	items, _ := store.pins.readItems() // ListPins has the error.
	return append(slices.DeleteFunc(items, func(item Entry) bool { return !isAmendmentCopy(item) }), earlier...), len(earlier) > 0, err
}

// ReplaceAmendments durably stores copies of entries, each of which must have a Message.
func (store *Store) ReplaceAmendments(entries []Entry) error {
	err := store.pins.updateItems(func(items []Entry) ([]Entry, error) {
		items = slices.DeleteFunc(items, isAmendmentCopy)
		for _, entry := range entries {
			items = append(items, Entry{Cursor: copyCursor, AppendTime: entry.AppendTime, Message: entry.Message})
		}
		return sortPins(items), nil
	})
	if err == nil {
		_, err = store.amendments.removeItem(func(Entry) bool { return true })
	}
	return err
}
