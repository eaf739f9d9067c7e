package api

import (
	"slices"

	"treecast/client"
	"treecast/internal/core/counter"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
)

// The log has one entry for each skipped message. Clients get one for many.

func isSkip(entry inboxlog.Entry) bool { return entry.SkippedIDs != nil }

// mergeSkips replaces each run of skips with one entry that has the run's last cursor. It does not modify entries.
func mergeSkips(entries []inboxlog.Entry) (merged []inboxlog.Entry) {
	if !slices.ContainsFunc(entries, isSkip) {
		return entries
	}
	for _, entry := range entries {
		if last := len(merged) - 1; last >= 0 && isSkip(entry) && isSkip(merged[last]) {
			entry.SkippedIDs, merged = slices.Concat(merged[last].SkippedIDs, entry.SkippedIDs), merged[:last]
		}
		merged = append(merged, entry)
	}
	return merged
}

const (
	// maxSkipsPerEntry keeps an entry's line within the 64 KiB that package client reads.
	maxSkipsPerEntry = 512
	// maxSkipsPerSearch bounds the IDs of one response to about 1 MiB.
	maxSkipsPerSearch = 1 << 14
)

// searchResults keeps the skips in few entries that count as one, so that they displace no matches.
type searchResults struct {
	entries []inboxlog.Entry
	// count is what the request's limit applies to.
	count, skipCount int
	// skipIndex is that of the entry with the last skip.
	skipIndex int
}

func (results *searchResults) addEntry(entry inboxlog.Entry) {
	if !isSkip(entry) || results.skipCount == 0 {
		results.count++
	}
	if isSkip(entry) {
		if results.skipCount++; (results.skipCount-1)%maxSkipsPerEntry > 0 {
			merged := &results.entries[results.skipIndex]
			merged.SkippedIDs = append(merged.SkippedIDs, entry.SkippedIDs...)
			return
		}
		results.skipIndex = len(results.entries)
	}
	results.entries = append(results.entries, entry)
}

func convertSkips(ids []message.ID) *client.Gap {
	converted := &client.Gap{Kind: client.GapSkipped}
	for _, id := range ids {
		converted.IDs = append(converted.IDs, id.String())
	}
	return converted
}

func convertDownloadStatus(status Status) client.DownloadStatus {
	return client.DownloadStatus{
		MbitPerSecond: status.Download.MbitPerSecond, FixedMbitPerSecond: status.Download.FixedMbitPerSecond, SkippedCount: status.Counters[counter.MessageSkipped],
	}
}
