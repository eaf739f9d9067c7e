package directorydb

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/disktest"
)

const (
	testDirectory     = "/data"
	testSegmentLength = chain.IndexChunkLength
	testSlackSize     = 4096
)

var (
	testSeed      = bytes.Repeat([]byte{7}, ed25519.SeedSize)
	discardLogger = slog.New(slog.DiscardHandler)
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createTestFiles(t testing.TB) *disktest.FileSystem {
	files := disktest.NewFileSystem()
	requireNoError(t, createDatabase(files, testDirectory, testSegmentLength, testSeed, nil))
	return files
}

func openTestDatabase(files diskio.FileSystem) (*Database, error) {
	return openDatabase(files, testDirectory, discardLogger, testSlackSize)
}

func awaitRead[Value any](read func() (Value, error)) (Value, error) {
	for ; ; time.Sleep(100 * time.Microsecond) {
		if value, err := read(); !errors.Is(err, directory.ErrReadPending) {
			return value, err
		}
	}
}

// awaitSynced returns the error that keeps count writes from being synced, if there is one.
func awaitSynced(database *Database, count uint64) error {
	for ; database.CountSynced() < count; time.Sleep(100 * time.Microsecond) {
		if err := database.Err(); err != nil && !errors.Is(err, errTimeout) {
			return err
		}
	}
	return nil
}

func newRandomChunk(random *rand.Rand, span chain.Range) directory.IndexChunk {
	chunk := newAbsentChunk(span)
	chunk.PreviousHash[0] = byte(1 + random.IntN(255))
	for offset := range chunk.Records {
		record := &chunk.Records[offset]
		for start := 0; start < len(record.ID); start += 8 {
			byteOrder.PutUint64(record.ID[start:], random.Uint64())
		}
		if record.CheckpointHour = message.Hour(500_000 + random.IntN(2)); random.IntN(3) == 0 {
			record.PredecessorDistance = chain.Position(random.Uint64N(uint64(span.First) + uint64(offset) + 1))
		}
	}
	return chunk
}

// workload is a sequence of writes that appends, overwrites, fetches and expires records, between writes of values.
type workload struct {
	writes []queuedWrite
	// keys are a sample of the written ones, and end follows all positions.
	keys []directory.IndexKey
	end  chain.Position
}

func newWorkload(seed uint64, writeCount int) *workload {
	random, load, stored := rand.New(rand.NewPCG(seed, 0)), &workload{}, chain.Range{}
	for range writeCount {
		if random.IntN(3) == 0 {
			batch := []directory.Change{{Key: []byte{byte(random.IntN(4))}}, {Key: []byte{byte(random.IntN(4))}, Value: bytes.Repeat([]byte{byte(len(load.writes))}, random.IntN(6000))}}
			load.writes = append(load.writes, queuedWrite{batch: batch})
			continue
		}
		switch random.IntN(8) {
		case 0:
			stored.End -= chain.Position(random.Uint64N(min(stored.Count(), 2*testSegmentLength) + 1))
		case 1:
			stored.First = max(stored.First, stored.End/2/testSegmentLength*testSegmentLength)
		}
		write := &directory.IndexWrite{ExpiredEnd: stored.First}
		for end := stored.End + 1 + chain.Position(random.IntN(testSegmentLength)); stored.End < end; {
			chunk := newRandomChunk(random, chain.Range{First: stored.End, End: min(end, (stored.End/chain.IndexChunkLength+1)*chain.IndexChunkLength)})
			write.Chunks, stored.End = append(write.Chunks, chunk), chunk.GetSpan().End
			for key, position := range chunk.ListKeys() {
				if position%256 == 0 || position == stored.End-1 {
					load.keys = append(load.keys, key)
				}
			}
		}
		write.Extent, load.end = directory.IndexExtent{Stored: stored}, max(load.end, stored.End)
		load.writes = append(load.writes, queuedWrite{indexWrite: write})
	}
	return load
}

func (write queuedWrite) submitTo(storage directory.Storage) {
	if write.indexWrite != nil {
		storage.WriteIndex(*write.indexWrite)
	} else {
		storage.Write(write.batch)
	}
}

// content is all that the reads of a Storage show.
type content struct {
	values    []directory.Change
	extent    directory.IndexExtent
	hashes    []chain.Hash
	positions [][]chain.Position
}

func (load *workload) readContent(storage directory.Storage) (content, error) {
	read := content{values: storage.ListValues(), extent: storage.GetIndexExtent()}
	for first := chain.Position(0); first < load.end; first += chain.IndexChunkLength {
		for _, span := range []chain.Range{{First: first, End: first + chain.IndexChunkLength}, {First: first + 63, End: first + 129}} {
			chunk, err := awaitRead(func() (directory.IndexChunk, error) { return storage.ReadIndex(span) })
			if err != nil {
				return read, err
			}
			read.hashes = append(read.hashes, sha256.Sum256(appendRecords(chunk.PreviousHash[:], chunk.Records)))
		}
	}
	for _, key := range load.keys {
		positions, err := awaitRead(func() ([]chain.Position, error) { return storage.FindPositions(key) })
		if err != nil {
			return read, err
		}
		read.positions = append(read.positions, slices.Sorted(slices.Values(positions)))
	}
	return read, nil
}

// listExpected returns the content after each number of writes.
func (load *workload) listExpected() (expected []content) {
	model := memorylog.NewDirectoryStorage(nil)
	for index := 0; ; index++ {
		read, _ := load.readContent(model)
		if expected = append(expected, read); index == len(load.writes) {
			return expected
		}
		load.writes[index].submitTo(model)
		model.Sync()
	}
}

// submitAll syncs two writes at a time until one fails.
func (load *workload) submitAll(database *Database) (submittedCount int, err error) {
	for pair := range slices.Chunk(load.writes, 2) {
		for _, write := range pair {
			write.submitTo(database)
		}
		submittedCount += len(pair)
		if err = awaitSynced(database, uint64(submittedCount)); err != nil {
			break
		}
	}
	return submittedCount, err
}

func TestReadsSeeEverySyncedWriteAndSurviveRestarts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		files, load := createTestFiles(t), newWorkload(seed, 40)
		database, err := openTestDatabase(files)
		requireNoError(t, err)
		for index, expected := range load.listExpected()[1:] {
			count := database.CountSynced()
			load.writes[index].submitTo(database)
			if index%7 == 6 {
				requireNoError(t, database.Close())
				database, err = openTestDatabase(files)
			} else {
				err = awaitSynced(database, count+1)
			}
			requireNoError(t, err)
			if actual, err := load.readContent(database); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d: the content differs from the model after write %d, with the error %v", seed, index, err)
			}
		}
		if requireNoError(t, database.Close()); !bytes.Equal(database.GetKey().Seed(), testSeed) || files.OpenCount != 0 {
			t.Errorf("the seed is %x, and %d files are open", database.GetKey().Seed(), files.OpenCount)
		}
	}
}

