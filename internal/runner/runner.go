// Package runner carries out a scenario.Plan on node processes on loopback. It
// uses each node only through its HTTP API and through signals.
package runner

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/checker"
	"treecast/internal/devnet"
	"treecast/internal/roster"
	"treecast/internal/scenario"
)

const (
	readyTimeout      = 2 * time.Minute
	drainPollInterval = 250 * time.Millisecond
	progressInterval  = 5 * time.Second
	// maxFailureCount bounds the report when every node fails in the same way.
	maxFailureCount = 20
)

// Options are the choices that a plan leaves to its driver.
type Options struct {
	// Executable is the path of the treecast binary.
	Executable string
	// NewAdversaryCommand runs an adversarial peer. If it is nil, such peers run
	// Executable, and the report lists adversary.behavior as not applied.
	NewAdversaryCommand devnet.CommandFunc
	// BeforeStart, if not nil, is called once Directory exists, before any node starts.
	BeforeStart func() error
	// AfterWarmUp, if not nil, receives the wall time from which the plan's times count.
	AfterWarmUp func(origin time.Time) error
	// Directory receives the keys, configurations, logs and data of all nodes.
	Directory string
	Progress  io.Writer
}

// runner is the state of one run.
type runner struct {
	plan    *scenario.Plan
	options Options
	checker *checker.Checker
	cluster *devnet.Cluster
	peers   []*peer
	// origin is the end of the warm-up.
	origin time.Time
	// tasks holds every goroutine that runs between the warm-up and the report.
	tasks sync.WaitGroup
	// knownMessages maps a message's hexadecimal ID to its *knownMessage.
	knownMessages sync.Map
	// unfinishedCount counts the scheduled work that the checker cannot see.
	unfinishedCount atomic.Int64
	submittedCount  atomic.Int64
	acceptedCount   atomic.Int64

	failureMutex sync.Mutex
	failures     []string
}

// Run starts the network, carries out plan, and checks the record. No node
// process outlives it. A broken promise is in the report and is not an error.
func Run(ctx context.Context, plan *scenario.Plan, options Options) (*checker.Report, error) {
	startTime := time.Now()
	network, err := devnet.Generate(options.Directory, buildSpec(plan))
	if err != nil {
		return nil, err
	}
	defer network.Close()
	if options.BeforeStart != nil {
		if err := options.BeforeStart(); err != nil {
			return nil, err
		}
	}
	run := newRunner(plan, options, network)
	defer run.forEachPeer(func(target *peer) {
		target.controlMutex.Lock()
		defer target.controlMutex.Unlock()
		run.killProcess(target)
	})
	if err := run.warmUp(ctx); err != nil {
		return nil, err
	}
	if options.AfterWarmUp != nil {
		if err := options.AfterWarmUp(run.origin); err != nil {
			return nil, err
		}
	}
	end, err := run.runLoad(ctx)
	if err != nil {
		return nil, err
	}
	measurements := run.collectMeasurements()
	measurements.End, measurements.Wall = end, time.Since(startTime)
	defer run.lockRecords()()
	return run.checker.BuildReport(measurements), nil
}

func newRunner(plan *scenario.Plan, options Options, network *devnet.Network) *runner {
	run := &runner{plan: plan, options: options, checker: checker.New(plan)}
	newHonestCommand := devnet.NewNodeCommandFunc(options.Executable, plan.PeerCount)
	run.cluster = devnet.NewCluster(network, func(node devnet.Node) *exec.Cmd {
		if plan.Peers[node.Index].IsAdversary && options.NewAdversaryCommand != nil {
			return options.NewAdversaryCommand(node)
		}
		return newHonestCommand(node)
	})
	run.cluster.HandleExit = func(node devnet.Node, state *os.ProcessState) { run.handleExit(run.peers[node.Index], state) }
	for index, node := range network.Nodes {
		run.peers = append(run.peers, &peer{Node: node, Peer: plan.Peers[index], recorder: run.checker.GetRecorder(roster.Index(index))})
	}
	return run
}

