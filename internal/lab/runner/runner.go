// Package runner carries out one host's share of a scenario.Plan on node processes,
// and writes that host's record. It uses each node only through its HTTP API and
// through signals.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/host/devnet"
	"treecast/internal/host/wait"
	"treecast/internal/lab/record"
	"treecast/internal/lab/scenario"
)

const (
	readyTimeout     = 2 * time.Minute
	progressInterval = 5 * time.Second
	// heartbeatInterval is how often deliveries are written and the drain is checked.
	heartbeatInterval = 250 * time.Millisecond
)

// Options are the choices that a plan leaves to its driver.
type Options struct {
	// Executable is the path of the treecast binary.
	Executable string
	// NewAdversaryCommand runs an adversarial peer or a corrupt directory. If it is nil, such peers run
	// Executable, and the report lists adversary.behavior as not applied.
	NewAdversaryCommand devnet.CommandFunc
	// BeforeStart, if not nil, is called once Directory exists, before any node starts.
	BeforeStart func() error
	// AfterWarmUp, if not nil, receives the wall time from which the plan's times count.
	AfterWarmUp func(origin time.Time) error
	// Directory receives the keys, configurations, logs and data of all nodes.
	Directory string
	// RecordDirectory receives the record.
	RecordDirectory string
	// BasePort is as in devnet.Spec.
	BasePort int
	// Hosts is nil if all nodes run here, on loopback.
	Hosts    *Hosts
	Progress io.Writer
}

// Hosts spreads a run over several hosts. Each calls Run with its own Index and
// otherwise equal values. They exchange only the nodes' traffic.
type Hosts struct {
	Addresses []netip.Addr
	Index     int
	// HasDirectoryHost is as in record.Host.
	HasDirectoryHost bool
	// StartTime is when the warm-up begins.
	StartTime time.Time
}

// runner is the state of one run on one host.
type runner struct {
	plan    *scenario.Plan
	options Options
	writer  *record.Writer
	cluster *devnet.Cluster
	// peers has this host's peers, and peerByIndex is nil for all others.
	peers, peerByIndex []*peer
	// origin is the end of the warm-up. It has a monotonic reading, so a step of the
	// host's clock does not move it.
	origin atomic.Pointer[time.Time]
	// tasks holds every goroutine that runs between the warm-up and the end.
	tasks sync.WaitGroup
	// knownMutex guards knownMessages, whose keys have up to messageKeySize bytes.
	knownMutex    sync.RWMutex
	knownMessages map[string]knownMessage
	// unfinishedCount counts the scheduled work that the checker cannot see.
	unfinishedCount atomic.Int64
	submittedCount  atomic.Int64
	acceptedCount   atomic.Int64
	channelNames    scenario.ChannelNames
}

// Run starts this host's nodes and carries out its share of plan, or resumes it if
// the host has a record. No node process outlives it. record.Merge checks the result.
func Run(ctx context.Context, plan *scenario.Plan, options Options) (err error) {
	run, header := &runner{plan: plan, options: options, knownMessages: map[string]knownMessage{}}, buildHeader(plan, options)
	origin := time.Now().Add(plan.WarmUp.Duration())
	if options.Hosts != nil {
		origin = time.Now().Add(time.Until(time.UnixMilli(header.OriginUnixMs)))
	}
	run.origin.Store(&origin)
	network, err := generateNetwork(plan, options, header.Host)
	if err != nil {
		return err
	}
	defer network.Close()
	if run.writer, err = record.Open(options.RecordDirectory, plan, header, run.now()); err != nil {
		return err
	}
	run.addPeers(network, header.Host)
	defer func() {
		// The record ends first: the checker must not take this for an absence.
		err = errors.Join(err, run.writer.Close())
		run.forEachPeer(run.killProcess)
	}()
	if options.BeforeStart != nil {
		if err := options.BeforeStart(); err != nil {
			return err
		}
	}
	if err := run.warmUp(ctx); err != nil {
		return err
	}
	if options.AfterWarmUp != nil {
		if err := options.AfterWarmUp(*run.origin.Load()); err != nil {
			return err
		}
	}
	return run.runLoad(ctx)
}

func (run *runner) addPeers(network *devnet.Network, host record.Host) {
	plan := run.plan
	run.peerByIndex = make([]*peer, plan.PeerCount)
	for index, node := range network.Nodes {
		if host.Runs(plan.Peers[index]) {
			run.peerByIndex[index] = &peer{Node: node, Peer: plan.Peers[index], cursor: run.writer.Previous.Cursors[roster.Index(index)]}
			run.peers = append(run.peers, run.peerByIndex[index])
		}
	}
	newHonestCommand := devnet.NewNodeCommandFunc(run.options.Executable)
	run.cluster = devnet.NewCluster(network, func(node devnet.Node) *exec.Cmd {
		planned := plan.Peers[node.Index]
		if (planned.IsAdversary || planned.IsMonitor && plan.Adversary.HasCorruptDirectory) && run.options.NewAdversaryCommand != nil {
			return run.options.NewAdversaryCommand(node)
		}
		return newHonestCommand(node)
	})
	run.cluster.HandleExit = func(node devnet.Node, state *os.ProcessState) { run.handleExit(run.peerByIndex[node.Index], state) }
}

