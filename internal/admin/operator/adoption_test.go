package operator

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"treecast/internal/format/roster"
)

func TestRecoveryCancelsConfirmedInvitationsOfAnEarlySnapshot(t *testing.T) {
	t.Parallel()
	f := newUnstartedFixture(t)
	issued, snapshot := f.invite("North", time.Hour), f.takeSnapshot()
	f.joinAndCheckIn(f.newRequest(issued))
	for index := range 2 {
		f.admit(fmt.Sprint(index))
	}
	f.publishRoster()
	_, err := snapshot.ConfirmInvitations()
	checkNoError(t, err)
	later := snapshot.invite("later", time.Hour)
	snapshot.recoverFrom(f)
	checkError(t, snapshot.tryJoin(snapshot.newRequest(issued)), "cancelled or replaced")
	checkNoError(t, snapshot.tryJoin(snapshot.newRequest(later)))
}

func TestRecoveryKeepsADeskThatWasReadmittedSinceTheBackup(t *testing.T) {
	f, _ := newFixture(t).undoKeyChange()
	f.publishRoster()
	restored := f.restoreBackup()
	_, err := f.Readmit(nil)
	checkNoError(t, err)
	f.publishRoster()
	if restored.recoverFrom(f); !restored.publishRoster().IsActive(1) {
		t.Error("the readmitted member is revoked again")
	}
}

func TestRepeatedRevocationDoesNotOutliveTheDesksReturn(t *testing.T) {
	f := newFixture(t)
	var unpublished *fixture
	for range 2 {
		checkNoError(t, f.Revoke([]string{"0"}))
		unpublished = f.takeSnapshot()
		if _, err := f.tryPublish(); !errors.Is(err, errUnchanged) {
			checkNoError(t, err)
		}
	}
	snapshot := f.takeSnapshot()
	f.joinAndCheckIn(f.rotate("0"))
	f.publishRoster()
	if snapshot.recoverFrom(f); !snapshot.publishRoster().IsActive(1) {
		t.Error("the member is revoked again")
	}
	if names := unpublished.recoverFrom(f).RevokedNames; !slices.Equal(names, []string{"0"}) {
		t.Errorf("RevokedNames is %q; expected the desk with the unpublished revocation", names)
	}
}

func TestRecoveryKeepsTheRoleOfARevokedRelay(t *testing.T) {
	f := newFixture(t)
	f.admit("rotated")
	restored := f.restoreBackup()
	f.joinAndCheckIn(f.rotate("rotated"))
	checkNoError(t, f.Revoke([]string{"0", "rotated"}))
	f.publishRoster()
	restored.recoverFrom(f)
	known, unknown := restored.rotate("0"), restored.rotate("rotated")
	known.Relay.IsDefault, known.Relay.IsRequired, unknown.Relay.IsDefault, unknown.Relay.IsRequired = true, true, true, true
	restored.joinAndCheckIn(known)
	checkError(t, restored.tryJoin(unknown), "--relay yes")
	unknown.Relay.IsDefault = false
	restored.joinAndCheckIn(unknown)
	if count := restored.publishRoster().RelayCount(); count != 6 {
		t.Errorf("%d members relay; expected 6", count)
	}
}

func TestSecondRecoveryAdoptsLaterRostersOfTheAdoptedKey(t *testing.T) {
	for name, isRangeShared := range map[string]bool{"later range": false, "shared range": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			restored, keyFile := f.takeSnapshot(), f.GetOperatorKeyFile()
			if checkNoError(t, f.RotateSigningKey(keyFile)); isRangeShared {
				checkNoError(t, restored.RotateSigningKey(keyFile))
			}
			f.publishRoster()
			restored.recoverFrom(f)
			checkNoError(t, restored.RotateSigningKey(keyFile))
			if f.publishChange(); !restored.recoverFrom(f).IsAdopted {
				t.Error("the operator's own roster is undone")
			}
		})
	}
}

func TestImportReplacesAnAdoptedFailureDomain(t *testing.T) {
	importDomain := func(f *fixture, domain string) roster.Domain {
		_, err := f.InviteList([]Invitee{{Name: "0", Domain: domain}}, time.Hour, false)
		checkNoError(t, err)
		return f.publishRoster().Member(1).Domain
	}
	f := newFixture(t)
	expected, restored := importDomain(f, "A"), f.restoreBackup()
	importDomain(f, "B")
	if restored.recoverFrom(f); importDomain(restored, "A") != expected {
		t.Error("the roster keeps the adopted domain")
	}
}

func TestUndoListsNoErasedDirectoryKey(t *testing.T) {
	f := newFixture(t)
	f.promoteDirectoryKey()
	backup := f.restoreBackup()
	checkNoError(t, f.RotateDirectoryKey())
	expected := f.publishRoster().Member(directoryIndex).Keys
	f.promoteDirectoryKey()
	checkNoError(t, errors.Join(os.Rename(backup.getPath(registryFileName), f.getPath(registryFileName)), f.RotateSigningKey(f.GetOperatorKeyFile())))
	_, err := f.Recover(true)
	if checkNoError(t, err); f.publishRoster().Member(directoryIndex).Keys != expected {
		t.Error("the roster lists a directory key that the host lacks")
	}
}
