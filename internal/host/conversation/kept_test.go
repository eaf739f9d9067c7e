package conversation

import (
	"testing"

	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/testutil/require"
)

func TestKeptTipKeepsItsRetractionThroughAFloodOfAmendments(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	tip, retraction := f.signFrame(secret, frameTip, 0, 9), f.signFrame(secret, frameRetraction, 1, 9)
	_, err := f.AnnotateBackfill(t.Context(), []inboxlog.Entry{{Message: retraction}})
	checkNoError(t, err)
	entries, err := f.AnnotateBackfill(t.Context(), []inboxlog.Entry{{Message: tip}})
	checkNoError(t, err)
	checkNoError(t, f.Kept.AddEntries("watch a", entries))
	var flood []inboxlog.Entry
	for floodSecret := drawSecret(); getMessagesSize(flood) < chunkSize; {
		flood = append(flood, inboxlog.Entry{Message: f.signFrame(floodSecret, frameCorrection, uint32(len(flood)), message.MaxPayloadSize-256)})
	}
	for range maxChunkCount + 1 {
		checkNoError(t, f.appendToChunks(t.Context(), flood))
	}
	checkNoError(t, f.evictChunks(t.Context(), 2))
	f.reopenLog()

	records, err := f.Kept.ListRecords()
	checkNoError(t, err)
	entry, _, err := f.ReadKeptEntry(records[0])
	checkNoError(t, err)
	require.Equal(t, "status", entry.Annotation.Status, client.StatusRetracted)
	f.appendMessages(retraction)
	entry, _, err = f.FindEntry(retraction.ID())
	checkNoError(t, err)
	require.Equal(t, "tip of the retraction", entry.Annotation.TipID, tip.ID().String())
}
