package operator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/host/config"
)

func TestStolenKeyThatKeepsPublishingIsRetired(t *testing.T) {
	for name, addedCounts := range map[string][]int{"parameters": {0, 0}, "members": {1, 1}, "increasing members": {1, 40, 40}} {
		t.Run(name, func(t *testing.T) {
			stolen := newFixture(t)
			stolen.promoteDirectoryKey()
			restored := stolen.restoreBackup()
			checkNoError(t, errors.Join(stolen.RotateDirectoryKey(), restored.RotateSigningKey(stolen.GetOperatorKeyFile())))
			stolen.publishRoster()
			var refusal error
			for attempt, addedCount := range addedCounts {
				restored.recoverFrom(stolen)
				recovered := restored.publishRoster()
				if recovered.ActiveCount() != 5 {
					t.Errorf("%d members are active; expected 5", recovered.ActiveCount())
				}
				for index := range addedCount {
					stolen.admit(fmt.Sprintf("intruder %d %d", attempt, index))
				}
				checkNoError(t, stolen.set(fmt.Sprintf("max_broadcast_rate=%d", 300+attempt)))
				refusal = stolen.publishRoster().CheckUpdate(recovered.Certificate())
			}
			checkNoError(t, refusal)
			restored.publishChange()
			checkError(t, restored.ImportRoster(stolen.GetRosterFile()), "already has roster")
		})
	}
}

// undoKeyChange returns a registry that has undone a new key and port of the relay "0", whose earlier port is 1.
func (f *fixture) undoKeyChange() (restored *fixture, newPort uint16) {
	restored = f.restoreBackup()
	newPort = f.joinAndCheckIn(f.rotate("0")).Relay.Port
	f.publishRoster()
	checkNoError(f.t, restored.RotateSigningKey(f.GetOperatorKeyFile()))
	restored.recoverFrom(f)
	return restored, newPort
}

func TestJoinAfterAnUndoRegistersNoUntestedPort(t *testing.T) {
	restored, newPort := newFixture(t).undoKeyChange()
	request := restored.rotate("0")
	request.Relay.Port, request.Relay.ListedPort, request.Relay.IsRequired = 0, newPort, true
	checkError(t, restored.tryJoin(request), "its port is in use")
	request.Relay.ListedPort = 1
	checkNoError(t, restored.tryJoin(request))
}

func TestReadmitGivesNoAddressToTwoRelays(t *testing.T) {
	restored, _ := newFixture(t).undoKeyChange()
	request := restored.rotate("1")
	request.Relay.Port = 1
	restored.joinAndCheckIn(request)
	_, err := restored.Readmit(nil)
	checkNoError(t, err)
	if next := restored.publishRoster(); !next.IsActive(1) || next.Member(1).IsRelay || !next.Member(2).IsRelay {
		t.Errorf("the addresses are %v and %v; expected an active non-relay and a relay", next.Member(1).Address, next.Member(2).Address)
	}
}

func TestNewKeyReplacesThePendingRosterOfAThief(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, thief *fixture) {
		restored := thief.restoreBackup()
		inForce, err := thief.findNewestRoster()
		checkNoError(t, errors.Join(err, restored.ReplaceStolenSigningKey(thief.GetOperatorKeyFile())))
		checkNoError(t, thief.Revoke([]string{"1"}))
		pending, history := thief.publishChange(), roster.NewHistory(inForce, 1)
		time.Sleep(smallNetworkActivationDelay / 4)
		restored.recoverFrom(thief)
		service := restored.createServer()
		service.monitor.recordStatus(newLinkedStatus(true, pending.Serial))
		service.pollRegistry()
		checkNoError(t, errors.Join(history.Add(pending), history.Add(service.state.Load().newest)))
		_, err = restored.Readmit(nil)
		service.pollRegistry()
		if checkNoError(t, errors.Join(err, history.Add(service.state.Load().newest))); !history.GetNewest().IsActive(2) {
			t.Error("the readmitted desk is shut out until a further roster")
		}
	})
}

func TestRepeatedUndoOutgrowsARosterThatTheThiefHasAddedMeanwhile(t *testing.T) {
	thief := newFixture(t)
	restored := thief.restoreBackup()
	checkNoError(t, restored.ReplaceStolenSigningKey(thief.GetOperatorKeyFile()))
	_, err := restored.Recover(false)
	checkNoError(t, errors.Join(err, thief.Revoke([]string{"0"})))
	first, longer := restored.publishRoster(), thief.publishChange()
	checkError(t, longer.CheckUpdate(first.Certificate()), "expected at least 6")
	restored.recoverFrom(thief)
	next := restored.publishRoster()
	if checkNoError(t, longer.CheckUpdate(next.Certificate())); next.ActiveCount() != 5 || !next.IsActive(1) {
		t.Errorf("%d members are active; expected the backup's 5", next.ActiveCount())
	}
}

func TestNewKeyOfARestoredHostWithASlowClockRetiresTheNetworksKey(t *testing.T) {
	f := newFixture(t)
	restored := f.restoreBackup()
	operatorKey, err := config.ReadOperatorKey(f.GetOperatorKeyFile())
	checkNoError(t, errors.Join(err, f.update(func(registry *registry) error {
		registry.delegate(operatorKey, uint64(time.Now().Add(time.Hour).Unix()))
		return nil
	})))
	f.publishRoster()
	checkNoError(t, errors.Join(restored.ImportRoster(f.GetRosterFile()), restored.ReplaceStolenSigningKey(f.GetOperatorKeyFile())))
	_, err = restored.Recover(true)
	checkNoError(t, err)
}
