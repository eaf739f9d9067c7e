package inbox_test

import (
	"fmt"
	"testing"

	"treecast/internal/testutil/knownbug"
)

func TestDishonestSenderCannotHaveAnIDDeliveredTwice(t *testing.T) {
	f := newFixture()
	originals, backdated := newChannel("a").SignVersions(hour, hour-1, 1)
	f.Add(f.now, backdated[0])
	f.Add(f.now, originals[0])
	var violation error
	if count := len(f.readLog()); count > 1 {
		violation = fmt.Errorf("one ID is delivered %d times", count)
	}
	knownbug.ExpectFailure(t, "sender-repeats-own-id", violation)
}
