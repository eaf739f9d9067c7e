package operator

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"treecast/internal/admin/appointment"
	"treecast/internal/format/chain"
	"treecast/internal/host/wait"
)

func TestNoNetworkConfirmationOfABackupUndoesNoListedRevocation(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		mock, service := startMockChain(f)
		restored := f.restoreBackup()
		checkNoError(t, errors.Join(f.Revoke([]string{"0"}), restored.ConfirmNoNetwork()))
		checkPublication(t, service, 2, nil)
		service = mock.createServer(restored)
		checkPublication(t, service, 1, errSuperseded)

		restored.recoverFrom(f)
		if next := restored.requestRoster(service); next.Serial <= 2 || next.IsActive(1) {
			t.Errorf("after the recovery, roster %d has the revoked desk: %t", next.Serial, next.IsActive(1))
		}
	})
}

func TestRecoveryWithoutAQuorumRecordsTheVersionThatItFollows(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		mock, service := startMockChain(f)
		checkNoError(t, f.RotateSigningKey(f.GetOperatorKeyFile()))
		checkPublication(t, service, serialsPerSigningKey, nil)
		restored := f.restoreBackup()
		f.requestRoster(service)
		predecessor := mock.listed
		restored.recoverFrom(f)
		service, mock.isUnreachable = mock.createServer(restored), true
		service.pollRegistry()
		mock.isUnreachable = false
		restored.requestRoster(service)
		checkNoError(t, service.checkCanFollow(predecessor))
	})
}

func TestRosterIsPublishedWhileEachExchangeAwaitsASilentDirectory(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		mock, service := startMockChain(f)
		service.exchangeRegistry = func(ctx context.Context, caller appointment.Caller, epoch *chain.Epoch, change *chain.RegistryChange) (chain.RegistryVersion, error) {
			// The live directories disagree in the exchange that applies a change.
			previous := mock.listed
			listed, err := mock.exchangeRegistry(ctx, caller, epoch, change)
			if wait.Sleep(ctx, 3*time.Second) != nil || listed != previous {
				return chain.RegistryVersion{}, appointment.ErrNoQuorum
			}
			return listed, err
		}
		checkNoError(t, f.Revoke([]string{"0"}))
		checkPublication(t, service, 2, nil)
	})
}

func TestRostersOfAnUndoNeedNoQuorumOfTheDirectoriesThatTheThiefHasRevoked(t *testing.T) {
	for _, names := range [][]string{{"0"}, {"0", "1"}} {
		t.Run(fmt.Sprint(names), func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T, thief *fixture) {
				thief.admit("North")
				thief.publishRoster()
				restored, mock := thief.restoreBackup(), &mockChain{isUnreachable: true}
				checkNoError(t, errors.Join(thief.Revoke(names), restored.ReplaceStolenSigningKey(thief.GetOperatorKeyFile())))
				thief.publishRoster()
				restored.recoverFrom(thief)
				service := mock.createServer(restored)
				undoing := restored.requestRoster(service)
				_, err := restored.Readmit(nil)
				checkNoError(t, err)
				readmitting := restored.requestRoster(service)
				if undoing.ActiveCount() != 6-len(names) || readmitting.ActiveCount() != 6 || restored.requestRoster(service) != readmitting {
					t.Errorf("the rosters have %d and %d members; expected %d and 6, and no further roster without a quorum",
						undoing.ActiveCount(), readmitting.ActiveCount(), 6-len(names))
				}
			})
		})
	}
}

func TestJoinDirectlyAfterANoNetworkConfirmationNeedsNoQuorum(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		mock, service := startMockChain(f)
		secret := f.invite("North", time.Hour).Invitation.Secret
		mock.isUnreachable = true
		checkError(t, service.checkMayRedeem(t.Context(), secret), "no quorum")
		checkNoError(t, errors.Join(f.ConfirmNoNetwork(), service.checkMayRedeem(t.Context(), secret)))
	})
}

func TestRosterThatTheNodeHearsOfDuringAListingIsNotOvertaken(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		mock, service := startMockChain(f)
		service.exchangeRegistry = func(ctx context.Context, caller appointment.Caller, epoch *chain.Epoch, change *chain.RegistryChange) (chain.RegistryVersion, error) {
			service.monitor.recordStatus(newLinkedStatus(true, 2))
			return mock.exchangeRegistry(ctx, caller, epoch, change)
		}
		if serial := f.requestRoster(service).Serial; serial != 1 {
			t.Errorf("the service has signed roster %d, although the network has another roster 2", serial)
		}
	})
}
