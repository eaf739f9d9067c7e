package outboxfile

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"
	"reflect"
	"testing"

	"treecast/internal/testutil/require"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
)

// newVersion1Snapshot returns the content of testdata/outbox-version-1, which the first release wrote.
func newVersion1Snapshot(t *testing.T) outbox.Snapshot {
	sent, err := message.Sign(testNetwork, message.ChannelKey{1}, message.Reference{}, 500_000, []byte("tip"))
	require.NoError(t, err)
	receipt := outbox.Receipt{
		ID: sent.ID(), Tag: sent.Tag(), Sequence: 1, Remaining: outbox.UnlimitedRemaining, State: outbox.StatePending,
	}
	return outbox.Snapshot{
		Channels: []outbox.Channel{
			{Name: "open", Key: message.ChannelKey{1}, Tag: sent.Tag(), IsUnlimited: true, Last: sent.Reference(), UnmeteredCount: 1},
			{Name: "exhausted", Last: message.Reference{Sequence: 32}, UnmeteredCount: 32},
		},
		Records: []outbox.Record{
			{Receipt: receipt, Message: sent, Sealed: outbox.SealedReceipt{Label: [16]byte{2}, Nonce: [12]byte{3}}},
		},
		Sealed: []outbox.SealedReceipt{{Label: [16]byte{4}, Ciphertext: [88]byte{5}}},
	}
}

func newVersion2Snapshot(t *testing.T) outbox.Snapshot {
	snapshot := newVersion1Snapshot(t)
	snapshot.Channels[1] = outbox.Channel{NameDigest: outbox.NameDigest{Salt: [16]byte{6}, Hash: [16]byte{7}}}
	snapshot.Records[0].SubmittedAt, snapshot.CurrentUntil = 8, 9
	open := &snapshot.Channels[0]
	open.IsPublic, open.SpentBits, open.SubmittedAt, open.MinInterval = true, 3, 10, 11
	snapshot.Outages = []outbox.Outage{{From: 12, Until: 13}}
	return snapshot
}

func requireOutboxFile(t *testing.T, path string, expected outbox.Snapshot) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	actual, _, err := decodeSnapshot(testNetwork, data)
	require.NoError(t, err)
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s holds %+v; expected %+v", path, actual, expected)
	}
	return data
}

func TestOutboxOfVersion1IsReadWhole(t *testing.T) {
	requireOutboxFile(t, "testdata/outbox-version-1", newVersion1Snapshot(t))
}

func TestOutboxOfVersion2IsReadWhole(t *testing.T) {
	requireOutboxFile(t, "testdata/outbox-version-2", newVersion2Snapshot(t))
}

func newVersion3Snapshot(t *testing.T) outbox.Snapshot {
	snapshot := newVersion2Snapshot(t)
	snapshot.Records[0].IsUnlimited, snapshot.IsFromCleanStop = true, true
	snapshot.ExhaustedNames = []outbox.NameDigest{{Salt: [16]byte{16}, Hash: [16]byte{17}}}
	return snapshot
}

func TestOutboxOfVersion3IsReadWhole(t *testing.T) {
	requireOutboxFile(t, "testdata/outbox-version-3", newVersion3Snapshot(t))
}

func newVersion4Snapshot(t *testing.T) outbox.Snapshot {
	snapshot := newVersion3Snapshot(t)
	sent, err := message.Draft{Hour: 500_001, Form: message.FormRenewed, Payload: []byte("tip")}.Sign(testNetwork, message.ChannelKey{1})
	require.NoError(t, err)
	snapshot.Channels[0].Last, snapshot.Records[0].Message = sent.Reference(), sent
	snapshot.Records[0].Renewal = outbox.Renewal{Key: message.ChannelKey{1}, FirstHour: 500_000, IsUnsent: true}
	snapshot.Records[0].IsChannelClosed, snapshot.Records[0].IsWithheld, snapshot.Records[0].ArrivalCount = true, true, 2.5
	return snapshot
}

func TestOutboxOfVersion4IsReadWhole(t *testing.T) {
	requireOutboxFile(t, "testdata/outbox-version-4", newVersion4Snapshot(t))
}

func newVersion5Snapshot(t *testing.T) outbox.Snapshot {
	snapshot := newVersion4Snapshot(t)
	snapshot.Runs = []outbox.Run{{ID: 20, Uptime: 21}, {ID: 22, Uptime: 23}}
	return snapshot
}

// The file has other values where version 6 has positions.
func TestOutboxOfVersion5IsReadWithoutPositions(t *testing.T) {
	requireOutboxFile(t, "testdata/outbox-version-5", newVersion5Snapshot(t))
}

func newVersion6Snapshot(t *testing.T) outbox.Snapshot {
	snapshot := newVersion5Snapshot(t)
	snapshot.Epoch, snapshot.ScannedEnd, snapshot.ShortOutages = 24, 25, []outbox.Outage{{From: 26, Until: 27}}
	snapshot.HoldInterval = outbox.HoldInterval{From: 28, Until: 29, IsSuspended: true}
	snapshot.Channels[0].Listed = outbox.ChannelListing{Sequence: 28, Position: 29}
	snapshot.Channels[0].UnmeteredCount = 0x4020
	snapshot.Records[0].Search = outbox.Search{Result: outbox.SearchListed, Position: 30}
	return snapshot
}

