package cli

import (
	"cmp"
	"fmt"

	"treecast/client"
)

// SavedQueryArgument is part of each command that saves a query.
type SavedQueryArgument struct {
	Query      string `arg:"" help:"A query, as in search --whole-words."`
	WholeWords bool   `negatable:"" default:"true" help:"Match whole words, so that port does not match report. port* also matches ports."`
}

// FilterFlags are part of each command that reads the matches of a query.
type FilterFlags struct {
	WholeWords bool `help:"Match whole words, so that port does not match report. port* also matches ports."`
	Exclude    bool `help:"Omit the matches of the desk's exclusions, as a watch always does."`
}

func (flags FilterFlags) completeFilter(filter client.Filter) client.Filter {
	filter.HasWholeWords, filter.AppliesExclusions = flags.WholeWords, flags.Exclude
	return filter
}

// GroupFlag is part of each command that lists the log.
type GroupFlag struct {
	Group bool `help:"Print only the ID of a tip that is nearly identical to an earlier one. With --json, add each tip's fingerprint."`
}

// groupPrinter shortens each message that resembles an earlier one to a reference.
type groupPrinter struct {
	grouper client.Grouper
	// firstIDs has the first message of recent groups, by their index.
	firstIDs map[int]string
}

// maxPrintedGroupCount bounds groupPrinter.firstIDs.
const maxPrintedGroupCount = 1 << 14

// findSimilarID returns the ID of the earlier message that entry resembles, or "". An amendment, or an amended or signed tip, resembles none.
func (printer *groupPrinter) findSimilarID(entry client.Entry) string {
	if entry.Fingerprint == nil || entry.Kind != "" || entry.Status != "" || entry.DeskName != "" {
		return ""
	}
	if printer.firstIDs == nil || len(printer.firstIDs) >= maxPrintedGroupCount {
		*printer = groupPrinter{firstIDs: map[int]string{}}
	}
	index, isNew := printer.grouper.AddFingerprint(entry.Fingerprint)
	if isNew {
		printer.firstIDs[index] = entry.ID
		return ""
	}
	return printer.firstIDs[index]
}

// formatSimilarEntry is formatEntry for a message that resembles the one with similarID.
func formatSimilarEntry(entry client.Entry, similarID string) string {
	return fmt.Sprintf("%s  similar: %s resembles %s\n", cmp.Or(entry.KeptCursor, entry.Cursor), entry.ID, similarID)
}
