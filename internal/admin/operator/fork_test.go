package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/core/node"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/knownbug"
)

func TestRestoredRegistrySkipsAllSerialsOfACutOffHost(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		standbys := map[string]*fixture{"backup": f.restoreBackup(), "snapshot": f.takeSnapshot()}
		primary, status := f.createServer(), newLinkedStatus(true, 1)
		status.NeighborRosterSerial = 1
		primary.monitor.recordStatus(status)
		for range maxUnspreadRosterCount {
			f.requestRoster(primary)
		}
		lost := f.requestRoster(primary)
		if obstacle := primary.state.Load().obstacle; lost.Serial != 1+maxUnspreadRosterCount || !errors.Is(obstacle, errRostersUnspread) {
			t.Errorf("the cut-off host has signed roster %d, and its obstacle is %v", lost.Serial, obstacle)
		}
		for name, standby := range standbys {
			checkNoError(t, standby.Revoke([]string{"0"}))
			if serial := standby.publishRoster().Serial; serial <= lost.Serial {
				t.Errorf("the %s revokes in roster %d; expected a serial above %d", name, serial, lost.Serial)
			}
		}
		status = newLinkedStatus(true, lost.Serial)
		status.NeighborRosterSerial = lost.Serial
		if primary.monitor.recordStatus(status); f.requestRoster(primary) == lost {
			t.Error("the service publishes nothing after its rosters have spread")
		}
	})
}

func TestRelaysThatWaitForTheirNewKeysCountAsReachable(t *testing.T) {
	// The earlier roster has 5 relays.
	for name, test := range map[string]struct {
		linkCount, waitingCount int
		serialInForce           uint64
		checkInAge              time.Duration
		isReleaseExpected       bool
	}{
		"majority with a link":   {1, 1, 2, 0, true},
		"majority without links": {0, 3, 2, 0, true},
		"minority":               {0, 2, 2, 0, false},
		"old keys are in force":  {1, 1, 1, 0, false},
		"expired check-ins":      {0, 3, 2, time.Minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T, f *fixture) {
				for index := range test.waitingCount {
					f.joinAndCheckIn(f.rotate(fmt.Sprint(index)))
				}
				newest, service, status := f.publishRoster(), f.createServer(), newLinkedStatus(true, 2)
				status.NeighborRosterSerial = 1
				service.monitor.recordStatus(status)
				status.IsReady, status.OutboundLinkCount, status.RosterSerial = false, test.linkCount, test.serialInForce
				status.NeighborRosterSerial, status.NeighborRosterHolderCount = uint64(2*test.linkCount), test.linkCount
				service.monitor.recordStatus(status)
				isReleased := false
				for index := range roster.Index(test.waitingCount) {
					time.Sleep(test.checkInAge)
					response := requestCheckIn(t, service, newest.Member(1+index).Keys.Identity)
					isReleased = response.IsListed && !response.IsUnsent
				}
				if isReleased != test.isReleaseExpected {
					t.Errorf("the last caller gets the roster: %t", isReleased)
				}
			})
		})
	}
}

func requestCheckIn(t *testing.T, service *server, identity keys.IdentityPublic) (response enrollment.CheckInResponse) {
	encoded, err := service.serveCheckIn(nil, identity)
	checkNoError(t, errors.Join(err, json.Unmarshal(encoded, &response)))
	return response
}

func TestRefusedCheckInNamesOnlyARosterThatTheRelaysUse(t *testing.T) {
	service, status := newFixture(t).createServer(), newLinkedStatus(true, 2)
	status.RosterSerial = 2
	for _, status.NeighborRosterSerial = range []uint64{1, 2} {
		service.monitor.recordStatus(status)
		_, err := service.serveCheckIn(nil, drawSeed())
		if refusal, isRefusal := errors.AsType[*enrollment.Refusal](err); !isRefusal || refusal.SerialInForce != status.NeighborRosterSerial {
			t.Errorf("the error is %#v; expected a refusal with serial %d", err, status.NeighborRosterSerial)
		}
	}
}

