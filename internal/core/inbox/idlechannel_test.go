package inbox_test

import (
	"fmt"
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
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

func TestIdleChannelGetsAGapOnlyIfATimeGapCanCoverItsMessage(t *testing.T) {
	for name, test := range map[string]struct {
		gapHours      []message.Hour
		isGapExpected bool
	}{
		"after the last expiry":       {[]message.Hour{hour + 8}, false},
		"before the last expiry":      {[]message.Hour{hour + 4}, true},
		"before it, and a second one": {[]message.Hour{hour, hour + 8}, true},
	} {
		f, channel := newFixture(), newChannel("a")
		f.assertAdd(t, inbox.ResultDelivered, channel.Sign(hour, "delivered"))
		channel.FinalSequence = 1
		for _, gapHour := range test.gapHours {
			f.restart()
			f.setTime((gapHour + 1).Start())
			f.AppendGap(inbox.Gap{From: gapHour.Start(), Until: f.now.Network}, f.now.Network)
			f.log.SetProgress(inbox.Progress{MissedUntil: f.now.Network})
		}
		f.setTime((hour + 10).Start())
		end := f.log.End()
		f.assertAdd(t, inbox.ResultDelivered, channel.Sign(hour+10, "follows"))
		if _, hasGap := f.log.ReadGap(end); hasGap != test.isGapExpected {
			t.Errorf("time gap %s: hasGap is %t", name, hasGap)
		}
	}
}
