package conversation

import (
	"slices"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

// submitRequest is signRequest, with the result that a daemon reports.
func (f *fixture) submitRequest(request Request) *message.Message {
	f.t.Helper()
	signed := f.signRequest(request)
	f.HandleSubmission(outbox.Receipt{ID: signed.ID()}, nil)
	return signed
}

// signChannelTips returns two tips of one anonymous channel, with their secrets.
func (f *fixture) signChannelTips() (tips [2]*message.Message, secrets [2]Secret) {
	channel := newChannel()
	channel.Name = "story"
	for index := range tips {
		secrets[index] = drawSecret()
		payload, err := f.encodeRequest(channel, Request{Kind: client.KindTip, Secret: &secrets[index]})
		checkNoError(f.t, err)
		tips[index] = f.signPayload(channel, payload)
		channel.Last = tips[index].Reference()
	}
	return tips, secrets
}

func TestPendingRetractionIsFinalUnlessItIsNotSent(t *testing.T) {
	for _, state := range []outbox.State{outbox.StateRefused, outbox.StateCancelled, outbox.StateFailed} {
		f, secret := newFixture(t), drawSecret()
		f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
		correction, retraction := Request{Kind: client.KindCorrection, Secret: &secret}, Request{Kind: client.KindRetraction, Secret: &secret}
		checkRefusals := func() {
			f.checkRefusal(retraction, client.CodeTipRetracted)
			f.checkRefusal(correction, client.CodeTipRetracted)
		}
		first := f.submitRequest(retraction)
		checkRefusals()
		f.HandleReceipt(outbox.Receipt{ID: first.ID(), State: state})
		second := f.submitRequest(retraction)
		f.reopenLog()
		f.RestoreReservations([]outbox.Record{{Message: second}})
		checkRefusals()
		f.HandleReceipt(outbox.Receipt{ID: second.ID(), State: outbox.StateAccepted})
		checkRefusals()
		f.appendMessages(second)
		f.expireEntries()
		checkRefusals()
	}
}

func TestTipsOfAChannelShareOneBudget(t *testing.T) {
	for _, stage := range []string{"pending", "restored", "logged", "removed"} {
		f := newFixture(t)
		tips, secrets := f.signChannelTips()
		if stage == "restored" {
			f.reopenLog()
			f.RestoreReservations([]outbox.Record{{Message: tips[0]}, {Message: tips[1]}})
		} else if stage != "pending" {
			f.appendMessages(tips[:]...)
		}
		for count := f.getChannelPart(); count < testChannelLimit; count++ {
			if signed := f.signRequest(Request{Kind: client.KindCorrection, Secret: &secrets[1], LinkedCount: count}); stage == "removed" {
				f.appendMessages(signed)
			}
		}
		if stage == "removed" {
			f.expireEntries()
		}
		f.checkRefusal(Request{Kind: client.KindCorrection, Secret: &secrets[0], LinkedCount: f.getChannelPart()}, client.CodeBudgetExhausted)
	}
}

func TestMarkersDoNotRepeat(t *testing.T) {
	f, other := newFixture(t), newFixture(t)
	tips, secrets := f.signChannelTips()
	f.appendMessages(tips[:]...)
	other.appendMessages(tips[:]...)
	linked := []*message.Message{
		f.signRequest(Request{Kind: client.KindCorrection, Secret: &secrets[0]}), other.signRequest(Request{Kind: client.KindCorrection, Secret: &secrets[1]}),
	}
	unlimited, secret := newChannel(), drawSecret()
	unlimited.Name, unlimited.IsUnlimited = "unlimited", true
	payload, err := f.encodeRequest(unlimited, Request{Kind: client.KindTip, Secret: &secret})
	checkNoError(t, err)
	f.appendMessages(f.signPayload(unlimited, payload))
	for range 2 * testChannelLimit {
		linked = append(linked, f.deliverRequest(Request{Kind: client.KindCorrection, Secret: &secret}))
	}
	markers := map[marker]bool{}
	for _, signed := range linked {
		markers[parseFrame(signed).linked.Marker] = true
	}
	if len(markers) != len(linked) {
		t.Errorf("%d broadcasts have %d markers", len(linked), len(markers))
	}
}

func TestRevisionShowsNeitherAMissingTipNorAnswers(t *testing.T) {
	secret := drawSecret()
	signed := newFixture(t).signRequest(Request{Kind: client.KindCorrection, Secret: &secret, LinkedCount: 3, IsTipPublished: true})
	if revision := parseFrame(signed).linked.Revision; revision != 1 {
		t.Errorf("the first correction has the revision %d", revision)
	}
}

func TestOnlyTheReceiptOfARetractionShowsItsCorrections(t *testing.T) {
	for correctionCount := range 3 {
		f, secret := newFixture(t), drawSecret()
		f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
		for range correctionCount {
			f.submitRequest(Request{Kind: client.KindCorrection, Secret: &secret, Text: []byte("text")})
		}
		request := Request{Kind: client.KindRetraction, Secret: &secret}
		retraction := f.deliverRequest(request)
		repeat, err := f.NewDraft(t.Context(), request, &outbox.Submission{})
		checkNoError(t, err)
		receipt := client.Receipt{ID: retraction.ID().String()}
		if repeat.CompleteReceipt(&receipt); parseFrame(retraction).linked.Revision != 1 || receipt.Revision != correctionCount+1 {
			t.Errorf("after %d corrections, the frame has the revision %d and the receipt %d", correctionCount, parseFrame(retraction).linked.Revision, receipt.Revision)
		}
	}
}

func TestRepeatGetsTheRevisionOfItsBroadcast(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
	request := Request{Kind: client.KindCorrection, Secret: &secret, Text: []byte("text")}
	corrections := []*message.Message{f.submitRequest(request), f.submitRequest(request)}
	repeat, err := f.NewDraft(t.Context(), request, &outbox.Submission{})
	checkNoError(t, err)
	for range 2 {
		for index, correction := range corrections {
			receipt := client.Receipt{ID: correction.ID().String()}
			if repeat.CompleteReceipt(&receipt); receipt.Revision != index+1 || receipt.LinkedCount != 3 || receipt.IsTipUnknown {
				t.Errorf("the repeat of correction %d got %+v", index+1, receipt)
			}
		}
		f.appendMessages(corrections...)
	}
}

func TestRepliesReportAGapThatPrecedesTheirTipInTheLog(t *testing.T) {
	for name, makeGap := range map[string]func(*fixture, *message.Message){
		"time gap": func(f *fixture, _ *message.Message) { f.Store.Log().AppendGap(inbox.Gap{From: 1, Until: f.now}, f.now) },
		"retention": func(f *fixture, question *message.Message) {
			f.appendUnindexed(question)
			f.removeBefore(1)
		},
	} {
		sender, f, secret := newFixture(t), newFixture(t), drawSecret()
		sender.now, f.now = sender.now.Add(5*time.Hour), f.now.Add(5*time.Hour)
		tip := sender.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
		makeGap(f, sender.signRequest(Request{Kind: client.KindQuestion, To: tip.ID()}))
		f.appendUnindexed(tip)
		if list, err := f.ListReplies(t.Context(), secret, ""); err != nil || list.MissingUntil.IsZero() {
			t.Errorf("%s: the list is %+v with the error %v; expected missing_until", name, list, err)
		}
	}
}

func TestAmendmentNamesThePendingFramesOfItsAuthor(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	tip := f.submitRequest(Request{Kind: client.KindTip, Secret: &secret})
	f.submitRequest(Request{Kind: client.KindTip, Secret: new(drawSecret())})
	for _, expected := range [][]message.ID{{tip.ID()}, nil} {
		var submission outbox.Submission
		_, err := f.NewDraft(t.Context(), Request{Kind: client.KindCorrection, Secret: &secret}, &submission)
		if checkNoError(t, err); !slices.Equal(submission.AmendedIDs, expected) {
			t.Errorf("AmendedIDs is %v; expected %v", submission.AmendedIDs, expected)
		}
		f.HandleReceipt(outbox.Receipt{ID: tip.ID(), State: outbox.StateAccepted})
	}
}

func TestRestartRestoresWhatAPendingAmendmentAwaits(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	tip := f.submitRequest(Request{Kind: client.KindTip, Secret: &secret})
	retraction := f.submitRequest(Request{Kind: client.KindRetraction, Secret: &secret})
	f.reopenLog()
	if amendedIDs := f.RestoreReservations([]outbox.Record{{Message: tip}, {Message: retraction}}); len(amendedIDs) != 1 || !slices.Equal(amendedIDs[retraction.ID()], []message.ID{tip.ID()}) {
		t.Errorf("the result is %v; expected only the tip, for the retraction", amendedIDs)
	}
}

func TestOnlyAnUndeliveredTipIsCancelledByItsSecret(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	checkTarget := func(step string, expectedID message.ID, expectedCode client.ErrorCode) {
		t.Helper()
		if id, err := f.FindCancellationTarget(secret); client.GetErrorCode(err) != expectedCode || err == nil && id != expectedID {
			t.Errorf("%s, the target is %s with error %v; expected %s or %q", step, id, err, expectedID, expectedCode)
		}
	}
	checkTarget("without a tip", message.ID{}, client.CodeNotFound)
	tip := f.submitRequest(Request{Kind: client.KindTip, Secret: &secret})
	correction := f.submitRequest(Request{Kind: client.KindCorrection, Secret: &secret})
	checkTarget("with a pending correction", tip.ID(), "")
	var receipt client.Receipt
	if f.CompleteCancellation(secret, &receipt); !receipt.NeedsRetraction {
		t.Error("a tip whose correction is not cancelled needs no retraction")
	}
	f.HandleReceipt(outbox.Receipt{ID: correction.ID(), State: outbox.StateCancelled})
	if f.CompleteCancellation(secret, &receipt); receipt.NeedsRetraction {
		t.Error("a tip whose correction is cancelled needs a retraction")
	}
	f.HandleReceipt(outbox.Receipt{ID: tip.ID(), State: outbox.StateCancelled})
	checkTarget("in a repeat", tip.ID(), "")
	f.appendMessages(f.signFrame(secret, frameTip, 0, 9))
	checkTarget("after another desk has sent a tip with the secret", message.ID{}, client.CodeNotCancellable)
}

func TestCancelledTipTakesNoCorrectionUnlessTheDeskHasACopy(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	f.HandleReceipt(outbox.Receipt{ID: f.submitRequest(Request{Kind: client.KindTip, Secret: &secret}).ID(), State: outbox.StateCancelled})
	correction := Request{Kind: client.KindCorrection, Secret: &secret, LinkedCount: 1}
	if _, err := f.encodeRequest(newChannel(), correction); client.GetErrorCode(err) != client.CodeTipRetracted {
		t.Errorf("the correction gave %v; expected %s", err, client.CodeTipRetracted)
	}
	f.appendMessages(f.signFrame(secret, frameTip, 0, 9))
	f.submitRequest(correction)
	if _, isCancelled := f.FindCancelledTip(t.Context(), secret); isCancelled {
		t.Error("the tip counts as cancelled although the log has a copy")
	}
}
