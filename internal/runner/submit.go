package runner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"treecast/client"
	"treecast/internal/checker"
	"treecast/internal/outbox"
	"treecast/internal/scenario"
)

// acceptanceTimeout is how long one request waits for acceptance.
const acceptanceTimeout = 30 * time.Second

var refusalByCode = map[client.ErrorCode]checker.Refusal{
	client.CodeBusy:             checker.RefusalBusy,
	client.CodeChannelExhausted: checker.RefusalChannelExhausted,
	client.CodeStorageFailed:    checker.RefusalStorage,
}

var stateByName = map[client.State]outbox.State{
	client.StatePending:  outbox.StatePending,
	client.StateAccepted: outbox.StateAccepted,
	client.StateFailed:   outbox.StateFailed,
}

// dispatchSubmissions starts each submission at its time, whatever the state of
// earlier ones. Chained submissions run in their predecessor's goroutine.
func (run *runner) dispatchSubmissions(ctx context.Context) {
	submissions := run.plan.Submissions
	for first := range submissions {
		if submissions[first].IsChained {
			continue
		}
		if !run.sleepUntil(ctx, submissions[first].At) {
			return
		}
		run.tasks.Go(func() {
			for number := first; number != scenario.None && run.sleepUntil(ctx, submissions[number].At); number = submissions[number].Next {
				run.submit(ctx, submissions[number])
			}
		})
	}
}

// submit makes one submission and records each answer up to the final one.
func (run *runner) submit(ctx context.Context, planned scenario.Submission) {
	sender := run.peers[planned.Sender]
	sender.controlMutex.Lock()
	isAvailable, diskCtx := sender.pid != 0 && !sender.isPaused, sender.diskCtx
	sender.controlMutex.Unlock()
	if !isAvailable {
		return
	}
	built := run.plan.BuildSubmission(planned.Number)
	submission := client.Submission{
		Payload: built.Payload, Channel: built.Channel, IsUnlimited: built.IsUnlimited,
		IdempotencyKey: fmt.Sprintf("submission-%d", planned.Number),
	}
	run.submittedCount.Add(1)
	run.record(sender, func(at time.Duration) { run.checker.RecordSubmit(planned.Number, at) })
	receipt, err := sender.Client.StoreSubmission(diskCtx, submission)
	if err != nil {
		run.recordError(sender, planned.Number, err)
		return
	}
	run.recordReceipt(sender, planned.Number, receipt)
	run.killSender(ctx, planned, scenario.KillWhenPending)
	if receipt, err = waitUntilFinal(diskCtx, sender.Client, submission, receipt); err != nil {
		run.addFailure(sender, "lost track of the pending broadcast %d: %v", planned.Number, err)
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

func (run *runner) recordError(sender *peer, number int, err error) {
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return // it stays unanswered
	}
	code := client.GetErrorCode(err)
	refusal, isExpected := refusalByCode[code]
	run.record(sender, func(time.Duration) {
		switch {
		case code == "": // no connection: the process has just been killed or does not listen yet
			run.checker.RecordSkip(number)
		case isExpected:
			run.checker.RecordRefusal(number, refusal)
		default:
			run.checker.RecordRefusal(number, checker.RefusalInvalid)
		}
	})
}

func (run *runner) recordReceipt(sender *peer, number int, receipt client.Receipt) {
	id, tag, err := parseIdentity(receipt.ID, receipt.Tag)
	state, isKnown := stateByName[receipt.State]
	if err != nil || !isKnown {
		run.addFailure(sender, "answered broadcast %d with the malformed receipt %+v", number, receipt)
		return
	}
	run.record(sender, func(at time.Duration) {
		run.checker.RecordReceipt(number, at, outbox.Receipt{ID: id, Tag: tag, Sequence: receipt.Sequence, State: state})
	})
}
