package outbox_test

import (
	"testing"

	"treecast/internal/core/outbox"
)

func TestOneFailedReadDoesNotFailABroadcast(t *testing.T) {
	for failingIndex := range 3 {
		f := newFixture(t)
		sent := f.submit("a")
		f.runUntil(burstSize)
		f.receive(sent)
		f.log.Sync()
		f.confirmSpread()
		readIndex := -1
		f.log.SetReadFault(func() bool {
			readIndex++
			return readIndex == failingIndex
		})
		f.runUntil(60)
		if readIndex < failingIndex {
			t.Fatalf("read %d did not happen", failingIndex)
		}
		f.assertState(sent, outbox.StateAccepted)
	}
}
