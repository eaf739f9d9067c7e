package operator

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/knownbug"
)

func TestOutdatedRegistryMergesARosterWithALowerSerial(t *testing.T) {
	f := newFixture(t)
	f.admit("spare")
	f.admit("second spare")
	f.publishRoster()
	restored := f.restoreBackup()
	f.admit("North")
	checkNoError(t, f.Revoke([]string{"0", "1"}))
	f.joinAndCheckIn(f.rotate("1"))
	held := f.publishRoster()

	_, err := restored.Recover(false)
	checkNoError(t, err)
	ownKey := restored.joinAndCheckIn(restored.rotate("2")).Keys.Identity
	outdated := restored.publishRoster()
	checkError(t, held.CheckUpdate(outdated.Certificate()), "would undo a revocation")
	recovery := restored.recoverFrom(f)
	if !slices.Equal(recovery.ForkRevokedNames, []string{"0"}) || !slices.Equal(recovery.UnconfirmedNames, []string{"1"}) || recovery.UnnamedCount != 1 ||
		recovery.LastSerial != outdated.Serial {
		t.Errorf("the recovery is %+v", recovery)
	}
	merged := restored.publishRoster()
	checkNoError(t, errors.Join(held.CheckUpdate(merged.Certificate()), outdated.CheckUpdate(merged.Certificate())))
	if merged.IsActive(1) || merged.IsActive(2) || merged.Member(3).Keys.Identity != ownKey || !merged.IsActive(3) || merged.Member(7) != held.Member(7) {
		t.Errorf("the merged roster has %d active members, and lacks a change of one copy", merged.ActiveCount())
	}
}

func TestRepeatedRevocationEndsTheRefusal(t *testing.T) {
	f := newFixture(t)
	restored := f.restoreBackup()
	checkNoError(t, f.Revoke([]string{"0"}))
	lost := f.publishRoster()
	_, err := restored.Recover(false)
	checkNoError(t, err)
	checkError(t, lost.CheckUpdate(restored.publishRoster().Certificate()), "would undo a revocation")
	checkNoError(t, restored.Revoke([]string{"0"}))
	checkNoError(t, lost.CheckUpdate(restored.publishRoster().Certificate()))
}

func TestAdoptedRosterRestoresNoReplacedKey(t *testing.T) {
	f := newFixture(t)
	standby := f.restoreBackup()
	checkNoError(t, f.Revoke([]string{"0"}))
	newKey := f.joinAndCheckIn(f.rotate("0")).Keys.Identity
	replacing := f.publishRoster()
	_, err := standby.Recover(false)
	checkNoError(t, err)
	adopted := standby.publishRoster()
	f.recoverFrom(standby)
	next := f.publishRoster()
	checkNoError(t, errors.Join(replacing.CheckUpdate(next.Certificate()), adopted.CheckUpdate(next.Certificate())))
	if next.Member(1).Keys.Identity != newKey {
		t.Error("the recovery has listed the revoked key again")
	}
}

func TestRefusalOfAKeyNamesTheRegistrysRevocations(t *testing.T) {
	f := newFixture(t)
	checkNoError(t, f.Revoke([]string{"0"}))
	revoking := f.publishRoster()
	_, err := f.createServer().serveCheckIn(nil, drawSeed())
	if refusal, isRefusal := errors.AsType[*enrollment.Refusal](err); !isRefusal || len(refusal.Revocations.IDs) != 2 || !refusal.Revocations.Covers(revoking.Header) {
		t.Errorf("the error is %#v; expected a refusal with the IDs of one desk and its key", err)
	}
}

func TestForkWithManyMoreRevocationsUndoesNone(t *testing.T) {
	f := newFixture(t)
	standby := f.restoreBackup()
	checkNoError(t, standby.Revoke([]string{"0"}))
	revoking := standby.publishRoster()
	checkNoError(t, f.RotateSigningKey(f.GetOperatorKeyFile()))
	var outdated *roster.Roster
	for count := range roster.MaxRevocationIDCount + 2 + roster.MaxRevocationBranchCount {
		if count >= roster.MaxRevocationIDCount+2 {
			f.Operator = New(f.path)
		}
		f.joinAndCheckIn(f.rotate("1"))
		outdated = f.publishRoster()
		checkNoError(t, describeUndoneRevocation(revoking, outdated))
	}
	f.recoverFrom(standby)
	merged := f.publishRoster()
	if checkNoError(t, errors.Join(revoking.CheckUpdate(merged.Certificate()), outdated.CheckUpdate(merged.Certificate()))); merged.IsActive(1) {
		t.Error("the merge has dropped the revocation")
	}
}

