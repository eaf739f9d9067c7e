// Package fuzz turns seeds into random fault schedules, simulates them and checks
// the promises. docs/simulator.md describes its use.
package fuzz

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/lab/adversary"
	"treecast/internal/lab/scenario"
)

const (
	// peerSecondBudget bounds peers times workload duration, and so the cost of a run.
	peerSecondBudget = 1800
	// drainLimit covers several retries at the longest retry delay.
	drainLimit = 1200
	// In every injectorSeedInterval-th schedule, a member floods the network.
	injectorSeedInterval = 10
	// Every directorySeedInterval-th has further faults of the directories, and may have a corrupt one.
	directorySeedInterval = 3
	// overloadUplinkMbit is every uplink of a schedule with an overload.
	overloadUplinkMbit = 3
)

// generator writes one scenario document. Each feature is absent from most
// documents, so that no feature always hides the bugs of another.
type generator struct {
	conditions
	random    *rand.Rand
	document  strings.Builder
	peerCount int
	// duration is the length of the workload in seconds.
	duration float64
	// maxRate is the highest rate of submissions that the drain can work off.
	maxRate float64
	// partitionEnd is the end of the latest partition. Partitions must not overlap.
	partitionEnd float64
	// faultEnd is the latest end of any fault.
	faultEnd float64
	// wrongClockShare is the share of peers that already report a wrong time.
	wrongClockShare    float64
	hasRetention       bool
	hasDirectoryFaults bool
	// hasInjector: one member floods a network that has tokens and a low capacity.
	hasInjector bool
	// hasLongSuspend excludes churn and killed senders, which would run alone throughout the outage.
	hasLongSuspend bool
}

// Generate returns the scenario document of seed. Its faults all end, and leave
// the network below the fault bound, so every broadcast must then complete.
func Generate(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	for {
		candidate := &generator{
			conditions: sampleConditions(seed), random: random,
			hasInjector: seed%injectorSeedInterval == 0, hasDirectoryFaults: seed%directorySeedInterval == 0,
		}
		candidate.writeScenario(seed)
		document := candidate.document.String()
		// Shares are rounded to peers, so only the plan shows whether they fit.
		if plan, err := parsePlan(document); err == nil && isBelowBoundAtEnd(plan) {
			return document
		}
	}
}

func parsePlan(document string) (*scenario.Plan, error) {
	parsed, err := scenario.Parse([]byte(document), scenario.Overrides{})
	if err != nil {
		return nil, err
	}
	return parsed.Expand()
}

// isBelowBoundAtEnd reports whether the adversarial peers and those that the last
// event leaves offline are below the fault bound, among all peers and among relays.
func isBelowBoundAtEnd(plan *scenario.Plan) bool {
	isDown := make([]bool, plan.PeerCount)
	for index, peer := range plan.Peers {
		isDown[index] = peer.IsInitiallyOffline
	}
	for _, event := range plan.Events {
		if event.Kind == scenario.EventCrash || event.Kind == scenario.EventStart {
			for _, index := range event.Peers {
				isDown[index] = event.Kind == scenario.EventCrash
			}
		}
	}
	tally := plan.NewFaultTally()
	for index := range roster.Index(plan.PeerCount) {
		if isDown[index] || plan.Peers[index].IsAdversary {
			tally.Add(index, 1)
		}
	}
	return tally.IsBelowBound()
}

func (g *generator) writeScenario(seed uint64) {
	g.peerCount = int(g.sampleLogUniform(8, choose(g, 24.0, 24, 48, 100)) + 0.5)
	if g.closesHours {
		g.peerCount = min(g.peerCount, 9)
	} else if g.hasOverload {
		g.peerCount = min(g.peerCount, 32)
	}
	g.duration = g.sampleUniform(15, min(150, max(20, peerSecondBudget/float64(g.peerCount))))
	g.writeKey("description", fmt.Sprintf("Random fault schedule %d", seed))
	g.writeKey("peers", g.peerCount)
	g.writeKey("seed", g.random.Uint32())
	g.writeKey("cipher_suite", string(scenario.CipherSuiteFast))
	g.writeKey("drain_limit_s", drainLimit)
	g.writeKey("require_recovery", true)
	if g.sampleChance(0.5) {
		// The size follows from the peer count, because a draw would change the rest of every seed's schedule.
		g.writeKey("large_network_rules", true)
		g.writeKey("large_network_size", [...]int{50_000, 2000}[g.peerCount%2])
	}
	g.hasLongSuspend = g.sampleChance(0.06) || g.dayCount > 0
	g.writeKeyWithChance(0.3, "peers_per_host", 1+g.random.IntN(g.peerCount/3))
	if !g.hasInjector && !g.hasPermanentTokens {
		g.writeKeyWithChance(0.2, "no_directory", true)
	}
	g.writeParameters()
	g.writeNetwork()
	g.writeAdversary()
	g.writeEnvironment()
	g.writeWorkload()
	g.writeFaults()
}

