package piece_test

import (
	"bytes"
	"slices"
	"testing"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/piece"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/require"
	"treecast/internal/testutil/rostertest"
)

type testChain struct {
	*chaintest.Signer
	network  keys.NetworkID
	operator keys.OperatorPublic
}

func newTestChain(t testing.TB) *testChain {
	members := rostertest.NewNetwork(t, 4, nil)
	return &testChain{chaintest.NewSigner(members.Roster.NetworkID(), members.Operator), members.Roster.NetworkID(), members.Roster.Operator()}
}

// listMessages signs checkpointCount checkpoints with three messages each.
func (c *testChain) listMessages(checkpointCount, payloadSize int) {
	for range checkpointCount {
		var messages []*message.Message
		for index := range 3 {
			messages = append(messages, messagetest.NewUnsigned(c.network, len(c.Listed)+index, 1, payloadSize))
		}
		c.List(clock.Network(len(c.Checkpoints)+1), messages...)
	}
}

func (c *testChain) buildPiece(first, end chain.Position) *piece.Piece {
	built := &piece.Piece{First: first}
	for position := first; position < end; position++ {
		built.AppendMessage(c.Listed[position], c.Checkpoints[position/3], c.Epoch)
	}
	return built
}

func TestPieceIsVerifiedAfterItsSignersHaveRetired(t *testing.T) {
	c := newTestChain(t)
	c.listMessages(3, 20)
	early := c.buildPiece(1, 8)
	for range 3 {
		c.RaiseFloor(len(c.Checkpoints))
		c.listMessages(1, 20)
		c.StartEpoch(len(c.Checkpoints))
	}
	require.Equal(t, "keys of the first term in the newest epoch", len(c.Epoch.Terms[0].Directories), 0)
	c.listMessages(1, 20)
	require.Equal(t, "size", early.GetSize(), len(early.Encode()))
	parsed, err := piece.Parse(c.network, c.operator, early.Encode())
	require.NoError(t, err)
	require.NoError(t, parsed.Verify(c.network, c.Epoch))
	parsed.Epochs = nil
	require.Equal(t, "acceptance without the signers' epoch", parsed.Verify(c.network, c.Epoch) == nil, false)
}

func TestForgedPiecesAreRefused(t *testing.T) {
	c, other := newTestChain(t), newTestChain(t)
	c.listMessages(4, 20)
	other.listMessages(4, 21)
	for name, forge := range map[string]func(*piece.Piece){
		"replaced message":   func(p *piece.Piece) { p.Messages[2] = other.Listed[3] },
		"omitted message":    func(p *piece.Piece) { p.Messages = slices.Delete(p.Messages, 2, 3) },
		"shifted positions":  func(p *piece.Piece) { p.First++ },
		"omitted checkpoint": func(p *piece.Piece) { p.Checkpoints = slices.Delete(p.Checkpoints, 1, 2) },
		"no message":         func(p *piece.Piece) { p.Messages = nil },
		"no checkpoint":      func(p *piece.Piece) { p.Checkpoints = nil },
		"other branch": func(p *piece.Piece) {
			p.Checkpoints[1] = other.Checkpoints[1]
			copy(p.Messages[2:], other.Listed[3:6])
		},
		"changed time": func(p *piece.Piece) {
			header := p.Checkpoints[0].Header
			header.Time++
			p.Checkpoints[0] = chain.NewCheckpoint(header, p.Checkpoints[0].Listings, nil).WithSignatures(p.Checkpoints[0].Signatures)
		},
	} {
		forged := c.buildPiece(1, 11)
		require.NoError(t, forged.Verify(c.network, c.Epoch))
		forge(forged)
		parsed, err := piece.Parse(c.network, c.operator, forged.Encode())
		if forged.Verify(c.network, c.Epoch) == nil || err == nil && parsed.Verify(c.network, c.Epoch) == nil {
			t.Errorf("%s: the piece is accepted", name)
		}
	}
	voided := c.buildPiece(1, 11)
	require.Equal(t, "acceptance of void positions", voided.Verify(c.network, c.StartEpoch(2)) == nil, false)
	_, err := piece.Parse(c.network, keys.OperatorPublic{1}, voided.Encode())
	require.Equal(t, "acceptance of another operator's epoch", err == nil, false)
}

