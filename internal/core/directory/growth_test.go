package directory

import (
	"fmt"
	"testing"
	"time"

	"treecast/internal/testutil/knownbug"
)

func TestIndexStopsGrowingAtASteadyLoad(t *testing.T) {
	f := newFixture(t, 1)
	f.template.Parameters.HistoryDuration, f.template.Parameters.LifetimeHours = time.Minute, 1
	// Each period is longer than the history, and than the time for which an expired hour stays open.
	countKeysAfterPeriod := func() int {
		firstHour := f.getHour()
		for range 100 {
			f.sealAfter(time.Second, f.newChannel().Sign(f.getHour(), "tip"))
		}
		for f.state.header.FirstOpenHour <= firstHour+1 {
			f.sealAfter(2 * time.Second)
		}
		count := 0
		for _, stored := range f.index.db.overlay {
			if stored.value != nil {
				count++
			}
		}
		return count
	}
	var violation error
	if firstCount, secondCount := countKeysAfterPeriod(), countKeysAfterPeriod(); secondCount > firstCount {
		violation = fmt.Errorf("the index has grown from %d to %d keys", firstCount, secondCount)
	}
	knownbug.ExpectFailure(t, "index-grows-forever", violation)
}
