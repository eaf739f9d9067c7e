package conversation

import (
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
)

// KeepBackfilledFrames durably keeps the replies and the tips with a secret among entries, and with hasAmendments the amendments.
// The node has no secret, and does not know what a webhook has received, so it keeps those of all desks.
func (log *Log) KeepBackfilledFrames(entries []inboxlog.Entry, hasAmendments bool) error {
	added := map[kept.Collection][]inboxlog.Entry{}
	var budgets inboxlog.ArchivedBudgets
	for _, entry := range entries {
		f := log.getFrame(entry.Message)
		switch {
		case f == nil:
			continue
		case f.kind == frameTip || f.kind == frameSealed:
			added[kept.Replies] = append(added[kept.Replies], labelKeptFrame(entry, f))
		case hasAmendments:
			added[kept.Amendments] = append(added[kept.Amendments], entry)
		}
		if f.kind != frameTip && !log.archivedBudgets.Load().hasMarker[f.linked.Marker] {
			budgets.Markers = append(budgets.Markers, f.linked.Marker)
		}
	}
	for collection, selected := range added {
		if err := log.Kept.AddEntries(collection, selected); err != nil {
			return err
		}
	}
	if len(budgets.Markers) == 0 {
		return nil
	}
	log.retainMutex.Lock()
	log.archiveBudgets(budgets)
	log.retainMutex.Unlock()
	return log.FlushArchive()
}

// isLogged is false after an error, so that a reader gets a message twice rather than never.
func (log *Log) isLogged(id message.ID) bool {
	_, exists, _ := log.Store.FindEntry(id)
	return exists
}

// findLoggedOrKept is FindEntry without annotations, for the log and then the kept messages.
func (log *Log) findLoggedOrKept(id message.ID) (entry inboxlog.Entry, exists bool, err error) {
	if entry, exists, err = log.Store.FindEntry(id); exists || err != nil {
		return entry, exists, err
	}
	record, exists, err := log.Kept.FindRecord(id)
	if exists {
		entry, err = log.Kept.ReadEntry(record)
	}
	return entry, entry.Message != nil && entry.Message.ID() == id, err
}