func (g *generator) writeParameters() {
	g.writeHeader("[parameters]")
	isThinned := g.writeTree()
	g.writeKeyWithChance(0.2, "max_channel_length", 2+g.random.IntN(15))
	if g.hasPermanentTokens {
		g.writeKey("token_threshold_percent", 0)
	}
	g.maxRate = 15
	if g.hasInjector {
		g.writeKey("max_broadcast_rate", choose(g, 10, 20))
	} else if isThinned || g.sampleChance(0.15) { // cover thins only down to the capacity
		capacity := 1 + g.random.IntN(4)
		g.writeKey("max_broadcast_rate", capacity)
		g.maxRate = 5 * float64(capacity)
	}
}

func (g *generator) writeNetwork() {
	g.writeHeader("[network]")
	g.writeKey("round_trip_ms", choose(g, []int{10, 20}, []int{30, 160}, []int{30, 160}, []int{150, 200}))
	g.writeKeyWithChance(0.4, "jitter_ms", g.sampleUniform(1, 30))
	g.writeKeyWithChance(0.4, "loss", choose(g, 0.005, 0.02, 0.05))
	g.writeKeyWithChance(0.2, "duplication", choose(g, 0.02, 0.3))
	if g.hasOverload {
		g.writeKey("uplink_mbit", overloadUplinkMbit)
	} else {
		g.writeKeyWithChance(0.4, "uplink_mbit", []int{20, 50})
	}
	if g.hasDownloadBudgets {
		g.writeKey("slow_share", g.sampleUniform(0.1, 0.3))
		g.writeKey("slow_download_mbit", choose(g, 0.9, 2))
	} else {
		g.writeKeyWithChance(0.25, "slow_share", g.sampleUniform(0.05, 0.3))
	}
	if share := g.sampleUniform(0.05, 0.4); g.sampleChance(0.25) {
		g.writeKey("nat_share", share)
		g.writeKey("nat_readers", g.hasNATReaders)
	}
}

func (g *generator) writeAdversary() {
	if !g.hasInjector && !g.sampleChance(0.5) {
		return
	}
	behaviors := slices.DeleteFunc(adversary.ListBehaviors(), func(name string) bool { return strings.HasPrefix(name, "inject") != g.hasInjector })
	share, behavior := g.sampleUniform(0.05, 0.33), choose(g, behaviors...)
	g.writeHeader("[adversary]")
	g.writeKey("share", share)
	g.writeKey("behavior", behavior)
	g.writeKeyWithChance(0.3, "start_s", g.sampleUniform(0, g.duration))
	g.writeKeyWithChance(0.3, "delay_ms", choose(g, 500, 2000, 8000))
	g.writeKeyWithChance(0.3, "count", 1+g.random.IntN(3))
	if g.hasDirectoryFaults {
		g.writeKeyWithChance(0.6, "directory_behavior", choose(g, adversary.ListDirectoryBehaviors()...))
	}
	g.wrongClockShare += share
}

func (g *generator) writeEnvironment() {
	g.writeHeader("[clock]")
	g.writeKeyWithChance(0.5, "spread_ms", choose(g, 50, 500, 500, 3000))
	if share := g.sampleWrongClockShare(); g.sampleChance(0.2) && share > 0 {
		g.writeKey("far_off_share", share)
		g.writeKey("far_off_s", choose(g, 5, 120, 3600, 86_400))
		g.wrongClockShare += share
	}
	if g.sampleChance(0.3) {
		g.writeHeader("[offline]")
		g.writeKey("share", g.sampleUniform(0.05, 0.25))
		if !g.hasLongSuspend {
			g.writeKeyWithChance(0.8, "mean_duration_s", g.sampleLogUniform(3, 60))
		}
	}
	if g.hasRetention = g.sampleChance(0.25) && g.dayCount == 0; g.hasRetention {
		g.writeHeader("[retention]")
		// A shorter retention would remove messages that are still within their deadline.
		g.writeKey("max_age_s", g.sampleUniform(45, 70))
	}
}

// sampleWrongClockShare returns a share of peers whose clocks can be wrong as well,
// or 0 if more wrong clocks would reach the fault bound.
func (g *generator) sampleWrongClockShare() float64 {
	return math.Floor(100*g.random.Float64()*max(0.3-g.wrongClockShare, 0)) / 100
}

func (g *generator) writeHeader(header string) { fmt.Fprintf(&g.document, "\n%s\n", header) }

func (g *generator) writeKey(key string, value any) {
	var text string
	switch typed := value.(type) {
	case string:
		text = strconv.Quote(typed)
	case float64:
		text = strconv.FormatFloat(math.Round(typed*1000)/1000, 'f', -1, 64)
	case shape.Fanout:
		text = "[" + typed.String() + "]"
	case []int:
		text = fmt.Sprintf("[%d, %d]", typed[0], typed[1])
	default:
		text = fmt.Sprint(value)
	}
	fmt.Fprintf(&g.document, "%s = %s\n", key, text)
}

func (g *generator) writeKeyWithChance(probability float64, key string, value any) {
	if g.sampleChance(probability) {
		g.writeKey(key, value)
	}
}

func (g *generator) sampleChance(probability float64) bool { return g.random.Float64() < probability }

func (g *generator) sampleUniform(low, high float64) float64 {
	return low + g.random.Float64()*(high-low)
}

func (g *generator) sampleLogUniform(low, high float64) float64 {
	return math.Exp(g.sampleUniform(math.Log(low), math.Log(high)))
}

func choose[T any](g *generator, values ...T) T { return values[g.random.IntN(len(values))] }
