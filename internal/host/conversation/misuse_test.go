package conversation

import (
	"testing"

	"treecast/client"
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

func TestCorrectionsStayWithinTheReserveOfTheirChannel(t *testing.T) {
	f, secret, channel := newFixture(t), drawSecret(), newChannel()
	channel.Name = "story"
	payload, err := f.encodeRequest(channel, Request{Kind: client.KindTip, Secret: &secret})
	checkNoError(t, err)
	f.appendMessages(f.signPayload(channel, payload))
	correction := Request{Kind: client.KindCorrection, Secret: &secret}
	for range testChannelLimit / 2 {
		f.deliverRequest(correction)
	}
	if _, err := f.encodeRequest(newChannel(), correction); client.GetErrorCode(err) != client.CodeBudgetExhausted {
		t.Errorf("a correction beyond the channel's reserve gave %v", err)
	}
}

func TestCorrectionOverSmallPoolsCountsAsSeveral(t *testing.T) {
	f, secret, carrier := newFixture(t), drawSecret(), newChannel()
	f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
	carrier.SpentBits = float32((testChannelLimit - 1) * f.network.Roster.GetChannelBudget().GetSlowBits())
	for _, expected := range []client.ErrorCode{"", client.CodeBudgetExhausted} {
		if _, err := f.encodeRequest(carrier, Request{Kind: client.KindCorrection, Secret: &secret}); client.GetErrorCode(err) != expected {
			t.Errorf("the correction gave %v; expected %q", err, expected)
		}
	}
}
