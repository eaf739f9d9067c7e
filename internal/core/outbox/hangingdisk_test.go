package outbox_test

import (
	"errors"
	"testing"

	"treecast/internal/testutil/knownbug"
)

// All neighbors have acknowledged, and the relays whose disks have just begun to hang still answer probes.
func TestAcceptanceAwaitsHangingDisksOutsideTheNeighbors(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(burstSize + treeRounds)
	f.receive(sent)
	f.confirmSpread()
	f.runUntil(acceptRound + 1)
	var violation error
	if _, isFinal := f.finalRounds[sent.ID()]; isFinal {
		violation = errors.New("the broadcast was accepted before hanging disks could have left the proof of a majority")
	}
	knownbug.ExpectFailure(t, "hanging-syncs-lose-accepted-tip", violation)
}
