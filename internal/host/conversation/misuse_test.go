package conversation

import (
	"fmt"
	"testing"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/testutil/knownbug"
)

func TestCopiedReplyKeyDoesNotRedirectQuestions(t *testing.T) {
	f, secret, channel := newFixture(t), drawSecret(), newChannel()
	original := parseFrame(f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret}))
	imitation := f.signPayload(channel, (&frame{kind: frameTip, content: []byte("another tip"), tip: original.tip}).encodePayload(drawSecret(), channel))
	f.appendMessages(imitation)
	f.deliverRequest(Request{Kind: client.KindQuestion, To: imitation.ID()})
	if replies := f.listReplies(secret); len(replies) > 0 {
		t.Errorf("the sender got %+v, which is about another tip", replies)
	}
}

func TestChannelIsChargedForRemovedCorrections(t *testing.T) {
	f, secret, channel := newFixture(t), drawSecret(), newChannel()
	channel.Name = "story"
	payload, err := f.encodeRequest(channel, Request{Kind: client.KindTip, Secret: &secret})
	checkNoError(t, err)
	f.appendMessages(f.signPayload(channel, payload))
	f.deliverRequest(Request{Kind: client.KindCorrection, Secret: &secret})
	checkCharge := func() error {
		var submission outbox.Submission
		f.ChargeChannel(t.Context(), &submission, channel.Key)
		if count := submission.CountLinked(channel.Key, testChannelLimit); count != 1 {
			return fmt.Errorf("the channel is charged for %d corrections; expected 1", count)
		}
		return nil
	}
	checkNoError(t, checkCharge())
	f.expireEntries()
	knownbug.ExpectFailure(t, "amendments-go-uncharged", checkCharge())
}
