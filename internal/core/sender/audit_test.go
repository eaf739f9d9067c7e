package sender_test

import (
	"fmt"
	"testing"

	"treecast/internal/testutil/knownbug"
)

// Members 0 to 199 collude, and the next 100 are honest and offline. No audit can tell those apart while all of them are offline.
func TestOfflineColludersDoNotShortenAChannel(t *testing.T) {
	measureLength := func(firstOffline int) int {
		var offline []int
		for index := firstOffline; index < 300; index++ {
			offline = append(offline, index)
		}
		f := newMeteredFixture(t, 1000, 1000)
		f.leftOutShare = float64(len(offline)) / 1000
		return f.fillChannel(20, func() { f.publishBitmap(offline, 0, 0) })
	}
	var violation error
	if expected, length := measureLength(200), measureLength(0); length < expected {
		violation = fmt.Errorf("the channel ends after %d broadcasts; expected %d", length, expected)
	}
	knownbug.ExpectFailure(t, "colluders-shorten-channels", violation)
}
