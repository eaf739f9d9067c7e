package defect

import (
	"errors"
	"math"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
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
