package conversation

import (
	"cmp"
	"context"
	"slices"

	"treecast/internal/host/inboxlog"
)

// copies are the pins and their amendments, which outlast even the loss of the log. The maps are immutable.
type copies struct {
	tips, amendments map[authorKey]*framedEntry
	// pinErr and amendmentErr are those of unreadable files.
	pinErr, amendmentErr error
	isMigrationDue       bool
}

func (kept *copies) mayShowRemovedPin() bool {
	for author := range kept.amendments {
		if _, isPinned := kept.tips[author]; !isPinned {
			return true
		}
	}
	return kept.amendmentErr != nil
}

func (log *Log) getCopies() *copies {
	log.copiesMutex.Lock()
	defer log.copiesMutex.Unlock()
	if log.copies != nil && log.copies.pinErr == nil && log.copies.amendmentErr == nil {
		return log.copies
	}
	pins, pinErr := log.Store.ListPins()
	amendments, isMigrationDue, amendmentErr := log.ListAmendments()
	log.copies = &copies{map[authorKey]*framedEntry{}, map[authorKey]*framedEntry{}, log.recordFileFailure(pinErr), log.recordFileFailure(amendmentErr), isMigrationDue}
	for _, pin := range pins {
		// A pinned amendment gets a nil tip, so that a later amendment is retained too.
		if f := log.getFrame(pin.Message); f != nil && f.kind == frameTip {
			log.copies.tips[f.author] = &framedEntry{Entry: pin, frame: f}
		} else if f != nil && log.copies.tips[f.author] == nil {
			log.copies.tips[f.author] = nil
		}
	}
	for _, amendment := range amendments {
		if f := log.getFrame(amendment.Message); f != nil {
			log.copies.amendments[f.author] = selectLatest(log.copies.amendments[f.author], &framedEntry{Entry: amendment, frame: f})
		}
	}
	return log.copies
}

func (log *Log) invalidateCopies() {
	log.copiesMutex.Lock()
	defer log.copiesMutex.Unlock()
	log.copies = nil
}

// retainAmendments stores a copy of the latest amendment of each pin. The copy of another author moves to the archive if the log has its tip.
func (log *Log) retainAmendments(ctx context.Context) error {
	log.retainMutex.Lock()
	defer log.retainMutex.Unlock()
	if err := log.updateIndex(ctx); err != nil {
		return err
	}
	kept := log.getCopies()
	if err := cmp.Or(kept.pinErr, kept.amendmentErr); err != nil {
		return err
	}
	var entries, released []inboxlog.Entry
	isChanged := kept.isMigrationDue
	for author := range kept.tips {
		amendment, _, err := log.findAmendment(author)
		if err != nil {
			return err
		}
		if amendment != nil {
			previous := kept.amendments[author]
			entries, isChanged = append(entries, amendment.Entry), isChanged || previous == nil || previous.Message.ID() != amendment.Message.ID()
		}
	}
	for author, amendment := range kept.amendments {
		if _, isPinned := kept.tips[author]; isPinned {
			continue
		}
		isChanged = true
		// The archive would show an erased pin. An earlier release's file also has the amendments of tips that are yet to arrive.
		if tip, err := log.findTip(author); tip != nil || err != nil || kept.isMigrationDue {
			released = append(released, amendment.Entry)
		}
	}
	if !isChanged {
		return nil
	}
	// A copy of what the log still has would show in the archive that its tip was pinned.
	released = slices.DeleteFunc(released, func(entry inboxlog.Entry) bool {
		_, isLogged, _ := log.Store.FindEntry(entry.Message.ID()) // After an error the archive gets the copy.
		return isLogged
	})
	if err := log.archiveAmendments(ctx, released); err != nil {
		return err
	}
	if err := log.FlushArchive(); err != nil && len(released) > 0 {
		return err
	}
	defer log.invalidateCopies()
	return log.ReplaceAmendments(entries)
}
