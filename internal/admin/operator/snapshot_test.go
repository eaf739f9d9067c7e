package operator

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"treecast/client"
	"treecast/internal/testutil/seedtest"
)

// takeImage is takeSnapshot for a disk image, which keeps the birth times.
func (f *fixture) takeImage() *fixture {
	image := f.takeSnapshot()
	image.renewStamp()
	return image
}

func (f *fixture) createServer() *server {
	service, err := f.newServer(ServeOptions{Logger: slog.New(slog.DiscardHandler)})
	checkNoError(f.t, err)
	return service
}

func (f *fixture) hasWarning(code string) bool {
	return slices.ContainsFunc(f.createServer().describeHealth().Warnings, func(warning client.Warning) bool { return warning.Code == code })
}

func TestSnapshotThatNoRosterContradictsRevivesNoInvitation(t *testing.T) {
	restorations := map[string]func(original, snapshot *fixture) *fixture{
		"copy": func(_, snapshot *fixture) *fixture { return snapshot },
		"copy over the files": func(original, snapshot *fixture) *fixture {
			for _, name := range []string{registryFileName, revisionFileName, stampFileName} {
				checkNoError(original.t, os.WriteFile(original.getPath(name), snapshot.readFile(name), 0o600))
			}
			return original
		},
	}
	if getBootID() != "" {
		restorations["image of a running host"] = func(_, snapshot *fixture) *fixture {
			snapshot.renewStamp()
			snapshot.createServer().recordService("an earlier boot")
			return snapshot
		}
	}
	for name, restore := range restorations {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			leaked, valid := f.newRequest(f.invite("leaked", time.Hour)), f.newRequest(f.invite("valid", time.Hour))
			joined := f.rotate("0")
			checkNoError(t, f.tryJoin(joined))
			snapshot := f.takeSnapshot()
			time.Sleep(20 * time.Millisecond) // Birth times advance with the kernel's tick.
			checkNoError(t, f.Revoke([]string{"leaked"}))
			f = restore(f, snapshot)

			checkError(t, f.tryJoin(leaked), "has yet to confirm")
			if desk, err := f.checkIn(joined.Keys.Identity); err != nil || desk.Entry.Keys == joined.Keys {
				t.Errorf("the error is %v; expected that the joined key waits", err)
			}
			if desks, err := f.ListDesks(); err != nil || desks[len(desks)-1].GetState(time.Now()) != StateUnconfirmed {
				t.Errorf("the error is %v; expected the state unconfirmed", err)
			}
			_, err := f.InviteList([]Invitee{{Name: "leaked"}}, time.Hour, false)
			checkError(t, err, "readmit")
			checkNoError(t, f.Revoke([]string{"leaked"}))
			hasWarned := f.hasWarning("invitations_unconfirmed")
			if count, err := f.ConfirmInvitations(); err != nil || count != 2 || !hasWarned || f.hasWarning("invitations_unconfirmed") {
				t.Errorf("ConfirmInvitations returned %d and %v; expected 2, and a warning until then", count, err)
			}
			f.joinAndCheckIn(valid)
			if f.joinAndCheckIn(joined); f.publishRoster().Member(1).Keys.Identity != joined.Keys.Identity {
				t.Error("the confirmed key is not listed")
			}
			checkError(t, f.tryJoin(leaked), "cancelled or replaced")
		})
	}
}

func TestRestartSuspendsNoInvitation(t *testing.T) {
	f := newFixture(t)
	for name, bootID := range seedtest.IterateMap(map[string]string{"killed": getBootID(), "stopped": ""}) {
		issued := f.invite(name, time.Hour)
		f.createServer().recordService(bootID)
		f.Operator = New(f.path)
		f.joinAndCheckIn(f.newRequest(issued))
	}
}

func TestSnapshotFromBeforeTheFirstRosterNeitherAdmitsNorRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newUnstartedFixture(t)
		issued, service := f.invite("North", time.Hour), f.takeSnapshot().createServer()
		checkError(t, service.checkMayRedeem(t.Context(), issued.Invitation.Secret), "has not reached the network")
		checkError(t, service.checkMayAnswer(t.Context(), drawSeed()), "has not reached the network")
	})
}

func TestRegistryThatHasLostItsRosterPublishesNothingAlone(t *testing.T) {
	f := newFixture(t)
	checkNoError(t, os.Remove(f.GetRosterFile()))
	service := f.createServer()
	if service.pollRegistry(); f.HasRoster(0) {
		t.Fatal("a roster was published without the network")
	}
	checkNoError(t, f.ConfirmNoNetwork())
	if service.pollRegistry(); !f.HasRoster(2) {
		t.Error("no roster follows the operator's confirmation")
	}
}

