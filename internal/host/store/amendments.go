package store

import (
	"path/filepath"
	"slices"

	"treecast/internal/host/inboxlog"
)

// copyCursor marks an item of the pins that is not pinned, but the latest amendment of a pin. A backup of that one file is thus complete.
const copyCursor = "amendment"

func isAmendmentCopy(entry inboxlog.Entry) bool { return entry.Cursor == copyCursor }

// newAmendmentFile is where earlier releases have stored those copies. It has the format of the pins.
func newAmendmentFile(directory string, options inboxlog.Options) *listFile[inboxlog.Entry] {
	file := newPinFile(directory, options)
	file.path = filepath.Join(directory, "amendments")
	return file
}

// ListAmendments returns the entries of the last ReplaceAmendments. Retention does not remove them.
// isMigrationDue: some are in the file of an earlier release, which ReplaceAmendments removes.
func (store *Store) ListAmendments() (entries []inboxlog.Entry, isMigrationDue bool, err error) {
	earlier, err := store.amendments.readItems()
	items, _ := store.pins.readItems() // ListPins has the error.
	return append(slices.DeleteFunc(items, func(item inboxlog.Entry) bool { return !isAmendmentCopy(item) }), earlier...), len(earlier) > 0, err
}

// ReplaceAmendments durably stores copies of entries, each of which must have a Message.
func (store *Store) ReplaceAmendments(entries []inboxlog.Entry) error {
	err := store.pins.updateItems(func(items []inboxlog.Entry) ([]inboxlog.Entry, error) {
		items = slices.DeleteFunc(items, isAmendmentCopy)
		for _, entry := range entries {
			items = append(items, inboxlog.Entry{Cursor: copyCursor, AppendTime: entry.AppendTime, Message: entry.Message})
		}
		return sortPins(items), nil
	})
	if err == nil {
		_, err = store.amendments.removeItem(func(inboxlog.Entry) bool { return true })
	}
	return err
}
