package inbox_test

import (
	"fmt"
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/testutil/knownbug"
)

func TestIdleChannelGetsNoGapForADeliveredMessage(t *testing.T) {
	f, channel := newFixture(), newChannel("a")
	f.assertAdd(t, inbox.ResultDelivered, channel.Sign(hour, "delivered"))
	channel.FinalSequence = 1
	f.log.SetProgress(inbox.Progress{MissedUntil: (hour + 2).Start()})
	f.setTime((hour + 10).Start())
	f.assertAdd(t, inbox.ResultDelivered, channel.Sign(hour+10, "follows"))
	var violation error
	if gap, hasGap := f.log.ReadGap(1); hasGap {
		violation = fmt.Errorf("a gap names the delivered sequence %d", gap.Sequence)
	}
	knownbug.ExpectFailure(t, "idle-channel-gets-needless-gap", violation)
}
