package admission_test

import "testing"

func TestSaturatedProcessorsLowerTheAdmittedRateUntilTheyRecover(t *testing.T) {
	const demand = 200
	n := newNetwork(t, 20, 3)
	setSaturated := func(count int) {
		for index, meter := range n.meters {
			meter.SetProcessorSaturated(index < count)
		}
	}
	n.offer(demand, 20)
	setSaturated(len(n.meters) / 4)
	assertWithin(t, n.offer(demand, 60), demand-0.1, demand+0.1)
	setSaturated(len(n.meters))
	assertWithin(t, n.offer(demand, 180)[60:], 15, demand/3)
	setSaturated(0)
	assertWithin(t, n.offer(demand, 60)[28:], demand-0.1, demand+0.1)
}
