// Package watchkeeper copies the matches of a desk's watches to package kept.
//
// It reads the log only when retention is about to remove a part, so a node's work on a delivery does not depend on its watches.
package watchkeeper

import (
	"context"
	"log/slog"
	"runtime"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/host/conversation"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
	"treecast/internal/host/matchcache"
)

const (
	batchEntryCount = 64
	// maxPendingCount matches, of up to 4 KiB each, are in memory before they are written.
	maxPendingCount = 512
)

// Keeper keeps the matches of the watches in Log.
type Keeper struct {
	log    *conversation.Log
	logger *slog.Logger
	// isHidden selects the messages that readers never get.
	isHidden func(inboxlog.Entry) bool
	// keptEnd follows the positions that keepEntries has had. Its calls are sequential.
	keptEnd inbox.Position
}

// New returns a Keeper that retention calls from now on. It must precede the log's first SetRetention.
func New(log *conversation.Log, isHidden func(inboxlog.Entry) bool, logger *slog.Logger) *Keeper {
	keeper := &Keeper{log: log, logger: logger, isHidden: isHidden}
	log.SetKeeper(keeper.keepEntries)
	return keeper
}

func (keeper *Keeper) readRules() (*RuleSet, error) {
	stored, err := keeper.log.ListWatches()
	if err != nil {
		return nil, err
	}
	return ParseRules(stored)
}

// matchSet has the matches of each watch, by its name.
type matchSet struct {
	entries map[string][]inboxlog.Entry
	// count counts each message once.
	count int
}

func (keeper *Keeper) addMatches(matches *matchSet, rules *RuleSet, entry inboxlog.Entry) {
	if len(rules.Rules) == 0 || keeper.isHidden(entry) {
		return
	}
	runtime.Gosched() // A node has one processor, and its relay must not wait for a scan.
	ownMatches, isMatch := rules.FindMatches(keeper.log.GetMatchCache(), entry), false
	amendsStoredTip := entry.Annotation != nil && entry.Annotation.TipID != ""
	for index := range rules.Rules {
		if rule := &rules.Rules[index]; ownMatches.Contains(index) || amendsStoredTip && rule.Selection.MatchesPayload(entry.Annotation.TipText) {
			if matches.entries == nil {
				matches.entries = map[string][]inboxlog.Entry{}
			}
			matches.entries[rule.Name], isMatch = append(matches.entries[rule.Name], entry), true
		}
	}
	if isMatch {
		matches.count++
	}
}

// keepEntries is a conversation.Keeper. A failure ends the watches' coverage instead of delaying retention, which may be what frees the disk.
func (keeper *Keeper) keepEntries(ctx context.Context, first, end inbox.Position) error {
	if first = max(first, keeper.keptEnd); first >= end {
		return nil
	}
	rules, err := keeper.readRules()
	if err == nil && len(rules.Rules) > 0 {
		err = keeper.keepRange(ctx, rules, first, end)
	}
	keeper.log.GetMatchCache().RemoveBefore(end)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if keeper.keptEnd = end; err != nil {
		keeper.logger.Warn("retention removes entries whose matches are not kept", "error", err)
	}
	return nil
}

// countCandidates returns the number of consecutive positions from first on, up to a batch, that are not known to match no rule.
func (keeper *Keeper) countCandidates(rules *RuleSet, first inbox.Position) (count int) {
	for ; count < batchEntryCount; count++ {
		if matches, exists := keeper.log.GetMatchCache().GetMatches(rules.version, first+inbox.Position(count)); exists && matches == (matchcache.Set{}) {
			break
		}
	}
	return count
}

func (keeper *Keeper) keepRange(ctx context.Context, rules *RuleSet, first, end inbox.Position) error {
	var matches matchSet
	from, until := keeper.log.FormatCursor(first), keeper.log.FormatCursor(end)
	for position := first; position < end; {
		count := keeper.countCandidates(rules, position)
		if count == 0 {
			position++
			continue
		}
		entries, nextCursor, err := keeper.log.ReadEntries(keeper.log.FormatCursor(position), count)
		if err != nil || ctx.Err() != nil {
			return err
		}
		for _, entry := range entries {
			switch {
			case inboxlog.CompareCursors(entry.Cursor, until) > 0:
			case entry.Gap == nil:
				keeper.addMatches(&matches, rules, entry)
			case !entry.Gap.Missed.HasTag(): // Any member can cause a gap in a channel of its own.
				from = entry.Cursor
			}
		}
		if _, position = inboxlog.SplitCursor(nextCursor); matches.count >= maxPendingCount {
			if err := keeper.log.KeepMatches(matches.entries, nil); err != nil {
				return err
			}
			matches = matchSet{}
		}
	}
	coverages := map[string]kept.Coverage{}
	for _, rule := range rules.Rules {
		coverages[rule.Name] = kept.Coverage{RuleDigest: rule.GetDigest(), From: from, Until: until}
	}
	return keeper.log.KeepMatches(matches.entries, coverages)
}

// KeepBackfill takes verified messages that the log lacks, as entries without a Cursor. It durably keeps those that match a watch, and
// returns their number. All amendments take effect, whether they precede or follow their tips. A repeat changes nothing.
func (keeper *Keeper) KeepBackfill(ctx context.Context, entries []inboxlog.Entry) (matchCount int, err error) {
	rules, err := keeper.readRules()
	if err == nil {
		entries, err = keeper.log.AnnotateBackfill(ctx, slices.DeleteFunc(slices.Clone(entries), keeper.isHidden))
	}
	if err != nil {
		return 0, err
	}
	var matches matchSet
	for _, entry := range entries {
		keeper.addMatches(&matches, rules, entry)
	}
	return matches.count, keeper.log.KeepMatches(matches.entries, nil)
}
