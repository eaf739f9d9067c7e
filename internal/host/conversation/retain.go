package conversation

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"treecast/internal/host/store"
)

// maxEarlyAmendmentCount bounds the retained amendments that precede their tips in the log, and so their file.
const maxEarlyAmendmentCount = 1000

// listEarlyAuthors returns the authors whose amendment retention would remove before their tip: those of kept, and then
// those with the oldest amendments. The caller holds scanLock.
func (log *Log) listEarlyAuthors(kept *copies) ([]authorKey, error) {
	index, authors := &log.index, map[authorKey]struct{}{}
	addIfEarly := func(author authorKey) (amendment rank) {
		tip, _ := index.getRank(keyTip, author[:]) // table.Err has both errors.
		if amendment, _ = index.getRank(keyAmendment, author[:]); tip == (rank{}) || amendment.position > tip.position {
			return rank{}
		}
		authors[author] = struct{}{}
		return amendment
	}
	for author := range kept.amendments {
		if amendment := addIfEarly(author); amendment != (rank{}) {
			index.earlyAmendments.removePosition(amendment.position) // kept lists the author from now on.
		}
	}
	for _, position := range index.earlyAmendments.listPositions(log.GetStartPosition(), maxEarlyAmendmentCount-len(authors)) {
		entry, err := log.ReadEntryAt(position)
		if err != nil {
			return nil, err
		}
		if entry.Message == nil {
			continue
		}
		if latest := addIfEarly(splitFrame(entry.Message.Payload()).author); latest == (rank{}) || latest.position != position {
			index.earlyAmendments.removePosition(position)
		}
	}
	return slices.Collect(maps.Keys(authors)), index.table.Err()
}

// retainAmendments stores a copy of each amendment that its tip can outlive, as a pin or later in the log.
func (log *Log) retainAmendments(ctx context.Context) error {
	log.retainMutex.Lock()
	defer log.retainMutex.Unlock()
	if err := log.updateIndex(ctx); err != nil {
		return err
	}
	kept := log.getCopies()
	if kept.err != nil {
		return kept.err
	}
	var authors []authorKey
	if err := log.readIndex(ctx, func() (err error) {
		authors, err = log.listEarlyAuthors(kept)
		return err
	}); err != nil {
		return err
	}
	for author := range kept.tips {
		authors = append(authors, author)
	}
	var entries []store.Entry
	isChanged := false
	for _, author := range authors {
		amendment, err := log.findAmendment(author)
		if err != nil {
			return err
		}
		if amendment != nil && store.FindMessageIndex(entries, amendment.Message.ID()) < 0 {
			previous := kept.amendments[author]
			entries, isChanged = append(entries, amendment.Entry), isChanged || previous == nil || previous.Message.ID() != amendment.Message.ID()
		}
	}
	if !isChanged && len(entries) == len(kept.amendments) {
		return nil
	}
	defer log.invalidateCopies()
	return log.ReplaceAmendments(entries)
}

// copies are the frames that are stored outside the log. The maps are immutable.
type copies struct {
	tips, amendments map[authorKey]*framedEntry
	// err is that of an unreadable file, which must not stop the readers of the log.
	err error
}

func (log *Log) getCopies() *copies {
	log.copiesMutex.Lock()
	defer log.copiesMutex.Unlock()
	if log.copies != nil && log.copies.err == nil {
		return log.copies
	}
	pins, pinErr := log.Store.ListPins()
	amendments, err := log.ListAmendments()
	log.copies = &copies{map[authorKey]*framedEntry{}, map[authorKey]*framedEntry{}, cmp.Or(pinErr, err)}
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
			log.copies.amendments[f.author] = &framedEntry{Entry: amendment, frame: f}
		}
	}
	return log.copies
}

func (log *Log) invalidateCopies() {
	log.copiesMutex.Lock()
	defer log.copiesMutex.Unlock()
	log.copies = nil
}