func TestOutboxOfVersion6IsReadWhole(t *testing.T) {
	requireOutboxFile(t, "testdata/outbox-version-6", newVersion6Snapshot(t))
}

func newVersion7Snapshot(t *testing.T) outbox.Snapshot {
	snapshot := newVersion6Snapshot(t)
	snapshot.Records[0].IsSigned, snapshot.Records[0].Receipt.Owner = true, outbox.Owner{31}
	snapshot.Records = append(snapshot.Records, outbox.Record{Receipt: outbox.Receipt{State: outbox.StateListed, Owner: outbox.Owner{32}}})
	return snapshot
}

func TestOutboxOfVersion7IsReadWhole(t *testing.T) {
	requireOutboxFile(t, "testdata/outbox-version-7", newVersion7Snapshot(t))
}

func TestOutboxOfVersion8HasFixedBytes(t *testing.T) {
	snapshot := newVersion7Snapshot(t)
	snapshot.Records[0].Search.Start, snapshot.Records[0].AwaitsWrite = 33, true
	expected := requireOutboxFile(t, "testdata/outbox-version-8", snapshot)
	require.Equal(t, "the encoding is equal", bytes.Equal(encodeSnapshot(testNetwork, &snapshot, noncePair{18, 19}), expected), true)
}

func TestOutboxKeepsTheReplyReserve(t *testing.T) {
	snapshot := newVersion5Snapshot(t)
	snapshot.Channels[0].HasReplyReserve = true
	decoded, _, err := decodeSnapshot(testNetwork, encodeSnapshot(testNetwork, &snapshot, noncePair{}))
	require.NoError(t, err)
	require.Equal(t, "the channel", decoded.Channels[0], snapshot.Channels[0])
}

func TestExposureOfAnEarlierVersionCountsAsBroadcasts(t *testing.T) {
	for exposure, expected := range map[float32]uint16{0: 2, 60: 2, 61: 3, 1e9: math.MaxUint16} {
		encoded := diskformat.AppendValue(nil, storedChannel{LastSequence: 2})
		encoded = diskformat.AppendList(diskformat.AppendValue(encoded[:len(encoded)-4], exposure), []byte("name"))
		require.Equal(t, "UnmeteredCount", decodeChannel(&diskformat.Decoder{Remaining: encoded}, 1).UnmeteredCount, expected)
	}
}

func TestOutboxKeepsEachPendingFlag(t *testing.T) {
	for bit := range len(listPendingFlags(&outbox.Record{})) {
		snapshot := newVersion5Snapshot(t)
		isSet := listPendingFlags(&snapshot.Records[0])[bit]
		*isSet = !*isSet
		decoded, _, err := decodeSnapshot(testNetwork, encodeSnapshot(testNetwork, &snapshot, noncePair{}))
		if err != nil {
			t.Fatal(err)
		}
		decoded.Records[0].Message = snapshot.Records[0].Message
		require.Equal(t, "the record", decoded.Records[0], snapshot.Records[0])
	}
}

// The reserve for an erasure has little room for growth, so an upgrade must add nothing per final record.
func TestFinalRecordIsNoLargerThanInVersion2(t *testing.T) {
	record := outbox.Record{Receipt: outbox.Receipt{State: outbox.StateAccepted}, IsPublic: true, IsUnlimited: true}
	version2Size := binary.Size(storedRecord{}) + diskformat.ListCountSize + binary.Size(record.SubmittedAt)
	if size := len(appendRecord(nil, record)); size > version2Size {
		t.Errorf("the record has %d bytes; expected at most %d", size, version2Size)
	}
}

func TestChangesOfAPendingRecordKeepItsSize(t *testing.T) {
	for _, key := range []message.ChannelKey{{}, {1}} {
		stored := outbox.Record{Receipt: outbox.Receipt{State: outbox.StatePending}, SubmittedAt: 1, Renewal: outbox.Renewal{Key: key}}
		changed := stored
		changed.IsChannelClosed, changed.IsWithheld, changed.ArrivalCount = true, true, 0.1
		changed.Renewal.IsUnsent = key != message.ChannelKey{}
		require.Equal(t, "record size", len(appendRecord(nil, changed)), len(appendRecord(nil, stored)))
	}
}

func FuzzDecodeSnapshot(f *testing.F) {
	body, err := diskformat.DecodeDocument(snapshotFormat, testNetwork, readTestFile(f, "outbox-version-8"))
	require.NoError(f, err)
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		if decoded, nonces, err := decodeSnapshot(testNetwork, diskformat.EncodeDocument(snapshotFormat, testNetwork, body)); err == nil {
			again, _, err := decodeSnapshot(testNetwork, encodeSnapshot(testNetwork, &decoded, nonces))
			require.NoError(t, err)
			require.Equal(t, "the snapshots are equal", reflect.DeepEqual(again, decoded), true)
		}
	})
}
