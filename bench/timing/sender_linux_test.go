package timing

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"treecast/client"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/config"
	"treecast/internal/host/datagram"
	"treecast/internal/host/devnet"
	"treecast/internal/testutil/transporttest"
)

var observedRoundCount = flag.Int("rounds", 600, "the number of rounds that BenchmarkSenderTiming observes")

const (
	observedNodeCount = 14
	observed, prober  = roster.Index(observedNodeCount - 1), roster.Index(observedNodeCount - 2)
	// maxScore is in standard errors. Chance exceeds it once in 16,000 comparisons.
	maxScore = 4
)

// The secrets of a round.
const (
	copyCount       = "copy count"
	hasTip          = "tip"
	hasReceiptQuery = "receipt query"
	hasStatusQuery  = "status query"
)

// The signals of a round, in microseconds.
const (
	firstCellDelay  = "first root cell"
	lastCellDelay   = "last root cell"
	buildDuration   = "build"
	maxPollLateness = "latest poll"
	maxReplyDelay   = "slowest reply"
)

// roundTable has a value for each name and round.
type roundTable map[string]map[uint64]float64

func (table roundTable) set(name string, round uint64, value float64) {
	if table[name] == nil {
		table[name] = map[uint64]float64{}
	}
	table[name][round] = value
}

func (table roundTable) raise(name string, round uint64, duration time.Duration) {
	table.set(name, round, max(table[name][round], float64(duration)/float64(time.Microsecond)))
}

// BenchmarkSenderTiming fails if the other members of a network can time what one node's trees carry, or the queries
// of a client that waits for an acceptance. That node gets the last core, which must be idle (journal/sender-timing.md).
func BenchmarkSenderTiming(b *testing.B) {
	const controlRoundCount = 200
	for planted, expectedLeaks := range map[plantedLeak][][2]string{
		leakTrees:   {{copyCount, firstCellDelay}, {hasTip, firstCellDelay}, {hasTip, buildDuration}},
		leakQueries: {{hasReceiptQuery, maxReplyDelay}},
	} {
		b.Run(string(planted), func(b *testing.B) {
			scores := measureLeaks(b, planted, controlRoundCount)
			for _, leak := range expectedLeaks {
				if score := scores[leak]; !(score > maxScore) {
					b.Errorf("the planted leak %q has the score %.1f; expected over %d", leak, score, maxScore)
				}
			}
		})
	}
	b.Run(string(leakNone), func(b *testing.B) {
		for leak, score := range measureLeaks(b, leakNone, *observedRoundCount) {
			if !(score <= maxScore) {
				b.Errorf("the leak %q has the score %.1f; expected at most %d", leak, score, maxScore)
			}
		}
	})
}

// measureLeaks returns the score of each pair of a secret and a signal.
func measureLeaks(b *testing.B, planted plantedLeak, roundCount int) map[[2]string]float64 {
	secrets, signals, scores := roundTable{}, roundTable{}, map[[2]string]float64{}
	cluster, stop := startObservedCluster(b, planted)
	timetable := schedule.NewTimetable(cluster.Roster.Parameters)
	runClient(b, cluster.Nodes[observed].Client, timetable, roundCount, secrets)
	arrivals := stop()
	recordTrees(b, cluster.Network, timetable, arrivals, secrets, signals)
	recordPolls(timetable, arrivals, signals)
	var tickDurations map[uint64]time.Duration
	encoded, err := os.ReadFile(cluster.Nodes[observed].ConfigFile + tickFileSuffix)
	requireNoError(b, err)
	requireNoError(b, json.Unmarshal(encoded, &tickDurations))
	for round := range secrets[hasTip] {
		signals.raise(buildDuration, round, tickDurations[round])
	}
	for _, secret := range slices.Sorted(maps.Keys(secrets)) {
		for _, signal := range slices.Sorted(maps.Keys(signals)) {
			fit := fitLine(secrets[secret], signals[signal])
			scores[[2]string{secret, signal}] = math.Abs(fit.slope / fit.slopeError)
			fmt.Printf("%-13s  %-15s  %+8.1f ± %6.1f µs, with a deviation of %.0f µs in %d rounds and a mean secret of %.2f\n",
				secret, signal, fit.slope, fit.slopeError, fit.deviation, fit.count, fit.meanSecret)
		}
	}
	return scores
}