func TestMemoryImageWithManyMoreRevocationsUndoesNone(t *testing.T) {
	f := newFixture(t)
	f.joinAndCheckIn(f.rotate("1"))
	f.publishRoster()
	image := f.takeSnapshot()
	image.ownBranch.Store(f.ownBranch.Load())
	checkNoError(t, f.Revoke([]string{"0"}))
	revoking, outdated := f.publishRoster(), (*roster.Roster)(nil)
	for range roster.MaxRevocationIDCount + 2 {
		image.joinAndCheckIn(image.rotate("1"))
		outdated = image.publishRoster()
	}
	knownbug.ExpectFailure(t, "memory-image-undoes-revocation", describeUndoneRevocation(revoking, outdated))
}

func TestMemoryImageStartsABranchAfterAJumpOfTime(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		f.joinAndCheckIn(f.rotate("1"))
		status := newLinkedStatus(true, f.publishRoster().Serial)
		status.Chain.FollowedSince = clock.Network(time.Now().UnixNano())
		image := f.takeImage()
		service := image.createServer()
		service.monitor.recordStatus(status)
		service.pollRegistry()
		image.ownBranch.Store(f.ownBranch.Load())
		if service.pollRegistry(); image.ownBranch.Load() == nil {
			t.Error("the branch has ended without a jump")
		}
		checkNoError(t, f.Revoke([]string{"0"}))
		revoking, outdated := f.publishRoster(), (*roster.Roster)(nil)
		status.Chain.FollowedSince = status.Chain.FollowedSince.Add(time.Minute)
		service.monitor.recordStatus(status)
		service.pollRegistry()
		for range roster.MaxRevocationIDCount + 2 {
			image.joinAndCheckIn(image.rotate("1"))
			outdated = image.publishRoster()
		}
		checkNoError(t, describeUndoneRevocation(revoking, outdated))
	})
}

func TestMergeReadmitsNoDeskThatWasRevokedByName(t *testing.T) {
	for name, hasNewSigningKey := range map[string]bool{"lower serial": false, "higher serial": true} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T, f *fixture) {
				expelled, service := f.newRequest(f.invite("expelled", time.Hour)), f.createServer()
				service.monitor.recordStatus(newLinkedStatus(true, 1))
				standby := f.restoreBackup()
				f.joinAndCheckIn(expelled)
				f.admit("North")
				if checkNoError(t, f.Revoke([]string{"0"})); hasNewSigningKey {
					checkNoError(t, f.RotateSigningKey(f.GetOperatorKeyFile()))
				}
				f.requestRoster(service)
				_, err := standby.Recover(false)
				checkNoError(t, errors.Join(err, standby.Revoke([]string{"expelled"})))
				standby.publishRoster()
				if standby.recoverFrom(f).NeedsSigningKey {
					checkNoError(t, standby.RotateSigningKey(f.GetOperatorKeyFile()))
				}
				if standby.publishRoster().IsActive(5) {
					t.Fatal("the merge has admitted the revoked desk")
				}
				_, identifyErr := standby.Identify(5, "expelled")
				_, err = standby.Readmit(nil)
				checkNoError(t, errors.Join(identifyErr, err))
				if next := standby.publishRoster(); next.IsActive(5) || !next.IsActive(6) {
					t.Errorf("the revoked desk is active: %t; the other one: %t", next.IsActive(5), next.IsActive(6))
				}
			})
		})
	}
}

func TestOutdatedRegistryRestoresNoDirectoryKey(t *testing.T) {
	f := newFixture(t)
	f.promoteDirectoryKey()
	restored := f.restoreBackup()
	_, err := restored.Recover(false)
	checkNoError(t, errors.Join(err, f.RotateDirectoryKey()))
	checkError(t, f.publishRoster().CheckUpdate(restored.publishRoster().Certificate()), "would undo a revocation")
}

