package model

import (
	"math"

	"treecast/internal/format/roster"
)

const (
	// A ChannelModel divides its trial count by these. Trials of a DropModel vary far less than traces.
	traceTrialDivisor = 5
	dropTrialDivisor  = 100
)

// ChannelModel adds up the evidence against the sender of a slow channel on a timer: drops,
// chains and uptime by exact likelihoods, and traces by sampling.
type ChannelModel struct {
	drops DropModel
	// adaptiveDrops is nil without a merge.
	adaptiveDrops *DropModel
	// traced holds the share that traces alone name, by the channel's length.
	traced     [roster.MaxAnonymousChannelLength + 1]Estimate
	trialCount int
	seed       uint64
}

// NewChannelModel samples the traces of design, in as many attempts as drops can force.
func NewChannelModel(design Design, trialCount int, seed uint64) *ChannelModel {
	channels := &ChannelModel{drops: NewDropModel(design), trialCount: trialCount, seed: seed}
	if design.Parameters.MergeLayer != 0 {
		channels.adaptiveDrops = new(newAdaptiveModel(design))
	}
	sampler := NewChannelSampler(design, Experiment{BehaviorRelay, 0, true, trialCount / traceTrialDivisor, seed})
	countAttempts := func(length int) int {
		return int(math.Round(float64(length) * channels.drops.ComputeMeanAttemptCount()))
	}
	for length := 1; length < len(channels.traced); length++ {
		channels.traced[length] = sampler.AddBroadcasts(countAttempts(length) - countAttempts(length-1))
	}
	return channels
}

// EstimateNamedShare returns how often either kind of evidence names the sender of a channel of
// length, under the stronger dropping policy.
func (channels *ChannelModel) EstimateNamedShare(length int) Estimate {
	trialCount := channels.trialCount / dropTrialDivisor
	dropped := channels.drops.SampleNamedShare(length, true, trialCount, channels.seed)
	if channels.adaptiveDrops != nil {
		if adaptive := channels.adaptiveDrops.SampleNamedShare(length, true, trialCount, channels.seed); adaptive.Share > dropped.Share {
			dropped = adaptive
		}
	}
	return combineEstimates(dropped, channels.traced[length])
}

// ComputeLeak returns the counterpart of roster.Parameters.ComputeLeak.
func (channels *ChannelModel) ComputeLeak() roster.Leak {
	network := channels.drops.network
	return roster.Leak{
		DropBits:     channels.drops.ComputeDropBits(),
		ThinningBits: channels.drops.ComputeThinningBits(),
		UptimeBits:   math.Log2((1 - network.AdversaryShare) / network.getHonestShare()),
		TraceShare:   channels.traced[roster.MaxAnonymousChannelLength].Share / roster.MaxAnonymousChannelLength,
	}
}
