package model

import (
	"fmt"
	"math"

	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
)

const (
	// maxNamedShare is the limit of the anonymity promise.
	maxNamedShare = 0.05
	// relayUplinkMbps is the slowest relay's upload. Cover may take half of it.
	relayUplinkMbps = 20
	// checkedBurstCount is the failed bursts for which the promise is made.
	checkedBurstCount = 3
	// maxCheckedChannelLength is the longest channel that a check can sample in time.
	maxCheckedChannelLength = 256
	// An estimate samples coarseRelayBudget relays, and then fineRelayBudget if its
	// interval contains the limit.
	coarseRelayBudget = 4e6
	fineRelayBudget   = 40e6
)

// promisedNetwork has the conditions for which the promise is made.
var promisedNetwork = Network{AdversaryShare: 0.2, OfflineShare: 0.1, ExcludedShare: 0.97, RevealedShare: 0.5}

// CheckAnonymity returns why parameters would break the anonymity promise in a
// network of peerCount, or nil. The defaults are backed by measurements of more than
// the model covers, so whatever is no worse than they are passes.
func CheckAnonymity(parameters roster.Parameters, peerCount int) error {
	defaults := roster.NewDefaultParameters(peerCount)
	if mbps := float64(parameters.TreesPerRound) * ComputeCellMbps(parameters); mbps > relayUplinkMbps/2 {
		return fmt.Errorf("cover traffic would take %.1f Mbit/s of a relay's %d, so cells would be late and their retries would expose senders; lower trees_per_round or narrow fanout", mbps, relayUplinkMbps)
	}
	if limit := max(maxCheckedChannelLength, defaults.MaxChannelLength); parameters.MaxChannelLength > limit {
		return fmt.Errorf("max_channel_length is %d; evidence adds up over a channel, and the model vouches for none longer than %d", parameters.MaxChannelLength, limit)
	}
	network := promisedNetwork
	network.PeerCount = peerCount
	for _, isChannel := range []bool{true, false} {
		estimate := estimateExposure(network, parameters, isChannel)
		if estimate.Share <= maxNamedShare || estimate.Share <= estimateExposure(network, defaults, isChannel).Share {
			continue
		}
		subject, remedy := fmt.Sprintf("broadcasts whose first %d bursts fail", checkedBurstCount), "lower max_burst_size"
		if isChannel {
			subject, remedy = fmt.Sprintf("channels of length %d", parameters.MaxChannelLength), "lower max_channel_length"
		}
		return fmt.Errorf("among %d members, colluders with 20%% of them would name the sender of %.1f%% of %s; the limit is %g%%. Add layers to fanout, raise batch_size or %s",
			peerCount, 100*estimate.Share, subject, 100*maxNamedShare, remedy)
	}
	return checkTiming(parameters, defaults)
}

// checkTiming covers what the exposure model assumes: that cells arrive in time, and
// that a retry does not depend on when a broadcast returns.
func checkTiming(parameters, defaults roster.Parameters) error {
	// Excluded colluders still send cells, which the other relays have to carry.
	mixedShare := 1 / (1 - promisedNetwork.AdversaryShare/(1-promisedNetwork.OfflineShare))
	fitted, fittedDefaults := fitSlots(parameters, mixedShare*float64(parameters.BatchSize), relayUplinkMbps), fitSlots(defaults, mixedShare*float64(defaults.BatchSize), relayUplinkMbps)
	// A default may be below its fitted value; other parameters get the same allowance.
	getMinimum := func(fitted, fittedDefault, defaultValue uint32) uint32 {
		return fitted - min(fitted, fittedDefault-min(fittedDefault, defaultValue))
	}
	const lateCells = "cells would be late, and every retry adds exposure"
	for _, floor := range []struct {
		name       string
		value, min uint32
		reason     string
	}{
		{"guard_ms", parameters.GuardMs, defaults.GuardMs, lateCells},
		{"slot_ms", parameters.SlotMs, getMinimum(fitted.SlotMs, fittedDefaults.SlotMs, defaults.SlotMs), lateCells},
		{"branch_slot_ms", parameters.BranchSlotMs, getMinimum(fitted.BranchSlotMs, fittedDefaults.BranchSlotMs, defaults.BranchSlotMs), lateCells},
		{"min_pool_size", parameters.MinPoolSize, defaults.MinPoolSize, "a few colluders could dominate a pool"},
		{"retry_delay_ms", parameters.RetryDelayMs, defaults.RetryDelayMs, "a retry would reveal when a broadcast returned to its sender"},
		{"accept_delay_ms", parameters.AcceptDelayMs, defaults.AcceptDelayMs, "the time of acceptance would reveal when a broadcast returned to its sender"},
	} {
		if floor.value < floor.min {
			return fmt.Errorf("%s is %d; below %d, %s", floor.name, floor.value, floor.min, floor.reason)
		}
	}
	return nil
}

// estimateExposure samples full channels, or else retried broadcasts.
func estimateExposure(network Network, parameters roster.Parameters, isChannel bool) (estimate Estimate) {
	design := Design{Network: network, Parameters: parameters, BurstFailureTarget: outbox.TargetBurstFailure}
	experiment, broadcastCount := Experiment{Behavior: BehaviorSelective, ForcedBurstCount: checkedBurstCount, Seed: 1}, 1
	if isChannel {
		experiment.ForcedBurstCount, broadcastCount = 0, int(parameters.MaxChannelLength)
	}
	attemptCount := design.computeMeanAttemptCount(true) + float64(experiment.ForcedBurstCount*design.ComputeBurstSize(true))
	for _, budget := range []float64{coarseRelayBudget, fineRelayBudget} {
		experiment.TrialCount = int(max(200, budget/(attemptCount*float64(broadcastCount*parameters.Fanout.RelayCount()))))
		if estimate = NewChannelSampler(design, experiment).AddBroadcasts(broadcastCount); math.Abs(estimate.Share-maxNamedShare) > estimate.Margin {
			break
		}
	}
	return estimate
}