// startObservedCluster puts a tap before each node. stop returns their arrivals in order.
func startObservedCluster(b *testing.B, planted plantedLeak) (cluster *devnet.Cluster, stop func() []arrival) {
	addresses, targets := transporttest.FindFreeAddresses(b, observedNodeCount), make([]netip.AddrPort, observedNodeCount)
	network, err := devnet.Generate(b.TempDir(), devnet.Spec{
		NodeCount: observedNodeCount, Directories: []roster.Index{0},
		EditRoster: func(parameters *roster.Parameters, members []roster.Member) {
			*parameters = roster.NewDefaultParameters(largeMemberCount)
			parameters.MinPoolSize, parameters.QuietSkipCount, parameters.RoundMs = 4, 0, 325 // Short rounds give more samples.
			for index := range members {
				targets[index], members[index].Address = members[index].Address, addresses[index]
			}
		},
		EditConfig: func(index int, settings *config.Node) { settings.ListenAddress = targets[index] },
	})
	requireNoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	var taps []*tap
	var workers sync.WaitGroup
	for index := range roster.Index(observedNodeCount) {
		tapped, key := newTap(b, addresses[index], targets[index]), readSecrets(b, network, index).GetPrivate().Transport
		taps = append(taps, tapped)
		workers.Go(func() { tapped.forward(ctx, network.Roster, index, observed, key) })
		if sealer, _ := datagram.NewEndpoint(network.Roster, index, key); index == prober {
			workers.Go(func() { tapped.sendProbes(ctx, sealer, observed, targets[observed]) })
		}
	}
	cores := listCores(b)
	cluster = devnet.NewCluster(network, func(member devnet.Node) *exec.Cmd {
		core := cores[member.Index%(len(cores)-1)]
		if member.Index == int(observed) {
			core = cores[len(cores)-1]
		}
		command := exec.Command("taskset", "-c", strconv.Itoa(core), os.Args[0], "node", "--config", member.ConfigFile)
		if member.Index == int(observed) {
			command.Env = append(command.Environ(), leakVariable+"="+string(planted))
		}
		return command
	})
	stop = sync.OnceValue(func() (arrivals []arrival) {
		cluster.StopAll()
		cancel()
		workers.Wait()
		network.Close()
		for _, tapped := range taps {
			arrivals = append(arrivals, tapped.arrivals...)
		}
		slices.SortFunc(arrivals, func(a, b arrival) int { return a.at.Compare(b.at) })
		return arrivals
	})
	b.Cleanup(func() { stop() })
	requireNoError(b, cluster.StartAll(ctx))
	return cluster, stop
}

func readSecrets(b *testing.B, network *devnet.Network, index roster.Index) config.MemberSecrets {
	secrets, err := config.ReadMemberSecrets(network.Nodes[index].Config.KeyFile)
	requireNoError(b, err)
	return secrets
}

func listCores(b *testing.B) (cores []int) {
	var allowed unix.CPUSet
	requireNoError(b, unix.SchedGetaffinity(0, &allowed))
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	if len(cores) < 2 {
		b.Skip("the observed node needs a core of its own")
	}
	return cores
}

// runClient draws for each round whether to submit a tip, and whether to make each query of client.WaitUntilFinal.
func runClient(b *testing.B, desk *client.Client, timetable schedule.Timetable, roundCount int, secrets roundTable) {
	ctx := b.Context()
	submission := client.Submission{Payload: make([]byte, 4096), AcceptsExposure: true}
	receipt, err := desk.StoreSubmission(ctx, submission)
	requireNoError(b, err)
	firstRound := timetable.GetRound(clock.Network(time.Now().UnixNano())) + 1
	random := rand.New(rand.NewPCG(firstRound, 0)) // With one sequence, a drift of the clock would look like a leak in every run.
	for round := firstRound; round < firstRound+uint64(roundCount); round++ {
		start := timetable.GetRoundStart(round)
		time.Sleep(time.Until(time.Unix(0, int64(start))) + time.Duration(random.Float64()*0.9*float64(timetable.GetRoundStart(round+1).Sub(start))))
		if random.IntN(3) == 0 { // The disk write of a submission is known to show, so its round has no queries.
			if latest, err := desk.Submit(ctx, submission, 0); err == nil {
				receipt = latest
			}
			continue
		}
		receiptQueryCount, statusQueryCount := random.IntN(2), random.IntN(2)
		secrets.set(hasReceiptQuery, round, float64(receiptQueryCount))
		secrets.set(hasStatusQuery, round, float64(statusQueryCount))
		for range receiptQueryCount {
			_, err = desk.GetReceipt(ctx, receipt.ID)
			requireNoError(b, err)
		}
		for range statusQueryCount {
			_, err = desk.GetStatus(ctx)
			requireNoError(b, err)
		}
	}
}