func TestPowerLossAtEveryOperationKeepsAPrefixWithAllSyncedWrites(t *testing.T) {
	t.Parallel()
	load := newWorkload(4, 18)
	expected := load.listExpected()
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		files := createTestFiles(t)
		database, err := openTestDatabase(files)
		requireNoError(t, err)
		files.HaltAfter(operationCount)
		submittedCount, err := load.submitAll(database)
		isComplete = errors.Join(err, database.Close()) == nil
		if files.SetFault(nil); operationCount%3 == 0 {
			// The process is killed first, and the power fails during the recovery.
			files.HaltAfter(operationCount % 20)
			if recovered, err := openTestDatabase(files); err == nil {
				_ = recovered.Close()
			}
			files.SetFault(nil)
		}
		files.LosePower(uint64(operationCount))
		recovered, err := openTestDatabase(files)
		requireNoError(t, err)
		actual, err := load.readContent(recovered)
		requireNoError(t, errors.Join(err, recovered.Close()))
		if !slices.ContainsFunc(expected[database.CountSynced():submittedCount+1], func(allowed content) bool { return reflect.DeepEqual(actual, allowed) }) {
			t.Fatalf("after %d operations, the content is that of none of the writes from %d to %d", operationCount, database.CountSynced(), submittedCount)
		}
	}
}

