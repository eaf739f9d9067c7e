package daemon

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/transporttest"
)

// updatedNetwork is running nodes that each have their own roster file.
type updatedNetwork struct {
	configs  []config.Node
	nodes    []runningNode
	operator keys.OperatorPrivate
	first    *roster.Roster
}

func startUpdatedNetwork(ctx context.Context, t *testing.T, memberCount int) *updatedNetwork {
	network := &updatedNetwork{configs: writeNetwork(t, memberCount), operator: rostertest.NewNetwork(t, roster.MinRelayCount, nil).Operator}
	encoded, err := os.ReadFile(network.configs[0].RosterFile)
	requireNoError(t, err)
	network.first, err = roster.Parse(encoded, network.operator.Public())
	requireNoError(t, err)
	for index := range network.configs {
		network.configs[index].RosterFile += fmt.Sprint(index)
		network.overwriteRoster(t, index, encoded)
		network.nodes = append(network.nodes, startNode(t, network.configs[index], Options{}))
	}
	for _, running := range network.nodes {
		running.waitUntilReady(ctx, t)
	}
	return network
}

// overwriteRoster writes in place, as cp does.
func (network *updatedNetwork) overwriteRoster(t *testing.T, index int, encoded []byte) {
	requireNoError(t, os.WriteFile(network.configs[index].RosterFile, encoded, 0o600))
}

func (running runningNode) waitForStatus(ctx context.Context, t *testing.T, description string, isExpected func(client.Status) bool) {
	t.Helper()
	waitUntil(ctx, t, description, func() error {
		status, err := running.GetStatus(ctx)
		if err == nil && !isExpected(status) {
			return fmt.Errorf("status is %+v", status)
		}
		return err
	})
}

func hasWarning(status client.Status, code, text string) bool {
	return slices.ContainsFunc(status.Warnings, func(warning client.Warning) bool {
		return warning.Code == code && strings.Contains(warning.Message, text)
	})
}

func TestUpdateAdmitsMovesAndRevokesMembers(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	const revoked, moved, issuer, joined = 0, 1, 7, 8 // the issuer is not a relay
	network, addresses := startUpdatedNetwork(ctx, t, 8), transporttest.FindFreeAddresses(t, 3)
	directory := t.TempDir()
	writeKey := func(seed byte) (string, keys.MemberPublic) {
		path := filepath.Join(directory, fmt.Sprintf("%d.key", seed))
		requireNoError(t, config.WriteMemberKey(path, [keys.Size]byte{seed}))
		return path, keys.NewMemberPrivate([keys.Size]byte{seed}).Public()
	}
	joining := network.configs[issuer]
	joining.RosterFile, joining.DataDir, joining.APIAddress = filepath.Join(directory, "roster"), filepath.Join(directory, "data"), addresses[0]
	next := rostertest.SignUpdate(t, network.operator, network.first, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.ActivationRound = uint64(time.Now().Add(4*time.Second).UnixMilli()) / uint64(header.Parameters.RoundMs)
		header.Parameters.Fanout = []int{2, 1, 2}
		members[revoked].IsRevoked, members[moved].Address = true, addresses[1]
		network.configs[moved].KeyFile, members[moved].Keys = writeKey(100)
		added := roster.Member{Address: addresses[2], IsRelay: true}
		joining.KeyFile, added.Keys = writeKey(101)
		return append(members, added)
	})
	network.configs = append(network.configs, joining)
	network.overwriteRoster(t, joined, next.Bytes())
	network.overwriteRoster(t, issuer, next.Bytes())
	network.nodes = append(network.nodes, startNode(t, joining, Options{}))
	payloads := [][]byte{[]byte("before the update"), []byte("from the new member"), []byte("with new keys")}
	_, err := network.nodes[2].Submit(ctx, client.Submission{Payload: payloads[0]}, 0)
	requireNoError(t, err)

	// The moved member restarts from the roster that it stored, not from its roster_file.
	network.nodes[moved].waitForStatus(ctx, t, "the refusal", func(status client.Status) bool { return hasWarning(status, "roster_refused", "new key file") })
	network.nodes[moved].stop()
	network.nodes[moved] = startNode(t, network.configs[moved], Options{})
	for _, running := range network.nodes[moved:] {
		running.waitForStatus(ctx, t, "serial 2", func(status client.Status) bool { return status.RosterSerial == 2 && status.MemberCount == 8 })
	}
	network.nodes[revoked].waitForStatus(ctx, t, "the revocation", func(status client.Status) bool {
		return hasWarning(status, "roster_refused", "revokes") && !status.IsReady && status.InboundLinkCount+status.OutboundLinkCount == 0
	})
	network.nodes[2].waitForStatus(ctx, t, "refused traffic", func(status client.Status) bool {
		return status.Counters["transport_datagrams_dropped_non_member"] > 0 && status.Counters["transport_handshakes_dropped_non_member"] > 0
	})
	for _, running := range network.nodes[moved:] {
		running.waitForPayloads(ctx, t, payloads[:1])
	}
	for count, sender := range []int{joined, moved} {
		network.nodes[sender].waitUntilReady(ctx, t)
		_, err = network.nodes[sender].Submit(ctx, client.Submission{Payload: payloads[count+1]}, 0)
		requireNoError(t, err)
		for _, running := range network.nodes[moved:] {
			running.waitForPayloads(ctx, t, payloads[:count+2])
		}
	}
	_, err = network.nodes[revoked].ReadToEnd(ctx, "", func(entry client.Entry) error {
		if entry.Gap == nil && !bytes.Equal(entry.Payload, payloads[0]) {
			return fmt.Errorf("the revoked member received %q", entry.Payload)
		}
		return nil
	})
	requireNoError(t, err)
}

