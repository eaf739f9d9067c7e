package outbox_test

import (
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

// The node's own inbox stands for a reader. The test logs what that reader and the client see.
func TestResignedBroadcastIsAccepted(t *testing.T) {
	for name, prepare := range map[string]func(f *fixture) *message.Message{
		"fixed form, cells were lost": func(f *fixture) *message.Message {
			fixed := f.storeFixedMessage()
			outages["restart"](f, 1000*roundsPerHour)
			f.directory.header.FirstOpenHour = startHour + 990
			f.skipHistory()
			return fixed
		},
		"fixed form, delivered after the stop": func(f *fixture) *message.Message {
			fixed := f.storeFixedMessage()
			f.Inbox.Tick(f.getTime(), true)
			f.Inbox.Add(f.getTime(), fixed)
			outages["restart"](f, 1000*roundsPerHour)
			f.directory.header.FirstOpenHour = startHour + 990
			f.skipHistory()
			return fixed
		},
		"predecessor is not indexed": func(f *fixture) *message.Message {
			f.deliver(true)
			successor := f.submit("a")
			f.directory.header.IndexStart = 1
			f.publishCheckpoint()
			return successor
		},
	} {
		f := newFixture(t)
		original := prepare(f)
		f.sentVersions = map[message.ID]*message.Message{}
		f.runWithCheckpoints(60)
		delete(f.sentVersions, original.ID())
		for _, replacement := range f.sentVersions {
			f.receive(replacement)
			f.confirmSpread()
			f.runWithCheckpoints(3 * acceptRound)
			f.assertState(original, outbox.StateAccepted)
			first, _ := f.Inbox.FindLogged(original.Fingerprint(), message.FormRenewed)
			second, _ := f.Inbox.FindLogged(replacement.Fingerprint(), message.FormRenewed)
			t.Logf("%s: the reader has the receipt's ID: %t, and the payload under another ID and tag: %t; log entries: %d", name, first.IsLogged, second.IsLogged, f.log.End())
		}
		if len(f.sentVersions) != 1 {
			t.Errorf("%s: %d replacements were sent; expected 1", name, len(f.sentVersions))
		}
	}
}
