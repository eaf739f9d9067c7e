package networktest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"treecast/client"
)

// gapTolerance covers the rounding of a gap's bounds to seconds.
const gapTolerance = time.Second

// CheckPromises stops the load, and checks the record of all clients:
//
//   - No node has exited by itself, and each running one becomes ready.
//   - Each stored tip of a running node is accepted, unless its disk was lost or Tip.AllowFailure was called.
//   - P1: each running node has every accepted tip, within DeliveryTimeout of the acceptance or of its own last fault.
//     Only after Group.AllowGaps may it have a gap instead, and each time gap must cover a tip that it lacks.
//   - P2, P3: no reader has got a tip twice, altered or out of order, or a message that is neither a Tip, nor the argument
//     of a command, nor permitted by AllowMessages.
//   - P5: no reader has got a refused tip.
func (network *Network) CheckPromises() {
	network.Helper()
	network.StopLoads()
	running := network.Nodes.Filter((*Node).isResponsive)
	running.WaitUntilReady(SetupTimeout)
	tips := network.ListTips(time.Time{})
	network.WaitUntilSettled(SetupTimeout, slices.DeleteFunc(slices.Clone(tips), func(tip *Tip) bool { return !slices.Contains(running, tip.Sender) })...)
	checkCompleteness := func() (err error) {
		network.mutex.Lock()
		defer network.mutex.Unlock()
		for _, node := range running {
			err = errors.Join(err, node.addName(node.getLog().checkCompleteness(tips, node.MayHaveGaps)))
		}
		return err
	}
	time.Sleep(2 * readInterval) // Each reader has then tried its cursor at the present process.
	network.Poll(DeliveryTimeout, func() bool { return checkCompleteness() == nil })
	err := checkCompleteness()
	network.Logf("%d submissions, %d accepted, %d refused", len(tips), len(tips.Select(client.StateAccepted)), len(tips.Select(StateRefused)))

	network.mutex.Lock()
	defer network.mutex.Unlock()
	for _, node := range network.Nodes {
		for _, log := range node.logs {
			err = errors.Join(err, node.addName(log.checkEntries(tips, node.MayHaveGaps, network.isAllowed)))
		}
	}
	network.CheckNoError(errors.Join(err, checkOutcomes(tips)))
}

// AllowMessages lets readers get the messages without a Tip for which isAllowed is true.
func (network *Network) AllowMessages(isAllowed func(client.Entry) bool) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.messageFilters = append(network.messageFilters, isAllowed)
}

// AllowPayloads is AllowMessages for what a test submits without Node.Submit.
func (network *Network) AllowPayloads(payloads ...string) {
	network.AllowMessages(func(entry client.Entry) bool { return slices.Contains(payloads, string(entry.Payload)) })
}

func (network *Network) isAllowed(entry client.Entry) bool {
	return slices.ContainsFunc(network.messageFilters, func(isAllowed func(client.Entry) bool) bool { return isAllowed(entry) })
}

func (node *Node) addName(err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", node.Name, err)
	}
	return nil
}

func checkOutcomes(tips Tips) error {
	for _, tip := range tips {
		if state := tip.receipt.State; !tip.mayBeLost && (state == client.StateFailed || state == client.StateListed || state == StateForgotten && tip.receipt.ID != "") {
			return fmt.Errorf("%s was stored; expected accepted", tip.describe())
		}
	}
	return nil
}

// isCoveredBy reports whether entry is a time gap that overlaps the time in which the tip was pending.
func (tip *Tip) isCoveredBy(entry client.Entry) bool {
	return entry.Gap != nil && entry.Gap.Kind == client.GapTime &&
		!tip.submittedAt.Add(tip.submissionOffset).After(entry.Gap.Until.Add(gapTolerance)) &&
		(!tip.isSettled() || !tip.settledAt.Add(tip.settlementOffset).Before(entry.Gap.From.Add(-gapTolerance)))
}

func (log *readerLog) isLacking(tip *Tip) bool {
	_, isDelivered := log.deliveryByID[tip.receipt.ID]
	return !isDelivered && tip.receipt.State != StateRefused
}

