package networktest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"treecast/client"
)

// The states of a Tip, beside those of package client.
const (
	// StateRefused: the node has answered that it stored nothing.
	StateRefused client.State = "refused"
	// StateUnknown: the answer was lost, and no lookup has succeeded yet.
	StateUnknown client.State = "unknown"
	// StateForgotten: the node does not know the tip's idempotency key.
	StateForgotten client.State = "forgotten"
)

// maxPendingLookups bounds the lookups per node and pollInterval that find a tip still pending.
const maxPendingLookups = 4

// Tip is the record of one submission.
type Tip struct {
	Sender *Node
	// Err is the error of the first request.
	Err error

	submission client.Submission
	receipt    client.Receipt
	mayBeLost  bool
	// submittedAt and settledAt are by the host's clock. The offsets lead from those to the network's time.
	submittedAt, settledAt             time.Time
	submissionOffset, settlementOffset time.Duration
}

// Tips is a list of submissions.
type Tips []*Tip

// Submit sends one request and records its answer. It overwrites the start of a copy of the payload with a unique text.
func (node *Node) Submit(submission client.Submission) *Tip {
	network := node.Network
	submission.IdempotencyKey = rand.Text()
	submission.AcceptsExposure = node.Program == PresentProgram // The roster of an upgraded network lacks not_anonymous.
	marker := rand.Text()
	submission.Payload = append([]byte(marker), submission.Payload[min(len(marker), len(submission.Payload)):]...)
	tip := &Tip{Sender: node, submission: submission, submittedAt: time.Now()}
	ctx, cancel := context.WithTimeout(network.ctx, requestTimeout)
	defer cancel()
	receipt, err := node.Client.Submit(ctx, submission, 0)
	if tip.Err = err; errors.Is(err, client.ErrOutcomeUnknown) {
		receipt.State = StateUnknown
	} else if err != nil {
		receipt.State = StateRefused
	}
	network.mutex.Lock()
	defer network.mutex.Unlock()
	tip.submissionOffset = network.clockOffset
	tip.recordReceipt(receipt)
	network.tips, node.unsettledTips = append(network.tips, tip), append(node.unsettledTips, tip)
	return tip
}

// SubmitUntilAnswered repeats Submit while the node is busy, for at most timeout.
func (node *Node) SubmitUntilAnswered(timeout time.Duration, submission client.Submission) (tip *Tip) {
	node.Network.Helper()
	isAnswered := node.Network.Poll(timeout, func() bool {
		tip = node.Submit(submission)
		return client.GetErrorCode(tip.Err) != client.CodeBusy
	})
	node.Network.Check(isAnswered, "%s is still busy after %v: %v", node.Name, timeout, tip.Err)
	return tip
}

// Store returns a tip that the node has stored.
func (node *Node) Store(submission client.Submission) *Tip {
	node.Network.Helper()
	tip := node.SubmitUntilAnswered(time.Minute, submission)
	node.Network.Check(tip.Err == nil, "%s has not stored a tip: %v", node.Name, tip.Err)
	return tip
}

// StoreMany calls Store count times.
func (node *Node) StoreMany(count int, submission client.Submission) (tips Tips) {
	node.Network.Helper()
	for range count {
		tips = append(tips, node.Store(submission))
	}
	return tips
}

// Broadcast returns a tip that the node has accepted.
func (node *Node) Broadcast(submission client.Submission) *Tip {
	node.Network.Helper()
	return node.BroadcastMany(1, submission)[0]
}

// BroadcastMany stores count tips, and waits until they are accepted.
func (node *Node) BroadcastMany(count int, submission client.Submission) Tips {
	node.Network.Helper()
	tips := node.StoreMany(count, submission)
	node.Network.WaitUntilAccepted(time.Minute, tips...)
	return tips
}

// Broadcast stores one tip at each node, and waits until all are accepted.
func (group Group) Broadcast(submission client.Submission) (tips Tips) {
	group[0].Network.Helper()
	for _, node := range group {
		tips = append(tips, node.Store(submission))
	}
	group[0].Network.WaitUntilAccepted(time.Minute, tips...)
	return tips
}

func (tip *Tip) recordReceipt(receipt client.Receipt) {
	network := tip.Sender.Network
	if receipt.ID == "" {
		tip.receipt.State = receipt.State
	} else if tip.receipt.ID == "" || tip.receipt.ID == receipt.ID {
		tip.receipt = receipt
	} else {
		network.Errorf("%s has changed its ID to %s", tip.describe(), receipt.ID)
	}
	tip.settledAt, tip.settlementOffset = time.Now(), network.clockOffset
}

func (tip *Tip) isSettled() bool {
	return tip.receipt.State != client.StatePending && tip.receipt.State != StateUnknown
}

func (tip *Tip) describe() string {
	return fmt.Sprintf("the %s tip %.8s of %s (channel %q, sequence %d, submitted at %s)", tip.receipt.State, tip.receipt.ID,
		tip.Sender.Name, tip.submission.Channel, tip.receipt.Sequence, tip.submittedAt.Add(tip.submissionOffset).UTC().Format(time.StampMilli))
}

