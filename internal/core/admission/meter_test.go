package admission_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

const (
	maxRate        = 500
	treesPerSecond = 10_000
	treeDuration   = 2 * time.Second
	stepsPerSecond = 4
	// Each relay uploads copyCount copies of each tip.
	copyCount = 1.3
)

// network closes the feedback loop around the meters of some relays. All tips of one second are released together.
type network struct {
	meters  []*admission.Meter
	uplinks []*uplink.Budget
	random  *rand.Rand
	now     clock.Local
	// inFlight has the tips of each second from their admission to their release, and queuedCount those that await the uplinks.
	inFlight    []float64
	queuedCount float64
	payloadSize int
	// carriedRate is the bytes of tips per second that gossip spreads.
	carriedRate float64
	// lie, if not nil, is the report of a quarter of the relays.
	lie *wire.LoadReport
	// floodRate ignores admission.
	floodRate float64
	// maxDelay is the longest time that a tip has queued, in seconds.
	maxDelay float64
	// getBusyShare, if not nil, takes the recent rate. Only treeSuccess of the admitted tips are released.
	getBusyShare func(rate float64) float64
	treeSuccess  float64
	pooledCount  int
}

func newMembers(t *testing.T, maxRate uint32) *roster.Roster {
	return rostertest.NewNetwork(t, treesPerSecond/250, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.TreesPerRound, parameters.RoundMs, parameters.MaxBroadcastRate = 250, 1000, maxRate
	}).Roster
}

// newNetwork returns a network that has carried 20 tips of the largest size per second for a while. They take lagSeconds to their release.
func newNetwork(t *testing.T, uplinkMbit float64, lagSeconds int) *network {
	n := &network{
		random: rand.New(rand.NewPCG(1, 2)), now: clock.Local(time.Hour), inFlight: make([]float64, lagSeconds),
		payloadSize: message.MaxPayloadSize, carriedRate: uplinkMbit * 1e6 / 8 / copyCount, treeSuccess: 1,
	}
	members := newMembers(t, maxRate)
	for index := range 12 {
		n.uplinks = append(n.uplinks, uplink.NewBudget(uplinkMbit))
		n.meters = append(n.meters, admission.NewMeter(members, treeDuration, n.uplinks[index]))
	}
	n.offer(20, 20)
	return n
}

func (n *network) getTipSize() float64 {
	return float64(n.payloadSize + message.MaxEncodedSize - message.MaxPayloadSize)
}

// getCarriedRate returns the tips per second that saturate gossip.
func (n *network) getCarriedRate() float64 { return n.carriedRate / n.getTipSize() }

// offer submits demand tips per second, evenly to all relays, and returns the admitted ones of each second.
func (n *network) offer(demand float64, secondCount int) (admitted []float64) {
	for range secondCount {
		n.queuedCount += n.treeSuccess*n.inFlight[0] + n.floodRate
		admittedCount := 0.0
		for range stepsPerSecond {
			admittedCount += demand / stepsPerSecond * n.runStep()
		}
		admitted = append(admitted, admittedCount)
		n.inFlight = append(n.inFlight[1:], max(admittedCount+n.random.NormFloat64()*math.Sqrt(admittedCount), 0))
	}
	return admitted
}

// runStep returns the mean probability.
func (n *network) runStep() (probability float64) {
	n.now = n.now.Add(time.Second / stepsPerSecond)
	count := int(min(n.queuedCount, n.getCarriedRate()/stepsPerSecond))
	n.queuedCount -= float64(count)
	delay := n.queuedCount / n.getCarriedRate()
	n.maxDelay = max(n.maxDelay, delay)
	for index, meter := range n.meters {
		n.uplinks[index].Spend(n.now, uplink.ClassNewTips, int(copyCount*float64(count)*n.getTipSize()))
		for range 2 {
			if n.lie != nil && n.random.IntN(4) == 0 {
				meter.RecordLoadReport(*n.lie)
			} else {
				meter.RecordLoadReport(n.meters[n.random.IntN(len(n.meters))].GetLoadReport())
			}
		}
		if n.getBusyShare != nil {
			meter.SetHostLoad(admission.HostLoad{
				BusyShare: wire.NewShare(n.getBusyShare(meter.GetRate())), TreeSuccess: n.treeSuccess, PooledCount: n.pooledCount,
				TreeDelay: time.Duration(max(len(n.inFlight)-4, 0)) * time.Second,
			})
		}
		meter.RecordArrivals(n.now, count, n.payloadSize, time.Duration(delay*float64(time.Second)))
		probability += meter.GetProbability() * meter.GetHostShare() / float64(len(n.meters))
	}
	return probability
}

