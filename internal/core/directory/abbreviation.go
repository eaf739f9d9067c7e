package directory

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/message"
)

// Under load, a copy of each body for each follower would fill the leader's uplink. It then sends fingerprints, and a follower
// restores the entry from its own inbox and requests the rest. Raft sees only restored entries, so it acknowledges no missing body.

const (
	// entryAbbreviated precedes the hash of an entryBodies and a list of its fingerprints. It is never in a log.
	entryAbbreviated byte = 0xff
	// maxUplinkShare is the share of the configured uplink that the copies may take.
	maxUplinkShare = 0.25
	// spreadDelay is how long a loaded leader lets gossip carry a message to the followers.
	spreadDelay = 500 * time.Millisecond
	// Bounds of the appends that await bodies. Raft repeats those that are dropped.
	maxHeldAppendCount = 1024
	maxHeldBodyCount   = 8 * chain.MaxVerdictCount
	// maxAppendBodyCount exceeds the messages that fit into maxEntrySize.
	maxAppendBodyCount = chain.MaxVerdictCount
)

// heldAppend is an append that awaits its own bodies, or those of an earlier one.
type heldAppend struct {
	input   *raftpb.Message
	partial []*partialEntry
	// bodyCount is the number of its fingerprints.
	bodyCount int
}

type partialEntry struct {
	*raftpb.Entry
	hash chain.Hash
	// bodies has nil for each one that was requested.
	bodies [][]byte
	// hasLocalBodies: some are from this node's inbox, which may have another version or token.
	hasLocalBodies bool
}

// appendQueue holds one sender's appends in their order.
type appendQueue struct {
	held      []heldAppend
	bodyCount int
	expiresAt clock.Local
}

func (g *group) isLoaded() bool { return g.exceedsUplinkShare(0) }

// exceedsUplinkShare reports whether the copies of the recent entries, and of addedSize more bytes, need over maxUplinkShare.
func (g *group) exceedsUplinkShare(addedSize int) bool {
	return (g.throughput.recentSize+float64(addedSize))*float64(len(g.directories)-1) > maxUplinkShare*g.UploadMbitPerSecond*1e6/8*windowHorizon.Seconds()
}

// needsAbbreviation also counts what is yet to be sent. After a stall nothing is recent, and whole copies of that would cause the next stall.
func (g *group) needsAbbreviation(entries []*raftpb.Entry) bool {
	return len(entries) > 0 && g.exceedsUplinkShare(max(sumEntrySizes(entries), g.getUncommittedSize()))
}

// abbreviateEntry returns data itself unless that is a well-formed entryBodies.
func (g *group) abbreviateEntry(data []byte) []byte {
	var fingerprints []message.Fingerprint
	for _, encoded := range splitBodies(data) {
		body, err := message.ParseTrusted(g.network, encoded)
		if err != nil {
			return data
		}
		fingerprints = append(fingerprints, body.Fingerprint())
	}
	if len(fingerprints) == 0 {
		return data
	}
	return codec.AppendList(codec.Append([]byte{entryAbbreviated}, sha256.Sum256(data)), fingerprints)
}

// splitBodies returns the byte lists of an entryBodies, or nil for any other data.
func splitBodies(data []byte) (bodies [][]byte) {
	remaining, isBodies := bytes.CutPrefix(data, []byte{entryBodies})
	for reader := codec.NewReader(remaining); isBodies && reader.HasMore(); {
		if bodies = append(bodies, reader.ReadBytes()); reader.Err != nil {
			return nil
		}
	}
	return bodies
}

