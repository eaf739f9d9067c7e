package directory

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
)

// With one message of each other kind, these keep under 1 MiB in flight to a peer.
const (
	// maxBatchSize is the size at which an entry, a proposal or a part of a snapshot ends.
	maxBatchSize    = 64 << 10
	maxInflightSize = 640 << 10
	// maxEntrySize keeps a corrupt leader from committing an entry that no other could send.
	maxEntrySize = 3 * maxBatchSize
)

// maxDelayedCount bounds the responses that await the disk. Beyond it, raft receives nothing.
const maxDelayedCount = 4096

// maxUnsyncedSize bounds the bytes that await the disk. Beyond it, a follower takes no entries.
const maxUnsyncedSize = 32 << 20

// noSigner stands for raft.None.
const noSigner = -1

func getRaftID(signer int) uint64 { return uint64(signer + 1) }
func getSigner(raftID uint64) int { return int(raftID) - 1 }

// peerMessageTypes are the raft messages that directories exchange.
var peerMessageTypes = []raftpb.MessageType{
	raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgSnap,
	raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow,
}

// raftHeader starts a raft message, and each entry follows as a term and a byte list. Raft trusts its peers, so this
// encoding cannot express another sender, a change of the voters or a gap between entries.
type raftHeader struct {
	Type uint8
	// In a raftpb.MsgSnap, LogTerm and Index are those of the snapshot.
	Term, LogTerm, Index, Commit, RejectHint uint64
	Reject                                   bool
	// IsTransfer marks a raftpb.MsgVote that the leader has asked for, and that voters answer within their lease.
	IsTransfer bool
}

// transferContext is raft's encoding of raftHeader.IsTransfer.
const transferContext = "CampaignTransfer"

// sentAppend is the latest append to one follower.
type sentAppend struct {
	raftHeader
	expiresAt clock.Local
}

// delayedMessages may be delivered once writtenCount batches are durable.
type delayedMessages struct {
	writtenCount uint64
	messages     []*raftpb.Message
}

// quietLogger discards raft's log, and keeps its panics.
type quietLogger struct{ raft.Logger }

func (quietLogger) Debugf(string, ...any)   {}
func (quietLogger) Infof(string, ...any)    {}
func (quietLogger) Warningf(string, ...any) {}
func (quietLogger) Errorf(string, ...any)   {}
func (quietLogger) Panicf(format string, values ...any) {
	panic(fmt.Sprintf(format, values...))
}

func newRawNode(signer int, log *raftLog) (*raft.RawNode, error) {
	return raft.NewRawNode(&raft.Config{
		ID: getRaftID(signer), Storage: log, Logger: quietLogger{}, HeartbeatTick: 1, ElectionTick: int(quorumTimeout / heartbeatInterval),
		PreVote: true, CheckQuorum: true, AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxBatchSize, MaxInflightBytes: maxInflightSize, MaxInflightMsgs: 256, MaxCommittedSizePerReady: maxLogSize,
	})
}

// callRaft runs an operation of g.node and the work that results. An error of operation means only that raft has ignored it.
// Raft panics on a violation of its protocol, which a peer can cause. The group then restarts from its database.
func (g *group) callRaft(operation func() error) {
	defer func() {
		if cause := recover(); cause != nil {
			g.failure = fmt.Errorf("raft has failed: %v", cause)
		}
	}()
	if g.failure != nil {
		return
	}
	_ = operation()
	for g.releaseDelayed(); g.failure == nil && g.node.HasReady(); g.releaseDelayed() {
		for _, output := range g.node.Ready().Messages {
			g.routeRaftMessage(output)
		}
	}
	g.observeLeader()
}

func (g *group) releaseDelayed() {
	g.db.updateSyncedCount()
	for len(g.delayed) > 0 && g.delayed[0].writtenCount <= g.db.syncedCount {
		for _, output := range g.delayed[0].messages {
			g.routeRaftMessage(output)
		}
		g.delayed = g.delayed[1:]
	}
}

func (g *group) stepRaft(input *raftpb.Message) {
	previousTerm := g.election.term
	if g.callRaft(func() error { return g.node.Step(input) }); g.election.term > previousTerm && input.GetType() != raftpb.MsgPreVoteResp {
		g.chargeStall(getSigner(input.GetFrom()), termChangeDuration)
	}
}

func (g *group) routeRaftMessage(output *raftpb.Message) {
	switch output.GetTo() {
	case raft.LocalAppendThread:
		if err := g.log.storeAppend(output); err != nil {
			g.failure = err
		}
		g.delayed = append(g.delayed, delayedMessages{g.db.writtenCount, output.GetResponses()})
	case raft.LocalApplyThread:
		// The sequencer reads the entries from the log when it is ready for them.
		g.committedIndex = output.GetEntries()[len(output.GetEntries())-1].GetIndex()
		for _, response := range output.GetResponses() {
			_ = g.node.Step(response)
		}
	case getRaftID(g.signer):
		_ = g.node.Step(output)
	default:
		g.sendRaftMessage(output)
	}
}

