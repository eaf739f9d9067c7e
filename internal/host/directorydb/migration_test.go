package directorydb

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"treecast/internal/core/counter"
	"treecast/internal/core/directory"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/disktest"
)

// The network of testdata/generate.sh has 8 feeds of 531 tips, and 8 single tips.
const fixtureListingCount, fixtureSuccessorCount = 8 * 532, 8 * 530

func readTestdata(t *testing.T, name string) []byte {
	data, err := os.ReadFile(filepath.Join("testdata", name))
	requireNoError(t, err)
	return data
}

// extractFixture returns the path and the content of a new copy of the bbolt database.
func extractFixture(t *testing.T) (path string, data []byte) {
	reader, err := gzip.NewReader(bytes.NewReader(readTestdata(t, "directory.db.gz")))
	requireNoError(t, err)
	data, err = io.ReadAll(reader)
	path = filepath.Join(t.TempDir(), FileName)
	requireNoError(t, errors.Join(err, os.WriteFile(path, data, diskio.FileMode)))
	return path, data
}

func TestMigratedDirectorySignsTheSameCheckpointsAgain(t *testing.T) {
	t.Parallel()
	path, _ := extractFixture(t)
	database, err := Open(diskio.OS{}, filepath.Dir(path), discardLogger)
	requireNoError(t, err)
	defer diskio.CloseQuietly(database)
	operator, err := hex.DecodeString(string(bytes.TrimSpace(readTestdata(t, "operator-key.txt"))))
	requireNoError(t, err)
	members, err := roster.Parse(readTestdata(t, "roster.bin"), keys.OperatorPublic(operator))
	requireNoError(t, err)
	epoch, err := chain.ParseEpoch(readTestdata(t, "first-epoch.bin"), members.Operator())
	requireNoError(t, err)
	log := memorylog.New(1)
	received := inbox.New(inbox.Config{Roster: members, Log: log, Counters: &counter.Set{}})
	replaying := directory.New(directory.Config{
		Inbox: directory.ViewInbox(received), Storage: database, Random: rand.New(rand.NewPCG(1, 0)), Output: &wire.Output{},
		GetFloodReport: func() wire.FloodReport { return 0 }, SetPeers: func([]roster.Index) {},
	})
	now, deadline := clock.Instant{Local: 1}, time.Now().Add(time.Minute)
	received.HandleEpoch(now, epoch)
	for ; replaying.Inbox.Chain.Head().Listed.End < fixtureListingCount; now.Local = now.Local.Add(5 * time.Millisecond) {
		received.Tick(now, true)
		replaying.Tick(now, false)
		if log.Sync(); time.Now().After(deadline) {
			t.Fatalf("the head is %+v, and the status %+v", replaying.Inbox.Chain.Head(), replaying.GetStatus())
		}
	}
	// The released program has stored the same bytes, whose IndexHash covers every record.
	last, err := replaying.Inbox.Chain.LoadCheckpoint(fixtureListingCount - 1)
	if requireNoError(t, err); !bytes.Contains(readTestdata(t, "last-checkpoints.bin"), last.Bytes()) || bytes.Contains(bytes.Join(listValues(database), nil), last.Bytes()) {
		t.Errorf("checkpoint %d differs from the released program's, or is not a result of the replay", last.Height)
	}
	keyCount := 0
	for _, span := range []chain.Range{{End: chain.IndexChunkLength}, {First: chain.IndexChunkLength, End: fixtureListingCount}} {
		chunk, err := awaitRead(func() (directory.IndexChunk, error) { return database.ReadIndex(span) })
		requireNoError(t, err)
		for key, expected := range chunk.ListKeys() {
			positions, err := awaitRead(func() ([]chain.Position, error) { return database.FindPositions(key) })
			if keyCount++; err != nil || len(positions) != 1 || positions[0] != expected {
				t.Fatalf("the positions of %v are %v, with the error %v; expected %d", key, positions, err, expected)
			}
		}
	}
	if keyCount != fixtureListingCount+fixtureSuccessorCount {
		t.Errorf("the index has %d keys; expected %d", keyCount, fixtureListingCount+fixtureSuccessorCount)
	}
}

func listValues(database *Database) (values [][]byte) {
	for _, change := range database.ListValues() {
		values = append(values, change.Value)
	}
	return values
}

func readMigrated(t *testing.T, files diskio.FileSystem, dataDirectory string) (content, error) {
	database, err := Open(files, dataDirectory, discardLogger)
	if err != nil {
		return content{}, err
	}
	read, err := (&workload{end: fixtureListingCount}).readContent(database)
	read.values = append(read.values, directory.Change{Value: database.GetKey()})
	requireNoError(t, errors.Join(err, database.Close()))
	return read, nil
}

// bbolt reads the real file, and the migration writes to the one in memory.
func TestMigrationSurvivesAPowerLossAtEveryOperation(t *testing.T) {
	t.Parallel()
	path, data := extractFixture(t)
	original := disktest.NewFileSystem()
	original.Cached[path] = disktest.NewSyncedInode(data)
	expected, err := readMigrated(t, original.Clone(), filepath.Dir(path))
	requireNoError(t, err)
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		files := original.Clone()
		files.HaltAfter(operationCount)
		isComplete = migrateDatabase(files, filepath.Dir(path), testSegmentLength, discardLogger) == nil
		files.SetFault(nil)
		files.LosePower(uint64(operationCount))
		if actual, err := readMigrated(t, files, filepath.Dir(path)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("after %d operations, the content differs, with the error %v", operationCount, err)
		}
	}
}

// bbolt would follow a branch that is its own child for ever, or allocate 2^31 overflow pages.
func TestDamagedFileOfAnEarlierReleaseIsReportedAndKept(t *testing.T) {
	t.Parallel()
	path, intact := extractFixture(t)
	source, err := bbolt.Open(path, diskio.FileMode, &bbolt.Options{ReadOnly: true, PreLoadFreelist: true})
	requireNoError(t, err)
	damages := [][]byte{nil, intact[:len(intact)/4], bytes.ReplaceAll(intact, codec.Append(nil, uint64(1)), codec.Append(nil, uint64(2)))}
	requireNoError(t, source.View(func(transaction *bbolt.Tx) error {
		for id := 2; ; id++ {
			page, err := transaction.Page(id)
			if page == nil {
				return err
			}
			damaged := bytes.Clone(intact)
			switch start := id * source.Info().PageSize; {
			case page.Type == "branch":
				binary.NativeEndian.PutUint64(damaged[start+24:], uint64(id))
			case page.Type == "leaf" && id%32 == 0:
				binary.NativeEndian.PutUint32(damaged[start+12:], 1<<31)
			default:
				continue
			}
			damages = append(damages, damaged)
		}
	}))
	requireNoError(t, source.Close())
	for index, damaged := range damages {
		requireNoError(t, os.WriteFile(path, damaged, diskio.FileMode))
		_, err := Open(diskio.OS{}, filepath.Dir(path), discardLogger)
		if kept, _ := os.ReadFile(path); !errors.Is(err, diskformat.ErrCorrupt) || !strings.Contains(err.Error(), path) || !bytes.Equal(kept, damaged) {
			t.Errorf("damage %d gives the error %v; expected one that names the file, and no change of it", index, err)
		}
	}
}