// pollTips looks up the oldest unsettled tips by their keys, because only those find an accepted tip after a restart.
func (node *Node) pollTips() {
	network := node.Network
	network.mutex.Lock()
	node.unsettledTips = slices.DeleteFunc(node.unsettledTips, (*Tip).isSettled)
	tips := slices.Clone(node.unsettledTips)
	network.mutex.Unlock()
	pendingCounts := map[bool]int{} // by IsPublic, so that slow anonymous tips hide no feed's acceptance
	for _, tip := range tips {
		if isPublic := tip.submission.IsPublic; pendingCounts[isPublic] < maxPendingLookups && !tip.lookUp() {
			pendingCounts[isPublic]++
		}
	}
}

func (tip *Tip) lookUp() (isSettled bool) {
	network, lookup := tip.Sender.Network, tip.submission
	lookup.IsLookup = true
	ctx, cancel := context.WithTimeout(network.ctx, requestTimeout)
	defer cancel()
	receipt, err := tip.Sender.Client.Submit(ctx, lookup, 0)
	switch code := client.GetErrorCode(err); {
	case code == client.CodeBroadcastFailed:
		receipt.State = client.StateFailed
	case code == client.CodeOutcomeUnknown:
		receipt.State = StateForgotten
	case err != nil:
		return false
	}
	network.mutex.Lock()
	defer network.mutex.Unlock()
	tip.recordReceipt(receipt)
	return tip.isSettled()
}

// GetReceipt returns the latest answer.
func (tip *Tip) GetReceipt() client.Receipt {
	tip.Sender.Network.mutex.Lock()
	defer tip.Sender.Network.mutex.Unlock()
	return tip.receipt
}

// GetPayload returns the submitted bytes.
func (tip *Tip) GetPayload() []byte { return tip.submission.Payload }

// AllowFailure lets the tip end without an acceptance.
func (tip *Tip) AllowFailure() {
	tip.Sender.Network.mutex.Lock()
	defer tip.Sender.Network.mutex.Unlock()
	tip.mayBeLost = true
}

// Select returns the tips that are in one of states.
func (tips Tips) Select(states ...client.State) Tips {
	return slices.DeleteFunc(slices.Clone(tips), func(tip *Tip) bool { return !slices.Contains(states, tip.GetReceipt().State) })
}

// SelectStored returns the tips that are pending or accepted.
func (tips Tips) SelectStored() Tips { return tips.Select(client.StatePending, client.StateAccepted) }

// ListTips returns the submissions since start.
func (network *Network) ListTips(start time.Time) Tips {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(network.tips), func(tip *Tip) bool { return tip.submittedAt.Before(start) })
}

// WaitUntilSettled waits until none of tips is pending or unknown.
func (network *Network) WaitUntilSettled(timeout time.Duration, tips ...*Tip) {
	network.Helper()
	unsettled := Tips(tips)
	if !network.Poll(timeout, func() bool {
		unsettled = unsettled.Select(client.StatePending, StateUnknown)
		return len(unsettled) == 0
	}) {
		network.Fatalf("%d of %d tips are not settled after %v, such as %s", len(unsettled), len(tips), timeout, unsettled[0].describe())
	}
}

// WaitUntilAccepted waits until all tips are accepted.
func (network *Network) WaitUntilAccepted(timeout time.Duration, tips ...*Tip) {
	network.Helper()
	network.WaitUntilSettled(timeout, tips...)
	for _, tip := range tips {
		network.Check(tip.GetReceipt().State == client.StateAccepted, "%s is settled; expected accepted", tip.describe())
	}
}

// WaitUntilBacklogAccepted is WaitUntilAccepted for more tips than can be looked up within timeout. That applies
// to the single tips and to the last of each channel, whose acceptance implies that of its predecessors.
func (network *Network) WaitUntilBacklogAccepted(timeout time.Duration, tips ...*Tip) {
	network.Helper()
	deadline := time.Now().Add(timeout)
	network.Nodes.ForEach(func(sender *Node) {
		hasSuccessor := map[string]bool{}
		for _, tip := range slices.Backward(tips) {
			if channel := tip.submission.Channel; tip.Sender == sender && !hasSuccessor[channel] {
				hasSuccessor[channel] = channel != ""
				isTimely := network.Poll(time.Until(deadline), tip.lookUp) && time.Now().Before(deadline)
				network.Check(isTimely, "a tip of %s in channel %q is not settled after %v", sender.Name, channel, timeout)
			}
		}
	})
	network.WaitUntilAccepted(hangTimeout, tips...)
}

// CheckPending checks that there are tips, and that none is accepted or fails for duration.
func (network *Network) CheckPending(duration time.Duration, tips ...*Tip) {
	network.Helper()
	network.Check(len(tips) > 0, "no tip was stored")
	network.CheckNever(duration, "a tip is not pending", func() bool { return len(Tips(tips).Select(client.StatePending)) < len(tips) })
}
