package histories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
	"treecast/internal/lab/adversary/control"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
)

func TestDirectoriesInAMinorityReplicateNothingAndHalt(t *testing.T) {
	for name, settings := range map[string]string{
		"beyond the history":  `retention = {max_age_s = 10}`,
		"with lying relays":   `adversary = {share = 0.3, behavior = "lie"}`,
		"with a lying leader": `adversary = {share = 0.2, behavior = "lie", directory_behavior = "lie"}`,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, settings+`
				parameters = {fanout = [2]}
				fault = [{kind = "partition", at_s = 5, duration_s = 90, directories = 6, share = 0.15}]
				phase = [{duration_s = 20, rate = 4, payload_size = 8}]`)
			directory := h.plan.Directories[0]
			var atCut chain.Header
			h.addStep(6, func() {
				atCut = h.members[directory].getHead()
				h.release(directory, nil, 0)
			})
			h.addStep(94, func() {
				head := h.members[directory].getHead()
				if head.ReplicatedHeight > atCut.Height || head.Height != head.ReplicatedHeight+chain.MaxUnreplicatedCount || head.Listed.End == atCut.Listed.End {
					t.Errorf("the head was %+v at the cut, and is %+v; expected it to halt with unreplicated listings", atCut, head)
				}
			})
			if report := h.simulate(); report.Gaps > 0 {
				t.Errorf("the nodes show %d gaps; expected none", report.Gaps)
			}
		})
	}
}

func TestOutageOfAllDirectoriesOnlyDelaysAcceptanceAndSuccessors(t *testing.T) {
	h := newHistory(t, `
		parameters = {fanout = [2], max_broadcast_rate = 10}
		retention = {max_age_s = 10}
		fault = [{kind = "directory_loss", at_s = 0, duration_s = 120, count = 6}, {kind = "crash", at_s = 1, duration_s = 110, share = 0.05}]
		phase = [{duration_s = 60, rate = 3, payload_size = 8, channel_share = 0.5, channel_length = 3, channel_spacing_s = 2, unlimited = true}]`)
	mode := h.trackTokenMode(10)
	var deliveredCount int
	h.addStep(110, func() { deliveredCount = int(h.members[10].config.Log.End()) })
	firstCount, isStarted := 0, map[int]bool{}
	for _, planned := range h.plan.Submissions {
		if !isStarted[planned.Channel] {
			firstCount++
		}
		isStarted[planned.Channel] = planned.Channel != scenario.None
	}
	if report := h.simulate(); report.Gaps > 0 || report.Accepted != report.Submitted || deliveredCount < firstCount-1 || deliveredCount > firstCount || *mode != chain.TokensOff {
		t.Errorf("the token mode was %d, and a desk delivered %d of %d first messages meanwhile; expected 0, all but the crashed sender's, no gap and all accepted:\n%s",
			*mode, deliveredCount, firstCount, report.FormatSummary())
	}
}

// The relays are down for most of that time, which the simulator skips.
func TestChainThatStopsForOverALifetimeExpiresAndDefersNothing(t *testing.T) {
	h := newHistory(t, `
		parameters = {fanout = [2]}
		fault = [{kind = "directory_loss", at_s = 0, duration_s = 93700, count = 6}, {kind = "restart_all", at_s = 40, duration_s = 93600}]
		phase = [{duration_s = 10, rate = 2, payload_size = 8}, {duration_s = 93640}, {duration_s = 10, rate = 2, payload_size = 8}]`)
	h.addStep(93699, func() {
		if count := int(h.members[10].config.Log.End()); count != len(h.plan.Submissions) {
			t.Errorf("a desk has delivered %d messages without checkpoints; expected %d", count, len(h.plan.Submissions))
		}
	})
	if report := h.simulate(); report.Gaps > 0 || report.Accepted != report.Submitted {
		t.Errorf("expected no gap, and all accepted:\n%s", report.FormatSummary())
	}
}

func TestNewEpochLosesAndRepeatsNothing(t *testing.T) {
	for name, faults := range map[string]string{
		"under load":             `{kind = "directory_replacement", at_s = 10, count = 3}`,
		"the old set runs ahead": `{kind = "partition", at_s = 10, duration_s = 20, directories = 6}, {kind = "directory_replacement", at_s = 13, count = 6}`,
		"the index is lost":      `{kind = "directory_loss", at_s = 10, duration_s = 2, count = 6, disk = "empty"}`,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, fmt.Sprintf(`
				parameters = {fanout = [2]}
				adversary = {share = 0.1, behavior = "forge", delay_ms = 3000}
				fault = [%s]
				phase = [{duration_s = 35, rate = 4, payload_size = 8, channel_share = 0.5, channel_length = 3, channel_spacing_s = 10, unlimited = true}]`, faults))
			report := h.simulate()
			for index, m := range h.members {
				if status := m.getStatus().Chain; status.Head.Epoch != 2 || report.Gaps > 0 {
					t.Fatalf("peer %d has a head of epoch %d, and the nodes show %d gaps; expected epoch 2 and none", index, status.Head.Epoch, report.Gaps)
				}
			}
		})
	}
}

