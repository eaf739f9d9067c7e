package operator

import (
	"errors"
	"testing"
)

func TestDirectoryKeepsItsKeyUntilReadmittedRelaysAreBack(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		f.promoteDirectoryKey()
		restored := f.restoreBackup()
		for _, name := range []string{"X", "Y", "Z"} {
			f.admit(name)
		}
		checkNoError(t, errors.Join(f.Revoke([]string{"0", "1", "2", "3"}), restored.RotateSigningKey(f.GetOperatorKeyFile())))
		stolenKey := f.publishRoster().Member(directoryIndex).Keys.Identity
		restored.recoverFrom(f)
		checkNoError(t, restored.RotateDirectoryKey())
		_, err := restored.Readmit(nil)
		checkNoError(t, err)
		readmitting := restored.publishRoster()
		if readmitting.Member(directoryIndex).Keys.Identity != stolenKey {
			t.Fatal("the readmitted relays know no key of the roster's directory node")
		}
		service, status := restored.createServer(), newLinkedStatus(true, readmitting.Serial)
		status.RosterSerial, status.NeighborRosterSerial = readmitting.Serial, readmitting.Serial
		service.monitor.recordStatus(status)
		if restored.requestRoster(service).Member(directoryIndex).Keys.Identity == stolenKey {
			t.Error("the stolen key is still listed after the relays' return")
		}
	})
}
