package operator

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"treecast/internal/format/roster"
	"treecast/internal/lab/model"
)

// designMemberCount is the largest network for which the promises are measured.
const designMemberCount = 50_000

// maxFaultBound is the largest fault_bound that holds: acceptance is rare below 60% of reachable relays.
// Rosters of earlier releases may have more.
const maxFaultBound = 0.4

// defaultValue makes a parameter follow the defaults again.
const defaultValue = "default"

// retiredNames are parameters that an earlier release may have set.
var retiredNames = []string{"accept_delay_ms", "merge_window", "window_skip_percent"}

// Override is a parameter with its value, a number or a list of numbers.
type Override struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// ParseOverride reads NAME=VALUE.
func ParseOverride(text string) (Override, error) {
	name, value, hasValue := strings.Cut(strings.ToLower(text), "=")
	override := Override{strings.ReplaceAll(strings.TrimSpace(name), "-", "_"), strings.Trim(value, " []")}
	known := formatParameters(roster.NewDefaultParameters(0))
	switch {
	case !utf8.ValidString(text):
		return override, newEncodingError("argument", text)
	case !hasValue:
		return override, fmt.Errorf("%q is not NAME=VALUE", text)
	case override.Value == defaultValue && slices.Contains(retiredNames, override.Name):
		return override, nil
	case !slices.ContainsFunc(known, override.hasSameName):
		return override, fmt.Errorf("no parameter is named %q; \"treecast operator parameters\" shows them all", name)
	case override.Value == defaultValue:
		return override, nil
	}
	return override, override.apply(&roster.Parameters{})
}

func (override Override) hasSameName(other Override) bool { return override.Name == other.Name }

func (override Override) apply(parameters *roster.Parameters) error {
	format, expected := "%s = %s", "a number in the parameter's range, with a point before any decimals"
	if override.Name == "fanout" {
		format, expected = "%s = [%s]", "a list such as 3,1,1,2"
	}
	isNumeric := strings.Trim(override.Value, "0123456789., ") == ""
	if document := fmt.Appendf(nil, format, override.Name, override.Value); !isNumeric ||
		toml.NewDecoder(bytes.NewReader(document)).DisallowUnknownFields().Decode(parameters) != nil {
		if slices.Contains(retiredNames, override.Name) {
			return fmt.Errorf("%[1]s no longer exists; reset it with %[1]s=%[2]s", override.Name, defaultValue)
		}
		return fmt.Errorf("%s is %q; expected %s, or %q", override.Name, override.Value, expected, defaultValue)
	}
	return nil
}

// formatParameters returns every parameter, in the order of the roster.
func formatParameters(parameters roster.Parameters) (values []Override) {
	document, _ := toml.Marshal(parameters) // Numbers always encode.
	for line := range strings.Lines(strings.NewReplacer(" ", "", "[", "", "]", "").Replace(string(document))) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		values = append(values, Override{name, value})
	}
	return values
}

