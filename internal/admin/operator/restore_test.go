package operator

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/knownbug"
)

// takeSnapshot copies the whole state directory.
func (f *fixture) takeSnapshot() *fixture {
	path := f.path
	// A copy within the kernel's tick would have the same birth time.
	for birthTime := diskio.ReadBirthTime(f.getPath(stampFileName)); path == f.path || birthTime != 0 && birthTime == diskio.ReadBirthTime(filepath.Join(path, stampFileName)); {
		path = f.t.TempDir()
		checkNoError(f.t, os.CopyFS(path, os.DirFS(f.path)))
	}
	keyFiles, _ := filepath.Glob(filepath.Join(path, "directory", "node.key*"))
	for _, keyFile := range keyFiles {
		checkNoError(f.t, os.Chmod(keyFile, config.SecretFileMode))
	}
	return &fixture{Operator: New(path), t: f.t, nextPort: 2000}
}

func TestEachCancellationCausesARosterThatASnapshotLacks(t *testing.T) {
	for name, cancel := range map[string]func(*fixture){
		"revoke": func(f *fixture) { checkNoError(f.t, f.Revoke([]string{"invited"})) },
		"rotate": func(f *fixture) { f.rotate("invited") },
		"renew": func(f *fixture) {
			_, err := f.Invite([]Invitee{{Name: "invited"}}, time.Hour, true)
			checkNoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			issued, snapshot := f.invite("invited", time.Hour), f.takeSnapshot()
			cancel(f)
			f.publishRoster()
			_, err := f.tryPublish()
			checkError(t, err, errUnchanged.Error())
			snapshot.recoverFrom(f)
			checkError(t, snapshot.tryJoin(snapshot.newRequest(issued)), "cancelled or replaced")
		})
	}
}

func TestRecoveryFromAnOutdatedRosterNoticesTheNextOne(t *testing.T) {
	f := newFixture(t)
	restored := f.restoreBackup()
	f.publishChange()
	restored.recoverFrom(f)
	checkNoError(t, f.Revoke([]string{"0"}))
	f.publishRoster()
	passRoster(t, f, restored)
	_, err := restored.tryPublish()
	checkError(t, err, "did not sign")
	if restored.recoverFrom(f); restored.publishRoster().IsActive(1) {
		t.Error("the revoked member is active")
	}
}

func TestRecoveryTellsRostersOfOneSerialApart(t *testing.T) {
	f := newFixture(t)
	snapshot := f.takeSnapshot()
	checkNoError(t, f.Revoke([]string{"0"}))
	f.publishRoster()
	snapshot.joinAndCheckIn(snapshot.rotate("1"))
	snapshot.isIsolated.Store(true) // The network would have named its roster.
	snapshot.publishRoster()
	if snapshot.recoverFrom(f); snapshot.publishRoster().IsActive(1) {
		t.Error("the revoked member is active")
	}
}

func TestInitHidesNoRestoration(t *testing.T) {
	f := newFixture(t)
	// An earlier release wrote no revision file into a backup.
	earlier := f.restoreBackup()
	checkNoError(t, os.RemoveAll(earlier.getPath(revisionFileName)))
	_, err := earlier.Create(Addresses{Directory: testDirectoryAddress})
	checkError(t, err, "already holds a network")
	// A backup that is copied over a new directory finds a lock file there.
	merged := f.restoreBackup()
	checkNoError(t, os.WriteFile(merged.getPath(serveLockFileName), nil, 0o600))
	for name, restored := range map[string]*fixture{"refused init": earlier, "earlier init": merged} {
		if network, err := restored.ReadNetwork(); err != nil || !network.IsRestored {
			t.Errorf("%s: the restoration is not noticed; the error is %v", name, err)
		}
	}
}

func newUnstartedFixture(t *testing.T) *fixture {
	f := &fixture{Operator: New(t.TempDir()), t: t}
	_, err := f.Create(Addresses{Directory: testDirectoryAddress})
	checkNoError(t, err)
	return f
}

