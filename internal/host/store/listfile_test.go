package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"treecast/internal/format/clock"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

func newPin(serial int) Entry {
	return Entry{Message: newMessage(serial, 1, 10), AppendTime: clock.Network(serial)}
}

func TestConfirmedPinSurvivesPowerLossAtAnyOperation(t *testing.T) {
	for operationCount, isConfirmed := 0, false; !isConfirmed; operationCount++ {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{files: files})
		requireNoError(t, store.AddPin(newPin(2)))
		files.HaltAfter(operationCount)
		isConfirmed = store.AddPin(newPin(1)) == nil
		killStore(t, store, files)
		files.LosePower(uint64(operationCount))

		store = openStore(t, testDirectory, Options{files: files})
		pins, err := store.ListPins()
		requireNoError(t, errors.Join(err, store.Close()))
		if len(pins) == 0 || isConfirmed && len(pins) != 2 || pins[0].Message.ID() != newPin(2).Message.ID() {
			t.Fatalf("after %d operations, the pins are %v; confirmed: %t", operationCount, pins, isConfirmed)
		}
		requireEqual(t, "number of partial copies", len(files.FindPaths("pins"+diskio.TemporarySuffix)), 0)
	}
}

func TestDamagedListIsNeitherEmptyNorOverwritten(t *testing.T) {
	files := disktest.NewFileSystem()
	store := openStore(t, testDirectory, Options{files: files})
	requireNoError(t, errors.Join(store.AddPin(newPin(1)), store.Close()))
	files.ModifyFile(filepath.Join(testDirectory, "pins"), func(data []byte) []byte { return data[:len(data)-1] })
	store = openStore(t, testDirectory, Options{files: files})
	defer func() { _ = store.Close() }()
	_, err := store.ListPins()
	requireEqual(t, "ListPins fails", errors.Is(err, diskformat.ErrCorrupt), true)
	requireEqual(t, "AddPin fails", errors.Is(store.AddPin(newPin(2)), diskformat.ErrCorrupt), true)
}

func TestListsAreBounded(t *testing.T) {
	store := openStore(t, testDirectory, Options{files: disktest.NewFileSystem()})
	defer func() { _ = store.Close() }()
	for serial := range maxPinCount {
		requireNoError(t, errors.Join(store.AddPin(newPin(serial)), store.PutWatch(Watch{Name: fmt.Sprint(serial % maxWatchCount)})))
	}
	requireNoError(t, errors.Join(store.AddPin(newPin(0)), store.PutWatch(Watch{Name: "0", Query: "replaced"})))
	requireEqual(t, "error of AddPin", store.AddPin(newPin(maxPinCount)), ErrTooManyPins)
	requireEqual(t, "error of PutWatch", store.PutWatch(Watch{Name: "new"}), ErrTooManyWatches)
}

func FuzzDecodeLists(f *testing.F) {
	pins, watches := newPinFile("", Options{Network: testNetwork}), newWatchFile("", Options{Network: testNetwork})
	f.Add(pins.appendItem(nil, newPin(1)))
	f.Add(watches.appendItem(nil, Watch{"name", "query", "cursor"}))
	f.Fuzz(func(t *testing.T, body []byte) {
		checkListEncoding(t, pins, body)
		checkListEncoding(t, watches, body)
		_, _, _ = decodeVerdicts(body) // It must not panic.
	})
}

func checkListEncoding[Item any](t *testing.T, list *listFile[Item], body []byte) {
	data := diskformat.EncodeDocument(list.format, testNetwork, body)
	if items, err := list.decodeItems(data); err == nil {
		requireEqual(t, "encoding", string(list.encodeItems(items)), string(data))
	}
}

func TestPinsAndWatchesAreRemovedOnAFullDisk(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory, Options{})
	defer func() { _ = store.Close() }()
	for serial := range 3 {
		requireNoError(t, errors.Join(store.AddPin(newPin(serial)), store.PutWatch(Watch{Name: fmt.Sprint("story ", serial)})))
	}
	store.pins.files, store.watches.files = disktest.FullFileSystem{}, disktest.FullFileSystem{}
	for serial := range 3 {
		name := fmt.Sprint("story ", serial)
		_, pinErr := store.RemovePin(newPin(serial).Message.ID())
		_, watchErr := store.RemoveWatch(name)
		paths, err := filepath.Glob(filepath.Join(directory, "watches*"))
		requireNoError(t, errors.Join(pinErr, watchErr, err))
		for _, path := range paths {
			if data, _ := os.ReadFile(path); serial == 2 || bytes.Contains(data, []byte(name)) {
				t.Errorf("%s shows the removed watch %q", path, name)
			}
		}
	}
}
