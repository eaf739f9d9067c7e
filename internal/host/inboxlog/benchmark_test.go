package inboxlog

import (
	"flag"
	"runtime"
	"testing"

	"treecast/internal/testutil/require"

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
			require.NoError(b, store.WaitForEntries(b.Context(), after))
		}
	}
}

// getSerial returns the serial that newMessage has put after the version, hour and sequence.
func getSerial(stored *message.Message) int { return int(byteOrder.Uint64(stored.Bytes()[1+4+4:])) }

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
	require.NoError(b, store.Close())
}

func BenchmarkFullLog(b *testing.B) {
	count, directory, emptyHeapSize := *benchmarkEntryCount, b.TempDir(), getHeapSize()
	store := openStore(b, directory, Options{})
	log := store.Log()
	fillLog(b, store, count, message.MaxPayloadSize)
	heapSize := getHeapSize() - emptyHeapSize

	for _, lookup := range []struct {
		name                  string
		first, step, keyCount int
	}{
		// These are more keys than the cache of lookups holds.
		{"FindOld", 0, count / 20_000, 10_000}, {"FindMissing", count, 1, 100_000},
		{"FindRecent", count - 1000, 1, 1000},
	} {
		keys := make([]message.Key, lookup.keyCount)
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
	for name, step := range map[string]int{"ReadOldMessage": 7919, "ReadConsecutiveMessages": 1} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				position := i * step % (count / 2)
				require.Equal(b, "serial", getSerial(readMessage(b, log, inbox.Position(position))), position)
			}
		})
	}
	b.Run("PageAll", func(b *testing.B) {
		require.NoError(b, store.log.commit())
		b.SetBytes(int64(count) * message.MaxPayloadSize)
		for b.Loop() {
			for after, position := "", 0; position < count; {
				entries, nextCursor, err := store.ReadEntries(after, 1000)
				require.NoError(b, err)
				for _, entry := range entries {
					if serial := getSerial(entry.Message); serial != position {
						b.Fatalf("position %d has the serial %d", position, serial)
					}
					position++
				}
				after = nextCursor
			}
		}
	})
	require.NoError(b, store.Close())
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			reopened := openStore(b, directory, Options{})
			b.StopTimer()
			require.Equal(b, "End", int(reopened.Log().End()), count)
			require.NoError(b, reopened.Close())
			b.StartTimer()
		}
		b.ReportMetric(heapSize/(1<<20), "MiB-heap-after-fill")
	})
}