func TestBackupWithoutARosterIsNotRecoveredAlone(t *testing.T) {
	_, err := newUnstartedFixture(t).restoreBackup().Recover(false)
	checkError(t, err, "--roster")
}

func TestBackupHasAValidRoster(t *testing.T) {
	f := newFixture(t)
	expected := f.readFile(rosterFileName)
	passRoster(t, f, f)
	f.flipBit(rosterFileName, len(expected)-100, 0)
	if !bytes.Equal(f.restoreBackup().readFile(rosterFileName), expected) {
		t.Error("the backup has the damaged roster")
	}
	checkNoError(t, os.RemoveAll(f.getPath("directory/data")))
	checkError(t, f.Backup(t.TempDir()+"/backup"), "roster.bin is missing or damaged")
	valid := filepath.Join(t.TempDir(), "roster")
	checkNoError(t, errors.Join(os.WriteFile(valid, expected, 0o600), f.ImportRoster(valid)))
}

func TestBackupHasARosterWithTheDirectorysKey(t *testing.T) {
	f := newFixture(t)
	f.promoteDirectoryKey()
	checkNoError(t, f.RotateDirectoryKey())
	path := t.TempDir() + "/backup"
	checkError(t, f.Backup(path), "no roster lists")
	f.publishRoster()
	checkNoError(t, f.Backup(path))
}

func TestImportAfterARestorationInvitesNoRevokedDesk(t *testing.T) {
	f := newFixture(t)
	issued, restored := f.invite("spy", time.Hour), f.restoreBackup()
	f.joinAndCheckIn(f.newRequest(issued))
	f.admit("in no list")
	checkNoError(t, f.Revoke([]string{"spy", "in no list"}))
	f.publishRoster()
	list := []Invitee{{Name: "spy"}, {Name: "late"}}
	_, err := restored.InviteList(list, time.Hour, false)
	checkError(t, err, "could invite a revoked desk")
	restored.recoverFrom(f)
	checkNoError(t, restored.Revoke([]string{"recovered 6 of roster 2"}))
	_, err = restored.InviteList(list, time.Hour, false)
	checkError(t, err, "recovered 5 of roster 2")
	_, err = restored.Identify(5, "spy")
	checkNoError(t, err)
	if results, err := restored.InviteList(list, time.Hour, false); err != nil || results[0].Invitation != nil || results[1].Invitation == nil {
		t.Errorf("the results are %+v, and the error %v; expected an invitation for the second desk only", results, err)
	}
}

func TestUndoRevivesNoReplacedOrRevokedKey(t *testing.T) {
	f := newFixture(t)
	f.admit("moved")
	f.admit("revoked")
	restored := f.restoreBackup()
	f.joinAndCheckIn(f.rotate("moved"))
	checkNoError(t, f.Revoke([]string{"revoked"}))
	f.publishRoster()
	checkNoError(t, restored.RotateSigningKey(f.GetOperatorKeyFile()))
	if names := restored.recoverFrom(f).UnconfirmedNames; !slices.Equal(names, []string{"moved", "revoked"}) {
		t.Errorf("the unconfirmed desks are %q", names)
	}
	if next := restored.publishRoster(); next.IsActive(5) || next.IsActive(6) || next.ActiveCount() != 5 {
		t.Errorf("%d members are active; expected the first 5", next.ActiveCount())
	}
	if restored.joinAndCheckIn(restored.rotate("moved")); !restored.publishRoster().IsActive(5) {
		t.Error("the desk has not returned with a new key")
	}
}

func TestRecoveryKeepsTheFailureDomain(t *testing.T) {
	f := newFixture(t)
	restored := f.restoreBackup()
	results, err := f.Invite([]Invitee{{Name: "North", Domain: "provider"}}, time.Hour, false)
	checkNoError(t, err)
	f.joinAndCheckIn(f.newRequest(results[0]))
	expected := f.publishRoster().Member(5)
	restored.recoverFrom(f)
	_, err = restored.Identify(5, "North")
	if actual := restored.publishRoster().Member(5); err != nil || actual != expected {
		t.Errorf("the domain is %d, and the error %v; expected %d", actual.Domain, err, expected.Domain)
	}
}

