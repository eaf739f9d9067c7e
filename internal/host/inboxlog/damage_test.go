package inboxlog

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/testutil/disktest"
	"treecast/internal/testutil/propertytest"
	"treecast/internal/testutil/require"
)

func requireKeys(t require.T, log inbox.Log, messages []*message.Message) {
	t.Helper()
	for position, stored := range messages {
		if found, isFound := findKey(t, log, getKey(log, stored)); !isFound || int(found) != position {
			t.Fatalf("Find returned %d, %v; expected position %d", found, isFound, position)
		}
	}
}

// findUnreadable checks that each message is read in order or replaced by a gap,
// and returns the positions of the gaps.
func findUnreadable(t require.T, store *Store, messages []*message.Message) (positions []int) {
	t.Helper()
	entries, _, err := store.ReadEntries("", len(messages)+1)
	require.NoError(t, err)
	require.Equal(t, "entry count", len(entries), len(messages))
	for position, entry := range entries {
		if entry.Gap != nil {
			require.Equal(t, "gap", *entry.Gap, Gap{Reason: GapUnreadable, EntryCount: 1})
			positions = append(positions, position)
		} else {
			requireSameMessage(t, entry.Message, messages[position])
		}
	}
	return positions
}

// Damage to any one file costs no key, and no message apart from the damaged records.
func TestDamageToOneFile(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			files := disktest.NewFileSystem()
			options := Options{Files: files, SegmentSize: 30_000, TailSize: 1, keyFlushCount: 250}
			store := openStore(t, testDirectory, options)
			defer func() { _ = store.Close() }() // After a failure, this ends the goroutines.
			var messages []*message.Message
			for range 7 {
				messages = append(messages, appendMessages(store.Log(), 100, 10)...)
				advanceTime(time.Second)
			}
			isRunning := rapid.Bool().Draw(t, "isRunning")
			if !isRunning {
				killStore(t, store, files)
			}

			suffix := rapid.SampledFrom([]string{segmentSuffix, indexSuffix, keyFileSuffix}).Draw(t, "suffix")
			paths := files.FindPaths(suffix)
			path := paths[rapid.IntRange(0, len(paths)-1).Draw(t, "fileIndex")]
			damage := rapid.SampledFrom([]string{"flip", "zero", "truncate", "delete"}).Draw(t, "damage")
			files.ModifyFile(path, func(data []byte) []byte {
				offset := len(data) - 1 - int(rapid.Uint64().Draw(t, "offset")%uint64(len(data)))
				switch damage {
				case "flip":
					data[offset] ^= 1
				case "zero":
					clear(data[offset:min(offset+4096, len(data))])
				default:
					return data[:offset]
				}
				return data
			})
			if damage == "delete" {
				require.NoError(t, files.Remove(path))
			}

			if !isRunning {
				store = openStore(t, testDirectory, options)
			} else if rapid.Bool().Draw(t, "mergesFirst") && suffix == keyFileSuffix {
				messages = append(messages, appendMessages(store.Log(), 300, 10)...)
				advanceTime(time.Second)
			}
			for range 2 {
				requireKeys(t, store.Log(), messages)
				unreadableCount := len(findUnreadable(t, store, messages))
				if (suffix != segmentSuffix && unreadableCount > 0) || (damage == "flip" && unreadableCount > 1) {
					t.Fatalf("%d entries are unreadable", unreadableCount)
				}
				advanceTime(time.Second)
				require.NoError(t, store.Err())
				require.NoError(t, store.Close())
				store = openStore(t, testDirectory, options)
				messages = append(messages, appendMessages(store.Log(), 1, 10)...)
				advanceTime(time.Second)
			}
		})
	})
}

func TestLaterBatchProvesThatDamagedRecordWasSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{Files: files})
		messages := appendMessages(store.Log(), 3, 100)
		advanceTime(time.Second)
		messages = append(messages, appendMessages(store.Log(), 3, 100)...)
		advanceTime(time.Second)
		killStore(t, store, files)
		require.NoError(t, files.Remove(files.FindPaths(indexSuffix)[0]))
		files.ModifyFile(files.FindPaths(segmentSuffix)[0], func(data []byte) []byte {
			data[len(data)/4] ^= 1
			return data
		})

		store = openStore(t, testDirectory, Options{Files: files})
		if positions := findUnreadable(t, store, messages); !slices.Equal(positions, []int{1}) {
			t.Errorf("the unreadable positions are %v; expected [1]", positions)
		}
		require.NoError(t, store.Close())
	})
}

func TestTransientReadErrorIsNotAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{Files: files, TailSize: 1})
		messages := appendMessages(store.Log(), 3, 100)
		advanceTime(time.Second)
		files.FailOperation(disktest.OperationOpen, syscall.EMFILE)
		if _, _, err := store.ReadEntries("", 3); !errors.Is(err, syscall.EMFILE) {
			t.Errorf("ReadEntries returned %v; expected %v", err, syscall.EMFILE)
		}
		files.SetFault(nil)
		require.Equal(t, "unreadable count", len(findUnreadable(t, store, messages)), 0)
		require.NoError(t, store.Close())
	})
}

func TestBadSectorCostsOnlyItsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := &hookedFileSystem{FileSystem: disktest.NewFileSystem(), beforeRead: func(path string, offset int64) error {
			if strings.HasSuffix(path, segmentSuffix) && offset < 4096 {
				return syscall.EIO
			}
			return nil
		}}
		store := openStore(t, testDirectory, Options{Files: files, TailSize: 1})
		messages := appendMessages(store.Log(), 4, 4096)
		advanceTime(time.Second)
		requireSameMessage(t, readMessage(t, store.Log(), 0), nil)
		requireSameMessage(t, readMessage(t, store.Log(), 1), messages[1])
		if positions := findUnreadable(t, store, messages); !slices.Equal(positions, []int{0}) {
			t.Errorf("the unreadable positions are %v; expected [0]", positions)
		}
		require.NoError(t, store.Close())
	})
}

