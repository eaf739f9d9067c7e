package archive

import (
	"time"

	"treecast/internal/format/piece"
	"treecast/internal/format/roster"
)

const (
	// maxUploadCount transfers each get a chunk within chunkTimeout from the spare part of a relay's uplink.
	maxUploadCount = 12
	// maxMemberUploadCount exceeds maxHolderTransferCount, because a holder learns late that a transfer has ended.
	maxMemberUploadCount = maxHolderTransferCount + 1
	// CreditTimeout is how long a holder waits for the reader before it ends an upload.
	CreditTimeout = 20 * time.Second
)

// StartUpload returns the piece to send to reader, or false if the holder lacks it, is busy, or cannot rule out a revocation.
// The driver sends each chunk after the reader's credit and Source.TakeUpload, and then calls EndUpload.
func (archiver *Archiver) StartUpload(reader roster.Index, number piece.Number) (Record, bool) {
	record, totalCount := archiver.holder.getRecord(number), 0
	for _, count := range archiver.uploadCounts {
		totalCount += count
	}
	if record.Size == 0 || archiver.view.IsRosterOutdated || totalCount >= maxUploadCount || archiver.uploadCounts[reader] >= maxMemberUploadCount {
		return Record{}, false
	}
	archiver.uploadCounts[reader]++
	return record, true
}

// EndUpload follows each successful StartUpload.
func (archiver *Archiver) EndUpload(reader roster.Index) {
	if archiver.uploadCounts[reader]--; archiver.uploadCounts[reader] == 0 {
		delete(archiver.uploadCounts, reader)
	}
}
