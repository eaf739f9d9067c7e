package model

import (
	"math"
	"math/rand/v2"
)

// Behavior is the adversary's choice between relaying and dropping.
type Behavior string

// The behaviors, in order of increasing exposure.
const (
	// BehaviorDrop drops every cell. A first-layer relay then sees a sender but
	// never the message, so the adversary can only guess.
	BehaviorDrop Behavior = "drop"
	// BehaviorRelay relays and logs every cell.
	BehaviorRelay Behavior = "relay"
	// BehaviorRaise drops until the burst size has risen, and then relays.
	BehaviorRaise Behavior = "raise"
	// BehaviorSelective bounds every adversary that drops only the cells that it
	// cannot trace: it learns as much as BehaviorRelay from each attempt, and
	// causes as many attempts as BehaviorDrop.
	BehaviorSelective Behavior = "selective"
)

// ListBehaviors returns every Behavior.
func ListBehaviors() []Behavior {
	return []Behavior{BehaviorDrop, BehaviorRelay, BehaviorRaise, BehaviorSelective}
}

// Estimate is a Monte Carlo estimate of a share.
type Estimate struct {
	Share float64 `json:"share"`
	// Margin is the half-width of the 95% confidence interval.
	Margin float64 `json:"margin"`
}

// combineEstimates returns the probability of at least one of two independent events.
func combineEstimates(first, second Estimate) Estimate {
	return Estimate{1 - (1-first.Share)*(1-second.Share), math.Hypot(first.Margin, second.Margin)}
}

// Experiment describes a Monte Carlo run of the exposure model.
type Experiment struct {
	Behavior Behavior
	// ForcedBurstCount is the number of initial bursts of every broadcast that are
	// retried whatever their outcome. They yield evidence like any other.
	ForcedBurstCount int
	// IsChannel makes each attempt a window, if the parameters have a merge.
	IsChannel bool
	// TrialCount is the number of independent senders.
	TrialCount int
	Seed       uint64
}

// maxBurstCount ends the retries of a broadcast that almost never succeeds.
const maxBurstCount = 100

// ChannelSampler follows the channels of many senders as they grow.
type ChannelSampler struct {
	experiment Experiment
	burstSize  int
	tracer     *tracer
	estimator  *estimator
	channels   []evidence
}

// NewChannelSampler returns a sampler whose channels are empty. Equal arguments
// give equal estimates.
func NewChannelSampler(design Design, experiment Experiment) *ChannelSampler {
	sampler := &ChannelSampler{
		experiment: experiment,
		burstSize:  design.ComputeBurstSize(experiment.Behavior != BehaviorRelay),
		tracer:     newTracer(design, rand.New(rand.NewPCG(experiment.Seed, 0))),
		estimator:  newEstimator(design),
		channels:   make([]evidence, experiment.TrialCount),
	}
	if parameters := design.Parameters; experiment.IsChannel && parameters.MergeLayer != 0 {
		sampler.burstSize = 1
		sampler.tracer.mergeLayer = int(parameters.MergeLayer)
		sampler.tracer.minCopyCount = parameters.GetMinCopyCount()
		sampler.tracer.maxCopyCount = parameters.GetMaxCopyCount()
	}
	return sampler
}

// AddBroadcasts extends every channel by broadcastCount broadcasts, and returns
// the share of channels whose sender the adversary then names.
func (sampler *ChannelSampler) AddBroadcasts(broadcastCount int) Estimate {
	if sampler.experiment.Behavior == BehaviorDrop {
		return Estimate{Share: sampler.estimator.computeNamedProbability(&evidence{})}
	}
	var shares mean
	for index := range sampler.channels {
		for range broadcastCount {
			sampler.sampleBroadcast(&sampler.channels[index])
		}
		shares.add(sampler.estimator.computeNamedProbability(&sampler.channels[index]))
	}
	return shares.getEstimate()
}

// sampleBroadcast sends whole bursts until one of them is released.
func (sampler *ChannelSampler) sampleBroadcast(evidence *evidence) {
	for burstIndex := range maxBurstCount {
		isReleased := false
		for range sampler.burstSize {
			outcome := sampler.tracer.sampleAttempt(evidence)
			isReleased = isReleased || outcome.releasedIfDropping ||
				outcome.releasedIfRelaying && sampler.experiment.Behavior != BehaviorSelective
		}
		if isReleased && burstIndex >= sampler.experiment.ForcedBurstCount {
			return
		}
	}
}
