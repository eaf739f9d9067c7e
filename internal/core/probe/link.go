package probe

import (
	"math/bits"
	"time"
)

// baseRecoveryTime is about the time in which LinkQuality.BaseRoundTrip follows a lasting rise, such as that of another route.
const baseRecoveryTime = 6 * time.Hour

// LinkQuality describes this node's own connection, by the latest direct replies. It is zero until there are enough.
type LinkQuality struct {
	// RoundTrip is their median, which colluders within the fault bound cannot set. BaseRoundTrip is its least recent value.
	RoundTrip, BaseRoundTrip time.Duration
	// RepeatedShare of them have answered only the second transmission.
	RepeatedShare float64
}

type linkMeter struct {
	LinkQuality
	roundTrips delayWindow
	// repeatedReplies has one bit for each sample of roundTrips.
	repeatedReplies uint64
}

func (meter *linkMeter) recordReply(roundTrip time.Duration, transmission uint64) {
	meter.roundTrips.addSample(roundTrip)
	meter.repeatedReplies = meter.repeatedReplies<<1 | transmission
}

// update is called once per batch.
func (meter *linkMeter) update() {
	if meter.roundTrips.addedCount < delaySampleCount {
		return
	}
	meter.RoundTrip = meter.roundTrips.computeQuantile(0.5, delaySampleCount)
	meter.RepeatedShare = float64(bits.OnesCount64(meter.repeatedReplies)) / delaySampleCount
	if excess := meter.RoundTrip - meter.BaseRoundTrip; excess < 0 || meter.BaseRoundTrip == 0 {
		meter.BaseRoundTrip = meter.RoundTrip
	} else {
		meter.BaseRoundTrip += excess / (baseRecoveryTime / batchInterval)
	}
}

// GetLinkQuality returns the estimate as of the latest batch.
func (prober *Prober) GetLinkQuality() LinkQuality { return prober.link.LinkQuality }
