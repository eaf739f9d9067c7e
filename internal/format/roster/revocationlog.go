package roster

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"treecast/internal/format/keys"
)

// Two copies of the operator's state can both sign, so a higher serial does not show that a roster
// has the revocations of a lower one. Each roster therefore lists the latest revocations that its signer knows.

const (
	// MaxRevocationIDCount bounds RevocationLog.IDs.
	MaxRevocationIDCount = 32

	// The field is ReplacedEnd(8) Count(4) { ID(4) }.
	revocationLogHeaderSize = 12
	revocationIDSize        = 4

	// A desk's later ID can outlast its earlier ones. Each further candidate adds a chance of 2^-27 for a false match.
	searchedCandidateCount = 4

	kindRevocation, kindReplacement, kindCancellation = 0, 1, 2
)

// ErrRevocationUndone is wrapped by the error of CheckUpdate for an update whose log does not cover the roster.
var ErrRevocationUndone = errors.New("would undo a revocation or a change of key")

// RevocationID identifies the set of keys that one roster has revoked or replaced, or one revoked desk.
type RevocationID uint32

// RevocationLog lists the revocations that a roster includes. Its methods do not modify IDs or Branches.
type RevocationLog struct {
	// IsPresent is false in the rosters of earlier releases, whose revocations cannot be checked.
	IsPresent bool `json:"present,omitempty"`
	// ReplacedEnd is above the serials of the signing keys that the operator has declared stolen, and
	// at least that of the last roster without a log. The revocations of lower serials are not binding.
	ReplacedEnd uint64 `json:"replaced_end,omitempty"`
	// Count is the number of IDs that were appended or skipped, modulo 2^32.
	Count uint32 `json:"count,omitempty"`
	// IDs are the latest of them, oldest first.
	IDs []RevocationID `json:"ids,omitempty"`
	// Branches are the latest ones among its ancestors. The last one ends at Count.
	Branches []RevocationBranch `json:"branches,omitempty"`
}

// Covers reports whether a roster with log is known to replace held without undoing a revocation.
func (log RevocationLog) Covers(held Header) bool {
	if !log.IsPresent || held.Serial < log.ReplacedEnd {
		return true
	}
	unknown, isComplete := log.ListUnknown(held.Revocations)
	return isComplete && len(unknown) == 0
}

// MayCover is Covers, but also holds if log may have evicted the branches of held.
func (log RevocationLog) MayCover(held Header) bool {
	return log.Covers(held) || log.MayHaveEvicted(held.Revocations)
}

// MayHaveEvicted reports whether log has none of the branches of other, but may descend from it.
func (log RevocationLog) MayHaveEvicted(other RevocationLog) bool {
	_, hasCommonBranch := log.countForked(other)
	return !hasCommonBranch && len(log.Branches) == MaxRevocationBranchCount && len(log.listMissing(other)) == 0
}

// ListForked returns the IDs of other that log has not inherited. Unless isComplete, other may have evicted more.
func (log RevocationLog) ListForked(other RevocationLog) (forked []RevocationID, isComplete bool) {
	count, _ := log.countForked(other)
	missing := log.listMissing(other)
	for index, id := range other.IDs {
		if int64(len(other.IDs)-index) <= count || slices.Contains(missing, id) {
			forked = append(forked, id)
		}
	}
	return forked, count <= int64(len(other.IDs))
}

// ListUnknown is ListForked without the IDs that log has repeated.
func (log RevocationLog) ListUnknown(other RevocationLog) (unknown []RevocationID, isComplete bool) {
	forked, isComplete := log.ListForked(other)
	return slices.DeleteFunc(forked, func(id RevocationID) bool { return slices.Contains(log.IDs, id) }), isComplete
}

// mayExtend reports whether a roster with log may revoke a key that one with held admits.
func (log RevocationLog) mayExtend(held RevocationLog) bool {
	return !log.IsPresent || log.Count != held.Count || log.ReplacedEnd != held.ReplacedEnd || !slices.Equal(log.IDs, held.IDs) ||
		log.GetHead() != held.GetHead()
}

// listMissing returns the IDs of other that log lacks, and cannot have evicted.
func (log RevocationLog) listMissing(other RevocationLog) (missing []RevocationID) {
	for index, id := range other.IDs {
		if laterCount := subtractCounts(log.Count, other.Count) + int64(len(other.IDs)-1-index); laterCount < MaxRevocationIDCount && !slices.Contains(log.IDs, id) {
			missing = append(missing, id)
		}
	}
	return missing
}

