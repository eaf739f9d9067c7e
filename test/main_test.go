// Package test runs the treecast command as real processes on loopback.
package test

import (
	"context"
	"crypto/rand"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/cli"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
)

// testTimeout only ends a test that has hung. No test asserts a speed.
const testTimeout = 3 * time.Minute

// TestMain puts this binary on the PATH as "treecast".
func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"treecast": func() { os.Exit(cli.Run(os.Args[1:])) }})
}

// startParallelTest returns the context of a parallel test, which ends at twice testTimeout. Some tests wait for minutes even on idle cores.
func startParallelTest(t *testing.T) context.Context {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// startCluster returns a ready network, which is stopped after the test.
func startCluster(ctx context.Context, t *testing.T, nodeCount int) *devnet.Cluster {
	t.Helper()
	cluster := createCluster(t, nodeCount)
	checkNoError(t, cluster.StartAll(ctx))
	return cluster
}

// createCluster is startCluster without starting a node.
func createCluster(t testing.TB, nodeCount int, edits ...func(*roster.Parameters)) *devnet.Cluster {
	t.Helper()
	return createClusterWithMembers(t, nodeCount, func(parameters *roster.Parameters, _ []roster.Member) {
		for _, edit := range edits {
			edit(parameters)
		}
	})
}

func createClusterWithMembers(t testing.TB, nodeCount int, editRoster func(*roster.Parameters, []roster.Member)) *devnet.Cluster {
	t.Helper()
	return generateCluster(t, devnet.Spec{
		NodeCount: nodeCount,
		EditRoster: func(parameters *roster.Parameters, members []roster.Member) {
			parameters.TreesPerRound = 4
			editRoster(parameters, members)
		},
		// BenchmarkReading needs more than the default.
		EditConfig: func(_ int, settings *config.Node) { settings.RetentionBytes = 16 << 30 },
	})
}

func generateCluster(t testing.TB, spec devnet.Spec) *devnet.Cluster {
	t.Helper()
	executable, err := exec.LookPath("treecast")
	checkNoError(t, err)
	network, err := devnet.Generate(t.TempDir(), spec)
	checkNoError(t, err)
	cluster := devnet.NewCluster(network, devnet.NewNodeCommandFunc(executable))
	t.Cleanup(func() {
		cluster.StopAll()
		network.Close()
		if t.Failed() {
			for _, node := range network.Nodes {
				t.Log(node.ReadLogTail())
			}
		}
	})
	return cluster
}

func restartNode(ctx context.Context, t *testing.T, cluster *devnet.Cluster, index int) {
	t.Helper()
	checkNoError(t, cluster.StartNode(index))
	checkNoError(t, cluster.WaitUntilReady(ctx, index))
}

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(ctx context.Context, t testing.TB, description string, condition func() bool) {
	t.Helper()
	for !condition() {
		if ctx.Err() != nil {
			t.Fatalf("timed out waiting until %s", description)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func generatePayload(size int) []byte {
	payload := make([]byte, size)
	rand.Read(payload)
	return payload
}

// submitUntilAdmitted repeats a submission that is refused as busy.
func submitUntilAdmitted(ctx context.Context, node devnet.Node, submission client.Submission, timeout time.Duration) (client.Receipt, error) {
	for {
		receipt, err := node.Client.Submit(ctx, submission, timeout)
		if client.GetErrorCode(err) != client.CodeBusy {
			return receipt, err
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// payloadSet holds the payloads of accepted broadcasts by message ID.
type payloadSet map[string]string

// broadcastTips stores submissions in order, waits until all are accepted and
// adds them to the set.
func (expected payloadSet) broadcastTips(ctx context.Context, t *testing.T, node devnet.Node, submissions ...client.Submission) {
	t.Helper()
	for _, receipt := range expected.storeTips(ctx, t, node, submissions...) {
		waitUntilAccepted(ctx, t, node, receipt)
	}
}

func (expected payloadSet) storeTips(ctx context.Context, t *testing.T, node devnet.Node, submissions ...client.Submission) []client.Receipt {
	t.Helper()
	var receipts []client.Receipt
	for _, submission := range submissions {
		receipt, err := submitUntilAdmitted(ctx, node, submission, 0)
		checkNoError(t, err)
		expected[receipt.ID], receipts = string(submission.Payload), append(receipts, receipt)
	}
	return receipts
}

func waitUntilAccepted(ctx context.Context, t *testing.T, node devnet.Node, pending client.Receipt) {
	t.Helper()
	if receipt, err := node.Client.WaitUntilFinal(ctx, pending); err != nil || receipt.State != client.StateAccepted {
		t.Fatalf("broadcast of node %d is %s with error %v; expected accepted", node.Index, receipt.State, err)
	}
}

// checkDeliveries checks that each node delivers exactly the set.
func (expected payloadSet) checkDeliveries(ctx context.Context, t *testing.T, nodes []devnet.Node) {
	t.Helper()
	for _, node := range nodes {
		messages, err := node.WaitForMessages(ctx, len(expected))
		if err == nil {
			err = devnet.CheckDeliveries(messages, expected)
		}
		if err != nil {
			t.Fatalf("node %d: %v", node.Index, err)
		}
	}
}

func newTip(channel, text string) client.Submission {
	return client.Submission{Channel: channel, Payload: []byte(text)}
}
