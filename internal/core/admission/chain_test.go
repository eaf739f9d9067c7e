package admission_test

import (
	"math"
	"strconv"
	"testing"
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
)

const (
	chainCapacity = 20
	hour          = message.Hour(500_000)
)

// follower is a meter that reads a real inbox, once a second.
type follower struct {
	*admission.Meter
	t                   *testing.T
	inbox               *inbox.Inbox
	signer              *chaintest.Signer
	unlisted            []*message.Message
	second, signedCount int
	// isChainStopped keeps the tips in the pool. With areIDsChosen, they look like those that shedding leaves release.
	isChainStopped, areIDsChosen bool
	gossipLag                    time.Duration
}

func newFollower(t *testing.T) *follower {
	network := rostertest.NewNetwork(t, 4, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.TreesPerRound, parameters.MaxBroadcastRate = 250, chainCapacity
	})
	f := &follower{
		Meter: admission.NewMeter(network.Roster, 3*time.Second, uplink.NewBudget(20)), t: t,
		inbox:  inbox.New(inbox.Config{Roster: network.Roster, Log: memorylog.New(1), Counters: &counter.Set{}}),
		signer: chaintest.NewSigner(network.Roster.NetworkID(), network.Operator),
	}
	f.inbox.HandleEpoch(clock.Instant{}, f.signer.StartEpoch(0))
	return f
}

func (f *follower) runSecond(tipCount int) {
	f.second++
	at := hour.Start().Add(time.Duration(f.second) * time.Second)
	now := clock.Instant{Local: clock.Local(at), Network: at}
	for ; tipCount > 0; f.signedCount++ {
		signed := messagetest.NewChannel(f.inbox.Roster.NetworkID(), strconv.Itoa(f.signedCount)).Sign(hour, "tip")
		if !f.areIDsChosen || uint16(signed.Fingerprint().High) < 1<<13 {
			f.inbox.Add(now, signed)
			f.unlisted, tipCount = append(f.unlisted, signed), tipCount-1
		}
	}
	if !f.isChainStopped {
		f.signer.Replicate()
		if err := f.inbox.HandleCheckpoint(now, f.signer.List(at, f.unlisted...)); err != nil {
			f.t.Fatal(err)
		}
		f.unlisted = nil
	}
	f.FollowChain(now, f.inbox, f.gossipLag, 1, true)
}

func TestStalledDirectoriesNeitherHideLoadNorAddToIt(t *testing.T) {
	f := newFollower(t)
	for second := range 60 {
		if f.isChainStopped = second >= 10 && second < 40; second >= 45 {
			f.gossipLag = 5 * time.Second // The neighbors delay only this node.
		}
		if f.runSecond(chainCapacity); second >= 15 && (math.Abs(f.GetRate()-chainCapacity) > 0.1 || f.GetProbability() != 1) {
			t.Fatalf("second %d: the rate is %v and the probability %v; expected %d and 1", second, f.GetRate(), f.GetProbability(), chainCapacity)
		}
	}
}

func TestChosenIDsNeitherCauseRefusalsNorDelayTheReactionToAnOverload(t *testing.T) {
	f := newFollower(t)
	f.areIDsChosen = true
	for second := range 60 {
		if f.runSecond(chainCapacity * 3 / 4); f.GetProbability() != 1 || f.GetRetrySpread() != 1 {
			t.Fatalf("second %d: the probability is %v and the spread of retries %v; expected 1", second, f.GetProbability(), f.GetRetrySpread())
		}
	}
	for range 3 {
		f.runSecond(3 * chainCapacity)
	}
	if f.GetProbability() > 0.5 {
		t.Errorf("the probability is %v after 3 s of an overload; expected at most 0.5", f.GetProbability())
	}
}