// warmUp starts the peers that are online. On a single host it then extends the
// warm-up until the honest ones are ready, and moves origin.
func (run *runner) warmUp(ctx context.Context) error {
	if !run.sleepUntil(ctx, -run.plan.WarmUp.Duration()) {
		return context.Cause(ctx)
	}
	started := run.listOnlinePeers()
	run.printProgress("starting %d of %d nodes in %s", len(started), run.plan.PeerCount, run.cluster.Directory)
	for _, target := range started {
		target.controlMutex.Lock()
		err := run.startProcess(target)
		target.controlMutex.Unlock()
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	if run.options.Hosts != nil {
		return nil
	}
	warmUpEnd := time.Now().Add(run.plan.WarmUp.Duration())
	readyCtx, cancel := context.WithTimeoutCause(ctx, readyTimeout, fmt.Errorf("timeout of %s", readyTimeout))
	defer cancel()
	for _, target := range started {
		if target.IsAdversary { // some behaviors keep a colluder from ever being ready
			continue
		}
		if err := run.cluster.WaitUntilReady(readyCtx, target.Index); err != nil {
			return err
		}
	}
	run.origin.Store(new(time.Now().Add(max(0, time.Until(warmUpEnd)))))
	return nil
}

// runLoad ends the record at the plan's deadline or, if this host sees all peers,
// when the network has drained.
func (run *runner) runLoad(parent context.Context) error {
	ctx, cancel := context.WithCancel(parent)
	defer run.tasks.Wait()
	defer cancel()
	run.forEachPeer(func(target *peer) {
		target.beginDisk(ctx)
		if target.pid != 0 {
			run.attach(ctx, target)
		}
	})
	run.resumePendingSubmissions()
	for _, task := range []func(context.Context){run.applyEvents, run.dispatchSubmissions, run.measure} {
		run.startRequiredTask(func() { task(ctx) })
	}
	if run.isOperatorHost() {
		run.tasks.Go(func() {
			run.cluster.KeepDirectories(ctx, func(err error) { run.printProgress("a directory needs a new epoch: %v", err) })
		})
	}
	run.tasks.Go(func() { run.sampleHost(ctx) })
	run.tasks.Go(func() { run.reportProgress(ctx) })
	// Two polls in a row rule out the instant between an answer and a chained submission.
	for drainedPollCount := 0; drainedPollCount < 2 && !run.isPastDeadline(); {
		if !run.sleepUntil(ctx, run.now()+heartbeatInterval) {
			return fmt.Errorf("the run was interrupted: %w", context.Cause(parent))
		}
		run.writer.Append(record.Event{Kind: record.KindHeartbeat, At: run.now()})
		if err := run.writer.Sync(); err != nil {
			return err
		}
		if drainedPollCount++; len(run.peers) < run.plan.PeerCount || run.unfinishedCount.Load() > 0 || !run.writer.IsDrained(run.now()) {
			drainedPollCount = 0
		}
	}
	run.writer.Append(record.Event{Kind: record.KindEnd, At: run.now(), Usage: run.collectUsage(), OriginUnixMs: run.origin.Load().UnixMilli()})
	return nil
}

// isPastDeadline extends the drain only on a single host, because several cannot agree on that.
func (run *runner) isPastDeadline() bool {
	return run.now() > run.plan.Deadline &&
		(len(run.peers) < run.plan.PeerCount || run.unfinishedCount.Load() == 0 && run.now() > run.writer.FindDeadline())
}

// startRequiredTask runs task in a goroutine, and the drain waits for it.
func (run *runner) startRequiredTask(task func()) {
	run.unfinishedCount.Add(1)
	run.tasks.Go(func() {
		defer run.unfinishedCount.Add(-1)
		task()
	})
}

func (run *runner) now() time.Duration { return run.convertTime(time.Now()) }

// convertTime saturates, so the zero Time becomes the earliest time.
func (run *runner) convertTime(wallTime time.Time) time.Duration {
	return wallTime.Sub(*run.origin.Load())
}

// sleepUntil returns false if ctx ends first.
func (run *runner) sleepUntil(ctx context.Context, at time.Duration) bool {
	return wait.Sleep(ctx, at-run.now()) == nil
}

// forEachPeer calls visit for this host's peers concurrently, each under its
// controlMutex, and waits for the calls.
func (run *runner) forEachPeer(visit func(*peer)) {
	var group sync.WaitGroup
	for _, target := range run.peers {
		group.Go(func() {
			target.controlMutex.Lock()
			defer target.controlMutex.Unlock()
			visit(target)
		})
	}
	group.Wait()
}

// recordEvent appends event with the peer's index and, unless it has a time, the current one.
func (run *runner) recordEvent(target *peer, event record.Event) {
	event.Peer, event.At = roster.Index(target.Index), cmp.Or(event.At, run.now())
	run.writer.Append(event)
}

// recordDurably returns once event would survive a power loss.
func (run *runner) recordDurably(target *peer, event record.Event) {
	run.recordEvent(target, event)
	_ = run.writer.Sync() // The next heartbeat fails with the same error, and ends the run.
}

// addFailure records a problem that invalidates the run.
func (run *runner) addFailure(target *peer, format string, arguments ...any) {
	run.recordEvent(target, record.Event{Kind: record.KindFailure, Text: fmt.Sprintf(format, arguments...)})
}

func (run *runner) reportProgress(ctx context.Context) {
	for at := run.findNextMultiple(progressInterval); run.sleepUntil(ctx, at); at += progressInterval {
		run.printProgress("%4.0f s: %d submitted, %d accepted", at.Seconds(), run.submittedCount.Load(), run.acceptedCount.Load())
	}
}

// findNextMultiple returns the next time from 0 on that is a multiple of interval.
func (run *runner) findNextMultiple(interval time.Duration) time.Duration {
	return max(0, run.now()+interval).Truncate(interval)
}

func (run *runner) printProgress(format string, arguments ...any) {
	fmt.Fprintf(run.options.Progress, format+"\n", arguments...)
}