// recordTrees peels each tree with the keys of all members to learn its secrets. It skips a round that has a path probe too.
func recordTrees(b *testing.B, network *devnet.Network, timetable schedule.Timetable, arrivals []arrival, secrets, signals roundTable) {
	var codecs []*onion.Codec
	for index := range roster.Index(observedNodeCount) {
		codecs = append(codecs, onion.NewCodec(network.Roster, onion.NewHeaderCipher(network.Roster, readSecrets(b, network, index).GetPrivate().Onion)))
	}
	trees, clockOffset := map[uint64][]arrival{}, time.Duration(0)
	for _, arrived := range arrivals {
		if reply := arrived.Packet.ProbeReply; reply != nil {
			clockOffset = time.Duration(int64(reply.Time.Network) - int64(reply.Time.Local))
		} else if cell := arrived.Packet.Cell; cell != nil && cell.Layer == 1 {
			arrived.at = arrived.at.Add(clockOffset)
			trees[cell.Round] = append(trees[cell.Round], arrived)
		}
	}
	for round, cells := range trees {
		if len(cells) != network.Roster.Parameters.Fanout[0] {
			continue
		}
		start := time.Unix(0, int64(timetable.GetRoundStart(round)))
		signals.raise(firstCellDelay, round, cells[0].at.Sub(start))
		signals.raise(lastCellDelay, round, cells[len(cells)-1].at.Sub(start))
		secrets.set(hasTip, round, 0)
		for _, root := range cells {
			for next := []wire.AddressedPacket{root.AddressedPacket}; len(next) > 0; {
				peeled, err := codecs[next[0].To].Peel(next[0].Packet.Cell)
				requireNoError(b, err)
				if next[0].Packet.Cell.Layer == roster.DecoyLayer+1 {
					secrets.set(copyCount, round, secrets[copyCount][round]+1)
				}
				if next = peeled.Children; len(peeled.Content) > 0 {
					secrets.set(hasTip, round, 1)
				}
			}
		}
	}
}

// recordPolls uses the first reply of each poll, which has the time at which that poll began.
func recordPolls(timetable schedule.Timetable, arrivals []arrival, signals roundTable) {
	const pollInterval = 25 * time.Millisecond
	var previous clock.Local
	for _, arrived := range arrivals {
		if reply := arrived.Packet.ProbeReply; reply != nil && reply.Nonce == observerNonce && reply.Time.Local != previous {
			round := timetable.GetRound(clock.Network(reply.Time.Local))
			signals.raise(maxReplyDelay, round, arrived.at.Sub(time.Unix(0, int64(reply.Time.Local))))
			// Any other gap ends at a tick.
			if gap := reply.Time.Local.Sub(previous); gap >= pollInterval && gap%pollInterval < time.Millisecond {
				signals.raise(maxPollLateness, round, gap%pollInterval)
			}
			previous = reply.Time.Local
		}
	}
}

type lineFit struct {
	slope, slopeError, deviation, meanSecret float64
	count                                    int
}

// fitLine regresses signals on secrets, over the rounds that have both. It clamps the outer twentieths of the signals.
func fitLine(secrets, signals map[uint64]float64) (fit lineFit) {
	var points [][2]float64
	for round, secret := range secrets {
		if signal, exists := signals[round]; exists {
			points = append(points, [2]float64{secret, signal})
		}
	}
	slices.SortFunc(points, func(a, b [2]float64) int { return cmp.Compare(a[1], b[1]) })
	fit.count = len(points)
	count, meanSignal := float64(fit.count), 0.0
	for index := range points {
		points[index][1] = points[min(max(index, fit.count/20), fit.count-1-fit.count/20)][1]
		fit.meanSecret, meanSignal = fit.meanSecret+points[index][0]/count, meanSignal+points[index][1]/count
	}
	var secretSquares, products, signalSquares float64
	for _, point := range points {
		secret, signal := point[0]-fit.meanSecret, point[1]-meanSignal
		secretSquares, products, signalSquares = secretSquares+secret*secret, products+secret*signal, signalSquares+signal*signal
	}
	fit.slope = products / secretSquares
	fit.deviation = math.Sqrt((signalSquares - fit.slope*products) / (count - 2))
	fit.slopeError = fit.deviation / math.Sqrt(secretSquares)
	return fit
}
