package sender_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/core/relay"
	"treecast/internal/core/sender"
	"treecast/internal/core/token"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/rostertest"
)

// Times are in rounds of one second.
const (
	startHour     = message.Hour(500_000)
	treeRounds    = 3
	retryRounds   = 4
	burstSize     = 2
	channelLength = 3
	effectRounds  = int(follower.EffectDelay / time.Second)
	// decisionRound is that of a burst that began in round 1. By acceptRound, a checkpoint from then has taken effect.
	decisionRound = burstSize + treeRounds + retryRounds
	acceptRound   = decisionRound + effectRounds + 1
)

var ready = sender.Conditions{BurstSize: burstSize, AdmissionProbability: 1}

// fixture drives a Sender with one tree per round and a disk that never fails.
type fixture struct {
	*sender.Sender
	Inbox  *inbox.Inbox
	t      *testing.T
	log    *memorylog.Log
	round  int
	turn   uint64
	stored outbox.Snapshot
	// leftOutShare is that of the pools of each attempt.
	leftOutShare float64
	directory    directory
	// attemptRounds and finalRounds record what an observer of the node could time.
	attemptRounds map[message.ID][]int
	finalRounds   map[message.ID]int
	// sentVersions, if not nil, has the content of each broadcast's latest attempt.
	sentVersions map[message.ID]*message.Message
}

func newFixture(t *testing.T) *fixture {
	network := rostertest.NewNetwork(t, 4, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.TreesPerRound, parameters.RoundMs, parameters.MaxChannelLength, parameters.MessageLifetimeHours = 1, 1000, channelLength, 1
		parameters.RetryDelayMs = 1000 * retryRounds
	})
	f := &fixture{t: t, attemptRounds: map[message.ID][]int{}, finalRounds: map[message.ID]int{}}
	f.Sender = &sender.Sender{}
	f.Config = sender.Config{Roster: network.Roster, Random: rand.NewChaCha8([32]byte{})}
	f.Wallet = token.NewWallet(fasttoken.Scheme{}, network.Roster, rand.NewChaCha8([32]byte{}), nil)
	f.directory.operator = network.Operator
	f.resetNetwork()
	return f
}

// largeMemberCount is the size to which the tests' budgets, holds and deferrals refer.
const largeMemberCount = 1000

// newAnonymousFixture has a network that is large enough to hide a sender, and long channels.
func newAnonymousFixture(t *testing.T) *fixture {
	return newSizedFixture(t, largeMemberCount)
}

func newSizedFixture(t *testing.T, memberCount int) *fixture {
	f := newFixture(t)
	f.Roster = rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, _ []roster.Member) {
		*parameters = f.Roster.Parameters
		parameters.MaxChannelLength, parameters.NotAnonymous = 100, 1
	}).Roster
	return f
}

func (f *fixture) start(config sender.Config) {
	config.Inbox = sender.ViewInbox(f.Inbox)
	now := f.getTime().Local
	f.Sender = sender.New(config, f.stored, now, now.Add(treeRounds*time.Second))
	f.SetConditions(ready)
}

func (f *fixture) restart() { f.start(f.Config) }

func (f *fixture) getTime() clock.Instant {
	now := startHour.Start().Add(time.Duration(f.round) * time.Second)
	return clock.Instant{Local: clock.Local(now), Network: now}
}

// stage submits without storing.
func (f *fixture) stage(submission outbox.Submission) outbox.Receipt {
	f.t.Helper()
	receipt, err := f.Submit(f.getTime().Network, submission)
	if err != nil {
		f.t.Fatal(err)
	}
	return receipt
}

// submit returns the message of a new, stored broadcast.
func (f *fixture) submit(channel string) *message.Message {
	f.t.Helper()
	f.stage(outbox.Submission{Payload: []byte("tip"), Channel: channel})
	f.store()
	return f.stored.Records[len(f.stored.Records)-1].Message
}

func (f *fixture) store() {
	if snapshot := f.TakeWrite(f.getTime().Local); snapshot != nil {
		f.stored = *snapshot
		f.HandleWritten(f.getTime().Local, true)
	}
	for _, receipt := range f.TakeReceipts() {
		if receipt.State != outbox.StatePending {
			f.finalRounds[receipt.ID] = f.round
		}
	}
}

func (f *fixture) buildOffer() relay.Offer {
	releaseAt := f.getTime().Local.Add(treeRounds * time.Second)
	f.turn++
	return relay.Offer{ReleaseAt: releaseAt, EligibleShare: 1 - f.leftOutShare, Turn: f.turn}
}

func (f *fixture) runUntil(round int) {
	for f.round < round {
		f.round++
		f.Inbox.Tick(f.getTime(), true)
		f.Tick(f.getTime())
		content := f.TakeAttempt(f.buildOffer())
		for body := &content; body != nil && body.Message != nil; body = body.Second {
			sent := body.Message
			f.attemptRounds[sent.ID()] = append(f.attemptRounds[sent.ID()], f.round)
			f.RecordEmission(f.getTime().Local, sent)
			if f.sentVersions != nil {
				f.sentVersions[sent.ID()] = sent
			}
		}
		f.store()
	}
}

// receive is the return of a message through gossip.
func (f *fixture) receive(returned *message.Message) {
	f.Inbox.Add(f.getTime(), returned)
	f.log.Sync()
	f.directory.pool = append(f.directory.pool, returned)
}

func (f *fixture) submitMany(submission outbox.Submission, count int) (sent []*message.Message) {
	f.t.Helper()
	for range count {
		f.stage(submission)
		f.store()
		sent = append(sent, f.stored.Records[len(f.stored.Records)-1].Message)
	}
	return sent
}

// getExtraBits returns what a stored channel has spent beyond the cost of its broadcasts, in a fixture without a bitmap.
func (f *fixture) getExtraBits(channelIndex int) float32 {
	channel := f.stored.Channels[channelIndex]
	return float32(math.Round(100*(float64(channel.SpentBits)-float64(channel.Last.Sequence)*f.Roster.GetChannelBudget().GetSlowBits())) / 100)
}

// spendBudget leaves the channel with tag just the bits for broadcastCount slow broadcasts.
func (f *fixture) spendBudget(tag message.Tag, broadcastCount float64) {
	channel := f.stored.Channels[slices.IndexFunc(f.stored.Channels, func(channel outbox.Channel) bool { return channel.Tag == tag })]
	budget := f.Roster.GetChannelBudget()
	f.ChargeChannel(tag, budget.Bits-float64(channel.SpentBits)-broadcastCount*budget.GetSlowBits()-0.01)
}

func (f *fixture) assertState(sent *message.Message, expected outbox.State) {
	f.t.Helper()
	if receipt, exists := f.GetReceipt(sent.ID()); !exists || receipt.State != expected {
		f.t.Fatalf("round %d: sequence %d is %s (known: %t); expected %s", f.round, sent.Sequence(), receipt.State, exists, expected)
	}
}

func (f *fixture) assertAttempts(sent *message.Message, expectedRounds ...int) {
	f.t.Helper()
	if actual := f.attemptRounds[sent.ID()]; !slices.Equal(actual, expectedRounds) {
		f.t.Fatalf("attempts were sent in rounds %v; expected %v", actual, expectedRounds)
	}
}
