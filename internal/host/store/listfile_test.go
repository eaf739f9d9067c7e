package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/require"

	"treecast/internal/format/clock"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/query"
	"treecast/internal/testutil/disktest"
)

func newPin(serial int) inboxlog.Entry {
	return inboxlog.Entry{Message: messagetest.NewUnsigned(testNetwork, serial, 1, 10), AppendTime: clock.Network(serial)}
}

func TestConfirmedPinSurvivesPowerLossAtAnyOperation(t *testing.T) {
	for operationCount, isConfirmed := 0, false; !isConfirmed; operationCount++ {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, inboxlog.Options{Files: files})
		require.NoError(t, store.AddPin(newPin(2)))
		files.HaltAfter(operationCount)
		isConfirmed = store.AddPin(newPin(1)) == nil
		killStore(store, files)
		files.LosePower(uint64(operationCount))

		store = openStore(t, testDirectory, inboxlog.Options{Files: files})
		pins, err := store.ListPins()
		require.NoError(t, errors.Join(err, store.Close()))
		if len(pins) == 0 || isConfirmed && len(pins) != 2 || pins[0].Message.ID() != newPin(2).Message.ID() {
			t.Fatalf("after %d operations, the pins are %v; confirmed: %t", operationCount, pins, isConfirmed)
		}
		require.Equal(t, "number of partial copies", len(files.FindPaths("pins"+diskio.TemporarySuffix)), 0)
	}
}

func TestDamagedListIsNeitherEmptyNorOverwritten(t *testing.T) {
	files := disktest.NewFileSystem()
	store := openStore(t, testDirectory, inboxlog.Options{Files: files})
	require.NoError(t, errors.Join(store.AddPin(newPin(1)), store.Close()))
	files.ModifyFile(filepath.Join(testDirectory, "pins"), func(data []byte) []byte { return data[:len(data)-1] })
	store = openStore(t, testDirectory, inboxlog.Options{Files: files})
	defer func() { _ = store.Close() }()
	_, err := store.ListPins()
	require.Equal(t, "ListPins fails", errors.Is(err, diskformat.ErrCorrupt), true)
	require.Equal(t, "AddPin fails", errors.Is(store.AddPin(newPin(2)), diskformat.ErrCorrupt), true)
}

func TestListsAreBounded(t *testing.T) {
	store := openStore(t, testDirectory, inboxlog.Options{Files: disktest.NewFileSystem()})
	defer func() { _ = store.Close() }()
	for serial := range maxPinCount {
		require.NoError(t, errors.Join(store.AddPin(newPin(serial)), store.PutWatch(Watch{Name: fmt.Sprint(serial % maxWatchCount)})))
	}
	require.NoError(t, errors.Join(store.AddPin(newPin(0)), store.PutWatch(Watch{Name: "0", Query: "replaced"})))
	require.Equal(t, "error of AddPin", store.AddPin(newPin(maxPinCount)), ErrTooManyPins)
	require.Equal(t, "error of PutWatch", store.PutWatch(Watch{Name: "new"}), ErrTooManyWatches)
}

func FuzzDecodeLists(f *testing.F) {
	pins, watches := newPinFile("", inboxlog.Options{Network: testNetwork}), newWatchFile("", inboxlog.Options{Network: testNetwork})
	readers := newReaderFile("", inboxlog.Options{Network: testNetwork})
	f.Add(readers.appendItem(nil, ReaderState{"person", "name", "cursor", 1, true}))
	f.Add(pins.appendItem(nil, newPin(1)))
	f.Add(watches.appendItem(nil, Watch{Name: "name", Query: "query", SeenCursor: "cursor"}))
	f.Fuzz(func(t *testing.T, body []byte) {
		checkListEncoding(t, pins, body)
		checkListEncoding(t, watches, body)
		checkListEncoding(t, readers, body)
		_, _, _ = decodeVerdicts(body) // It must not panic.
	})
}

func checkListEncoding[Item any](t *testing.T, list *listFile[Item], body []byte) {
	data := diskformat.EncodeDocument(list.format, testNetwork, body)
	if items, err := list.decodeItems(data); err == nil {
		require.Equal(t, "encoding", string(list.encodeItems(items)), string(data))
	}
}

func TestPinsAndWatchesAreRemovedOnAFullDisk(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory, inboxlog.Options{})
	defer func() { _ = store.Close() }()
	for serial := range 3 {
		require.NoError(t, errors.Join(store.AddPin(newPin(serial)), store.PutWatch(Watch{Name: fmt.Sprint("story ", serial)})))
	}
	store.pins.files, store.watches.files = disktest.FullFileSystem{}, disktest.FullFileSystem{}
	for serial := range 3 {
		name := fmt.Sprint("story ", serial)
		_, pinErr := store.RemovePin(newPin(serial).Message.ID())
		_, watchErr := store.RemoveWatch(Watch{Name: name})
		paths, err := filepath.Glob(filepath.Join(directory, "watches*"))
		require.NoError(t, errors.Join(pinErr, watchErr, err))
		for _, path := range paths {
			if data, _ := os.ReadFile(path); serial == 2 || bytes.Contains(data, []byte(name)) {
				t.Errorf("%s shows the removed watch %q", path, name)
			}
		}
	}
}

func TestWatchesOfVersion1KeepTheirSyntax(t *testing.T) {
	body := diskformat.AppendList(diskformat.AppendList(diskformat.AppendList(nil, []byte("name")), []byte("lang:de")), []byte("cursor"))
	watches, err := newWatchFile("", inboxlog.Options{Network: testNetwork}).
		decodeItems(diskformat.EncodeDocument(diskformat.Format{Magic: watchesFormat.Magic, Version: 1}, testNetwork, body))
	require.NoError(t, err)
	require.Equal(t, "watch", watches[0], Watch{Name: "name", Query: "lang:de", SeenCursor: "cursor", Syntax: query.SyntaxWithoutLanguages})
}
