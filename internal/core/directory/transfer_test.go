package directory_test

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// startWithIndex starts an epoch whose base has chunkCount chunks of listings from age ago, which only holders have in their index.
func (c *cluster) startWithIndex(chunkCount int, age time.Duration, holders, appointed []*host) {
	base, write := c.head, directory.IndexWrite{}
	for range chunkCount {
		chunk := directory.IndexChunk{First: base.Listed.End, PreviousHash: base.IndexHash, Records: make([]chain.IndexRecord, chain.IndexChunkLength)}
		for offset := range chunk.Records {
			binary.BigEndian.PutUint64(chunk.Records[offset].ID[:], c.random.Uint64())
			chunk.Records[offset].CheckpointHour = message.GetHour(clock.Network(c.now.Add(-age)))
		}
		write.Chunks, base.Listed.End, base.IndexHash = append(write.Chunks, chunk), chunk.GetSpan().End, chunk.ComputeHash()
	}
	write.Extent.Stored = base.GetIndexSpan()
	base.Listed.First, base.Floor, base.ReplicatedEnd, base.ReplicatedHeight = base.Listed.End, base.Listed.End, base.Listed.End, base.Height
	for _, h := range holders {
		c.crashHost(h)
		h.storage.WriteIndex(write)
		h.storage.Sync()
		c.startHost(h)
	}
	c.checkpoints = map[chain.Height]certification{base.Height: {chain.NewCheckpoint(base, nil, nil), c.now.Add(-gossipDelay)}}
	c.signEpoch(base, chain.IndexInherited, appointed)
}

func TestTransferNearsTheRateOfItsHonestSources(t *testing.T) {
	t.Parallel()
	// The chunks have 28 MB, and each source sends up to 8 MiB a second. The round trips last 30 to 160 ms.
	const chunkCount = 200
	for name, test := range map[string]struct {
		sourceCount int
		// edit applies to the chunks of the first source.
		edit    func(payload []byte, number int) []byte
		timeout time.Duration
	}{
		"one source":    {1, nil, 4200 * time.Millisecond},
		"three sources": {3, nil, 3 * time.Second},
		"one withholds": {3, func([]byte, int) []byte { return nil }, 4 * time.Second},
		"one forges": {3, func(payload []byte, number int) []byte {
			forged := bytes.Clone(payload)
			if number > 20 {
				forged[13+number*997%(len(payload)-13)]++
			}
			return forged
		}, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, options{directoryCount: 1, hostCount: 4, uploadMbitPerSecond: 200})
			c.maxInflightSize = 3 << 20
			fetching, appointed, number := c.hosts[3], c.hosts, 0
			if test.sourceCount == 1 {
				appointed = appointed[3:]
			}
			c.filter = func(from, _ *host, payload []byte) []byte {
				if test.edit == nil || from != c.hosts[0] || !directory.IsIndexChunk(payload) {
					return payload
				}
				number++
				return test.edit(payload, number)
			}
			c.startWithIndex(chunkCount, 0, c.hosts[:test.sourceCount], appointed)
			t.Log(c.runUntil(test.timeout, "the whole index", func() bool { return fetching.GetStatus().IsSigning }))
			c.awaitRecovery(appointed, c.broadcastTips(1)...)
			for first := chain.Position(0); first < chunkCount*chain.IndexChunkLength; first += chain.IndexChunkLength {
				span := chain.Range{First: first, End: first + chain.IndexChunkLength}
				expected, _ := c.hosts[0].storage.ReadIndex(span)
				if actual, _ := fetching.storage.ReadIndex(span); actual.ComputeHash() != expected.ComputeHash() {
					t.Fatalf("the chunk at %d differs", first)
				}
			}
		})
	}
}

func TestSourceLeavesAQuarterOfItsUplinkToOtherTraffic(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 1, hostCount: 4, uploadMbitPerSecond: 20})
	c.startWithIndex(40, 0, c.hosts[:1], c.hosts)
	c.runFor(2 * time.Second)
	size := 0
	c.filter = func(from, _ *host, payload []byte) []byte {
		if from == c.hosts[0] {
			size += len(payload)
		}
		return payload
	}
	if c.runFor(5 * time.Second); size*8/5 < 12e6 || size*8/5 > 16e6 {
		t.Errorf("the source sends %d bit/s to three directories; expected about 15 million", size*8/5)
	}
	c.awaitRecovery(c.hosts, c.broadcastTips(1)...)
}

func TestChunksThatArriveAfterTheirTimeoutAreUsed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 1, hostCount: 2})
	c.filter = func(from, to *host, payload []byte) []byte {
		if !directory.IsIndexChunk(payload) {
			return payload
		}
		c.scheduleInput(to, 2500*time.Millisecond, func() { c.injectMessages(from, []*host{to}, payload) })
		return nil
	}
	c.startWithIndex(4, 0, c.hosts[:1], c.hosts[1:])
	c.awaitRecovery(c.hosts[1:], c.broadcastTips(1)...)
}

// runUntilExpiry keeps a load until the index starts at expected.
func (c *cluster) runUntilExpiry(expected chain.Position) {
	c.Helper()
	for end := c.now.Add(time.Minute); c.head.IndexStart != expected; c.runFor(200 * time.Millisecond) {
		if c.broadcastTips(1); c.now > end {
			c.Fatalf("the index starts at %d; expected %d", c.head.IndexStart, expected)
		}
	}
}

// One directory is down from the middle of its transfer until the others have deleted a part of what it lacks.
func TestDirectoriesAgreeOnTheExpiryAndDeleteTheRecords(t *testing.T) {
	t.Parallel()
	const chunkCount = 4
	c := newCluster(t, options{directoryCount: 1, hostCount: 4, editParameters: setShortHistory})
	holders, late := c.hosts[:3], c.hosts[3]
	c.hastensExpiry, c.filter = true, dropMessages(func(_, _ *host, payload []byte) bool { return directory.IsIndexChunk(payload) })
	c.restartHost(late)
	c.startWithIndex(chunkCount, 100*24*time.Hour, holders, c.hosts)
	c.awaitReplicated(10*time.Second, c.broadcastTips(chain.IndexChunkLength)...)
	c.crashHost(late)
	c.filter = nil
	c.runUntilExpiry((chunkCount - 1) * chain.IndexChunkLength)
	c.runLoad(time.Minute)
	if index := holders[0].GetStatus().Index; index.First != 0 {
		t.Errorf("the index has %v; expected that the deletion lags by one expiry", index)
	}
	c.now = c.now.Add(100 * 24 * time.Hour)
	for _, h := range holders {
		c.restartHost(h)
	}
	c.runUntilExpiry(chunkCount * chain.IndexChunkLength)
	c.runLoad(time.Minute)
	for _, h := range holders {
		if count, expected := h.storage.CountRecords(), int(c.head.Listed.End-(chunkCount-1)*chain.IndexChunkLength); count > expected+10 {
			t.Errorf("directory %d stores %d records; expected %d", h.self, count, expected)
		}
		c.restartHost(h)
	}
	c.startHost(late)
	c.awaitProgress(5 * time.Second)
	c.awaitRecovery(c.hosts, c.broadcastTips(1)...)
}
