package operator

import (
	"context"
	"errors"
	"testing"
	"time"

	"treecast/internal/admin/appointment"
	"treecast/internal/admin/enrollment"
	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
)

// mockChain stands in for a quorum of four directories.
type mockChain struct {
	listed chain.RegistryVersion
	// isUnreachable fails every call. dropsChanges fails only the changes, and dropsReplies only their confirmation.
	isUnreachable, dropsChanges, dropsReplies bool
}

func (mock *mockChain) exchangeRegistry(_ context.Context, caller appointment.Caller, _ *chain.Epoch, change *chain.RegistryChange) (chain.RegistryVersion, error) {
	if change != nil && !mock.isUnreachable && !mock.dropsChanges && change.CanFollow(mock.listed, caller.Signer.Operator) {
		mock.listed = change.Next
	}
	if mock.isUnreachable || change != nil && mock.dropsReplies {
		return chain.RegistryVersion{}, appointment.ErrNoQuorum
	}
	return mock.listed, nil
}

// createServer returns a service to which the relays show no later roster or checkpoint.
func (mock *mockChain) createServer(f *fixture) *server {
	service, status := f.createServer(), newLinkedStatus(true, 1)
	status.Chain.Epoch = &chain.Epoch{Terms: []chain.Term{{Directories: []chain.Directory{{Member: 1}, {Member: 2}, {Member: 3}, {Member: 4}}}}}
	service.exchangeRegistry = mock.exchangeRegistry
	service.monitor.recordStatus(status)
	return service
}

func startMockChain(f *fixture) (*mockChain, *server) {
	mock := &mockChain{}
	service := mock.createServer(f)
	service.pollRegistry()
	return mock, service
}

func checkPublication(t *testing.T, service *server, expectedSerial uint64, expectedObstacle error) {
	t.Helper()
	time.Sleep(2 * smallNetworkActivationDelay)
	service.pollRegistry()
	service.pollRegistry()
	if state := service.state.Load(); state.newest.Serial != expectedSerial || service.operator.HasRoster(expectedSerial+1) || !errors.Is(state.obstacle, expectedObstacle) {
		t.Fatalf("the service has roster %d and the obstacle %v; expected %d and %v", state.newest.Serial, state.obstacle, expectedSerial, expectedObstacle)
	}
}

func TestImageRevivesNoListedCancellation(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		mock, service := startMockChain(f)
		issued, joined := f.invite("leaked", time.Hour), f.newRequest(f.invite("joined", time.Hour))
		checkNoError(t, f.tryJoin(joined))
		image := f.takeImage()
		resumed := mock.createServer(image)
		resumed.pollRegistry()
		checkNoError(t, errors.Join(resumed.checkMayRedeem(t.Context(), issued.Invitation.Secret), f.Revoke([]string{"leaked", "joined"})))
		service.pollRegistry()

		checkError(t, resumed.checkMayRedeem(t.Context(), issued.Invitation.Secret), "the chain lists a change")
		checkError(t, resumed.checkMayAnswer(t.Context(), joined.Keys.Identity), "the chain lists a change")
		checkError(t, image.ConfirmNoNetwork(), "the chain lists a change")
		_, err := image.Recover(false)
		checkNoError(t, err)
		checkError(t, image.tryJoin(image.newRequest(issued)), "cancelled or replaced")
	})
}

func TestRotationAfterAFalseNoNetworkConfirmationUndoesNoRevocation(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		mock, service := startMockChain(f)
		standby := f.restoreBackup()
		mock.isUnreachable = true
		checkNoError(t, errors.Join(f.ConfirmNoNetwork(), f.RotateSigningKey(f.GetOperatorKeyFile())))
		checkPublication(t, service, 1, appointment.ErrNoQuorum)

		mock.isUnreachable = false
		standby.recoverFrom(f)
		checkNoError(t, standby.Revoke([]string{"0"}))
		checkPublication(t, mock.createServer(standby), 2+roster.RestorationSerialGap, nil)
		checkPublication(t, service, 1, errSuperseded)
	})
}

