package archive

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/piece"
)

// A holder copies its ranges from its own log once they are replicated, and fetches from the other holders what the floor has passed
// meanwhile. It removes a piece only by age or for its quota, so a relay that has stopped being a holder remains a fallback.

const (
	// maxCopiedCount bounds the reads of the log in one tick.
	maxCopiedCount = piece.Length
	// A full archive first loses the copies beyond protectedCopyCount, and only then its oldest ranges.
	protectedCopyCount = 16
	// Repair leaves repairMargin of the quota, which exceeds a range, so that it fetches nothing that it has just evicted.
	repairMargin = 32 << 20
	// A full disk lowers the quota for diskQuotaLifetime.
	diskQuotaLifetime = time.Hour
	// maxSmallTipFactor times max_broadcast_rate bounds the listings per second.
	maxSmallTipFactor = 3
)

type holder struct {
	*Archiver
	// records ascend, with at most one for each piece.
	records []Record
	size    int64
	// ranks caches those of the ranges in records.
	ranks map[piece.RangeNumber]int
	// The positions before expiredEnd have left the archive.
	expiredEnd chain.Position
	repair     job

	// copyCursor is the next position to copy. draft is nil, or has the unwritten positions before it.
	copyCursor     chain.Position
	draft          *piece.Piece
	draftStartedAt clock.Local
	// lastCopied is the newest checkpoint in records and draft. It is nil once the floor has passed it.
	lastCopied *chain.Checkpoint
	isRestored bool
	// No piece is written before writableAt, and diskQuota applies until diskQuotaUntil.
	writableAt, diskQuotaUntil clock.Local
	diskQuota                  int64
}

func (h *holder) restoreRecords(archiver *Archiver) {
	h.Archiver, h.repair.goal = archiver, h
	stored := archiver.Records
	archiver.Records = nil
	slices.SortFunc(stored, func(a, b Record) int {
		return cmp.Or(cmp.Compare(getNumber(a), getNumber(b)), cmp.Compare(b.Span.Count(), a.Span.Count()))
	})
	for _, record := range stored {
		if _, exists := h.findRecord(getNumber(record)); exists { // A crash has interrupted its replacement.
			_ = h.Storage.RemovePiece(record) // The next start repeats it.
		} else {
			h.records, h.size = append(h.records, record), h.size+int64(record.Size)
		}
	}
}

func getNumber(record Record) piece.Number { return piece.GetNumber(record.Span.First) }

func (h *holder) findRecord(number piece.Number) (index int, exists bool) {
	return slices.BinarySearchFunc(h.records, number, func(record Record, number piece.Number) int { return cmp.Compare(getNumber(record), number) })
}

// getRecord returns the zero Record if the piece is not stored.
func (h *holder) getRecord(number piece.Number) Record {
	if index, exists := h.findRecord(number); exists {
		return h.records[index]
	}
	return Record{}
}

func (h *holder) handleAssignment() {
	h.ranks, h.copyCursor, h.draft = map[piece.RangeNumber]int{}, 0, nil
	h.repair.requestPass()
}

func (h *holder) getRank(number piece.RangeNumber) int {
	rank, isCached := h.ranks[number]
	if !isCached {
		if rank = h.assignment.GetRank(number, h.Self); rank < h.assignment.CopyCount {
			h.ranks[number] = rank
		}
	}
	return rank
}

func (h *holder) isAssigned(number piece.RangeNumber) bool {
	return h.view.Roster.Parameters.ArchiveS > 0 && h.getQuota() >= piece.UsualMaxSize && h.getRank(number) < h.assignment.CopyCount
}

func (h *holder) maintainPieces() {
	for len(h.records) > 0 && h.records[0].Time < h.getExpiryTime() {
		if h.expiredEnd = max(h.expiredEnd, h.records[0].Span.End); h.removeRecord(h.records[0]) != nil {
			break
		}
	}
	if h.diskQuotaUntil != 0 && h.now >= h.diskQuotaUntil {
		h.diskQuotaUntil = 0
		h.handleAssignment()
	}
	h.enforceQuota()
	if h.view.IsDiskFailing { // The log needs whatever space becomes free.
		h.writableAt = h.now.Add(h.getCopyDelay())
	}
	if h.now >= h.writableAt && h.discardAbandoned() == nil {
		h.copyReplicated()
	}
}