// publishWithoutLog publishes a roster as the previous release does.
func (f *fixture) publishWithoutLog() (signed *roster.Roster) {
	header := f.publishRoster().Header
	checkNoError(f.t, f.update(func(registry *registry) error {
		members, err := registry.listMembers()
		checkNoError(f.t, err)
		header.Revocations, registry.Revocations = roster.RevocationLog{}, roster.RevocationLog{}
		signed, err = registry.getSigner().Sign(header, members)
		checkNoError(f.t, err)
		registry.RosterDigest = digestRoster(signed)
		return f.writeRoster(signed)
	}))
	return signed
}

func TestRevocationOfAnEarlierReleaseEntersTheLog(t *testing.T) {
	f := newFixture(t)
	restored := f.restoreBackup()
	_, err := restored.Recover(false)
	checkNoError(t, errors.Join(err, f.Revoke([]string{"0"})))
	f.publishWithoutLog()
	checkError(t, f.publishRoster().CheckUpdate(restored.publishRoster().Certificate()), "would undo a revocation")
}

func TestStandbyOfAnEarlierReleaseCanPublish(t *testing.T) {
	f := newFixture(t)
	checkNoError(t, f.Revoke([]string{"0"}))
	revoking, standby := f.publishRoster(), f.restoreBackup()
	_, err := standby.Recover(false)
	checkNoError(t, errors.Join(err, revoking.CheckUpdate(standby.publishWithoutLog().Certificate())))
}

func TestMergeNamesADeskThatHasReturnedOnlyAtTheOtherCopy(t *testing.T) {
	f := newFixture(t)
	f.admit("spare")
	checkNoError(t, f.Revoke([]string{"0"}))
	f.publishRoster()
	restored := f.restoreBackup()
	f.joinAndCheckIn(f.rotate("0"))
	checkNoError(t, f.Revoke([]string{"1"}))
	f.publishRoster()
	_, err := restored.Recover(false)
	checkNoError(t, err)
	restored.publishRoster()
	if names := restored.recoverFrom(f).RevokedNames; !slices.Equal(names, []string{"0"}) {
		t.Errorf("RevokedNames is %q; expected 0", names)
	}
}

func TestNewKeyAtAnotherCopyUndoesNoRevocation(t *testing.T) {
	f := newFixture(t)
	standby := f.restoreBackup()
	_, err := standby.Recover(false)
	checkNoError(t, errors.Join(err, f.Revoke([]string{"0"})))
	standby.joinAndCheckIn(standby.rotate("0"))
	checkError(t, f.publishRoster().CheckUpdate(standby.publishRoster().Certificate()), "would undo a revocation")
	if names := f.recoverFrom(standby).RevokedNames; !slices.Equal(names, []string{"0"}) || f.publishRoster().IsActive(1) {
		t.Errorf("RevokedNames is %q; expected 0, and a roster without that desk", names)
	}
}

func TestUndoOfAForkKeepsNoneOfItsRevocations(t *testing.T) {
	f := newFixture(t)
	thief := f.restoreBackup()
	checkNoError(t, errors.Join(thief.Revoke([]string{"0"}), f.RotateSigningKey(f.GetOperatorKeyFile())))
	forged := thief.publishRoster()
	f.publishRoster()
	checkNoError(t, f.ImportRoster(thief.GetRosterFile()))
	_, err := f.Recover(true)
	checkNoError(t, err)
	next := f.publishRoster()
	if checkNoError(t, forged.CheckUpdate(next.Certificate())); !next.IsActive(1) {
		t.Error("the undo has kept the thief's revocation")
	}
}

func TestUpgradedStandbyCoversTheRostersBeforeIt(t *testing.T) {
	for name, hasSigned := range map[string]bool{"started": false, "signed": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.joinAndCheckIn(f.rotate("0"))
			held := f.publishRoster()
			checkNoError(t, f.update(func(registry *registry) error {
				registry.NeedsRoster = true
				if !hasSigned {
					registry.Revocations = roster.RevocationLog{} // The previous release drops the field at each write.
				}
				return nil
			}))
			if hasSigned {
				f.publishWithoutLog()
			}
			checkNoError(t, held.CheckUpdate(f.publishChange().Certificate()))
		})
	}
}

