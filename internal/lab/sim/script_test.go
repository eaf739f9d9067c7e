package sim

import (
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/scenario"
	"treecast/internal/testutil/scenariotest"
)

func runPlan(t *testing.T, plan *scenario.Plan, options Options) *Result {
	t.Helper()
	result, err := Run(t.Context(), plan, options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// newNetworkPlan returns 8 idle peers that are 50 ms apart, with further keys for [network].
func newNetworkPlan(t *testing.T, networkKeys string) *scenario.Plan {
	return scenariotest.ParsePlan(t, `
		peers = 8
		cipher_suite = "fast"
		warm_up_s = 0
		[[phase]]
		duration_s = 20
		[network]
		round_trip_ms = 100
		`+networkKeys)
}

// observation is one event that a scriptedCore received.
type observation struct {
	at     time.Duration
	kind   string
	remote roster.Index
	frame  *wire.Frame
}

// step is an action of one peer at one time.
type step struct {
	peer roster.Index
	at   time.Duration
	run  func(core *scriptedCore)
}

// scriptedCore replaces the protocol: it runs steps and records what arrives.
type scriptedCore struct {
	node.Core
	steps        []step
	actions      node.Actions
	linkByRemote map[roster.Index]wire.LinkID
	remoteByLink map[wire.LinkID]roster.Index
	observed     []observation
}

// runScript runs steps, which are in time order for each peer, and returns the peers' cores.
func runScript(t *testing.T, plan *scenario.Plan, steps ...step) ([]*scriptedCore, *Result) {
	t.Helper()
	cores := make([]*scriptedCore, plan.PeerCount)
	for index := range cores {
		cores[index] = &scriptedCore{linkByRemote: map[roster.Index]wire.LinkID{}, remoteByLink: map[wire.LinkID]roster.Index{}}
	}
	for _, planned := range steps {
		cores[planned.peer].steps = append(cores[planned.peer].steps, planned)
	}
	return cores, runPlan(t, plan, Options{WrapCore: func(core node.Core, config node.Config) node.Core {
		cores[config.Self].Core = core
		return cores[config.Self]
	}})
}

func dialAt(at time.Duration, from, to roster.Index) step {
	return step{from, at, func(core *scriptedCore) { core.actions.Dials = append(core.actions.Dials, to) }}
}

func sendFrameAt(at time.Duration, from, to roster.Index, frame *wire.Frame) step {
	return step{from, at, func(core *scriptedCore) {
		core.actions.Frames = append(core.actions.Frames, wire.AddressedFrame{Link: core.linkByRemote[to], Frame: frame})
	}}
}

func sendPacketsAt(at time.Duration, from, to roster.Index, packet wire.Packet, count int) step {
	return step{from, at, func(core *scriptedCore) {
		for range count {
			core.actions.Packets = append(core.actions.Packets, wire.AddressedPacket{To: to, Packet: packet})
		}
	}}
}

// getTimes returns the times of the observations of one kind.
func (core *scriptedCore) getTimes(kind string) []time.Duration {
	var times []time.Duration
	for _, observed := range core.observed {
		if observed.kind == kind {
			times = append(times, observed.at)
		}
	}
	return times
}

func (core *scriptedCore) observe(now clock.Local, kind string, remote roster.Index, frame *wire.Frame) {
	core.observed = append(core.observed, observation{now.Sub(clock.Local(epoch)), kind, remote, frame})
}

func (core *scriptedCore) NextTick() clock.Local {
	if len(core.steps) == 0 {
		return clock.Never
	}
	return clock.Local(epoch).Add(core.steps[0].at)
}

func (core *scriptedCore) Tick(now clock.Local) {
	for ; core.NextTick() <= now; core.steps = core.steps[1:] {
		core.steps[0].run(core)
	}
}

func (core *scriptedCore) TakeActions() node.Actions {
	actions := core.actions
	core.actions = node.Actions{}
	return actions
}

func (core *scriptedCore) HandlePacket(now clock.Local, from roster.Index, _ wire.Packet) {
	core.observe(now, "packet", from, nil)
}

func (core *scriptedCore) HandleLinkUp(now clock.Local, link wire.LinkID, remote roster.Index, _ bool) {
	core.linkByRemote[remote], core.remoteByLink[link] = link, remote
	core.observe(now, "link up", remote, nil)
}

func (core *scriptedCore) HandleDialFailure(now clock.Local, remote roster.Index) {
	core.observe(now, "dial failure", remote, nil)
}

func (core *scriptedCore) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	core.observe(now, "frame", core.remoteByLink[link], frame)
}

func (core *scriptedCore) HandleLinkDown(now clock.Local, link wire.LinkID) {
	core.observe(now, "link down", core.remoteByLink[link], nil)
}
