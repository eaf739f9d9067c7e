package directory

import (
	"time"

	"go.etcd.io/raft/v3"

	"treecast/internal/format/clock"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// leaseTimeout without a heartbeat lets a follower vote for another directory.
	leaseTimeout = 350 * time.Millisecond
	// The directory after the last leader campaigns after electionTimeout, and each further one electionStagger
	// later. A split vote would cost another timeout, and with one of four down every vote is needed.
	electionTimeout = 450 * time.Millisecond
	electionStagger = 150 * time.Millisecond
	// firstElectionTimeout replaces electionTimeout once in an epoch that continues a chain. It has no leader to wait for, and senders
	// accept nothing from its arrival until follower.EffectDelay after its first checkpoint. The others only have to open their groups.
	firstElectionTimeout = 50 * time.Millisecond
	// maxBackoffCount bounds the doublings of a timeout, which let slow disks and hosts finish an election.
	maxBackoffCount = 4
	// quorumTimeout without a quorum's responses ends a leader's term.
	quorumTimeout = 2 * time.Second
	// syncTimeout is how long a leader's own disk may hold up the next seal.
	syncTimeout = 750 * time.Millisecond
	// leaderTransferInterval bounds the share of the time in which unanswered transfers, of quorumTimeout each, block proposals.
	leaderTransferInterval = 30 * time.Second
)

// election replaces raft's own timer, which draws from crypto/rand. Only a leader's node is ticked.
type election struct {
	term uint64
	// leader is noSigner while none is known, and lastLeader is the latest other value.
	leader, lastLeader int
	// failedCount is the number of terms since a leader was known.
	failedCount                         int
	leaseEndAt, campaignAt, heartbeatAt clock.Local
	// changeWaitsUntil lets a directory campaign without a proven time, which takes the majority that the change may restore.
	changeWaitsUntil clock.Local
	// isPostponed: a candidate has delayed campaignAt.
	isPostponed bool
}

func (g *group) isLeader() bool { return g.election.leader == g.signer }

func (g *group) resetElectionTimer() {
	timer, count := &g.election, len(g.directories)
	rank := (g.signer - timer.lastLeader - 1 + count) % count
	timeout := electionTimeout + time.Duration(rank)*electionStagger + time.Duration(g.Random.Int64N(int64(electionStagger/3)))
	timer.campaignAt = g.now.Local.Add(timeout << min(max(timer.failedCount-1, 0), maxBackoffCount))
	timer.isPostponed = false
}

// postponeCampaign gives a candidate time to win. It does so once, because one that receives nothing campaigns for ever.
func (g *group) postponeCampaign() {
	if !g.election.isPostponed {
		g.resetElectionTimer()
		g.election.isPostponed = true
	}
}

func (g *group) recordLeaderContact() {
	g.election.leaseEndAt = g.now.Local.Add(leaseTimeout)
	g.resetElectionTimer()
}

// observeLeader follows a change of raft's term or leader.
func (g *group) observeLeader() {
	timer, status := &g.election, g.node.BasicStatus()
	if status.GetTerm() != timer.term {
		timer.term, timer.leader = status.GetTerm(), noSigner
		timer.failedCount++
		if g.resetElectionTimer(); timer.term == initialTerm && g.epoch.Base.Height > 0 {
			timer.campaignAt = timer.campaignAt.Add(firstElectionTimeout - electionTimeout)
		}
	}
	leader := getSigner(status.Lead)
	if leader == timer.leader {
		return
	}
	if timer.leader = leader; leader != noSigner {
		timer.lastLeader, timer.failedCount = leader, 0
		g.recordLeaderContact()
		g.restartProposals()
	}
	g.leadership = newLeadership(len(g.sequencer.arrivals))
}

func (g *group) tickElection() {
	timer, now := &g.election, g.now.Local
	if g.isLeader() && now >= timer.heartbeatAt {
		timer.heartbeatAt = now.Add(heartbeatInterval)
		g.callRaft(func() error { g.node.Tick(); return nil })
	}
	if !g.isLeader() && timer.leader != noSigner && now >= timer.leaseEndAt {
		g.callRaft(g.node.ForgetLeader)
	}
	if !g.isLeader() && now >= timer.campaignAt {
		if g.resetElectionTimer(); (g.canReport() || now < timer.changeWaitsUntil && g.hasIndex()) && g.db.isSynced() {
			g.callRaft(g.node.Campaign)
		}
	}
}

func (g *group) getElectionDeadline() clock.Local {
	switch timer := &g.election; timer.leader {
	case g.signer:
		return timer.heartbeatAt
	case noSigner:
		return timer.campaignAt
	default:
		return min(timer.leaseEndAt, timer.campaignAt)
	}
}

// canPropose is false during a transfer of the leadership, in which raft drops proposals.
func (g *group) canPropose() bool {
	return g.isLeader() && g.node.BasicStatus().LeadTransferee == raft.None
}

// transferLeadership keeps a hanging disk, and the monitor's load, out of the path of every checkpoint. A slow follower is not needed for the quorum.
func (g *group) transferLeadership() {
	lead, header := &g.leadership, &g.sequencer.state.header
	minHeight := max(header.Height, liveHeightCount) - liveHeightCount
	switch isSealing := g.appliedIndex < lead.sealIndex; {
	case !g.canPropose() || lead.sealIndex == 0:
		return
	case isSealing && g.now.Local.Sub(lead.sealedAt) >= syncTimeout && g.node.BasicStatus().GetCommit() >= lead.sealIndex:
		minHeight = header.Height + 1 // If all disks are slow, no follower is ahead.
	case isSealing || header.Monitor != g.Inbox.Self || g.now.Local < lead.nextTransferAt:
		return
	}
	for range g.directories {
		lead.transferOffset++
		signer := (g.signer + lead.transferOffset) % len(g.directories)
		received, wasSuspected := &g.reports[signer], signer == g.suspicion.suspect && g.suspicion.suspectedUntil != 0
		if signer != g.signer && !wasSuspected && g.now.Local < received.expiresAt && received.Report.AppliedHeight >= minHeight {
			lead.nextTransferAt = g.now.Local.Add(leaderTransferInterval)
			g.callRaft(func() error { g.node.TransferLeader(getRaftID(signer)); return nil })
			return
		}
	}
}