// warmUp starts the peers that are online and fixes origin. The warm-up is
// extended until the honest ones are ready.
func (run *runner) warmUp(ctx context.Context) error {
	run.printProgress("starting %d nodes in %s", len(run.peers), run.cluster.Directory)
	run.origin = time.Now()
	var started []*peer
	for _, target := range run.peers {
		if target.IsInitiallyOffline {
			continue
		}
		target.controlMutex.Lock()
		err := run.startProcess(target)
		target.controlMutex.Unlock()
		if err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if !target.IsAdversary { // some behaviors keep a colluder from ever being ready
			started = append(started, target)
		}
	}
	warmUpEnd := time.Now().Add(run.plan.WarmUp.Duration())
	readyCtx, cancel := context.WithTimeoutCause(ctx, readyTimeout, fmt.Errorf("timeout of %s", readyTimeout))
	defer cancel()
	for _, target := range started {
		if err := run.cluster.WaitUntilReady(readyCtx, target.Index); err != nil {
			return err
		}
	}
	defer run.lockRecords()()
	run.origin = time.Now().Add(max(0, time.Until(warmUpEnd)))
	return nil
}

// runLoad returns the time at which the network had drained or the deadline passed.
func (run *runner) runLoad(parent context.Context) (time.Duration, error) {
	ctx, cancel := context.WithCancel(parent)
	defer run.tasks.Wait()
	defer cancel()
	run.forEachPeer(func(target *peer) {
		target.controlMutex.Lock()
		defer target.controlMutex.Unlock()
		target.beginDisk(ctx)
		if target.pid != 0 {
			run.attach(ctx, target)
		}
	})
	for _, task := range []func(context.Context){run.applyEvents, run.dispatchSubmissions, run.measure} {
		run.startRequiredTask(func() { task(ctx) })
	}
	run.tasks.Go(func() { run.reportProgress(ctx) })
	// Two polls in a row rule out the instant between an answer and a chained submission.
	for drainedPollCount, at := 0, run.plan.DrainStart; ; at = run.now() + drainPollInterval {
		if !run.sleepUntil(ctx, at) {
			return 0, fmt.Errorf("the run was interrupted: %w", context.Cause(parent))
		}
		unlock := run.lockRecords()
		now := run.now()
		if drainedPollCount++; run.unfinishedCount.Load() > 0 || !run.checker.IsDrained(now) {
			drainedPollCount = 0
		}
		unlock()
		if drainedPollCount == 2 || now > run.plan.Deadline+drainPollInterval {
			return now, nil
		}
	}
}

// startRequiredTask runs task in a goroutine, and the drain waits for it.
func (run *runner) startRequiredTask(task func()) {
	run.unfinishedCount.Add(1)
	run.tasks.Go(func() {
		defer run.unfinishedCount.Add(-1)
		task()
	})
}

func (run *runner) now() time.Duration { return time.Since(run.origin) }

// sleepUntil returns false if ctx ends first.
func (run *runner) sleepUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(at - run.now()):
	}
	return ctx.Err() == nil
}

// forEachPeer calls visit for all peers concurrently and waits for the calls.
func (run *runner) forEachPeer(visit func(*peer)) {
	var group sync.WaitGroup
	for _, target := range run.peers {
		group.Go(func() { visit(target) })
	}
	group.Wait()
}

// lockRecords stops all recording until the returned function is called.
func (run *runner) lockRecords() (unlock func()) {
	for _, target := range run.peers {
		target.recordMutex.Lock()
	}
	return func() {
		for _, target := range run.peers {
			target.recordMutex.Unlock()
		}
	}
}

// addFailure records a problem that invalidates the run.
func (run *runner) addFailure(target *peer, format string, arguments ...any) {
	run.failureMutex.Lock()
	defer run.failureMutex.Unlock()
	if len(run.failures) < maxFailureCount {
		run.failures = append(run.failures, fmt.Sprintf("node %d: %s", target.Index, fmt.Sprintf(format, arguments...)))
	}
}

func (run *runner) reportProgress(ctx context.Context) {
	for at := time.Duration(0); run.sleepUntil(ctx, at); at += progressInterval {
		run.printProgress("%4.0f s: %d of %d submitted, %d accepted",
			at.Seconds(), run.submittedCount.Load(), len(run.plan.Submissions), run.acceptedCount.Load())
	}
}

func (run *runner) printProgress(format string, arguments ...any) {
	fmt.Fprintf(run.options.Progress, format+"\n", arguments...)
}
