package admission_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
)

const (
	capacity       = 100
	treesPerSecond = 10_000
)

// network closes the feedback loop around one Meter.
type network struct {
	*admission.Meter
	now            clock.Local
	broadcastCount float64 // not yet recorded
	lastID         message.ID
	// inFlight has one entry per second from an admission to its arrival at every node.
	inFlight []float64
	// The uplinks carry at most maxRate broadcasts per second. queue has one entry for
	// each second since the arrival of its oldest broadcast.
	maxRate float64
	queue   []float64
	// ownLag is added to the lag that the queue causes.
	ownLag time.Duration
	// delivered has the broadcasts that arrived in each second.
	delivered []float64
}

func newNetwork(t *testing.T) *network { return newNetworkWithLag(t, 3*time.Second, 5) }

func newNetworkWithLag(t *testing.T, treeDuration time.Duration, lagSeconds int) *network {
	members := rostertest.NewNetwork(t, treesPerSecond/250, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.TreesPerRound, parameters.RoundMs, parameters.MaxBroadcastRate = 250, 1000, capacity
	}).Roster
	return &network{Meter: admission.NewMeter(members, treeDuration, 20), inFlight: make([]float64, lagSeconds), maxRate: math.Inf(1)}
}

// offer submits demand broadcasts per second, and returns the admitted ones of each second.
func (n *network) offer(demand float64, secondCount int) []float64 {
	var admitted []float64
	for range secondCount {
		n.now = n.now.Add(time.Second)
		slot := &n.inFlight[int(n.now.Sub(0)/time.Second)%len(n.inFlight)]
		arrivedCount := 0.0
		for n.queue = append(n.queue, *slot); len(n.queue) > 0 && arrivedCount+n.queue[0] <= n.maxRate; n.queue = n.queue[1:] {
			arrivedCount += n.queue[0]
		}
		if len(n.queue) > 0 {
			n.queue[0], arrivedCount = n.queue[0]-(n.maxRate-arrivedCount), n.maxRate
		}
		n.broadcastCount, n.delivered = n.broadcastCount+arrivedCount, append(n.delivered, arrivedCount)
		for ; n.broadcastCount >= 1; n.broadcastCount-- {
			n.lastID = sha256.Sum256(n.lastID[:])
			n.RecordBroadcast(n.lastID)
		}
		n.Update(n.now, n.ownLag+time.Duration(len(n.queue))*time.Second*10/13)
		*slot = demand * n.GetProbability()
		admitted = append(admitted, *slot)
	}
	return admitted
}

func TestDemandWithinCapacityIsAdmittedInFull(t *testing.T) {
	for _, demand := range []float64{0, 1, 0.95 * capacity} {
		n := newNetwork(t)
		if least := slices.Min(n.offer(demand, 120)); least != demand || n.GetProbability() != 1 || n.GetRate() != demand {
			t.Errorf("demand %v: admitted as few as %v, and measured %v", demand, least, n.GetRate())
		}
	}
}

func TestOverloadSettlesNearCapacityAndEnds(t *testing.T) {
	for _, demand := range []float64{1.2 * capacity, 2 * capacity, 10 * capacity, treesPerSecond, 3 * treesPerSecond} {
		n := newNetwork(t)
		n.offer(demand, 90)
		if admitted := n.offer(demand, 120); slices.Min(admitted) < 1.05*capacity || slices.Max(admitted) > 1.25*capacity {
			t.Errorf("demand %v: admitted %v to %v per second", demand, slices.Min(admitted), slices.Max(admitted))
		}
		if n.offer(capacity/4, 45); n.GetProbability() != 1 {
			t.Errorf("demand %v: the probability is %v 45 s after the overload", demand, n.GetProbability())
		}
	}
}

func TestOnsetOfOverloadKeepsAdmissionNearCapacity(t *testing.T) {
	for _, treeDuration := range []time.Duration{3500 * time.Millisecond, 5 * time.Second} {
		for extraSeconds := 1; extraSeconds <= 3; extraSeconds++ {
			n := newNetworkWithLag(t, treeDuration, int(treeDuration.Seconds())+extraSeconds)
			n.offer(capacity/2, 20)
			if admitted := n.offer(5*capacity, 90); slices.Min(admitted) < 0.8*capacity || slices.Max(admitted[15:]) > 1.25*capacity {
				t.Errorf("tree of %v, %d s of gossip: admitted %.0f", treeDuration, extraSeconds, admitted)
			}
		}
	}
}

