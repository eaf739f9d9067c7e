package inbox

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// The traffic that a desk cannot decline, in bytes per second (journal/download-budget.md).
const (
	// baseFixedRate covers probes, statuses, bitmaps and the checkpoints' headers.
	baseFixedRate = 16_000
	// fixedSizePerMessage is a listing and 8 offers, at 120% of max_broadcast_rate.
	fixedSizePerMessage = 155
	// membersPerFixedByte covers the changes of the availability bitmap.
	membersPerFixedByte = 10
)

const (
	// minBodyRate is the least that a budget must leave for bodies: 0.1 Mbit/s.
	minBodyRate = 12_500
	// burstDuration of the rate can be saved. The bodies in flight count against that, so it must exceed a round trip.
	burstDuration = 2 * time.Second
	// Of what the fixed traffic leaves, older checkpoints and amendments ahead of their rank get at most these shares.
	listShare, amendmentShare = 1.0 / 2, 1.0 / 3
)

// TrafficKind says how received bytes count against a Budget.
type TrafficKind uint8

// The values of TrafficKind.
const (
	// TrafficFixed counts only up to the fixed rate, so a member that sends junk cannot displace tips.
	TrafficFixed TrafficKind = iota
	TrafficBodies
	// TrafficLists are older checkpoints.
	TrafficLists
)

// byteBucket is a token bucket whose balance can be negative.
type byteBucket struct{ balance, capacity float64 }

func (bucket *byteBucket) refill(rate float64, elapsed time.Duration) {
	bucket.capacity = rate * burstDuration.Seconds()
	bucket.balance = min(bucket.balance+rate*elapsed.Seconds(), bucket.capacity)
}

// Budget limits what a desk downloads. Its rates are in bytes per second.
type Budget struct {
	// Rate is 0 while no limit applies. FixedRate of it is reserved for TrafficFixed, whose remainder goes to bodies.
	Rate, FixedRate float64

	total, fixed, lists, amendments byteBucket
	refilledAt                      clock.Local
	// selectedSize is that of the bodies that are selected and have not arrived.
	selectedSize float64
}

func getFixedRate(members *roster.Roster) float64 {
	return float64(baseFixedRate + fixedSizePerMessage*int(members.Parameters.MaxBroadcastRate) + members.RelayCount()/membersPerFixedByte)
}

// GetMinDownloadRate returns the lowest Config.DownloadRate that a desk can keep. A lower one counts as this.
func GetMinDownloadRate(members *roster.Roster) float64 { return getFixedRate(members) + minBodyRate }

// refillBudget applies no limit to a relay, which must store and serve every message.
func (inbox *Inbox) refillBudget() {
	budget := &inbox.Budget
	if inbox.DownloadRate == 0 || inbox.isRelay() {
		*budget = Budget{}
		return
	}
	elapsed := min(inbox.now.Local.Sub(budget.refilledAt), burstDuration)
	budget.Rate, budget.FixedRate, budget.refilledAt = max(inbox.DownloadRate, GetMinDownloadRate(inbox.Roster)), getFixedRate(inbox.Roster), inbox.now.Local
	budget.total.refill(budget.Rate, elapsed)
	budget.fixed.refill(budget.FixedRate, elapsed)
	budget.lists.refill(listShare*budget.Rate, elapsed)
	budget.amendments.refill(amendmentShare*budget.Rate, elapsed)
}

// IsLimited reports whether the node may skip messages.
func (budget *Budget) IsLimited() bool { return budget.Rate > 0 }

// ChargeBytes accounts for size received bytes.
func (budget *Budget) ChargeBytes(kind TrafficKind, size int) {
	charge := float64(size)
	switch kind {
	case TrafficFixed:
		charge = min(charge, budget.fixed.balance)
		budget.fixed.balance -= charge
		budget.lists.balance -= listShare * charge
		budget.amendments.balance -= amendmentShare * charge
	case TrafficLists:
		budget.lists.balance -= charge
	case TrafficBodies:
	}
	budget.total.balance -= charge
}

// AllowsList reports whether older checkpoints may be requested beside openCount requests for them.
func (budget *Budget) AllowsList(openCount int) bool {
	return !budget.IsLimited() || openCount == 0 && budget.lists.balance > 0
}

// AllowsUnlisted reports whether a body of unknown size may be requested beside openCount others.
func (budget *Budget) AllowsUnlisted(openCount int) bool {
	return !budget.IsLimited() || budget.getSurplus() > float64(openCount*message.MaxEncodedSize)
}

func (budget *Budget) getBalance() float64 { return budget.total.balance - budget.selectedSize }

// getSurplus is positive only while the new listed messages do not use up the rate.
func (budget *Budget) getSurplus() float64 { return budget.getBalance() - budget.total.capacity/2 }
