package appointment

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
	"treecast/internal/host/wait"
)

// listConnected returns the reports of the epoch's directories that answer, and reach most relays.
func (survey *Survey) listConnected(epoch *chain.Epoch) (reports []Report) {
	for _, member := range survey.listAnswering(ListMembers(epoch)) {
		if report := survey.reports[member]; !report.IsCutOff {
			reports = append(reports, report)
		}
	}
	return reports
}

// isIndexUnreachable reports whether a quorum of the epoch's directories reaches most relays, and no holder of their index does.
func (survey *Survey) isIndexUnreachable(ctx context.Context, epoch *chain.Epoch) bool {
	return epoch.IndexSource == chain.IndexInherited && epoch.Base.Listed.End > epoch.Base.IndexStart && survey.Epoch.ID() == epoch.ID() &&
		len(survey.listConnected(epoch)) >= epoch.GetTerm().GetQuorum() && !survey.hasIndex(ctx, epoch.Base, true)
}

func (survey *Survey) hasUnreplicatedBase() bool {
	return survey.Epoch != nil && survey.Head.ReplicatedEnd < survey.Epoch.Base.Listed.End
}

// awaitsBase reports whether a quorum of the epoch's directories works and reaches most relays, which have not confirmed its base yet.
func (survey *Survey) awaitsBase(epoch *chain.Epoch) bool {
	working := slices.DeleteFunc(survey.listConnected(epoch), func(report Report) bool { return !report.IsSigning || !bytes.Equal(report.Epoch, epoch.Bytes()) })
	return len(working) >= epoch.GetTerm().GetQuorum() && survey.hasUnreplicatedBase()
}

// cutAtReplicated takes the hash of the shorter index from two directories, of which one is honest, or from the only one.
func (survey *Survey) cutAtReplicated(ctx context.Context, base chain.Header) (chain.Header, error) {
	members, later := ListMembers(survey.Epoch), survey.caller.newSurvey()
	later.callRelays(ctx, survey.listAnswering(members), Request{IndexSpan: &chain.Range{First: base.IndexStart, End: base.ReplicatedEnd}})
	countByHash := map[chain.Hash]int{}
	for _, report := range later.reports {
		if hash := report.IndexHash; hash != nil {
			if countByHash[*hash]++; countByHash[*hash] == min(len(members), 2) {
				return base.CutAtReplicated(*hash), nil
			}
		}
	}
	return base, fmt.Errorf("%w, and too few directories can give the index without them; repeat the command, if need be with --rebuild-index", errBaseUnreplicated)
}

func (survey *Survey) waitUntilSigning(ctx context.Context, relays []roster.Index, epoch *chain.Epoch) error {
	for indexReachableAt, baseAwaitedSince := time.Now(), time.Now(); ; relays = ListMembers(epoch) {
		survey.callRelays(ctx, relays, Request{Epoch: epoch.Bytes()})
		awaitsBase := survey.awaitsBase(epoch)
		if !awaitsBase {
			baseAwaitedSince = time.Now()
		}
		switch {
		case survey.Epoch.ID() > epoch.ID():
			return fmt.Errorf("another holder of the operator key has published epoch %d meanwhile; repeat the command on one host", survey.Epoch.Number())
		case survey.Head.Epoch == epoch.ID() && !awaitsBase && ctx.Err() == nil:
			return nil
		case time.Since(baseAwaitedSince) > restartTimeout:
			return errBaseUnreplicated
		case wait.Sleep(ctx, pollInterval) != nil:
			return fmt.Errorf("epoch %d is published, but its directories have signed no checkpoint yet that most relays confirm; unless they do soon, repeat the command, "+
				"because an epoch that spreads late voids the tips accepted meanwhile: %w", epoch.Number(), context.Cause(ctx))
		case !survey.isIndexUnreachable(ctx, epoch):
			indexReachableAt = time.Now()
		case time.Since(indexReachableAt) > restartTimeout:
			return errIndexUnreachable
		}
	}
}
