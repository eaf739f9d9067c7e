package conversation

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/core/recent"
	"treecast/internal/format/byline"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
)

// frameCacheCapacity lets the index and all streams verify a new frame once.
const frameCacheCapacity = 256

// Log is a store as its readers see it: without questions and answers, and with a inboxlog.Annotation on every other frame.
type Log struct {
	*store.Store
	desk Desk

	// The lock order is retainMutex, scanLock, copiesMutex, mutex. Only mutex is never held during I/O, so the core can take it.
	retainMutex, copiesMutex, mutex sync.Mutex
	scanLock                        chan struct{}
	// scanLock guards these three.
	scannedEnd         inbox.Position
	verdicts           store.Verdicts
	hasUnsavedVerdicts bool
	// copies is nil until its files have been read.
	copies *copies
	// retainMutex guards changes of archivedBudgets.
	archivedBudgets atomic.Pointer[archivedBudgets]
	lastFileFailure atomic.Pointer[fileFailure]
	index           index
	frames          recent.Map[message.ID, *frame]
	bylines         bylineCache
}

// NewLog returns the view of stored for the clients of desk. The caller must run Follow.
func NewLog(stored *store.Store, desk Desk) *Log {
	log := &Log{
		Store: stored, desk: desk, scanLock: make(chan struct{}, 1), frames: recent.Map[message.ID, *frame]{Capacity: frameCacheCapacity},
		index: newIndex(stored.GetFrameTable()), verdicts: stored.ReadVerdicts(),
	}
	log.archivedBudgets.Store(newArchivedBudgets(stored.ReadArchivedBudgets()))
	stored.SetArchiver(log.archiveEntries)
	return log
}

// getFrame is parseFrame with a cache. carrier may be nil.
func (log *Log) getFrame(carrier *message.Message) *frame {
	if carrier == nil || !hasFrameMagic(carrier.Payload()) {
		return nil
	}
	log.mutex.Lock()
	f, isCached := log.frames.Get(carrier.ID())
	log.mutex.Unlock()
	if !isCached {
		runtime.Gosched() // A node has one processor, and its relay must not wait for a run of signature checks.
		f = parseFrame(carrier)
		log.mutex.Lock()
		defer log.mutex.Unlock()
		log.frames.Set(carrier.ID(), f)
	}
	return f
}

type framedEntry struct {
	inboxlog.Entry
	*frame
}

func (entry *framedEntry) getRank() rank {
	return rank{kind: entry.kind, revision: entry.linked.Revision}
}

// readFrame returns nil if the entry at position is removed or damaged.
func (log *Log) readFrame(position inbox.Position) (*framedEntry, error) {
	entry, err := log.ReadEntryAt(position)
	if f := log.getFrame(entry.Message); f != nil {
		return &framedEntry{entry, f}, nil
	}
	return nil, err
}

// findTip returns nil unless the tip of author is indexed or pinned.
func (log *Log) findTip(author authorKey) (*framedEntry, error) {
	indexed, err := log.findRank(keyTip, author)
	if err != nil {
		return nil, err
	}
	if indexed != (rank{}) {
		if tip, err := log.readFrame(indexed.position); tip != nil || err != nil {
			return tip, err
		}
	}
	return log.getCopies().tips[author], nil
}

// findAmendment returns the highest readable amendment of author or nil, and the highest rank, whose amendment may be unreadable.
func (log *Log) findAmendment(author authorKey) (latest *framedEntry, highest rank, err error) {
	var archiveErr error
	// An amendment can move to the archive or within it between a lookup and the read.
	for previous := (rank{}); latest == nil && err == nil; previous = highest {
		err = log.readIndex(context.Background(), func() (err error) {
			highest, err = log.index.getRank(keyAmendment, author[:])
			archiveErr = log.index.archiveErr
			return err
		})
		if err != nil || highest == previous {
			break
		}
		latest, err = log.readAmendment(author, highest)
	}
	kept := log.getCopies()
	if latest = selectLatest(latest, kept.amendments[author]); latest != nil && latest.getRank().compareTo(highest) > 0 {
		highest = latest.getRank()
	}
	if latest != nil && latest.kind == frameRetraction { // No unreadable file can change that status.
		return latest, highest, nil
	}
	return latest, highest, cmp.Or(err, archiveErr, kept.amendmentErr)
}

// findStatus returns the status of author's tip, and the amendment that causes it.
func (log *Log) findStatus(author authorKey) (client.TipStatus, *client.Amendment, error) {
	latest, highest, err := log.findAmendment(author)
	status := client.StatusCorrected
	if highest.kind == frameRetraction {
		status = client.StatusRetracted
	}
	switch {
	case latest != nil && latest.kind == highest.kind:
		return status, &client.Amendment{ID: latest.Message.ID().String(), Payload: latest.content}, err
	case highest.kind == frameRetraction: // An empty correction would replace the tip's text.
		return status, &client.Amendment{Payload: []byte{}}, err
	}
	return "", nil, err
}

// FindStatus returns the Status and Amendment of the tip with the author key author, even if the log has dropped that tip.
func (log *Log) FindStatus(author [keySize]byte) (annotation client.Annotation, err error) {
	annotation.Status, annotation.Amendment, err = log.findStatus(author)
	return annotation, err
}

