package sim

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
)

// application is the client of one node. It survives the node's crashes, and it
// is the checker's only source of receipts and deliveries.
type application struct {
	// cursor is the next log entry to read.
	cursor inbox.Position
	// open holds the submissions without a final state, in the order of submission.
	open []openSubmission
	// waiting holds the numbers of the submissions that await the node's start, as they do in the daemon.
	waiting  []int
	failures []string
	// networkTimeLag is the most that the node's network time was behind true time at a gap.
	networkTimeLag time.Duration
	// headInCut is the node's head after the latest event, or nil unless it was cut off with an open submission.
	headInCut *headID
}

type openSubmission struct {
	number  int
	id      message.ID
	channel string
	// submittedHour is the hour of the node's network time at the submission.
	submittedHour message.Hour
	// isRestored: the broadcast has survived a rollback. The workload has gone on without it.
	isRestored bool
	// isStored: the node has reported the broadcast as pending.
	isStored bool
	// isDecided: the outbox has held the broadcast as accepted since its write at decidedAt.
	isDecided bool
	decidedAt time.Duration
	// isReportOverdue: the node has seen the end of that write, and did not report the acceptance.
	isReportOverdue bool
}

// resolvedMessages caches checker.Resolve for messages that peers share.
type resolvedMessages map[*message.Message]*checker.Message

// submitPlanned makes a planned submission, or skips it if the node is not running.
func (peer *peer) submitPlanned(number int) {
	if !peer.isRunning() {
		peer.scheduleSuccessor(number)
		return
	}
	peer.simulation.checker.RecordSubmit(number, peer.now)
	if planned := peer.simulation.plan.Submissions[number]; planned.Kill != nil && planned.Kill.When == scenario.KillWhenSubmitted {
		peer.setTimer(peer.now+planned.GetKillDelay(), event{kind: eventKill, number: int32(number)})
	}
	peer.submit(number, message.GetHour(peer.getStatus().Time.Network))
}

func (peer *peer) submit(number int, submittedHour message.Hour) {
	submission := peer.simulation.plan.BuildSubmission(number)
	submission.IdempotencyKey = strconv.Itoa(number)
	submission.Channel = peer.simulation.channelNames.ResolveName(submission.Channel)
	if peer.isChannelWaiting(number) {
		peer.application.waiting = append(peer.application.waiting, number)
		return
	}
	receipt, err := peer.core.Submit(peer.getLocalTime(), submission)
	if busyErr, isBusy := errors.AsType[*outbox.BusyError](err); isBusy && busyErr.IsStarting {
		if peer.application.waiting = append(peer.application.waiting, number); len(peer.application.waiting) == 1 {
			peer.setTimer(peer.now+busyErr.RetryAfter, event{kind: eventResubmit})
		}
	} else if err != nil {
		peer.simulation.checker.RecordRefusal(number, peer.now, classifyRefusal(err))
		if errors.Is(err, outbox.ErrChannelExhausted) && peer.simulation.plan.IsBudgetEnd(number, 0) {
			peer.simulation.channelNames.RecordEnd(submission.Channel)
		}
		peer.scheduleSuccessor(number)
	} else {
		peer.application.open = append(peer.application.open, openSubmission{number: number, id: receipt.ID, channel: submission.Channel, submittedHour: submittedHour})
		peer.handleReceipt(receipt)
	}
	peer.applyActions()
}

// isChannelWaiting reports whether a waiting submission has the same channel as number.
func (peer *peer) isChannelWaiting(number int) bool {
	submissions := peer.simulation.plan.Submissions
	return slices.ContainsFunc(peer.application.waiting, func(earlier int) bool { return submissions[earlier].Channel == submissions[number].Channel })
}

// submitWaiting repeats the waiting submissions. Those of a node that has stopped meanwhile count as refused.
func (peer *peer) submitWaiting() {
	waiting := peer.application.waiting
	peer.application.waiting = nil
	for _, number := range waiting {
		if peer.isRunning() {
			peer.submit(number, message.GetHour(peer.getStatus().Time.Network))
		} else {
			peer.simulation.checker.RecordRefusal(number, peer.now, checker.RefusalBusy)
			peer.scheduleSuccessor(number)
		}
	}
}

func classifyRefusal(err error) checker.Refusal {
	if busy, isBusy := errors.AsType[*outbox.BusyError](err); isBusy {
		if busy.IsSeriesLimit {
			return checker.RefusalSeriesLimit
		}
		return checker.RefusalBusy
	}
	if errors.Is(err, outbox.ErrChannelExhausted) {
		return checker.RefusalChannelExhausted
	}
	return checker.RefusalInvalid
}