func (h *holder) removeRecord(record Record) error {
	if err := h.Storage.RemovePiece(record); err != nil {
		return err
	}
	if index, exists := h.findRecord(getNumber(record)); exists && h.records[index] == record {
		h.records, h.size = slices.Delete(h.records, index, index+1), h.size-int64(record.Size)
		delete(h.ranks, piece.GetRangeNumber(record.Span.First))
	}
	return nil
}

// readStored returns nil if the piece is not stored, or is damaged.
func (h *holder) readStored(number piece.Number) (*piece.Piece, error) {
	record := h.getRecord(number)
	if record.Size == 0 {
		return nil, nil
	}
	stored, err := h.Storage.ReadPiece(record)
	if stored == nil && err == nil {
		h.HandleDamage(record)
	}
	return stored, err
}

// HandleDamage reports that a stored piece is unreadable, so that the holder replaces it.
func (archiver *Archiver) HandleDamage(record Record) {
	h := &archiver.holder
	if h.getRecord(getNumber(record)) == record && h.removeRecord(record) == nil {
		h.handleAssignment()
	}
}

func (h *holder) mergePiece(added *piece.Piece) error {
	stored, err := h.readStored(piece.GetNumber(added.First))
	if err != nil {
		return err
	}
	return h.replacePiece(piece.Merge(stored, added))
}

func (h *holder) replacePiece(written *piece.Piece) error {
	record := Record{written.GetSpan(), written.GetLastCheckpoint().Time, written.GetSize()}
	if err := h.Storage.WritePiece(record, written); err != nil {
		h.writableAt = h.now.Add(h.getCopyDelay())
		return err
	}
	index, exists := h.findRecord(getNumber(record))
	if !exists {
		h.records = slices.Insert(h.records, index, Record{})
	} else if replaced := h.records[index]; replaced.Span != record.Span || replaced.Time != record.Time {
		_ = h.Storage.RemovePiece(replaced) // The next start repeats it.
	}
	h.records[index], h.size = record, h.size+int64(record.Size-h.records[index].Size)
	return nil
}

// discardAbandoned removes all copies above the floor if a new epoch or another branch has replaced the newest.
func (h *holder) discardAbandoned() error {
	floor := h.view.Head.Floor
	if count := len(h.records); !h.isRestored && count > 0 && h.records[count-1].Span.End > floor {
		newest, err := h.readStored(getNumber(h.records[count-1]))
		if newest == nil {
			return err
		}
		h.lastCopied = newest.GetLastCheckpoint()
	}
	if h.isRestored = true; h.lastCopied == nil || h.lastCopied.Listed.End <= floor {
		h.lastCopied = nil
		return nil
	}
	own, err := h.Source.ReadCheckpoint(h.lastCopied.Listed.End - 1)
	if h.view.Epoch.Contains(&h.lastCopied.Header) && (own == nil || own.Hash() == h.lastCopied.Hash()) {
		return err
	}
	for len(h.records) > 0 && h.records[len(h.records)-1].Span.End > floor {
		record := h.records[len(h.records)-1]
		stored, err := h.readStored(getNumber(record))
		if stored != nil && stored.First < floor {
			err = h.replacePiece(stored.CutAt(floor))
		} else if err == nil {
			err = h.removeRecord(record)
		}
		if err != nil {
			return err
		}
	}
	h.lastCopied, h.copyCursor, h.draft = nil, 0, nil
	return nil
}

// copyReplicated advances copyCursor until the log lacks a message. The floor ends that wait.
func (h *holder) copyReplicated() {
	head := h.view.Head
	if h.draft != nil && (h.draft.First < head.Floor || h.now.Sub(h.draftStartedAt) >= h.getCopyDelay() || h.copyCursor%piece.Length == 0) && !h.writeDraft() {
		return
	}
	if h.copyCursor < head.Floor {
		h.copyCursor = head.Floor
		h.repair.requestPass()
	}
	for copiedCount := 0; h.copyCursor < head.ReplicatedEnd; {
		if number := piece.GetRangeNumber(h.copyCursor); h.draft == nil && !h.isAssigned(number) {
			h.copyCursor = number.GetSpan().End
		} else if stored := h.getRecord(piece.GetNumber(h.copyCursor)).Span; h.draft == nil && stored.Contains(h.copyCursor) {
			h.copyCursor = stored.End
		} else if copiedCount++; copiedCount > maxCopiedCount {
			h.tickSoon()
			return
		} else if !h.copyMessage() || h.copyCursor%piece.Length == 0 && !h.writeDraft() {
			return
		}
	}
}

