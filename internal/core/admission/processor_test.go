package admission_test

import (
	"fmt"
	"slices"
	"testing"

	"treecast/internal/core/hostload"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

// hostCurves give the busy share at a multiple of the rate that the hosts carry at hostload.MaxBusyShare.
var hostCurves = map[string]func(load float64) float64{
	"own hosts":                   func(load float64) float64 { return hostload.MaxBusyShare * load },
	"hosts that cover keeps busy": func(load float64) float64 { return 0.4 + 0.2*load },
	// Real processes at 30 per core had about these values.
	"shared hosts": func(load float64) float64 { return 1 - 1/(1.15+1.35*load*load) },
}

// newHostNetwork returns a network whose hosts carry carriedRate.
func newHostNetwork(t *testing.T, lagSeconds int, getBusyShare func(float64) float64, carriedRate float64) *network {
	n := newNetwork(t, 1000, lagSeconds)
	members := rostertest.NewNetwork(t, 40, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.Fanout, parameters.MergeLayer, parameters.MinCopyCount, parameters.MaxCopyCount = shape.Fanout{8, 1, 1, 1}, 4, 2, 6
		parameters.TreesPerRound, parameters.RoundMs, parameters.MaxBroadcastRate = 250, 1000, maxRate
	}).Roster
	for _, meter := range n.meters {
		meter.SetRoster(members, treeDuration)
	}
	n.getBusyShare = func(rate float64) float64 { return getBusyShare(rate / carriedRate) }
	return n
}

func TestBusyHostsAdmitWhatTheyCarryWithoutOscillation(t *testing.T) {
	const carriedRate = 100
	for name, curve := range hostCurves {
		for _, lagSeconds := range []int{2, 4, 8} {
			for _, demand := range []float64{150, 400} {
				t.Run(fmt.Sprint(name, lagSeconds, demand), func(t *testing.T) {
					n := newHostNetwork(t, lagSeconds, curve, carriedRate)
					if onset := n.offer(demand, 30+15*lagSeconds); slices.Min(onset[:lagSeconds+8]) > 0.9*demand {
						t.Errorf("the admitted tips by second are %.0f; expected refusals within 8 s of the first release", onset)
					}
					assertWithin(t, n.offer(demand, 120), 0.6*carriedRate, 1.25*carriedRate)
					assertWithin(t, n.offer(carriedRate/2, 60)[22+2*lagSeconds:], 0.499*carriedRate, carriedRate)
					if n.meters[0].IsSaturated(false) || n.meters[0].GetProbability() < 1 {
						t.Error("busy hosts have lowered the capacity, or count as a flood")
					}
				})
			}
		}
	}
}

func TestSaturatedHostsRefuseOnlyARateThatCanBeTheCause(t *testing.T) {
	n := newHostNetwork(t, 3, func(float64) float64 { return 1 }, 1)
	assertWithin(t, n.offer(15, 60), 14.99, 15.01)
	n.offer(200, 120)
	assertWithin(t, n.offer(10, 60)[30:], 9.99, 10.01)
	// Trees that fail hide the rate.
	n.treeSuccess = 0.05
	assertWithin(t, n.offer(200, 60)[20:], 0, 1.25*maxRate/16)
}

func TestUnlistedTipsCauseRefusalsOnlyOnBusyHosts(t *testing.T) {
	for busyShare, isRefusing := range map[float64]bool{0.28: false, 0.55: true} {
		n := newHostNetwork(t, 3, func(float64) float64 { return busyShare }, 1)
		assertWithin(t, n.offer(200, 30), 199.9, 200.1)
		n.pooledCount = 10_000
		if admitted := n.offer(200, 60); isRefusing {
			assertWithin(t, admitted[40:], 0, 100)
		} else {
			assertWithin(t, admitted, 199.9, 200.1)
		}
	}
}

func TestFailingTreesCauseRefusalsOnlyOnBusyHosts(t *testing.T) {
	for _, test := range []struct{ busyShare, treeSuccess, least, most float64 }{{0.15, 0.3, 199.9, 200.1}, {0.3, 0.99, 199.9, 200.1}, {0.3, 0.75, 0, 115}} {
		n := newHostNetwork(t, 3, func(float64) float64 { return test.busyShare }, 1)
		n.offer(200, 20)
		n.treeSuccess = test.treeSuccess
		assertWithin(t, n.offer(200, 30)[2:], test.least, test.most)
	}
}

func TestSaturatedHostsRefuseNothingUnderAPlainTree(t *testing.T) {
	n := newNetwork(t, 1000, 3)
	n.getBusyShare = func(float64) float64 { return 1 }
	assertWithin(t, n.offer(200, 30), 199.9, 200.1)
}

func TestLyingRelaysNeitherCauseNorPreventRefusals(t *testing.T) {
	const carriedRate = 100
	for _, lie := range []wire.LoadReport{{}, {BusyShare: 255}} {
		n := newHostNetwork(t, 3, hostCurves["shared hosts"], carriedRate)
		n.lie = &lie
		assertWithin(t, n.offer(0.6*carriedRate, 300), 0.599*carriedRate, carriedRate)
		n.offer(3*carriedRate, 60)
		assertWithin(t, n.offer(3*carriedRate, 120), 0.6*carriedRate, 1.25*carriedRate)
	}
}