// handleReceipt records a state of an open submission. It passes no event to the core.
func (peer *peer) handleReceipt(receipt outbox.Receipt) {
	client := &peer.application
	index := slices.IndexFunc(client.open, func(open openSubmission) bool { return open.id == receipt.ID })
	if index < 0 || receipt.State == outbox.StateStoring {
		return
	}
	open := client.open[index]
	peer.simulation.checker.RecordReceipt(open.number, peer.now, receipt)
	if receipt.Remaining == 0 && peer.simulation.plan.IsBudgetEnd(open.number, receipt.Sequence) {
		peer.simulation.channelNames.RecordEnd(open.channel)
	}
	if receipt.State == outbox.StateAccepted || receipt.State == outbox.StateFailed || receipt.State == outbox.StateListed {
		status := peer.getStatus()
		peer.observeCheckpoints(append(status.Chain.Unreplicated, status.Chain.HeadCheckpoint)...)
		peer.simulation.checker.RecordOutcomeTime(open.number, status.Time.Network)
	}
	// Only a write that a crash or a pause interrupted dates an acceptance before its report.
	if open.isDecided && !open.isReportOverdue && peer.runningSince > open.decidedAt {
		peer.simulation.checker.RecordReportDelay(open.number, peer.now-open.decidedAt)
	}
	if kill := peer.simulation.plan.Submissions[open.number].Kill; kill != nil && !open.isRestored {
		isNewlyPending := receipt.State == outbox.StatePending && !open.isStored
		if (kill.When == scenario.KillWhenPending && isNewlyPending) ||
			(kill.When == scenario.KillWhenAccepted && receipt.State == outbox.StateAccepted) {
			peer.setTimer(peer.now, event{kind: eventKill, number: int32(open.number)})
		}
	}
	if receipt.State == outbox.StatePending {
		client.open[index].isStored = true
		return
	}
	client.open = slices.Delete(client.open, index, index+1)
	peer.simulation.checker.ResetRepeats(open.number)
	if !open.isRestored {
		peer.scheduleSuccessor(open.number)
	}
}

// recordDecisions takes each snapshot that the node writes or starts from.
func (peer *peer) recordDecisions(snapshot *outbox.Snapshot) {
	for index := range peer.application.open {
		open := &peer.application.open[index]
		if !open.isDecided {
			open.decidedAt = peer.now
		}
		open.isDecided = slices.ContainsFunc(snapshot.Records, func(record outbox.Record) bool {
			return record.Receipt.State == outbox.StateAccepted && record.Receipt.ID == open.id
		})
	}
}

// markOverdueReports follows the actions at the end of a write, which may begin the next one.
func (peer *peer) markOverdueReports() {
	for index := range peer.application.open {
		if open := &peer.application.open[index]; open.isDecided && open.decidedAt < peer.now {
			open.isReportOverdue = true
		}
	}
}

// scheduleSuccessor releases the submission that waits for the outcome of number.
func (peer *peer) scheduleSuccessor(number int) {
	submissions := peer.simulation.plan.Submissions
	if next := submissions[number].Next; next != scenario.None && !peer.simulation.checker.EndsChain(number, peer.now) {
		peer.setTimer(max(peer.now, submissions[next].At), event{kind: eventSubmit, number: int32(next)})
	}
}

// reconnectApplication resumes after a start. The application polls its pending
// broadcasts and repeats the unanswered ones. After a loss of data the workload goes on
// without either, but a pending broadcast that the old disk has is still polled.
func (peer *peer) reconnectApplication(hasLostData bool) {
	client := &peer.application
	if hasLostData {
		peer.recorder.BeginLog(peer.now)
		client.cursor = 0
	}
	peer.readLog()
	interrupted := client.open
	client.open = nil
	for _, open := range interrupted {
		peer.simulation.checker.ResetRepeats(open.number)
		switch {
		case hasLostData:
			if !open.isRestored {
				peer.scheduleSuccessor(open.number)
			}
			if receipt, isKnown := peer.core.GetReceipt(open.id); isKnown && open.isStored {
				open.isRestored = true
				client.open = append(client.open, open)
				peer.simulation.checker.RecordRestore(open.number, peer.now)
				peer.handleReceipt(receipt)
			}
		case !open.isStored:
			peer.submit(open.number, open.submittedHour)
		default:
			receipt, isKnown := peer.core.GetReceipt(open.id)
			if !isKnown {
				client.failures = append(client.failures,
					fmt.Sprintf("peer %d restarted at %.1f s and no longer knows its pending broadcast %d", peer.index, peer.now.Seconds(), open.number))
				continue
			}
			client.open = append(client.open, open)
			peer.handleReceipt(receipt)
		}
	}
}

