package roster

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// The IDs of a RevocationLog are bounded, so they cannot show that it descends from a much shorter one. Its branches
// do: only one process appends to a branch, so the branch and the count identify a log and all its ancestors.

const (
	// MaxRevocationBranchCount bounds RevocationLog.Branches.
	MaxRevocationBranchCount = 8

	// The field is { ID(4) End(4) }.
	revocationBranchSize = 8
)

// RevocationBranch states that a log includes the one that the branch with ID had at the count End.
type RevocationBranch struct {
	ID  uint32 `json:"id"`
	End uint32 `json:"end"`
}

// GetHead returns the branch that identifies log. All logs without Branches share the ID 0.
func (log RevocationLog) GetHead() RevocationBranch {
	branches := log.listBranches()
	return branches[len(branches)-1]
}

func (log RevocationLog) listBranches() []RevocationBranch {
	if len(log.Branches) == 0 {
		return []RevocationBranch{{End: log.Count}}
	}
	return log.Branches
}

// StartBranch returns log with a new head, to which further IDs belong. No other log may use id.
func (log RevocationLog) StartBranch(id uint32) RevocationLog {
	log.Branches = appendBranches(log.listBranches(), RevocationBranch{id, log.Count})
	return log
}

// appendBranches returns a copy of branches that ends with added, has each ID once, and evicts the first ones.
func appendBranches(branches []RevocationBranch, added ...RevocationBranch) []RevocationBranch {
	branches = slices.Clone(branches)
	for _, branch := range added {
		if index := slices.IndexFunc(branches, branch.hasSameID); index >= 0 {
			branch.End = selectLaterCount(branch.End, branches[index].End)
		}
		branches = append(slices.DeleteFunc(branches, branch.hasSameID), branch)
	}
	return branches[max(len(branches)-MaxRevocationBranchCount, 0):]
}

func (branch RevocationBranch) hasSameID(other RevocationBranch) bool { return branch.ID == other.ID }

// subtractCounts is negative if b is the later count.
func subtractCounts(a, b uint32) int64 { return int64(int32(a - b)) }

func selectLaterCount(a, b uint32) uint32 {
	if subtractCounts(a, b) < 0 {
		return b
	}
	return a
}

// countForked returns the number of IDs that other has appended since its latest known common ancestor with log.
// Without a common branch, that is the empty log.
func (log RevocationLog) countForked(other RevocationLog) (count int64, hasCommonBranch bool) {
	count, own := int64(other.Count), log.listBranches()
	for _, branch := range other.listBranches() {
		if index := slices.IndexFunc(own, branch.hasSameID); index >= 0 {
			count, hasCommonBranch = min(count, max(subtractCounts(other.Count, branch.End), subtractCounts(other.Count, own[index].End), 0)), true
		}
	}
	return count, hasCommonBranch
}

// descendsFrom reports whether other is log or one of its ancestors. A copy of a process's memory
// continues that process's branch, so the IDs count too.
func (log RevocationLog) descendsFrom(other RevocationLog) bool {
	count, _ := log.countForked(other)
	return count == 0 && len(log.listMissing(other)) == 0
}

// join returns a log that descends from log and other. Its Count skips more than a list's length, because the
// IDs since a common ancestor with only one of them are no longer the last ones.
func (log RevocationLog) join(other RevocationLog) RevocationLog {
	joined := log
	for _, id := range other.IDs {
		if !slices.Contains(log.IDs, id) {
			joined = joined.appendID(id)
		}
	}
	joined.Count = selectLaterCount(log.Count, other.Count) + MaxRevocationIDCount + 1
	branches := slices.Concat(log.listBranches(), other.listBranches())
	slices.SortStableFunc(branches, func(a, b RevocationBranch) int { return cmp.Compare(subtractCounts(a.End, b.End), 0) })
	digest := sha256.Sum256(slices.Concat(log.encode(), log.encodeBranches(), other.encode(), other.encodeBranches()))
	joined.Branches = appendBranches(nil, append(branches, other.GetHead(), log.GetHead(), RevocationBranch{binary.BigEndian.Uint32(digest[:]), joined.Count})...)
	return joined
}

// bindBranchField must follow bindField, whose decoding resets log.
func (log *RevocationLog) bindBranchField() parameterField {
	return parameterField{tag: revocationBranchesTag, encode: log.encodeBranches, decode: log.decodeBranches}
}

func (log *RevocationLog) encodeBranches() (encoded []byte) {
	if !log.IsPresent {
		return nil
	}
	for _, branch := range log.Branches {
		encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, branch.ID), branch.End)
	}
	return encoded
}

func (log *RevocationLog) decodeBranches(encoded []byte) {
	for log.Branches = nil; len(encoded) >= revocationBranchSize && len(log.Branches) < MaxRevocationBranchCount; encoded = encoded[revocationBranchSize:] {
		log.Branches = append(log.Branches, RevocationBranch{binary.BigEndian.Uint32(encoded), binary.BigEndian.Uint32(encoded[4:])})
	}
}
