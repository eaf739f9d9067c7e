package test

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/format/keys"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/config"
	"treecast/internal/host/daemon"
	"treecast/internal/host/devnet"
)

// cellRecorder is a member that keeps the cells that it passes to one relay.
type cellRecorder struct {
	node.Core
	relay roster.Index
	cells chan *wire.Cell
}

func (recorder *cellRecorder) TakeActions() node.Actions {
	actions := recorder.Core.TakeActions()
	for _, sent := range actions.Packets {
		if sent.To == recorder.relay && sent.Packet.Cell != nil && len(recorder.cells) < cap(recorder.cells) {
			recorder.cells <- sent.Packet.Cell
		}
	}
	return actions
}

// startWorker runs work until stop is called or the test ends.
func startWorker(ctx context.Context, t *testing.T, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	worker.Go(func() { work(ctx) })
	stop = func() {
		cancel()
		worker.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// recordCells runs member in this process until it has sent cellCount cells to relay,
// and leaves it stopped.
func recordCells(ctx context.Context, t *testing.T, cluster *devnet.Cluster, member, relay, cellCount int) (cells []*wire.Cell) {
	recorder := &cellRecorder{relay: roster.Index(relay), cells: make(chan *wire.Cell, cellCount)}
	cluster.KillNode(member)
	stop := startWorker(ctx, t, func(ctx context.Context) {
		options := daemon.Options{WrapCore: func(core node.Core, _ node.Config) node.Core {
			recorder.Core = core
			return recorder
		}}
		if err := daemon.Run(ctx, cluster.Nodes[member].Config, options); err != nil {
			t.Error(err)
		}
	})
	waitUntil(ctx, t, "the cells are recorded", func() bool { return len(recorder.cells) == cellCount })
	stop()
	for range cellCount {
		cells = append(cells, <-recorder.cells)
	}
	return cells
}

var hexRun = regexp.MustCompile(`(?:[0-9a-fA-F]{2}){32,}`)

// countOpenedCells tries every 32 bytes of a relay's files, raw and in hexadecimal, as an
// onion key and as a member's seed. cells were sealed to key under members.
func countOpenedCells(t *testing.T, seized devnet.Node, key keys.OnionPrivate, members *roster.Roster, cells []*wire.Cell) (openedCount int) {
	candidates := map[[keys.Size]byte]bool{}
	for _, content := range readNodeFiles(t, seized) {
		for _, digits := range hexRun.FindAll(content, -1) {
			content, _ = hex.AppendDecode(content, digits)
		}
		for ; len(content) >= keys.Size; content = content[1:] {
			_, derived := keys.SplitMemberSeed([keys.Size]byte(content))
			candidates[[keys.Size]byte(content)], candidates[derived] = true, true
		}
	}
	for candidate := range candidates {
		if !bytes.Equal(candidate[1:keys.Size-1], key[1:keys.Size-1]) { // X25519 ignores bits of the first and the last byte.
			continue // no other key opens a header
		}
		codec := onion.NewCodec(members, onion.NewHeaderCipher(members, candidate))
		return len(slices.DeleteFunc(slices.Clone(cells), func(cell *wire.Cell) bool {
			_, err := codec.Peel(cell)
			return err != nil
		}))
	}
	return 0
}

func getStatus(ctx context.Context, t *testing.T, member devnet.Node) client.Status {
	t.Helper()
	status, err := member.Client.GetStatus(ctx)
	checkNoError(t, err)
	return status
}

func waitForWarning(ctx context.Context, t *testing.T, member devnet.Node, code string, isExpected bool) {
	t.Helper()
	waitUntil(ctx, t, fmt.Sprintf("the presence of warning %s at node %d is %t", code, member.Index, isExpected), func() bool {
		return slices.ContainsFunc(getStatus(ctx, t, member).Warnings, func(warning client.Warning) bool { return warning.Code == code }) == isExpected
	})
}

func readListedKey(t *testing.T, member devnet.Node) keys.OnionPublic {
	t.Helper()
	secrets, err := config.ReadMemberSecrets(member.Config.KeyFile)
	checkNoError(t, err)
	return secrets.Keyring.Listed
}

// sendUntilRotated runs the operator's side of rotation, and submits tips, until each of
// members has replaced its key once more.
func (expected payloadSet) sendUntilRotated(ctx context.Context, t *testing.T, cluster *devnet.Cluster, sender devnet.Node, members ...devnet.Node) {
	t.Helper()
	var oldKeys []keys.OnionPublic
	for _, member := range members {
		oldKeys = append(oldKeys, readListedKey(t, member))
	}
	stop := startWorker(ctx, t, func(ctx context.Context) { cluster.RotateKeys(ctx, func(err error) { t.Error(err) }) })
	defer stop()
	waitUntil(ctx, t, "every key is replaced", func() bool {
		expected.storeTips(ctx, t, sender, client.Submission{Payload: generatePayload(8), Channel: "story", IsUnlimited: true})
		time.Sleep(400 * time.Millisecond)
		return !slices.ContainsFunc(members, func(member devnet.Node) bool { return slices.Contains(oldKeys, readListedKey(t, member)) })
	})
}

func waitUntilRelaying(ctx context.Context, t *testing.T, member devnet.Node) {
	t.Helper()
	count := getStatus(ctx, t, member).Counters["cells_accepted"]
	waitUntil(ctx, t, fmt.Sprintf("node %d relays", member.Index), func() bool { return getStatus(ctx, t, member).Counters["cells_accepted"] > count })
}

func TestRotationErasesOldKeysLosesNoTipAndRepairsRelays(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := createCluster(t, 8, func(parameters *roster.Parameters) { parameters.OnionKeyLifetimeS = 4 })
	expected, running := payloadSet{}, cluster.Nodes[:7]
	sender, seized, emptied, restored, offline := cluster.Nodes[1], cluster.Nodes[2], cluster.Nodes[3], cluster.Nodes[4], cluster.Nodes[7]
	keyBackup := readNodeFiles(t, restored)["node.key"]
	checkNoError(t, cluster.StartAll(ctx))
	cells := recordCells(ctx, t, cluster, offline.Index, seized.Index, 10)

	// Without the operator the keys stay, and work.
	waitForWarning(ctx, t, seized, "onion_key_overdue", true)
	waitUntilRelaying(ctx, t, seized)
	seizedSecrets, err := config.ReadMemberSecrets(seized.Config.KeyFile)
	checkNoError(t, err)
	if count := countOpenedCells(t, seized, seizedSecrets.Keyring.Current, cluster.Roster, cells); count != len(cells) {
		t.Fatalf("before the rotation, the relay's files open %d of %d cells", count, len(cells))
	}
	// The offline relay has made no offer.
	secrets, err := config.ReadMemberSecrets(offline.Config.KeyFile)
	checkNoError(t, err)
	secrets.Keyring.Next = keys.OnionPrivate{}
	checkNoError(t, os.WriteFile(offline.Config.KeyFile, secrets.Format(), 0o600))

	expected.sendUntilRotated(ctx, t, cluster, sender, running...)
	if count := countOpenedCells(t, seized, seizedSecrets.Keyring.Current, cluster.Roster, cells); count != 0 {
		t.Errorf("after the rotation, the relay's files open %d of %d cells", count, len(cells))
	}

	// A desk's roster_file is the one with which it joined.
	firstRosterFile := filepath.Join(t.TempDir(), "roster.bin")
	checkNoError(t, os.WriteFile(firstRosterFile, cluster.Roster.Bytes(), 0o600))
	for _, member := range []devnet.Node{emptied, restored} {
		cluster.KillNode(member.Index)
		checkNoError(t, os.RemoveAll(member.Config.DataDir))
	}
	checkNoError(t, os.WriteFile(restored.Config.KeyFile, keyBackup, 0o600))
	returned := []devnet.Node{offline, emptied, restored}
	for _, member := range returned {
		member.Config.RosterFile = firstRosterFile
		checkNoError(t, config.Save(member.ConfigFile, member.Config))
		checkNoError(t, cluster.StartNode(member.Index))
	}
	for _, member := range returned {
		checkNoError(t, cluster.WaitUntilReady(ctx, member.Index))
	}
	waitUntilRelaying(ctx, t, offline)
	waitUntilRelaying(ctx, t, emptied)
	waitForWarning(ctx, t, restored, "onion_key_missing", true)

	expected.sendUntilRotated(ctx, t, cluster, sender, returned...)
	waitForWarning(ctx, t, restored, "onion_key_missing", false)
	waitUntilRelaying(ctx, t, restored)
	expected.checkDeliveries(ctx, t, cluster.Nodes)
}