func assertWithin(t *testing.T, admitted []float64, least, most float64) {
	t.Helper()
	if slices.Min(admitted) < least || slices.Max(admitted) > most {
		t.Errorf("expected %.0f to %.0f admitted tips per second; got %.0f", least, most, admitted)
	}
}

func TestDemandWithinTheCapacityIsAdmittedInFull(t *testing.T) {
	for _, test := range []struct {
		uplinkMbit, demand float64
		payloadSize        int
	}{{1000, 0.9 * maxRate, message.MaxPayloadSize}, {20, 300, message.MaxPayloadSize}, {20, 1000, 800}} {
		n := newNetwork(t, test.uplinkMbit, 3)
		n.payloadSize = test.payloadSize
		assertWithin(t, n.offer(test.demand, 120), 0.9999*test.demand, 1.0001*test.demand)
	}
}

// The assumed lag is that of 3 s. Elastic slots and queues in the senders make the real one longer.
func TestOverloadSettlesAtTheCapacityWithoutOscillation(t *testing.T) {
	for _, uplinkMbit := range []float64{3, 20, 1000} {
		for _, lagSeconds := range []int{2, 3, 5} {
			for _, factor := range []float64{1.3, 2, 5} {
				n := newNetwork(t, uplinkMbit, lagSeconds)
				capacity := min(maxRate, 0.75*n.getCarriedRate())
				n.offer(factor*capacity, int(40+10*factor))
				tolerance := 0.1*capacity + 2*math.Sqrt(capacity)
				assertWithin(t, n.offer(factor*capacity, 120), 0.95*capacity-tolerance, 0.95*capacity+tolerance)
				assertWithin(t, n.offer(capacity/4, 30)[20:], 0.9999*capacity/4, capacity)
			}
		}
	}
}

// Uplinks of 20 Mbit/s carry 417 tips a second, so the burst's backlog must drain first.
func TestRefusalsEndSoonAfterABurst(t *testing.T) {
	for uplinkMbit, maxSeconds := range map[float64]int{20: 13, 50: 5} {
		n := newNetwork(t, uplinkMbit, 3)
		n.offer(200, 20)
		n.offer(700, 10)
		assertWithin(t, n.offer(200, 60)[maxSeconds:], 199.9, 200.1)
	}
}

func TestLyingRelaysMoveTheAdmittedRateLittle(t *testing.T) {
	for _, lie := range []wire.LoadReport{{}, {ByteRate: 255, Probability: 255, HasBacklog: true}, {ByteRate: 255}, {Probability: 255}} {
		n := newNetwork(t, 20, 3)
		n.lie = &lie
		capacity := 0.75 * n.getCarriedRate()
		assertWithin(t, n.offer(200, 300), 199.9, 200.1)
		n.offer(3*capacity, 60)
		assertWithin(t, n.offer(3*capacity, 120), 0.75*capacity, 1.15*capacity)
	}
}

// The relays' upload_mbit_s is far too high, or their processors are the limit.
func TestAdmissionFollowsABacklogThatTheUplinksDoNotExplain(t *testing.T) {
	n := newNetwork(t, 100, 3)
	n.carriedRate /= 20
	n.offer(400, 90)
	n.maxDelay = 0
	admitted := n.offer(400, 600)
	total := 0.0
	for _, count := range admitted {
		total += count
	}
	if share := total / 600 / n.getCarriedRate(); share < 0.7 || n.maxDelay > 10 {
		t.Errorf("%.2f of what gossip carries was admitted, and tips queued for up to %.0f s: %.0f", share, n.maxDelay, admitted)
	}
}

func TestRestartedNodeAdoptsTheNetworksProbability(t *testing.T) {
	n := newNetwork(t, 1000, 3)
	n.offer(5*maxRate, 90)
	n.meters[0] = admission.NewMeter(newMembers(t, maxRate), treeDuration, n.uplinks[0])
	n.offer(5*maxRate, 40)
	if ratio := n.meters[0].GetProbability() / n.meters[1].GetProbability(); ratio < 0.8 || ratio > 1.25 {
		t.Errorf("the restarted node admits %.2f times as much as another", ratio)
	}
}

func TestRetriesAreSpreadOnlyAfterASaturation(t *testing.T) {
	n := newNetwork(t, 20, 3)
	n.offer(300, 30)
	usualSpread := n.meters[0].GetRetrySpread()
	n.offer(20*maxRate, 1)
	n.offer(0, 12)
	crowdSpread := n.meters[0].GetRetrySpread()
	if n.offer(20, 90); usualSpread != 1 || crowdSpread != 16 || n.meters[0].GetRetrySpread() != 1 {
		t.Errorf("the spread is %v, %v and %v rounds; expected 1, 16 and 1", usualSpread, crowdSpread, n.meters[0].GetRetrySpread())
	}
}