func (g *group) sendRaftMessage(output *raftpb.Message) {
	header := raftHeader{
		uint8(output.GetType()), output.GetTerm(), output.GetLogTerm(), output.GetIndex(), output.GetCommit(), output.GetRejectHint(), output.GetReject(),
		string(output.GetContext()) == transferContext,
	}
	receiver := getSigner(output.GetTo())
	switch kind := output.GetType(); {
	case kind == raftpb.MsgSnap:
		// Raft then repeats the offer after each heartbeat, until the follower has fetched the data.
		header.LogTerm, header.Index = output.GetSnapshot().GetMetadata().GetTerm(), output.GetSnapshot().GetMetadata().GetIndex()
		g.node.ReportSnapshot(output.GetTo(), raft.SnapshotFailure)
	case len(output.GetEntries()) > 0:
		// Raft repeats an append for each answer to a heartbeat, of which a resumed follower sends many. The copies would fill a thin uplink.
		last := &g.lastAppends[receiver]
		if last.Term == header.Term && last.Index == header.Index && g.now.Local < last.expiresAt {
			return
		}
		if *last = (sentAppend{header, g.now.Local.Add(heartbeatInterval / 2)}); sumEntrySizes(output.GetEntries()) > minWindowSize {
			last.expiresAt = g.now.Local.Add(requestTimeout)
		}
	case (kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgVoteResp) && !header.Reject:
		g.postponeCampaign()
		g.sendReport(receiver) // A new leader needs a quorum of them for its first checkpoint.
	}
	encoded := g.encodeMessage(kindRaft, &header)
	isAbbreviated := g.needsAbbreviation(output.GetEntries())
	for _, entry := range output.GetEntries() {
		data := entry.GetData()
		if isAbbreviated {
			data = g.abbreviateEntry(data)
		}
		encoded = codec.AppendList(codec.Append(encoded, entry.GetTerm()), data)
	}
	if !g.sendTo(receiver, encoded) {
		g.node.ReportUnreachable(output.GetTo())
	}
}

// parseRaftMessage returns nil for a malformed message.
func parseRaftMessage(sender, receiver int, encoded []byte) *raftpb.Message {
	var header raftHeader
	reader := codec.NewReader(encoded, &header)
	input := &raftpb.Message{
		Type: raftpb.MessageType(header.Type).Enum(), From: new(getRaftID(sender)), To: new(getRaftID(receiver)),
		Term: &header.Term, LogTerm: &header.LogTerm, Index: &header.Index, Commit: &header.Commit, RejectHint: &header.RejectHint, Reject: &header.Reject,
	}
	if header.IsTransfer && input.GetType() == raftpb.MsgVote {
		input.Context = []byte(transferContext)
	}
	for previousTerm, size := max(header.LogTerm, 1), 0; reader.HasMore(); {
		var term uint64
		if reader.ReadValues(&term); term < previousTerm || term > header.Term {
			return nil
		}
		index, data := header.Index+uint64(len(input.Entries))+1, reader.ReadBytes()
		// Raft ends an append at maxBatchSize, unless it has one entry, and counts over 4 bytes for each.
		if size += len(data); size > maxEntrySize || len(input.Entries) > maxBatchSize/4 {
			return nil
		}
		previousTerm, input.Entries = term, append(input.Entries, &raftpb.Entry{Term: &term, Index: &index, Data: bytes.Clone(data)})
	}
	// Raft takes a message of term 0 for a local one, and a log term of 0 matches an absent entry.
	if reader.Finish() != nil || !slices.Contains(peerMessageTypes, input.GetType()) || header.Term == 0 || header.LogTerm > header.Term ||
		max(header.Term, header.Index, header.RejectHint) > chain.MaxPosition || header.LogTerm == 0 && (input.GetType() == raftpb.MsgApp || input.GetType() == raftpb.MsgSnap) {
		return nil
	}
	return input
}

// isFollowerResponse reports whether input can neither start a term nor make its sender the leader.
func (g *group) isFollowerResponse(input *raftpb.Message) bool {
	kind := input.GetType()
	return raft.IsResponseMsg(kind) && (input.GetTerm() <= g.election.term || kind == raftpb.MsgPreVoteResp && !input.GetReject())
}

func (g *group) handleRaftMessage(sender int, encoded []byte) {
	input := parseRaftMessage(sender, g.signer, encoded)
	if input == nil || g.isSuspected(sender) && !g.isFollowerResponse(input) || len(g.delayed) > maxDelayedCount {
		return
	}
	kind := input.GetType()
	g.handlingCost += time.Duration(len(input.GetEntries())) * entryCost
	if kind == raftpb.MsgAppResp {
		g.lastAppends[sender] = sentAppend{}
	}
	switch {
	case kind == raftpb.MsgAppResp && input.GetIndex() > g.log.lastIndex, kind == raftpb.MsgTimeoutNow && sender != g.election.leader:
		return
	case kind == raftpb.MsgApp && (g.log.size > 2*maxLogSize || g.db.unsyncedSize > maxUnsyncedSize):
		input.Entries = nil
	case kind == raftpb.MsgHeartbeat && input.GetCommit() > g.log.lastIndex:
		// This disk was rolled back. A leader never lowers what a follower has acknowledged, so only a new term repairs that.
		// The answer to the heartbeat tells the leader of that term, because it may have paused its appends.
		if input.GetTerm() >= g.election.term {
			g.lostEntry.index, g.lostEntry.maxTerm = input.GetCommit(), input.GetTerm()
			g.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: input.From, To: input.To, Term: new(input.GetTerm() + 1)})
		}
		input.Commit = nil
	case kind == raftpb.MsgHeartbeat:
		// After a rollback, an entry of an earlier term may differ from the one that was acknowledged.
		if term, _ := g.log.Term(input.GetCommit()); term != input.GetTerm() {
			input.Commit = nil
		}
	case kind == raftpb.MsgSnap:
		if input.Snapshot = g.log.newSnapshot(input.GetIndex(), input.GetLogTerm()); input.GetIndex() > g.node.BasicStatus().GetCommit() {
			g.handleSnapshotOffer(sender, input)
			return
		}
	}
	if kind == raftpb.MsgApp {
		g.handleAppend(input)
	} else {
		g.stepRaft(input)
	}
	if sender == g.election.leader && (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) {
		g.recordLeaderContact()
	}
}