func TestMergeShutsOutADeskThatOnlyThisCopyHasGivenANewKey(t *testing.T) {
	f := newFixture(t)
	f.admit("spare")
	f.publishRoster()
	standby := f.restoreBackup()
	_, err := standby.Recover(false)
	checkNoError(t, errors.Join(err, f.Revoke([]string{"0"})))
	f.publishRoster()
	standby.joinAndCheckIn(standby.rotate("0"))
	standby.publishRoster()
	if recovery := standby.recoverFrom(f); !slices.Equal(recovery.ForkRevokedNames, []string{"0"}) || len(recovery.UnconfirmedNames) > 0 {
		t.Errorf("the recovery is %+v; expected the revocation of 0", recovery)
	}
	if _, err = standby.Readmit(nil); err != nil || standby.publishRoster().IsActive(1) {
		t.Errorf("readmit --all has undone the revocation; the error is %v", err)
	}
}

func TestOnlyItsNameReadmitsAKeyThatAnotherCopyHasReplaced(t *testing.T) {
	f := newFixture(t)
	standby := f.restoreBackup()
	_, err := standby.Recover(false)
	checkNoError(t, err)
	standby.publishRoster()
	f.joinAndCheckIn(f.rotate("0"))
	f.publishRoster()
	if recovery := standby.recoverFrom(f); !slices.Equal(recovery.UnconfirmedNames, []string{"0"}) || !slices.Equal(recovery.DroppedIndexes, []roster.Index{1}) {
		t.Fatalf("the recovery is %+v; expected that it names the desk 0 and its index", recovery)
	}
	if _, err = standby.Readmit(nil); err != nil || standby.publishRoster().IsActive(1) {
		t.Errorf("readmit --all has restored the replaced key; the error is %v", err)
	}

	// Its revocation after a readmission needs another ID.
	_, err = standby.Readmit([]string{"0"})
	checkNoError(t, err)
	standby.publishRoster()
	outdated := standby.restoreBackup()
	_, err = outdated.Recover(false)
	checkNoError(t, errors.Join(err, standby.Revoke([]string{"0"})))
	checkError(t, standby.publishRoster().CheckUpdate(outdated.publishRoster().Certificate()), "would undo a revocation")
}

func TestMergeAdmitsNoHolderOfARevokedInvitationAfterTheDeskHasJoined(t *testing.T) {
	f := newFixture(t)
	stolen := f.newRequest(f.invite("Herald", time.Hour))
	standby := f.restoreBackup()
	f.admit("North")
	f.joinAndCheckIn(stolen)
	f.publishRoster()
	_, err := standby.Recover(false)
	checkNoError(t, errors.Join(err, standby.Revoke([]string{"Herald"})))
	standby.publishRoster()
	standby.joinAndCheckIn(standby.rotate("Herald"))
	standby.publishRoster()
	if standby.recoverFrom(f); standby.publishRoster().IsActive(6) {
		t.Error("the merge has admitted the holder of the revoked invitation")
	}
}

func TestForkAdmitsNoDeskWhoseInvitationWasRevoked(t *testing.T) {
	f := newFixture(t)
	request := f.newRequest(f.invite("expelled", time.Hour))
	standby := f.restoreBackup()
	_, err := standby.Recover(false)
	checkNoError(t, errors.Join(err, standby.Revoke([]string{"expelled"}), f.ConfirmNoNetwork()))
	revoking := standby.publishRoster()
	f.joinAndCheckIn(request)
	checkNoError(t, f.update(func(registry *registry) error {
		registry.Serial = revoking.Serial // Three false confirmations reach it.
		return nil
	}))
	checkNoError(t, describeUndoneRevocation(revoking, f.publishRoster()))
	if names := f.recoverFrom(standby).ForkRevokedNames; !slices.Equal(names, []string{"expelled"}) || f.publishRoster().IsActive(5) {
		t.Errorf("ForkRevokedNames is %q; expected expelled, and a roster without that desk", names)
	}
}

