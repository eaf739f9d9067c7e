package sender_test

import (
	"strings"
	"testing"

	"treecast/internal/core/outbox"
)

func TestExhaustedChannelWithAnEncryptedNameCanBeClosedAfterARestart(t *testing.T) {
	f, plain := newFixture(t), outbox.Submission{Payload: tip, Channel: "plain", IsLast: true}
	encrypted := outbox.Submission{Payload: tip, Channel: strings.Repeat("x", 2*outbox.MaxChannelNameSize), IsChannelEncrypted: true, IsLast: true}
	f.submitMany(encrypted, 1)
	f.submitMany(plain, 1)
	f.restart()
	f.catchUp()
	f.assertRefused(encrypted, outbox.ErrChannelExhausted)
	f.closeChannel(outbox.UnlistedEncryptedChannels)
	if f.store(); len(f.stored.Channels) != 1 || !f.stored.Records[0].IsChannelClosed || f.stored.Records[1].IsChannelClosed {
		t.Errorf("the snapshot is %+v; expected only the channel with the plain name to remain", f.stored)
	}
	f.assertRefused(plain, outbox.ErrChannelExhausted)
}
