package directory

import (
	"crypto/ed25519"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
	"treecast/internal/format/message"
)

// The cluster tests are in another package, because memorylog imports this one.

// TableSizes are the lengths of the tables that grow with the load.
type TableSizes struct{ LogSize, EntryCount, DraftCount, TrackedCount, AppendedCount int }

func (directory *Directory) GetTableSizes() TableSizes {
	g := directory.group
	if g == nil {
		return TableSizes{}
	}
	return TableSizes{g.log.size, int(g.log.lastIndex - g.log.snapshotIndex), len(g.signing.drafts), len(g.proposer.tracked), len(g.leadership.appended)}
}

func (directory *Directory) GetTerm() uint64 { return directory.group.election.term }

const prefixSize = 5

func IsProposal(payload []byte) bool     { return messageKind(payload[0]) == kindProposal }
func IsReport(payload []byte) bool       { return messageKind(payload[0]) == kindReport }
func IsIndexChunk(payload []byte) bool   { return messageKind(payload[0]) == kindIndexChunk }
func IsSnapshotPart(payload []byte) bool { return messageKind(payload[0]) == kindSnapshotPart }

func ParseSignature(payload []byte) (height chain.Height, signature chain.Signature, isSignature bool) {
	var sent heightSignature
	isSignature = messageKind(payload[0]) == kindSignature && codec.Decode(payload[prefixSize:], &sent)
	return sent.Height, sent.Signature, isSignature
}

// ForgeReport returns a report of this directory in which every value is false.
func (directory *Directory) ForgeReport(payload []byte) []byte {
	var signed signedReport
	codec.Decode(payload[prefixSize:], &signed)
	forged := &signed.Report
	forged.Clock, forged.ProvenHeight, forged.IsSaturated = forged.Clock.Add(365*24*time.Hour), chain.MaxPosition, true
	forged.PooledEnd = chain.MaxPosition
	forged.Parameters = parameters{HistorySize: 1, LifetimeHours: 1, ThresholdRate: 1, HasPreferredMonitor: true, PreferredMonitor: directory.Inbox.Self}
	copy(signed.Signature[:], ed25519.Sign(directory.key, signed.getSignatureInput(directory.network, directory.epoch)))
	return directory.encodeMessage(kindReport, &signed)
}

// ForgeCommit returns the messages with which a corrupt directory commits body in a new term, and signs the result.
func (directory *Directory) ForgeCommit(body *message.Message, termIncrement uint64) [][]byte {
	g := directory.group
	logTerm, _ := g.log.Term(g.appliedIndex)
	term, fork := g.election.term+termIncrement, g.sequencer
	encoded := g.encodeMessage(kindRaft, raftHeader{Type: uint8(raftpb.MsgApp), Term: term, LogTerm: logTerm, Index: g.appliedIndex, Commit: g.appliedIndex + 2})
	var checkpoint *chain.Checkpoint
	for _, data := range [][]byte{codec.AppendList([]byte{entryBodies}, body.Bytes()), codec.AppendList([]byte{entrySeal}, []signedReport{})} {
		encoded = codec.AppendList(codec.Append(encoded, term), data)
		checkpoint, _, _ = fork.applyEntry(data)
	}
	return [][]byte{encoded, g.encodeMessage(kindSignature, heightSignature{checkpoint.Height, checkpoint.Sign(g.network, g.signer, g.key)})}
}

// ForgeSnapshot returns the messages with which a leader offers its earlier state as that of a later entry.
func (directory *Directory) ForgeSnapshot() [][]byte {
	g := directory.group
	term, index := g.election.term, g.log.lastIndex+1000
	return [][]byte{
		g.encodeMessage(kindRaft, raftHeader{Type: uint8(raftpb.MsgSnap), Term: term, LogTerm: term, Index: index}),
		g.encodeMessage(kindSnapshotPart, snapshotCursor{RaftIndex: index}, g.log.snapshotData),
	}
}

func (directory *Directory) HasSnapshot() bool { return len(directory.group.log.snapshotData) > 0 }

// EncodeRaftMessage returns a raft message whose terms and indices differ from this directory's by offsets.
func (directory *Directory) EncodeRaftMessage(typeIndex int, offsets [5]int, isRejection bool, entries [][]byte) []byte {
	g := directory.group
	term, index := g.election.term, g.log.lastIndex
	header := raftHeader{
		uint8(peerMessageTypes[typeIndex%len(peerMessageTypes)]), term + uint64(offsets[0]), term + uint64(offsets[1]),
		index + uint64(offsets[2]), index + uint64(offsets[3]), index + uint64(offsets[4]), isRejection, false,
	}
	encoded := g.encodeMessage(kindRaft, header)
	for _, data := range entries {
		encoded = codec.AppendList(codec.Append(encoded, header.Term), data)
	}
	return encoded
}

// StartTerm makes a leader win the next term at once.
func (directory *Directory) StartTerm() {
	g := directory.group
	for _, kind := range []raftpb.MessageType{raftpb.MsgAppResp, raftpb.MsgTimeoutNow} {
		g.stepRaft(&raftpb.Message{Type: kind.Enum(), From: new(getRaftID((g.signer + 1) % len(g.directories))), To: new(getRaftID(g.signer)), Term: new(g.election.term + 1)})
	}
}

// AppendSeal makes a leader append the latest reports of signers, whether or not a seal is due.
func (directory *Directory) AppendSeal(signers ...int) {
	g := directory.group
	var reports []signedReport
	for _, signer := range signers {
		reports = append(reports, g.reports[signer].signedReport)
	}
	g.callRaft(func() error { return g.node.Propose(codec.AppendList([]byte{entrySeal}, reports)) })
}

// EncodeRequests returns a message of each kind whose reply is much larger than itself.
func (directory *Directory) EncodeRequests() map[string][]byte {
	g, offsets, largest := directory.group, make([]uint16, 64), &raftpb.Entry{}
	for index := range offsets {
		offsets[index] = uint16(index)
	}
	for _, entry := range g.log.listEntries(g.log.snapshotIndex+1, g.log.lastIndex) {
		if len(entry.GetData()) > len(largest.GetData()) {
			largest = entry
		}
	}
	return map[string][]byte{
		"index":    g.encodeMessage(kindIndexRequest, chain.Range{End: chain.IndexChunkLength}),
		"snapshot": g.encodeMessage(kindSnapshotRequest, snapshotCursor{RaftIndex: g.log.snapshotIndex}),
		"bodies":   codec.AppendList(g.encodeMessage(kindBodyRequest, largest.GetIndex()), offsets),
	}
}

// EncodeIncompleteAppend returns an append of a later term whose body nobody has.
func (directory *Directory) EncodeIncompleteAppend(termIncrement uint64) []byte {
	data := codec.AppendList(codec.Append([]byte{entryAbbreviated}, chain.Hash{}), []message.Fingerprint{{}})
	return directory.EncodeRaftMessage(0, [5]int{int(termIncrement)}, false, [][]byte{data})
}

func IsRegistryChange(payload []byte) bool { return messageKind(payload[0]) == kindRegistryChange }

// HastenExpiry lowers the index's least length to one chunk, and closes hours after 10 heights.
func (directory *Directory) HastenExpiry() {
	directory.limits = expiryLimits{chain.IndexChunkLength, 10}
}