func TestFailedOperationsAreRepeatedWithoutALoss(t *testing.T) {
	t.Parallel()
	load := newWorkload(4, 18)
	expected := load.listExpected()[len(load.writes)]
	for seed := range uint64(20) {
		files, random := createTestFiles(t), rand.New(rand.NewPCG(seed, 0))
		database, err := openTestDatabase(files)
		requireNoError(t, err)
		// This test commits by itself, to retry without a delay.
		close(database.stopped)
		database.goroutines.Wait()
		files.SetFault(func(disktest.Operation, string) error { return []error{syscall.EIO, nil}[min(random.IntN(12), 1)] })
		for _, write := range load.writes {
			write.submitTo(database)
			for isDone := false; !isDone; _ = database.compact() {
				isDone, _ = database.commitNext()
			}
		}
		database.index.close()
		files.SetFault(nil)
		files.LosePower(seed)
		database, err = openTestDatabase(files)
		requireNoError(t, err)
		if actual, err := load.readContent(database); errors.Join(err, database.Close()) != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed %d: the content differs from the model, with the error %v", seed, err)
		}
	}
}

func TestDamageGivesAnErrorOrTheRightAnswer(t *testing.T) {
	t.Parallel()
	intact, load, random := createTestFiles(t), newWorkload(4, 18), rand.New(rand.NewPCG(1, 0))
	database, err := openTestDatabase(intact)
	requireNoError(t, err)
	_, err = load.submitAll(database)
	requireNoError(t, errors.Join(err, database.Close()))
	index := newIndexStore(intact, filepath.Join(testDirectory, IndexDirectoryName))
	requireNoError(t, errors.Join(index.load(), index.writeManifest())) // This removes the unused files.
	index.close()
	expected, paths := load.listExpected()[len(load.writes)], slices.Sorted(maps.Keys(intact.Cached))
	if len(intact.FindPaths(".segment")) == 0 {
		t.Fatalf("the files are %v; expected a segment", paths)
	}
	for _, path := range paths {
		errorCount := 0
		for round := range 40 {
			files, size := intact.Clone(), len(intact.Cached[path].Cached)
			offset := []int{random.IntN(size), size - 1 - random.IntN(min(size, 25_000)), random.IntN(20), size - 1}[round%4]
			files.ModifyFile(path, func(data []byte) []byte {
				if round%5 == 4 {
					return data[:offset]
				}
				data[offset] ^= 1 << random.IntN(8)
				return data
			})
			var actual content
			database, err := openTestDatabase(files)
			if err == nil {
				actual, err = load.readContent(database)
				requireNoError(t, database.Close())
			}
			if err != nil {
				errorCount++
			}
			// Without its magic, the first file is left to the migration, which finds no such path.
			isReported := errors.Is(err, diskformat.ErrCorrupt) || errors.Is(err, diskformat.ErrUnknownVersion) || offset < diskformat.MagicSize && err != nil
			if err == nil && !reflect.DeepEqual(actual, expected) || err != nil && (!isReported || !strings.Contains(err.Error(), path)) {
				t.Fatalf("damage at offset %d of %s gives a wrong answer, or the error %v", offset, path, err)
			}
		}
		if errorCount < 10 {
			t.Errorf("%d of 40 damages of %s are reported; expected at least 10", errorCount, path)
		}
	}
}