func TestSaturatedUplinksDrainWithoutIdling(t *testing.T) {
	for _, maxRate := range []float64{1.2 * capacity, 1.5 * capacity, 1.8 * capacity} {
		for _, demand := range []float64{2 * capacity, 3 * capacity, 5 * capacity} {
			n := newNetworkWithLag(t, 3800*time.Millisecond, 5)
			n.maxRate = maxRate
			n.offer(capacity/2, 20)
			n.offer(demand, 120)
			for second := 25; second+5 <= len(n.delivered); second++ {
				if step := n.delivered[second : second+5]; step[0]+step[1]+step[2]+step[3]+step[4] < 5*0.8*capacity {
					t.Fatalf("maxRate %v, demand %v: delivered %.0f from second %d", maxRate, demand, step, second)
				}
			}
			if len(n.queue) > 4 {
				t.Errorf("maxRate %v, demand %v: the queue is %d s long after 2 minutes", maxRate, demand, len(n.queue))
			}
		}
	}
}

func TestAdmissionFollowsUplinksThatCarryLessThanTheCapacity(t *testing.T) {
	for _, maxRate := range []float64{0.1 * capacity, 0.25 * capacity, 0.45 * capacity, 0.8 * capacity} {
		for _, demand := range []float64{1.3 * maxRate, 4 * maxRate} {
			n := newNetworkWithLag(t, 3800*time.Millisecond, 5)
			n.maxRate = maxRate
			n.offer(maxRate/2, 20)
			n.offer(demand, 120)
			deliveredCount, maxQueueSeconds := 0.0, 0
			for range 300 {
				n.offer(demand, 1)
				deliveredCount, maxQueueSeconds = deliveredCount+n.delivered[len(n.delivered)-1], max(maxQueueSeconds, len(n.queue))
			}
			if maxQueueSeconds > 15 || deliveredCount < 0.7*300*maxRate {
				t.Errorf("maxRate %v, demand %v: the queue grew to %d s, and %.0f a second were delivered", maxRate, demand, maxQueueSeconds, deliveredCount/300)
			}
			if n.offer(maxRate/4, 60); n.GetProbability() != 1 {
				t.Errorf("maxRate %v, demand %v: the probability is %v a minute after the overload", maxRate, demand, n.GetProbability())
			}
		}
	}
}

func TestCongestionLowersAdmissionOnlyUnderLoad(t *testing.T) {
	for demand, isLimited := range map[float64]bool{0.2 * capacity: false, 0.9 * capacity: true} {
		n := newNetwork(t)
		n.offer(demand, 20)
		n.ownLag = 3 * time.Second
		if n.offer(demand, 1); n.GetProbability() < 1 != isLimited || n.GetProbability() <= 0 {
			t.Errorf("demand %v: the probability is %v", demand, n.GetProbability())
		}
	}
}

func TestLeavesShedOnlyAFlashCrowdAndAgreeOnWhat(t *testing.T) {
	meter := newNetwork(t)
	var messages []*message.Message
	for index := range 1000 {
		messages = append(messages, messagetest.NewChannel(keys.NetworkID{}, strconv.Itoa(index)).Sign(1, "tip"))
	}
	if selected := meter.SelectReleases(0, slices.Clone(messages[:4]), 64, 0, 1); len(selected) != 4 {
		t.Errorf("released %d of 4 messages that chance put in one batch", len(selected))
	}
	if selected := meter.SelectReleases(0, nil, 0, 0, 1); len(selected) != 0 {
		t.Errorf("an empty batch released %d messages", len(selected))
	}
	// Every tree carries a message, and capacity * 10 attempts may be released.
	selected := meter.SelectReleases(0, slices.Clone(messages), len(messages), 0, 10)
	if len(selected) < 70 || len(selected) > 140 {
		t.Errorf("released %d of 1000 messages; expected about a tenth", len(selected))
	}
	if atOtherLeaf := newNetwork(t).SelectReleases(1, slices.Clone(messages), len(messages), 0, 10); !slices.Equal(atOtherLeaf, selected) {
		t.Error("another leaf released other messages in the next round")
	}
	if later := meter.SelectReleases(100, slices.Clone(messages), len(messages), 0, 10); slices.Equal(later, selected) {
		t.Error("the same messages are shed for ever")
	}
	retries := slices.DeleteFunc(messages, func(candidate *message.Message) bool { return slices.Contains(selected, candidate) })
	if count := len(meter.SelectReleases(4, retries, len(retries), 0, 10)); count < 70 || count > 140 {
		t.Errorf("released %d of %d retries of shed messages; expected about a tenth", count, len(retries))
	}
}