func TestFailbackGivesNoNameToAnotherDesksKey(t *testing.T) {
	f := newFixture(t)
	f.admit("spread")
	status := newLinkedStatus(true, f.publishRoster().Serial)
	status.NeighborRosterSerial = status.KnownRosterSerial
	service := f.createServer()
	service.monitor.recordStatus(status)
	service.pollRegistry()
	standby := f.restoreBackup()
	f.admit("South")
	f.publishRoster()
	standby.joinAndCheckIn(standby.rotate("spread"))
	standby.admit("North")
	standby.publishRoster()
	if recovery := f.recoverFrom(standby); recovery.UnnamedCount != 1 {
		t.Errorf("UnnamedCount is %d; expected 1", recovery.UnnamedCount)
	}
	_, err := f.Identify(6, "North")
	if checkNoError(t, errors.Join(err, f.Revoke([]string{"South"}))); f.publishRoster().ActiveCount() != 7 {
		t.Error("the revocation of a desk that is no member has shut another out")
	}
}

func TestFailbackMovesADeskToTheIndexOfItsKey(t *testing.T) {
	f := newFixture(t)
	south := f.newRequest(f.invite("South", time.Hour))
	standby := f.takeSnapshot()
	f.admit("North")
	f.joinAndCheckIn(south)
	_, err := standby.ConfirmInvitations()
	checkNoError(t, err)
	standby.joinAndCheckIn(south)
	standby.publishRoster()
	if names := f.recoverFrom(standby).ReleasedNames; !slices.Equal(names, []string{"North"}) {
		t.Errorf("ReleasedNames is %q; expected North", names)
	}
	if checkNoError(t, New(f.path).Revoke([]string{"South"})); f.publishRoster().ActiveCount() != 5 {
		t.Error("the revoked desk is still a member")
	}
}

func TestUnpublishedRevocationAppliesToAContestedIndex(t *testing.T) {
	f := newFixture(t)
	f.admit("North")
	restored, moved := f.restoreBackup(), f.takeSnapshot()
	moved.joinAndCheckIn(moved.rotate("North"))
	moved.publishRoster()
	checkNoError(t, restored.Revoke([]string{"North"}))
	if restored.recoverFrom(moved); restored.publishRoster().IsActive(5) {
		t.Error("the revoked desk is a member under a placeholder")
	}
}

func TestRecoveryOfACutOffServiceWaitsForNewContact(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		standby, service := f.restoreBackup(), f.createServer()
		service.monitor.recordStatus(newLinkedStatus(true, 1))
		service.monitor.recordStatus(newLinkedStatus(false, 1))
		serial := standby.publishRoster().Serial
		time.Sleep(time.Minute)
		f.recoverFrom(standby)
		for _, isReady := range []bool{false, true} {
			service.monitor.recordStatus(newLinkedStatus(isReady, serial))
			if service.pollRegistry(); f.HasRoster(serial+1) != isReady {
				t.Errorf("isReady is %t, and the newest serial is %d", isReady, service.state.Load().newest.Serial)
			}
		}
	})
}

// createPartitionedServer returns a service that has had a majority, and has lost it.
func (f *fixture) createPartitionedServer() *server {
	service := f.createServer()
	service.monitor.recordStatus(newLinkedStatus(true, 1))
	service.monitor.recordStatus(newLinkedStatus(false, 1))
	return service
}

// requestRoster gives service the reason and the time for one roster, and returns its newest.
func (f *fixture) requestRoster(service *server) *roster.Roster {
	checkNoError(f.t, f.update(func(registry *registry) error {
		registry.NeedsRoster = true
		return nil
	}))
	time.Sleep(2 * smallNetworkActivationDelay)
	service.pollRegistry()
	return service.state.Load().newest
}

func TestNewSigningKeyWaitsForAMajority(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		service := f.createPartitionedServer()
		checkNoError(t, f.RotateSigningKey(f.GetOperatorKeyFile()))
		if serial := f.requestRoster(service).Serial; serial != 1 || !errors.Is(service.state.Load().obstacle, errNoContact) {
			t.Errorf("the partitioned service has roster %d, and its obstacle is %v", serial, service.state.Load().obstacle)
		}
		service.monitor.recordStatus(newLinkedStatus(true, 1))
		if serial := f.requestRoster(service).Serial; serial != serialsPerSigningKey {
			t.Errorf("the serial is %d with a majority; expected %d", serial, serialsPerSigningKey)
		}
	})
}

func TestEachNoNetworkConfirmationPermitsABoundedRosterCount(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		service := f.createPartitionedServer()
		for _, expected := range []uint64{1 + maxUnspreadRosterCount, 1 + 2*maxUnspreadRosterCount} {
			checkNoError(t, f.ConfirmNoNetwork())
			for range maxUnspreadRosterCount {
				f.requestRoster(service)
			}
			if serial := f.requestRoster(service).Serial; serial != expected {
				t.Fatalf("the newest serial is %d; expected %d", serial, expected)
			}
		}
	})
}

