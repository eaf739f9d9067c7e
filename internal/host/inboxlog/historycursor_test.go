package inboxlog

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/testutil/require"
)

func TestSearchDoesNotContinueAfterARestartHasLostItsOrder(t *testing.T) {
	runDesk(t, func(t *testing.T, d *desk) {
		d.listMessages(signChannel("before")...)
		d.listMessages()
		d.runFor(35 * time.Second)
		missed := signChannel("missed")
		missedCheckpoint := d.signCheckpoint(nil, missed...)
		d.listMessages(signChannel("live")...)
		d.applyCheckpoint(missedCheckpoint, missed...)
		d.runFor(5 * time.Second)
		historyCursor := d.HistoryCursor()
		for _, test := range []struct {
			isFileLost    bool
			expectedOrder string
			expectedErr   error
		}{{false, "live missed before", nil}, {true, "missed live before", ErrUnknownCursor}} {
			killStore(t, d.Store, d.files)
			if test.isFileLost {
				require.NoError(t, d.files.Remove(d.log.getPath(historyName)))
			}
			d.reopenStore()
			require.Equal(t, "the order", d.listPayloadsByAge(t), test.expectedOrder)
			if err := d.CheckHistoryCursor(historyCursor); !errors.Is(err, test.expectedErr) {
				t.Errorf("in the order %q, the check gave %v; expected %v", test.expectedOrder, err, test.expectedErr)
			}
		}
	})
}
