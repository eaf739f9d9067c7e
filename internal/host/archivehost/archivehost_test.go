package archivehost

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"treecast/internal/core/archive"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/piece"
	"treecast/internal/format/roster"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/require"
	"treecast/internal/testutil/rostertest"
)

// testChain is a Source whose floor has passed all of its pieces.
type testChain struct {
	view   archive.View
	pieces []*piece.Piece
}

func newTestChain(t testing.TB, pieceCount int) *testChain {
	network := rostertest.NewNetwork(t, 5, func(parameters *roster.Parameters, members []roster.Member) {
		parameters.HistoryS, members[4].IsRelay = 1, false
	})
	signer, created := chaintest.NewSigner(network.Roster.NetworkID(), network.Operator), &testChain{}
	for range pieceCount {
		added := &piece.Piece{First: chain.Position(len(signer.Listed)), Epochs: []*chain.Epoch{signer.Epoch}}
		for index := range piece.Length {
			added.Messages = append(added.Messages, messagetest.NewUnsigned(network.Roster.NetworkID(), len(signer.Listed)+index, 0, message.MaxPayloadSize))
		}
		added.Checkpoints, created.pieces = []*chain.Checkpoint{signer.List(1, added.Messages...)}, append(created.pieces, added)
	}
	signer.RaiseFloor(pieceCount)
	head := signer.List(2)
	missed := chain.RangeSet{{End: head.Floor}}
	created.view = archive.View{
		Roster: network.Roster, Epoch: signer.Epoch, Head: &head.Header, Progress: &inbox.Progress{Head: head, Done: missed, Gaps: missed}, IsCurrent: true, HasCaughtUp: true,
	}
	return created
}

func (c *testChain) GetView() archive.View                                  { return c.view }
func (*testChain) ReadCheckpoint(chain.Position) (*chain.Checkpoint, error) { return nil, nil }
func (*testChain) ReadListed(*chain.Listing) (*message.Message, error)      { return nil, nil }
func (*testChain) IsDelivered(*chain.Listing) bool                          { return false }
func (*testChain) TakeDownload(int) bool                                    { return true }
func (*testChain) TakeUpload(clock.Local, int) time.Duration                { return 0 }

func (c *testChain) newStorage(t testing.TB) *storage {
	return &storage{files: diskio.OS{}, directory: t.TempDir(), operator: c.view.Roster.Operator(), network: c.view.Roster.NetworkID()}
}

func getRecord(stored *piece.Piece) archive.Record {
	return archive.Record{Span: stored.GetSpan(), Time: stored.GetLastCheckpoint().Time, Size: stored.GetSize()}
}

func (c *testChain) newHolderStorage(t testing.TB) *storage {
	stored := c.newStorage(t)
	for _, written := range c.pieces {
		require.NoError(t, stored.WritePiece(getRecord(written), written))
	}
	return stored
}

// testHosts connects Hosts over loopback.
type testHosts struct {
	*testChain
	listeners sync.Map
	keptCount atomic.Int64
}

// startHost runs a Host on directory until the test ends.
func (hosts *testHosts) startHost(t testing.TB, self roster.Index, directory string) *Host {
	host := Open(Config{
		Self: self, Files: diskio.OS{}, Directory: directory, Source: hosts.testChain, DefaultRate: 1e10,
		ReadTime: func() clock.Local { return clock.Local(time.Now().UnixNano()) },
		KeepTips: func(_ context.Context, tips []archive.Tip, _ string) error {
			hosts.keptCount.Add(int64(len(tips)))
			return nil
		},
		CallHolder: func(ctx context.Context, holder roster.Index, exchange func(net.Conn) error) error {
			listener, exists := hosts.listeners.Load(holder)
			if !exists {
				return errors.New("the holder is down")
			}
			connection, err := net.Dial("tcp", listener.(net.Listener).Addr().String())
			if err != nil {
				return err
			}
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
			return exchange(connection)
		},
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	hosts.listeners.Store(self, listener)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { host.Run(t.Context()) })
	goroutines.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			goroutines.Go(func() {
				defer connection.Close()
				host.ServeReader(4, connection)
			})
		}
	})
	t.Cleanup(func() {
		_ = listener.Close()
		goroutines.Wait()
	})
	return host
}

