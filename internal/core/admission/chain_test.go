package admission_test

import (
	"strconv"
	"testing"
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
)

func TestStalledDirectoriesNeitherHideLoadNorAddToIt(t *testing.T) {
	const rate, hour = 20, message.Hour(500_000)
	network := rostertest.NewNetwork(t, 4, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.TreesPerRound, parameters.MaxBroadcastRate = 250, rate
	})
	received := inbox.New(inbox.Config{Roster: network.Roster, Log: memorylog.New(1), Counters: &counter.Set{}})
	signer, meter := chaintest.NewSigner(network.Roster.NetworkID(), network.Operator), admission.NewMeter(network.Roster, 3*time.Second, 20)
	received.HandleEpoch(clock.Instant{}, signer.StartEpoch(0))
	var unlisted []*message.Message
	for second := range 60 {
		at := hour.Start().Add(time.Duration(second) * time.Second)
		now := clock.Instant{Local: clock.Local(at), Network: at}
		for index := range rate {
			unlisted = append(unlisted, messagetest.NewChannel(network.Roster.NetworkID(), strconv.Itoa(second*rate+index)).Sign(hour, "tip"))
			received.Add(now, unlisted[len(unlisted)-1])
		}
		var gossipLag time.Duration
		if second < 10 || second >= 40 {
			signer.Replicate()
			if err := received.HandleCheckpoint(now, signer.List(at, unlisted...)); err != nil {
				t.Fatal(err)
			}
			unlisted = nil
		}
		if second >= 45 {
			gossipLag = 5 * time.Second // The neighbors delay only this node.
		}
		if meter.FollowChain(now, received, gossipLag, true); second >= 5 && (meter.GetRate() != rate || meter.GetProbability() != 1) {
			t.Fatalf("second %d: the rate is %v and the probability %v; expected %d and 1", second, meter.GetRate(), meter.GetProbability(), rate)
		}
	}
}