const steadyLoad = `
	parameters = {fanout = [3]}
	phase = [{duration_s = 20, rate = 2, payload_size = 64}]`

func newCorruptHistory(t *testing.T, behavior, faults string) *history {
	return newHistory(t, fmt.Sprintf(`
		adversary = {directory_behavior = %q}
		fault = [%s]`, behavior, faults)+steadyLoad)
}

func assertAcceptanceDelay(t *testing.T, report *checker.Report, minSeconds, maxSeconds float64) {
	t.Helper()
	if seconds := *report.SubmitToAcceptMaxS; seconds < minSeconds || seconds > maxSeconds {
		t.Errorf("the longest wait for an acceptance was %.1f s; expected %g to %g s", seconds, minSeconds, maxSeconds)
	}
}

func TestCensoringLeaderIsDeposedAndDrawsNoRetry(t *testing.T) {
	h := newCorruptHistory(t, "censor", "")
	controller, err := control.New(h.plan)
	if err != nil {
		t.Fatal(err)
	}
	h.wrap = controller.WrapCore
	assertAcceptanceDelay(t, h.simulate(), 8, 20)
	for id := range h.members[10].received {
		if count := controller.CountBursts(id); count != 1 || h.members[10].getHead().Epoch != 1 {
			t.Fatalf("a message took %d bursts and %d epochs; expected 1 of each", count, h.members[10].getHead().Epoch)
		}
	}
}

func TestForkingLeaderOnlyStopsAcceptanceUntilTheNextEpoch(t *testing.T) {
	h := newCorruptHistory(t, "fork", "")
	if report := h.simulate(); h.members[10].getHead().Epoch != 2 || *report.SubmitTo99MaxS > 10 {
		t.Errorf("the epoch is %d; expected 2, and prompt deliveries:\n%s", h.members[10].getHead().Epoch, report.FormatSummary())
	}
}

func TestLeaderWhoseClockJumpsByAYearDoesNotMoveTheChainsTime(t *testing.T) {
	h := newCorruptHistory(t, "clock", "")
	h.simulate()
	status := h.members[10].getStatus()
	leaderError, chainError := h.members[5].getStatus().Time.Network.Sub(status.Time.Network), status.Chain.Head.Time.Sub(status.Time.Network)
	if leaderError < 360*24*time.Hour || chainError.Abs() > 5*time.Second {
		t.Errorf("the leader's time is off by %v, and the chain's by %v; expected a year, and at most 5 s", leaderError, chainError)
	}
}

func TestTimingOfTheDecidingSignatureOnlyDelaysAcceptance(t *testing.T) {
	const fault = `{kind = "directory_loss", at_s = 0, duration_s = 40, count = 2}`
	delayed, honest := newCorruptHistory(t, "delay", fault).simulate(), parseHistory(t, "\nfault = ["+fault+"]"+steadyLoad).simulate()
	assertAcceptanceDelay(t, delayed, *honest.SubmitToAcceptMaxS+1, 20)
}

func TestNewEpochVoidsAListingWhoseMessageOnlyTheLostDirectoriesHad(t *testing.T) {
	h := newHistory(t, `
		parameters = {fanout = [2]}
		fault = [{kind = "directory_loss", at_s = 10, duration_s = 2, count = 6, disk = "empty"}]
		phase = [{duration_s = 15, rate = 2, payload_size = 8}]`)
	h.wrap = func(core node.Core, config node.Config) node.Core {
		if h.plan.Peers[config.Self].IsDirectory {
			return core
		}
		return scriptedBodyDropper{core}
	}
	h.addStep(7, func() { h.release(0, nil, 0) })
	h.addStep(10, func() {
		if count := h.members[10].getStatus().Chain.MissingCount; count == 0 {
			t.Error("a relay lacks no listed message")
		}
	})
	h.simulate()
}

// scriptedBodyDropper does not receive the messages of history.release.
type scriptedBodyDropper struct{ node.Core }

func (core scriptedBodyDropper) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	frame = new(*frame)
	frame.Bodies = slices.Clone(frame.Bodies)
	for index, body := range frame.Bodies {
		if body != nil && scenario.IsColluderPayload(body.Tag(), body.Payload()) {
			frame.Bodies[index] = nil
		}
	}
	core.Core.HandleFrame(now, link, frame)
}
