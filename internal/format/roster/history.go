package roster

import (
	"fmt"

	"treecast/internal/format/clock"
)

// History holds the rosters of one running member: the one in force, at most one
// that is pending, and the previous one, as a base for neighbors that are behind.
type History struct {
	self                       Index
	previous, current, pending *Roster
	// missing is the first to take effect among the newer rosters that are known
	// to exist and are not held, or nil.
	missing *Certificate
	// missingRevocation is the first of those that may revoke a key, or nil.
	missingRevocation *Certificate
	// isMissingUnused: the neighbors lack the missing roster too.
	isMissingUnused bool
	// refusal wraps ErrMemberChanged, and applies to refused, the roster of refusedSerial.
	// Neighbors still get that one, because this member may be its only source.
	refused       *Roster
	refusal       error
	refusedSerial uint64
	// unsupported is the newest known roster that only a later release can use, or nil.
	unsupported *Certificate
	// conflicting is a roster that most neighbors hold, and that conflicts with current or pending, or nil.
	conflicting *Certificate
	// maxInapplicableSerial is the highest serial among the certificates that CheckUpdate has refused.
	maxInapplicableSerial uint64
	// keyRefusalSerial was in force when the operator's service refused this member's key, or is 0.
	keyRefusalSerial uint64
}

// NewHistory returns the History of member self with initial in force.
func NewHistory(initial *Roster, self Index) *History { return &History{self: self, current: initial} }

// GetNewest returns the pending roster, or else the one in force.
func (history *History) GetNewest() *Roster {
	if history.pending != nil {
		return history.pending
	}
	return history.current
}

// GetKnownSerial returns the highest serial of a roster that is held or refused, or that is missing and takes effect next.
func (history *History) GetKnownSerial() uint64 {
	serial := max(history.GetNewest().Serial, history.refusedSerial, history.maxInapplicableSerial)
	if history.missing != nil {
		serial = max(serial, history.missing.Serial)
	}
	return serial
}

// Find returns the held roster with this serial, or nil.
func (history *History) Find(serial uint64) *Roster {
	for _, held := range [...]*Roster{history.previous, history.current, history.pending, history.refused} {
		if held != nil && held.Serial == serial {
			return held
		}
	}
	return nil
}

// FindSuccessor returns the roster that a node with this serial needs next, or nil.
func (history *History) FindSuccessor(serial uint64) *Roster {
	for _, held := range [...]*Roster{history.current, history.pending, history.refused} {
		if held != nil && held.Serial > serial {
			return held
		}
	}
	return nil
}

// RecordCertificate notes that a roster exists, and reports whether to download it now.
func (history *History) RecordCertificate(next *Certificate) bool {
	if next.upgradeError != nil && (history.unsupported == nil || next.Serial > history.unsupported.Serial) {
		history.unsupported = next
	}
	if history.GetNewest().CheckUpdate(next) != nil {
		history.maxInapplicableSerial = max(history.maxInapplicableSerial, next.Serial)
		return false
	}
	if history.missing == nil || next.GetActivation() < history.missing.GetActivation() {
		history.missing = next
	}
	if known := history.missingRevocation; next.Revocations.mayExtend(history.GetNewest().Revocations) && (known == nil || next.GetActivation() < known.GetActivation()) {
		history.missingRevocation = next
	}
	history.isMissingUnused = false
	return next.upgradeError == nil && next.Serial > history.refusedSerial && !history.mustWait(next)
}

// mustWait reports whether the pending roster has rounds of its own before next.
// Otherwise next replaces it, which lets the operator withdraw an update.
func (history *History) mustWait(next *Certificate) bool {
	return history.pending != nil && next.GetActivation() > history.pending.GetActivation()
}

// Add makes next the pending roster, or returns why it cannot.
func (history *History) Add(next *Roster) error {
	newest := history.GetNewest()
	if err := newest.CheckUpdate(next.certificate); err != nil {
		return err
	}
	history.RecordCertificate(next.certificate)
	// A revocation does not wait: the revoked member has no link left to get it again.
	if history.mustWait(next.certificate) && next.IsActive(history.self) {
		return fmt.Errorf("%w: roster %d takes effect in round %d", ErrUpdatePending, newest.Serial, newest.ActivationRound)
	}
	if err := history.current.checkMemberUpdate(next, history.self); err != nil {
		history.refusal, history.refused, history.refusedSerial = err, next, next.Serial
		return err
	}
	history.pending = next
	if history.missing.Serial <= next.Serial {
		history.missing = nil
	}
	if history.missingRevocation != nil && history.missingRevocation.Serial <= next.Serial {
		history.missingRevocation = nil
	}
	if history.refusedSerial <= next.Serial {
		history.refusal, history.refused = nil, nil
	}
	return nil
}