func TestBackupHasAKeyFromAnotherPath(t *testing.T) {
	f := newFixture(t)
	settings, err := config.Read(f.GetNodeConfigFile())
	settings.KeyFile = filepath.Join(t.TempDir(), "moved.key")
	checkNoError(t, errors.Join(err, config.Save(f.GetNodeConfigFile(), settings)))
	checkError(t, f.Backup(t.TempDir()+"/backup"), "moved.key is missing")
	checkNoError(t, os.Rename(f.getPath("directory/node.key.pending"), settings.KeyFile))
	restored, err := config.Load(f.restoreBackup().GetNodeConfigFile())
	checkNoError(t, errors.Join(err, os.Remove(settings.KeyFile)))
	_, err = config.ReadMemberKey(restored.KeyFile)
	checkNoError(t, err)
}

func TestDirectoryKeyIsNotReplacedBeforeRecover(t *testing.T) {
	f := newFixture(t)
	f.promoteDirectoryKey()
	checkError(t, f.restoreBackup().RotateDirectoryKey(), "recover")
}

func TestRecoveryKeepsADeskWhoseFirstInvitationWasRevoked(t *testing.T) {
	f := newFixture(t)
	f.invite("North", time.Hour)
	checkNoError(t, f.Revoke([]string{"North"}))
	request := f.rotate("North")
	checkNoError(t, f.tryJoin(request))
	restored := f.restoreBackup()
	f.joinAndCheckIn(request)
	f.publishRoster()
	if restored.recoverFrom(f); !restored.publishRoster().IsActive(5) {
		t.Error("the member is revoked")
	}
}

func TestSnapshotKeepsADeskThatReturnedAfterItsRevocation(t *testing.T) {
	f := newFixture(t)
	checkNoError(t, f.Revoke([]string{"0"}))
	f.publishRoster()
	snapshot := f.takeSnapshot()
	f.joinAndCheckIn(f.rotate("0"))
	f.publishRoster()
	if snapshot.recoverFrom(f); !snapshot.publishRoster().IsActive(1) {
		t.Error("the member is revoked again")
	}
}

func listInvitees(count int) (list []Invitee, names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("invited ", index))
		list = append(list, Invitee{Name: names[index]})
	}
	return list, names
}

// listInvitedNames imports list.
func (f *fixture) listInvitedNames(list []Invitee) (names []string) {
	f.t.Helper()
	results, err := f.InviteList(list, time.Hour, false)
	checkNoError(f.t, err)
	for _, result := range results {
		if result.Invitation != nil {
			names = append(names, result.Name)
		}
	}
	return names
}

func TestImportAwaitsTheRevocationsThatTheRosterHasEvicted(t *testing.T) {
	f := newFixture(t)
	list, names := listInvitees(roster.MaxRevocationIDCount + 3)
	f.listInvitedNames(list)
	restored := f.restoreBackup()
	f.joinAndCheckIn(f.rotate(names[0]))
	checkNoError(t, f.Revoke(names[2:]))
	f.publishRoster()
	if cancelled := restored.recoverFrom(f).CancelledNames; !slices.Equal(cancelled, names[:3]) {
		t.Errorf("recover names %q; expected %q", cancelled, names[:3])
	}
	if named, err := restored.Identify(5, names[0]); err != nil || named.GetState(time.Now()) != StateMember {
		t.Errorf("the desk that has joined is %+v with the error %v; expected a member", named, err)
	}
	checkNoError(t, restored.Revoke(names[2:3]))
	_, err := restored.InviteList(list, time.Hour, false)
	checkError(t, err, "could invite a revoked desk")
	if count, err := restored.Readmit(nil); err != nil || count != 1 {
		t.Errorf("Readmit returns %d and %v; expected 1 desk", count, err)
	}
	if invited := restored.listInvitedNames(list); !slices.Equal(invited, names[1:2]) {
		t.Errorf("the import has invited %q; expected %q", invited, names[1])
	}
}