func (log *readerLog) checkCompleteness(tips Tips, mayHaveGaps bool) error {
	removedCount := log.removedCount
	for _, tip := range tips {
		if tip.receipt.State != client.StateAccepted || !log.isLacking(tip) || slices.ContainsFunc(log.entries, tip.isCoveredBy) {
			continue
		}
		// A removed entry may have been a time gap, which stands for any number of tips.
		if tip.submittedAt.After(log.removedUntil) || removedCount == 0 && !mayHaveGaps {
			return fmt.Errorf("P1: %s is missing without a gap", tip.describe())
		}
		removedCount -= min(removedCount, 1)
	}
	return nil
}

func (log *readerLog) checkEntries(tips Tips, mayHaveGaps bool, isAllowed func(client.Entry) bool) error {
	return errors.Join(log.checkMessages(tips, isAllowed), log.checkOrder(), log.checkGaps(tips, mayHaveGaps))
}

func (log *readerLog) checkMessages(tips Tips, isAllowed func(client.Entry) bool) error {
	tipByID, tipByPayload, isDelivered := map[string]*Tip{}, map[string]*Tip{}, map[string]bool{}
	for _, tip := range tips {
		tipByID[tip.receipt.ID], tipByPayload[string(tip.submission.Payload)] = tip, tip
	}
	for _, entry := range log.entries {
		if entry.Gap != nil {
			continue
		}
		if isDelivered[entry.ID] {
			return fmt.Errorf("P2: message %.8s was delivered twice", entry.ID)
		}
		isDelivered[entry.ID] = true
		if tipByID[entry.ID] == nil && tipByPayload[string(entry.Payload)] == nil && !isAllowed(entry) {
			return fmt.Errorf("P2: nobody has submitted message %.8s, with the payload %.40q", entry.ID, entry.Payload)
		}
		for _, tip := range []*Tip{tipByID[entry.ID], tipByPayload[string(entry.Payload)]} {
			if tip == nil {
				continue
			}
			if err := tip.checkDelivery(entry, log.deliveryByID[entry.ID]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (tip *Tip) checkDelivery(entry client.Entry, delivered delivery) error {
	receipt := tip.receipt
	delay := min(delivered.readAt.Sub(tip.settledAt), delivered.readAt.Sub(delivered.healthySince))
	switch {
	case receipt.State == StateRefused:
		return fmt.Errorf("P5: %s was delivered after the answer %w", tip.describe(), tip.Err)
	case !bytes.Equal(entry.Payload, tip.submission.Payload) || receipt.ID != "" && (entry.ID != receipt.ID || entry.Sequence != receipt.Sequence):
		return fmt.Errorf("P2: message %.8s with sequence %d differs from %s", entry.ID, entry.Sequence, tip.describe())
	case delivered.hasSlowLink && tip.settledAt.Before(delivered.healthySince): // History gets only the spare bandwidth.
	case receipt.State == client.StateAccepted && delay > DeliveryTimeout:
		return fmt.Errorf("P1: %s was delivered after %v", tip.describe(), delay)
	}
	return nil
}

func (log *readerLog) checkOrder() error {
	// The first entry of a channel after removed or unreadable entries may skip sequences.
	lastSequences, lastIndexes, removalIndex := map[string]uint32{}, map[string]int{}, -1
	for index, entry := range log.entries {
		if entry.Gap != nil && entry.Gap.Kind != client.GapChannel {
			if entry.Gap.Kind == client.GapRetention || entry.Gap.Kind == client.GapUnreadable {
				removalIndex = index
			}
			continue
		}
		last, maySkip := lastSequences[entry.Tag], entry.Gap != nil || removalIndex >= lastIndexes[entry.Tag]
		if entry.Sequence <= last || entry.Sequence > last+1 && !maySkip {
			return fmt.Errorf("P3: sequence %d of channel %.8s follows %d", entry.Sequence, entry.Tag, last)
		}
		lastSequences[entry.Tag], lastIndexes[entry.Tag] = entry.Sequence, index
	}
	return nil
}

func (log *readerLog) checkGaps(tips Tips, mayHaveGaps bool) error {
	for index, entry := range log.entries {
		switch {
		case entry.Gap == nil, entry.Gap.Kind == client.GapRetention && index == 0 && log.isRestored:
		case !mayHaveGaps:
			return fmt.Errorf("the gap %+v is unexpected", *entry.Gap)
		case entry.Gap.Kind == client.GapTime && !log.mayHaveNeedlessGaps && !slices.ContainsFunc(tips, func(tip *Tip) bool { return log.isLacking(tip) && tip.isCoveredBy(entry) }):
			return fmt.Errorf("the gap %+v covers no missing tip", *entry.Gap)
		}
	}
	return nil
}
