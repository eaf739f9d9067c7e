package outbox_test

import (
	"errors"
	"fmt"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/testutil/knownbug"
)

// Colluders that alone hold an attempt suspect the desks that go down before its retry is overdue. Among 1,000 members, 20 honest desks go down in 2 hours.
func TestEndOfTheRetriesDoesNotShowWhenTheDeskWentDown(t *testing.T) {
	const sampleCount = 10
	f, longestDelay := newRenewingFixture(t), 0
	for range sampleCount {
		f.round = 0
		f.resetNetwork()
		withheld := f.submit("")
		f.runUntil(burstSize)
		if f.runUntilSent(withheld)[0] == nil {
			t.Fatal("the broadcast is not retried")
		}
		longestDelay = max(longestDelay, f.round-burstSize)
	}
	var violation error
	if longestDelay < 2*roundsPerHour {
		violation = fmt.Errorf("a running desk retries within %d s", longestDelay)
	}
	knownbug.ExpectFailure(t, "outage-shows-in-attempts", violation)
}

func TestBroadcastOfAnEarlierReleaseShowsNoPassedHour(t *testing.T) {
	f := newRenewingFixture(t)
	waiting := f.storeFixedMessage()
	outages["restart"](f, 8*roundsPerHour)
	var violation error
	if sent := f.runUntilSent(waiting)[0]; sent.Hour() < message.GetHour(f.getTime().Network) {
		violation = fmt.Errorf("it leaves with hour %d", sent.Hour())
	}
	knownbug.ExpectFailure(t, "outage-shows-in-attempts", violation)
}

func TestBroadcastWhoseCellsWereLostOutlastsALongAbsenceAndARebuiltIndex(t *testing.T) {
	f := newFixture(t)
	lost := f.submit("")
	f.runUntil(burstSize)
	outages["restart"](f, 1000*roundsPerHour)
	f.directory.header.FirstOpenHour = startHour + 990
	f.rebuildIndex()
	f.runWithCheckpoints(300)
	var violation error
	if receipt, _ := f.GetReceipt(lost.ID()); receipt.State == outbox.StateFailed {
		violation = errors.New("it has failed, although no node has it")
	}
	knownbug.ExpectFailure(t, "gap-fails-undelivered-tip", violation)
}