// The batch has 19 cells of cover, and one or 20 that each carry 8 messages.
func TestOneSharedCellIsNoFlashCrowdAmong50000Members(t *testing.T) {
	meter := admission.NewMeter(rostertest.NewNetwork(t, 50_000, func(parameters *roster.Parameters, _ []roster.Member) {
		*parameters = roster.NewDefaultParameters(50_000)
	}).Roster, 3*time.Second, 20)
	for sharedCount, isShed := range map[int]bool{1: false, 20: true} {
		var messages []*message.Message
		for index := range 8 * sharedCount {
			messages = append(messages, messagetest.NewChannel(keys.NetworkID{}, strconv.Itoa(index)).Sign(1, "tip"))
		}
		if count := len(meter.SelectReleases(0, messages, len(messages)+19, sharedCount*8*7, 1)); count < len(messages) != isShed {
			t.Errorf("released %d of %d messages", count, len(messages))
		}
	}
}

func TestEveryNodeSeesThatLeavesAreShedding(t *testing.T) {
	var messages []*message.Message
	for index := range 1000 {
		messages = append(messages, messagetest.NewChannel(keys.NetworkID{}, strconv.Itoa(index)).Sign(1, "tip"))
	}
	selected := newNetwork(t).SelectReleases(100, slices.Clone(messages), len(messages), 0, 10)
	for name, arrived := range map[string][]*message.Message{"selected": selected, "unselected": messages[:len(selected)]} {
		n := newNetwork(t)
		n.offer(1, 10)
		for _, received := range arrived {
			n.RecordBroadcast(received.ID())
		}
		if n.offer(1, 1); n.GetProbability() < 1 != (name == "selected") {
			t.Errorf("after %d %s messages the probability is %v", len(arrived), name, n.GetProbability())
		}
		if first := n.GetSubmissionProbability(); first < 0.2 {
			t.Errorf("after %s messages, %v of the submissions are admitted before any retry", name, first)
		}
		if n.offer(1, 120); n.GetProbability() != 1 {
			t.Errorf("two minutes after %s messages the probability is %v", name, n.GetProbability())
		}
	}
}

func TestFewBroadcastsShowAFlashCrowdOnlyAtALowCapacity(t *testing.T) {
	for rate, isLimited := range map[uint32]bool{10: true, 500: false} {
		n := newNetwork(t)
		n.SetRoster(rostertest.NewNetwork(t, 4, func(parameters *roster.Parameters, _ []roster.Member) {
			parameters.TreesPerRound, parameters.MaxBroadcastRate = 250, rate
		}).Roster, 3*time.Second)
		n.offer(0, 8)
		for range 12 {
			n.RecordBroadcast(message.ID{})
		}
		if n.offer(0, 4); n.GetProbability() < 1 != isLimited {
			t.Errorf("max_broadcast_rate %d: the probability is %v", rate, n.GetProbability())
		}
	}
}

func TestCongestionAfterAFlashCrowdLowersSubmissionsToTheFloor(t *testing.T) {
	n := newNetwork(t)
	n.offer(capacity, 10)
	for range 100 {
		n.RecordBroadcast(message.ID{})
	}
	n.offer(capacity, 1)
	n.ownLag = 3 * time.Second
	if n.offer(capacity, 1); n.GetSubmissionProbability() > 1.01*capacity/treesPerSecond {
		t.Errorf("%v of the submissions are admitted", n.GetSubmissionProbability())
	}
}