func TestNewSigningKeyDoesNotReplaceARosterThatTheNodeRefuses(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		service, status := f.createServer(), newLinkedStatus(false, 2+roster.RestorationSerialGap)
		status.Warnings = append(status.Warnings, node.Warning{Code: "roster_refused"})
		service.monitor.recordStatus(status)
		checkNoError(t, f.RotateSigningKey(f.GetOperatorKeyFile()))
		if serial := f.requestRoster(service).Serial; serial != 1 || !errors.Is(service.state.Load().obstacle, errUnknownRoster) {
			t.Errorf("the service has roster %d, and its obstacle is %v", serial, service.state.Load().obstacle)
		}
	})
}

func TestRotationAtAPartitionedSingleDirectoryUndoesNoRevocation(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		standby, service := f.restoreBackup(), f.createPartitionedServer()
		common := service.state.Load().newest
		checkNoError(t, errors.Join(f.ConfirmNoNetwork(), f.RotateSigningKey(f.GetOperatorKeyFile()), standby.Revoke([]string{"0"})))
		revoking := standby.publishRoster()
		for range 2 {
			lost := f.requestRoster(service)
			if checkNoError(t, common.CheckUpdate(lost.Certificate())); revoking.CheckUpdate(lost.Certificate()) == nil {
				t.Errorf("the partitioned host's roster %d replaces the standby's revocation", lost.Serial)
			}
		}
		// Even once most relays have the new key, only the operator can declare that revocation a thief's.
		status := newLinkedStatus(true, service.state.Load().newest.Serial)
		status.NeighborRosterSerial = status.KnownRosterSerial
		service.monitor.recordStatus(status)
		checkError(t, revoking.CheckUpdate(f.requestRoster(service).Certificate()), "would undo a revocation")
		checkNoError(t, f.ReplaceStolenSigningKey(f.GetOperatorKeyFile()))
		checkNoError(t, revoking.CheckUpdate(f.requestRoster(service).Certificate()))
	})
}

func TestRotationBeforeASingleDirectoryNoticesItsPartitionUndoesNoRevocation(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		standby, service := f.restoreBackup(), f.createServer()
		service.monitor.recordStatus(newLinkedStatus(true, 1))
		checkNoError(t, f.RotateSigningKey(f.GetOperatorKeyFile()))
		lost := f.requestRoster(service)
		checkNoError(t, standby.Revoke([]string{"0"}))
		checkNoError(t, describeUndoneRevocation(standby.publishRoster(), lost))
	})
}

func describeUndoneRevocation(revoking, outdated *roster.Roster) error {
	if revoking.CheckUpdate(outdated.Certificate()) == nil && outdated.ActiveCount() > revoking.ActiveCount() {
		return fmt.Errorf("roster %d replaces roster %d, and has a revoked desk", outdated.Serial, revoking.Serial)
	}
	return nil
}

func TestReplacementOfAStolenKeyOvertakesUnseenRosters(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		thief, service := f.restoreBackup(), f.createServer()
		service.monitor.recordStatus(newLinkedStatus(true, 1))
		checkNoError(t, thief.Revoke([]string{"0"}))
		forged := thief.publishRoster()
		checkNoError(t, f.RotateSigningKey(f.GetOperatorKeyFile()))
		checkError(t, forged.CheckUpdate(f.requestRoster(service).Certificate()), "recover again")
		checkNoError(t, f.ReplaceStolenSigningKey(f.GetOperatorKeyFile()))
		checkNoError(t, forged.CheckUpdate(f.requestRoster(service).Certificate()))
	})
}

func TestRepeatedFalseNoNetworkConfirmationsUndoNoRevocation(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		standby, service := f.restoreBackup(), f.createPartitionedServer()
		checkNoError(t, standby.Revoke([]string{"0"}))
		revoking := standby.publishRoster()
		// Each further confirmation permits maxUnspreadRosterCount rosters, so three reach this serial.
		checkNoError(t, errors.Join(f.ConfirmNoNetwork(), f.update(func(registry *registry) error {
			registry.Serial = revoking.Serial
			return nil
		})))
		checkNoError(t, describeUndoneRevocation(revoking, f.requestRoster(service)))
	})
}

