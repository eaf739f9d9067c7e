package daemon

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"treecast/client"
	"treecast/internal/admin/appointment"
	"treecast/internal/core/node"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/transporttest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testTimeout = time.Minute

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeNetwork writes the files of a loopback network with short rounds. Its last
// member is not a relay.
func writeNetwork(t *testing.T, memberCount int) []config.Node {
	directory, addresses := t.TempDir(), transporttest.FindFreeAddresses(t, 2*memberCount)
	configs := make([]config.Node, memberCount)
	network := rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, members []roster.Member) {
		parameters.RoundMs, parameters.SlotMs, parameters.BranchSlotMs, parameters.GuardMs = 500, 200, 0, 120
		parameters.RetryDelayMs, parameters.NotAnonymous = 1000, 1
		for index := range members {
			seed := [keys.Size]byte{byte(index)}
			members[index].Keys, members[index].Address = keys.NewMemberPrivate(seed).Public(), addresses[index]
			members[index].IsRelay = index < memberCount-1
			configs[index] = config.NewDefaultNode()
			configs[index].KeyFile = filepath.Join(directory, fmt.Sprintf("%d.key", index))
			requireNoError(t, config.WriteMemberKey(configs[index].KeyFile, seed))
		}
	})
	rosterFile := filepath.Join(directory, "roster")
	requireNoError(t, os.WriteFile(rosterFile, network.Roster.Bytes(), 0o600))
	for index := range configs {
		settings := &configs[index]
		settings.RosterFile, settings.OperatorKey = rosterFile, network.Operator.Public()
		settings.DataDir = filepath.Join(directory, fmt.Sprintf("data%d", index))
		settings.APIAddress, settings.APIToken = addresses[memberCount+index], strings.Repeat("t", config.MinAPITokenSize)
	}
	var directories []appointment.FirstDirectory
	for index := range roster.Index(4) {
		if index == 0 || memberCount > 4 {
			directories = append(directories, appointment.FirstDirectory{Member: index, KeySeed: [keys.Size]byte{byte(index)}, DataDir: configs[index].DataDir})
		}
	}
	requireNoError(t, appointment.Record(directory).CreateFirstEpoch(network.Operator, directories))
	return configs
}

// runningNode is a daemon in this process. stop may be called more than once.
type runningNode struct {
	*client.Client
	stop func()
}

func startNode(t *testing.T, settings config.Node, options Options) runningNode {
	api := client.New(settings.APIURL(), settings.APIToken)
	stopDaemon := startWorker(func(ctx context.Context) {
		if err := Run(ctx, settings, options); err != nil {
			t.Errorf("Run: %v", err)
		}
	})
	stop := sync.OnceFunc(func() {
		api.CloseIdleConnections()
		stopDaemon()
	})
	t.Cleanup(stop)
	return runningNode{api, stop}
}

func waitUntil(ctx context.Context, t *testing.T, description string, check func() error) {
	t.Helper()
	for err := check(); err != nil; err = check() {
		time.Sleep(50 * time.Millisecond)
		if ctx.Err() != nil {
			t.Fatalf("timeout waiting for %s: %v", description, err)
		}
	}
}

func (running runningNode) waitUntilReady(ctx context.Context, t *testing.T) {
	t.Helper()
	waitUntil(ctx, t, "readiness", func() error {
		status, err := running.GetStatus(ctx)
		if err == nil && !status.IsReady {
			return fmt.Errorf("status is %+v", status)
		}
		return err
	})
}

func (running runningNode) waitForPayloads(ctx context.Context, t *testing.T, expected [][]byte) {
	t.Helper()
	waitUntil(ctx, t, "deliveries", func() error {
		var payloads [][]byte
		_, err := running.ReadToEnd(ctx, "", func(entry client.Entry) error {
			if entry.Gap == nil {
				payloads = append(payloads, entry.Payload)
			}
			return nil
		})
		if err == nil && !slices.EqualFunc(payloads, expected, bytes.Equal) {
			return fmt.Errorf("got %d payloads; expected %d, intact and in order", len(payloads), len(expected))
		}
		return err
	})
}

func TestEightNodesDeliverAcrossASenderRestart(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var log bytes.Buffer
	var wrappedCount atomic.Int32
	options := Options{
		Logger: slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug})),
		WrapCore: func(core node.Core, _ node.Config) node.Core {
			wrappedCount.Add(1)
			return core
		},
	}
	configs := writeNetwork(t, 8)
	var nodes []runningNode
	for _, settings := range configs {
		nodes = append(nodes, startNode(t, settings, options))
	}
	for _, running := range nodes {
		running.waitUntilReady(ctx, t)
	}

	const channel = "secret-channel"
	payloads := [][]byte{bytes.Repeat([]byte{0xff}, client.MaxPayloadSize), []byte("second"), []byte("third")}
	first, err := nodes[0].Submit(ctx, client.Submission{Payload: payloads[0], Channel: channel}, testTimeout)
	if err != nil || first.State != client.StateAccepted {
		t.Fatalf("got %+v, %v; expected an accepted broadcast", first, err)
	}
	second, err := nodes[0].Submit(ctx, client.Submission{Payload: payloads[1], Channel: channel}, 0)
	if err != nil || second.State != client.StatePending {
		t.Fatalf("got %+v, %v; expected a pending broadcast", second, err)
	}
	nodes[0].stop()
	nodes[0] = startNode(t, configs[0], options)
	for _, running := range nodes {
		running.waitForPayloads(ctx, t, payloads[:2])
	}

	_, err = nodes[len(nodes)-1].Submit(ctx, client.Submission{Payload: payloads[2]}, 0)
	requireNoError(t, err)
	for _, running := range nodes {
		running.waitForPayloads(ctx, t, payloads)
	}

	for _, running := range nodes {
		running.stop()
	}
	for _, secret := range []string{channel, first.ID[:16], first.Tag[:16], second.ID[:16]} {
		if strings.Contains(log.String(), secret) {
			t.Errorf("log contains %q", secret)
		}
	}
	if count := int(wrappedCount.Load()); count != len(nodes)+1 {
		t.Errorf("WrapCore was called %d times; expected %d", count, len(nodes)+1)
	}
}

func TestRunNamesTheCauseOfAFailedStart(t *testing.T) {
	valid := writeNetwork(t, 5)[0]
	outsiderKey := filepath.Join(t.TempDir(), "outsider.key")
	requireNoError(t, config.WriteMemberKey(outsiderKey, [keys.Size]byte{99}))
	for expected, edit := range map[string]func(*config.Node){
		"is not a member": func(settings *config.Node) { settings.KeyFile = outsiderKey },
		"read the roster": func(settings *config.Node) { settings.RosterFile += ".missing" },
		"operator":        func(settings *config.Node) { settings.OperatorKey[0]++ },
		valid.KeyFile:     func(settings *config.Node) { settings.DataDir = valid.KeyFile },
	} {
		settings := valid
		edit(&settings)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		if err := Run(ctx, settings, Options{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v; expected an error that contains %q", err, expected)
		}
		cancel()
	}
}
