package node_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// linkFault delays or drops the packets that a node receives, from start on.
type linkFault struct {
	start, delay time.Duration
	// One packet in lossPeriod is lost, or none if that is 0.
	lossPeriod int
}

type heldPacket struct {
	dueAt  clock.Local
	from   roster.Index
	packet wire.Packet
}

// faultyLink records the warnings about a relay's link.
type faultyLink struct {
	node.Core
	linkFault
	startedAt   clock.Local
	packetCount int
	held        []heldPacket
	codes       map[string]bool
}

func (link *faultyLink) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	switch link.packetCount++; {
	case now.Sub(link.startedAt) < link.start:
		link.Core.HandlePacket(now, from, packet)
	case link.lossPeriod == 0 || link.packetCount%link.lossPeriod != 0:
		link.held = append(link.held, heldPacket{now.Add(link.delay), from, packet})
	}
}

func (link *faultyLink) NextTick() clock.Local {
	if len(link.held) > 0 {
		return min(link.Core.NextTick(), link.held[0].dueAt)
	}
	return link.Core.NextTick()
}

func (link *faultyLink) Tick(now clock.Local) {
	link.startedAt = min(link.startedAt, now)
	for ; len(link.held) > 0 && link.held[0].dueAt <= now; link.held = link.held[1:] {
		link.Core.HandlePacket(now, link.held[0].from, link.held[0].packet)
	}
	if now < link.Core.NextTick() {
		return
	}
	link.Core.Tick(now)
	for _, warning := range link.GetStatus(now).Warnings {
		if strings.HasPrefix(warning.Code, "relay_") || warning.Code == "nat_table_full" {
			link.codes[warning.Code] = true
		}
	}
}

func TestRelayIsToldWhatIsWrongWithItsLink(t *testing.T) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, `
		peers = 30
		cipher_suite = "fast"
		network = {round_trip_ms = [30, 100]}
		phase = [{duration_s = 90}]
		parameters = {slot_ms = 140, guard_ms = 85, branch_slot_ms = 60, first_slot_ms = 400, trees_per_round = 2}`)
	faultsByCode := map[string]linkFault{
		"relay_too_distant":    {delay: 260 * time.Millisecond},
		"relay_link_congested": {start: 30 * time.Second, delay: 260 * time.Millisecond},
		"relay_packet_loss":    {lossPeriod: 4},
	}
	expectedCodes, links := map[roster.Index][]string{}, make([]*faultyLink, plan.PeerCount)
	for peer, codes := roster.Index(0), slices.Sorted(maps.Keys(faultsByCode)); len(codes) > 0; peer++ {
		if !plan.Peers[peer].IsDirectory {
			expectedCodes[peer], codes = codes[:1], codes[1:]
		}
	}
	if _, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		link := &faultyLink{Core: core, startedAt: clock.Never, codes: map[string]bool{}}
		if links[config.Self] = link; expectedCodes[config.Self] != nil {
			link.linkFault = faultsByCode[expectedCodes[config.Self][0]]
		}
		return link
	}}); err != nil {
		t.Fatal(err)
	}
	for peer, link := range links {
		if codes, expected := slices.Sorted(maps.Keys(link.codes)), expectedCodes[roster.Index(peer)]; !slices.Equal(codes, expected) {
			t.Errorf("peer %d has had the warnings %v; expected %v", peer, codes, expected)
		}
	}
}
