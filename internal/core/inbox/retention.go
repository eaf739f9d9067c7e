package inbox

import (
	"slices"
	"sort"

	"treecast/internal/format/chain"
)

// Beyond maxMarkCount marks, they are merged into about coarseMarkCount. A relay then keeps that fraction of the history too long.
const (
	maxMarkCount    = 256
	coarseMarkCount = 64
)

// retentionMarks ascend in both End and Position.
type retentionMarks []RetentionMark

func (marks *retentionMarks) add(added RetentionMark) {
	existing := *marks
	end := len(existing)
	if end > 0 && existing[end-1].End >= added.End {
		end = sort.Search(end, func(index int) bool { return existing[index].End >= added.End })
		if existing[end].Position <= added.Position {
			return
		}
		if existing[end].End == added.End {
			end++
		}
	}
	first := end
	for first > 0 && existing[first-1].Position >= added.Position {
		first--
	}
	if *marks = slices.Replace(existing, first, end, added); len(*marks) > maxMarkCount {
		marks.merge()
	}
}

func (marks *retentionMarks) merge() {
	existing := *marks
	step, merged := (existing[len(existing)-1].Position-existing[0].Position)/coarseMarkCount, existing[:1]
	for _, mark := range existing[1:] {
		if last := &merged[len(merged)-1]; mark.Position-last.Position <= step {
			last.End = mark.End
		} else {
			merged = append(merged, mark)
		}
	}
	*marks = merged
}

// isRelay includes a standby, so that a demotion costs no tip a holder.
func (inbox *Inbox) isRelay() bool { return inbox.Roster.CanRelay(inbox.Self) }

// applyRetention lets the log drop what the chain no longer needs. Ages count in chain time, so
// no wrong clock of this host or of a minority removes anything. The pool needs the entries from pooledFrom on.
func (inbox *Inbox) applyRetention(pooledFrom Position) {
	head, keptFrom := inbox.Chain.Head(), pooledFrom
	inbox.retention = slices.DeleteFunc(inbox.retention, func(mark RetentionMark) bool { return mark.End <= head.Floor })
	if len(inbox.retention) > 0 && inbox.isRelay() {
		keptFrom = min(keptFrom, inbox.retention[0].Position)
	}
	if len(inbox.void.Unlisted) > 0 {
		keptFrom = min(keptFrom, Position(inbox.void.Unlisted[0].First))
	}
	if inbox.isMigrating() {
		keptFrom = 0
	} else if unoffered := inbox.findUnoffered(); !unoffered.IsEmpty() {
		keptFrom = min(keptFrom, Position(unoffered.First))
	}
	inbox.keptFrom = keptFrom
	inbox.Log.SetRetention(head.Time, keptFrom)
	// After a restart, the checkpoints match the log's tail to the positions that the stored Progress lacks.
	firstNeeded := min(head.Floor, inbox.Log.StoredProgress().Done.FindMissing(0).First)
	inbox.Chain.DropBefore(firstNeeded)
	if !inbox.hasOpenGapHours() {
		inbox.openGaps = nil
	}
	inbox.forgetUnlistedHours(firstNeeded)
}

// forgetUnlistedHours drops the keys of the hours that no version of a message can have which is listed from first on,
// now or later. The keys tell the node what it has delivered, and are a relay's only way to find what it must serve.
// The early keys stay, because the sender of an unlisted message renews it however long that takes.
func (inbox *Inbox) forgetUnlistedHours(first chain.Position) {
	head := inbox.Chain.Head()
	firstHour := head.FirstOpenHour
	if inbox.getFirstVersionHour(firstHour) <= inbox.persistence.forgottenHour {
		return
	}
	if first < head.Listed.End {
		checkpoint, _ := inbox.Chain.ReadCheckpoint(first) // A later sweep repeats a failed read.
		if checkpoint == nil || !inbox.Chain.IsVerified(first) {
			return
		}
		// FirstOpenHour bounds only the listings of later checkpoints.
		firstHour = min(firstHour, checkpoint.FirstOpenHour)
		for index := range checkpoint.Listings {
			firstHour = min(firstHour, checkpoint.Listings[index].Hour)
		}
	}
	if hour := inbox.getFirstVersionHour(firstHour); hour > inbox.persistence.forgottenHour {
		inbox.persistence.forgottenHour = hour
		inbox.Log.ForgetHoursBefore(hour)
		inbox.forgetMigratedGapsBefore(hour)
	}
}
