package node_test

import (
	"fmt"
	"slices"
	"testing"

	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// The shape of the captured network.
const (
	peerCount     = 10
	treesPerRound = 2
	rootCopyCount = 2
	layerCount    = 3
)

// scenarioFormat has no jitter or loss, so equal seeds give equal clock estimates.
const scenarioFormat = `
	peers = %d
	cipher_suite = "real"
	warm_up_s = 3
	drain_limit_s = 8
	[parameters]
	fanout = [%d, 1, 2]
	trees_per_round = %d
	batch_size = 16
	min_pool_size = 3
	round_ms = 1000
	slot_ms = 400
	branch_slot_ms = 200
	guard_ms = 100
	max_burst_size = 2
	max_channel_length = 2
	retry_delay_ms = 1500
	[network]
	round_trip_ms = [10, 60]
	[[phase]]
	duration_s = 3
	%s`

const (
	idleWorkload    = ""
	sendingWorkload = "rate = 4\npayload_size = [8, 4096]\nchannel_share = 0.3\nchannel_length = 2"
)

// capture is all that one peer received and sent, over all of its processes.
type capture struct {
	// codec has the peer's private key, which gives the checks the ground truth.
	codec       *onion.Codec
	cellsIn     []*wire.Cell
	cellsOut    []sentCell
	probesOut   []sentProbe
	isDirectory bool
	// orderedRounds are those for which the directory ordered a path probe.
	orderedRounds   []uint64
	frames          []capturedFrame
	ownMessages     messageSet
	interferedCount int
	// eligibleCells were passed to the peer intact and in time, replays excluded.
	eligibleCells []*wire.Cell
}

type sentCell struct {
	*wire.Cell
	sentAt clock.Local
}

type sentProbe struct {
	wire.Probe
	to     roster.Index
	sentAt clock.Local
}

// duty identifies the cells that one layer receives in one round.
type duty struct {
	round uint64
	layer uint8
}

func getDuty(cell *wire.Cell) duty { return duty{cell.Round, cell.Layer} }

type capturedFrame struct {
	wire.AddressedFrame
	isSent bool
}

// tap records the traffic of a core.
type tap struct {
	node.Core
	*capture
	now clock.Local
}

func (t *tap) Tick(now clock.Local) {
	t.now = now
	t.Core.Tick(now)
}

func (t *tap) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	if t.now = now; packet.Cell != nil {
		t.cellsIn = append(t.cellsIn, packet.Cell)
	} else if packet.PathOrder != nil {
		t.orderedRounds = append(t.orderedRounds, packet.PathOrder.Round)
	}
	t.Core.HandlePacket(now, from, packet)
}

func (t *tap) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	t.now, t.frames = now, append(t.frames, capturedFrame{wire.AddressedFrame{Link: link, Frame: frame}, false})
	t.Core.HandleFrame(now, link, frame)
}

func (t *tap) TakeActions() node.Actions {
	actions := t.Core.TakeActions()
	for _, sent := range actions.Packets {
		if sent.Packet.Cell != nil {
			t.cellsOut = append(t.cellsOut, sentCell{sent.Packet.Cell, t.now})
		} else if sent.Packet.Probe != nil {
			t.probesOut = append(t.probesOut, sentProbe{*sent.Packet.Probe, sent.To, t.now})
		}
	}
	for _, sent := range actions.Frames {
		t.frames = append(t.frames, capturedFrame{sent, true})
	}
	t.ownMessages.addPending(actions.OutboxWrite)
	return actions
}

// experiment is one simulated run. Events pass through the interference, the tap
// and the defect, in this order, before they reach the real core.
type experiment struct {
	workload     string
	interference interference
	defect       defect
}

// run returns the capture of each peer.
func (e experiment) run(t *testing.T) []*capture {
	t.Helper()
	plan := scenariotest.ParsePlan(t, fmt.Sprintf(scenarioFormat, peerCount, rootCopyCount, treesPerRound, e.workload))
	captures := make([]*capture, peerCount)
	result, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		if captures[config.Self] == nil {
			captures[config.Self] = &capture{codec: onion.NewCodec(config.Roster, config.HeaderCipher), ownMessages: messageSet{}}
		}
		captured := captures[config.Self]
		captured.isDirectory = plan.Peers[config.Self].IsDirectory
		if e.defect != nil {
			core = e.defect(core, captured)
		}
		return newInterferer(&tap{Core: core, capture: captured}, config, e.interference)
	}})
	if err != nil {
		t.Fatal(err)
	}
	if report := result.Report; e.defect == nil && (len(report.Violations) > 0 || e.workload == sendingWorkload && report.Accepted < 5) {
		t.Fatalf("expected no violation, and the workload accepted:\n%s", report.FormatSummary())
	}
	return captures
}

// peelChildren returns the cells that the peer should forward for cell.
func (c *capture) peelChildren(cell *wire.Cell) []wire.AddressedPacket {
	peeled, _ := c.codec.Peel(cell) // an invalid cell has no children
	return peeled.Children
}

// getEmitted returns the cells of the peer's own trees, in order.
func (c *capture) getEmitted() []sentCell {
	return slices.DeleteFunc(slices.Clone(c.cellsOut), func(sent sentCell) bool { return sent.Layer > 1 })
}

// getForwarded returns the cells that the peer sent as a relay, in order.
func (c *capture) getForwarded() []sentCell {
	return slices.DeleteFunc(slices.Clone(c.cellsOut), func(sent sentCell) bool { return sent.Layer == 1 })
}

// getNeighborSalts returns the salt with which the peer announces on each link.
func (c *capture) getNeighborSalts() map[wire.LinkID]message.Salt {
	salts := map[wire.LinkID]message.Salt{}
	for _, captured := range c.frames {
		if !captured.isSent && captured.Frame.Hello != nil {
			salts[captured.Link] = captured.Frame.Hello.Salt
		}
	}
	return salts
}

type messageSet map[message.ID]*message.Message

// addPending adds the messages of snapshot, which may be nil.
func (set messageSet) addPending(snapshot *outbox.Snapshot) {
	if snapshot == nil {
		return
	}
	for _, record := range snapshot.Records {
		if record.Message != nil {
			set[record.Receipt.ID] = record.Message
		}
	}
}
