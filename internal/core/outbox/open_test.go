package outbox_test

import (
	"fmt"
	"slices"
	"testing"

	"treecast/internal/format/message"
	"treecast/internal/testutil/knownbug"
)

// Among 1,000 members, 20 honest desks go down in 2 hours.
func TestEndOfTheRetriesDoesNotShowWhenTheDeskWentDown(t *testing.T) {
	f := newRenewingFixture(t)
	withheld := f.submit("")
	f.runUntil(30)
	var violation error
	if distance := f.round - slices.Max(f.attemptRounds[withheld.ID()]); distance < 2*roundsPerHour {
		violation = fmt.Errorf("the last attempt precedes the stop by %d s", distance)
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
