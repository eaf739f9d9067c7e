package directory

import (
	"time"

	"treecast/internal/format/clock"
)

// Each kind of message from each peer has a workBudget, and is ignored while that is in debt. Every
// kind is repeated after a timeout, so a peer that exceeds these rates delays only its own requests.
const (
	// messageCost covers the verification of a few signatures.
	messageCost = 250 * time.Microsecond
	// byteCost applies to what a message carries, what it is expanded to and what is sent in response. It permits 8 MiB/s.
	byteCost = time.Second / (8 << 20)
	// entryCost applies to each raft entry, which can be a seal with six signatures.
	entryCost = 500 * time.Microsecond
	// proposedBodyCost keeps one follower's proposals to a quarter of the verdicts that the chain can give.
	proposedBodyCost = 500 * time.Microsecond
	// maxMessageCredit is the work that a peer can save up.
	maxMessageCredit = time.Second
)

// workBudget is a token bucket that earns one second of cost per second. The zero value is full.
type workBudget struct{ paidUntil clock.Local }

func (budget *workBudget) isInDebt(now clock.Local) bool { return budget.paidUntil > now }

func (budget *workBudget) chargeCost(now clock.Local, cost, maxCredit time.Duration) {
	if budget.paidUntil == 0 || budget.paidUntil < now.Add(-maxCredit) {
		budget.paidUntil = now.Add(-maxCredit)
	}
	budget.paidUntil = budget.paidUntil.Add(cost)
}

func getSizeCost(size int) time.Duration { return time.Duration(size) * byteCost }
