package operator

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/admin/appointment"
	"treecast/internal/admin/rotation"
	"treecast/internal/host/config"
	"treecast/internal/host/rosterfile"
)

func TestRelayCannotForgeOutputOrHideItsExclusion(t *testing.T) {
	const version = "v0.0.0-20270109110000-b6a121b00000+dirty"
	for claimed, expected := range map[string]string{
		version: version, "v1\nNorth\tonline": "(invalid)", "\x1b[2J": "(invalid)", "v1\n": "(invalid)", strings.Repeat("1", 65): "(invalid)",
	} {
		if described := describeRelay(appointment.Report{Version: claimed}, nil, true); described != (RelayReport{RelayExcluded, expected}) {
			t.Errorf("the version %q gives %+v; expected an excluded relay with %q", claimed, described, expected)
		}
	}
	const refusal = "tls: no application protocol"
	if described := describeRelay(appointment.Report{Error: refusal}, errors.New(refusal), true); described.Status != RelayExcluded {
		t.Errorf("a refusal gives %+v; expected an excluded relay", described)
	}
}

func TestRegistryKeepsTheRelayCountsOfReplacedRostersAndCountsNoReader(t *testing.T) {
	f := newFixture(t)
	reader := f.newRequest(f.invite("reader", time.Hour))
	reader.Relay = nil
	f.joinAndCheckIn(reader)
	f.publishRoster()
	checkNoError(t, f.Revoke([]string{"0", "reader"}))
	activation := f.publishRoster().GetActivation()
	f.publishChange()
	network, err := f.ReadNetwork()
	if checkNoError(t, err); network.RelayCounts.FindMaxSince(activation-1) != 5 || network.RelayCounts.FindMaxSince(activation) != 0 {
		t.Errorf("RelayCounts is %v; expected 5 relays until %d", network.RelayCounts, activation)
	}
}

func TestAdoptedRosterThatTheNodeNeverStoresProlongsNoRelayCount(t *testing.T) {
	f := newFixture(t)
	restored := f.restoreBackup()
	settings, err := config.Load(restored.GetNodeConfigFile())
	first, findErr := restored.findNewestRoster()
	checkNoError(t, errors.Join(err, findErr))
	checkNoError(t, rosterfile.NewDirectory(settings.DataDir, settings.OperatorKey).WriteRoster(first))
	f.publishChange()
	checkNoError(t, f.Revoke([]string{"0", "change"}))
	adopted := f.publishRoster()
	restored.recoverFrom(f)
	next, err := restored.publish(time.Now().Add(time.Hour), 0, &rotation.Queue{}, skipListing)
	checkNoError(t, err)
	network, err := restored.ReadNetwork()
	checkNoError(t, err)
	expected := appointment.RelayCounts{
		{Count: appointment.GetUnseenCount(6), Until: adopted.GetActivation()}, {Count: appointment.GetUnseenCount(4), Until: next.GetActivation()},
	}
	if counts := restored.addRelayCounts(network, next); !slices.Equal(counts, expected) {
		t.Errorf("the counts are %v; expected %v", counts, expected)
	}
}
