package follower

import (
	"testing"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/rostertest"
)

func TestConflictsAreDetectedAcrossMissingHeights(t *testing.T) {
	known := chain.NewCheckpoint(chain.Header{Epoch: 1, Height: 10, Time: 100, Listed: chain.Range{First: 20}, ReplicatedHeight: 8}, make([]chain.Listing, 5), nil)
	for name, test := range map[string]struct {
		modify        func(*chain.Header)
		isConflicting bool
	}{
		"descendant":              {func(*chain.Header) {}, false},
		"successor":               {func(header *chain.Header) { header.Height, header.Previous = 11, known.Hash() }, false},
		"other epoch":             {func(header *chain.Header) { header.Epoch, header.Height = 2, 10 }, false},
		"same height":             {func(header *chain.Header) { header.Height = 10 }, true},
		"other predecessor":       {func(header *chain.Header) { header.Height = 11 }, true},
		"earlier time":            {func(header *chain.Header) { header.Time-- }, true},
		"overlapping positions":   {func(header *chain.Header) { header.Listed.First-- }, true},
		"lower replicated height": {func(header *chain.Header) { header.ReplicatedHeight-- }, true},
	} {
		header := chain.Header{Epoch: 1, Height: 30, Time: 100, Listed: chain.Range{First: 25}, ReplicatedHeight: 8}
		test.modify(&header)
		other := chain.NewCheckpoint(header, nil, nil)
		for _, order := range [][2]*chain.Checkpoint{{known, other}, {other, known}} {
			follower := &Follower{recent: []arrival{{Checkpoint: order[0]}}}
			if follower.isConflicting(order[0]) {
				t.Errorf("%s: height %d conflicts with itself", name, order[0].Height)
			}
			if actual := follower.isConflicting(order[1]); actual != test.isConflicting {
				t.Errorf("%s: isConflicting(height %d) = %t, expected %t", name, order[1].Height, actual, test.isConflicting)
			}
		}
	}
}

func TestOnlyACheckpointThatCanChangeTheChainIsVerified(t *testing.T) {
	network := rostertest.NewNetwork(t, 4, nil)
	signer := chaintest.NewSigner(network.Roster.NetworkID(), network.Operator)
	earlier, head := signer.List(1), signer.List(2)
	follower := &Follower{network: network.Roster.NetworkID(), epoch: signer.Epoch, head: &head.Header, recent: []arrival{{Checkpoint: head}}}
	conflicting := head.Header
	conflicting.Time++
	for header, isVerified := range map[chain.Header]bool{earlier.Header: false, head.Header: false, conflicting: true, signer.List(3).Header: true} {
		if result, err := follower.AddCheckpoint(clock.Instant{}, chain.NewCheckpoint(header, nil, nil)); result != ResultIgnored || (err != nil) != isVerified {
			t.Errorf("AddCheckpoint returns %d and %v for an unsigned checkpoint of height %d", result, err, header.Height)
		}
	}
}
