package defect

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/core/relay"
	"treecast/internal/core/schedule"
	"treecast/internal/core/uplink"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/csprng"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// receiptEditor changes each state that the node reports for a broadcast.
type receiptEditor struct {
	node.Core
	edit func(receipt *outbox.Receipt)
}

func newReceiptEditor(edit func(receipt *outbox.Receipt)) Wrapper {
	return func(core node.Core, _ node.Config) node.Core { return receiptEditor{core, edit} }
}

func (core receiptEditor) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	for index := range actions.Receipts {
		core.edit(&actions.Receipts[index])
	}
	return actions
}

// acceptEarly accepts a broadcast as soon as it is stored, without evidence of spread.
func acceptEarly(receipt *outbox.Receipt) {
	if receipt.State == outbox.StatePending {
		receipt.State = outbox.StateAccepted
	}
}

func neverAccept(receipt *outbox.Receipt) {
	if receipt.State == outbox.StateAccepted {
		receipt.State = outbox.StatePending
	}
}

func failInsteadOfAccepting(receipt *outbox.Receipt) {
	if receipt.State == outbox.StateAccepted {
		receipt.State = outbox.StateFailed
	}
}

func reverseSequence(receipt *outbox.Receipt) { receipt.Sequence = math.MaxUint32 - receipt.Sequence }

// receiptForgetter does not know its pending broadcasts when asked after a restart.
type receiptForgetter struct{ node.Core }

func (receiptForgetter) GetReceipt(message.ID) (outbox.Receipt, bool) { return outbox.Receipt{}, false }

// refusedSender answers busy, and sends the broadcast all the same.
type refusedSender struct{ node.Core }

func (core refusedSender) Submit(now clock.Local, submission outbox.Submission) (outbox.Receipt, error) {
	if _, err := core.Core.Submit(now, submission); err != nil {
		return outbox.Receipt{}, err
	}
	return outbox.Receipt{}, &outbox.BusyError{Reason: "defect send-refused", RetryAfter: time.Second}
}

// submissionSwallower neither stores nor refuses a submission.
type submissionSwallower struct{ node.Core }

func (submissionSwallower) Submit(clock.Local, outbox.Submission) (outbox.Receipt, error) {
	return outbox.Receipt{State: outbox.StateStoring}, nil
}

// submissionRefuser refuses with an error that is not busy.
type submissionRefuser struct{ node.Core }

func (submissionRefuser) Submit(clock.Local, outbox.Submission) (outbox.Receipt, error) {
	return outbox.Receipt{}, errors.New("defect refuse-valid")
}

// copySender uploads each first-layer cell twice.
type copySender struct{ node.Core }

func (core copySender) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	for _, outgoing := range actions.Packets {
		if cell := outgoing.Packet.Cell; cell != nil && cell.Layer == 1 {
			actions.Packets = append(actions.Packets, outgoing)
		}
	}
	return actions
}

// repeater sends further trees with a broadcast that has returned, until that is accepted.
type repeater struct {
	node.Core
	records []outbox.Record
	relay   *relay.Relay
	output  wire.Output
}

func newRepeater(wrapped node.Core, config node.Config) node.Core {
	core, random := &repeater{Core: wrapped}, csprng.New(config.Seed)
	core.relay = relay.New(relay.Config{
		Roster: config.Roster, Schedule: schedule.New(config.Roster), Self: config.Self, HeaderCipher: config.HeaderCipher, Random: random,
		Availability: availability.NewTracker(availability.Config{Roster: config.Roster, Self: config.Self, Output: &core.output}, rand.New(random), 0),
		Uplink:       uplink.NewBudget(config.UploadMbitPerSecond), Output: &core.output, Counters: &counter.Set{},
		TakeContent: core.takeContent, RecordTree: func(*message.Message) {}, IsTimeProven: func() bool { return true },
	})
	return core
}

func (core *repeater) takeContent(relay.Offer) relay.Content {
	for _, record := range core.records {
		if receipt, _ := core.GetReceipt(record.Receipt.ID); receipt.HasSpread {
			return relay.Content{Message: record.Message}
		}
	}
	return relay.Content{}
}

func (core *repeater) Tick(now clock.Local) {
	core.Core.Tick(now)
	core.relay.Tick(core.GetStatus(now).Time, false)
}

func (core *repeater) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	if actions.OutboxWrite != nil {
		core.records = actions.OutboxWrite.Records
	}
	actions.Packets = append(actions.Packets, core.output.Take().Packets...)
	return actions
}

// lateFailer withholds each acceptance until the floor has passed the broadcast, and then reports a failure.
type lateFailer struct {
	node.Core
	head     chain.Header
	withheld []withheldReceipt
}

type withheldReceipt struct {
	outbox.Receipt
	listedEnd chain.Position
}

func (core *lateFailer) Tick(now clock.Local) {
	core.Core.Tick(now)
	core.head = core.GetStatus(now).Chain.Head
}

func (core *lateFailer) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	for index, receipt := range actions.Receipts {
		if receipt.State == outbox.StateAccepted {
			receipt.State, actions.Receipts[index].State = outbox.StateFailed, outbox.StatePending
			core.withheld = append(core.withheld, withheldReceipt{receipt, core.head.Listed.End})
		}
	}
	for len(core.withheld) > 0 && core.withheld[0].listedEnd <= core.head.Floor {
		actions.Receipts, core.withheld = append(actions.Receipts, core.withheld[0].Receipt), core.withheld[1:]
	}
	return actions
}
