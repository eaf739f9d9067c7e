package admission_test

import "testing"

func TestSaturatedHostsRefuseSubmissionsOnlyWhileTipsAccumulate(t *testing.T) {
	const demand = 200
	for name, test := range map[string]struct {
		saturatedCount, pooledCount int
		burstSuccess                float64
		isRefusing                  bool
	}{
		"a quarter of the hosts":  {3, 5000, 0, false},
		"hosts that keep up":      {12, 400, 0.95, false},
		"failing trees":           {12, 400, 0.5, true},
		"directories that stall":  {12, 2000, 1, true},
		"trees that deliver none": {12, 0, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 20, 3)
			n.offer(demand, 20)
			for _, meter := range n.meters[:test.saturatedCount] {
				meter.SetHostSaturated(test.burstSuccess, test.pooledCount)
			}
			// The backlog drains at the earlier rate, which must neither lower the capacity nor count as a flood.
			assertWithin(t, n.offer(demand, 40), demand-0.1, demand+0.1)
			for _, meter := range n.meters {
				share := meter.GetHostShare()
				if test.isRefusing && (share < 0.05 || share > 0.25) || !test.isRefusing && share != 1 || meter.IsSaturated(false) {
					t.Fatalf("the hosts' share is %.2f, and a flood is reported: %t", share, meter.IsSaturated(false))
				}
			}
			for _, meter := range n.meters {
				meter.ClearHostSaturated()
			}
			if n.offer(demand, 8); n.meters[0].GetHostShare() != 1 {
				t.Errorf("the hosts' share is %.2f after the saturation; expected 1", n.meters[0].GetHostShare())
			}
		})
	}
}
