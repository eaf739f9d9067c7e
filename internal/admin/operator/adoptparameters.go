package operator

import (
	"reflect"
	"slices"

	"treecast/internal/format/roster"
)

// A recovery publishes a roster before the operator can repeat a change, and the effects of some parameters
// are permanent: a shorter history moves the floor, and a shorter max_channel_length ends channels.

// mergeParameters changes the overrides so that the next roster keeps the parameters of newest, and returns those that
// have changed. A thief may have chosen those of a roster that is not adopted, so only its longer history is kept.
func (network *Network) mergeParameters(newest *roster.Roster, isAdopted bool) (changed []Override) {
	resolve := func(overrides []Override) (roster.Parameters, error) {
		return Network{Overrides: overrides}.resolveParameters(newest.ActiveCount(), newest.RelayCount())
	}
	own, _ := resolve(network.Overrides)
	merged := formatParameters(newest.Parameters)
	expected, err := resolve(merged)
	if !isAdopted || err != nil {
		merged = keepLongerHistory(network.Overrides, own, newest.Parameters)
	} else {
		merged = reduceOverrides(merged, network.Overrides, func(overrides []Override) bool {
			parameters, err := resolve(overrides)
			return err == nil && reflect.DeepEqual(parameters, expected)
		})
	}
	for _, parameter := range formatParameters(newest.Parameters) {
		override := findOverride(merged, parameter.Name)
		if override != findOverride(network.Overrides, parameter.Name) && !slices.Contains(network.NewlySetNames, parameter.Name) {
			changed = append(changed, override)
			network.Overrides = replaceOverride(network.Overrides, override)
		}
	}
	return changed
}

// listDroppedValues returns the parameters of forked that the overrides do not give at its size.
func (network Network) listDroppedValues(forked *roster.Roster) []Override {
	own, _ := network.resolveParameters(forked.ActiveCount(), forked.RelayCount())
	kept := formatParameters(own)
	return slices.DeleteFunc(formatParameters(forked.Parameters), func(value Override) bool { return slices.Contains(kept, value) })
}

func keepLongerHistory(overrides []Override, own, published roster.Parameters) []Override {
	values := formatParameters(published)
	if published.HistoryS > own.HistoryS {
		overrides = replaceOverride(overrides, findOverride(values, "history_s"))
	}
	if published.ArchiveS > own.ArchiveS {
		overrides = replaceOverride(overrides, findOverride(values, "archive_s"))
	}
	if published.ArchiveMiB > own.ArchiveMiB {
		overrides = replaceOverride(overrides, findOverride(values, "archive_mib"))
	}
	if published.HistoryMiB > own.HistoryMiB {
		overrides = replaceOverride(overrides, findOverride(values, "history_mib"))
	}
	return overrides
}

// reduceOverrides replaces each of all by its value in preferred, or else by the default, as far as isEquivalent holds.
func reduceOverrides(all, preferred []Override, isEquivalent func([]Override) bool) []Override {
	if isEquivalent(preferred) {
		return preferred
	}
	reduced := all
	for _, override := range all {
		for _, replacement := range []Override{findOverride(preferred, override.Name), {override.Name, defaultValue}} {
			if candidate := replaceOverride(reduced, replacement); isEquivalent(candidate) {
				reduced = candidate
				break
			}
		}
	}
	return reduced
}

// findOverride returns one with defaultValue if overrides lacks name.
func findOverride(overrides []Override, name string) Override {
	if index := slices.IndexFunc(overrides, Override{Name: name}.hasSameName); index >= 0 {
		return overrides[index]
	}
	return Override{name, defaultValue}
}

// replaceOverride returns a copy of overrides with change applied.
func replaceOverride(overrides []Override, change Override) []Override {
	if overrides = slices.DeleteFunc(slices.Clone(overrides), change.hasSameName); change.Value != defaultValue {
		overrides = append(overrides, change)
	}
	return overrides
}