func (h *holder) copyMessage() (isCopied bool) {
	checkpoint, err := h.lastCopied, error(nil)
	if checkpoint == nil || !checkpoint.Listed.Contains(h.copyCursor) {
		checkpoint, err = h.Source.ReadCheckpoint(h.copyCursor)
	}
	if checkpoint != nil {
		listing := checkpoint.GetListing(h.copyCursor)
		listed, readErr := h.Source.ReadListed(listing)
		if err = readErr; listed != nil && listed.ID() == listing.ID {
			if h.draft == nil {
				h.draft, h.draftStartedAt = &piece.Piece{First: h.copyCursor}, h.now
			}
			h.draft.AppendMessage(listed, checkpoint, h.view.Epoch)
			if h.copyCursor++; h.lastCopied == nil || checkpoint.Listed.End > h.lastCopied.Listed.End {
				h.lastCopied = checkpoint
			}
			return true
		}
	}
	if err != nil {
		h.tickSoon()
	}
	return false
}

func (h *holder) writeDraft() (isWritten bool) {
	if h.mergePiece(h.draft) != nil {
		return false
	}
	h.draft = nil
	return true
}

// compareValues returns a negative number if a full archive evicts range a before b.
func (h *holder) compareValues(a, b piece.RangeNumber) int {
	getClass := func(number piece.RangeNumber) int {
		return max(h.getRank(number), min(protectedCopyCount, h.assignment.CopyCount)-1)
	}
	return cmp.Or(cmp.Compare(getClass(b), getClass(a)), cmp.Compare(a, b))
}

// findLeastValued requires a record.
func (h *holder) findLeastValued() piece.RangeNumber {
	least := piece.GetRangeNumber(h.records[0].Span.First)
	for index := 0; index < len(h.records); {
		number := piece.GetRangeNumber(h.records[index].Span.First)
		if h.compareValues(number, least) < 0 {
			least = number
		}
		index, _ = h.findRecord(piece.GetNumber(number.GetSpan().End))
	}
	return least
}

func (h *holder) getQuota() int64 {
	quota := int64(h.view.Roster.Parameters.ArchiveMiB) << 20
	if h.now < h.diskQuotaUntil {
		return min(quota, h.diskQuota)
	}
	return quota
}

// yieldSpace evicts one range, because acceptance needs the log, and the archive has other copies.
func (h *holder) yieldSpace() {
	if h.size > 0 {
		h.diskQuota, h.diskQuotaUntil = h.size-1, h.now.Add(diskQuotaLifetime)
		h.enforceQuota()
		h.diskQuota = h.size
	}
}

func (h *holder) enforceQuota() {
	for h.size > h.getQuota() {
		evicted := h.findLeastValued().GetSpan()
		for index, _ := h.findRecord(piece.GetNumber(evicted.First)); index < len(h.records) && h.records[index].Span.First < evicted.End; {
			if h.removeRecord(h.records[index]) != nil {
				return
			}
		}
	}
}

// findTarget implements goal for the repair.
func (h *holder) findTarget(end chain.Position) (target chain.Position) {
	parameters, floor := &h.view.Roster.Parameters, h.view.Head.Floor
	first := max(h.expiredEnd, floor-min(floor, chain.Position(parameters.ArchiveS)*chain.Position(maxSmallTipFactor*parameters.MaxBroadcastRate)))
	// evictedNext is nil while the quota has room.
	var evictedNext *piece.RangeNumber
	if len(h.records) > 0 && h.size > h.getQuota()-repairMargin {
		evictedNext = new(h.findLeastValued())
	}
	for end = min(end, floor); end > first; {
		number := piece.GetRangeNumber(end - 1)
		if !h.isAssigned(number) || evictedNext != nil && h.compareValues(number, *evictedNext) <= 0 {
			end = number.GetSpan().First
		} else if stored := h.getRecord(piece.GetNumber(end - 1)).Span; stored.Contains(end - 1) {
			end = stored.First
		} else {
			return end
		}
	}
	return 0
}

// matchesAnchors implements goal. The readers of the piece have anchors of their own.
func (h *holder) matchesAnchors(*piece.Piece) bool { return true }

// applyPiece implements goal.
func (h *holder) applyPiece(fetched *piece.Piece, target chain.Position) error {
	if fetched = fetched.CutAt(target); fetched.GetLastCheckpoint().Time < h.getExpiryTime() {
		h.expiredEnd = max(h.expiredEnd, target)
		return nil
	}
	return h.mergePiece(fetched)
}

// mayRun implements goal.
func (h *holder) mayRun() bool { return h.now >= h.writableAt }
