package outbox

import (
	"math"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// A channel's sender was online for each of its trees, so every member that was not is no suspect. The meter
// bounds the honest suspects that remain. Its inputs are public, so the end of a channel reveals nothing more (journal/channel-account.md).

const (
	// deductedShare of all members may stay online without being honest: the colluders, and those that the monitor has yet to notice.
	deductedShare = 0.25
	// A bitmap misses short outages, and the members that do not relay. So the meter assumes at least the churn of a network
	// whose offline tenth is replaced once in assumedChurnInterval.
	assumedChurnInterval = time.Hour
	// meterInterval is the least time after which a retry counts as a new observation.
	meterInterval = time.Minute
)

// meter is immutable, because a failed write returns a channel to an earlier one. It is not stored: after a restart,
// a channel gets a new one, which takes the offline members to be independent of all earlier ones.
type meter struct {
	observedAt clock.Network
	// isSuspect has a bit for each relay that every observed bitmap has listed as online. It is nil before the first bitmap.
	// Other members send no heartbeats, and so never count.
	isSuspect []byte
	// The shares are those of the honest members that remain. countedShare follows from isSuspect, and unobservedShare from the
	// observations without a bitmap of the operator's node. independentShare applies if other members were offline at each observation.
	countedShare, unobservedShare, independentShare float64
	// assumedShare follows from assumedChurnInterval.
	assumedShare float64
	// bits is what all observations have revealed.
	bits float64
	// lastBits is what the latest observation has added, up to roster.SlowUptimeBits.
	lastBits float64
}

// ChargeUptime takes a channel that sends a tree at now. bitmap may be nil.
func (channel *Channel) ChargeUptime(now clock.Network, members *roster.Roster, bitmap *availability.Bitmap) {
	next, bits := channel.meter.addObservation(now, members, bitmap)
	channel.meter, channel.SpentBits = next, channel.SpentBits+float32(bits)
}

// IsUptimeChargeDue reports whether a retry at now counts as a new observation.
func (channel Channel) IsUptimeChargeDue(now clock.Network) bool {
	return channel.meter == nil || now.Sub(channel.meter.observedAt).Abs() >= meterInterval
}

// EstimateUptimeBits returns what the next ChargeUptime adds if the channel keeps its pace.
func (channel Channel) EstimateUptimeBits() float64 {
	if channel.meter == nil {
		return 0
	}
	return channel.meter.lastBits
}

// addObservation returns the meter after a tree at now, and the bits that this adds. previous and bitmap may be nil.
func (previous *meter) addObservation(now clock.Network, members *roster.Roster, bitmap *availability.Bitmap) (*meter, float64) {
	next, replacedShare := meter{countedShare: 1, unobservedShare: 1, independentShare: 1, assumedShare: 1}, 1.0
	if previous != nil {
		next, replacedShare = *previous, -math.Expm1(-float64(now.Sub(previous.observedAt).Abs())/float64(assumedChurnInterval))
	}
	next.observedAt = now
	next.assumedShare *= 1 - replacedShare*(1-roster.OnlineHonestShare)
	if bitmap.IsCurrent(now) {
		if addBitmap(&next, members, bitmap); !bitmap.IsFromOperator(members) {
			next.unobservedShare *= roster.OnlineHonestShare // It may list offline relays as online, so it can only raise the charge.
		}
	} else {
		next.unobservedShare *= roster.OnlineHonestShare
		next.independentShare *= roster.OnlineHonestShare
	}
	share := min(max(next.countedShare*next.unobservedShare, next.independentShare, 1/float64(members.ActiveCount())), next.assumedShare)
	addedBits := max(-math.Log2(share)-next.bits, 0)
	next.bits, next.lastBits = next.bits+addedBits, min(addedBits, roster.SlowUptimeBits)
	return &next, addedBits
}

// addBitmap applies to a meter that is not shared yet.
func addBitmap(next *meter, members *roster.Roster, bitmap *availability.Bitmap) {
	wasSuspect, absence, presentCount, suspectCount := next.isSuspect, bitmap.Absence(), 0, 0
	next.isSuspect = make([]byte, (members.MemberCount()+7)/8)
	for rank := range members.RelayCount() {
		relay := members.Relay(rank)
		if absence.Contains(relay) {
			continue
		}
		presentCount++
		if index, mask := int(relay/8), byte(1)<<(relay%8); wasSuspect == nil || index < len(wasSuspect) && wasSuspect[index]&mask != 0 {
			next.isSuspect[index] |= mask
			suspectCount++
		}
	}
	// Excluded relays are online, and are taken to have stayed so as often as the others.
	memberCount := float64(members.ActiveCount())
	onlineShare := float64(min(presentCount+bitmap.ExcludedCount(), members.RelayCount())) / memberCount
	next.countedShare = (onlineShare*float64(suspectCount)/float64(max(presentCount, 1)) - deductedShare) / (1 - roster.ColluderShare)
	honestRelayShare := max(float64(members.RelayCount())/memberCount-roster.ColluderShare, 1/memberCount)
	next.independentShare *= min(max(onlineShare-roster.ColluderShare, 0)/honestRelayShare, roster.OnlineHonestShare)
}
