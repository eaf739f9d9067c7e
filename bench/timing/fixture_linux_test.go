package timing

import (
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/transporttest"
)

const (
	largeMemberCount = 50_000
	waitTimeout      = 5 * time.Minute
)

func requireNoError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func buildExecutable(b *testing.B) string {
	path := filepath.Join(b.TempDir(), "treecast")
	if output, err := exec.Command("go", "build", "-o", path, "treecast/cmd/treecast").CombinedOutput(); err != nil {
		b.Fatalf("go build: %v\n%s", err, output)
	}
	return path
}

func waitUntil(b *testing.B, description string, isDone func() bool) {
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatalf("timeout waiting for %s", description)
		}
	}
}

// largeNode is member 0, the directory, of a roster of largeMemberCount members. The
// others share one transport key and one loopback port, so that a mock can play all.
type largeNode struct {
	*client.Client
	rostertest.Network
	settings               config.Node
	executable, configFile string
	mockPort               uint16
}

// mockAddressBase + i is the IPv4 address of member i.
const mockAddressBase = 127<<24 | 1<<16

func newLargeNode(b *testing.B) *largeNode {
	directory, addresses, seed := b.TempDir(), transporttest.FindFreeAddresses(b, 3), [keys.Size]byte{1}
	large := &largeNode{settings: config.NewDefaultNode(), executable: buildExecutable(b), configFile: filepath.Join(directory, "node.toml"), mockPort: addresses[2].Port()}
	large.Network = rostertest.NewNetwork(b, largeMemberCount, func(_ *roster.Parameters, members []roster.Member) {
		for index := range members {
			ip, _ := netip.AddrFromSlice(binary.BigEndian.AppendUint32(nil, mockAddressBase+uint32(index)))
			members[index].Address, members[index].Keys.Transport = netip.AddrPortFrom(ip, large.mockPort), members[1].Keys.Transport
		}
		members[0].Keys, members[0].Address, members[0].IsDirectory = keys.NewMemberPrivate(seed).Public(), addresses[0], true
	})
	settings := &large.settings
	settings.KeyFile, settings.RosterFile, settings.DataDir = filepath.Join(directory, "key"), filepath.Join(directory, "roster"), filepath.Join(directory, "data")
	settings.OperatorKey, settings.APIAddress, settings.APIToken = large.Operator.Public(), addresses[1], strings.Repeat("t", config.MinAPITokenSize)
	requireNoError(b, config.WriteMemberKey(settings.KeyFile, seed))
	requireNoError(b, os.WriteFile(settings.RosterFile, large.Roster.Bytes(), 0o600))
	requireNoError(b, config.Save(large.configFile, *settings))
	large.Client = client.New(settings.APIURL(), settings.APIToken)
	return large
}

// start returns once the node's API answers.
func (large *largeNode) start(b *testing.B) (pid int, kill func()) {
	command := exec.Command(large.executable, "node", "--config", large.configFile)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireNoError(b, command.Start())
	kill = func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	b.Cleanup(kill)
	waitUntil(b, "the API", func() bool {
		_, err := large.GetStatus(b.Context())
		return err == nil
	})
	return command.Process.Pid, kill
}

// fillLogs appends the same messageCount messages of the largest size to the log in
// each directory, and returns their IDs. They are channels of channelLength, logged
// at 200 per second until now, and listed in an epoch 2 whose directory is gone.
func fillLogs(b *testing.B, operator keys.OperatorPrivate, messageCount, channelLength int, dataDirectories ...string) map[string]bool {
	const listingsPerCheckpoint = 50
	network, directoryKey := operator.Public().NetworkID(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	epoch, err := chain.SignEpoch(operator, 2, nil, chain.Header{}, chain.IndexInherited,
		[]chain.Directory{{Key: chain.DirectoryKey(directoryKey.Public().(ed25519.PublicKey))}})
	requireNoError(b, err)
	head := &chain.Checkpoint{}
	var listings []chain.Listing
	var stores []*store.Store
	for _, directory := range dataDirectories {
		opened, err := store.Open(directory, inboxlog.Options{Network: network})
		requireNoError(b, err)
		stores = append(stores, opened)
	}
	random, payload, ids := rand.NewChaCha8([32]byte{}), make([]byte, message.MaxPayloadSize), map[string]bool{}
	var key message.ChannelKey
	var last message.Reference
	end := clock.Network(time.Now().UnixNano())
	for index := range messageCount {
		if _, _ = random.Read(payload); index%channelLength == 0 {
			key, last = message.ChannelKey(payload), message.Reference{}
		}
		loggedAt := end.Add(time.Duration(index-messageCount) * time.Second / 200)
		signed, err := message.Sign(network, key, last, message.GetHour(loggedAt), payload)
		requireNoError(b, err)
		last, ids[signed.ID().String()] = signed.Reference(), true
		listings = append(listings, chain.Listing{ID: signed.ID(), Hour: signed.Hour(), Form: signed.Form(), PredecessorDistance: chain.Position(min(index%channelLength, 1))})
		if len(listings) == listingsPerCheckpoint || index == messageCount-1 {
			head, listings = chain.NewCheckpoint(chain.Header{
				Epoch: epoch.ID(), Height: head.Height + 1, Previous: head.ComputeHash(), Time: loggedAt, Listed: chain.Range{First: head.Listed.End},
				ReplicatedHeight: head.Height, ReplicatedEnd: head.Listed.End, ReplicatedTime: head.Time,
			}, listings, nil), nil
			head = head.WithSignatures([]chain.Signature{head.Sign(network, 0, directoryKey)})
		}
		for _, opened := range stores {
			log := opened.Log()
			if log.AppendMessage(signed, loggedAt); listings == nil {
				log.PutCheckpoint(head)
			}
			waitUntil(b, "the disk", func() bool { return log.End()-log.SyncedEnd() < 4096 })
		}
	}
	for _, opened := range stores {
		opened.Log().SetProgress(&inbox.Progress{
			LogEnd: opened.Log().End(), Epoch: epoch, Head: head, Done: chain.RangeSet{{End: head.Listed.End}}, CompleteUntil: head.Time,
		}, true)
		requireNoError(b, opened.Close())
	}
	return ids
}
