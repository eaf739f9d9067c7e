package networktest

import (
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"treecast/internal/admin/appointment"
	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/directorydb"
	"treecast/internal/host/diskio"
)

// RestartWithIndex erases a generated network, and starts it again as one that has listed length random IDs below its floor.
// The directories share their immutable files.
func (network *Network) RestartWithIndex(length chain.Position) {
	network.Helper()
	network.Nodes.Stop()
	network.Nodes.ForEach((*Node).EraseDisk)
	var directories []chain.Directory
	holders := network.Nodes.Filter(func(node *Node) bool { return node.IsDirectory })
	for _, holder := range holders {
		seed := [ed25519.SeedSize]byte{byte(holder.Index)}
		network.CheckNoError(directorydb.Create(holder.Config.DataDir, seed))
		directories = append(directories, chain.Directory{Member: roster.Index(holder.Index), Key: chain.DirectoryKey(ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])})
	}
	now := clock.Network(time.Now().UnixNano())
	hour := message.GetHour(now)
	base := chain.Header{
		Epoch: 1, Time: now, Listed: chain.Range{First: length, End: length}, ReplicatedEnd: length, ReplicatedTime: now, Floor: length, FloorTime: now, FirstOpenHour: hour - 24,
	}
	base.IndexHash = network.fillIndex(holders[0], length, hour-48)
	source := filepath.Join(holders[0].Config.DataDir, directorydb.IndexDirectoryName)
	for _, holder := range holders[1:] {
		network.RunScript(`cd ` + holder.Config.DataDir + `/` + directorydb.IndexDirectoryName + `; cp ` + source + `/journal .; ln ` + source + `/*.segment .`)
	}
	operator, err := config.ReadOperatorKey(filepath.Join(network.generated.Directory, "operator.key"))
	network.CheckNoError(err)
	epoch, err := chain.SignEpoch(operator, 0, nil, chain.Header{}, chain.IndexInherited, directories)
	network.CheckNoError(err)
	epoch, err = chain.SignEpoch(operator, 0, epoch, base, chain.IndexInherited, directories)
	network.CheckNoError(err)
	for _, name := range []string{appointment.RecordFileName, "first-epoch.bin"} {
		network.CheckNoError(os.WriteFile(filepath.Join(network.generated.Directory, name), epoch.Bytes(), config.SecretFileMode))
	}
	network.Nodes.Start()
}

// fillIndex returns the hash of the records, of which every fourth has a predecessor.
func (network *Network) fillIndex(holder *Node, length chain.Position, hour message.Hour) (hash chain.Hash) {
	const maxUnsyncedCount = 64
	database, err := directorydb.Open(diskio.OS{}, holder.Config.DataDir, slog.Default())
	network.CheckNoError(err)
	random := rand.NewChaCha8([32]byte{})
	for first := chain.Position(0); first < length; first += chain.IndexChunkLength {
		chunk := directory.IndexChunk{First: first, PreviousHash: hash, Records: make([]chain.IndexRecord, min(length-first, chain.IndexChunkLength))}
		for offset := range chunk.Records {
			record := &chunk.Records[offset]
			_, _ = random.Read(record.ID[:]) // It never returns an error.
			if record.CheckpointHour = hour; offset%4 == 0 && first > 0 {
				record.PredecessorDistance = 200
			}
		}
		database.WriteIndex(directory.IndexWrite{Chunks: []directory.IndexChunk{chunk}, Extent: directory.IndexExtent{Stored: chain.Range{End: chunk.GetSpan().End}}})
		for hash = chunk.ComputeHash(); database.CountSynced()+maxUnsyncedCount < uint64(first/chain.IndexChunkLength); {
			time.Sleep(time.Millisecond)
		}
	}
	network.CheckNoError(database.Close())
	return hash
}

// GetPeakMemory returns the largest resident size of the running node, in bytes.
func (node *Node) GetPeakMemory() uint64 {
	process, err := procfs.NewProc(node.command.Process.Pid)
	node.Network.CheckNoError(err)
	status, err := process.NewStatus()
	node.Network.CheckNoError(err)
	return status.VmHWM
}

// TryAppointDirectories is AppointDirectories in a generated network whose directories may need longer for their first checkpoint than that waits.
func (network *Network) TryAppointDirectories(directories Group) {
	var members []roster.Index
	for _, node := range directories {
		members = append(members, roster.Index(node.Index))
	}
	_ = network.generated.AppointDirectories(network.ctx, members) // The caller waits for the effect.
}
