package runner

import (
	"context"
	"errors"
	"sync"
	"time"

	"treecast/internal/lab/checker"
	"treecast/internal/lab/record"
	"treecast/internal/lab/scenario"
)

// applyEvents carries out the plan's events, each on all of its peers at once. After
// a restart of the host, it begins with those that fell into the outage.
func (run *runner) applyEvents(ctx context.Context) {
	var lastAppointment chan struct{}
	for _, event := range run.plan.Events[run.countAppliedEvents():] {
		if !run.sleepUntil(ctx, event.At) {
			return
		}
		if event.Kind == scenario.EventIssueEpoch && run.isOperatorHost() {
			previous, done := lastAppointment, make(chan struct{})
			lastAppointment = done
			run.startRequiredTask(func() {
				defer close(done)
				if previous != nil {
					<-previous
				}
				run.issueEpoch(ctx, event)
			})
		}
		var group sync.WaitGroup
		for _, index := range event.Peers {
			if target := run.peerByIndex[index]; target != nil {
				group.Go(func() { run.applyEvent(ctx, target, event) })
			}
		}
		group.Wait()
	}
}

// isOperatorHost selects the one host that signs epochs, so that no two share a number.
func (run *runner) isOperatorHost() bool { return run.peerByIndex[run.plan.Directories[0]] != nil }

// issueEpoch repeats the appointment while other faults prevent it, as an operator would.
func (run *runner) issueEpoch(ctx context.Context, event scenario.Event) {
	for ; ctx.Err() == nil; run.sleepUntil(ctx, run.now()+time.Second) {
		err := run.cluster.AppointDirectories(ctx, event.Directories)
		if err == nil {
			return
		}
		run.printProgress("the directories are not replaced yet: %v", err)
	}
}

func (run *runner) applyEvent(ctx context.Context, target *peer, event scenario.Event) {
	target.controlMutex.Lock()
	defer target.controlMutex.Unlock()
	var err error
	switch event.Kind {
	case scenario.EventCrash:
		target.sampleUsage(ctx)
		run.killProcess(target)
	case scenario.EventStart:
		err = run.restart(ctx, target, event.Disk)
	case scenario.EventCopyDisk:
		err = run.copyDisk(target)
	case scenario.EventPause:
		target.sampleUsage(ctx)
		target.meter.interrupt()
		err = run.setPaused(target, true)
	case scenario.EventResume:
		err = run.setPaused(target, false)
	default: // ListNotApplied reports the other kinds.
	}
	if err != nil {
		run.addFailure(target, "apply the %s event at %s: %v", event.Kind, event.At, err)
	}
}

// killSender carries out a submission's kill, if it is due at point.
func (run *runner) killSender(ctx context.Context, planned scenario.Submission, point scenario.KillPoint) {
	kill, sender := planned.Kill, run.peerByIndex[planned.Sender]
	if kill == nil || kill.When != point {
		return
	}
	run.startRequiredTask(func() {
		time.Sleep(planned.GetKillDelay())
		sender.controlMutex.Lock()
		if point == scenario.KillWhenSubmitted {
			sender.meter.hasMissedSample = true // A sample would let the node finish the submission.
		} else {
			sender.sampleUsage(ctx)
		}
		run.killProcess(sender)
		sender.controlMutex.Unlock()
		start := scenario.Event{At: run.now() + kill.RestartAfter, Kind: scenario.EventStart, Disk: kill.Disk}
		if kill.RestartAfter > 0 && run.sleepUntil(ctx, start.At) {
			run.applyEvent(ctx, sender, start)
		}
	})
}

func (run *runner) restart(ctx context.Context, target *peer, disk scenario.Disk) error {
	if target.pid != 0 {
		return nil
	}
	if err := prepareDisk(target.Config.DataDir, disk); err != nil {
		return err
	}
	if disk.LosesData() {
		target.cancelDisk()
		target.beginDisk(ctx)
		target.cursor = ""
		run.recordDurably(target, record.Event{Kind: record.KindBeginLog})
	}
	if err := run.startProcess(target); err != nil || target.pid == 0 {
		return err
	}
	run.attach(ctx, target)
	return nil
}

func (run *runner) setPaused(target *peer, isPaused bool) error {
	if target.pid == 0 || !canSuspend {
		return nil
	}
	target.isPaused = isPaused
	change := record.Event{Kind: record.KindEndAbsence, Absence: checker.AbsencePaused}
	if isPaused {
		change.Kind = record.KindBeginAbsence
	}
	run.recordEvent(target, change)
	return run.setSuspended(target, isPaused)
}

// copyDisk suspends a running process for the copy, which is then a state that a
// crash could have left.
func (run *runner) copyDisk(target *peer) error {
	if target.pid == 0 || target.isPaused {
		return copyDataDirectory(target.Config.DataDir)
	}
	return errors.Join(run.setSuspended(target, true), copyDataDirectory(target.Config.DataDir), run.setSuspended(target, false))
}
