package faults

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/host/directorydb"
	"treecast/internal/testutil/networktest"
)

// getIndexLength returns TREECAST_INDEX_LENGTH, which needs 95 bytes of disk per listing, or else four segments and a part.
func getIndexLength() chain.Position {
	if length, err := strconv.ParseUint(os.Getenv("TREECAST_INDEX_LENGTH"), 10, 64); err == nil {
		return chain.Position(length)
	}
	return 4_500_000
}

// replaceDirectory moves the role of replaced to successor, on links of 200 Mbit/s, and runs interrupt in the meantime.
func replaceDirectory(network *Network, replaced, successor *Node, interrupt func()) {
	length, directories := getIndexLength(), network.Nodes.Filter(func(node *Node) bool { return node.IsDirectory })
	network.RestartWithIndex(length)
	for _, node := range append(slices.Clone(directories), successor) {
		node.LimitBandwidth(200_000, 200_000, 1<<20)
	}
	senders := network.Nodes.Exclude(directories...).Exclude(successor)
	network.Nodes.WaitForTips(time.Minute, senders.Broadcast(feed)...)
	network.Nodes.AllowNeedlessGaps() // No node has the listings below the floor.
	senders.StartLoad(20, feed)
	start := time.Now()
	go network.TryAppointDirectories(append(directories.Exclude(replaced), successor))
	interrupt()
	network.WaitUntil(time.Minute, "the new directory fetches the index", func() bool { return successor.HasWarning("directory_stopped") })
	network.WaitUntil(time.Minute+time.Duration(length)*10*time.Microsecond, "the new directory signs", func() bool { return !successor.HasWarning("directory_stopped") })
	elapsed := time.Since(start)
	senders.Broadcast(feed)
	size := strings.Fields(network.RunProgram("du", "-sb", filepath.Join(successor.Config.DataDir, directorydb.IndexDirectoryName)))[0]
	network.Logf("%d listings took %.1f s and %s bytes; the peak memory is %d MiB, and %d MiB at a source; acceptance paused for %.1f s",
		length, elapsed.Seconds(), size, successor.GetPeakMemory()>>20, directories[0].GetPeakMemory()>>20, network.MeasureAcceptancePause(start).Seconds())
}

// A new directory takes over a large index under load, and the feeds that began before continue.
func TestDirectoryWithALargeIndexIsReplaced(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "OneOfFour", Spec: Spec{Relays: 7, Directories: 4}, IsLong: true, RunsAlone: true, Run: func(network *Network, nodes Group) {
			replaceDirectory(network, nodes[3], nodes[4], func() {})
			nodes[2].Kill() // The quorum now needs the new directory.
			nodes[5:].Broadcast(feed)
		}},
		{Name: "TheOnlyOne", Spec: Spec{Relays: 5, Directories: 1}, IsLong: true, RunsAlone: true, Run: func(network *Network, nodes Group) {
			replaceDirectory(network, nodes[0], nodes[1], func() {})
		}},
		{Name: "DamagedAndFetchedAgain", Spec: Spec{Relays: 6, Directories: 4}, IsLong: true, Run: func(network *Network, nodes Group) {
			network.RestartWithIndex(1_500_000)
			network.Nodes.WaitForTips(time.Minute, nodes[4:].Broadcast(feed)...)
			network.Nodes.AllowNeedlessGaps()
			nodes[4:].StartLoad(20, feed)
			damaged := nodes[3]
			damaged.Kill()
			network.CheckNoError(os.Remove(damaged.FindFiles(directorydb.IndexDirectoryName + "/*.segment")[0]))
			damaged.CheckRefusal("delete "+directorydb.IndexDirectoryName, damaged.Service...)
			network.CheckNoError(os.RemoveAll(filepath.Join(damaged.Config.DataDir, directorydb.IndexDirectoryName)))
			damaged.Start()
			nodes[2].Kill() // The quorum now needs the repaired directory.
			nodes[4:].Broadcast(feed)
		}},
		{Name: "KilledDuringTheTransfer", Spec: Spec{Relays: 5, Directories: 1}, IsLong: true, Run: func(network *Network, nodes Group) {
			replaceDirectory(network, nodes[0], nodes[1], func() {
				for segmentCount, victim := range []*Node{nodes[1], nodes[0], nodes[1]} {
					network.WaitUntil(time.Minute, "a further segment", func() bool {
						return len(nodes[1].ListFiles(directorydb.IndexDirectoryName+"/*.segment")) > segmentCount
					})
					victim.Kill()
					victim.Start()
				}
			})
		}},
	})
}