func TestMergeSuspendsNobodyForACancellationThatBothCopiesHave(t *testing.T) {
	f := newFixture(t)
	f.invite("expelled", time.Hour)
	checkNoError(t, f.Revoke([]string{"expelled"}))
	f.publishRoster()
	standby := f.restoreBackup()
	_, err := standby.Recover(false)
	checkNoError(t, errors.Join(err, f.set("max_broadcast_rate=450")))
	standby.publishRoster()
	f.publishChange()
	recovery := standby.recoverFrom(f)
	if len(recovery.SuspendedNames) > 0 || !standby.publishRoster().IsActive(5) {
		t.Errorf("SuspendedNames is %q; expected none", recovery.SuspendedNames)
	}
	if expected := []Override{{"max_broadcast_rate", "450"}}; !slices.Equal(recovery.DroppedValues, expected) {
		t.Errorf("DroppedValues is %v; expected %v", recovery.DroppedValues, expected)
	}
}

func TestMergeTakesOneKeyAtTwoIndexes(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		t.Run(fmt.Sprint("revoked ", isRevoked), func(t *testing.T) {
			f := newFixture(t)
			request := f.newRequest(f.invite("late", time.Hour))
			checkNoError(t, f.tryJoin(request))
			snapshot := f.takeSnapshot()
			f.admit("other")
			_, err := snapshot.ConfirmInvitations()
			for _, copied := range []*fixture{f, snapshot} {
				_, checkInErr := copied.checkIn(request.Keys.Identity)
				checkNoError(t, errors.Join(err, checkInErr))
				copied.publishRoster()
			}
			if isRevoked {
				checkNoError(t, f.Revoke([]string{"late"}))
				f.publishRoster()
			}
			recovery := snapshot.recoverFrom(f)
			snapshot.Operator = New(snapshot.path)
			if merged := snapshot.publishRoster(); merged.IsActive(5) == isRevoked || merged.IsActive(6) || !slices.Equal(recovery.DroppedIndexes, []roster.Index{5}) {
				t.Errorf("the merged roster has %d active members, after the recovery %+v", merged.ActiveCount(), recovery)
			}
		})
	}
}

func TestAdoptionRestoresNoKeyThatWasJustReplaced(t *testing.T) {
	f := newFixture(t)
	f.publishChange()
	standby := f.restoreBackup()
	_, err := standby.Recover(false)
	checkNoError(t, err)
	standby.publishRoster()
	newKey := f.joinAndCheckIn(f.rotate("change")).Keys.Identity
	if f.recoverFrom(standby); f.publishRoster().Member(5).Keys.Identity != newKey {
		t.Error("the recovery has listed the replaced key again")
	}
}

// otherCount further revocations evict the ID of the desk.
func TestMergeCancelsTheJoinOfADeskThatTheOtherCopyHasRevoked(t *testing.T) {
	for _, otherCount := range []int{0, roster.MaxRevocationIDCount} {
		for _, wasListed := range []bool{false, true} {
			t.Run(fmt.Sprint(otherCount, " others, listed ", wasListed), func(t *testing.T) {
				f, names := newFixture(t), []string{"late"}
				request := f.newRequest(f.invite("late", time.Hour))
				checkNoError(t, f.tryJoin(request))
				snapshot := f.takeSnapshot()
				if wasListed {
					_, err := f.checkIn(request.Keys.Identity)
					checkNoError(t, err)
					f.publishRoster()
				}
				for index := range otherCount {
					names = append(names, f.invite(fmt.Sprint("other ", index), time.Hour).Name)
				}
				_, err := snapshot.ConfirmInvitations()
				checkNoError(t, errors.Join(err, f.Revoke(names), snapshot.set("max_broadcast_rate=450")))
				f.publishRoster()
				snapshot.publishRoster()
				snapshot.recoverFrom(f)
				_, err = snapshot.checkIn(request.Keys.Identity)
				checkError(t, err, "revoked or replaced")
			})
		}
	}
}

func TestMergeRevokesADeskWhateverItsKeys(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"revoked before": func(f *fixture) {
			checkNoError(f.t, f.Revoke([]string{"change"}))
			f.publishRoster()
			f.joinAndCheckIn(f.rotate("change"))
			f.publishRoster()
		},
		"new signing key": func(f *fixture) {
			checkNoError(f.t, f.RotateSigningKey(f.GetOperatorKeyFile()))
			f.publishRoster()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.publishChange()
			prepare(f)
			standby := f.restoreBackup()
			_, err := standby.Recover(false)
			checkNoError(t, err)
			standby.publishRoster()
			for _, copied := range []*fixture{f, standby} {
				copied.joinAndCheckIn(copied.rotate("change"))
				copied.publishRoster()
			}
			checkNoError(t, f.Revoke([]string{"change"}))
			f.publishRoster()
			if standby.recoverFrom(f); standby.publishRoster().IsActive(5) {
				t.Error("the merge has dropped the revocation")
			}
		})
	}
}

