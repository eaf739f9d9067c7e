package sender_test

import (
	"slices"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/core/sender"
	"treecast/internal/format/message"
)

func TestBurstOfFiftySubmissionsIsStoredAndSentInOrder(t *testing.T) {
	f := newFixture(t)
	var queued []*message.Message
	for range 50 {
		queued = append(queued, f.submit(""))
	}
	for index, sent := range queued {
		f.runUntil(burstSize * (index + 1))
		f.assertAttempts(sent, f.round-1, f.round)
		f.receive(sent)
	}
}

func TestOnlyBroadcastsOfOneChannelShareAWindow(t *testing.T) {
	f := newMergingFixture(t)
	f.Roster.GetChannelBudget().SkipShare = 0
	for _, queued := range []struct {
		channel string
		size    int
	}{{"a", 2000}, {"b", 9}, {"", 9}, {"c", 9}, {"a", 2000}, {"b", 9}, {"a", 2000}, {"a", 9}} {
		f.stage(outbox.Submission{Payload: make([]byte, queued.size), Channel: queued.channel})
	}
	f.store()
	var cells [][]int
	for range 6 {
		offer := f.buildOffer()
		var indexes []int
		content := f.TakeAttempt(offer)
		for index, record := range f.stored.Records {
			if record.Message == content.Message || slices.Contains(content.Successors, record.Message) {
				indexes = append(indexes, index)
			}
		}
		cells = append(cells, indexes)
	}
	if expected := [][]int{{0, 4}, {1, 5}, {2}, {3}, {6, 7}, nil}; !slices.EqualFunc(cells, expected, slices.Equal) {
		t.Errorf("the cells carried the submissions %v; expected %v", cells, expected)
	}
}

func TestOnlyTheLimitAndTheSubmitterMarkTheLastMessage(t *testing.T) {
	f := newFixture(t)
	for sequence := 1; sequence <= channelLength; sequence++ {
		if sent := f.submit("a"); sent.IsLast() != (sequence == channelLength) {
			t.Errorf("IsLast is %t for sequence %d of %d", sent.IsLast(), sequence, channelLength)
		}
	}
	f = newAnonymousFixture(t)
	f.spendBudget(f.submit("spent").Tag(), 1)
	if f.submit("spent").IsLast() || f.submit("").IsLast() {
		t.Error("a message is marked because of its channel's budget, or without a channel")
	}
	receipt := f.stage(outbox.Submission{Payload: tip, Channel: "b", IsUnlimited: true, IsLast: true})
	f.store()
	parsed, err := message.Parse(f.Roster.NetworkID(), f.stored.Records[len(f.stored.Records)-1].Message.Bytes())
	if err != nil || !parsed.IsLast() || receipt.Remaining != 0 {
		t.Errorf("the last submission gave %+v and the error %v", receipt, err)
	}
	f.assertRefused(outbox.Submission{Payload: tip, Channel: "b"}, outbox.ErrChannelExhausted)
}

func TestOneShotBroadcastIsCheckedAgainAfterAQuarterOfTheAcceptDelay(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(burstSize + treeRounds)
	f.receive(sent)
	f.runUntil(acceptRound)
	f.confirmSpread()
	f.runUntil(acceptRound + 1)
	f.assertState(sent, outbox.StatePending)
	f.runUntil(acceptRound + 2)
	f.assertState(sent, outbox.StateAccepted)
}

func TestLongBurstsShortenTheQueue(t *testing.T) {
	for size, expectedCount := range map[int]int{2: 64, 3: 50, 6: 25} {
		f := newFixture(t)
		f.SetConditions(sender.Conditions{BurstSize: size, AdmissionProbability: 1})
		if count := f.fillQueue(outbox.Submission{Payload: tip}); count != expectedCount {
			t.Errorf("burst size %d: %d submissions were admitted; expected %d", size, count, expectedCount)
		}
	}
}

func TestBytesOfReturnedBroadcastsAreBoundedForEachKind(t *testing.T) {
	const maxSize = 4 << 20
	f, payload := newFixture(t), make([]byte, message.MaxPayloadSize)
	for _, submission := range []outbox.Submission{{Payload: payload, Channel: "feed", IsPublic: true}, {Payload: payload}} {
		size := 0
		for count := f.fillQueue(submission); count > 0 && size < 2*maxSize; count = f.fillQueue(submission) {
			f.store()
			for _, record := range f.stored.Records[len(f.stored.Records)-count:] {
				f.receive(record.Message)
				size += len(record.Message.Bytes())
			}
			f.runUntil(f.round + 1)
		}
		if size < maxSize || size > maxSize+2*message.MaxPayloadSize {
			t.Errorf("with IsPublic %t, %d bytes are pending at the first busy answer; expected %d", submission.IsPublic, size, maxSize)
		}
	}
}
