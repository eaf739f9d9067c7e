package daemon

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"path/filepath"
	"time"

	"treecast/internal/admin/appointment"
	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/version"
)

// The disk is read in the background, so a request polls for the result.
const (
	readPollInterval    = 20 * time.Millisecond
	maxReadAttemptCount = 100
)

// receiveEpochs passes a new network's first epoch to the core, and lets the operator's calls pass later ones.
func (daemon *daemon) receiveEpochs(member *membership) {
	first, err := appointment.Record(filepath.Dir(member.file)).ReadFirstEpoch(member.operator)
	if err != nil {
		daemon.logger.Warn("the first epoch is not applied", "error", err)
	} else if first != nil {
		daemon.driver.passEpoch(first)
	}
	daemon.transport.SetOperatorHandler(func(session *tls.Conn) {
		members, _ := daemon.driver.getRosterAndTime()
		appointment.AnswerCall(session, members, func(request appointment.Request) (appointment.Report, error) {
			return daemon.answerOperator(request, member.operator)
		})
	})
}

func (driver *driver) passEpoch(epoch *chain.Epoch) {
	driver.runEvent(func(now clock.Local) { driver.core.HandleEpoch(now, epoch) })
}

// passHandover checks and adopts epoch in one event, so that the directory signs nothing between the two.
func (driver *driver) passHandover(epoch *chain.Epoch) {
	driver.runEvent(func(now clock.Local) {
		status := driver.core.GetStatus(now)
		// The node's head can be older than what it has signed before a restart.
		if signer := status.Directory; signer.IsSigning && !signer.IsRestoring && appointment.CanHandOver(status.Chain.Epoch, epoch, signer.ComputedReplicatedEnd) {
			driver.core.HandleEpoch(now, epoch)
		}
	})
}

func (daemon *daemon) answerOperator(request appointment.Request, operator keys.OperatorPublic) (report appointment.Report, err error) {
	if request.IsVersionOnly {
		return appointment.Report{Version: version.Get()}, nil
	}
	if request.NeedsKey {
		if _, err := daemon.store.CreateDirectoryKey(); err != nil {
			return report, err
		}
	}
	if request.Epoch != nil {
		epoch, err := chain.ParseEpoch(request.Epoch, operator)
		if err != nil {
			return report, err
		}
		daemon.driver.passEpoch(epoch)
	}
	if request.Addresses != nil {
		list, err := roster.ParseAddressList(request.Addresses, operator)
		if err != nil {
			return report, err
		}
		daemon.driver.runEvent(func(clock.Local) { daemon.driver.core.HandleAddressList(list) })
	}
	if request.PausesChain {
		daemon.driver.runEvent(func(now clock.Local) { daemon.driver.core.PauseChain(now) })
	}
	if request.Handover != nil {
		epoch, err := chain.ParseEpoch(request.Handover, operator)
		if err != nil {
			return report, err
		}
		daemon.driver.passHandover(epoch)
	}
	if change := request.RegistryChange; change != nil {
		daemon.driver.runEvent(func(now clock.Local) { daemon.driver.core.HandleRegistryChange(now, change) })
	}
	_, status := daemon.driver.getRosterAndStatus()
	report = appointment.Report{
		IsFresh: status.Chain.IsFresh, HasConflict: status.Chain.HasConflict, FollowedSince: status.Chain.FollowedSince,
		Held: status.Chain.Holdings.Held, Undecided: status.Chain.Holdings.Undecided, IsIndexUndecided: status.Directory.IsRestoring,
		IsSigning: status.Directory.IsSigning, IsLeader: status.Directory.IsLeader, Index: status.Directory.Index, Registry: status.Directory.Registry,
		IsCutOff: !status.HasMajority, CannotReport: status.Directory.CannotReport, Time: status.Time.Network,
		ComputedHeight: status.Directory.ComputedHeight, ComputedTime: status.Directory.ComputedTime, RosterSerial: status.KnownRosterSerial,
	}
	if request.NeedsAbsence && status.HasBitmap {
		report.Absence = status.Absence
	}
	if problem := status.Directory.Problem; problem != nil && !errors.Is(problem, directory.ErrIndexMissing) {
		report.Failure = problem.Error()
	} else if err := daemon.store.DirectoryErr(); err != nil {
		report.Failure = err.Error()
	}
	if key := daemon.store.Directory().GetKey(); key != nil {
		report.Key = chain.DirectoryKey(key.Public().(ed25519.PublicKey))
	}
	if status.Chain.Epoch != nil {
		report.Epoch = status.Chain.Epoch.Bytes()
	}
	if span := request.IndexSpan; span != nil {
		if report.IndexHash, err = pollRead(daemon.driver, func() (*chain.Hash, error) { return daemon.driver.core.ReadIndexHash(*span) }); err != nil {
			return report, err
		}
	}
	checkpoint := status.Chain.HeadCheckpoint
	if request.Position != nil {
		checkpoint, err = pollRead(daemon.driver, func() (*chain.Checkpoint, error) { return daemon.store.Log().ReadCheckpoint(*request.Position) })
	}
	if checkpoint != nil {
		report.Checkpoint = checkpoint.Bytes()
	}
	return report, err
}

// pollRead repeats read as an event of the core until it succeeds.
func pollRead[Value any](driver *driver, read func() (Value, error)) (value Value, err error) {
	for range maxReadAttemptCount {
		driver.runEvent(func(clock.Local) { value, err = read() })
		if err == nil {
			break
		}
		time.Sleep(readPollInterval)
	}
	return value, err
}
