package roster

import (
	"math"

	"treecast/internal/format/leak"
	"treecast/internal/format/shape"
)

// SlowUptimeBits is what one broadcast reveals if other members are offline for each broadcast.
var SlowUptimeBits = -math.Log2(OnlineHonestShare)

// conversationBits is what the sender's uptime reveals in a whole conversation.
var conversationBits = -math.Log2(ConversationShare)

// A ChannelBudget has limits for eligibleShareCount shares of eligible relays, from PromisedEligibleShare down to a half.
const (
	eligibleShareCount = 5
	eligibleShareStep  = 0.1
	// degradedNamedShare applies below PromisedEligibleShare. Retries vary more there than leak.Exposure assumes.
	degradedNamedShare = 0.045
	// tangentShare makes uptime a little more expensive, which keeps the promise at paces between a conversation and a slow channel.
	tangentShare = 0.93
	// splitMargin covers what the two bodies of a split tree show together: more copies than usual, and one set of drops.
	splitMargin = 1.15
)

// ChannelBudget expresses the leak budget in one unit, so that a channel needs a single account. A bit
// halves the suspects. Evidence that only shifts their scores costs as many bits as would name equally many senders.
type ChannelBudget struct {
	// MaxLength is the most broadcasts of a channel, whatever they cost.
	MaxLength uint32
	// Bits is what a channel may spend. It is infinite unless the roster IsLarge.
	Bits float64
	// PromisedCost applies to a punctual desk while only the offline tenth is left out.
	PromisedCost Cost
	// HasTooFewRelays: even a single tip may exceed MaxNamedShare, but it would not if all members relayed. HasWeakTrees: it would even then.
	HasTooFewRelays, HasWeakTrees bool
	// SkipShare of the first attempts are sent as cover, so that no failure that colluders know of explains a retry.
	SkipShare float64
	// Each body of a split tree costs SplitCostFactor times as much as a whole tree.
	SplitCostFactor float64

	// costs and burstLimits are indexed by the steps below PromisedEligibleShare.
	costs       [eligibleShareCount]Cost
	burstLimits [eligibleShareCount]int
	// lateBits is the charge for an attempt of a desk that has measured all of its rounds as late.
	lateBits float64
}

// Cost is what a broadcast spends apart from uptime.
type Cost struct {
	// FirstBits pays for the broadcast with one attempt, and RetryBits for each further attempt.
	FirstBits, RetryBits float64
	// ArrivalBits is added to RetryBits if that attempt reaches the leaves.
	ArrivalBits float64
	// MeanBits includes the retries that the best dropping policy forces.
	MeanBits float64
}

// newCost divides evidenceBits among the tips of limit. Colluders can follow the cells of every attempt, and count the copies
// of each that arrives. Failures reveal the less the more there are, so a tip pays for those once, and for the skipped attempts.
func newCost(limit leak.Limit, evidenceBits, skipShare float64) Cost {
	cost, bits := Cost{MeanBits: evidenceBits / limit.TipCount}, limit.Bits
	factor := cost.MeanBits / bits.GetTotal() / limit.Attack.AttemptCount
	cost.RetryBits, cost.ArrivalBits = factor*(bits.Chains+bits.Traces), factor*(bits.Links+bits.Deadlines)
	cost.FirstBits = cost.MeanBits - (cost.RetryBits+cost.ArrivalBits)*(limit.Attack.AttemptCount*(1-skipShare)-1)
	return cost
}

