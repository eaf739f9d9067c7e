package operator

import (
	"errors"
	"reflect"
	"slices"
	"testing"
)

func TestRecoveryKeepsTheNetworksParameters(t *testing.T) {
	f := newFixture(t)
	checkNoError(t, f.set("history_mib=1", "max_channel_length=5"))
	f.publishRoster()
	restored := f.restoreBackup()
	checkNoError(t, f.set("history_mib=20", "max_channel_length=default", "max_broadcast_rate=450"))
	present := f.publishRoster()
	restored.recoverFrom(f)
	if next := restored.publishRoster(); !reflect.DeepEqual(next.Parameters, present.Parameters) {
		t.Errorf("the parameters are %+v; expected %+v", next.Parameters, present.Parameters)
	}
	_, overrides, err := restored.ListParameters()
	if checkNoError(t, err); len(overrides) != 2 || !slices.Contains(overrides, Override{"history_mib", "20"}) {
		t.Errorf("the overrides are %v; expected only history_mib and max_broadcast_rate", overrides)
	}
}

func TestRecoveryKeepsAParameterThatWasSetAfterTheRestoration(t *testing.T) {
	f := newFixture(t)
	restored := f.restoreBackup()
	checkNoError(t, errors.Join(f.set("history_mib=20", "max_broadcast_rate=450"), restored.set("history_mib=30")))
	f.publishRoster()
	restored.recoverFrom(f)
	if next := restored.publishRoster().Parameters; next.HistoryMiB != 30 || next.MaxBroadcastRate != 450 {
		t.Errorf("history_mib is %d and max_broadcast_rate is %v; expected 30 and 450", next.HistoryMiB, next.MaxBroadcastRate)
	}
}

func TestUndoKeepsOnlyALongerHistory(t *testing.T) {
	f := newFixture(t)
	own, restored := f.publishChange().Parameters, f.restoreBackup()
	checkNoError(t, errors.Join(f.set("history_mib=73728", "history_s=600", "max_broadcast_rate=450"), restored.RotateSigningKey(f.GetOperatorKeyFile())))
	f.publishRoster()
	restored.recoverFrom(f)
	own.HistoryMiB = 73728
	if next := restored.publishRoster(); !reflect.DeepEqual(next.Parameters, own) {
		t.Errorf("the parameters are %+v; expected %+v", next.Parameters, own)
	}
}

func TestHistoryBeyondTheMessageLifetimeIsRefused(t *testing.T) {
	checkError(t, newFixture(t).set("history_s=604800"), "message_lifetime_hours")
}
