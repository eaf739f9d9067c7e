package histories

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/scenario"
)

func TestReplayInsideAGapIsNotDelivered(t *testing.T) {
	h := newHistory(t, `
		parameters = {fanout = [2]}
		retention = {max_age_s = 10}
		adversary = {share = 0.2, behavior = "forge", delay_ms = 4000}
		fault = [{kind = "crash", at_s = 0, duration_s = 40, share = 0.05}]
		phase = [{duration_s = 60, rate = 2, payload_size = 8, channel_share = 1, channel_length = 2, channel_spacing_s = 45, unlimited = true}]`)
	report := h.simulate()
	desk, ignoredCount := h.members[h.getFaultyPeer()], 0
	for _, body := range desk.received {
		if !scenario.IsColluderPayload(body.Tag(), body.Payload()) && !desk.hasDelivered(body) {
			ignoredCount++
		}
	}
	if report.Gaps < 2 || ignoredCount == 0 {
		t.Errorf("the desk shows %d gaps and has ignored %d replays; expected a time gap, a channel gap and some replays", report.Gaps, ignoredCount)
	}
}

func TestChannelContinuesAfterAllNodesHaveRemovedItsPredecessor(t *testing.T) {
	h := newHistory(t, `
		parameters = {fanout = [2]}
		retention = {max_age_s = 5}
		phase = [{duration_s = 85, rate = 0.5, payload_size = 8}]`)
	var first, successor *message.Message
	h.addStep(0, func() { first = h.release(10, nil, 0) })
	h.addStep(80, func() {
		if slices.ContainsFunc(h.members, func(m *member) bool { return m.config.Log.Start() == 0 }) {
			t.Error("a node still has the first message")
		}
		successor = h.release(10, first, 0)
	})
	h.addStep(84, func() {
		if slices.ContainsFunc(h.members, func(m *member) bool { return !m.hasDelivered(successor) }) {
			t.Error("a node lacks the successor 4 s after its release")
		}
	})
	h.simulate()
}

func TestRenewedBroadcastsAreAccepted(t *testing.T) {
	h := newHistory(t, `
		parameters = {fanout = [2]}
		fault = [{kind = "restart_all", at_s = 3, duration_s = 93600}]
		phase = [{duration_s = 3, rate = 10, payload_size = 8}]`)
	report, renewedCount := h.simulate(), 0
	for _, body := range h.members[10].received {
		if body.Form() == message.FormRenewed {
			renewedCount++
		}
	}
	if renewedCount == 0 || report.Accepted != report.Submitted {
		t.Errorf("%d broadcasts were renewed; expected some, and all accepted:\n%s", renewedCount, report.FormatSummary())
	}
}

func TestSuccessorsOfAnExpiredMessageCountAsLoad(t *testing.T) {
	h := newHistory(t, `
		parameters = {fanout = [2], max_broadcast_rate = 10}
		phase = [{duration_s = 15, rate = 0.5, payload_size = 8}]`)
	var last *message.Message
	h.addStep(0, func() { last = h.release(10, nil, 25*time.Hour) })
	for second := 1; second <= 10; second++ {
		h.addStep(second, func() {
			for range 20 {
				last = h.release(10, last, 0)
			}
		})
	}
	mode := h.trackTokenMode(11)
	if h.simulate(); *mode == chain.TokensOff || h.members[11].getHead().Listed.End <= 200 {
		t.Errorf("the token mode was %d, and the head is %+v; expected tokens, and all 201 messages listed", *mode, h.members[11].getHead())
	}
}

func TestAllNodesDeliverTheSameBranchOfASequenceThatIsSignedTwice(t *testing.T) {
	h := newHistory(t, `
		parameters = {fanout = [2]}
		phase = [{duration_s = 20, rate = 0.5, payload_size = 8}]`)
	var first, left, right *message.Message
	h.addStep(0, func() { first = h.release(10, nil, 0) })
	h.addStep(3, func() { left, right = h.release(10, first, 0), h.release(11, first, 0) })
	h.simulate()
	isLeftListed := h.members[0].hasDelivered(left)
	for index, m := range h.members {
		if m.hasDelivered(left) != isLeftListed || m.hasDelivered(right) == isLeftListed {
			t.Errorf("peer %d has delivered the branches: %t and %t; expected %t and %t", index, m.hasDelivered(left), m.hasDelivered(right), isLeftListed, !isLeftListed)
		}
	}
}

// slowDownlink passes frames to a core at 1 Mbit/s, unless isUnlimited.
type slowDownlink struct {
	node.Core
	queue       []queuedFrame
	idleAt      clock.Local
	isUnlimited bool
}

type queuedFrame struct {
	wire.AddressedFrame
	dueAt clock.Local
}

func (core *slowDownlink) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	if core.idleAt = max(core.idleAt, now); !core.isUnlimited {
		core.idleAt = core.idleAt.Add(time.Duration(8*frame.Size()) * time.Microsecond)
	}
	core.queue = append(core.queue, queuedFrame{wire.AddressedFrame{Link: link, Frame: frame}, core.idleAt})
}

func (core *slowDownlink) NextTick() clock.Local {
	if len(core.queue) > 0 {
		return min(core.queue[0].dueAt, core.Core.NextTick())
	}
	return core.Core.NextTick()
}

func (core *slowDownlink) Tick(now clock.Local) {
	for ; len(core.queue) > 0 && core.queue[0].dueAt <= now; core.queue = core.queue[1:] {
		core.Core.HandleFrame(now, core.queue[0].Link, core.queue[0].Frame)
	}
	core.Core.Tick(now)
}

func TestSlowDeskDeliversASuccessorBeforeItsHistory(t *testing.T) {
	h := newHistory(t, `
		parameters = {fanout = [2]}
		fault = [{kind = "crash", at_s = 0, duration_s = 80, share = 0.05}]
		phase = [{duration_s = 75, rate = 10}, {duration_s = 30, rate = 0.5}]`)
	const desk = 19
	h.plan.Events[0].Peers, h.plan.Events[1].Peers = []roster.Index{desk}, []roster.Index{desk}
	h.wrap = func(core node.Core, config node.Config) node.Core {
		if config.Self == desk {
			return &slowDownlink{Core: core}
		}
		return core
	}
	var first, successor *message.Message
	h.addStep(55, func() { first = h.release(10, nil, 0) })
	h.addStep(84, func() { successor = h.release(10, first, 0) })
	h.addStep(94, func() {
		if missingCount := h.members[desk].getStatus().Chain.MissingCount; !h.members[desk].hasDelivered(successor) || missingCount < 200 {
			t.Errorf("the desk has the successor: %t, and lacks %d messages; expected true, and at least 200", h.members[desk].hasDelivered(successor), missingCount)
		}
	})
	h.simulate()
}
