package admission

import (
	"cmp"
	"math"
	"slices"

	"treecast/internal/format/message"
)

const (
	// Leaves release up to releaseFactor times the capacity, so that every node can tell a crowd from a load that fits.
	releaseFactor = 1.5
	// priorityRoundCount is how long a message keeps its priority at the leaves, so
	// that the attempts of one burst mostly share their fate.
	priorityRoundCount = 16
	// priorityCount is the 16-bit words of a fingerprint, which serve as its priority in turn.
	priorityCount = 8
)

// getPriority returns one of a message's priorityCount ranks at the leaves. A lower one is better.
func getPriority(fingerprint message.Fingerprint, index int) uint16 {
	return uint16([...]uint64{fingerprint.High, fingerprint.Low}[index/4] >> (index % 4 * 16))
}

// SelectReleases returns the messages of a leaf's batch of cellCount cells that it
// should release. Its batch is a uniform sample of the round's trees, so it sees a crowd without any lag. All leaves rank messages alike, so those of one tree agree. A
// shed message is a failed attempt, which its sender retries. sharedVariance is that of relay.Release.
func (meter *Meter) SelectReleases(round uint64, messages []*message.Message, cellCount, sharedVariance, burstSize int) []*message.Message {
	count := float64(len(messages))
	parameters := &meter.members.Parameters
	treeCount := count + (float64(cellCount)-count)/parameters.GetCoverShare(parameters.Fanout.LayerCount(), meter.members.GetThinningMemberCount())
	attemptRate := max(count-2*math.Sqrt(count+float64(sharedVariance)), 0) / treeCount * meter.getTreeRate()
	limit := releaseFactor * meter.capacity * float64(burstSize)
	if len(messages) == 0 || attemptRate <= limit {
		return messages
	}
	getRank := func(candidate *message.Message) float64 {
		return float64(getPriority(candidate.Fingerprint(), int(round/priorityRoundCount%priorityCount))) / (1 << 16)
	}
	slices.SortFunc(messages, func(a, b *message.Message) int { return cmp.Compare(getRank(a), getRank(b)) })
	// Retries of shed messages have high ranks, so the share alone would leave the network idle.
	share := limit / attemptRate
	releaseCount := int(math.Ceil(computeLowerBound(share * count)))
	for releaseCount < len(messages) && getRank(messages[releaseCount]) < share {
		releaseCount++
	}
	return messages[:releaseCount]
}

// computeLowerBound subtracts two standard deviations from a Poisson count, so that chance rarely has an effect.
func computeLowerBound(count float64) float64 { return max(count-2*math.Sqrt(count), 0) }