// measureLimitedSeconds returns for how many of 500 s submissions are limited, if a member sends count chosen IDs every intervalSeconds.
func measureLimitedSeconds(t *testing.T, count, intervalSeconds int) (limitedSeconds int) {
	n := newNetwork(t)
	n.offer(1, 10)
	for second := range 500 {
		for index := 0; second%intervalSeconds == 0 && index < count; index++ {
			n.RecordBroadcast(message.ID{})
		}
		if n.offer(1, 1); n.GetSubmissionProbability() < 1 {
			limitedSeconds++
		}
	}
	return limitedSeconds
}

func TestChosenIDsDoNotFakeALastingOverload(t *testing.T) {
	for _, test := range []struct{ count, intervalSeconds, maxLimitedSeconds int }{
		{capacity / 3, 1, 0}, {capacity, 7, 30}, {capacity * 7 / 10, 1, 60},
	} {
		if limitedSeconds := measureLimitedSeconds(t, test.count, test.intervalSeconds); limitedSeconds > test.maxLimitedSeconds {
			t.Errorf("%+v: submissions were limited for %d s", test, limitedSeconds)
		}
	}
}

func TestChosenIDsBelowTheCapacityCauseNoRefusals(t *testing.T) {
	var violation error
	if limitedSeconds := measureLimitedSeconds(t, capacity*7/10, 1); limitedSeconds > 0 {
		violation = fmt.Errorf("submissions were limited for %d s; expected 0", limitedSeconds)
	}
	knownbug.ExpectFailure(t, "chosen-ids-fake-overload", violation)
}

func TestBacklogOfAPauseIsNoOverload(t *testing.T) {
	const demand, pauseSeconds = 0.6 * capacity, 7
	n := newNetwork(t)
	n.offer(demand, 30)
	n.now = n.now.Add(pauseSeconds * time.Second)
	n.Update(n.now, 0)
	n.queue = append(n.queue, demand*pauseSeconds)
	if least := slices.Min(n.offer(demand, 30)); least != demand {
		t.Errorf("admitted as few as %v of %v per second", least, demand)
	}
}

func TestFakedSheddingDoesNotDelayTheReactionToAnOverload(t *testing.T) {
	// The zero ID has the best priority, like a chosen one or one that shedding leaves release.
	recordFavored := func(n *network, count int) {
		for range count {
			n.RecordBroadcast(message.ID{})
		}
		n.offer(0, 1)
	}
	measureReaction := func(fakedSeconds int) (seconds int) {
		n := newNetwork(t)
		for range fakedSeconds {
			recordFavored(n, capacity*7/10)
		}
		for n.offer(1, 120); n.GetProbability() == 1 && seconds < 600; seconds++ {
			recordFavored(n, capacity)
		}
		return seconds
	}
	usualSeconds, delayedSeconds := measureReaction(0), measureReaction(60)
	if usualSeconds != 1 {
		t.Fatalf("the reaction takes %d s without faked shedding; expected 1 s", usualSeconds)
	}
	var violation error
	if delayedSeconds > usualSeconds {
		violation = fmt.Errorf("the reaction takes %d s; expected %d s", delayedSeconds, usualSeconds)
	}
	knownbug.ExpectFailure(t, "shed-retries-look-like-spare-capacity", violation)
}

// Each node gets several submissions per tree, so a small fall of the probability does not lower the rate.
func TestSaturationEndsAlthoughFullTreesHideTheDemand(t *testing.T) {
	const treeRate, maxRate = 60, 25
	n := newNetwork(t)
	n.SetRoster(rostertest.NewNetwork(t, treeRate, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.TreesPerRound, parameters.RoundMs, parameters.MaxBroadcastRate = 1, 1000, capacity
	}).Roster, 3*time.Second)
	n.offer(1, 10)
	n.ownLag = 3 * time.Second // The excess is lost and retried, so neither the lag nor the rate shows it.
	for range 20 {
		n.offer(maxRate/n.GetProbability(), 1)
	}
	if admittedRate := n.GetProbability() * treeRate; admittedRate > 0.7*maxRate {
		t.Errorf("full trees would carry %.0f broadcasts a second; expected at most 70%% of %d", admittedRate, maxRate)
	}
}