func (g *group) handleAppend(input *raftpb.Message) {
	sender := getSigner(input.GetFrom())
	queue, added := &g.appends[sender], heldAppend{input: input}
	if len(queue.held) == 0 || g.now.Local >= queue.expiresAt || queue.held[0].input.GetTerm() < input.GetTerm() {
		*queue = appendQueue{expiresAt: g.now.Local.Add(requestTimeout)}
	} else if len(queue.held) == maxHeldAppendCount {
		return
	}
	for _, entry := range input.GetEntries() {
		if encoded, isAbbreviated := bytes.CutPrefix(entry.GetData(), []byte{entryAbbreviated}); isAbbreviated {
			partial := &partialEntry{Entry: entry, hasLocalBodies: true}
			reader := codec.NewReader(encoded, &partial.hash)
			fingerprints := codec.ReadList[message.Fingerprint](reader)
			added.bodyCount += len(fingerprints)
			if reader.Finish() != nil || len(fingerprints) == 0 || added.bodyCount > maxAppendBodyCount || queue.bodyCount+added.bodyCount > maxHeldBodyCount {
				return
			}
			for _, fingerprint := range fingerprints {
				partial.bodies = append(partial.bodies, g.findBody(fingerprint))
			}
			added.partial = append(added.partial, partial)
			g.restoreEntry(sender, partial)
		}
	}
	queue.held, queue.bodyCount = append(queue.held, added), queue.bodyCount+added.bodyCount
	g.releaseAppends(queue)
}

// findBody returns the encoding of any version of a message that the inbox has at hand, or nil.
func (g *group) findBody(fingerprint message.Fingerprint) []byte {
	var body *message.Message
	if entry := g.Inbox.FindPooled(g.Inbox.GetKey(fingerprint).Short); entry != nil {
		body, _ = g.Inbox.ReadEntry(entry)
	} else {
		body, _ = g.Inbox.ReadLogged(fingerprint)
	}
	if body == nil {
		return nil
	}
	return body.Bytes()
}

// restoreEntry sets the data of an entry whose bodies match its hash, and otherwise requests bodies.
func (g *group) restoreEntry(sender int, partial *partialEntry) {
	if !slices.ContainsFunc(partial.bodies, func(body []byte) bool { return body == nil }) {
		data := []byte{entryBodies}
		for _, body := range partial.bodies {
			data = codec.AppendList(data, body)
		}
		if g.handlingCost += getSizeCost(len(data)); len(data) <= maxEntrySize && sha256.Sum256(data) == partial.hash {
			partial.Data, partial.bodies = data, nil
			return
		}
		if !partial.hasLocalBodies {
			return
		}
		partial.hasLocalBodies = false
		clear(partial.bodies)
	}
	var offsets []uint16
	for offset, body := range partial.bodies {
		if body == nil {
			offsets = append(offsets, uint16(offset))
		}
	}
	g.sendTo(sender, codec.AppendList(g.encodeMessage(kindBodyRequest, partial.GetIndex()), offsets))
}

func (g *group) releaseAppends(queue *appendQueue) {
	for len(queue.held) > 0 && !slices.ContainsFunc(queue.held[0].partial, func(partial *partialEntry) bool { return partial.bodies != nil }) {
		released := queue.held[0]
		*queue = appendQueue{queue.held[1:], queue.bodyCount - released.bodyCount, g.now.Local.Add(requestTimeout)}
		g.stepRaft(released.input)
	}
}

func (g *group) handleBodyRequest(sender int, encoded []byte) {
	var index uint64
	reader := codec.NewReader(encoded, &index)
	offsets := codec.ReadList[uint16](reader)
	if reader.Finish() != nil || index <= g.log.snapshotIndex || index > g.log.lastIndex {
		return
	}
	reply := g.encodeMessage(kindBodyReply, index)
	for offset, body := range splitBodies(g.log.listEntries(index, index)[0].GetData()) {
		if len(offsets) > 0 && int(offsets[0]) == offset {
			reply, offsets = codec.AppendList(codec.Append(reply, offsets[0]), body), offsets[1:]
		}
	}
	g.sendTo(sender, reply)
}

func (g *group) handleBodyReply(sender int, encoded []byte) {
	var index uint64
	reader, queue := codec.NewReader(encoded, &index), &g.appends[sender]
	for _, held := range queue.held {
		found := slices.IndexFunc(held.partial, func(partial *partialEntry) bool { return partial.GetIndex() == index && partial.bodies != nil })
		if found < 0 || g.now.Local >= queue.expiresAt {
			continue
		}
		for bodies := held.partial[found].bodies; reader.HasMore(); {
			var offset uint16
			reader.ReadValues(&offset)
			if body := reader.ReadBytes(); int(offset) < len(bodies) && len(body) <= message.MaxEncodedSize {
				bodies[offset] = bytes.Clone(body)
			}
		}
		g.restoreEntry(sender, held.partial[found])
		g.releaseAppends(queue)
		return
	}
}
