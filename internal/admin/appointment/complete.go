package appointment

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
	"treecast/internal/host/wait"
)

// An epoch voids what no report shows, and a relay that has just started has not read all of its disk yet. So an epoch
// needs complete reports: from most relays for its base, and from all that answer before it voids a replicated position.

// collectCompleteReports calls the answering relays until their reports suffice. Up to deadline, it waits for every single one.
func (appointment Appointment) collectCompleteReports(ctx context.Context, survey *Survey, sample []roster.Index, recorded *chain.Epoch, deadline time.Time) error {
	var undecided []roster.Index
	for {
		survey.callRelays(ctx, append(survey.listAllAnswering(), undecided...), Request{})
		if err := survey.awaitMajority(ctx, sample); err != nil || ctx.Err() != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		// Only a relay that may have a later head is undecided about the position after the head.
		position := survey.Head.Listed.End
		if _, lacksQuorum := survey.assessLoss(cmp.Or(survey.Epoch, recorded)); lacksQuorum && !appointment.DiscardsHistory {
			position = min(position, survey.findHeldEnd(survey.Head))
		}
		// A busy disk can make a relay miss a call, so its last report counts up to the deadline.
		isOverdue := time.Now().After(deadline)
		undecided = slices.DeleteFunc(slices.Sorted(maps.Keys(survey.reports)), func(relay roster.Index) bool {
			return !survey.reports[relay].Undecided.Contains(position) || isOverdue && survey.errors[relay] != nil
		})
		decided := slices.DeleteFunc(survey.listAnswering(sample), func(relay roster.Index) bool { return slices.Contains(undecided, relay) })
		isComplete := len(undecided) == 0 || isOverdue && 2*len(decided) > len(sample) && position >= survey.Head.ReplicatedEnd
		holders := appointment.listPossibleIndexHolders(survey)
		if isComplete && (isOverdue || len(holders) == 0) {
			return nil
		}
		if !isOverdue {
			survey.callRelays(ctx, holders, Request{})
		}
		if wait.Sleep(ctx, pollInterval) != nil && !isComplete {
			return fmt.Errorf("%d relays, such as %s, still read their disks for position %d, so nothing is signed; repeat the command: %w",
				len(undecided), appointment.DescribeMember(undecided[0]), position, context.Cause(ctx))
		}
	}
}

// listPossibleIndexHolders returns the directories that may be restarting, unless the index is at hand or not needed.
func (appointment Appointment) listPossibleIndexHolders(survey *Survey) (holders []roster.Index) {
	if appointment.DiscardsHistory || appointment.RebuildsIndex || survey.Head.Listed.End <= survey.Head.IndexStart {
		return nil
	}
	for _, term := range survey.Epoch.ListTermsFrom(survey.Head.Epoch) {
		for _, directory := range term.Directories {
			report, hasReport := survey.reports[directory.Member]
			_, isRelay := appointment.Roster.RelayRank(directory.Member)
			switch isSilent := !hasReport || survey.errors[directory.Member] != nil; {
			case isSilent && (!isRelay || appointment.IsRevoked[directory.Member]):
			case !isSilent && (report.coversIndex(directory, survey.Head) || report.IsSigning && !report.IsIndexUndecided):
				return nil // Under load, the report of one that signs can be older than the head.
			case isSilent || report.IsIndexUndecided:
				holders = append(holders, directory.Member)
			}
		}
	}
	return holders
}

// coversIndex reports whether the report is that of directory, and shows the index of base.
func (report Report) coversIndex(directory chain.Directory, base chain.Header) bool {
	return report.Key == directory.Key && chain.CoversIndex(report.Index, base.GetIndexSpan())
}

// isFetchingIndex reports whether directory belongs to epoch and finds no matching index on its disk, whatever positions that has.
func (report Report) isFetchingIndex(directory chain.Directory, epoch *chain.Epoch) bool {
	return slices.Contains(epoch.GetTerm().Directories, directory) && bytes.Equal(report.Epoch, epoch.Bytes()) &&
		!report.IsSigning && !report.IsIndexUndecided && report.Failure == ""
}
