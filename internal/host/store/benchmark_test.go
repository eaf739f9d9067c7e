package store

import (
	"flag"
	"runtime"
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

var benchmarkEntryCount = flag.Int("entries", 100_000, "the number of entries in the benchmarks' log")

// fillLog appends count messages as the core does: it stops while too many are unsynced.
func fillLog(b *testing.B, store *Store, count, payloadSize int) {
	log := store.Log()
	for range count {
		log.AppendMessage(newMessage(int(log.End()), 1, payloadSize), clock.Network(log.End()))
		for after := store.EndCursor(); log.End()-log.SyncedEnd() > inbox.Position(2<<20/(payloadSize+200)); after = store.EndCursor() {
			requireNoError(b, store.WaitForEntries(b.Context(), after))
		}
	}
}

func getHeapSize() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkAppend includes building each message, syncs, key merges and retention.
func BenchmarkAppend(b *testing.B) {
	store := openStore(b, b.TempDir(), Options{RetentionSize: 1 << 30})
	b.SetBytes(message.MaxPayloadSize)
	b.ResetTimer()
	fillLog(b, store, b.N, message.MaxPayloadSize)
	requireNoError(b, store.Close())
}

func BenchmarkFullLog(b *testing.B) {
	count, directory, emptyHeapSize := *benchmarkEntryCount, b.TempDir(), getHeapSize()
	store := openStore(b, directory, Options{})
	log := store.Log()
	fillLog(b, store, count, message.MaxPayloadSize)
	heapSize := getHeapSize() - emptyHeapSize

	for _, lookup := range []struct {
		name        string
		first, step int
	}{{"FindRecent", count - 1000, 1}, {"FindOld", 0, count / 2000}, {"FindMissing", count, 1}} {
		keys := make([]message.Key, 1000)
		for i := range keys {
			keys[i] = getKey(log, newMessage(lookup.first+i*lookup.step, 1, message.MaxPayloadSize))
		}
		b.Run(lookup.name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				expected := lookup.first + i%len(keys)*lookup.step
				if position, isFound := findKey(b, log, keys[i%len(keys)]); isFound != (expected < count) || (isFound && int(position) != expected) {
					b.Fatalf("Find returned %d, %v for serial %d", position, isFound, expected)
				}
			}
		})
	}
	b.Run("ReadOldMessage", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			position := i * 7919 % (count / 2)
			tag := readMessage(b, log, inbox.Position(position)).Tag()
			requireEqual(b, "serial", byteOrder.Uint64(tag[:]), uint64(position))
		}
	})
	b.Run("PageAll", func(b *testing.B) {
		requireNoError(b, store.log.commit())
		b.SetBytes(int64(count) * message.MaxPayloadSize)
		for b.Loop() {
			for after, position := "", 0; position < count; {
				entries, nextCursor, err := store.ReadEntries(after, 1000)
				requireNoError(b, err)
				for _, entry := range entries {
					if tag := entry.Message.Tag(); byteOrder.Uint64(tag[:]) != uint64(position) {
						b.Fatalf("position %d has the tag %v", position, tag)
					}
					position++
				}
				after = nextCursor
			}
		}
	})
	requireNoError(b, store.Close())
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			reopened := openStore(b, directory, Options{})
			b.StopTimer()
			requireEqual(b, "End", int(reopened.Log().End()), count)
			requireNoError(b, reopened.Close())
			b.StartTimer()
		}
		b.ReportMetric(heapSize/(1<<20), "MiB-heap-after-fill")
	})
}
