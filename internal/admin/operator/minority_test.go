package operator

import (
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/node"
)

func TestAnswersOfAMinorityAreNoEvidenceForARevocation(t *testing.T) {
	for code, expected := range map[string]uint64{"no_majority": 0, "majority_unproven": 0, "catching_up": 5} {
		var monitor contactMonitor
		status := node.Status{Warnings: []node.Warning{{Code: code}}, IsReady: code == "majority_unproven", OutboundLinkCount: 1}
		status.IsMajorityUnproven = code == "majority_unproven"
		status.Counters[counter.ProbeAnswered] = 5
		monitor.recordStatus(status)
		if count := monitor.getContact().answeredProbeCount; count != expected {
			t.Errorf("with the warning %s, answeredProbeCount is %d; expected %d", code, count, expected)
		}
	}
}

func TestCatchingUpWithoutAProofIsNoEvidence(t *testing.T) {
	var monitor contactMonitor
	status := newLinkedStatus(false, 2)
	status.Warnings, status.IsMajorityUnproven = []node.Warning{{Code: "catching_up"}}, true
	status.NeighborRosterSerial, status.Counters[counter.ProbeAnswered] = 2, 5
	monitor.recordStatus(status)
	if contact := monitor.getContact(); contact.spreadSerial != 0 || contact.answeredProbeCount != 0 {
		t.Errorf("the contact is %+v; expected no spread roster and no answers", contact)
	}
}

func TestOnlyALaterProofEndsTheConfirmationThatTheNetworkIsGone(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		service, status := f.createServer(), newLinkedStatus(true, 1)
		status.ProofAge = time.Second
		checkNoError(t, f.ConfirmNoNetwork())
		for _, expected := range []bool{true, false} {
			service.monitor.recordStatus(status)
			if service.pollRegistry(); service.state.Load().isAlone != expected {
				t.Errorf("isAlone is %t; expected %t", !expected, expected)
			}
			time.Sleep(2 * status.ProofAge)
		}
	})
}

// The earlier roster has 5 relays. One neighbor takes the next roster, and the link to the other has not timed out yet.
func TestEvidenceFromBeforeAPartitionReleasesNoRoster(t *testing.T) {
	for name, isMajorityUnproven := range map[string]bool{"silent link": true, "earlier proof": false} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T, f *fixture) {
				identity := f.admit("North").Keys.Identity
				f.publishRoster()
				service, status := f.createServer(), newLinkedStatus(true, 2)
				status.NeighborRosterSerial, status.OutboundLinkCount, status.NeighborRosterHolderCount = 2, 2, 1
				status.IsMajorityUnproven, status.ProofAge = isMajorityUnproven, time.Second
				for _, isReleaseExpected := range []bool{false, !isMajorityUnproven} {
					service.monitor.recordStatus(status)
					if _, err := service.serveRoster(nil, identity); (err == nil) != isReleaseExpected {
						t.Errorf("the error is %v; expected a release: %t", err, isReleaseExpected)
					}
					time.Sleep(status.ProofAge)
				}
			})
		})
	}
}