func TestInvalidRostersAreRefusedAndTheNewestSurvivesARestart(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	network := startUpdatedNetwork(ctx, t, 5)
	second := rostertest.SignUpdate(t, network.operator, network.first, func(_ *roster.Header, members []roster.Member) []roster.Member {
		for number := range 1500 { // three chunks
			members = append(members, roster.Member{Keys: keys.MemberPublic{Identity: keys.IdentityPublic{byte(number), byte(number >> 8)}}, IsRevoked: true})
		}
		return members
	})
	network.overwriteRoster(t, 1, second.Bytes())
	network.nodes[0].waitForStatus(ctx, t, "serial 2", func(status client.Status) bool { return status.RosterSerial == 2 })

	tampered := bytes.Clone(rostertest.SignUpdate(t, network.operator, second, nil).Bytes())
	tampered[len(tampered)/2]++
	unsafe := rostertest.SignUpdate(t, network.operator, second, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.Parameters.MessageLifetimeHours++
		return members
	})
	for count, encoded := range [][]byte{tampered, unsafe.Bytes(), network.first.Bytes()} {
		// A rename, so that no poll sees a partial file and counts it too.
		path := network.configs[0].RosterFile
		requireNoError(t, os.WriteFile(path+".new", encoded, 0o600))
		requireNoError(t, os.Rename(path+".new", path))
		network.nodes[0].waitForStatus(ctx, t, "the refusal", func(status client.Status) bool {
			return status.Counters["rosters_refused"] == uint64(count+1) && status.RosterSerial == 2 && status.IsReady
		})
	}

	// With every other node stopped, serial 2 can only come from the data directory.
	for _, running := range network.nodes {
		running.stop()
	}
	startNode(t, network.configs[0], Options{}).waitForStatus(ctx, t, "serial 2", func(status client.Status) bool { return status.RosterSerial == 2 })
}

type restartingCore struct{ node.Core }

func (core restartingCore) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	actions.NeedsRestart = true
	return actions
}

func TestDaemonStartsANewCoreWhenTheCoreNeedsARestart(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var startCount atomic.Int32
	running := startNode(t, writeNetwork(t, 8)[0], Options{WrapCore: func(core node.Core, _ node.Config) node.Core {
		if startCount.Add(1) == 1 {
			return restartingCore{core}
		}
		return core
	}})
	waitUntil(ctx, t, "the API of the second start", func() error {
		if count := startCount.Load(); count != 2 {
			return fmt.Errorf("startCount is %d", count)
		}
		_, err := running.GetStatus(ctx)
		return err
	})
}

func TestRosterIsAppliedWhileItCannotBeStored(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	network := startUpdatedNetwork(ctx, t, 5)
	rosterDirectory := filepath.Join(network.configs[0].DataDir, "rosters")
	requireNoError(t, os.RemoveAll(rosterDirectory))
	requireNoError(t, os.WriteFile(rosterDirectory, nil, 0o600)) // fails every write in the directory
	network.overwriteRoster(t, 1, rostertest.SignUpdate(t, network.operator, network.first, nil).Bytes())
	network.nodes[0].waitForStatus(ctx, t, "serial 2", func(status client.Status) bool { return status.RosterSerial == 2 })

	requireNoError(t, os.Remove(rosterDirectory))
	waitUntil(ctx, t, "the stored roster", func() error {
		_, err := os.Stat(filepath.Join(rosterDirectory, "0000000000000002.roster"))
		return err
	})
}

func TestConflictingRosterSurvivesARestart(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	network := startUpdatedNetwork(ctx, t, 5)
	conflicting := rostertest.SignUpdate(t, network.operator, network.first, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.UnknownSerials = roster.SerialRange{Start: network.first.Serial, End: header.Serial}
		return members
	})
	for index := 1; index < len(network.nodes); index++ {
		network.nodes[index].stop()
		network.overwriteRoster(t, index, conflicting.Bytes())
		network.nodes[index] = startNode(t, network.configs[index], Options{})
	}
	waitUntil(ctx, t, "the stored certificate", func() error {
		_, err := os.Stat(filepath.Join(network.configs[0].DataDir, "rosters", "conflicting.certificate"))
		return err
	})
	for _, running := range network.nodes {
		running.stop()
	}
	startNode(t, network.configs[0], Options{}).waitForStatus(ctx, t, "the refusal", func(status client.Status) bool {
		return hasWarning(status, "roster_refused", "would undo")
	})
}
