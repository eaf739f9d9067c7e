package networktest

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"treecast/internal/testutil/environment"
	"treecast/internal/testutil/knownbug"
)

// isolationVariable holds the scenario's directory in the process that has its own namespaces.
const isolationVariable = "NETWORKTEST_DIRECTORY"

var (
	runsLong     = flag.Bool("long", false, "also run the scenarios that take minutes or need idle cores")
	maxNodeCount = flag.Int("nodes", 12*runtime.GOMAXPROCS(0), "the most node processes that concurrent scenarios may have together")
)

// RunsLong reports whether the flag -long is set.
func RunsLong() bool { return *runsLong }

// Scenario is a schedule of faults. It runs in network, mount and process namespaces of its own.
type Scenario struct {
	Name string
	Spec Spec
	// IsLong: the scenario runs only with the flag -long.
	IsLong bool
	// RunsAlone: the scenario needs more cores than its Spec shows, and takes the whole of the flag -nodes.
	RunsAlone bool
	// KnownBug names the entry in journal/bugs for which the scenario is expected to fail, with output that matches the pattern KnownFailure.
	KnownBug, KnownFailure string
	// Run gets a ready network. Network.CheckPromises follows it.
	Run func(network *Network, nodes Group)
}

// RunScenarios runs scenarios as concurrent subtests.
func RunScenarios(t *testing.T, scenarios []Scenario) {
	t.Parallel()
	var running sync.WaitGroup
	for _, scenario := range scenarios {
		running.Go(func() { t.Run(scenario.Name, scenario.runTest) })
	}
	running.Wait()
}

// isKnownFailure requires that output has only one message beside the nodes' statuses.
func (scenario Scenario) isKnownFailure(output []byte) bool {
	messageCount := len(regexp.MustCompile(`(?m)^\s+\w+\.go:\d+: `).FindAll(output, -1)) - bytes.Count(output, []byte(" has ready="))
	return scenario.KnownFailure != "" && messageCount == 1 && regexp.MustCompile(scenario.KnownFailure).Match(output)
}

func (scenario Scenario) runTest(t *testing.T) {
	if directory := os.Getenv(isolationVariable); directory != "" {
		scenario.runIsolated(t, directory)
		return
	}
	if scenario.IsLong && !*runsLong {
		t.Skip("needs -long")
	}
	if err := checkEnvironment(); err != nil {
		environment.SkipOrFail(t, "%v", err)
	}
	directory := t.TempDir()
	if scenario.Spec.Release != "" {
		buildRelease(t, scenario.Spec.Release, getReleasePath(directory))
	}
	nodeCount := max(scenario.Spec.Relays+scenario.Spec.OutboundRelays+scenario.Spec.Desks, 1)
	if scenario.RunsAlone {
		nodeCount = *maxNodeCount
	}
	defer reserveNodes(nodeCount)()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), "unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child",
		os.Args[0], "-test.v", "-test.timeout=30m", "-test.run="+pattern)
	command.Env = append(os.Environ(), isolationVariable+"="+directory, "GOMAXPROCS=2")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.CombinedOutput()
	t.Logf("%s", regexp.MustCompile(`(?m)^(=== |--- |PASS|FAIL).*\n`).ReplaceAll(output, nil))
	switch {
	case scenario.KnownBug != "" && (err == nil || scenario.isKnownFailure(output)):
		knownbug.ExpectFailure(t, scenario.KnownBug, err)
	case err != nil:
		t.Fatal(err)
	}
}

func (scenario Scenario) runIsolated(t *testing.T, directory string) {
	network := newNetwork(t.Context(), t, directory)
	network.isIsolated = true
	if scenario.Spec.Release != "" {
		network.Program = getReleasePath(directory)
	}
	// Syncs on a tmpfs are instant, so that concurrent scenarios do not delay each other.
	network.RunScript("ip link set lo up; mount -t tmpfs tmpfs " + directory)
	network.start(scenario.Spec)
	scenario.Run(network, network.Nodes)
	network.CheckPromises()
}

var checkEnvironment = sync.OnceValue(func() error {
	if runtime.GOARCH != "amd64" {
		return fmt.Errorf("clock offsets need amd64, not %s", runtime.GOARCH)
	}
	output, err := exec.Command("unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child",
		"sh", "-ec", "nft list ruleset; strace -V; tc qdisc").CombinedOutput()
	if err != nil {
		return fmt.Errorf("scenarios need root, iproute2, nftables and strace: %w: %s", err, output)
	}
	return nil
})

var (
	reservationChanged = sync.NewCond(new(sync.Mutex))
	reservedNodeCount  int
)

// reserveNodes waits until count more nodes fit into maxNodeCount. A larger scenario runs alone.
func reserveNodes(count int) (release func()) {
	reservationChanged.L.Lock()
	defer reservationChanged.L.Unlock()
	for reservedNodeCount > 0 && reservedNodeCount+count > *maxNodeCount {
		reservationChanged.Wait()
	}
	reservedNodeCount += count
	return func() {
		reservationChanged.L.Lock()
		defer reservationChanged.L.Unlock()
		reservedNodeCount -= count
		reservationChanged.Broadcast()
	}
}