// Activate puts the pending roster in force if now has reached its
// activation, and returns it. Otherwise it returns nil.
func (history *History) Activate(now clock.Network) *Roster {
	if history.pending == nil || now < history.pending.GetActivation() {
		return nil
	}
	history.previous, history.current, history.pending = history.current, history.pending, nil
	if history.conflicting != nil && !history.current.ConflictsWith(history.conflicting) {
		history.conflicting = nil
	}
	return history.current
}

// SetMissingUnused records whether the network is known to lack the missing roster too.
// A roster that this member has refused or cannot read always counts as used.
func (history *History) SetMissingUnused(isUnused bool) {
	history.isMissingUnused = isUnused && history.refused == nil && history.GetUpgradeError() == nil
}

// SetConflicting records a roster that most neighbors hold and that conflicts with the newest, or nil for none.
// A later one does not postpone the staleness, and a pending roster ends it only at its activation.
func (history *History) SetConflicting(certificate *Certificate) {
	if certificate == nil && history.pending != nil && history.conflicting != nil && history.current.ConflictsWith(history.conflicting) {
		return
	}
	if certificate == nil || history.conflicting == nil || certificate.GetActivation() < history.conflicting.GetActivation() {
		history.conflicting = certificate
	}
}

// GetConflicting returns the certificate of SetConflicting, or nil.
func (history *History) GetConflicting() *Certificate { return history.conflicting }

// SetKeyRefusal records the serial that was in force when the operator's service refused this member's key, or 0 after
// it has accepted the key. A service that has just started knows only an older serial, which does not end the refusal.
func (history *History) SetKeyRefusal(serial uint64) {
	if serial == 0 || serial > history.keyRefusalSerial {
		history.keyRefusalSerial = serial
	}
}

// IsStale reports whether the rest of the network uses another roster at now.
func (history *History) IsStale(now clock.Network) bool {
	return now < history.current.GetActivation() || history.isOutdated(history.missing, now)
}

// LacksRevocation reports whether a roster has taken effect at now that may revoke a key which this member still admits.
func (history *History) LacksRevocation(now clock.Network) bool {
	return history.isOutdated(history.missingRevocation, now)
}

func (history *History) isOutdated(missing *Certificate, now clock.Network) bool {
	return missing != nil && !history.isMissingUnused && now >= missing.GetActivation() ||
		history.conflicting != nil && now >= history.conflicting.GetActivation()
}

// IsPreviousInForce reports whether the rest of the network uses the previous roster at now,
// and a new process would start from it. If this member has missed a serial, the network may use that one.
func (history *History) IsPreviousInForce(now clock.Network) bool {
	previous, current := history.previous, history.current
	return previous != nil && history.pending == nil &&
		(previous.Serial+1 == current.Serial || previous.Serial+1+RestorationSerialGap == current.Serial || previous.Serial == current.PreviousSerial) &&
		previous.GetActivation() <= now && now < current.GetActivation()
}

// IsKeyRefused reports whether the service's refusal counts: this member lacks its roster, and so cannot check it.
func (history *History) IsKeyRefused() bool {
	return history.keyRefusalSerial > max(history.GetNewest().Serial, history.refusedSerial)
}

// IsRevoked reports whether a roster that revokes this member is in force at now.
func (history *History) IsRevoked(now clock.Network) bool {
	return history.IsKeyRefused() ||
		history.refused != nil && !history.refused.IsActive(history.self) && now >= history.refused.GetActivation()
}

// GetUpgradeError returns why this build cannot use a roster that is newer than those held, or nil.
func (history *History) GetUpgradeError() error {
	if history.unsupported == nil || history.unsupported.Serial <= history.GetNewest().Serial {
		return nil
	}
	return history.unsupported.upgradeError
}

// GetRefusal returns why this member cannot use the newest roster that it has seen, or nil.
func (history *History) GetRefusal() error {
	if history.refusal == nil && history.conflicting != nil {
		return history.GetNewest().checkConflict(history.conflicting)
	}
	return history.refusal
}
