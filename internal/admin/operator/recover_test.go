package operator

import (
	"errors"
	"os"
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/desk"
)

func (f *fixture) recoverFrom(network *fixture) Recovery {
	f.t.Helper()
	checkNoError(f.t, f.ImportRoster(network.GetRosterFile()))
	recovery, err := f.Recover(false)
	checkNoError(f.t, err)
	return recovery
}

func TestRepeatedImportReturnsEveryOpenInvitation(t *testing.T) {
	f := newFixture(t)
	list := []Invitee{{Name: "first"}, {Name: "second"}, {Name: "revoked"}, {Name: "renewed"}, {Name: "0"}}
	mailed, err := f.InviteList(list, time.Hour, false)
	checkNoError(t, err)
	repeated, err := f.InviteList(list, 2*time.Hour, false)
	checkNoError(t, err)
	if repeated[4].Invitation != nil || !repeated[0].InvitationExpiry.Equal(mailed[0].InvitationExpiry) {
		t.Error("the repeat invited a member, or extended an invitation")
	}
	for index, copies := range [][2]Issued{{mailed[0], repeated[0]}, {repeated[1], mailed[1]}} {
		f.joinAndCheckIn(f.newRequest(copies[0]))
		if err := f.tryJoin(f.newRequest(copies[1])); err == nil {
			t.Errorf("the invitations of %s admitted two keys", list[index].Name)
		}
	}
	_, err = f.InviteList(list[3:], time.Hour, true)
	checkNoError(t, errors.Join(err, f.Revoke([]string{"revoked"})))
	for _, cancelled := range []Issued{mailed[2], repeated[2], mailed[3], repeated[3]} {
		checkError(t, f.tryJoin(f.newRequest(cancelled)), "cancelled or replaced")
	}
}

func TestRestorationRevivesNoInvitation(t *testing.T) {
	for name, restore := range map[string]func(original, backup *fixture) *fixture{
		"directory": func(_, backup *fixture) *fixture { return backup },
		"file": func(original, backup *fixture) *fixture {
			checkNoError(original.t, os.Rename(backup.getPath(registryFileName), original.getPath(registryFileName)))
			return original
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			invited, joined := f.invite("invited", time.Hour), f.newRequest(f.invite("joined", time.Hour))
			checkNoError(t, f.tryJoin(joined))
			backup := f.restoreBackup()
			checkNoError(t, f.Revoke([]string{"invited", "joined"}))
			restored := restore(f, backup)
			checkError(t, restored.tryJoin(restored.newRequest(invited)), "cancelled or replaced")
			_, err := restored.checkIn(joined.Keys.Identity)
			checkError(t, err, "revoked or replaced")

			later := restored.invite("later", time.Hour)
			_, err = restored.Recover(false)
			checkNoError(t, err)
			restored.joinAndCheckIn(restored.newRequest(later))
			checkError(t, restored.tryJoin(restored.newRequest(invited)), "cancelled or replaced")
		})
	}
}

