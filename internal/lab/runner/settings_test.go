package runner

import (
	"bytes"
	"net/netip"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"treecast/internal/host/devnet"
	"treecast/internal/lab/record"
	"treecast/internal/lab/scenario"
	"treecast/internal/testutil/scenariotest"
)

func TestHostsGenerateOneRosterAndOnlyTheirOwnNodes(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("binds loopback addresses that only Linux has by default")
	}
	parsed, err := scenario.Parse([]byte("peers = 21\nphase = [{duration_s = 1}]"), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	plan, err := parsed.Expand()
	if err != nil {
		t.Fatal(err)
	}
	addresses := []netip.Addr{netip.MustParseAddr("127.0.0.4"), netip.MustParseAddr("127.0.0.5"), netip.MustParseAddr("127.0.0.6")}
	// Other tests bind their ports on all addresses.
	basePort, release, err := devnet.ReservePorts(10)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	var firstRoster []byte
	for hostIndex, expectedCount := range []int{1, 10, 10} {
		options := Options{
			Directory: t.TempDir(), RecordDirectory: t.TempDir(), BasePort: basePort,
			Hosts: &Hosts{Addresses: addresses, Index: hostIndex, HasDirectoryHost: true},
		}
		network, err := generateNetwork(plan, options, buildHeader(plan, options).Host)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(network.Close)
		if hostIndex == 0 {
			firstRoster = network.Roster.Bytes()
		}
		localCount := 0
		for index, node := range network.Nodes {
			if node.Client == nil {
				continue
			}
			expected := netip.AddrPortFrom(addresses[hostIndex], uint16(basePort+2*localCount))
			if localCount++; network.GetPeerAddress(index) != expected || plan.Peers[index].IsMonitor != (hostIndex == 0) {
				t.Errorf("host %d runs node %d at %s; expected %s, and the directory on host 0", hostIndex, index, network.GetPeerAddress(index), expected)
			}
		}
		if localCount != expectedCount || !bytes.Equal(network.Roster.Bytes(), firstRoster) {
			t.Errorf("host %d has %d nodes; expected %d, and the roster of host 0", hostIndex, localCount, expectedCount)
		}
	}
}

func TestCorruptDirectoryRunsTheAdversaryCommand(t *testing.T) {
	plan := scenariotest.ParsePlan(t, "peers = 8\nadversary = {corrupt_directory = true}\nphase = [{duration_s = 1}]")
	missingProgram, isWrapped := filepath.Join(t.TempDir(), "missing"), map[int]bool{}
	options := Options{Executable: missingProgram, Directory: t.TempDir(), RecordDirectory: t.TempDir()}
	options.NewAdversaryCommand = func(node devnet.Node) *exec.Cmd {
		isWrapped[node.Index] = true
		return devnet.NewNodeCommandFunc(missingProgram)(node)
	}
	network, err := generateNetwork(plan, options, record.Host{Count: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	run := &runner{plan: plan, options: options, writer: &record.Writer{}}
	run.addPeers(network, record.Host{Count: 1})
	for index, planned := range plan.Peers {
		if err := run.cluster.StartNode(index); err == nil || isWrapped[index] != planned.IsMonitor {
			t.Errorf("node %d used the adversary's command: %t (error: %v); expected %t", index, isWrapped[index], err, planned.IsMonitor)
		}
	}
}