// Merge returns a log that covers held, and all that log covers.
func (log RevocationLog) Merge(held Header) RevocationLog {
	if held.Serial < log.ReplacedEnd {
		return log
	}
	other := held.Revocations
	log.ReplacedEnd = max(log.ReplacedEnd, min(other.ReplacedEnd, held.Serial))
	other.IsPresent, other.ReplacedEnd = log.IsPresent, log.ReplacedEnd
	switch {
	case other.descendsFrom(log):
		return other
	case log.descendsFrom(other):
		return log
	}
	return log.join(other)
}

// AddRevocation returns log with the revocation of identities, which are in the order of their indexes.
// Copies of the operator's state that revoke the same keys get the same ID.
func (log RevocationLog) AddRevocation(identities []keys.IdentityPublic) RevocationLog {
	return log.addChange(kindRevocation, identities)
}

// AddReplacement is AddRevocation for keys whose members stay, so its ID does not stand for their revocation.
func (log RevocationLog) AddReplacement(identities []keys.IdentityPublic) RevocationLog {
	return log.addChange(kindReplacement, identities)
}

// AddCancellation returns log with the revocation of a desk, whatever its keys. secret
// identifies that desk in all copies of the operator's state.
func (log RevocationLog) AddCancellation(secret []byte) RevocationLog {
	ids := listCandidateIDs(append([]byte{kindCancellation}, secret...), log.IDs, 1)
	return log.appendID(ids[len(ids)-1])
}

// HasCancellation reports whether ids, which are from log, have one of AddCancellation for secret.
func (log RevocationLog) HasCancellation(ids []RevocationID, secret []byte) bool {
	return log.CountCancellations(ids, secret) > 0
}

// CountCancellations returns the number of IDs for which HasCancellation holds.
func (log RevocationLog) CountCancellations(ids []RevocationID, secret []byte) int {
	candidates := listCandidateIDs(append([]byte{kindCancellation}, secret...), log.IDs, searchedCandidateCount)
	return len(slices.DeleteFunc(candidates, func(id RevocationID) bool { return !slices.Contains(ids, id) }))
}

func (log RevocationLog) addChange(kind byte, identities []keys.IdentityPublic) RevocationLog {
	if len(identities) == 0 {
		return log
	}
	content := binary.BigEndian.AppendUint64([]byte{kind}, log.ReplacedEnd)
	for _, identity := range identities {
		content = append(content, identity[:]...)
	}
	ids := listCandidateIDs(content, log.IDs, 1)
	return log.appendID(ids[len(ids)-1])
}

// listCandidateIDs returns the IDs of content up to the first that is not in used, and at least minCount. A desk that has
// returned thus gets another ID for its next revocation.
func listCandidateIDs(content []byte, used []RevocationID, minCount int) (ids []RevocationID) {
	for digest := sha256.Sum256(content); ; digest = sha256.Sum256(digest[:]) {
		id := RevocationID(binary.BigEndian.Uint32(digest[:]))
		if ids = append(ids, id); len(ids) >= minCount && !slices.Contains(used, id) {
			return ids
		}
	}
}

func (log RevocationLog) appendID(id RevocationID) RevocationLog {
	log.IDs = append(slices.Clone(log.IDs[max(len(log.IDs)+1-MaxRevocationIDCount, 0):]), id)
	if log.Count++; len(log.Branches) > 0 {
		log.Branches = appendBranches(log.Branches, RevocationBranch{log.GetHead().ID, log.Count})
	}
	return log
}

func (log *RevocationLog) bindField() parameterField {
	return parameterField{tag: revocationLogTag, encode: log.encode, decode: log.decode}
}

func (log *RevocationLog) encode() []byte {
	if !log.IsPresent {
		return nil
	}
	encoded := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, log.ReplacedEnd), log.Count)
	for _, id := range log.IDs {
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(id))
	}
	return encoded
}

func (log *RevocationLog) decode(encoded []byte) {
	if *log = (RevocationLog{}); len(encoded) < revocationLogHeaderSize {
		return
	}
	log.IsPresent, log.ReplacedEnd, log.Count = true, binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint32(encoded[8:])
	for ids := encoded[revocationLogHeaderSize:]; len(ids) >= revocationIDSize && len(log.IDs) < MaxRevocationIDCount; ids = ids[revocationIDSize:] {
		log.IDs = append(log.IDs, RevocationID(binary.BigEndian.Uint32(ids)))
	}
}
