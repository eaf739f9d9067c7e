package inbox_test

import (
	"testing"
	"time"

	"treecast/internal/format/message"
)

// missHistory returns count messages that were listed and replicated while the desk was away.
func (d *desk) missHistory(count int) (messages []*message.Message) {
	for range count {
		messages = append(messages, d.newChannel().Sign(hour, "history"))
	}
	missed := d.signer.List(d.now.Network, messages...)
	d.signer.Replicate()
	d.list()
	d.receive(missed)
	return messages
}

func TestCatchUpEndsInTheOrderOfTheChain(t *testing.T) {
	d := newDesk(t)
	messages := d.missHistory(4)
	d.add(messages[3], messages[1], messages[2])
	d.run(time.Second)
	d.add(messages[0])
	d.tick()
	d.assertLog(messages...)
}

func TestMissingHistoryDelaysItsEndOnlyBriefly(t *testing.T) {
	d := newDesk(t)
	messages := d.missHistory(3)
	d.add(messages[2], messages[1])
	d.run(3 * time.Second)
	d.assertLog(messages[1:]...)
}
