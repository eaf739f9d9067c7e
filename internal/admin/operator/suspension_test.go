package operator

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestRunningServiceReportsSuspendedInvitations(t *testing.T) {
	f := newFixture(t)
	f.invite("North", time.Hour)
	service := f.createServer()
	checkNoError(t, os.WriteFile(f.getPath(stampFileName), []byte("1\n"), 0o600))
	service.pollRegistry()
	if network := service.state.Load().network; !network.HasUnconfirmedInvitations || network.ServiceBootID != getBootID() {
		t.Errorf("HasUnconfirmedInvitations is %t, and ServiceBootID is %q", network.HasUnconfirmedInvitations, network.ServiceBootID)
	}
}

func TestSuspendedDeskCanWithdrawItsOfferToRelay(t *testing.T) {
	f := newFixture(t)
	request := f.newRequest(f.invite("North", time.Hour))
	checkNoError(t, f.tryJoin(request))
	f = f.takeSnapshot()
	checkError(t, f.tryJoin(request), "has yet to confirm")
	request.Relay = nil
	f.joinAndCheckIn(request)
	if count := f.publishRoster().MemberCount(); count != 5 {
		t.Fatalf("the roster has %d members; expected that the desk stays suspended", count)
	}
	_, err := f.ConfirmInvitations()
	checkNoError(t, err)
	if desk, err := f.checkIn(request.Keys.Identity); err != nil || !desk.isMember() || desk.IsRelay() {
		t.Errorf("the desk is %+v, and the error is %v; expected a non-relay", desk, err)
	}
}

func TestArchivedSnapshotOfAnEarlierReleaseSuspendsInvitations(t *testing.T) {
	f := newFixture(t)
	request, snapshot := f.newRequest(f.invite("North", time.Hour)), f.takeSnapshot()
	checkNoError(t, errors.Join(os.Remove(f.getPath(stampFileName)), os.Remove(snapshot.getPath(stampFileName)),
		os.Chtimes(snapshot.getPath(registryFileName), time.Time{}, time.Now().Add(-time.Hour))))
	checkError(t, snapshot.tryJoin(request), "has yet to confirm")
	checkNoError(t, f.tryJoin(request))
}
