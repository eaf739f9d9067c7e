package record

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"treecast/internal/host/tomlfile"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
)

// OutsideFault is a fault that was injected into whole hosts by other means than
// the scenario, as observed.
type OutsideFault struct {
	Kind  OutsideKind      `toml:"kind"`
	Hosts []int            `toml:"hosts"`
	At    scenario.Seconds `toml:"at_s"`
	// Duration is 0 for a fault that was never undone.
	Duration scenario.Seconds `toml:"duration_s"`
}

// OutsideKind is the kind of an OutsideFault.
type OutsideKind string

// The kinds of OutsideFault.
const (
	// OutsidePowerLoss explains why a host's record stops. The record itself shows
	// how long the nodes were down.
	OutsidePowerLoss OutsideKind = "power_loss"
	// OutsidePartition lists the hosts that were cut off from the majority.
	OutsidePartition OutsideKind = "partition"
	OutsideFullDisk  OutsideKind = "full_disk"
)

// powerLossTolerance is how far the end of a file may be from the time of its power loss.
const powerLossTolerance = 10 * time.Second

var absenceByOutsideKind = map[OutsideKind]checker.Absence{
	OutsidePowerLoss: 0, OutsidePartition: checker.AbsenceCutOff, OutsideFullDisk: checker.AbsenceDiskFull,
}

// ParseOutsideFaults reads a TOML document of [[fault]] tables.
func ParseOutsideFaults(document []byte) ([]OutsideFault, error) {
	var decoded struct {
		Faults []OutsideFault `toml:"fault"`
	}
	if err := tomlfile.Decode(document, &decoded); err != nil {
		return nil, err
	}
	for index, fault := range decoded.Faults {
		_, isKnown := absenceByOutsideKind[fault.Kind]
		isTime := func(value scenario.Seconds) bool { return value >= 0 && float64(value) <= maxTime.Seconds() }
		switch {
		case !isKnown:
			return nil, fmt.Errorf("fault[%d].kind is %q; expected one of %q", index+1, fault.Kind, slices.Sorted(maps.Keys(absenceByOutsideKind)))
		case len(fault.Hosts) == 0 || slices.Min(fault.Hosts) < 0:
			return nil, fmt.Errorf("fault[%d].hosts is %v; expected host indexes from 0", index+1, fault.Hosts)
		case !isTime(fault.At) || !isTime(fault.Duration):
			return nil, fmt.Errorf("fault[%d] has at_s %v and duration_s %v; expected 0 to %.0f", index+1, fault.At, fault.Duration, maxTime.Seconds())
		}
	}
	return decoded.Faults, nil
}

// listOutsideChanges returns the absences of one host's peers in time order. Faults of one kind
// that overlap are one absence.
func listOutsideChanges(faults []OutsideFault, hostIndex int) []Event {
	faults = slices.DeleteFunc(slices.Clone(faults), func(fault OutsideFault) bool { return !slices.Contains(fault.Hosts, hostIndex) })
	var changes []Event
	for _, fault := range faults {
		absence, end := absenceByOutsideKind[fault.Kind], fault.getEnd()
		changes = append(changes, Event{Kind: KindBeginAbsence, At: fault.At.Duration(), Absence: absence})
		isContinued := slices.ContainsFunc(faults, func(other OutsideFault) bool {
			return other.Kind == fault.Kind && other.At.Duration() <= end && end < other.getEnd()
		})
		if fault.Duration > 0 && !isContinued {
			changes = append(changes, Event{Kind: KindEndAbsence, At: end, Absence: absence})
		}
	}
	slices.SortStableFunc(changes, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return changes
}

func (fault OutsideFault) getEnd() time.Duration {
	if fault.Duration == 0 {
		return math.MaxInt64
	}
	return (fault.At + fault.Duration).Duration()
}

func hasPowerLoss(faults []OutsideFault, hostIndex int, at time.Duration) bool {
	return slices.ContainsFunc(faults, func(fault OutsideFault) bool {
		return fault.Kind == OutsidePowerLoss && slices.Contains(fault.Hosts, hostIndex) && (fault.At.Duration()-at).Abs() <= powerLossTolerance
	})
}
