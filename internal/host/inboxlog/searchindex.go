package inboxlog

import (
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/host/query"
)

// termsSuffix names a segment's file of the search index, which retention removes with it.
const termsSuffix = ".terms"

// SearchIndex lets a search skip messages. Package searchindex implements it with the methods of this file.
type SearchIndex interface {
	NewFinder(plan *query.Plan) CandidateFinder
}

// CandidateFinder serves one search.
type CandidateFinder interface {
	// FindCandidates returns the next positions to scan before end. None matches from their End on.
	// If they are empty, their End is below end. Each call needs a lower end than the previous one.
	FindCandidates(end inbox.Position) PositionRange
	Close()
}

type fullScan struct{}

func (fullScan) FindCandidates(end inbox.Position) PositionRange { return PositionRange{0, end} }

func (fullScan) Close() {}

// Segment describes the synced part of a file of records.
type Segment struct {
	PositionRange
	// Seed is random, and Size is in bytes.
	Seed uint32
	Size int64
	// TermsPath is where the search index may store a file.
	TermsPath string
}

// ListSegments returns the retained segments, oldest first.
func (store *Store) ListSegments() (segments []Segment) {
	log := store.log
	log.mutex.Lock()
	retained := slices.Clone(log.root.segments)
	log.mutex.Unlock()
	for _, listed := range retained {
		segments = append(segments, Segment{PositionRange{listed.First, listed.getEnd()}, listed.Seed, listed.Size, log.getPath(listed.getName(termsSuffix))})
	}
	return segments
}

// PayloadReader reads messages without parsing them. It keeps its memory and its files between calls.
type PayloadReader struct{ batch recordBatch }

// VisitPayloads visits the count positions from first on if they are all intact messages of one segment, and reports whether they are.
func (reader *PayloadReader) VisitPayloads(store *Store, first inbox.Position, count int, visit func(tag message.Tag, payload []byte)) bool {
	if !store.log.readRecordBatch(first, count, &reader.batch) {
		return false
	}
	for _, encoded := range reader.batch.records {
		visit(getRecordTag(encoded), getRecordPayload(encoded))
	}
	return true
}

// CloseFiles leaves the reader usable.
func (reader *PayloadReader) CloseFiles() { reader.batch.files.CloseFiles() }
