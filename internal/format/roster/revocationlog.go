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

	kindRevocation, kindReplacement = 0, 1
)

// ErrRevocationUndone is wrapped by the error of CheckUpdate for an update whose log does not cover the roster.
var ErrRevocationUndone = errors.New("would undo a revocation or a change of key")

// RevocationID identifies the set of keys that one roster has revoked, or that it has replaced.
type RevocationID uint32

// RevocationLog lists the revocations that a roster includes. Its methods do not modify IDs.
type RevocationLog struct {
	// IsPresent is false in the rosters of earlier releases, whose revocations cannot be checked.
	IsPresent bool `json:"present,omitempty"`
	// ReplacedEnd is above the serials of the signing keys that the operator has declared stolen, and
	// at least that of the last roster without a log. The revocations of lower serials are not binding.
	ReplacedEnd uint64 `json:"replaced_end,omitempty"`
	// Count is the number of IDs that were appended, modulo 2^32.
	Count uint32 `json:"count,omitempty"`
	// IDs are the latest of them, oldest first.
	IDs []RevocationID `json:"ids,omitempty"`
}

// Covers reports whether a roster with log may replace held without undoing a revocation.
func (log RevocationLog) Covers(held Header) bool {
	return !log.IsPresent || held.Serial < log.ReplacedEnd || len(log.listMissing(held.Revocations)) == 0
}

// mayExtend reports whether a roster with log may revoke a key that one with held admits.
func (log RevocationLog) mayExtend(held RevocationLog) bool {
	return !log.IsPresent || log.Count != held.Count || log.ReplacedEnd != held.ReplacedEnd || !slices.Equal(log.IDs, held.IDs)
}

// listMissing returns the IDs of other that log lacks, and cannot have evicted.
func (log RevocationLog) listMissing(other RevocationLog) (missing []RevocationID) {
	for index, id := range other.IDs {
		if laterCount := log.countSince(other) + len(other.IDs) - 1 - index; laterCount < MaxRevocationIDCount && !slices.Contains(log.IDs, id) {
			missing = append(missing, id)
		}
	}
	return missing
}

// countSince is negative if other has the higher Count.
func (log RevocationLog) countSince(other RevocationLog) int {
	return int(int32(log.Count - other.Count))
}

// Merge returns a log that covers held, and all that log covers.
func (log RevocationLog) Merge(held Header) RevocationLog {
	other := held.Revocations
	other.IsPresent, other.ReplacedEnd = log.IsPresent, max(log.ReplacedEnd, min(other.ReplacedEnd, held.Serial))
	switch {
	case held.Serial < log.ReplacedEnd:
		return log
	case len(other.listMissing(log)) == 0 && other.countSince(log) >= 0:
		return other
	}
	missing := log.listMissing(other)
	if log.ReplacedEnd = other.ReplacedEnd; log.countSince(other) < 0 {
		log.Count = other.Count
	}
	for _, id := range missing {
		log = log.appendID(id)
	}
	return log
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

func (log RevocationLog) addChange(kind byte, identities []keys.IdentityPublic) RevocationLog {
	if len(identities) == 0 {
		return log
	}
	content := binary.BigEndian.AppendUint64([]byte{kind}, log.ReplacedEnd)
	for _, identity := range identities {
		content = append(content, identity[:]...)
	}
	// A key that was readmitted gets another ID for its next revocation.
	for digest := sha256.Sum256(content); ; digest = sha256.Sum256(digest[:]) {
		if id := RevocationID(binary.BigEndian.Uint32(digest[:])); !slices.Contains(log.IDs, id) {
			return log.appendID(id)
		}
	}
}

func (log RevocationLog) appendID(id RevocationID) RevocationLog {
	log.IDs = append(slices.Clone(log.IDs[max(len(log.IDs)+1-MaxRevocationIDCount, 0):]), id)
	log.Count++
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