func TestSecondRotationAtAPartitionedSingleDirectoryUndoesNoRevocation(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		standby, service := f.restoreBackup(), f.createPartitionedServer()
		checkNoError(t, errors.Join(f.ConfirmNoNetwork(), f.RotateSigningKey(f.GetOperatorKeyFile()), standby.Revoke([]string{"0"})))
		revoking := standby.publishRoster()
		checkNoError(t, describeUndoneRevocation(revoking, f.requestRoster(service)))
		checkNoError(t, f.RotateSigningKey(f.GetOperatorKeyFile()))
		checkNoError(t, describeUndoneRevocation(revoking, f.requestRoster(service)))
	})
}

func TestRecoveryAmongRevokedRelaysUndoesNoRevocation(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		restored := f.restoreBackup()
		checkNoError(t, f.Revoke([]string{"0"}))
		revoking := f.publishRoster()
		// The relays that answer show only the backup's roster.
		service := restored.createServer()
		service.monitor.recordStatus(newLinkedStatus(true, 1))
		_, err := restored.Recover(false)
		checkNoError(t, err)
		checkNoError(t, describeUndoneRevocation(revoking, restored.requestRoster(service)))
	})
}

func TestRotationDuringAPollAwaitsTheNextOne(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		service := f.createPartitionedServer()
		service.pollRegistry()
		examined := *service.state.Load()
		checkNoError(t, errors.Join(f.ConfirmNoNetwork(), f.RotateSigningKey(f.GetOperatorKeyFile()), service.publishChanges(&examined, time.Now())))
		if f.HasRoster(2) {
			t.Fatal("a key that the poll has not examined has signed a roster")
		}
		if service.state.Store(&examined); !f.requestRoster(service).UnknownSerials.Contains(2) {
			t.Error("the new key's roster replaces unknown ones")
		}
	})
}

func TestMergeAfterAPlainRotationUndoesNoRoster(t *testing.T) {
	f := newFixture(t)
	restored := f.restoreBackup()
	checkNoError(t, f.Revoke([]string{"0"}))
	held := f.publishChange()
	_, err := restored.Recover(false)
	checkNoError(t, errors.Join(err, restored.RotateSigningKey(f.GetOperatorKeyFile())))
	network, err := restored.ReadNetwork()
	checkNoError(t, err)
	restored.unknownSerials.Store(&roster.SerialRange{Start: held.Serial, End: network.MinSerial})
	restored.publishRoster()
	for range 2 {
		if recovery := restored.recoverFrom(f); !recovery.IsFork || recovery.IsDirectoryShutOut {
			t.Errorf("the recovery is %+v; expected a merge", recovery)
		}
	}
	_, err = restored.Readmit(nil)
	checkNoError(t, err)
	merged := restored.publishRoster()
	if checkNoError(t, held.CheckUpdate(merged.Certificate())); merged.IsActive(1) || !merged.IsActive(5) {
		t.Errorf("the revoked desk is active: %t, and the added one: %t", merged.IsActive(1), merged.IsActive(5))
	}
}

// skipRosterInThePreviousRelease returns a copy of f that has skipped its last roster. That release stores
// the same after an undo and after a plain rotation, and its roster has no list of revocations.
func skipRosterInThePreviousRelease(t *testing.T) (f, restored *fixture) {
	f = newFixture(t)
	restored = f.restoreBackup()
	stolen := f.publishChange()
	_, err := restored.Recover(false)
	checkNoError(t, errors.Join(err, restored.RotateSigningKey(f.GetOperatorKeyFile())))
	header := restored.publishRoster().Header
	header.Revocations, header.UnknownSerials = roster.RevocationLog{}, roster.SerialRange{Start: stolen.Serial, End: header.Serial}
	checkNoError(t, restored.update(func(registry *registry) error {
		members, err := registry.listMembers()
		undoing, signErr := registry.getSigner().Sign(header, members)
		checkNoError(t, errors.Join(err, signErr))
		registry.RosterDigest = digestRoster(undoing)
		return restored.writeRoster(undoing)
	}))
	return f, restored
}

func TestPlainRotationOfThePreviousReleaseUndoesNoRoster(t *testing.T) {
	var violation error
	if f, restored := skipRosterInThePreviousRelease(t); !restored.recoverFrom(f).IsFork {
		violation = errors.New("the skipped roster is not merged")
	}
	knownbug.ExpectFailure(t, "skipped-roster-is-taken-for-stolen", violation)
}

func TestUndoOfThePreviousReleaseIsRepeated(t *testing.T) {
	f, restored := skipRosterInThePreviousRelease(t)
	if recovery := restored.recoverFrom(f); recovery.IsFork || recovery.IsAdopted || restored.publishRoster().IsActive(5) {
		t.Errorf("the recovery is %+v; expected an undo that shuts the thief's member out", recovery)
	}
}