func TestMissingSegmentIsReportedAndADeletedIndexIsEmpty(t *testing.T) {
	t.Parallel()
	files, load := createTestFiles(t), newWorkload(4, 18)
	database, err := openTestDatabase(files)
	requireNoError(t, err)
	_, err = load.submitAll(database)
	requireNoError(t, errors.Join(err, database.Close()))
	for _, path := range files.FindPaths(".segment") {
		requireNoError(t, files.Remove(path))
	}
	if _, err = openTestDatabase(files); !errors.Is(err, diskformat.ErrCorrupt) || !strings.Contains(err.Error(), "delete "+IndexDirectoryName) {
		t.Fatalf("the error is %v; expected damage, and the advice to delete the index", err)
	}
	requireNoError(t, files.Remove(filepath.Join(testDirectory, IndexDirectoryName, indexJournalName)))
	database, err = openTestDatabase(files)
	requireNoError(t, err)
	defer diskio.CloseQuietly(database)
	if extent := database.GetIndexExtent(); extent != (directory.IndexExtent{}) || !reflect.DeepEqual(database.ListValues(), load.listExpected()[len(load.writes)].values) {
		t.Errorf("the extent is %v; expected none, and all values", extent)
	}
}

func TestFilesStopGrowingAtASteadyLoad(t *testing.T) {
	t.Parallel()
	const keptCount = 5
	files, random := createTestFiles(t), rand.New(rand.NewPCG(1, 0))
	database, err := openTestDatabase(files)
	requireNoError(t, err)
	for number := range chain.Position(60) {
		span := chain.Range{First: number * testSegmentLength, End: (number + 1) * testSegmentLength}
		database.WriteIndex(directory.IndexWrite{Chunks: []directory.IndexChunk{newRandomChunk(random, span)}, ExpiredEnd: (max(number, keptCount) - keptCount) * testSegmentLength})
		database.Write([]directory.Change{{Key: []byte("entry"), Value: make([]byte, 100_000)}})
		requireNoError(t, awaitSynced(database, 2*uint64(number+1)))
	}
	requireNoError(t, database.Close())
	size := 0
	for _, file := range files.Cached {
		size += len(file.Cached)
	}
	if limit := 3 * keptCount * testSegmentLength * 50; size > limit {
		t.Errorf("the files have %d bytes; expected at most %d", size, limit)
	}
}

func TestCreatedKeyIsKeptAndNeverReused(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	createKey := func(expectedSize int) chain.DirectoryKey {
		database, err := Open(diskio.OS{}, dataDirectory, discardLogger)
		if requireNoError(t, err); len(database.GetKey()) != expectedSize {
			t.Fatalf("the opened key has %d bytes; expected %d", len(database.GetKey()), expectedSize)
		}
		key, err := database.CreateKey()
		if requireNoError(t, err); expectedSize == 0 && database.GetIndexExtent() != (directory.IndexExtent{}) {
			t.Error("a new database has an index")
		}
		database.WriteIndex(directory.IndexWrite{Extent: directory.IndexExtent{Stored: chain.Range{First: 1, End: 1}}})
		requireNoError(t, database.Close())
		return key
	}
	key := createKey(0)
	if createKey(ed25519.PrivateKeySize) != key {
		t.Error("a restart has changed the key")
	}
	if requireNoError(t, diskio.RemoveFile(filepath.Join(dataDirectory, FileName))); createKey(0) == key {
		t.Error("a deleted database has kept its key")
	}
}

// gatedFiles holds up the reads and syncs of its files while gate is locked.
type gatedFiles struct {
	diskio.FileSystem
	gate         sync.RWMutex
	waitingCount atomic.Int32
}

type gatedFile struct {
	diskio.File
	files *gatedFiles
}

func (files *gatedFiles) OpenFile(path string, flag int, mode fs.FileMode) (diskio.File, error) {
	file, err := files.FileSystem.OpenFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	return gatedFile{file, files}, nil
}

func (files *gatedFiles) passGate() {
	files.waitingCount.Add(1)
	files.gate.RLock()
	defer files.gate.RUnlock()
	files.waitingCount.Add(-1)
}

func (file gatedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file.files.passGate()
	return file.File.ReadAt(buffer, offset)
}

