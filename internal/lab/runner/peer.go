package runner

import (
	"context"
	"os"
	"sync"
	"time"

	"treecast/internal/host/devnet"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/record"
	"treecast/internal/lab/scenario"
)

// peer is one node and its successive processes.
type peer struct {
	devnet.Node
	scenario.Peer

	// cursor belongs to the peer's one follower goroutine.
	cursor string

	// controlMutex guards the remaining fields and serializes changes to the process.
	controlMutex sync.Mutex
	// pid is 0 unless the process is expected to run.
	pid       int
	startTime time.Time
	isPaused  bool
	// stopFollowing returns when the follower has ended. It is nil without one.
	stopFollowing func()
	// diskCtx ends when the node loses its outbox. A repeated request would then be
	// a second broadcast.
	diskCtx    context.Context
	cancelDisk context.CancelFunc
	meter      meter
}

func (target *peer) beginDisk(ctx context.Context) {
	target.diskCtx, target.cancelDisk = context.WithCancel(ctx)
}

// The remaining methods in this file need the peer's controlMutex, except handleExit.

func (run *runner) startProcess(target *peer) error {
	if err := run.cluster.StartNode(target.Index); err != nil {
		return err
	}
	target.pid, target.startTime = run.cluster.GetPID(target.Index), time.Now()
	target.meter.beginProcess()
	if target.pid == 0 {
		run.addFailure(target, "exited at start-up; %s", target.ReadLogTail())
	}
	return nil
}

// attach records a started process as present and follows its log.
func (run *runner) attach(ctx context.Context, target *peer) {
	run.recordEvent(target, record.Event{Kind: record.KindEndAbsence, At: run.convertTime(target.startTime), Absence: checker.AbsenceDown})
	if target.IsAdversary {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	run.tasks.Go(func() {
		defer close(done)
		run.followLog(ctx, target)
	})
	target.stopFollowing = func() {
		cancel()
		<-done
	}
}

// killProcess sends SIGKILL to the peer's process, if it has one, and waits for its exit.
func (run *runner) killProcess(target *peer) {
	run.recordEvent(target, record.Event{Kind: record.KindBeginAbsence, Absence: checker.AbsenceDown})
	run.recordEvent(target, record.Event{Kind: record.KindEndAbsence, Absence: checker.AbsencePaused})
	target.pid, target.isPaused = 0, false
	run.cluster.KillNode(target.Index)
	if target.stopFollowing != nil {
		target.stopFollowing()
		target.stopFollowing = nil
	}
}

// handleExit reports a process that ended without killProcess.
func (run *runner) handleExit(target *peer, state *os.ProcessState) {
	target.controlMutex.Lock()
	defer target.controlMutex.Unlock()
	if state.Pid() == target.pid {
		run.addFailure(target, "exited by itself (%s); %s", state, target.ReadLogTail())
		run.killProcess(target)
	}
}
