package model

import (
	"cmp"
	"fmt"

	"treecast/internal/format/roster"
)

// relayUplinkMbps is the slowest relay's upload. Cover may take half of it.
const relayUplinkMbps = 20

func newPromisedDesign(parameters roster.Parameters, peerCount int) Design {
	return Design{NewPromisedNetwork(peerCount), parameters}
}

// CheckAnonymity returns why parameters would break the anonymity promise in a network of peerCount, or nil.
func CheckAnonymity(parameters roster.Parameters, peerCount int) error {
	if err := parameters.Validate(); err != nil {
		return err
	}
	if err := checkCover(parameters, peerCount); err != nil {
		return err
	}
	if parameters.RenewableMessages == 0 && peerCount >= roster.MinAnonymousMemberCount {
		return fmt.Errorf("renewable_messages is 0; among %d members, a broadcast that waits through an outage would name its sender", peerCount)
	}
	if limit := parameters.ComputeChannelLimit(peerCount, peerCount); parameters.MaxChannelLength > limit {
		return fmt.Errorf("max_channel_length is %d; among %d members, the leak budget permits %d with these parameters",
			parameters.MaxChannelLength, peerCount, limit)
	}
	design := newPromisedDesign(parameters, peerCount)
	if share := design.estimateRetriedShare(design.findLimit(roster.MaxNamedShare).Exposure, roster.PromisedBurstCount); share > roster.MaxNamedShare {
		return fmt.Errorf("among %d members, colluders with 20%% of them would name the sender of %.1f%% of broadcasts whose first %d bursts fail; "+
			"the limit is %g%%. Add layers to fanout, raise batch_size or lower max_burst_size",
			peerCount, 100*share, roster.PromisedBurstCount-1, 100*roster.MaxNamedShare)
	}
	return checkTiming(parameters, peerCount)
}

// CheckLoad returns why the slowest relay could not carry the cover and the batches of valid
// parameters in a network of peerCount, or nil.
func CheckLoad(parameters roster.Parameters, peerCount int) error {
	return cmp.Or(checkCover(parameters, peerCount), checkSlots(parameters, peerCount))
}

func checkCover(parameters roster.Parameters, peerCount int) error {
	if mbps := newPromisedDesign(parameters, peerCount).ComputeCellMbps(); mbps > relayUplinkMbps/2 {
		return fmt.Errorf("cover traffic would take %.1f Mbit/s of a relay's %d, so cells would be late and their "+
			"retries would expose senders; lower trees_per_round, raise round_ms or narrow fanout", mbps, relayUplinkMbps)
	}
	return nil
}

// ComputeMinSlots returns the least slot_ms and branch_slot_ms in which the slowest relay forwards
// a batch of parameters. If a default is below its fitted value, others get the same allowance.
func ComputeMinSlots(parameters roster.Parameters, peerCount int) (slotMs, branchSlotMs uint32) {
	return computeMinSlots(parameters, roster.NewDefaultParameters(peerCount), NewPromisedNetwork(peerCount).getCrowding(), relayUplinkMbps)
}

func computeMinSlots(parameters, defaults roster.Parameters, crowding, uplinkMbps float64) (slotMs, branchSlotMs uint32) {
	getMinimum := func(fitted, fittedDefault, defaultValue uint32) uint32 {
		return fitted - min(fitted, fittedDefault-min(fittedDefault, defaultValue))
	}
	fitted := fitSlots(parameters, crowding*float64(parameters.BatchSize), uplinkMbps)
	fittedDefaults := fitSlots(defaults, NewPromisedNetwork(0).getCrowding()*float64(defaults.BatchSize), relayUplinkMbps)
	return max(getMinimum(fitted.SlotMs, fittedDefaults.SlotMs, defaults.SlotMs), parameters.GuardMs+minSendMs),
		getMinimum(fitted.BranchSlotMs, fittedDefaults.BranchSlotMs, defaults.BranchSlotMs)
}

// checkTiming covers what the exposure model assumes: that cells arrive in time, and
// that a retry does not depend on when a broadcast returns.
func checkTiming(parameters roster.Parameters, peerCount int) error {
	defaults := roster.NewDefaultParameters(peerCount)
	return cmp.Or(checkFloors([]floor{{"guard_ms", parameters.GuardMs, defaults.GuardMs, lateCells}}), checkSlots(parameters, peerCount), checkFloors([]floor{
		{"min_pool_size", parameters.MinPoolSize, defaults.MinPoolSize, "a few colluders could dominate a pool"},
		{"retry_delay_ms", parameters.RetryDelayMs, defaults.RetryDelayMs, "a retry would reveal when a broadcast returned to its sender"},
	}))
}

func checkSlots(parameters roster.Parameters, peerCount int) error {
	minSlotMs, minBranchSlotMs := ComputeMinSlots(parameters, peerCount)
	return checkFloors([]floor{
		{"slot_ms", parameters.SlotMs, minSlotMs, lateCells},
		{"branch_slot_ms", parameters.BranchSlotMs, minBranchSlotMs, lateCells},
	})
}

const lateCells = "cells would be late, and every retry adds exposure"

// floor is a parameter with its least permitted value.
type floor struct {
	name       string
	value, min uint32
	reason     string
}

func checkFloors(floors []floor) error {
	for _, floor := range floors {
		if floor.value < floor.min {
			return fmt.Errorf("%s is %d; below %d, %s", floor.name, floor.value, floor.min, floor.reason)
		}
	}
	return nil
}
