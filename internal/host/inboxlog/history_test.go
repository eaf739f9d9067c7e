package inboxlog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
)

// listPayloadsByAge returns the payloads of a reordered search, newest first.
func (d *desk) listPayloadsByAge(t *testing.T) string {
	var payloads []string
	_, _, err := d.SearchEntries(t.Context(), Search{
		ReorderUntil: d.EndCursor(), MaxEntryCount: 10, MayMatch: func(message.Tag, []byte) bool { return true },
		Visit: func(entry Entry) bool {
			payloads = append(payloads, string(entry.Message.Payload()))
			return true
		},
	})
	require.NoError(t, err)
	return strings.Join(payloads, " ")
}

func TestInterruptedCatchUpKeepsItsHistoryBelowTheNewestTip(t *testing.T) {
	for _, interruption := range []string{"outage", "stop", "crash"} {
		runDesk(t, func(t *testing.T, d *desk) {
			d.listMessages(signChannel("before")...)
			d.listMessages()
			d.runFor(35 * time.Second)
			missed, later := signChannel("missed1", "missed2"), signChannel("later")
			missedCheckpoint := d.signCheckpoint(nil, missed...)
			d.listMessages(signChannel("live")...)
			d.applyCheckpoint(missedCheckpoint, missed[0])
			if interruption == "stop" {
				d.inbox.StoreProgress()
				d.runFor(time.Second)
			}
			if interruption != "outage" {
				killStore(t, d.Store, d.files)
				d.reopenStore()
				d.startInbox()
			}
			laterCheckpoint := d.signCheckpoint(nil, later...)
			d.listMessages()
			d.applyCheckpoint(laterCheckpoint, later...)
			d.applyCheckpoint(missedCheckpoint, missed[1])
			d.runFor(5 * time.Second)
			require.Equal(t, "the order after the "+interruption, d.listPayloadsByAge(t), "later live missed2 missed1 before")
		})
	}
}

func TestChannelGapStaysBeforeItsMessageInTheHistory(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		appendMessages(disk.Log(), 1, 10)
		successor := newMessage(1, 1, 10)
		disk.Log().AppendGap(inbox.Gap{Tag: successor.Tag(), Sequence: 1}, 0)
		disk.log.MarkHistory(successor.Fingerprint(), 0)
		disk.Log().AppendMessage(successor, 0)
		require.Equal(t, "the order", fmt.Sprint(orderByAge(disk.log.listHistory(3), 3)), "[{1 3} {0 1}]")
	})
}