// resolveParameters returns the defaults for memberCount with the overrides applied.
func (network Network) resolveParameters(memberCount, relayCount int) (roster.Parameters, error) {
	parameters, err := roster.NewParameters(memberCount, relayCount, func(parameters *roster.Parameters) error {
		for _, override := range network.Overrides {
			if err := override.apply(parameters); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return parameters, err
	}
	// The defaults differ between sizes and releases, so those that depend on an override follow it.
	if !network.hasOverride("slot_ms") {
		parameters.SlotMs = max(parameters.SlotMs, parameters.GuardMs+1)
	}
	if err := parameters.Validate(); err != nil {
		return parameters, err
	}
	parameters.FaultBound = min(parameters.FaultBound, maxFaultBound)
	network.extendSlots(&parameters, memberCount)
	// An override stays when revocations shrink the network.
	limit := getChannelLengthLimit(parameters, memberCount, relayCount)
	parameters.MaxChannelLength = min(parameters.MaxChannelLength, limit)
	if memberCount >= roster.MinAnonymousMemberCount && !network.hasOverride("max_burst_size") {
		parameters.MaxBurstSize = min(parameters.MaxBurstSize, parameters.ComputeBurstLimit(memberCount, relayCount))
	}
	return parameters, nil
}

func (network Network) hasOverride(name string) bool {
	return slices.ContainsFunc(network.Overrides, Override{Name: name}.hasSameName)
}

// extendSlots makes the slots that are not overridden long enough for an overridden fanout or
// batch_size, which may date from a release whose default slots were longer.
func (network Network) extendSlots(parameters *roster.Parameters, memberCount int) {
	slotMs, branchSlotMs := model.ComputeMinSlots(*parameters, memberCount)
	if !network.hasOverride("slot_ms") {
		parameters.SlotMs = max(parameters.SlotMs, slotMs)
	}
	if !network.hasOverride("branch_slot_ms") {
		parameters.BranchSlotMs = max(parameters.BranchSlotMs, branchSlotMs)
	}
}

// smallNetworkChannelLimit applies to a network that is too small for the promise. It is close to
// the limit of the smallest one that has it, so that growth shortens few channels.
const smallNetworkChannelLimit = 9

// getChannelLengthLimit returns the largest max_channel_length for memberCount.
func getChannelLengthLimit(parameters roster.Parameters, memberCount, relayCount int) uint32 {
	if memberCount < roster.MinAnonymousMemberCount {
		return smallNetworkChannelLimit
	}
	return parameters.ComputeChannelLimit(memberCount, relayCount)
}

// checkAnonymity judges the overrides for every size that the network may reach,
// because they stay while it grows.
func (network Network) checkAnonymity() error {
	if len(network.Overrides) == 1 && network.hasOverride("not_anonymous") { // It leaves the default protocol, and the model takes seconds.
		return nil
	}
	for _, memberCount := range []int{max(network.MemberCount, designMemberCount), roster.MinAnonymousMemberCount} {
		parameters, err := network.resolveParameters(memberCount, memberCount)
		if err != nil {
			return fmt.Errorf("with the defaults for %d members, %w", memberCount, err)
		}
		if err := model.CheckAnonymity(parameters, memberCount); err != nil {
			return fmt.Errorf("these parameters would break the anonymity promise: %w", err)
		}
	}
	return nil
}

// checkPresentSize judges the overrides with the defaults for memberCount. Those of a small network
// have wider trees and larger batches than the ones that checkAnonymity uses.
func (network Network) checkPresentSize(memberCount int) error {
	parameters, err := network.resolveParameters(memberCount, memberCount)
	if err != nil || memberCount >= roster.MinAnonymousMemberCount {
		return err
	}
	if err := model.CheckLoad(parameters, roster.MinAnonymousMemberCount-1); err != nil {
		return fmt.Errorf("with the defaults below %d members, %w", roster.MinAnonymousMemberCount, err)
	}
	return nil
}

// SetParameters applies all changes, or none if the result is invalid, cannot be
// applied by running nodes, or would break the anonymity promise.
func (operator *Operator) SetParameters(changes []Override) error {
	return operator.update(func(registry *registry) error {
		members, err := registry.listMembers()
		if err != nil {
			return err
		}
		published, err := operator.findNewestRoster()
		if err != nil {
			return err
		}
		activeCount, relayCount := countMembers(members)
		effective := registry.listEffectiveOverrides(activeCount, relayCount)
		for _, change := range changes {
			effective = replaceOverride(effective, change)
			registry.Overrides = replaceOverride(registry.Overrides, change)
			if registry.IsRestored || registry.lacksRoster(published) {
				registry.NewlySetNames = append(registry.NewlySetNames, change.Name)
			}
		}
		parameters, err := registry.resolveParameters(activeCount, relayCount)
		if err != nil {
			return err
		}
		if err := checkNotLowered(effective, parameters); err != nil {
			return err
		}
		if published != nil {
			err = roster.CheckParameterChange(published.Parameters, parameters)
		}
		if err != nil {
			return err
		}
		registry.CheckedOverrides = registry.digestOverrides()
		if slices.ContainsFunc(changes, Override{Name: "round_ms"}.hasSameName) {
			err = checkActivationDelay(chooseActivationDelay(registry.ActivationDelay, 0), parameters)
		}
		return cmp.Or(registry.checkAnonymity(), registry.checkPresentSize(activeCount), err)
	})
}

// listEffectiveOverrides omits those that the network's size has lowered, because they must not block another change.
func (network Network) listEffectiveOverrides(memberCount, relayCount int) []Override {
	resolved, err := network.resolveParameters(memberCount, relayCount)
	return slices.DeleteFunc(slices.Clone(network.Overrides), func(override Override) bool {
		return err != nil || checkNotLowered([]Override{override}, resolved) != nil
	})
}

// checkNotLowered refuses an override that resolveParameters has lowered.
func checkNotLowered(overrides []Override, resolved roster.Parameters) error {
	var requested roster.Parameters
	for _, override := range overrides {
		_ = override.apply(&requested) // resolveParameters has reported an error.
	}
	if requested.MaxChannelLength > resolved.MaxChannelLength {
		return fmt.Errorf("max_channel_length is %d; above %d it would break the anonymity promise at this network's size, because each tip of a channel adds evidence against its sender",
			requested.MaxChannelLength, resolved.MaxChannelLength)
	}
	if limit := uint64(resolved.MessageLifetimeHours) * 3600; uint64(requested.HistoryS) > limit {
		return fmt.Errorf("history_s is %d; expected at most %d, because message_lifetime_hours is %d",
			requested.HistoryS, limit, resolved.MessageLifetimeHours)
	}
	if requested.FaultBound > maxFaultBound {
		return fmt.Errorf("fault_bound is %v; expected at most %v, because tips are rarely accepted while more relays are unreachable",
			requested.FaultBound, maxFaultBound)
	}
	return nil
}

// ListParameters returns the parameters of the next roster, and which are overrides.
func (operator *Operator) ListParameters() (all, overrides []Override, err error) {
	newest, err := operator.findNewestRoster()
	if err != nil {
		return nil, nil, err
	}
	var network Network
	var members []roster.Member
	if err := operator.view(func(registry *registry) (err error) {
		network = registry.Network
		members, err = registry.listMembers()
		return err
	}); err != nil {
		return nil, nil, err
	}
	activeCount, relayCount := countMembers(members)
	overrides, _ = operator.verdicts.selectOverrides(network, activeCount)
	parameters, err := operator.chooseParameters(network, activeCount, relayCount, newest)
	return formatParameters(parameters), overrides, err
}
