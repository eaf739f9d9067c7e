package inboxlog

import (
	"errors"
	"flag"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/require"

	"go.uber.org/goleak"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/readcache"
	"treecast/internal/testutil/disktest"
)

const testDirectory = "data"

var testNetwork = keys.NetworkID{1}

func TestMain(m *testing.M) {
	// This is a default: the command line is parsed later.
	if err := flag.Set("rapid.checks", "200"); err != nil {
		panic(err)
	}
	goleak.VerifyTestMain(m)
}

func newMessage(serial int, hour message.Hour, payloadSize int) *message.Message {
	return messagetest.NewUnsigned(testNetwork, serial, hour, payloadSize)
}

func getKey(log inbox.Log, stored *message.Message) message.Key {
	return stored.Fingerprint().Key(log.Salt())
}

func openStore(t require.T, directory string, options Options) *Store {
	t.Helper()
	options.Network = testNetwork
	store, err := Open(directory, options)
	require.NoError(t, err)
	return store
}

// appendMessages appends count messages, each with its position as serial and time.
func appendMessages(log inbox.Log, count, payloadSize int) (appended []*message.Message) {
	for range count {
		appended = append(appended, newMessage(int(log.End()), 1, payloadSize))
		log.AppendMessage(appended[len(appended)-1], clock.Network(log.End()))
	}
	return appended
}

// advanceTime runs the store's goroutines for duration. It needs a synctest bubble.
func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// killStore ends a store as a killed process does, with no further I/O.
func killStore(t require.T, store *Store, files *disktest.FileSystem) {
	t.Helper()
	files.HaltAfter(0)
	if store.Close() == nil {
		t.Fatalf("Close succeeded on a halted machine")
	}
	files.SetFault(nil)
}

// completeRead repeats read while its result is pending.
func completeRead(t require.T, read func() error) {
	t.Helper()
	err := read()
	for ; errors.Is(err, readcache.ErrPending); err = read() {
		time.Sleep(time.Millisecond)
	}
	require.NoError(t, err)
}

func findKey(t require.T, log inbox.Log, key message.Key) (position inbox.Position, isLogged bool) {
	t.Helper()
	completeRead(t, func() (err error) {
		position, isLogged, err = log.Find(key)
		return err
	})
	return position, isLogged
}

// allowRetention says that the core needs none of the present entries.
func allowRetention(log inbox.Log, now clock.Network) {
	log.SetProgress(&inbox.Progress{LogEnd: log.End(), Migrated: log.StoredProgress().Migrated}, false)
	log.SetRetention(now, log.End())
}

func readCheckpoint(t require.T, log inbox.Log, position chain.Position) (stored *chain.Checkpoint) {
	t.Helper()
	completeRead(t, func() (err error) {
		stored, err = log.ReadCheckpoint(position)
		return err
	})
	return stored
}

func readMessage(t require.T, log inbox.Log, position inbox.Position) (stored *message.Message) {
	t.Helper()
	completeRead(t, func() (err error) {
		stored, err = log.ReadMessage(position)
		return err
	})
	return stored
}

func readFingerprints(t require.T, log inbox.Log, first inbox.Position, fingerprints []message.Fingerprint) (count int) {
	t.Helper()
	completeRead(t, func() (err error) {
		count, err = log.ReadFingerprints(first, fingerprints)
		return err
	})
	return count
}
