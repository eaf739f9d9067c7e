package operator

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"treecast/internal/admin/rotation"
	"treecast/internal/host/desk"
	"treecast/internal/testutil/knownbug"
)

func TestSnapshotThatNoRosterContradictsRevivesNoInvitation(t *testing.T) {
	for name, create := range map[string]func(*testing.T) *fixture{
		"before the first roster": newUnstartedFixture, "unpublished cancellation": newFixture,
	} {
		t.Run(name, func(t *testing.T) {
			f := create(t)
			issued, snapshot := f.invite("leaked", time.Hour), f.takeSnapshot()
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

func TestRecoveryFromAnOutdatedRosterWithNewKeysUndoesNoRevocation(t *testing.T) {
	f := newFixture(t)
	f.promoteDirectoryKey()
	restored := f.restoreBackup()
	checkNoError(t, f.RotateDirectoryKey())
	f.publishRoster()
	restored.recoverFrom(f)
	checkNoError(t, errors.Join(f.Revoke([]string{"0"}), restored.RotateSigningKey(f.GetOperatorKeyFile())))
	var violation error
	if next := restored.publishRoster(); f.publishRoster().CheckUpdate(next.Certificate()) == nil && next.IsActive(1) {
		violation = errors.New("members would accept a roster that lists the revoked desk")
	}
	knownbug.ExpectFailure(t, "outdated-recovery-with-new-keys", violation)
}

func TestRevocationTakesEffectWithinTwoOfTheShortestDelays(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		f.admit("change")
		_, err := f.publish(time.Now(), MinActivationDelay, &rotation.Queue{})
		checkNoError(t, errors.Join(err, f.Revoke([]string{"0"})))
		revokedAt := time.Now()
		service, err := f.newServer(ServeOptions{Logger: slog.New(slog.DiscardHandler), ActivationDelay: MinActivationDelay})
		checkNoError(t, err)
		service.monitor.recordStatus(newLinkedStatus(true, 2))
		for ; service.state.Load().newest.IsActive(1); time.Sleep(registryPollInterval) {
			service.pollRegistry()
		}
		var violation error
		if delay := desk.GetActivationTime(service.state.Load().newest.Header).Sub(revokedAt); delay > 2*MinActivationDelay {
			violation = fmt.Errorf("the revocation takes effect after %v", delay)
		}
		knownbug.ExpectFailure(t, "short-delay-exceeds-revocation-deadline", violation)
	})
}
