package directory

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"go.etcd.io/raft/v3"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// maxApplySize bounds the entries that one event applies, so that cells are not delayed.
const maxApplySize = 4 * maxBatchSize

// group is a directory's part in the raft group of one epoch.
type group struct {
	*Directory
	directories []chain.Directory
	// signer is this node's index into directories.
	signer int
	// failure, if not nil, has stopped the group.
	failure error
	// lostEntry is the last that a leader has committed with this directory's acknowledgment, and that this one lacked.
	lostEntry struct{ index, maxTerm uint64 }
	// hasLostEntries: it has fetched and applied lostEntry since.
	hasLostEntries bool
	// restoredIndex was committed when the group was opened.
	restoredIndex uint64

	node        *raft.RawNode
	log         *raftLog
	delayed     []delayedMessages
	appends     [chain.MaxDirectoryCount]appendQueue
	lastAppends [chain.MaxDirectoryCount]sentAppend
	// The entries up to committedIndex are committed, and durable here.
	committedIndex, appliedIndex uint64
	election                     election
	leadership                   leadership
	suspicion                    suspicion
	waitingChange                waitingChange

	// isApplying: the last call of applyCommitted has left entries for the next.
	isApplying   bool
	sequencer    sequencer
	transfer     *indexTransfer
	isRebuilding bool
	download     *snapshotDownload
	compaction   compaction

	proposer   proposer
	importer   *importer
	throughput throughputMeter
	signing    signing
	poll       poll
	reports    [chain.MaxDirectoryCount]receivedReport
	reportedAt clock.Local
	// sealsPausedUntil is set by PauseChain.
	sealsPausedUntil clock.Local

	budgets [chain.MaxDirectoryCount][kindCount]workBudget
	// handlingCost is the cost of the present message so far.
	handlingCost time.Duration
}

func openGroup(directory *Directory, signer int) (*group, error) {
	log, err := loadRaftLog(directory.db, directory.index, directory.epoch)
	if err != nil {
		return nil, err
	}
	g := &group{Directory: directory, directories: directory.epoch.GetTerm().Directories, signer: signer, log: log}
	if len(log.snapshotData) == 0 {
		g.restoreSequencer(newState(g.epoch), nil)
	} else if restored, certified := parseState(g.network, g.epoch, log.snapshotData); restored != nil {
		g.restoreSequencer(restored, certified)
	} else {
		return nil, fmt.Errorf("%w: its snapshot at raft index %d is invalid", errDamaged, log.snapshotIndex)
	}
	// The first directory is normally the monitor, so it campaigns last.
	g.election = election{leader: noSigner, lastLeader: 0}
	g.resetElectionTimer()
	if g.node, err = newRawNode(signer, log); err == nil {
		g.restoredIndex = g.node.BasicStatus().GetCommit()
	}
	return g, err
}

func (g *group) sendTo(signer int, payload []byte) bool {
	g.handlingCost += getSizeCost(len(payload))
	return g.Send(g.directories[signer].Member, payload)
}

func (g *group) hasAppliedAll() bool { return g.appliedIndex == g.node.BasicStatus().GetCommit() }

func (g *group) hasUnreplicatedMessages() bool {
	header := &g.sequencer.state.header
	return header.ReplicatedEnd < header.Listed.End || len(g.proposer.tracked) > 0 || header.Import.IsOpen
}

// runTimers does all that is due, and returns a failure of the storage, which the next call may not have.
func (g *group) runTimers() error {
	g.callRaft(func() error { return nil })
	err := errors.Join(g.prepareIndex(), g.applyCommitted())
	if g.publishDrafts(); g.failure != nil {
		return err
	}
	g.tickElection()
	g.tickPoll()
	g.throughput.decaySize(g.now.Local)
	g.proposePooled()
	g.tickSuspicion()
	g.sendReportIfDue()
	g.transferLeadership()
	g.sealIfDue()
	return errors.Join(err, g.compactLog())
}

func (g *group) applyCommitted() error {
	if g.isApplying = false; !g.hasIndex() || g.failure != nil || g.appliedIndex >= g.committedIndex {
		return nil
	}
	entries, err := g.log.Entries(g.appliedIndex+1, g.committedIndex+1, maxApplySize)
	for _, entry := range entries[:min(len(entries), chain.MaxUnreplicatedCount)] {
		checkpoint, bodies, err := g.sequencer.applyEntry(entry.GetData())
		if err != nil {
			return err
		}
		g.compaction.appliedSize += len(entry.GetData()) + entryOverhead
		g.throughput.recentSize += float64(len(entry.GetData()))
		g.hasLostEntries = g.hasLostEntries || entry.GetIndex() == g.lostEntry.index && entry.GetTerm() <= g.lostEntry.maxTerm
		if g.appliedIndex++; checkpoint == nil {
			continue
		}
		if g.isLeader() && g.appliedIndex == g.leadership.sealIndex && checkpoint.Height <= g.leadership.headHeight {
			g.failure = fmt.Errorf("checkpoint %d: %w", checkpoint.Height, errDiverged)
			return nil
		}
		g.signing.drafts = append(g.signing.drafts, &draft{
			Checkpoint: checkpoint, bodies: bodies, writtenCount: g.db.writtenCount, isReplayed: g.appliedIndex <= g.restoredIndex,
		})
		g.signing.ownHashes[checkpoint.Height%heightWindow] = heightHash{checkpoint.Height, checkpoint.Hash()}
		maps.DeleteFunc(g.leadership.appended, func(_ message.ID, raftIndex uint64) bool { return raftIndex < g.appliedIndex })
		g.recordVerdicts(checkpoint)
		g.planCompaction()
	}
	g.isApplying = g.appliedIndex < g.committedIndex
	return err
}

func (g *group) handleMessage(sender int, kind messageKind, encoded []byte) {
	if kind >= kindCount || g.budgets[sender][kind].isInDebt(g.now.Local) {
		return
	}
	g.handlingCost = messageCost + getSizeCost(len(encoded))
	g.dispatchMessage(sender, kind, encoded)
	g.budgets[sender][kind].chargeCost(g.now.Local, g.handlingCost, maxMessageCredit)
}

func (g *group) dispatchMessage(sender int, kind messageKind, encoded []byte) {
	switch kind {
	case kindAccusation:
		g.handleAccusation(sender, encoded)
	case kindRaft:
		g.handleRaftMessage(sender, encoded)
	case kindReport:
		g.handleReport(sender, encoded)
	case kindProposal:
		g.handleProposal(sender, encoded)
	case kindBodyRequest:
		g.handleBodyRequest(sender, encoded)
	case kindBodyReply:
		g.handleBodyReply(sender, encoded)
	case kindRegistryChange:
		g.handleRegistryChange(encoded)
	case kindImport:
		g.handleImport(sender, encoded)
	case kindProposalAck:
		if sender == g.election.leader {
			g.proposer.nextForwardAt = g.now.Local
		}
	case kindSignature:
		g.handleSignature(sender, encoded)
		g.publishDrafts()
	case kindSnapshotRequest:
		g.handleSnapshotRequest(sender, encoded)
	case kindSnapshotPart:
		g.handleSnapshotPart(sender, encoded)
	default:
	}
}
