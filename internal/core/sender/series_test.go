package sender_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/core/relay"
	"treecast/internal/format/message"
)

// largeTip fills more than half of a body.
var largeTip = outbox.Submission{Payload: make([]byte, 2400)}

func (f *fixture) offerTree() relay.Content {
	return f.TakeAttempt(f.buildOffer())
}

func (f *fixture) submitUnlimited(channel string) *message.Message {
	return f.submitMany(outbox.Submission{Payload: tip, Channel: channel, IsUnlimited: true}, 1)[0]
}

func (f *fixture) receiveForeignTips(count int) {
	for range count {
		f.receive(f.signForeignMessage())
	}
}

// newSeriesFixture has 1,000 members, and skips no attempt.
func newSeriesFixture(t *testing.T, isLoaded bool) *fixture {
	f, conditions := newMeteredFixture(t, 1000, 1000), ready
	budget := f.Roster.GetChannelBudget()
	budget.SkipShare, conditions.IsLoaded = 0, isLoaded
	f.SetConditions(conditions)
	return f
}

// trySubmission returns nil if the budget of a series refuses submission.
func (f *fixture) trySubmission(submission outbox.Submission) *message.Message {
	f.t.Helper()
	_, err := f.Submit(f.getTime().Network, submission)
	if busy, isBusy := errors.AsType[*outbox.BusyError](err); isBusy && busy.IsSeriesLimit {
		return nil
	} else if err != nil {
		f.t.Fatal(err)
	}
	f.store()
	return f.stored.Records[len(f.stored.Records)-1].Message
}

// sendSteadily tries tipCount submissions, and lets foreignCount other tips arrive, in each of roundCount rounds. It returns the stored tips.
func (f *fixture) sendSteadily(submission outbox.Submission, tipCount, foreignCount, roundCount int) (stored []*message.Message) {
	for range roundCount {
		for range tipCount {
			if sent := f.trySubmission(submission); sent != nil {
				stored = append(stored, sent)
			}
		}
		f.runUntil(f.round + 1)
		for _, sent := range stored {
			if slices.Equal(f.attemptRounds[sent.ID()], []int{f.round}) {
				f.receive(sent)
			}
		}
		f.receiveForeignTips(foreignCount)
	}
	return stored
}

// describeTrees returns the indexes in sent of each body of each tree, until the queue is empty.
func (f *fixture) describeTrees(sent []*message.Message) string {
	var trees [][][]int
	for content := f.offerTree(); content.Message != nil; content = f.offerTree() {
		var bodies [][]int
		for body := &content; body != nil; body = body.Second {
			indexes := []int{slices.Index(sent, body.Message)}
			for _, sharer := range body.Successors {
				indexes = append(indexes, slices.Index(sent, sharer))
			}
			bodies = append(bodies, indexes)
		}
		trees = append(trees, bodies)
	}
	return fmt.Sprint(trees)
}

func TestQueuedSingleTipsShareABodyOnlyInAQuietNetwork(t *testing.T) {
	for isLoaded, expected := range map[bool]string{false: "[[[0 2 3 4] [1]]]", true: "[[[0] [1]] [[2] [3]] [[4]]]"} {
		f := newSeriesFixture(t, isLoaded)
		if actual := f.describeTrees(f.submitMany(outbox.Submission{Payload: tip}, 5)); actual != expected {
			t.Errorf("with IsLoaded %t, the trees carried %s; expected %s", isLoaded, actual, expected)
		}
	}
}

func TestOnlyFirstAttemptsOfSingleTipsSplitATree(t *testing.T) {
	f := newSeriesFixture(t, true)
	f.runUntil(1)
	sent := []*message.Message{f.submit(""), f.submit("a"), f.submit(""), f.submit("")}
	if actual, expected := f.describeTrees(sent), "[[[0] [2]] [[1]] [[3]]]"; actual != expected {
		t.Errorf("the first attempts were %s; expected %s", actual, expected)
	}
	for range treeRounds + retryRounds {
		f.round++
		f.Inbox.Tick(f.getTime(), true)
		f.Tick(f.getTime())
	}
	if actual, expected := f.describeTrees(sent), "[[[0]] [[1]] [[2]] [[3]]]"; actual != expected {
		t.Errorf("the retries were %s; expected %s", actual, expected)
	}
}

func TestSkipOfOneBodyLeavesTheOtherAWholeTree(t *testing.T) {
	f, countsByBodies := newSeriesFixture(t, true), [3]int{}
	f.Roster.GetChannelBudget().SkipShare = 0.5
	for range 30 {
		f.submitMany(outbox.Submission{Payload: tip, AcceptsExposure: true}, 2)
		content, bodyCount := f.offerTree(), 0
		for body := &content; body != nil && body.Message != nil; body = body.Second {
			bodyCount++
		}
		if countsByBodies[bodyCount]++; content.Message == nil && content.Second != nil {
			t.Fatal("a tree has only a second body")
		}
	}
	if slices.Min(countsByBodies[:]) == 0 {
		t.Errorf("the trees with 0, 1 and 2 bodies were %v; expected some of each", countsByBodies)
	}
}

