package admission_test

import (
	"fmt"
	"slices"
	"testing"

	"treecast/internal/core/hostload"
	"treecast/internal/format/wire"
)

// hostCurves give the busy share at a multiple of the rate that the hosts carry at hostload.MaxBusyShare.
var hostCurves = map[string]func(load float64) float64{
	"own hosts": func(load float64) float64 { return hostload.MaxBusyShare * load },
	// Real processes at 30 per core had about these values.
	"shared hosts": func(load float64) float64 { return 1 - 1/(1.15+1.35*load*load) },
}

// newHostNetwork returns a network whose hosts carry carriedRate.
func newHostNetwork(t *testing.T, lagSeconds int, getBusyShare func(float64) float64, carriedRate float64) *network {
	n := newNetwork(t, 1000, lagSeconds)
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
					if onset := n.offer(demand, 60); slices.Min(onset[:lagSeconds+8]) > 0.9*demand {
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
	// Trees that fail hide the rate.
	n.treeSuccess = 0.05
	assertWithin(t, n.offer(200, 60)[20:], 0, 1.25*maxRate/16)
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
