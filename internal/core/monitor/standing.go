package monitor

import (
	"math"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// An excluded relay receives nothing but probes, and could pass them all and drop
// again. So it stays out for a term, which starts at minTerm and halves for each termHalfLife in the pools. Each
// exclusion multiplies it by termFactor for each of up to maxIncidentCount incidents, except the first.
// The relay must then forward probationPassCount probes.
const (
	minTerm            = 4 * time.Second
	termFactor         = 5
	maxTerm            = 11 * time.Minute
	termHalfLife       = 5 * time.Minute
	probationPassCount = 3
	maxIncidentCount   = 3
)

// standing is what the monitor knows of one member.
type standing struct {
	isPortClosed bool
	// overloadedBusyShare is the highest of a recent overload, which was last seen at overloadedAt, or 0.
	overloadedBusyShare wire.Share
	overloadedAt        clock.Local
	// orderedRound is the round of its latest order.
	orderedRound uint64
	// debt counts the lost probes to which it was a party.
	debt      float64
	histories [roleCount]history

	excludedAt, readmittedAt clock.Local
	term, previousTerm       time.Duration
	// cause has a score of 0 unless the relay's own losses have excluded it. Its class
	// becomes anyClass once the relay has passed a probe of that class.
	cause               evidence
	owedPassCount       int
	isExcluded, hasTerm bool
	// isListed: the last bitmap had room for this exclusion.
	isListed bool
}

// reportsFault reports whether the relay is left out by its own account, which needs no term.
func (record *standing) reportsFault() bool {
	return record.isPortClosed || record.overloadedBusyShare > 0
}

// isOutOfPools reports whether the relay gets only probes. The others emit and carry
// probes even if they are excluded, or no path would remain on which any could return.
func (record *standing) isOutOfPools() bool { return record.isExcluded && record.isListed }

func (record *standing) recordPass(now clock.Local, own role, class int) {
	record.histories[own].passCounts[class]++
	record.histories[own].passCounts[anyClass]++
	if !record.isExcluded || !record.hasServedTerm(now) {
		return
	}
	if own == roleSender {
		record.owedPassCount = max(record.owedPassCount-1, 0)
	}
	if own == record.cause.role && class == record.cause.class {
		record.cause.class = anyClass
	}
}

func (record *standing) hasLossAfter(start clock.Local) bool {
	for own := range roleCount {
		if disputes := record.histories[own].disputes; len(disputes) > 0 && disputes[len(disputes)-1].lostAt > start {
			return true
		}
	}
	return false
}

func (record *standing) exclude(now clock.Local, cause evidence) {
	record.previousTerm, record.hasTerm = record.term, true
	record.isExcluded, record.excludedAt, record.cause, record.owedPassCount = true, now, cause, probationPassCount
	record.setTerm(1)
}

// excludeWithoutTerm leaves an existing exclusion as it is.
func (record *standing) excludeWithoutTerm(owedPassCount int) {
	if !record.isExcluded {
		record.isExcluded, record.isListed, record.hasTerm = true, true, false
		record.cause, record.owedPassCount = evidence{class: anyClass}, owedPassCount
	}
}

func (record *standing) undoExclusion() {
	record.isExcluded, record.isListed, record.term = false, false, record.previousTerm
}

func (record *standing) setTerm(incidentCount int) {
	decayed := max(record.previousTerm>>(record.excludedAt.Sub(record.readmittedAt).Abs()/termHalfLife), minTerm)
	record.term = time.Duration(min(float64(decayed)*math.Pow(termFactor, float64(min(incidentCount, maxIncidentCount)-1)), float64(maxTerm)))
}

func (record *standing) hasServedTerm(now clock.Local) bool {
	return !record.hasTerm || now.Sub(record.excludedAt) >= record.term
}

// readmitIfDue settles the disputes for which the relay was excluded. Its debt remains.
func (record *standing) readmitIfDue(now clock.Local) {
	if record.reportsFault() || record.owedPassCount > 0 || record.cause.class != anyClass || !record.hasServedTerm(now) {
		return
	}
	if record.isExcluded, record.isListed = false, false; !record.hasTerm {
		return
	}
	past := &record.histories[record.cause.role]
	for _, lost := range past.disputes {
		lost.ends[record.cause.role.getOpposite()].isCleared = true
	}
	record.readmittedAt, past.disputes = now, nil
}