// annotateEntry sets entry.Annotation if the entry is a frame or has a byline.
func (log *Log) annotateEntry(ctx context.Context, entry *inboxlog.Entry) (isVisible bool, err error) {
	f := log.getFrame(entry.Message)
	if f == nil || f.kind == frameSealed {
		log.annotateByline(entry)
		return f == nil, nil
	}
	if err := log.updateIndex(ctx); err != nil {
		return false, err
	}
	annotation := &inboxlog.Annotation{Text: f.content}
	annotation.AuthorKey, annotation.AcceptsReplies = hex.EncodeToString(f.author[:]), f.kind == frameTip
	entry.Annotation = annotation
	status, amendment, err := log.findStatus(f.author)
	if f.kind != frameRetraction && (amendment == nil || amendment.ID != entry.Message.ID().String()) {
		annotation.Status, annotation.Amendment = status, amendment
	}
	if err != nil || f.kind == frameTip {
		return true, err
	}
	if annotation.Kind = client.KindCorrection; f.kind == frameRetraction {
		annotation.Kind = client.KindRetraction
	}
	tip, err := log.findTip(f.author)
	if tip == nil && err == nil {
		tip, err = log.findKeptTip(f.author)
	}
	if tip != nil {
		annotation.TipID, annotation.TipTag, annotation.TipText = tip.Message.ID().String(), tip.Message.Tag(), tip.content
		annotation.AmendedTag = annotation.TipTag.String()
	}
	return true, err
}

// annotateEntries returns the visible entries, in the memory of entries.
func (log *Log) annotateEntries(entries []inboxlog.Entry) ([]inboxlog.Entry, error) {
	visible := entries[:0]
	for _, entry := range entries {
		if isVisible, err := log.annotateEntry(context.Background(), &entry); err != nil {
			return nil, err
		} else if isVisible {
			visible = append(visible, entry)
		}
	}
	return visible, nil
}

// ReadEntries implements api.LogReader.
func (log *Log) ReadEntries(after string, limit int) ([]inboxlog.Entry, string, error) {
	return inboxlog.ReadSelectedEntries(log.Store.ReadEntries, after, limit, log.annotateEntries)
}

// mayTipMatch applies mayMatch to the stored tip of author, without a signature check. It is true after an error, which annotateEntry reports.
func (log *Log) mayTipMatch(ctx context.Context, author authorKey, mayMatch func(message.Tag, []byte) bool) bool {
	if pin := log.getCopies().tips[author]; log.updateIndex(ctx) != nil || pin != nil && mayMatch(pin.Message.Tag(), pin.content) {
		return true
	}
	indexed, err := log.findRank(keyTip, author)
	if indexed == (rank{}) {
		return err != nil || log.mayBeKept(author)
	}
	tip, err := log.ReadEntryAt(indexed.position)
	if tip.Message == nil {
		return err != nil || log.mayBeKept(author)
	}
	f := splitFrame(tip.Message.Payload())
	return f != nil && mayMatch(tip.Message.Tag(), f.content)
}

// listSearchedTexts is the searchindex.TextLister for SearchEntries. A frame with an invalid signature is an ordinary tip.
func listSearchedTexts(payload []byte) [][]byte {
	if text, credential := byline.Split(payload); text != nil {
		return [][]byte{payload, text, []byte(credential.ClaimedName)}
	}
	switch f := splitFrame(payload); {
	case f == nil || f.kind == frameSealed:
		return [][]byte{payload}
	case f.kind == frameTip:
		return [][]byte{payload, f.content}
	}
	return nil
}

// SearchEntries implements api.LogReader. An amendment also reaches search.Visit if its tip may match.
func (log *Log) SearchEntries(ctx context.Context, search inboxlog.Search) (nextCursor string, remainingCount uint64, err error) {
	var annotationErr error
	mayMatch, visit := search.MayMatch, search.Visit
	search.MayMatch = func(tag message.Tag, payload []byte) bool {
		if mayMatch(tag, payload) {
			return true
		}
		f := splitFrame(payload)
		return f != nil && f.kind != frameSealed && (mayMatch(tag, f.content) || f.kind != frameTip && log.mayTipMatch(ctx, f.author, mayMatch))
	}
	search.Visit = func(entry inboxlog.Entry) bool {
		var isVisible bool
		isVisible, annotationErr = log.annotateEntry(ctx, &entry)
		return annotationErr == nil && (!isVisible || visit(entry))
	}
	nextCursor, remainingCount, err = log.Store.SearchEntries(ctx, search)
	return nextCursor, remainingCount, cmp.Or(err, annotationErr)
}

// FindEntry implements api.LogReader.
func (log *Log) FindEntry(id message.ID) (entry inboxlog.Entry, exists bool, err error) {
	if entry, exists, err = log.Store.FindEntry(id); exists {
		exists, err = log.annotateEntry(context.Background(), &entry)
	}
	return entry, exists && err == nil, err
}

// ListPins implements api.PinStorage.
func (log *Log) ListPins() ([]inboxlog.Entry, error) {
	pins, err := log.Store.ListPins()
	if err := cmp.Or(err, log.getCopies().amendmentErr); err != nil {
		return nil, err
	}
	return log.annotateEntries(pins)
}

// AddPin implements api.PinStorage.
func (log *Log) AddPin(entry inboxlog.Entry) error {
	if err := log.Store.AddPin(entry); err != nil || entry.Annotation == nil || entry.Annotation.AuthorKey == "" {
		return err
	}
	log.invalidateCopies()
	_ = log.retainAmendments(context.Background()) // Follow repeats it, and the log or the archive has the amendment meanwhile.
	return nil
}

// RemovePin implements api.PinStorage.
func (log *Log) RemovePin(id message.ID) (existed bool, err error) {
	if existed, err = log.Store.RemovePin(id); err != nil {
		return existed, err
	}
	log.invalidateCopies()
	if err := log.retainAmendments(context.Background()); err != nil && log.getCopies().mayShowRemovedPin() {
		// err is not wrapped, because it would say that the pin is unchanged.
		return existed, fmt.Errorf("the tip is not pinned, but the disk may still show a removed pin by its amendment; repeat the request: %s", err.Error())
	}
	return existed, nil
}
