package operator

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/testutil/knownbug"
)

func TestImageRevivesNoUnlistedCancellation(t *testing.T) {
	for name, create := range map[string]func(*testing.T) *fixture{
		"before the first roster": newUnstartedFixture, "while the service is down": newFixture,
	} {
		t.Run(name, func(t *testing.T) {
			f := create(t)
			issued, snapshot := f.invite("leaked", time.Hour), f.takeImage()
			checkNoError(t, f.Revoke([]string{"leaked"}))
			service, err := snapshot.newServer(ServeOptions{})
			checkNoError(t, err)
			if newest := service.state.Load().newest; newest != nil {
				service.monitor.recordStatus(newLinkedStatus(true, newest.Serial))
			}
			var violation error
			if service.checkMayRedeem(t.Context(), issued.Invitation.Secret) == nil && snapshot.tryJoin(snapshot.newRequest(issued)) == nil {
				violation = errors.New("the cancelled invitation was redeemed")
			}
			knownbug.ExpectFailure(t, "snapshot-without-evidence", violation)
		})
	}
}

func TestRotationAtAPartitionedSingleDirectoryUndoesNoRevocation(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		standby, service := f.restoreBackup(), f.createPartitionedServer()
		checkNoError(t, errors.Join(f.ConfirmNoNetwork(), f.RotateSigningKey(f.GetOperatorKeyFile()), standby.Revoke([]string{"0"})))
		var violation error
		if lost := f.requestRoster(service); lost.IsActive(1) && standby.publishRoster().CheckUpdate(lost.Certificate()) == nil {
			violation = errors.New("the partitioned host's roster replaces the standby's revocation")
		}
		knownbug.ExpectFailure(t, "no-network-fork-undoes-revocation", violation)
	})
}
