package operator

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/testutil/knownbug"
)

func TestImageOfAStoppedServiceRevivesNoInvitation(t *testing.T) {
	for name, create := range map[string]func(*testing.T) *fixture{
		"before the first roster": newUnstartedFixture, "unpublished cancellation": newFixture,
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