// importAfterLaterRevocations invites count desks after a backup and revokes all but the last. It returns those that an import invites after the recovery.
func importAfterLaterRevocations(t *testing.T, count int) []string {
	f := newFixture(t)
	restored := f.restoreBackup()
	list, names := listInvitees(count)
	f.listInvitedNames(list)
	checkNoError(t, f.Revoke(names[:count-1]))
	f.publishRoster()
	restored.recoverFrom(f)
	restored.listInvitedNames(list)
	// The revocations outlast their IDs.
	for range roster.MaxRevocationIDCount {
		restored.joinAndCheckIn(restored.rotate("0"))
		restored.publishRoster()
	}
	return restored.listInvitedNames(list)
}

func TestImportInvitesNoDeskThatWasInvitedAndRevokedSinceTheBackup(t *testing.T) {
	if invited := importAfterLaterRevocations(t, 3); !slices.Equal(invited, []string{"invited 2"}) {
		t.Errorf("the import has invited %q; expected only the last desk", invited)
	}
}

func TestImportInvitesNoneOfManyDesksThatWereInvitedAndRevokedSinceTheBackup(t *testing.T) {
	var violation error
	if invited := importAfterLaterRevocations(t, roster.MaxRevocationIDCount+2); len(invited) > 1 {
		violation = fmt.Errorf("the import has invited %q", invited)
	}
	knownbug.ExpectFailure(t, "evicted-revocation-permits-invitation", violation)
}

// The second revocation gets another ID if the roster still has the first, and otherwise the same.
func TestImportInvitesNoDeskThatWasRevokedAgainSinceTheBackup(t *testing.T) {
	for name, earlierCount := range map[string]int{"another ID": 0, "the same ID": 2} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			list, names := listInvitees(roster.MaxRevocationIDCount + 4)
			f.listInvitedNames(list)
			checkNoError(t, f.Revoke(names[:roster.MaxRevocationIDCount]))
			f.publishRoster()
			f.rotate(names[0])
			restored := f.restoreBackup()
			checkNoError(t, f.Revoke(slices.Insert(slices.Clone(names[roster.MaxRevocationIDCount:]), earlierCount, names[0])))
			f.publishRoster()
			restored.recoverFrom(f)
			if results, err := restored.InviteList(list, time.Hour, false); err == nil && results[0].Invitation != nil {
				t.Error("the import has invited the revoked desk")
			}
		})
	}
}

func TestImportStoresTheCellsOfADeskThatOnlyTheRosterRevokes(t *testing.T) {
	f := newFixture(t)
	restored := f.restoreBackup()
	checkNoError(t, f.Revoke([]string{f.invite("North", time.Hour).Name}))
	f.publishRoster()
	restored.recoverFrom(f)
	restored.listInvitedNames([]Invitee{{Name: "North", IsRelayBarred: true}})
	if issued, err := restored.Rotate("North", time.Hour); err != nil || !issued.IsRelayBarred {
		t.Errorf("the desk is %+v with the error %v; expected one that may not relay", issued.Desk, err)
	}
}

func TestPendingCancellationOfABackupHidesNoLaterOne(t *testing.T) {
	for name, isRevokedAgain := range map[string]bool{"revoked again": true, "still invited": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			checkNoError(t, f.Revoke([]string{f.invite("North", time.Hour).Name}))
			f.rotate("North")
			restored := f.restoreBackup()
			if isRevokedAgain {
				checkNoError(t, f.Revoke([]string{"North"}))
			}
			f.publishRoster()
			restored.recoverFrom(f)
			if invited := restored.listInvitedNames([]Invitee{{Name: "North"}}); len(invited) == 0 != isRevokedAgain {
				t.Errorf("the import has invited %q", invited)
			}
		})
	}
}
