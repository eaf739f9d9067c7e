package model

import (
	"math"
	"slices"

	"treecast/internal/format/roster"
)

const (
	// A ChannelModel divides its trial count by these. Trials of a DropModel vary far less than traces.
	traceTrialDivisor = 5
	dropTrialDivisor  = 100
)

// ChannelModel adds up the evidence against the sender of a channel on a timer: drops,
// chains and uptime by exact likelihoods, and traces by sampling.
type ChannelModel struct {
	design  Design
	attacks []DropModel
	// traced holds the share that traces alone name, by the number of attempts sent. sampler extends it on demand.
	traced     []Estimate
	sampler    *ChannelSampler
	trialCount int
	seed       uint64
}

// NewChannelModel returns the model of design. It is not safe for concurrent use.
func NewChannelModel(design Design, trialCount int, seed uint64) *ChannelModel {
	sampler := NewChannelSampler(design, Experiment{BehaviorRelay, 0, true, trialCount / traceTrialDivisor, seed})
	return &ChannelModel{design, listDropModels(design), []Estimate{{}}, sampler, trialCount, seed}
}

// estimateTraces covers a channel of length, with as many attempts as attack forces.
func (channels *ChannelModel) estimateTraces(attack DropModel, length int) Estimate {
	attemptCount := int(math.Round(float64(length) * attack.ComputeMeanAttemptCount() * channels.design.Parameters.GetSentShare()))
	for len(channels.traced) <= attemptCount {
		channels.traced = append(channels.traced, channels.sampler.AddBroadcasts(1))
	}
	return channels.traced[attemptCount]
}

// EstimateNamedShare returns how often either kind of evidence names the sender of a channel of length, under
// the strongest dropping policy, if uptime leaves onlineShare of the honest peers as suspects.
func (channels *ChannelModel) EstimateNamedShare(length int, onlineShare float64) (highest Estimate) {
	for _, attack := range channels.attacks {
		dropped := attack.SampleNamedShare(length, onlineShare, channels.trialCount/dropTrialDivisor, channels.seed)
		if named := combineEstimates(dropped, channels.estimateTraces(attack, length)); named.Share > highest.Share {
			highest = named
		}
	}
	return highest
}

// EstimateSlowShare is EstimateNamedShare for a channel so slow that other peers are offline for each broadcast.
func (channels *ChannelModel) EstimateSlowShare(length int) Estimate {
	return channels.EstimateNamedShare(length, math.Pow(channels.design.Network.getOnlineShare(), float64(length)))
}

// ComputeLeak returns the counterpart of roster.Parameters.ComputeLeak.
func (channels *ChannelModel) ComputeLeak() roster.Leak {
	drops := slices.MaxFunc(channels.attacks, compareBits)
	return roster.Leak{
		DropBits:     drops.ComputeDropBits(),
		ThinningBits: drops.ComputeThinningBits(),
		TraceShare:   channels.estimateTraces(drops, RankingChannelLength).Share / RankingChannelLength,
	}
}