func (file gatedFile) SyncData() error {
	file.files.passGate()
	return file.File.SyncData()
}

func TestHangingDiskBlocksNoCallAndIsReported(t *testing.T) {
	t.Parallel()
	files, random := &gatedFiles{FileSystem: disktest.NewFileSystem()}, rand.New(rand.NewPCG(1, 0))
	chunk := newRandomChunk(random, chain.Range{End: testSegmentLength})
	requireNoError(t, createDatabase(files, testDirectory, testSegmentLength, testSeed, func(_ *valueStore, index *indexStore) error {
		err := index.commitWrites([]directory.IndexWrite{{Chunks: []directory.IndexChunk{chunk, newRandomChunk(random, chain.Range{First: testSegmentLength, End: testSegmentLength + 1})}}})
		index.startSealing()
		return errors.Join(err, index.finishSealing(), index.writeManifest())
	}))
	database, err := openTestDatabase(files)
	requireNoError(t, err)
	files.gate.Lock()
	database.Write([]directory.Change{{Key: []byte("key"), Value: []byte("value")}})
	for _, record := range chunk.Records[:concurrentLookupCount] {
		if _, err := database.FindPositions(directory.IndexKey{ID: record.ID}); !errors.Is(err, directory.ErrReadPending) {
			t.Errorf("a lookup gives %v; expected that it is pending", err)
		}
	}
	for deadline := time.Now().Add(time.Minute); database.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	if err, count := database.Err(), files.waitingCount.Load(); !errors.Is(err, errTimeout) || count <= concurrentLookupCount || database.CountSynced() > 0 || len(database.ListValues()) > 0 {
		t.Errorf("the error is %v with %d accesses in progress; expected a timeout, a sync and %d lookups", err, count, concurrentLookupCount)
	}
	files.gate.Unlock()
	positions, err := awaitRead(func() ([]chain.Position, error) {
		return database.FindPositions(directory.IndexKey{ID: chunk.Records[5].ID})
	})
	if requireNoError(t, errors.Join(err, awaitSynced(database, 1), database.Close())); fmt.Sprint(positions) != "[5]" {
		t.Errorf("the positions are %v; expected 5", positions)
	}
}

// FuzzReplayRecord covers what a journal's checksums let through.
func FuzzReplayRecord(f *testing.F) {
	f.Add(encodeBatch([]directory.Change{{Key: []byte("a")}, {Key: []byte("b"), Value: []byte{}}}))
	f.Add(encodeWrite(directory.IndexWrite{Chunks: []directory.IndexChunk{newRandomChunk(rand.New(rand.NewPCG(1, 0)), chain.Range{First: 4094, End: 4096})}}))
	f.Add(codec.AppendList(codec.Append(nil, manifest{SegmentLength: testSegmentLength}), []segmentName{{1, 1}}))
	f.Fuzz(func(t *testing.T, record []byte) {
		files := disktest.NewFileSystem()
		index := newIndexStore(files, testDirectory)
		index.segmentLength = testSegmentLength
		for _, replay := range []func([]byte) error{newValueStore(files, FileName, testSeed).replayRecord, index.replayRecord, newIndexStore(files, testDirectory).replayRecord} {
			if err := replay(record); err != nil && !errors.Is(err, diskformat.ErrCorrupt) {
				t.Errorf("the error is %v; expected damage", err)
			}
		}
	})
}

func FuzzOpenJournal(f *testing.F) {
	path := filepath.Join(testDirectory, FileName)
	intact := createTestFiles(f)
	f.Add(intact.Cached[path].Cached)
	f.Fuzz(func(t *testing.T, data []byte) {
		files := disktest.NewFileSystem()
		files.Cached[path] = disktest.NewSyncedInode(data)
		values := newValueStore(files, path, nil)
		if values.journal.open(values.replayRecord) == nil && len(values.seed) != ed25519.SeedSize {
			t.Error("the journal has opened without a key")
		}
	})
}
