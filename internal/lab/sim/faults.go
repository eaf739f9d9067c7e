package sim

import (
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/token"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/lab/scenario"
)

// handleHostTimer runs the events that do not need a running process.
func (peer *peer) handleHostTimer(timer *event) {
	plan := peer.simulation.plan
	switch timer.kind {
	case eventUplinkReady:
		peer.serveBacklogs()
	case eventBoot:
		peer.start(scenario.DiskKept)
	case eventRoster:
		peer.receiveIssuedRoster(timer.number)
	case eventEpoch:
		peer.receiveEpoch(peer.simulation.operator.epoch)
	case eventPlanned:
		peer.applyPlannedEvent(timer.number)
	case eventSubmit:
		peer.submitPlanned(int(timer.number))
	case eventResubmit:
		peer.submitWaiting()
	case eventKill:
		peer.disk.isErased = peer.disk.isErased || plan.Submissions[timer.number].Kill.Disk == scenario.DiskEmpty
		peer.crash(true)
		delay := plan.Submissions[timer.number].Kill.RestartAfter
		peer.killEndsAt = max(peer.killEndsAt, peer.now+delay)
		if delay > 0 {
			peer.setTimer(peer.now+delay, event{kind: eventRestart, number: timer.number})
		}
	case eventRestart:
		peer.start(plan.Submissions[timer.number].Kill.Disk)
	}
}

func (peer *peer) applyPlannedEvent(number int32) {
	switch planned := &peer.simulation.plan.Events[number]; planned.Kind {
	case scenario.EventCrash:
		peer.crash(isProcessCrash(peer.simulation.plan, planned.At))
	case scenario.EventStart:
		peer.start(planned.Disk)
	case scenario.EventCopyDisk:
		peer.disk.makeBackup()
	case scenario.EventPause:
		peer.pause()
	case scenario.EventSuspend:
		peer.suspend()
	case scenario.EventResume:
		peer.wake()
		peer.resume()
	case scenario.EventStepClock:
		// clock.Local is monotonic, so it includes the step only from the process's next start.
		peer.clockOffset += planned.Step
		peer.unreportedStep += planned.Step
		peer.reportWallClockStep()
	case scenario.EventFillDisk:
		peer.disk.isFull = true
		peer.fullDiskCount++
		peer.recorder.BeginAbsence(peer.now, checker.AbsenceDiskFull)
	case scenario.EventFreeDisk:
		if peer.fullDiskCount--; peer.fullDiskCount == 0 {
			peer.disk.isFull = false
			peer.recorder.EndAbsence(peer.now, checker.AbsenceDiskFull)
		}
	case scenario.EventFailReads:
		peer.readErrorCount++
		// Half of the disks fail every read.
		peer.setReadErrorProbability(min(2*peer.sampleUniform(), 1))
		peer.recorder.BeginAbsence(peer.now, checker.AbsenceReadErrors)
	case scenario.EventRepairReads:
		if peer.readErrorCount--; peer.readErrorCount == 0 {
			peer.setReadErrorProbability(0)
			peer.recorder.EndAbsence(peer.now, checker.AbsenceReadErrors)
		}
	case scenario.EventIssueRoster:
		peer.receiveIssuedRoster(int32(peer.simulation.rosters.byEvent[number].Serial))
	case scenario.EventStaleRoster:
		peer.staleRosterCount++
	case scenario.EventRefreshRoster:
		peer.staleRosterCount--
	case scenario.EventBlockUDP:
		peer.addUDPBlocks(planned.Direction, 1)
	case scenario.EventUnblockUDP:
		peer.addUDPBlocks(planned.Direction, -1)
	case scenario.EventPartition:
		peer.recorder.BeginAbsence(peer.now, checker.AbsenceCutOff)
	case scenario.EventHeal:
		peer.recorder.EndAbsence(peer.now, checker.AbsenceCutOff)
	}
}

// isProcessCrash reports whether the scenario.EventCrash at this time leaves the
// host running. Churn and host loss do not.
func isProcessCrash(plan *scenario.Plan, at time.Duration) bool {
	return slices.ContainsFunc(plan.Faults, func(fault scenario.Fault) bool {
		return fault.At.Duration() == at && (fault.Kind == scenario.FaultCrash || fault.Kind == scenario.FaultRestartAll)
	})
}

