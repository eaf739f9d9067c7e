package histories

import (
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/adversary"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// network has the directories 0 to 5 unless it has colluders. A test adds the table parameters.
const network = `
	peers = 20
	cipher_suite = "fast"
	require_recovery = true
	network.round_trip_ms = [30, 160]
	`

// member is the latest process of one peer.
type member struct {
	node.Core
	config node.Config
	inner  *node.Node
	now    clock.Local
	// unreleased are released at the next tick, and received has the bodies that neighbors have sent.
	unreleased []*message.Message
	received   map[message.ID]*message.Message
}

func (m *member) Tick(now clock.Local) {
	for _, released := range m.unreleased {
		m.inner.Release(now, released)
	}
	m.now, m.unreleased = now, nil
	m.Core.Tick(now)
}

func (m *member) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	for _, body := range frame.Bodies {
		if body != nil {
			m.received[body.ID()] = body
		}
	}
	m.Core.HandleFrame(now, link, frame)
}

func (m *member) getStatus() node.Status { return m.GetStatus(m.now) }

func (m *member) getHead() chain.Header { return m.getStatus().Chain.Head }

func (m *member) hasDelivered(body *message.Message) bool {
	_, isLogged, _ := m.config.Log.Find(body.Fingerprint().Key(m.config.Log.Salt()))
	return isLogged
}

// history is one simulation.
type history struct {
	*testing.T
	plan    *scenario.Plan
	members []*member
	// wrap, if not nil, changes the core of each honest peer.
	wrap func(core node.Core, config node.Config) node.Core
	// wrapperFaults has the intervals in which wrap cuts or slows the network.
	wrapperFaults [][2]time.Duration
	// steps are called at each whole simulated second.
	steps []func(second int)
}

func newHistory(t *testing.T, document string) *history {
	t.Parallel()
	return parseHistory(t, document)
}

func parseHistory(t *testing.T, document string) *history {
	plan := scenariotest.ParsePlan(t, network+document)
	return &history{T: t, plan: plan, members: make([]*member, plan.PeerCount)}
}

func (h *history) addStep(second int, run func()) {
	hasRun := false
	h.steps = append(h.steps, func(now int) {
		if now >= second && !hasRun {
			hasRun = true
			run()
		}
	})
	h.Cleanup(func() {
		if !hasRun {
			h.Errorf("the simulation ended before the step at %d s", second)
		}
	})
}

// getFaultyPeer returns the first peer of the first fault.
func (h *history) getFaultyPeer() roster.Index { return h.plan.Events[0].Peers[0] }

// release signs a message that the checker takes for a colluder's, and has a member release it. A nil predecessor starts a channel.
func (h *history) release(index roster.Index, predecessor *message.Message, age time.Duration) *message.Message {
	origin := h.members[index]
	var reference message.Reference
	var tag message.Tag
	if predecessor != nil {
		reference, tag = predecessor.Reference(), predecessor.Tag()
	}
	hour := message.GetHour(origin.getStatus().Time.Network.Add(-age))
	signed, err := message.Sign(origin.config.Roster.NetworkID(), message.ChannelKey{1}, reference, hour, scenario.BuildColluderPayload(tag, uint64(index)))
	if err != nil {
		h.Fatal(err)
	}
	origin.unreleased = append(origin.unreleased, signed)
	return signed
}

// simulate requires every promise and invariant, and the acceptance of each stored broadcast.
func (h *history) simulate() *checker.Report {
	coalition, err := adversary.New(adversary.NewSimulatedConfig(h.plan))
	if err != nil {
		h.Fatal(err)
	}
	nextSecond := 0
	result, err := sim.Run(h.Context(), h.plan, sim.Options{
		WorkerCount: 1, ScriptedFaults: h.wrapperFaults,
		WrapCore: func(core node.Core, config node.Config) node.Core {
			started := &member{Core: coalition.WrapCore(core, config), config: config, inner: core.(*node.Node), received: map[message.ID]*message.Message{}}
			if h.members[config.Self] = started; h.wrap != nil && !h.plan.Peers[config.Self].IsAdversary {
				started.Core = h.wrap(core, config)
			}
			return started
		},
		AtBarrier: func(now time.Duration) {
			if second := int(now / time.Second); now >= 0 && second >= nextSecond {
				nextSecond = second + 1
				for _, step := range h.steps {
					step(second)
				}
			}
		},
	})
	if err != nil {
		h.Fatal(err)
	}
	if report := result.Report; len(report.Violations) > 0 || report.Accepted == 0 || report.Failed > 0 {
		h.Errorf("expected accepted broadcasts, no failed one and no violation:\n%s", report.FormatSummary())
	}
	return result.Report
}

// trackTokenMode returns a pointer to the strictest mode that a member's head has had.
func (h *history) trackTokenMode(index roster.Index) *chain.TokenMode {
	mode := new(chain.TokenMode)
	h.steps = append(h.steps, func(int) { *mode = max(*mode, h.members[index].getHead().TokenMode) })
	return mode
}
