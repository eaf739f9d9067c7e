package api

import (
	"slices"

	"treecast/client"
	"treecast/internal/core/counter"
	"treecast/internal/format/message"
	"treecast/internal/host/store"
)

// The log has one entry for each skipped message. Clients get one for many.

func isSkip(entry store.Entry) bool { return entry.SkippedIDs != nil }

// mergeSkips replaces each run of skips with one entry that has the run's last cursor. It does not modify entries.
func mergeSkips(entries []store.Entry) (merged []store.Entry) {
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

// appendSearchResult keeps all skips in the entry of the first one, so that they displace no matches.
func appendSearchResult(results []store.Entry, entry store.Entry) []store.Entry {
	for index := 0; isSkip(entry) && index < len(results); index++ {
		if isSkip(results[index]) {
			results[index].SkippedIDs = append(results[index].SkippedIDs, entry.SkippedIDs...)
			return results
		}
	}
	return append(results, entry)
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