func TestOpenRefusesInvalidManifest(t *testing.T) {
	path := filepath.Join(testDirectory, logDirectoryName, manifestName)
	flipByte := func(offset int) func(*disktest.FileSystem) {
		return func(files *disktest.FileSystem) {
			files.ModifyFile(path, func(data []byte) []byte { data[offset] ^= 4; data[len(data)/2+offset] ^= 4; return data })
		}
	}
	for name, test := range map[string]struct {
		damage   func(*disktest.FileSystem)
		expected error
	}{
		"version": {flipByte(diskformat.HeaderSize - 1), diskformat.ErrUnknownVersion},
		"content": {flipByte(60), diskformat.ErrCorrupt},
		"missing": {func(files *disktest.FileSystem) { delete(files.Cached, path) }, diskformat.ErrCorrupt},
	} {
		t.Run(name, func(t *testing.T) {
			files := disktest.NewFileSystem()
			store := openStore(t, testDirectory, Options{Files: files})
			appendMessages(store.Log(), 1, 1)
			require.NoError(t, store.Close())
			test.damage(files)
			if _, err := Open(testDirectory, Options{Network: testNetwork, Files: files}); !errors.Is(err, test.expected) {
				t.Errorf("Open returned %v; expected %v", err, test.expected)
			}
			require.Equal(t, "segment count", len(files.FindPaths(segmentSuffix)), 1)
		})
	}
}

func TestOpenSurvivesTheLossOfEitherPageOfTheManifest(t *testing.T) {
	path := filepath.Join(testDirectory, logDirectoryName, manifestName)
	for _, isReadable := range []bool{false, true} {
		for _, offset := range []int64{0, 4096} {
			runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
				messages := appendMessages(disk.Log(), 3, 10)
				require.NoError(t, disk.Close())
				disk.files.ModifyFile(path, func(data []byte) []byte {
					clear(data[min(int(offset), len(data)):min(int(offset)+4096, len(data))])
					return data
				})
				disk.options.Files = &hookedFileSystem{disk.files, func(readPath string, readOffset int64) error {
					if !isReadable && readPath == path && readOffset == offset {
						return syscall.EIO
					}
					return nil
				}}
				disk.Store = openStore(t, testDirectory, disk.options)
				require.Equal(t, "unreadable count", len(findUnreadable(t, disk.Store, messages)), 0)
				requireKeys(t, disk.Log(), messages)
			})
		}
	}
}

func TestOpenSurvivesATruncatedSecondCopyOfTheManifest(t *testing.T) {
	for _, size := range []int{4096, 4097, 6000, 8191} {
		runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
			messages := appendMessages(disk.Log(), 3, 10)
			require.NoError(t, disk.Close())
			disk.files.ModifyFile(disk.log.getPath(manifestName), func(data []byte) []byte { return data[:size] })
			disk.Store = openStore(t, testDirectory, disk.options)
			require.Equal(t, "unreadable count", len(findUnreadable(t, disk.Store, messages)), 0)
		})
	}
}

// Open deletes the files that the manifest does not list, so it must first make
// that manifest durable.
func TestPowerLossAfterRestartWithUnsyncedManifest(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			files := disktest.NewFileSystem()
			options := Options{Files: files, RetentionAge: time.Hour}
			store := openStore(t, testDirectory, options)
			messages := appendMessages(store.Log(), 3, 1)
			store.Log().SetProgress(&inbox.Progress{LogEnd: 3}, true)
			advanceTime(time.Second)
			files.SetFault(func(called disktest.Operation, _ string) error {
				// The rename that lists the key file in place of the segment is not synced.
				if called == disktest.OperationRename {
					files.Fault = func(called disktest.Operation, _ string) error {
						if called == disktest.OperationSyncDirectory {
							return disktest.ErrHalted
						}
						return nil
					}
				}
				return nil
			})
			allowRetention(store.Log(), clock.Network(2*time.Hour))
			advanceTime(time.Minute)
			killStore(t, store, files)
			store = openStore(t, testDirectory, options)
			require.Equal(t, "segment count", len(files.FindPaths(segmentSuffix)), 0)
			killStore(t, store, files)
			files.LosePower(seed)

			store = openStore(t, testDirectory, options)
			requireKeys(t, store.Log(), messages)
			require.NoError(t, store.Close())
		})
	}
}

func TestUndeletableFilePreventsNeitherTheStartNorOtherDeletions(t *testing.T) {
	runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
		var undeletable string
		disk.files.SetFault(func(called disktest.Operation, path string) error {
			if called == disktest.OperationRemove && filepath.Ext(path) == indexSuffix && (undeletable == "" || path == undeletable) {
				undeletable = path
				return syscall.EPERM
			}
			return nil
		})
		appendMessages(disk.Log(), 20, 10)
		allowRetention(disk.Log(), clock.Network(2*time.Hour))
		advanceTime(time.Minute)
		require.Equal(t, "segment count", len(disk.files.FindPaths(segmentSuffix)), 0)
		require.NoError(t, disk.Close())
		disk.Store = openStore(t, testDirectory, disk.options)
		advanceTime(time.Second)
		require.Error(t, disk.Err(), syscall.EPERM)

		history := newMessage(20, 1, 10)
		disk.log.MarkHistory(history.Fingerprint(), 0)
		disk.Log().AppendMessage(history, 0)
		advanceTime(time.Minute)
		require.Equal(t, "the history's file exists", disk.files.Cached[disk.log.getPath(historyName)] != nil, true)
	})
}
