package cost

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"treecast/client"
)

// ledger checks that every honest node delivers every tip once, intact and in channel order. It is safe for concurrent use.
type ledger struct {
	load Load

	mutex        sync.Mutex
	tips         []tipRecord
	readers      []readerRecord // by node
	missingCount int
	// latencies has the time from the release to 99% of the nodes, for the tips of the measured interval.
	latencies []time.Duration
}

type tipRecord struct {
	id            string
	deliveryCount int
}

type readerRecord struct {
	isDelivered []bool
	// lastSequences has the channels that may continue, by tag.
	lastSequences map[string]uint32
	deliveryCount int
}

func newLedger(load Load) *ledger {
	_, until := load.GetMeasuredInterval()
	tipCount := load.CountDueTips(until)
	created := &ledger{load: load, tips: make([]tipRecord, tipCount), missingCount: tipCount * load.CountHonestNodes()}
	for range load.CountHonestNodes() {
		created.readers = append(created.readers, readerRecord{isDelivered: make([]bool, tipCount), lastSequences: map[string]uint32{}})
	}
	return created
}

func (ledger *ledger) recordDelivery(nodeIndex int, entry client.Entry, now time.Time) error {
	number, releaseTime, isIntact := ledger.load.ParsePayload(entry.Payload, len(ledger.tips))
	if entry.Gap != nil {
		return fmt.Errorf("delivered a gap of kind %q", entry.Gap.Kind)
	} else if !isIntact {
		return fmt.Errorf("delivered %s, whose payload was not released", entry.ID)
	}
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	tip, reader := &ledger.tips[number], &ledger.readers[nodeIndex]
	switch expectedSequence := reader.lastSequences[entry.Tag] + 1; {
	case reader.isDelivered[number]:
		return fmt.Errorf("delivered tip %d twice", number)
	case tip.deliveryCount > 0 && entry.ID != tip.id:
		return fmt.Errorf("delivered tip %d with the ID %s; expected %s", number, entry.ID, tip.id)
	case entry.Sequence != expectedSequence:
		return fmt.Errorf("delivered tip %d with sequence %d; expected %d", number, entry.Sequence, expectedSequence)
	}
	if reader.lastSequences[entry.Tag] = entry.Sequence; int(entry.Sequence) == ledger.load.ChannelLength {
		delete(reader.lastSequences, entry.Tag)
	}
	reader.isDelivered[number], tip.id = true, entry.ID
	reader.deliveryCount++
	tip.deliveryCount++
	ledger.missingCount--
	if from, _ := ledger.load.GetMeasuredInterval(); tip.deliveryCount == (99*ledger.load.CountHonestNodes()+99)/100 && releaseTime.After(from) {
		ledger.latencies = append(ledger.latencies, now.Sub(releaseTime))
	}
	return nil
}

func (ledger *ledger) countMissing() int {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	return ledger.missingCount
}

func (ledger *ledger) countDeliveries(nodeIndex int) int {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	return ledger.readers[nodeIndex].deliveryCount
}

// getLatency returns 0 without tips.
func (ledger *ledger) getLatency(percentile int) time.Duration {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	if len(ledger.latencies) == 0 {
		return 0
	}
	slices.Sort(ledger.latencies)
	return ledger.latencies[(len(ledger.latencies)-1)*percentile/100]
}