func TestAdoptionRevokesADeskThatBothCopiesHaveInvited(t *testing.T) {
	f := newFixture(t)
	standby := f.restoreBackup()
	_, err := standby.Recover(false)
	checkNoError(t, err)
	f.admit("North")
	f.publishChange()
	standby.admit("change")
	standby.publishRoster()
	checkNoError(t, standby.Revoke([]string{"change"}))
	standby.publishRoster()
	if f.recoverFrom(standby); f.publishRoster().IsActive(6) {
		t.Error("the revoked desk has kept the key that this copy gave it")
	}
}

func TestMergeOfAnOldAncestorShutsOutNoMember(t *testing.T) {
	f := newFixture(t)
	standby := f.restoreBackup()
	var names []string
	for index := range roster.MaxRevocationIDCount + 1 {
		names = append(names, f.invite(fmt.Sprint("invited ", index), time.Hour).Name)
	}
	checkNoError(t, f.Revoke(names))
	held, ancestor := f.publishRoster(), f.restoreBackup()
	for index := range roster.MaxRevocationBranchCount {
		f.Operator = New(f.path)
		checkNoError(t, f.Revoke([]string{f.invite(fmt.Sprint("later ", index), time.Hour).Name}))
		f.publishRoster()
	}
	checkError(t, held.CheckUpdate(f.publishChange().Certificate()), "too far ahead")
	checkError(t, f.ImportRoster(ancestor.GetRosterFile()), "already has roster")

	// This registry has never seen the ancestor's branch.
	standby.recoverFrom(f)
	_, err := standby.Identify(5, "change")
	checkNoError(t, err)
	standby.publishRoster()
	if standby.ImportRoster(ancestor.GetRosterFile()) == nil {
		_, err = standby.Recover(false)
		if checkNoError(t, err); !standby.publishRoster().IsActive(5) {
			t.Error("the merge has shut out a later member")
		}
	}
}

func TestRestorationNeitherRotatesNorInvitesARevokedDeskThatMayHaveReturned(t *testing.T) {
	f := newFixture(t)
	list := []Invitee{{Name: "early"}, {Name: "late"}, {Name: "expelled"}}
	_, err := f.InviteList(list, time.Hour, false)
	checkNoError(t, errors.Join(err, f.Revoke([]string{"early"})))
	f.publishRoster()
	restored := f.restoreBackup()
	checkNoError(t, f.Revoke([]string{"late", "expelled"}))
	f.joinAndCheckIn(f.rotate("early"))
	f.joinAndCheckIn(f.rotate("late"))
	f.publishRoster()
	restored.recoverFrom(f)
	for index, name := range []string{"early", "late"} {
		_, err := restored.Rotate(name, time.Hour)
		checkError(t, err, "may have a key that would stay valid")
		if named, err := restored.Identify(roster.Index(5+index), name); err != nil || !named.isMember() {
			t.Fatalf("%s is %+v with the error %v; expected a member", name, named, err)
		}
	}
	results, err := restored.InviteList(list, time.Hour, false)
	if checkNoError(t, err); results[2].Invitation != nil {
		t.Error("the import has invited the revoked desk")
	}
}

func TestMergeRevokesADeskThatHasJoinedSinceTheBackup(t *testing.T) {
	for _, name := range []string{"change", fmt.Sprintf(placeholderFormat, 5, 2)} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			standby := f.restoreBackup()
			f.publishChange()
			if standby.recoverFrom(f); name == "change" {
				_, err := standby.Identify(5, name)
				checkNoError(t, err)
			}
			standby.publishRoster()
			standby.joinAndCheckIn(standby.rotate(name))
			standby.publishRoster()
			f.joinAndCheckIn(f.rotate("change"))
			f.publishRoster()
			checkNoError(t, f.Revoke([]string{"change"}))
			f.publishRoster()
			if standby.recoverFrom(f); standby.publishRoster().IsActive(5) {
				t.Error("the merge has dropped the revocation")
			}
		})
	}
}

