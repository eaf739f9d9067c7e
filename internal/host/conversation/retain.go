package conversation

import (
	"cmp"
	"context"
	"slices"

	"treecast/internal/host/store"
)

// maxEarlyAmendmentCount bounds the retained amendments that precede their tips in the log, and so their file.
const maxEarlyAmendmentCount = 1000

// listEarlyAuthors returns the authors whose amendment retention would remove before their tip, oldest amendment first.
func (index *index) listEarlyAuthors() (authors []authorKey) {
	for author := range index.earlyAuthors {
		if position, hasTip := index.tips[author]; hasTip && index.amendments[author].position <= position {
			authors = append(authors, author)
		} else {
			delete(index.earlyAuthors, author)
		}
	}
	slices.SortFunc(authors, func(a, b authorKey) int {
		return cmp.Compare(index.amendments[a].position, index.amendments[b].position)
	})
	return authors[:min(len(authors), maxEarlyAmendmentCount)]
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
	log.mutex.Lock()
	for author := range kept.amendments {
		log.index.earlyAuthors[author] = struct{}{}
	}
	authors := log.index.listEarlyAuthors()
	log.mutex.Unlock()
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
