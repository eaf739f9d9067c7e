package timing

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"treecast/internal/format/message"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
)

// evictFromPageCache makes the next read of each file under directory go to the disk.
func evictFromPageCache(b *testing.B, directory string) {
	requireNoError(b, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}))
}

// BenchmarkStartUp times a node from its execution, after a kill, until its API has
// served a message. The log is at the default retention size.
func BenchmarkStartUp(b *testing.B) {
	large := newLargeNode(b)
	fillLogs(b, large.Operator, config.DefaultRetentionBytes/(message.MaxPayloadSize+128), 1, large.settings.DataDir)
	for _, cache := range []string{"warm", "cold"} {
		b.Run("cache="+cache, func(b *testing.B) {
			for b.Loop() {
				if b.StopTimer(); cache == "cold" {
					evictFromPageCache(b, filepath.Dir(large.configFile))
				}
				b.StartTimer()
				_, kill := large.start(b)
				if page, err := large.ReadPage(b.Context(), "", 2); err != nil || len(page.Entries) != 2 {
					b.Fatalf("got %d entries and error %v; expected 2", len(page.Entries), err)
				}
				kill()
			}
		})
	}
}

// BenchmarkCatchUp times a node with an empty disk until it has the logs of its 8
// neighbors and is ready.
func BenchmarkCatchUp(b *testing.B) {
	const nodeCount, messageCount = 9, 60_000
	executable := buildExecutable(b)
	for _, test := range []struct {
		name          string
		uploadMbitS   float64
		channelLength int
	}{{"upload=20/channel=1", 20, 1}, {"upload=1000/channel=1", 1000, 1}, {"upload=1000/channel=32", 1000, 32}} {
		b.Run(test.name, func(b *testing.B) {
			network, err := devnet.Generate(b.TempDir(), devnet.Spec{NodeCount: nodeCount, EditConfig: func(_ int, node *config.Node) {
				node.UploadMbitsPerSecond = test.uploadMbitS
			}})
			requireNoError(b, err)
			defer network.Close()
			var directories []string
			for _, node := range network.Nodes {
				directories = append(directories, node.Config.DataDir)
			}
			operator, err := config.ReadOperatorKey(filepath.Join(network.Directory, "operator.key"))
			requireNoError(b, err)
			ids := fillLogs(b, operator, messageCount, test.channelLength, directories...)
			cluster, last := devnet.NewCluster(network, devnet.NewNodeCommandFunc(executable)), network.Nodes[nodeCount-1]
			defer cluster.StopAll()
			requireNoError(b, cluster.StartAll(b.Context()))
			requireNoError(b, network.AppointDirectories(b.Context(), network.Directories))
			for b.Loop() {
				b.StopTimer()
				cluster.KillNode(last.Index)
				requireNoError(b, os.RemoveAll(last.Config.DataDir))
				b.StartTimer()
				start := time.Now()
				requireNoError(b, cluster.StartNode(last.Index))
				requireNoError(b, cluster.WaitUntilReady(b.Context(), last.Index))
				waitUntil(b, "the history", func() bool {
					status, err := last.Client.GetStatus(b.Context())
					return err == nil && status.Chain.MissingCount == 0
				})
				b.StopTimer()
				b.ReportMetric(messageCount/time.Since(start).Seconds(), "messages/s")
				entries, err := last.WaitForMessages(b.Context(), messageCount)
				requireNoError(b, err)
				seen := map[string]bool{}
				for _, entry := range entries {
					if !ids[entry.ID] || seen[entry.ID] {
						b.Fatalf("message %s is unknown or repeated", entry.ID)
					}
					seen[entry.ID] = true
				}
				b.StartTimer()
			}
		})
	}
}
