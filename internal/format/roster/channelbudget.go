package roster

import "math"

// SlowUptimeBits is what one broadcast reveals if other members are offline for each broadcast.
var SlowUptimeBits = -math.Log2(OnlineHonestShare)

// ChannelBudget expresses the leak budget in one unit, so that a channel needs a single account. A bit
// halves the suspects. Evidence that only shifts their scores costs as many bits as would name equally many senders.
type ChannelBudget struct {
	// MaxLength is the most broadcasts of a channel, whatever they cost.
	MaxLength uint32
	// Bits is what a channel may spend. It is infinite unless the roster IsLarge.
	Bits float64
	// PromisedCost applies while only the offline tenth is left out.
	PromisedCost Cost

	parameters Parameters
	relayShare float64
	// evidenceCost is the bits for each bit of a Leak, and traceCost those for its whole TraceShare.
	evidenceCost, traceCost float64
	// hasFlatCost: PromisedCost applies over any pools.
	hasFlatCost bool
}

// Cost is what a broadcast spends apart from uptime.
type Cost struct {
	// FirstBits pays for the broadcast with one attempt, and RetryBits for each further attempt.
	FirstBits, RetryBits float64
	// MeanBits includes the retries that the best dropping policy forces.
	MeanBits float64
}

// tangentShare makes uptime a little more expensive. Without it, package model names nearly 5% at a pace between a conversation and a slow channel.
const tangentShare = 0.93

// NewChannelBudget returns the budget among memberCount members, of which relayShare relay.
func (parameters Parameters) NewChannelBudget(memberCount int, relayShare float64) ChannelBudget {
	created := ChannelBudget{MaxLength: parameters.MaxChannelLength, parameters: parameters, relayShare: relayShare}
	leak, conversationBits := parameters.ComputeLeak(relayShare), -math.Log2(ConversationShare)
	length := leak.findLength(memberCount, ConversationShare)
	// The length is convex in the bits of uptime, so its tangent at a conversation is a lower bound. If traces dominate,
	// it is concave, and the bound is the chord to the point at which a blind guess reaches MaxNamedShare.
	tangentBits := conversationBits + tangentShare*length/(length-leak.findLength(memberCount, ConversationShare/2))
	created.Bits = min(tangentBits, math.Log2(honestShare*float64(memberCount)*MaxNamedShare))
	created.traceCost = (created.Bits - conversationBits) / MaxNamedShare
	evidenceBits := (created.Bits-conversationBits)/length - created.traceCost*leak.TraceShare
	created.evidenceCost = max(evidenceBits, 0) / (leak.DropBits + leak.ThinningBits)
	created.PromisedCost = created.computeCost(newBudget(parameters, relayShare))
	switch limit := uint32(max(length, 1)); {
	case created.MaxLength <= limit:
	case parameters.MergeLayer != 0 && parameters.GetMinCopyCount() != int(parameters.MinCopyCount):
		created.MaxLength = limit // max_channel_length may have been computed for more copies than b permits.
	default:
		// The operator refuses such a length. Experiments sign it, to measure channels beyond the promise.
		created.PromisedCost, created.hasFlatCost = Cost{FirstBits: created.PromisedCost.MeanBits, MeanBits: created.PromisedCost.MeanBits}, true
		created.Bits = float64(created.MaxLength+1) * created.GetSlowBits()
	}
	return created
}

// maxEligibleShare keeps the closed form from being extrapolated to far fewer colluders than it is fitted for.
const maxEligibleShare = 0.92

// GetCost returns the Cost over pools of which senders sample eligibleShare. It takes every relay that is left out to be honest.
func (channels *ChannelBudget) GetCost(eligibleShare float64) Cost {
	if channels.hasFlatCost {
		return channels.PromisedCost
	}
	return channels.computeCost(budget{channels.parameters, min(ColluderShare/(channels.relayShare*min(eligibleShare, maxEligibleShare)), 1)})
}

func (channels *ChannelBudget) computeCost(tree budget) Cost {
	leak, attemptCount := tree.computeLeak(), float64(forcedAttemptCount)
	if tree.MergeLayer == 0 {
		attemptCount = max(treesPerBroadcast/float64(tree.Fanout[0]), 1)
	}
	dropBits := channels.evidenceCost * leak.DropBits
	attemptBits := channels.evidenceCost*leak.ThinningBits + channels.traceCost*leak.TraceShare
	return Cost{dropBits + attemptBits/attemptCount, attemptBits / attemptCount, dropBits + attemptBits}
}

// GetSlowBits returns the charge for a broadcast whose attempts and uptime nobody has measured.
func (channels *ChannelBudget) GetSlowBits() float64 {
	return channels.PromisedCost.MeanBits + SlowUptimeBits
}

// GetSlowLength returns how many such broadcasts the budget pays for, and at least 1.
func (channels *ChannelBudget) GetSlowLength() uint32 {
	return uint32(min(max(channels.Bits/channels.GetSlowBits(), 1), float64(channels.MaxLength)))
}

// GetReplyReserve returns the answers and amendments for which a channel pays as soon as one of its tips has a secret. They
// can be sent from any desk, and no desk can count both them and the channel's broadcasts, so each side has a fixed part.
func (channels *ChannelBudget) GetReplyReserve() int { return int(channels.GetSlowLength()) / 2 }

// GetChannelBudget returns the budget of each anonymous channel. The caller must not modify it.
func (roster *Roster) GetChannelBudget() *ChannelBudget { return &roster.channelBudget }

// GetChannelLimit returns the most broadcasts that this node sends in one anonymous channel.
func (roster *Roster) GetChannelLimit() uint32 { return roster.channelBudget.MaxLength }

func (roster *Roster) deriveChannelBudget() {
	roster.channelBudget = ChannelBudget{MaxLength: roster.Parameters.MaxChannelLength, Bits: math.Inf(1), hasFlatCost: true}
	if roster.IsLarge() {
		roster.channelBudget = roster.Parameters.NewChannelBudget(roster.GetAnonymitySetSize(), float64(roster.RelayCount())/float64(roster.ActiveCount()))
	}
}
