package histories

import (
	"fmt"
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// guestCore runs in a virtual machine whose wall clock stops together with its monotonic clock.
type guestCore struct{ node.Core }

func (guestCore) HandleWallClockStep(clock.Local, time.Duration) {}

// Such a node signs the hour of its freeze until its probes are answered. That hour would name it.
func TestTipSubmittedRightAfterAFreezeOfBothClocksSpreadsOnlyRenewed(t *testing.T) {
	t.Parallel()
	t.Run("WithinTheLifetime", func(t *testing.T) { checkSubmissionAfterFreeze(t, 3*time.Hour, 0.05, "[2]") })
	t.Run("BeyondTheRenewalSpan", func(t *testing.T) { checkSubmissionAfterFreeze(t, 60*time.Hour, 0.05, "[2]") })
	// Frozen relays share their old time, so only a path of them alone would carry the old hour.
	t.Run("WithAFifthOfTheRelays", func(t *testing.T) { checkSubmissionAfterFreeze(t, 60*time.Hour, 0.2, "[3, 1, 1, 1, 1, 2]") })
}

// checkSubmissionAfterFreeze stops the other peers for most of duration, which only shortens the simulation.
func checkSubmissionAfterFreeze(t *testing.T, duration time.Duration, frozenShare float64, fanout string) {
	resumeSecond := int(duration / time.Second)
	h := newHistory(t, fmt.Sprintf(`
		large_network_rules = true
		drain_limit_s = 3700
		parameters = {fanout = %s}
		phase = [{duration_s = %d}, {duration_s = 1, burst_share = 1, burst_window_s = 0.2}]
		fault = [
			{kind = "suspend", at_s = 1, duration_s = %d, share = %v},
			{kind = "restart_all", at_s = 2, duration_s = %d},
		]`, fanout, resumeSecond, resumeSecond-1, frozenShare, resumeSecond-30))
	h.wrap = func(core node.Core, _ node.Config) node.Core { return guestCore{core} }
	var resumeHour message.Hour
	h.addStep(resumeSecond, func() { resumeHour = message.GetHour(h.members[0].getStatus().Time.Network) })
	report := h.simulate()
	if report.Accepted != h.plan.PeerCount {
		t.Errorf("%d tips are accepted; expected one of each of the %d peers", report.Accepted, h.plan.PeerCount)
	}
	renewedCount := 0
	for index, receiver := range h.members {
		for _, body := range receiver.received {
			if body.Hour() < resumeHour {
				t.Errorf("peer %d has received a tip of hour %d in hour %d", index, body.Hour(), resumeHour)
			}
			if body.Form() == message.FormRenewed {
				renewedCount++
			}
		}
	}
	if renewedCount == 0 {
		t.Error("no peer has received a renewed tip; expected that of the frozen peer")
	}
}
