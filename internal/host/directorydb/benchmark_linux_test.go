package directorydb

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/host/diskio"
)

var indexLength = flag.Uint64("index-length", 3_000_000, "the number of records with which BenchmarkCheckpoint starts; each needs 47 bytes of disk")

// countWrittenBytes returns what this process has sent to the disk, or 0 without procfs.
func countWrittenBytes() uint64 {
	process, _ := procfs.Self()
	counters, _ := process.IO()
	return counters.WriteBytes
}

func appendChunk(database *Database, chunk directory.IndexChunk) (stored chain.Range) {
	stored.End = chunk.GetSpan().End
	database.WriteIndex(directory.IndexWrite{Chunks: []directory.IndexChunk{chunk}, Extent: directory.IndexExtent{Stored: stored}})
	return stored
}

// BenchmarkCheckpoint measures the lookups and the sync of the index for one checkpoint of the peak load.
func BenchmarkCheckpoint(b *testing.B) {
	const maxUnsyncedCount = 64
	dataDirectory, random, stored := b.TempDir(), rand.New(rand.NewPCG(1, 0)), chain.Range{}
	requireNoError(b, Create(dataDirectory, [32]byte{}))
	database, err := Open(diskio.OS{}, dataDirectory, discardLogger)
	requireNoError(b, err)
	start := time.Now()
	for count := uint64(0); stored.Count() < *indexLength; count++ {
		stored = appendChunk(database, newRandomChunk(random, chain.Range{First: stored.End, End: stored.End + chain.IndexChunkLength}))
		requireNoError(b, awaitSynced(database, max(count, maxUnsyncedCount)-maxUnsyncedCount))
	}
	requireNoError(b, database.Close())
	fillDuration, fillSize, start := time.Since(start), countWrittenBytes(), time.Now()
	database, err = Open(diskio.OS{}, dataDirectory, discardLogger)
	requireNoError(b, err)
	defer diskio.CloseQuietly(database)
	b.Logf("%d records: %.0f a second and %d written bytes each in bulk; the start takes %v", stored.End, float64(stored.End)/fillDuration.Seconds(), fillSize/stored.Count(), time.Since(start))
	time.Sleep(time.Second) // The start rewrites the journal.
	size := int64(0)
	for _, path := range listIndexFiles(b, dataDirectory, "*") {
		fileSize, _ := diskio.GetFileSize(diskio.OS{}, path)
		size += fileSize
	}
	b.Logf("the files have %d bytes", size)
	b.Run("cached", func(b *testing.B) { measureCheckpoints(b, database, random, func() {}) })
	b.Run("uncached", func(b *testing.B) {
		measureCheckpoints(b, database, random, func() { evictSegments(b, dataDirectory) })
	})
}

func measureCheckpoints(b *testing.B, database *Database, random *rand.Rand, prepare func()) {
	const listingCount = 50
	var durations []time.Duration
	stored := database.GetIndexExtent().Stored
	firstSize, firstEnd := countWrittenBytes(), stored.End
	for b.Loop() {
		prepare()
		chunk := newRandomChunk(random, chain.Range{First: stored.End, End: min(stored.End+listingCount, (stored.End/chain.IndexChunkLength+1)*chain.IndexChunkLength)})
		start, count := time.Now(), database.CountSynced()
		_, err := awaitRead(func() (_ bool, err error) {
			for key := range chunk.ListKeys() {
				_, lookupErr := database.FindPositions(key)
				err = errors.Join(err, lookupErr)
			}
			return false, err
		})
		stored = appendChunk(database, chunk)
		requireNoError(b, errors.Join(err, awaitSynced(database, count+1)))
		durations = append(durations, time.Since(start))
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(countWrittenBytes()-firstSize)/float64(stored.End-firstEnd), "written-B/listing")
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
}

func listIndexFiles(b *testing.B, dataDirectory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, IndexDirectoryName, pattern))
	requireNoError(b, err)
	return paths
}

func evictSegments(b *testing.B, dataDirectory string) {
	for _, path := range listIndexFiles(b, dataDirectory, "*.segment") {
		file, err := os.Open(path)
		requireNoError(b, err)
		requireNoError(b, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
}
