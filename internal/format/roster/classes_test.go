package roster_test

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/testutil/rostertest"
)

func TestChunksRebuildARosterWhoseClassesChange(t *testing.T) {
	network := rostertest.NewNetwork(t, 12, func(_ *roster.Parameters, members []roster.Member) { rostertest.MakeOutbound(members[2:5]) })
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, func(_ *roster.Header, members []roster.Member) []roster.Member {
		members[3].Address, members[4].IsRelay = members[0].Address, false
		rostertest.MakeOutbound(members[9:11])
		return members
	})
	if mix := next.GetRelayMix(); mix != (roster.RelayMix{Public: 8, Outbound: 3}) {
		t.Fatalf("the update has the classes %+v", mix)
	}
	var encoded bytes.Buffer
	if err := roster.NewAssembler(next.Certificate(), network.Roster).WriteChunk(&encoded, next.BuildChunk(network.Roster, 0)); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(encoded.Bytes(), next.Bytes()) {
		t.Error("the assembled roster differs from the signed one")
	}
}

func TestRosterNeedsPublicRelaysAndAPublicDirectory(t *testing.T) {
	network := rostertest.NewNetwork(t, 8, nil)
	for expected, edit := range map[string]func([]roster.Member){
		"has 3 public relays": func(members []roster.Member) { rostertest.MakeOutbound(members[3:]) },
		"has 0 public relays": rostertest.MakeOutbound,
		"not a public relay": func(members []roster.Member) {
			rostertest.MakeOutbound(members[:1])
			members[0].IsDirectory = true
		},
	} {
		members := listMembers(network.Roster)
		edit(members)
		if _, err := roster.Sign(network.Operator, network.Roster.Header, members); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got the error %v; expected %q", err, expected)
		}
	}
}

func TestEveryHopHasAPublicEnd(t *testing.T) {
	for layerCount := 1; layerCount <= shape.MaxLayerCount; layerCount++ {
		parameters := roster.Parameters{Fanout: slices.Repeat(shape.Fanout{1}, layerCount)}
		if parameters.IsOutboundLayer(1) || layerCount > 1 && !parameters.IsOutboundLayer(layerCount) {
			t.Errorf("%d layers: expected public first hops and outbound leaves", layerCount)
		}
		for layer := 2; layer <= layerCount; layer++ {
			if parameters.IsOutboundLayer(layer) && parameters.IsOutboundLayer(layer-1) {
				t.Errorf("%d layers: layers %d and %d are both outbound", layerCount, layer-1, layer)
			}
		}
	}
}

func TestSegmentShares(t *testing.T) {
	for _, test := range []struct {
		mix, subset      roster.RelayMix
		public, outbound float64
	}{
		{roster.RelayMix{Public: 100}, roster.RelayMix{Public: 20}, 0.2, 0.2},
		{roster.RelayMix{Public: 80, Outbound: 20}, roster.RelayMix{Outbound: 20}, 0, 1.0 / 3},
		{roster.RelayMix{Public: 60, Outbound: 40}, roster.RelayMix{Public: 18}, 0.3, 0},
		{roster.RelayMix{Public: 70, Outbound: 30}, roster.RelayMix{Public: 7, Outbound: 13}, 0.1, 0.35},
		{roster.RelayMix{Public: 40, Outbound: 60}, roster.RelayMix{Public: 8, Outbound: 6}, 0.2, 0.1},
	} {
		public, outbound := test.mix.ComputeSegmentShare(false, test.subset), test.mix.ComputeSegmentShare(true, test.subset)
		if math.Abs(public-test.public) > 1e-9 || math.Abs(outbound-test.outbound) > 1e-9 {
			t.Errorf("%+v: got the shares %v and %v", test, public, outbound)
		}
	}
}
