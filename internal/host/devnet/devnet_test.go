package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/apitls"
	"treecast/internal/host/config"
)

// fakeNodeVariable makes the test binary act as a node. Its value is the API address.
const fakeNodeVariable = "DEVNET_TEST_API_ADDRESS"

func TestMain(m *testing.M) {
	if address, isNode := os.LookupEnv(fakeNodeVariable); isNode {
		listener, err := net.Listen("tcp", address)
		if err == nil {
			err = http.Serve(apitls.NewListener(listener, os.Args[1]), http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				fmt.Fprint(writer, `{"ready":true}`)
			}))
		}
		fmt.Println("fake node failed:", err)
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func newFakeCommand(apiAddress, apiToken string) *exec.Cmd {
	command := exec.Command(os.Args[0], apiToken)
	command.Env = append(os.Environ(), fakeNodeVariable+"="+apiAddress)
	return command
}

func generateNetwork(t *testing.T, spec Spec) *Network {
	t.Helper()
	network, err := Generate(t.TempDir(), spec)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	return network
}

func checkErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v; expected one with %q", err, expected)
	}
}

func TestGenerateAppliesEditsAndResumes(t *testing.T) {
	t.Parallel()
	generated := generateNetwork(t, Spec{
		NodeCount: 6,
		EditRoster: func(parameters *roster.Parameters, members []roster.Member) {
			parameters.TreesPerRound, members[5].IsRelay = 7, false
		},
		EditConfig: func(index int, node *config.Node) { node.UploadMbitsPerSecond = float64(1 + index) },
	})
	_, err := Open(generated.Directory)
	checkErrorText(t, err, "already running")
	_, err = Generate(generated.Directory, Spec{NodeCount: 6})
	checkErrorText(t, err, "already holds a roster")
	generated.Close()

	network, err := Open(generated.Directory)
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	if network.Roster.Parameters.TreesPerRound != 7 || network.Roster.RelayCount() != 5 || len(network.Nodes) != 6 {
		t.Errorf("roster has parameters %+v and %d relays", network.Roster.Parameters, network.Roster.RelayCount())
	}
	for index, node := range network.Nodes {
		private, err := config.ReadMemberKey(node.Config.KeyFile)
		if err != nil || private.Public() != network.Roster.Member(roster.Index(index)).Keys {
			t.Errorf("key of node %d is not the roster's: %v", index, err)
		}
		if node.Config.UploadMbitsPerSecond != float64(1+index) || strings.HasPrefix(node.Config.KeyFile, node.Config.DataDir) {
			t.Errorf("node %d has configuration %+v", index, node.Config)
		}
	}
}

func TestGenerateRefusesBadSpecs(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for expectedError, spec := range map[string]Spec{
		"node count is 3":      {NodeCount: 3},
		"base port is 65530":   {NodeCount: 4, BasePort: 65530},
		"the ports of node 0":  {NodeCount: 4, BasePort: listener.Addr().(*net.TCPAddr).Port},
		"trees_per_round is 0": {NodeCount: 4, EditRoster: func(parameters *roster.Parameters, _ []roster.Member) { parameters.TreesPerRound = 0 }},
	} {
		directory := t.TempDir()
		_, err := Generate(directory, spec)
		checkErrorText(t, err, expectedError)
		if Exists(directory) {
			t.Errorf("%s: the directory holds a network", expectedError)
		}
	}
}

func TestAutomaticPortRangesDoNotOverlap(t *testing.T) {
	isUsed := map[uint16]bool{}
	for range 20 {
		ports, err := reserveRange(0, 100)
		if err != nil {
			t.Fatal(err)
		}
		defer ports.release()
		for _, addresses := range ports.endpoints {
			for _, port := range []uint16{addresses.peer.Port(), addresses.api.Port()} {
				if isUsed[port] || port < firstAutomaticPort || port >= endAutomaticPort {
					t.Fatalf("port %d is used twice or is outside the automatic range", port)
				}
				isUsed[port] = true
			}
		}
	}
}

func TestClusterStartsKillsAndRestartsNodes(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := NewCluster(generateNetwork(t, Spec{NodeCount: 4}), func(node Node) *exec.Cmd {
		return newFakeCommand(node.Config.APIAddress.String(), node.Config.APIToken)
	})
	defer cluster.StopAll()
	if err := errors.Join(cluster.StartAll(ctx), cluster.WriteManifest()); err != nil {
		t.Fatal(err)
	}
	var manifest Manifest
	encoded, err := os.ReadFile(cluster.GetManifestPath())
	if err != nil || json.Unmarshal(encoded, &manifest) != nil || len(manifest.Nodes) != 4 || manifest.Nodes[2].PID != cluster.GetPID(2) {
		t.Fatalf("manifest is %s with error %v", encoded, err)
	}
	checkErrorText(t, cluster.StartNode(2), "already running")

	cluster.KillNode(2)
	checkErrorText(t, cluster.WaitUntilReady(ctx, 2), "node 2 exited")
	if err := errors.Join(cluster.StartNode(2), cluster.WaitUntilReady(ctx, 2)); err != nil {
		t.Fatal(err)
	}
	cluster.StopAll()
	for index := range cluster.Nodes {
		if pid := cluster.GetPID(index); pid != 0 {
			t.Errorf("node %d still runs as process %d", index, pid)
		}
	}
}

func TestStartFailureQuotesTheLog(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := NewCluster(generateNetwork(t, Spec{NodeCount: 4}), func(node Node) *exec.Cmd {
		if node.Index == 3 {
			return newFakeCommand("no port", "")
		}
		return newFakeCommand(node.Config.APIAddress.String(), node.Config.APIToken)
	})
	defer cluster.StopAll()
	err := cluster.StartAll(ctx)
	checkErrorText(t, err, "node 3 exited during start-up")
	checkErrorText(t, err, "fake node failed")
}

func TestCheckDeliveriesFindsEachViolation(t *testing.T) {
	first := client.Entry{ID: "1", Tag: "t", Sequence: 1, Payload: []byte("a")}
	second := client.Entry{ID: "2", Tag: "t", Sequence: 2, Payload: []byte("b")}
	expected := map[string]string{"1": "a", "2": "b"}
	if err := CheckDeliveries([]client.Entry{first, second}, expected); err != nil {
		t.Error(err)
	}
	for expectedError, messages := range map[string][]client.Entry{
		"expected 2":       {first},
		"delivered twice":  {first, first},
		"has sequence 2":   {second, first},
		"differs":          {first, {ID: "2", Tag: "t", Sequence: 2}},
		"not an expected ": {first, {ID: "3"}},
	} {
		checkErrorText(t, CheckDeliveries(messages, expected), expectedError)
	}
}