// NewChannelBudget returns the budget among memberCount members, of which shares relay. It takes about 20 ms, or 100 ms with outbound relays.
func (parameters Parameters) NewChannelBudget(memberCount int, shares RelayMix) ChannelBudget {
	created := ChannelBudget{MaxLength: parameters.MaxChannelLength}
	tree, promised := parameters.NewLeakTree(memberCount), parameters.findPromisedLimit(memberCount, shares)
	// The length is convex in the bits of uptime, so its tangent at a conversation is a lower bound. If traces dominate,
	// it is concave, and the bound is the chord to the point at which a blind guess reaches MaxNamedShare.
	halvedLength := promised.FindAttemptLimit(MaxNamedShare, ConversationShare/2) / promised.Attack.AttemptCount
	tangentBits := conversationBits + tangentShare*promised.TipCount/math.Abs(promised.TipCount-halvedLength)
	created.Bits = max(min(tangentBits, math.Log2(honestShare*float64(memberCount)*MaxNamedShare)), conversationBits+SlowUptimeBits)
	for index := range eligibleShareCount {
		limit := promised
		if index > 0 {
			limit = FindLeakLimit(tree, ListLeakNetworks(memberCount, shares, PromisedEligibleShare-float64(index)*eligibleShareStep), degradedNamedShare)
		}
		created.costs[index], created.burstLimits[index] = newCost(limit, created.Bits-conversationBits, tree.SkipShare), parameters.toBurstLimit(limit)
	}
	created.PromisedCost = created.costs[0]
	firstHopNetwork := ListLeakNetworks(memberCount, shares, PromisedEligibleShare)[0]
	if parameters.HasDecoys() {
		created.SkipShare = leak.ComputeSkipShare(firstHopNetwork)
	}
	if created.SplitCostFactor = 1; parameters.CanSplitTrees() {
		split := tree
		split.MaxCopyCount = parameters.GetMaxSplitCopyCount()
		splitLimit := FindLeakLimit(split, ListLeakNetworks(memberCount, shares, PromisedEligibleShare), MaxNamedShare)
		created.SplitCostFactor = splitMargin * max(promised.TipCount/splitLimit.TipCount, 1)
	}
	// First hops see that a desk was late, and its tip fails. That can name it at once. Colluding first hops can hide a late round from it.
	colluderShare := min(firstHopNetwork.ColluderShare/PromisedEligibleShare, 0.9)
	noticedShare := 0.0
	for colluderCount := range parameters.GetMinAcknowledgmentCount() {
		noticedShare += shape.ComputeBinomial(tree.RootCellCount, colluderCount, colluderShare)
	}
	created.lateBits = (created.Bits - conversationBits) / MaxNamedShare / noticedShare
	created.HasTooFewRelays = created.burstLimits[0] == 0 && parameters.toBurstLimit(parameters.findPromisedLimit(memberCount, RelayMix{Public: 1})) > 0
	created.HasWeakTrees = created.burstLimits[0] == 0 && !created.HasTooFewRelays
	// An earlier release may have signed a length beyond the limit. Experiments do, to measure channels beyond the promise.
	if limit := toChannelLimit(promised); created.MaxLength > limit && parameters.NotAnonymous != 0 {
		created.useFlatCost()
	} else {
		created.MaxLength = min(created.MaxLength, limit)
	}
	return created
}

// useFlatCost pays for MaxLength slow broadcasts, whatever happens to them.
func (channels *ChannelBudget) useFlatCost() {
	channels.PromisedCost = Cost{FirstBits: channels.PromisedCost.MeanBits, MeanBits: channels.PromisedCost.MeanBits}
	channels.Bits, channels.lateBits = float64(channels.MaxLength+1)*channels.GetSlowBits(), 0
	for index := range channels.costs {
		channels.costs[index] = channels.PromisedCost
	}
}

// getStep returns the index of the first tabulated share that is not above eligibleShare, and the previous one's weight in it.
func getStep(eligibleShare float64) (index int, previousWeight float64) {
	position := min(max(PromisedEligibleShare-eligibleShare, 1e-9)/eligibleShareStep, eligibleShareCount-1)
	return int(math.Ceil(position)), math.Ceil(position) - position
}

// GetCost returns the Cost over pools of which senders sample eligibleShare, for a desk whose root cells were late in
// lateShare of its rounds. It takes every relay that is left out to be honest.
func (channels *ChannelBudget) GetCost(eligibleShare, lateShare float64) Cost {
	// The cost is convex, so its chords are upper bounds.
	index, weight := getStep(eligibleShare)
	previous, next, lateBits := channels.costs[index-1], channels.costs[index], channels.lateBits*lateShare
	interpolate := func(previousBits, nextBits float64) float64 { return nextBits + weight*(previousBits-nextBits) }
	return Cost{
		FirstBits: interpolate(previous.FirstBits, next.FirstBits) + lateBits, RetryBits: interpolate(previous.RetryBits, next.RetryBits) + lateBits,
		ArrivalBits: interpolate(previous.ArrivalBits, next.ArrivalBits), MeanBits: interpolate(previous.MeanBits, next.MeanBits) + lateBits,
	}
}

// GetBurstLimit returns the most attempts in a burst of a single tip, and at least 1. It follows from the roster and
// eligibleShare, so no member can raise it by what it drops or reports.
func (channels *ChannelBudget) GetBurstLimit(eligibleShare float64) int {
	index, weight := getStep(eligibleShare)
	previous, next := float64(channels.burstLimits[index-1]), float64(channels.burstLimits[index])
	return max(int(math.Pow(previous, weight)*math.Pow(next, 1-weight)+1e-6), 1)
}

// GetConversationBits returns what a conversation may spend apart from uptime.
func (channels *ChannelBudget) GetConversationBits() float64 { return channels.Bits - conversationBits }

// ExposesSingleTips reports whether a single tip may exceed MaxNamedShare at eligibleShare, and does not at PromisedEligibleShare.
func (channels *ChannelBudget) ExposesSingleTips(eligibleShare float64) bool {
	index, _ := getStep(eligibleShare)
	return channels.burstLimits[0] > 0 && channels.burstLimits[index] == 0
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
	roster.channelBudget = ChannelBudget{MaxLength: roster.Parameters.MaxChannelLength, Bits: math.Inf(1)}
	if roster.IsLarge() {
		counts, memberCount := roster.GetRelayMix(), float64(roster.ActiveCount())
		roster.channelBudget = roster.Parameters.NewChannelBudget(roster.GetAnonymitySetSize(), RelayMix{counts.Public / memberCount, counts.Outbound / memberCount})
	}
}