// backfillAll starts a desk that lacks every piece, and waits until it has kept them.
func (hosts *testHosts) backfillAll(t testing.TB) {
	desk, expectedCount := hosts.newStorage(t), hosts.keptCount.Load()+int64(hosts.view.Head.Floor)
	require.NoError(t, desk.WriteState(&archive.State{}))
	hosts.startHost(t, 4, desk.directory)
	waitUntil(t, "the desk has every tip", func() bool { return hosts.keptCount.Load() == expectedCount })
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func TestDamagedPieceIsNotServedAndIsRepaired(t *testing.T) {
	hosts := &testHosts{testChain: newTestChain(t, 3)}
	holders, _ := piece.NewAssignment(hosts.view.Roster).ListHolders(0)
	damaged := hosts.newHolderStorage(t)
	path := damaged.getPiecePath(formatPieceName(getRecord(hosts.pieces[2])))
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte{^intact[0]}, intact[1:]...), 0o600))
	require.NoError(t, os.WriteFile(path+diskio.TemporarySuffix, intact, 0o600))
	hosts.startHost(t, holders[0], damaged.directory)
	repaired := hosts.newStorage(t)
	hosts.startHost(t, holders[1], repaired.directory)
	waitUntil(t, "the holder has removed the damaged and the temporary file", func() bool {
		names, _ := filepath.Glob(path + "*")
		return len(names) == 0
	})
	hosts.startHost(t, holders[2], hosts.newHolderStorage(t).directory)
	hosts.backfillAll(t)
	for _, stored := range []*storage{damaged, repaired} {
		waitUntil(t, "the holder has the piece", func() bool {
			content, _ := os.ReadFile(stored.getPiecePath(filepath.Base(path)))
			return bytes.Equal(content, intact)
		})
	}
}

func TestHolderSendsOnlyTheCreditedChunks(t *testing.T) {
	hosts := &testHosts{testChain: newTestChain(t, 1)}
	host := hosts.startHost(t, 0, hosts.newHolderStorage(t).directory)
	for request, expectedSize := range map[string]int{
		"\x00\x00\x00\x00\x00\x00\x00\x00\x02":     4 + 2*piece.ChunkSize,
		"\x00\x00\x00\x00\x00\x00\x00\x00\x02\x01": 4 + 3*piece.ChunkSize,
		"\xff\xff\xff\xff\xff\xff\xff\xff\x02":     4,
		"\x00\x00":                                 0,
	} {
		session := &scriptedConnection{input: bytes.NewReader([]byte(request))}
		host.ServeReader(4, session)
		require.Equal(t, "size of the answer", session.output.Len(), expectedSize)
	}
}

// scriptedConnection ends after its input.
type scriptedConnection struct {
	net.Conn
	input  *bytes.Reader
	output bytes.Buffer
}

func (c *scriptedConnection) Read(data []byte) (int, error)  { return c.input.Read(data) }
func (c *scriptedConnection) Write(data []byte) (int, error) { return c.output.Write(data) }
func (*scriptedConnection) SetDeadline(time.Time) error      { return nil }

func newTestState() *archive.State {
	spans := []archive.Span{{Range: chain.Range{First: 1, End: 2}, From: 3, Until: 4, Anchor: chain.Hash{5}}}
	progress := archive.Progress{Missing: spans, Expired: spans, FetchedCount: 6}
	return &archive.State{ScannedEnd: 7, Gaps: progress, Query: "port", Since: 8, Search: progress, Month: 9, MonthSize: 10}
}

func TestDamagedStateMakesTheNodeScanItsGapsAgain(t *testing.T) {
	stored := newTestChain(t, 0).newStorage(t)
	require.Equal(t, "absence of a new node's state", stored.readState() == nil, true)
	require.NoError(t, stored.WriteState(newTestState()))
	require.Equal(t, "equality of the states", reflect.DeepEqual(stored.readState(), newTestState()), true)
	require.NoError(t, os.Truncate(filepath.Join(stored.directory, stateName), 50))
	require.Equal(t, "equality with the zero state", reflect.DeepEqual(stored.readState(), &archive.State{}), true)
}

func FuzzDecodeState(f *testing.F) {
	f.Add(encodeState(newTestState()))
	f.Fuzz(func(t *testing.T, body []byte) {
		if state, err := decodeState(body); err == nil {
			require.Equal(t, "equality of the encodings", bytes.Equal(encodeState(state), body), true)
		}
	})
}

// BenchmarkBackfill has the time of both ends, without TLS and the watches.
func BenchmarkBackfill(b *testing.B) {
	hosts := &testHosts{testChain: newTestChain(b, 16)}
	holders, _ := piece.NewAssignment(hosts.view.Roster).ListHolders(0)
	for _, holder := range holders {
		hosts.startHost(b, holder, hosts.newHolderStorage(b).directory)
	}
	b.SetBytes(int64(hosts.view.Head.Floor) * message.MaxPayloadSize)
	for b.Loop() {
		hosts.backfillAll(b)
	}
}
