package runner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/record"
	"treecast/internal/lab/scenario"
)

// acceptanceTimeout is how long one request waits for acceptance.
const acceptanceTimeout = 30 * time.Second

const lostReceiptFormat = "lost track of the pending broadcast %d: %v"

var refusalByCode = map[client.ErrorCode]checker.Refusal{
	client.CodeBusy:              checker.RefusalBusy,
	client.CodeSubmissionExpired: checker.RefusalExpired,
	client.CodeChannelExhausted:  checker.RefusalChannelExhausted,
	client.CodeStorageFailed:     checker.RefusalStorage,
}

var stateByName = map[client.State]outbox.State{
	client.StatePending:  outbox.StatePending,
	client.StateAccepted: outbox.StateAccepted,
	client.StateListed:   outbox.StateListed,
	client.StateFailed:   outbox.StateFailed,
}

// dispatchSubmissions starts each submission at its time, whatever the state of
// earlier ones. Chained submissions run in their predecessor's goroutine. A
// restarted host skips those that were due before now.
func (run *runner) dispatchSubmissions(ctx context.Context) {
	submissions, skipBefore := run.plan.Submissions, time.Duration(0)
	if run.writer.Previous.Exists {
		skipBefore = run.now()
	}
	for first := range submissions {
		if submissions[first].IsChained || run.peerByIndex[submissions[first].Sender] == nil {
			continue
		}
		if !run.sleepUntil(ctx, submissions[first].At) {
			return
		}
		run.tasks.Go(func() {
			for number := first; number != scenario.None && run.sleepUntil(ctx, submissions[number].At); number = submissions[number].Next {
				// Several hosts cannot extend the drain, and every submission needs its whole limit.
				if submissions[number].IsChained && len(run.peers) < run.plan.PeerCount && run.now() > run.plan.DrainStart {
					return
				}
				if submissions[number].At >= skipBefore {
					run.submit(ctx, submissions[number])
				}
			}
		})
	}
}

// submit makes one submission and records each answer up to the final one.
func (run *runner) submit(ctx context.Context, planned scenario.Submission) {
	sender := run.peerByIndex[planned.Sender]
	sender.controlMutex.Lock()
	isAvailable, diskCtx := sender.pid != 0 && !sender.isPaused, sender.diskCtx
	sender.controlMutex.Unlock()
	if !isAvailable {
		return
	}
	built := run.plan.BuildSubmission(planned.Number)
	submission := client.Submission{
		Payload: built.Payload, Channel: run.channelNames.ResolveName(built.Channel), IsUnlimited: built.IsUnlimited, IsPublic: built.IsPublic,
		IdempotencyKey: fmt.Sprintf("submission-%d", planned.Number),
	}
	run.submittedCount.Add(1)
	run.recordDurably(sender, record.Event{Kind: record.KindSubmit, Number: planned.Number})
	run.killSender(ctx, planned, scenario.KillWhenSubmitted)
	requestedAt := run.now()
	receipt, err := sender.Client.StoreSubmission(diskCtx, submission)
	recordBudgetEnd := func() {
		if (hasNoRemaining(receipt) || client.GetErrorCode(err) == client.CodeChannelExhausted) && run.plan.IsBudgetEnd(planned.Number, receipt.Sequence) {
			run.channelNames.RecordEnd(submission.Channel)
		}
	}
	recordBudgetEnd()
	defer recordBudgetEnd()
	if err != nil {
		run.recordError(sender, planned.Number, requestedAt, err)
		return
	}
	run.killSender(ctx, planned, scenario.KillWhenPending)
	run.recordReceipt(sender, planned.Number, receipt)
	if receipt, err = waitUntilFinal(diskCtx, sender.Client, submission, receipt); err != nil {
		run.addFailure(sender, lostReceiptFormat, planned.Number, err)
		return
	}
	if receipt.State == client.StatePending { // The run has ended, or the sender has lost its disk.
		run.startRequiredTask(func() { run.followRestored(ctx, sender, planned.Number, receipt.ID) })
		return
	}
	if receipt.State == client.StateAccepted {
		run.acceptedCount.Add(1)
		run.killSender(ctx, planned, scenario.KillWhenAccepted)
	}
	run.recordReceipt(sender, planned.Number, receipt)
}

// waitUntilFinal repeats the request, which the node answers at the moment of
// acceptance. After an error, such as a restart, it polls instead.
func waitUntilFinal(ctx context.Context, node *client.Client, submission client.Submission, receipt client.Receipt) (client.Receipt, error) {
	for receipt.State == client.StatePending {
		repeated, err := node.Submit(ctx, submission, acceptanceTimeout)
		if err != nil {
			return node.WaitUntilFinal(ctx, receipt)
		}
		if repeated.ID != receipt.ID {
			return receipt, fmt.Errorf("one idempotency key gave the IDs %s and %s", receipt.ID, repeated.ID)
		}
		receipt = repeated
	}
	return receipt, nil
}

func (run *runner) recordError(sender *peer, number int, requestedAt time.Duration, err error) {
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return // it stays unanswered
	}
	code := client.GetErrorCode(err)
	refusal, isExpected := refusalByCode[code]
	event := record.Event{Kind: record.KindRefusal, Number: number, Refusal: refusal, Text: err.Error()}
	switch {
	case code == "": // no connection: the process has just been killed or does not listen yet
		event.Kind, event.At = record.KindSkip, requestedAt
	case !isExpected:
		event.Refusal = checker.RefusalInvalid
	}
	run.recordDurably(sender, event)
}

func (run *runner) recordReceipt(sender *peer, number int, receipt client.Receipt) {
	_, _, err := getReceiptIdentity(receipt).Parse()
	state, isKnown := stateByName[receipt.State]
	if err != nil || !isKnown {
		run.addFailure(sender, "answered broadcast %d with the malformed receipt %+v", number, receipt)
		return
	}
	run.recordDurably(sender, record.Event{Kind: record.KindReceipt, Number: number, State: state, HasNoRemaining: hasNoRemaining(receipt), Identity: getReceiptIdentity(receipt)})
}

func hasNoRemaining(receipt client.Receipt) bool {
	return receipt.Remaining != nil && *receipt.Remaining == 0
}

func getReceiptIdentity(receipt client.Receipt) record.Identity {
	return record.Identity{ID: receipt.ID, Tag: receipt.Tag, Sequence: receipt.Sequence}
}