func TestStandbyExceedsAListedRosterThatHasNotSpread(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		mock, service := startMockChain(f)
		standby := f.restoreBackup()
		checkNoError(t, f.RotateSigningKey(f.GetOperatorKeyFile()))
		checkPublication(t, service, serialsPerSigningKey, nil)

		_, err := standby.Recover(false)
		checkNoError(t, errors.Join(err, standby.Revoke([]string{"0"})))
		service = mock.createServer(standby)
		checkPublication(t, service, 1, errKeyRetired)
		checkNoError(t, standby.RotateSigningKey(f.GetOperatorKeyFile()))
		checkPublication(t, service, 2*serialsPerSigningKey, nil)
	})
}

func TestCrashBeforeTheConfirmationNeedsNoRecovery(t *testing.T) {
	for name, isListed := range map[string]bool{"listed": true, "unlisted": false} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T, f *fixture) {
				mock, service := startMockChain(f)
				mock.dropsReplies, mock.dropsChanges = isListed, !isListed
				f.admit("North")
				time.Sleep(time.Minute)
				if service.pollRegistry(); f.HasRoster(2) {
					t.Fatal("an unconfirmed roster was released")
				}
				mock.dropsReplies, mock.dropsChanges, f.Operator = false, false, New(f.path)
				checkPublication(t, mock.createServer(f), 3, nil)
			})
		})
	}
}

func TestLongOutageAndAnEarlierBaseNeedNoRecovery(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		mock, service := startMockChain(f)
		base := mock.listed
		f.admit("North")
		checkPublication(t, service, 2, nil)
		mock.dropsChanges = true
		for range maxVersionCount + 2 {
			f.rotate("0")
			service.pollRegistry()
		}
		if !service.describeHealth().HasUnlistedChanges {
			t.Error("HasUnlistedChanges is false during the outage")
		}
		mock.listed, mock.dropsChanges = base, false
		checkPublication(t, service, 3, nil)
	})
}

func TestBackupThatReachesNoRelayAsksTheDirectoriesOfItsEpoch(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		key, err := config.ReadOperatorKey(f.GetOperatorKeyFile())
		var directories []appointment.FirstDirectory
		for member := range roster.Index(4) {
			directories = append(directories, appointment.FirstDirectory{Member: member, KeySeed: drawSeed()})
		}
		checkNoError(t, errors.Join(err, appointment.Record(f.path).CreateFirstEpoch(key, directories)))
		standby := f.restoreBackup()
		checkNoError(t, errors.Join(standby.RotateSigningKey(f.GetOperatorKeyFile()), standby.ConfirmNoNetwork()))
		service := standby.createServer()
		service.exchangeRegistry = (&mockChain{isUnreachable: true}).exchangeRegistry
		checkPublication(t, service, 1, appointment.ErrNoQuorum)
	})
}

func TestRestoredBackupPublishesNothingBeforeRecover(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		_, service := startMockChain(f.restoreBackup())
		checkPublication(t, service, 1, errRestored)
	})
}

func TestRecoveryOutlastsAnEpochWhoseBaseLacksIt(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		mock, service := startMockChain(f)
		standby := f.restoreBackup()
		f.requestRoster(service)
		lostVersion := mock.listed
		standby.recoverFrom(f)
		service = mock.createServer(standby)
		serial := standby.requestRoster(service).Serial

		mock.listed = lostVersion
		checkNoError(t, standby.Revoke([]string{"0"}))
		checkPublication(t, service, serial+1, nil)
	})
}

func TestJoinAwaitsTheReadingOfANoNetworkConfirmation(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		service := f.startPublisher()
		advanceTime(2 * catchUpTimeout)
		checkNoError(t, f.ConfirmNoNetwork())
		checkNoError(t, service.checkMayRedeem(t.Context(), enrollment.Secret{}))
	})
}

func TestRevocationReportsALostQuorumAtOnce(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		mock, service := startMockChain(f)
		service.monitor.recordStatus(node.Status{})
		mock.isUnreachable = true
		checkNoError(t, errors.Join(f.ConfirmNoNetwork(), f.Revoke([]string{"0"})))
		service.pollRegistry()
		isFinal, err := service.describeHealth().findObstacle(0, false)
		if checkError(t, err, "no quorum"); !isFinal {
			t.Error("the command would wait for its timeout")
		}
	})
}