func TestRecoveryFromAnOutdatedRosterWithNewKeysUndoesNoRevocation(t *testing.T) {
	for name, isUndo := range map[string]bool{"adoption": false, "undo": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.promoteDirectoryKey()
			restored := f.restoreBackup()
			checkNoError(t, f.RotateDirectoryKey())
			outdated := f.publishRoster()
			if isUndo {
				checkNoError(t, restored.RotateSigningKey(f.GetOperatorKeyFile()))
			}
			restored.recoverFrom(f)
			checkNoError(t, errors.Join(f.Revoke([]string{"0"}), restored.RotateSigningKey(f.GetOperatorKeyFile())))
			refused, present := restored.publishRoster(), f.publishRoster()
			checkNoError(t, outdated.CheckUpdate(refused.Certificate()))
			checkError(t, present.CheckUpdate(refused.Certificate()), "recover again")

			restored.promoteDirectoryKey()
			present = f.publishChange()
			if recovery := restored.recoverFrom(f); recovery.IsAdopted == isUndo || !recovery.IsDirectoryShutOut {
				t.Errorf("the second recovery is %+v", recovery)
			}
			service := restored.createServer()
			checkNoError(t, service.checkMayPublish(service.state.Load(), contact{}))
			next := restored.publishRoster()
			checkNoError(t, errors.Join(present.CheckUpdate(next.Certificate()), refused.CheckUpdate(next.Certificate())))
			if next.IsActive(1) || next.IsActive(5) == isUndo || next.Member(directoryIndex) != refused.Member(directoryIndex) {
				t.Error("the roster lacks a later change, or the directory node's new key")
			}
			service = restored.createServer()
			checkError(t, service.checkMayPublish(service.state.Load(), contact{}), "has not reached the network")
		})
	}
}

func TestSnapshotKeepsNoUnusedConfirmationThatTheNetworkIsGone(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		checkNoError(t, errors.Join(f.Revoke([]string{"0"}), f.ConfirmNoNetwork()))
		for index, restored := range []*fixture{f.takeSnapshot(), f.takeImage()} {
			if restored.createServer().pollRegistry(); restored.HasRoster(2) {
				t.Errorf("snapshot %d has published without the network", index)
			}
			time.Sleep(NoNetworkLifetime)
		}
	})
}

func TestRosterWithoutTheNetworkDropsNoRevocation(t *testing.T) {
	f := newFixture(t)
	restored := f.restoreBackup()
	f.joinAndCheckIn(f.rotate("0"))
	f.publishRoster()
	checkNoError(t, errors.Join(restored.ConfirmNoNetwork(), restored.Revoke([]string{"0"})))
	restored.createServer().pollRegistry()
	if restored.recoverFrom(f); restored.publishRoster().IsActive(1) {
		t.Error("the revoked member is active")
	}
}

func TestCopyFromDuringARecoveryUndoesTheRostersOfItsOwnKey(t *testing.T) {
	for name, restore := range map[string]func(*fixture) *fixture{"backup": (*fixture).restoreBackup, "snapshot": (*fixture).takeImage} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			stolen := f.restoreBackup()
			checkNoError(t, stolen.RotateSigningKey(f.GetOperatorKeyFile()))
			restored := restore(stolen)
			stolen.recoverFrom(f)
			stolen.publishChange()
			checkNoError(t, restored.RotateSigningKey(f.GetOperatorKeyFile()))
			if restored.recoverFrom(stolen).IsAdopted {
				t.Error("the roster of the retired key is adopted")
			}
		})
	}
}

func TestSnapshotKeepsADeskThatJoinedAfterItsRevocation(t *testing.T) {
	f := newFixture(t)
	f.invite("North", time.Hour)
	checkNoError(t, f.Revoke([]string{"North", "0"}))
	first, second := f.rotate("North"), f.rotate("0")
	checkNoError(t, errors.Join(f.tryJoin(first), f.tryJoin(second)))
	snapshot := f.takeSnapshot()
	f.joinAndCheckIn(first)
	f.joinAndCheckIn(second)
	f.publishRoster()
	snapshot.recoverFrom(f)
	if count := snapshot.publishRoster().ActiveCount(); count != 6 {
		t.Errorf("%d members are active; expected 6", count)
	}
}

func TestSnapshotSharesNoSerialsWithALaterSigningKey(t *testing.T) {
	f := newFixture(t)
	snapshot, keyFile := f.takeSnapshot(), f.GetOperatorKeyFile()
	checkNoError(t, errors.Join(f.RotateSigningKey(keyFile), snapshot.RotateSigningKey(keyFile)))
	if f.publishRoster(); !snapshot.recoverFrom(f).NeedsSigningKey {
		t.Error("recover asks for no new signing key")
	}
	_, err := snapshot.tryPublish()
	checkError(t, err, "rotate-signing-key")
	checkNoError(t, snapshot.RotateSigningKey(keyFile))
	checkError(t, snapshot.publishRoster().CheckUpdate(f.publishChange().Certificate()), "expected more than")
}

func TestOverwrittenStampSuspendsInvitations(t *testing.T) {
	f := newFixture(t)
	for name, text := range seedtest.IterateMap(map[string]string{"sh": "1\n", "cmd": "1 \r\n", "text": "restored"}) {
		request := f.newRequest(f.invite(name, time.Hour))
		checkNoError(t, os.WriteFile(f.getPath(stampFileName), []byte(text), 0o600))
		checkError(t, f.tryJoin(request), "has yet to confirm")
	}
}
