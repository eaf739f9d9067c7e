package monitor

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"treecast/internal/core/keepalive"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/csprng"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// A relay that is offline takes no cell, so leaving it out gives the colluders nothing, and it need not count against the
// bitmap's limit. But a corrupt monitor could call any relay offline. So each other directory probes random relays, and
// confirms the monitor's offline share only if as many of the absent ones are silent (journal/counting-present-relays.md).
const (
	sampleBatchSize     = 64
	sampleBatchInterval = 250 * time.Millisecond
	// The openBatchCount newest batches await replies, and the closedBatchCount before them are the sample.
	openBatchCount, closedBatchCount = 4, 16
	// With sampleDeviations, a claim of a quarter passes up to 4 points above the truth. That is less than
	// the tenth by which a confirmed share lowers the room for accusations.
	sampleDeviations = 3
)

// OfflineSampler checks a monitor's claim of how many relays are offline. Its load does not depend on the size of the network.
type OfflineSampler struct {
	Self   roster.Index
	Random csprng.Source
	Output *wire.Output

	// batches are in the order in which they were sent.
	batches []*sampleBatch
	sentAt  clock.Local
	// directorySince is the first Tick of this process as a directory, or 0.
	directorySince clock.Local
}

// sampleBatch has the probes with the nonces from firstNonce on.
type sampleBatch struct {
	firstNonce  uint64
	relays      [sampleBatchSize]roster.Index
	hasAnswered [sampleBatchSize]bool
}

// Tick probes while isDirectory and isNeeded, and otherwise discards the sample. Call it several times a second.
func (sampler *OfflineSampler) Tick(now clock.Local, members *roster.Roster, isDirectory, isNeeded bool) {
	if sampler.directorySince = cmp.Or(sampler.directorySince, now); !isDirectory {
		sampler.directorySince = 0
	}
	// A directory lacks the address of an outbound relay until its first keepalive, and would count it as silent.
	isNeeded = isNeeded && isDirectory && (members.OutboundRelayCount() == 0 || now.Sub(sampler.directorySince) > keepalive.MaxInterval)
	if !isNeeded || now.Sub(sampler.sentAt) > maxTickInterval {
		sampler.batches = nil
	}
	if !isNeeded || now.Sub(sampler.sentAt) < sampleBatchInterval {
		return
	}
	random := rand.New(sampler.Random)
	batch := &sampleBatch{firstNonce: random.Uint64()}
	for index := range batch.relays {
		relay := members.Relay(random.IntN(members.RelayCount()))
		if batch.relays[index], batch.hasAnswered[index] = relay, relay == sampler.Self; relay != sampler.Self {
			sampler.Output.SendPacket(relay, wire.Packet{Probe: &wire.Probe{Nonce: batch.firstNonce + uint64(index)}})
		}
	}
	sampler.batches, sampler.sentAt = append(sampler.batches[max(len(sampler.batches)+1-openBatchCount-closedBatchCount, 0):], batch), now
}

// HandleProbeReply records a reply to a probe of the sample, and ignores any other.
func (sampler *OfflineSampler) HandleProbeReply(from roster.Index, reply *wire.ProbeReply) {
	for _, batch := range sampler.batches {
		if index := reply.Nonce - batch.firstNonce; index < sampleBatchSize && batch.relays[index] == from {
			batch.hasAnswered[index] = true
		}
	}
}

// ConfirmsShare reports whether the sample is complete, and allows for share of all relays being both silent and in absence.
func (sampler *OfflineSampler) ConfirmsShare(absence schedule.Absence, share float64) bool {
	const size = closedBatchCount * sampleBatchSize
	if len(sampler.batches) < openBatchCount+closedBatchCount {
		return false
	}
	silentCount := 0.0
	for _, batch := range sampler.batches[:closedBatchCount] {
		for index, relay := range batch.relays {
			if !batch.hasAnswered[index] && absence.Contains(relay) {
				silentCount++
			}
		}
	}
	return silentCount >= share*size-sampleDeviations*math.Sqrt(share*(1-share)*size)
}
