package archive

import (
	"slices"

	"treecast/internal/format/clock"
)

// Phase says what a backfill or a search is doing.
type Phase uint8

// The values of Phase.
const (
	// PhaseComplete: nothing is missing, although some may have expired.
	PhaseComplete Phase = iota
	// PhaseWaiting: the node is offline, or first fetches the history above the floor.
	PhaseWaiting
	PhaseFetching
	// PhaseUnavailable: no holder has supplied the rest, or the disk has not taken it. The node tries again.
	PhaseUnavailable
	// PhaseCapped: Config.MonthlyLimit is reached.
	PhaseCapped
)

// JobStatus describes the backfill or the search.
type JobStatus struct {
	Progress
	Phase Phase
	// Err is the latest failure of Storage.KeepTips, unless a later call has succeeded.
	Err error
}

// Status describes an Archiver. The caller owns it.
type Status struct {
	Backfill, Search        JobStatus
	Query                   string
	Since                   clock.Network
	MonthSize, MonthlyLimit int64
	// HeldSize is the bytes of the pieces that the node stores for others.
	HeldSize int64
}

// GetStatus takes no time that grows with the archive.
func (archiver *Archiver) GetStatus() Status {
	b := &archiver.backfill
	return Status{b.gaps.getStatus(), b.search.getStatus(), b.state.Query, b.state.Since, b.state.MonthSize, b.MonthlyLimit, archiver.holder.size}
}

func (goal *spanGoal) getStatus() JobStatus {
	status := JobStatus{Progress: Progress{slices.Clone(goal.Missing), slices.Clone(goal.Expired), goal.FetchedCount}, Err: goal.job.err}
	switch {
	case !goal.backfill.view.HasCaughtUp:
		status.Phase = PhaseWaiting
	case len(goal.Missing) == 0:
	case goal.job.isCapped && len(goal.backfill.fetcher.transfers) == 0:
		status.Phase = PhaseCapped
	case goal.job.isRunning() || goal.job.retryDelay == 0:
		status.Phase = PhaseFetching
	default:
		status.Phase = PhaseUnavailable
	}
	return status
}
