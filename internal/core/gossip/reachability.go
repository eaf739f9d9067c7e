package gossip

import (
	"slices"
	"time"

	"treecast/internal/core/probe"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// Probes are datagrams, so they miss a partition of TCP alone, after which all links lead to the
// node's own side. A node whose links or dials fail therefore dials uniformly sampled relays, and
// applies the sequential test for a majority to the outcomes. Its candidates would not do as that
// sample: at the fault bound, half of them are faulty for 6% of the nodes.

const (
	// A test starts when silent links and dialTest.failureScore add up to minSuspicionScore.
	minSuspicionScore = 2
	dialBatchSize     = 32
	// The test ends at reachableScore, which is ln(100). The node has no majority from partitionedScore,
	// which is -ln(10,000), until the score is 0 again.
	reachableScore   = 4.6
	partitionedScore = -9.2
	// One batch ends below suspectedScore with probability 0.99 if a third of the relays are reachable, and 0.05 if two thirds are.
	suspectedScore = -1
	// dialTestInterval follows each test, because colluders can start one at will. Twice the suspicion ends it.
	dialTestInterval = 10 * time.Second
)

// dialTest is the evidence on whether most relays accept connections from this node.
type dialTest struct {
	// failureScore gains 1 for a lost link or a failed dial, and loses 0.5 for a successful dial.
	failureScore             float64
	isRunning, isPartitioned bool
	score                    float64
	// lostLinkCount uniform links were lost in a series that ended at lostAt.
	lostLinkCount int
	lostAt        clock.Local
	// hasLostHalf: half of the uniform links were lost or silent together, so the test must succeed before evidence counts.
	hasLostHalf bool
	// pendingPeers are the samples of the current batch that have no outcome yet.
	pendingPeers   []roster.Index
	batchStartedAt clock.Local
	nextStartAt    clock.Local
}

// AreMostDialsFailing reports whether most relays answer probes but accept no connection.
func (gossip *Gossip) AreMostDialsFailing() bool { return gossip.dialTest.isPartitioned }

// isPartitionSuspected reports whether the unfinished test leans toward a partition, or follows the loss of half
// of the links. Colluders can start a test, but can rarely cause either, and so cannot time a node's acceptances.
// The node is no witness meanwhile, so that a neighbor whose own test errs finds no quorum.
func (gossip *Gossip) isPartitionSuspected() bool {
	return (gossip.dialTest.score < suspectedScore || gossip.dialTest.hasLostHalf) && (!gossip.IsBacklogged() || !gossip.isDownloading())
}

// advanceDialTest runs once per sweep. hasProbeMajority is the verdict of the probes alone.
func (gossip *Gossip) advanceDialTest(now clock.Local, hasProbeMajority bool) {
	test := &gossip.dialTest
	if !hasProbeMajority {
		*test = dialTest{}
		return
	}
	if gossip.IsBacklogged() && gossip.isDownloading() && !test.isPartitioned {
		return // a full downlink makes dials fail, and the node accepts nothing meanwhile
	}
	silentCount := gossip.countLinks(func(l *link) bool { return l.isEvidence() && now.Sub(l.heardAt) > lossTimeout })
	if now.Sub(test.lostAt) > silenceTimeout {
		test.lostLinkCount = 0
	}
	if !test.isRunning {
		suspicionScore := test.failureScore + float64(silentCount)
		if suspicionScore < minSuspicionScore || now < test.nextStartAt && suspicionScore < 2*minSuspicionScore {
			return
		}
		*test = dialTest{isRunning: true, lostLinkCount: test.lostLinkCount, lostAt: test.lostAt}
	}
	test.hasLostHalf = test.hasLostHalf || 2*(test.lostLinkCount+silentCount) >= gossip.dialer.target
	// While no proof follows the failures, the probes themselves prevent acceptance.
	if len(test.pendingPeers) > 0 || gossip.environment.MajorityProvenAt < test.batchStartedAt {
		return
	}
	test.score = max(test.score, partitionedScore)
	test.isPartitioned = test.score <= partitionedScore || test.isPartitioned && test.score < 0
	if test.score >= reachableScore {
		*test = dialTest{nextStartAt: now.Add(dialTestInterval)}
		return
	}
	test.batchStartedAt = now
	for range dialBatchSize {
		gossip.sampleRelay(now, gossip.Roster.Relay(gossip.Random.IntN(gossip.Roster.RelayCount())))
	}
}

// sampleRelay dials peer, unless a link or a recent dial gives the outcome.
func (gossip *Gossip) sampleRelay(now clock.Local, peer roster.Index) {
	gossip.dialTest.pendingPeers = append(gossip.dialTest.pendingPeers, peer)
	isLinked := slices.ContainsFunc(gossip.links, func(l *link) bool { return l.peer == peer && now.Sub(l.heardAt) <= lossTimeout })
	switch recent := gossip.dialer.findDial(peer); {
	case peer == gossip.Self || isLinked:
		gossip.scoreSamples(peer, true)
	case gossip.findOutboundLink(peer) != nil: // a second link would displace the silent one
		gossip.scoreSamples(peer, false)
	case recent == nil:
		gossip.startDial(dial{peer: peer, startedAt: now, isSample: true})
	case !recent.isInProgress:
		gossip.scoreSamples(peer, !recent.hasFailed)
	}
}

// recordDialOutcome takes every finished dial.
func (gossip *Gossip) recordDialOutcome(finished dial) {
	gossip.scoreSamples(finished.peer, !finished.hasFailed)
	switch test := &gossip.dialTest; {
	case finished.isSample || finished.isSpare:
	case finished.hasFailed:
		test.failureScore++
	default:
		test.failureScore = max(test.failureScore-0.5, 0)
	}
}

func (gossip *Gossip) scoreSamples(peer roster.Index, isReachable bool) {
	test := &gossip.dialTest
	pendingCount := len(test.pendingPeers)
	test.pendingPeers = slices.DeleteFunc(test.pendingPeers, func(sampled roster.Index) bool { return sampled == peer })
	if count := pendingCount - len(test.pendingPeers); isReachable {
		test.score += probe.ComputeScore(gossip.Roster.Parameters.FaultBound, count, 0)
	} else {
		test.score += probe.ComputeScore(gossip.Roster.Parameters.FaultBound, 0, count)
	}
}