// readLog passes the newly synced entries to the checker.
func (peer *peer) readLog() {
	log, client := peer.disk.log, &peer.application
	if client.cursor < log.Start() {
		peer.recorder.RecordRetentionGap(peer.getLatestTrueTime(log.GetRemovedUntil()))
		client.cursor = log.Start()
	}
	for ; client.cursor < log.SyncedEnd(); client.cursor++ {
		if delivered := log.GetMessage(client.cursor); delivered != nil {
			resolved := peer.resolveMessage(delivered)
			peer.recorder.RecordDelivery(peer.now, resolved)
			peer.recorder.RecordDeliveredHour(peer.now, resolved, delivered.Hour())
		} else if gap, isGap := log.ReadGap(client.cursor); isGap {
			peer.recordGap(gap)
		}
	}
}

// recordReleases passes the messages that a tick has appended from position on to the checker. A leaf releases in a tick.
func (peer *peer) recordReleases(position inbox.Position) {
	for log := peer.disk.log; position < log.End(); position++ {
		if released := log.GetMessage(position); released != nil {
			peer.recorder.RecordRelease(peer.now, peer.resolveMessage(released))
		}
	}
}

func (peer *peer) recordGap(gap inbox.Gap) {
	if gap.IsSkip() {
		peer.recorder.RecordSkippedID(peer.now, gap.GetSkippedID())
		return
	}
	if gap.IsChannelGap() {
		peer.recorder.RecordChannelGap(gap.Tag, gap.Sequence)
		return
	}
	if gap.HasTag() {
		peer.recorder.RecordBlockedGap()
		return
	}
	peer.observeCheckpoints(peer.getStatus().Chain.HeadCheckpoint)
	peer.recorder.RecordGapInterval(peer.now, gap.From, gap.Until)
	peer.recorder.RecordTimeGap(peer.getEarliestTrueTime(gap.From), peer.getLatestTrueTime(gap.Until))
}

// getEarliestTrueTime converts the start of a gap for the checker, which uses true time.
func (peer *peer) getEarliestTrueTime(from clock.Network) time.Duration {
	return from.Sub(clock.Network(epoch)) - max(sumNetworkTimeSteps(peer.simulation.plan), 0)
}

// getLatestTrueTime converts the end of a gap. Network time is a median of clocks, and so
// errs by up to their spread.
func (peer *peer) getLatestTrueTime(until clock.Network) time.Duration {
	plan := peer.simulation.plan
	latest := until.Sub(clock.Network(epoch)) - min(sumNetworkTimeSteps(plan), 0) + peer.measureNetworkTimeLag()
	return min(latest, peer.now) + plan.Clock.Spread.Duration()
}

// measureNetworkTimeLag returns how far network time has fallen behind because it stopped with
// nearly all hosts. It is the node's observed lag, and at most the duration of those suspensions.
func (peer *peer) measureNetworkTimeLag() time.Duration {
	plan, client := peer.simulation.plan, &peer.application
	var maxLag time.Duration
	for _, fault := range plan.Faults {
		if fault.Kind == scenario.FaultSuspend && fault.Share > 0.5 {
			maxLag += fault.Duration.Duration()
		}
	}
	if maxLag > 0 {
		networkTime := peer.getStatus().Time.Network.Sub(clock.Network(epoch))
		lag := peer.now + min(sumNetworkTimeSteps(plan), 0) - networkTime
		client.networkTimeLag = max(client.networkTimeLag, min(lag, maxLag))
	}
	return client.networkTimeLag
}

// sumNetworkTimeSteps adds up the steps of all clocks together, which network time follows.
func sumNetworkTimeSteps(plan *scenario.Plan) (sum time.Duration) {
	for _, fault := range plan.Faults {
		if fault.Kind == scenario.FaultClockStep && fault.Share == 1 {
			sum += fault.Step.Duration()
		}
	}
	return sum
}

// resolveMessage verifies a payload. With the real cipher suite every peer has
// its own copy, and each is verified.
func (peer *peer) resolveMessage(delivered *message.Message) *checker.Message {
	resolved := peer.worker.resolved[delivered]
	if resolved == nil {
		resolved = peer.simulation.checker.Resolve(delivered.ID(), delivered.Tag(), delivered.Sequence(), delivered.Payload())
		if delivered.Form() == message.FormRenewed {
			peer.simulation.checker.RecordRenewal(resolved)
		}
		if peer.simulation.plan.CipherSuite == scenario.CipherSuiteFast {
			peer.worker.resolved[delivered] = resolved
		}
	}
	return resolved
}