// Colluders can link the single tips of one queue by their times, and add up their evidence as that of a channel.
func TestQueueOfSingleTipsHasTheBudgetOfAChannel(t *testing.T) {
	for _, foreignCount := range []int{0, 100} {
		f := newSeriesFixture(t, foreignCount > 0)
		stored := f.sendSteadily(largeTip, 50, foreignCount, 1)
		f.sendSteadily(largeTip, 0, foreignCount, 10)
		budget := f.Roster.GetChannelBudget()
		if limit := int(float64(budget.MaxLength) / budget.SplitCostFactor); len(stored) > limit+1 || len(stored) < limit-1 {
			t.Errorf("with %d foreign tips per round, %d tips of one queue were stored; expected about %d", foreignCount, len(stored), limit)
		}
		if slices.ContainsFunc(stored, func(sent *message.Message) bool { return len(f.attemptRounds[sent.ID()]) == 0 }) {
			t.Errorf("with %d foreign tips per round, a stored tip has not left", foreignCount)
		}
		consenting := largeTip
		consenting.AcceptsExposure = true
		if count := len(f.sendSteadily(consenting, 20, 0, 1)); count != 20 {
			t.Errorf("%d of 20 tips with consent were stored", count)
		}
	}
}

func TestForeignTipsDoNotRestoreTheBudgetOfAQueue(t *testing.T) {
	const roundCount = 30
	f := newSeriesFixture(t, true)
	stored, queuedCount := f.sendSteadily(largeTip, 5, 60, roundCount), 0
	for _, record := range f.stored.Records {
		if rounds := f.attemptRounds[record.Receipt.ID]; len(rounds) > 0 && rounds[0] > 1+int(record.SubmittedAt.Sub(startHour.Start()).Seconds()) {
			queuedCount++
		}
	}
	if len(stored) < 2*roundCount || queuedCount == 0 || queuedCount > int(f.Roster.GetChannelLimit()) {
		t.Errorf("%d tips were stored, of which %d waited a round; expected 2 per round, and from 1 to a channel's length", len(stored), queuedCount)
	}
}

func TestSteadyRateIsLimitedToAShareOfTheTips(t *testing.T) {
	const roundCount = 60
	for foreignCount, expectedExtraCount := range map[int]int{0: 0, 5: roundCount * 6 / 25, 24: roundCount} {
		f := newSeriesFixture(t, false)
		limit := int(f.Roster.GetChannelLimit())
		if count := len(f.sendSteadily(largeTip, 1, foreignCount, roundCount)); count < min(expectedExtraCount+limit-2, roundCount) || count > expectedExtraCount+limit+2 {
			t.Errorf("with %d foreign tips per round, %d tips were stored; expected about %d and %d more", foreignCount, count, limit, expectedExtraCount)
		}
	}
}

// A constant guess is right for a desk's share of the tips, so that share must leave room for the other evidence.
func TestDeskWithOneTipInTwentyIsRefused(t *testing.T) {
	const roundCount = 200
	if count := len(newSeriesFixture(t, false).sendSteadily(largeTip, 1, 19, roundCount)); count > roundCount*9/10 {
		t.Errorf("%d of %d tips were stored; expected at most 90%%", count, roundCount)
	}
}

func TestSpentSeriesStillTakesChannelsAndRecoversWithTime(t *testing.T) {
	f := newSeriesFixture(t, false)
	f.receive(f.submit("a"))
	f.sendSteadily(largeTip, 1, 0, 20)
	if f.trySubmission(outbox.Submission{Payload: tip, Channel: "b"}) != nil || f.trySubmission(outbox.Submission{Payload: tip, IsLinked: true}) != nil {
		t.Error("a new channel or a tip with a secret continues a spent series")
	}
	if f.trySubmission(nextInChannel) == nil || f.trySubmission(outbox.Submission{Payload: tip, IsLinked: true, AmendedIDs: []message.ID{{1}}}) == nil {
		t.Error("a spent series blocks an open channel or an amendment")
	}
	f.round += 12 * 3600
	if f.Tick(f.getTime()); f.trySubmission(largeTip) == nil {
		t.Error("half a day has restored none of the budget")
	}
}

func TestFiftySmallTipsLeaveInTwoTrees(t *testing.T) {
	f := newSeriesFixture(t, false)
	f.submitMany(outbox.Submission{Payload: make([]byte, 200)}, 50)
	if first, second := f.offerTree(), f.offerTree(); first.Second == nil || second.Second == nil || f.offerTree().Message != nil {
		t.Error("expected two split trees")
	}
}

func TestTipWithASecretSharesNoTree(t *testing.T) {
	f := newSeriesFixture(t, false)
	f.submitMany(outbox.Submission{Payload: tip}, 3)
	linked := f.submitMany(outbox.Submission{Payload: tip, IsLinked: true}, 1)[0]
	var last relay.Content
	for content := f.offerTree(); content.Message != nil; content = f.offerTree() {
		last = content
	}
	if last.Message != linked || len(last.Successors) > 0 || last.Second != nil {
		t.Error("the tip with a secret has no tree of its own")
	}
}

func TestMessageGetsOneTreeOfATurn(t *testing.T) {
	f := newMergingFixture(t)
	expected, offer := []*message.Message{f.submitUnlimited("a"), f.submitUnlimited("b"), nil}, f.buildOffer()
	for index, sent := range expected {
		if f.TakeAttempt(offer).Message != sent {
			t.Errorf("tree %d of the turn has the wrong content", index)
		}
	}
}

func TestSteadySubmissionsDoNotStarveABurstOfTrees(t *testing.T) {
	f := newMeteredFixture(t, 1000, 1000)
	sent := f.submit("a")
	f.runUntil(15) // The third burst has sent the first of its two trees.
	f.receive(sent)
	for range 30 {
		other := f.submit("")
		f.runUntil(f.round + 1)
		f.receive(other)
		f.receiveForeignTips(20)
		f.confirmSpread()
	}
	f.assertState(sent, outbox.StateAccepted)
}
