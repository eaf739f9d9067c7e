package histories

import (
	"testing"
)

// The hosts carry about 80 tips a second. Public channels need no trees, so only the hosts' share can refuse them.
const busyHosts = `
	processor.slowdown = 30
	parameters = {max_broadcast_rate = 300, fanout = [3, 1, 1, 1], merge_layer = 4, min_copy_count = 1, max_copy_count = 2}
	phase = [
		{duration_s = 25, rate = 180, channel_share = 1, channel_length = 1, public = true},
		{duration_s = 20, rate = 180, channel_share = 1, channel_length = 1, public = true},
		{duration_s = 30, rate = 10, channel_share = 1, channel_length = 1, public = true},
		{duration_s = 5, rate = 10, channel_share = 1, channel_length = 1, public = true},
	]
	`

func TestBusyHostsRefuseTheirShareOfTheTipsAndRecover(t *testing.T) {
	h := newHistory(t, busyHosts)
	var statusShares []float64
	h.steps = append(h.steps, func(second int) {
		for index := 0; second >= 25 && second < 45 && index < len(h.members); index++ {
			statusShares = append(statusShares, h.members[index].getStatus().AdmissionProbability)
		}
	})
	phases, meanShare := h.simulate().ByPhase, 0.0
	for _, share := range statusShares {
		meanShare += share / float64(len(statusShares))
	}
	// The standard error of 3,600 submissions is under 0.01.
	admittedShare := float64(phases[1].Accepted) / float64(phases[1].Submitted)
	if admittedShare < 0.15 || admittedShare > 0.7 || admittedShare < meanShare-0.06 || admittedShare > meanShare+0.06 {
		t.Errorf("%.2f of the tips were admitted, and the status showed %.2f; expected equal shares from 0.15 to 0.7", admittedShare, meanShare)
	}
	if seconds := *phases[1].SubmitTo99P99S; seconds > 10 || phases[3].Busy > 0 {
		t.Errorf("the overload's p99 is %.1f s, and %d tips were refused 30 s after it; expected at most 10 s and none", seconds, phases[3].Busy)
	}
}