func TestOldBackupRevokesNoDeskThatHasReturned(t *testing.T) {
	f := newFixture(t)
	names := []string{"0"}
	for index := range roster.MaxRevocationIDCount {
		names = append(names, f.invite(fmt.Sprint("invited ", index), time.Hour).Name)
	}
	checkNoError(t, f.Revoke(names))
	f.publishRoster()
	restored := f.restoreBackup()
	var later []*roster.Roster
	for range roster.MaxRevocationBranchCount + 1 {
		f.Operator = New(f.path)
		f.joinAndCheckIn(f.rotate("0"))
		later = append(later, f.publishRoster())
	}
	for index := range names {
		names[index] = f.invite(fmt.Sprint("later ", index), time.Hour).Name
	}
	checkNoError(t, f.Revoke(names))
	f.publishRoster()
	restored.recoverFrom(f)
	next := restored.publishRoster()
	if !next.IsActive(1) {
		t.Error("the recovery has revoked the desk's new key")
	}
	for _, held := range later {
		if err := held.CheckUpdate(next.Certificate()); err != nil && !errors.Is(err, roster.ErrRevocationsUnchecked) {
			t.Errorf("a desk that was away since roster %d is stranded: %v", held.Serial, err)
		}
	}
}

// The network's roster has evicted the backup's branch, but still has its IDs.
func TestRestorationWithFewRevocationsStrandsNoAbsentDesk(t *testing.T) {
	f := newFixture(t)
	_, names := listInvitees(roster.MaxRevocationIDCount + roster.MaxRevocationBranchCount + 2)
	revoke := func(f *fixture, names ...string) *roster.Roster {
		f.Operator = New(f.path)
		for _, name := range names {
			checkNoError(t, f.Revoke([]string{f.invite(name, time.Hour).Name}))
		}
		return f.publishRoster()
	}
	revoke(f, names[0])
	restored, held := f.restoreBackup(), revoke(f, names[1])
	for _, name := range names[2 : 2+roster.MaxRevocationBranchCount] {
		revoke(f, name)
	}
	restored.recoverFrom(f)
	next := revoke(restored, names[2+roster.MaxRevocationBranchCount:]...)
	if err := held.CheckUpdate(next.Certificate()); err != nil && !errors.Is(err, roster.ErrRevocationsUnchecked) {
		t.Errorf("a desk that was away since roster %d is stranded: %v", held.Serial, err)
	}
}

func TestMergeOfAnAncestorThatTheBackupLacksRevokesNoMember(t *testing.T) {
	f := newFixture(t)
	restored := f.restoreBackup()
	checkNoError(t, f.Revoke([]string{"0"}))
	f.publishRoster()
	ancestor := f.restoreBackup()
	for range roster.MaxRevocationIDCount + 2 {
		f.Operator = New(f.path)
		f.joinAndCheckIn(f.rotate("0"))
		f.publishRoster()
	}
	restored.recoverFrom(f)
	if !restored.publishRoster().IsActive(1) {
		t.Fatal("the recovery has revoked the desk's new key")
	}
	var violation error
	if restored.ImportRoster(ancestor.GetRosterFile()) == nil {
		_, err := restored.Recover(false)
		if checkNoError(t, err); !restored.publishRoster().IsActive(1) {
			violation = errors.New("the merge has revoked a desk that has returned")
		}
	}
	knownbug.ExpectFailure(t, "merge-of-unknown-ancestor-revokes-member", violation)
}

func TestRecoveryOfAnOldUndetectedImageRevokesNoMember(t *testing.T) {
	f := newFixture(t)
	checkNoError(t, f.Revoke([]string{"0"}))
	f.publishRoster()
	image := f.takeImage()
	for range roster.MaxRevocationIDCount + 2 {
		f.Operator = New(f.path)
		f.joinAndCheckIn(f.rotate("0"))
		f.publishRoster()
	}
	var violation error
	if names := image.recoverFrom(f).RevokedNames; len(names) > 0 {
		violation = fmt.Errorf("the recovery has revoked %q, which had returned", names)
	}
	knownbug.ExpectFailure(t, "merge-of-unknown-ancestor-revokes-member", violation)
}