// start starts a process unless one exists.
func (peer *peer) start(state scenario.Disk) {
	if peer.core != nil {
		return
	}
	simulation := peer.simulation
	if peer.disk.isErased {
		state, peer.disk.isErased = scenario.DiskEmpty, false
	}
	peer.recoverDisk(state)
	peer.startCount++
	if peer.returnRoutes = (flowTable{timeout: returnRouteLifetime}); peer.nat != nil {
		clear(peer.nat.expiryTimes) // The process has a new port.
	}
	peer.unreportedStep = 0
	if !peer.isDirectory {
		peer.processor = processor{slowdown: simulation.plan.GetSlowdown(peer.index), busyUntil: peer.now}
	}
	peer.isHostUp, peer.runningSince, peer.localEpoch = true, peer.now, clock.Local(epoch).Add(peer.clockOffset)
	initial := roster.SelectInitial(peer.disk.rosters, peer.index)
	config := node.Config{
		Roster: initial, Self: peer.index, HeaderCipher: simulation.newHeaderCipher(initial, peer.index),
		Log: peer.disk.log, DirectoryStorage: peer.disk.directory, Outbox: peer.disk.outbox, TokenScheme: fasttoken.Scheme{},
		Seed:                  deriveSeed(simulation.plan, "node", peer.index, peer.startCount),
		UploadMbitPerSecond:   float64(simulation.plan.Peers[peer.index].UplinkBitsPerSecond) / 1e6,
		DownloadMbitPerSecond: simulation.plan.Peers[peer.index].DownloadMbitPerSecond,
	}
	if simulation.plan.Peers[peer.index].IsMonitor {
		config.SurveyInterval = simulation.plan.Presence.SurveyInterval.Duration()
	}
	if peer.isDirectory {
		config.Log = directoryLog{peer.disk.log, peer}
		config.Identity = deriveMemberKeys(simulation.plan, peer.index).Identity
	}
	if peer.startCount == 1 && initial.ActiveCount() >= roster.MinAnonymousMemberCount {
		// The issuer would take longer to serve a large network than the run lasts.
		config.TokenStock = fasttoken.NewStock(&initial.TokenKey, deriveSeed(simulation.plan, "tokens", peer.index, 0), token.StockSize)
	}
	if config.UploadMbitPerSecond == 0 {
		config.UploadMbitPerSecond = unlimitedUploadMbitPerSecond
	}
	peer.core = node.New(config, peer.getLocalTime())
	if wrap := simulation.options.WrapCore; wrap != nil {
		peer.core = wrap(peer.core, config)
	}
	peer.startArchiver(config)
	if newest := peer.disk.rosters[len(peer.disk.rosters)-1]; newest != initial {
		_ = peer.installRoster(newest) // SelectInitial has checked it
	}
	peer.recorder.EndAbsence(peer.now, checker.AbsenceDown)
	peer.scheduleSync(peer.now + time.Duration(peer.sampleUniform()*float64(syncInterval)))
	peer.applyActions()
	if simulation.plan.Peers[peer.index].IsDirectory {
		peer.receiveEpoch(simulation.operator.epochs[0]) // It is configuration, like the first roster.
	}
	peer.reconnectApplication(state.LosesData())
	if state.LosesData() {
		peer.hasLostHistory = true
		peer.restoreIssuedRosters()
	}
}

// unlimitedUploadMbitPerSecond is what a node with an unlimited uplink is configured with.
const unlimitedUploadMbitPerSecond = 1000

// crash ends the process. If the host stays up, its kernel resets the links.
func (peer *peer) crash(isHostUp bool) {
	if peer.core == nil {
		return
	}
	peer.addCounters(&peer.pastCounters)
	if isHostUp {
		for _, id := range slices.Clone(peer.links.ids) {
			peer.closeLink(id)
		}
	}
	peer.core, peer.tickTime, peer.isHostUp, peer.links, peer.backlogs = nil, never, isHostUp, linkTable{}, nil
	peer.proxyConnections = nil
	peer.isPaused, peer.isSuspended, peer.deferred, peer.deferredDatagramSize = false, false, nil, 0
	peer.recorder.BeginAbsence(peer.now, checker.AbsenceDown)
	peer.recorder.EndAbsence(peer.now, checker.AbsencePaused)
}

func (peer *peer) pause() {
	if peer.isRunning() {
		peer.isPaused, peer.tickTime = true, never
		peer.recorder.BeginAbsence(peer.now, checker.AbsencePaused)
	}
}

// resume continues a paused process with everything that waited for it.
func (peer *peer) resume() {
	if !peer.isPaused {
		return
	}
	deferred := peer.deferred
	peer.isPaused, peer.deferred, peer.deferredDatagramSize, peer.runningSince = false, nil, 0, peer.now
	peer.recorder.EndAbsence(peer.now, checker.AbsencePaused)
	peer.reportWallClockStep()
	peer.tick()
	for index := range deferred {
		peer.deliverToProcess(&deferred[index])
	}
}