func TestMergeJoinsOnlyOneChain(t *testing.T) {
	c, other := newTestChain(t), newTestChain(t)
	c.listMessages(4, 20)
	other.listMessages(4, 21)
	for _, test := range []struct{ stored, added, expected *piece.Piece }{
		{nil, c.buildPiece(2, 5), c.buildPiece(2, 5)},
		{c.buildPiece(0, 4), c.buildPiece(4, 9), c.buildPiece(0, 9)},
		{c.buildPiece(5, 12), c.buildPiece(1, 7), c.buildPiece(1, 12)},
		{c.buildPiece(0, 3), c.buildPiece(4, 9), c.buildPiece(4, 9)},
		{other.buildPiece(0, 6), c.buildPiece(6, 9), c.buildPiece(6, 9)},
	} {
		if merged := piece.Merge(test.stored, test.added); !bytes.Equal(merged.Encode(), test.expected.Encode()) {
			t.Errorf("merged %v; expected %v", merged.GetSpan(), test.expected.GetSpan())
		}
	}
}

func FuzzParse(f *testing.F) {
	c := newTestChain(f)
	c.listMessages(2, 20)
	f.Add(c.buildPiece(1, 5).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, err := piece.Parse(c.network, c.operator, encoded); err == nil {
			_ = parsed.Verify(c.network, c.Epoch) // It must not panic.
			require.Equal(t, "size", parsed.GetSize(), len(encoded))
			require.Equal(t, "equality of the encodings", bytes.Equal(parsed.Encode(), encoded), true)
		}
	})
}

func TestHoldersArePublicRelaysAndChangeOneAtATime(t *testing.T) {
	const memberCount, rangeCount = 1000, 400
	network := rostertest.NewNetwork(t, memberCount, func(_ *roster.Parameters, members []roster.Member) {
		for index := 1; index < memberCount; index += 2 {
			rostertest.MakeOutbound(members[index : index+1])
		}
	})
	before := piece.NewAssignment(network.Roster)
	after := piece.NewAssignment(rostertest.SignUpdate(t, network.Operator, network.Roster, func(_ *roster.Header, members []roster.Member) []roster.Member {
		members[500].IsRelay = false
		return members
	}))
	rangeCounts := map[roster.Index]int{}
	for number := range piece.RangeNumber(rangeCount) {
		holders, fallbacks := before.ListHolders(number)
		require.Equal(t, "holder count", len(holders), piece.MaxCopyCount)
		for rank, holder := range holders {
			require.Equal(t, "rank", before.GetRank(number, holder), rank)
			require.Equal(t, "parity of a holder's index", holder%2, 0)
			rangeCounts[holder]++
		}
		require.Equal(t, "rank of a fallback", before.GetRank(number, fallbacks[0]), piece.MaxCopyCount)
		remaining := slices.DeleteFunc(holders, func(holder roster.Index) bool { return holder == 500 })
		successors, _ := after.ListHolders(number)
		require.Equal(t, "continuity of the other holders", slices.Equal(successors[:len(remaining)], remaining), true)
	}
	for member := roster.Index(0); member < memberCount; member += 2 {
		if mean := rangeCount * piece.MaxCopyCount / (memberCount / 2); rangeCounts[member] < mean/3 || rangeCounts[member] > 2*mean {
			t.Errorf("relay %d holds %d ranges; the mean is %d", member, rangeCounts[member], mean)
		}
	}
}

func TestFallbacksIncludeTheHoldersOfAMuchSmallerRoster(t *testing.T) {
	small, large := piece.NewAssignment(rostertest.NewNetwork(t, 10, nil).Roster), piece.NewAssignment(rostertest.NewNetwork(t, 2000, nil).Roster)
	for number := range piece.RangeNumber(50) {
		former, _ := small.ListHolders(number)
		holders, fallbacks := large.ListHolders(number)
		unknown := slices.DeleteFunc(former, func(holder roster.Index) bool { return slices.Contains(slices.Concat(holders, fallbacks), holder) })
		if len(unknown) > 2 {
			t.Errorf("range %d: no reader asks the former holders %v", number, unknown)
		}
	}
}
