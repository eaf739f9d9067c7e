package operator

import (
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/rotation"
	"treecast/internal/host/config"
	"treecast/internal/host/desk"
	"treecast/internal/host/rosterfile"
)

func TestBackupHasTheRosterInForceWhileAnotherIsPending(t *testing.T) {
	f := newFixture(t)
	settings, err := config.Load(f.GetNodeConfigFile())
	checkNoError(t, err)
	inForce, err := f.findNewestRoster()
	checkNoError(t, err)
	checkNoError(t, rosterfile.NewDirectory(settings.DataDir, settings.OperatorKey).WriteRoster(inForce))
	f.publishChange()
	rosters, err := f.restoreBackup().listRosters()
	if checkNoError(t, err); len(rosters) != 2 || rosters[1].Serial != inForce.Serial {
		t.Errorf("the backup has %d rosters; expected the pending one and roster %d", len(rosters), inForce.Serial)
	}
}

func TestProofFromBeforeARevocationIsNoEvidence(t *testing.T) {
	first := Health{AnsweredProbeCount: 1}
	health := Health{HasSpread: true, HasUnpublishedChanges: true, AnsweredProbeCount: 2, ProofAge: 3 * time.Second}
	for elapsed, expected := range map[time.Duration]bool{time.Second: false, 4 * time.Second: true} {
		if health.hasEvidenceSince(first, elapsed) != expected {
			t.Errorf("%v after the command's start, hasEvidenceSince is %t", elapsed, !expected)
		}
	}
}

func TestGrantTimeFollowsAPendingRoster(t *testing.T) {
	f := newFixture(t)
	f.admit("North")
	now, delay := time.Now(), 15*time.Minute
	pending, err := f.publish(now, delay, &rotation.Queue{}, skipListing)
	checkNoError(t, err)
	if latest := estimateNextActivation(pending, delay); latest.Before(now.Add(2*delay)) || latest.After(now.Add(2*delay+2*time.Minute)) {
		t.Errorf("the next roster takes effect after %v; expected slightly more than %v", latest.Sub(now), 2*delay)
	}
}

func TestRestoredNodeFindsTheRosterInForceInAnotherDataDirectory(t *testing.T) {
	f := newFixture(t)
	settings, err := config.Read(f.GetNodeConfigFile())
	checkNoError(t, err)
	settings.DataDir = "other"
	checkNoError(t, desk.SaveSettings(f.GetNodeConfigFile(), settings))
	inForce, err := f.findNewestRoster()
	checkNoError(t, err)
	checkNoError(t, rosterfile.NewDirectory(f.getPath("directory/other"), settings.OperatorKey).WriteRoster(inForce))
	f.publishChange()
	restored := f.restoreBackup()
	checkNoError(t, restored.restoreRosters())
	rosters, err := restored.listRosters()
	if checkNoError(t, err); len(rosters) != 2 || rosters[1].Serial != inForce.Serial {
		t.Errorf("the restored node has %d rosters; expected the pending one and roster %d", len(rosters), inForce.Serial)
	}
}

func TestRecoveryAwaitsAPendingRosterThatNeighborsHaveYetToOffer(t *testing.T) {
	f := newFixture(t)
	service, status := f.createServer(), newLinkedStatus(true, 1)
	service.health.recordStatus(client.Status{IsReady: true})
	for _, status.NeighborRosterSerial = range []uint64{1, 2} {
		service.monitor.recordStatus(status)
		service.pollRegistry()
		if isPresent := f.HasPresentRoster(service.describeHealth()); isPresent != (status.NeighborRosterSerial == 1) {
			t.Errorf("the neighbors have roster %d, and HasPresentRoster is %t", status.NeighborRosterSerial, isPresent)
		}
	}
}
