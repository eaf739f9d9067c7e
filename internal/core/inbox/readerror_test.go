package inbox_test

import (
	"slices"
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
)

func TestFailedLookupNeitherRepeatsAMessageNorRecordsAGap(t *testing.T) {
	f, channel := newFixture(), newChannel("a")
	first, second := channel.Sign(hour, "first"), channel.Sign(hour+lifetimeHours+1, "second")
	f.assertAdd(t, inbox.ResultDelivered, first)
	f.log.Sync()
	f.log.SetReadFault(func() bool { return true })
	f.assertAdd(t, inbox.ResultUndecided, first)
	f.log.SetReadFault(nil)
	f.assertAdd(t, inbox.ResultDuplicate, first)

	// Only the second lookup fails, which is that of the expired predecessor.
	f.setTime(second.Hour().Start())
	lookupCount := 0
	f.log.SetReadFault(func() bool {
		lookupCount++
		return lookupCount == 2
	})
	f.assertAdd(t, inbox.ResultUndecided, second)
	f.assertAdd(t, inbox.ResultDelivered, second)
	if entries := f.readLog(); !slices.Equal(entries, []*message.Message{first, second}) {
		t.Errorf("the log has %d entries; expected both messages and no gap", len(entries))
	}
}
