// Package cost measures what a node of a large network costs, on a few dozen processes of the
// product's daemon. So few desks cannot submit the load of a large network, so each node
// releases its share directly, as a leaf does. The cover is thinned as among memberCount members.
package cost

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"treecast/internal/format/message"
)

const (
	memberCount = 50_000
	// payloadHeaderSize holds a tip's number and its release time.
	payloadHeaderSize = 16
	fillerOffsetCount = 1 << 12
)

// Load describes the tips of a run. Node i releases those whose number modulo NodeCount is i.
type Load struct {
	NodeCount int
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

// countDueTips returns the number of tips that all nodes have to release by now.
func (load Load) countDueTips(now time.Time) int {
	return int(min(now.Sub(load.Start), load.WarmUp+load.Duration).Seconds() * float64(load.Rate))
}

func (load Load) getMeasuredInterval() (from, until time.Time) {
	return load.Start.Add(load.WarmUp), load.Start.Add(load.WarmUp + load.Duration)
}

func (load Load) validate() error {
	switch {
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

func (load Load) appendPayload(payload []byte, number int, releaseTime time.Time) []byte {
	payload = binary.BigEndian.AppendUint64(payload, uint64(number))
	payload = binary.BigEndian.AppendUint64(payload, uint64(releaseTime.UnixNano()))
	return append(payload, load.getFiller(number)...)
}

// parsePayload is the inverse of appendPayload, for numbers below tipCount.
func (load Load) parsePayload(payload []byte, tipCount int) (number int, releaseTime time.Time, isIntact bool) {
	if len(payload) != load.PayloadSize || binary.BigEndian.Uint64(payload) >= uint64(tipCount) {
		return 0, time.Time{}, false
	}
	number, releaseTime = int(binary.BigEndian.Uint64(payload)), time.Unix(0, int64(binary.BigEndian.Uint64(payload[8:])))
	return number, releaseTime, bytes.Equal(payload[payloadHeaderSize:], load.getFiller(number))
}