func TestRevocationAfterRestorationSucceedsOnlyIfItShutsTheDeskOut(t *testing.T) {
	f := newFixture(t)
	invited, joined := f.invite("invited", time.Hour), f.newRequest(f.invite("joined", time.Hour))
	checkNoError(t, f.tryJoin(joined))
	f.admit("rotated") // index 5
	restored := f.restoreBackup()
	f.joinAndCheckIn(f.newRequest(invited)) // index 6
	f.joinAndCheckIn(joined)                // index 7
	f.admit("unknown")                      // index 8
	rotation, err := f.Rotate("rotated", time.Hour)
	checkNoError(t, err)
	f.joinAndCheckIn(f.newRequest(rotation))
	f.publishRoster()

	checkNoError(t, restored.Revoke([]string{"rotated"}))
	checkError(t, restored.Revoke([]string{"invited"}), "may still be a member")
	if recovery := restored.recoverFrom(f); recovery.AddedCount != 3 || recovery.UnnamedCount != 2 {
		t.Errorf("the recovery is %+v; expected 3 new members, of which 1 is known by its key", recovery)
	}
	checkError(t, restored.Revoke([]string{"invited"}), "may still be a member")
	checkNoError(t, restored.Revoke([]string{"joined"}))
	restored.admit("unknown") // a second index for that desk
	checkError(t, restored.Revoke([]string{"unknown"}), "may still be a member")

	_, err = restored.Identify(5, "other")
	checkError(t, err, "no recovered member without a name")
	_, err = restored.Identify(8, "unknown")
	checkError(t, err, "has the index 9 already")
	_, err = restored.Identify(6, "Invited")
	checkNoError(t, err)
	checkNoError(t, restored.Revoke([]string{"invited"}))
	checkNoError(t, restored.Revoke([]string{"unknown", "recovered 8 of roster 2"}))
	if next := restored.publishRoster(); next.ActiveCount() != 5 || !next.IsActive(4) {
		t.Errorf("%d members are active; expected the first 5", next.ActiveCount())
	}
}

func TestBackupFromBeforeKeyRotationsRegainsTheNetwork(t *testing.T) {
	for _, test := range []struct {
		name                   string
		isRotatedFirst, isUndo bool
	}{{"recover first", false, false}, {"rotate first", true, false}, {"undo", true, true}} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			f.promoteDirectoryKey()
			restored, keyFile := f.restoreBackup(), f.GetOperatorKeyFile()
			checkNoError(t, errors.Join(f.RotateSigningKey(keyFile), f.RotateSigningKey(keyFile), f.RotateDirectoryKey()))
			f.admit("North")
			checkNoError(t, f.Revoke([]string{"0"}))
			present := f.publishRoster()

			if test.isRotatedFirst {
				checkNoError(t, restored.RotateSigningKey(keyFile))
			}
			checkNoError(t, restored.ImportRoster(f.GetRosterFile()))
			recovery, err := restored.Recover(test.isUndo)
			if err != nil || !recovery.IsDirectoryShutOut || recovery.NeedsSigningKey == test.isRotatedFirst {
				t.Fatalf("the recovery is %+v, with error %v", recovery, err)
			}
			if recovery.NeedsSigningKey {
				_, err = restored.tryPublish()
				checkError(t, err, "rotate-signing-key")
				checkNoError(t, restored.RotateSigningKey(keyFile))
			}
			_, err = restored.Readmit(nil)
			checkNoError(t, err)
			next := restored.publishRoster()
			checkNoError(t, present.CheckUpdate(next.Certificate()))
			if next.IsActive(1) != test.isUndo || next.IsActive(5) == test.isUndo {
				t.Errorf("the revoked member is active: %t; the new one: %t", next.IsActive(1), next.IsActive(5))
			}
			checkError(t, next.CheckUpdate(f.publishChange().Certificate()), "expected more than")
			settings, err := config.Load(restored.GetNodeConfigFile())
			checkNoError(t, err)
			member, err := config.ReadMemberKey(desk.GetPendingKeyFile(settings))
			if err != nil || next.Member(directoryIndex).Keys != member.Public() {
				t.Errorf("the roster lists a directory key that the host lacks; the error is %v", err)
			}
		})
	}
}

func (f *fixture) publishChange() *roster.Roster {
	f.admit("change")
	return f.publishRoster()
}

func TestImportRefusesForeignAndObsoleteRosters(t *testing.T) {
	f := newFixture(t)
	obsolete := f.restoreBackup()
	f.publishChange()
	checkError(t, f.ImportRoster(obsolete.path), "already has roster 2")
	checkError(t, f.ImportRoster(f.GetOperatorKeyFile()), "holds no roster of this network")
	checkNoError(t, obsolete.ImportRoster(f.path))
	_, err := obsolete.Recover(true)
	checkError(t, err, "is still valid")
}
