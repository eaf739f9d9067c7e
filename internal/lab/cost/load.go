// Package cost measures what a node of a large network costs, on a few dozen processes of the
// product's daemon. So few desks cannot submit the load of a large network, so each node
// releases its share directly, as a leaf does. The cover is thinned as among MemberCount members.
package cost

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

const (
	// MemberCount is the size of the network whose parameters and cover a run has.
	MemberCount = 50_000
	// payloadHeaderSize holds a tip's number and its release time.
	payloadHeaderSize = 16
	fillerOffsetCount = 1 << 12
)

// Load describes the tips and the faults of a run. The honest nodes have the lowest indexes, and the
// offline nodes the highest. Node i releases the tips whose number modulo CountHonestNodes is i.
type Load struct {
	NodeCount int
	// WithholdingPercent of the nodes download and pass nothing on. OfflinePercent are killed at Start.
	WithholdingPercent, OfflinePercent int
	// Rate is in tips per second, and 0 for an idle network.
	Rate        int
	PayloadSize int
	// ChannelLength is 1 for single tips.
	ChannelLength int
	// The load lasts for WarmUp and then for Duration, which is measured.
	WarmUp, Duration time.Duration
	// Start is set by Run.
	Start time.Time
}

// CountOnlineNodes returns the number of nodes that run after Start.
func (load Load) CountOnlineNodes() int {
	return load.NodeCount - (load.NodeCount*load.OfflinePercent+99)/100
}

// CountHonestNodes returns the number of online nodes that do not withhold.
func (load Load) CountHonestNodes() int {
	return load.CountOnlineNodes() - (load.NodeCount*load.WithholdingPercent+99)/100
}

// IsWithholding reports whether a node withholds.
func (load Load) IsWithholding(nodeIndex int) bool {
	return nodeIndex >= load.CountHonestNodes() && nodeIndex < load.CountOnlineNodes()
}

// CountDueTips returns the number of tips that all nodes have to release by now.
func (load Load) CountDueTips(now time.Time) int {
	return int(min(now.Sub(load.Start), load.WarmUp+load.Duration).Seconds() * float64(load.Rate))
}

// GetMeasuredInterval returns the times between which costs are counted.
func (load Load) GetMeasuredInterval() (from, until time.Time) {
	return load.Start.Add(load.WarmUp), load.Start.Add(load.WarmUp + load.Duration)
}

// Validate returns an error if a field is out of range.
func (load Load) Validate() error {
	switch {
	case load.WithholdingPercent < 0 || load.OfflinePercent < 0:
		return fmt.Errorf("%d%% of the nodes withhold and %d%% are offline; expected at least 0", load.WithholdingPercent, load.OfflinePercent)
	case load.CountHonestNodes() <= chain.MaxDirectoryCount:
		return fmt.Errorf("%d of %d nodes are honest and online; expected more than %d", load.CountHonestNodes(), load.NodeCount, chain.MaxDirectoryCount)
	case load.PayloadSize < payloadHeaderSize || load.PayloadSize > message.MaxPayloadSize:
		return fmt.Errorf("the payload size is %d; expected %d to %d", load.PayloadSize, payloadHeaderSize, message.MaxPayloadSize)
	case load.Rate < 0 || load.ChannelLength < 1:
		return fmt.Errorf("the rate is %d and the channel length %d; expected at least 0 and 1", load.Rate, load.ChannelLength)
	case load.WarmUp < 0 || load.Duration < time.Second:
		return fmt.Errorf("the warm-up is %v and the duration %v; expected at least 0s and 1s", load.WarmUp, load.Duration)
	}
	return nil
}

// getFillerBytes returns the same pseudo-random bytes in every process.
var getFillerBytes = sync.OnceValue(func() []byte {
	filler := make([]byte, fillerOffsetCount+message.MaxPayloadSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(filler) // It never fails.
	return filler
})

func (load Load) getFiller(number int) []byte {
	return getFillerBytes()[number%fillerOffsetCount:][:load.PayloadSize-payloadHeaderSize]
}

// AppendPayload appends the payload of a tip.
func (load Load) AppendPayload(payload []byte, number int, releaseTime time.Time) []byte {
	payload = binary.BigEndian.AppendUint64(payload, uint64(number))
	payload = binary.BigEndian.AppendUint64(payload, uint64(releaseTime.UnixNano()))
	return append(payload, load.getFiller(number)...)
}

// ParsePayload is the inverse of AppendPayload, for numbers below tipCount.
func (load Load) ParsePayload(payload []byte, tipCount int) (number int, releaseTime time.Time, isIntact bool) {
	if len(payload) != load.PayloadSize || binary.BigEndian.Uint64(payload) >= uint64(tipCount) {
		return 0, time.Time{}, false
	}
	number, releaseTime = int(binary.BigEndian.Uint64(payload)), time.Unix(0, int64(binary.BigEndian.Uint64(payload[8:])))
	return number, releaseTime, bytes.Equal(payload[payloadHeaderSize:], load.getFiller(number))
}
