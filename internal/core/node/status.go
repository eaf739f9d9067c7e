package node

import (
	"fmt"
	"slices"
	"time"

	"treecast/internal/core/sender"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// maxQuietClockOffset is the clock error beyond which the user is told.
const maxQuietClockOffset = time.Minute

// maxCatchUpWait is how long a node that has connected waits for its history before it is ready. A client
// that awaits readiness then reads a complete log after a short absence, and a slow desk can still send.
const maxCatchUpWait = 5 * time.Second

// maxQuietPoolAge is the wait for a verdict beyond which the user is told. It exceeds the stay of a replay in the pool.
const maxQuietPoolAge = 90 * time.Second

// maxQuietReplicationLag exceeds the time from a listing to its replication at round trips of 900 ms. With the
// interval between checkpoints under load, it stays below the 5 s within which acceptance stops in a minority.
const maxQuietReplicationLag = 4500 * time.Millisecond

// WarningCheckingChannels is the code of the only warning that delays IsReady on account of the outbox.
const WarningCheckingChannels = "checking_channels"

const tooDistantReason = "this node's delay to the relays is longer than the network's first slot, so it cannot send anonymously; " +
	"use a connection with less delay, or ask the operator to raise first_slot_ms"

// The warnings that keep a node from being ready.
var (
	warningRevoked             = Warning{"revoked", "the operator has revoked this desk; it can neither send nor receive until it joins with a new invitation"}
	warningClockUnsynchronized = Warning{"clock_unsynchronized", "too few members have answered to agree on the network's time"}
	warningNoMajority          = Warning{"no_majority", "this node cannot reach a majority of the relays: it is cut off, or too many are down"}
	warningRosterStale         = Warning{"roster_stale", "the network uses a roster that this node does not have in force; it sends no broadcasts until it does"}
	warningCatchingUp          = Warning{"catching_up", "this node is catching up with the messages that it missed"}
)

// GetStatus implements Core.
func (node *Node) GetStatus(now clock.Local) Status {
	_, isRelay := node.roster.RelayRank(node.self)
	status := Status{
		IsReady: node.isReady(), IsCatchingUp: node.isCatchingUp() || node.gossip.LacksOffered(now) || !node.prober.HasMajority() || !node.completeness.isComplete(now),
		Self: node.self, IsRelay: isRelay, IsOutboundRelay: node.roster.IsOutboundRelay(node.self), MemberCount: node.roster.ActiveCount(), RosterSerial: node.roster.Serial,
		Time:           node.clock.GetInstant(now),
		HasBitmap:      node.availability.GetCurrent(node.now.Network) != nil,
		ReachableShare: node.prober.GetReachableShare(),
		HasMajority:    node.probers.Direct.HasMajority(), IsUDPBlocked: node.isUDPBlocked(), IsMajorityUnproven: node.prober.IsMajorityUnproven(now), ProofAge: now.Sub(node.prober.GetProvenAt()),
		HopSuccess: decodeHopSuccess(node.hopSuccess), BurstSize: node.burstSize,
		BroadcastRate: node.meter.GetRate(), AdmissionProbability: node.meter.GetProbability() * node.meter.GetHostShare(),
		PendingCount: node.sender.CountPending(), Delays: node.getDelays(), Counters: node.counters,
	}
	status.IsActivationUnconfirmed = node.isActivationUnconfirmed
	status.Notices = node.gossip.GetNoticeList()
	status.KnownRosterSerial, status.TreeRate = node.rosters.GetKnownSerial(), node.roster.GetTreeRate(status.Self)
	status.NeighborRosterSerial, status.NeighborRosterHolderCount = node.gossip.GetNeighborRosterSerial()
	status.OutboundLinkCount, status.InboundLinkCount = node.gossip.CountLinks()
	if bitmap := node.availability.GetActive(node.now.Network); bitmap != nil {
		status.BitmapSigner, status.AuditLevel, status.SlotExtension = bitmap.Signer(), bitmap.AuditLevel(), bitmap.SlotExtension()
		status.Absence, status.ExcludedShare = bitmap.Absence(), min(float64(bitmap.ExcludedCount())/float64(node.roster.RelayCount()), 1)
	}
	warn := func(applies bool, code, message string) {
		if applies {
			status.Warnings = append(status.Warnings, Warning{code, message})
		}
	}
	obstacle, hasObstacle := node.findObstacle()
	warn(hasObstacle, obstacle.Code, obstacle.Message)
	warn(status.IsUDPBlocked, "udp_blocked", udpBlockedReason)
	// Only the status depends on the outbox here. What neighbors observe follows isReady.
	isCheckingChannels := status.IsReady && node.sender.IsCheckingChannels()
	status.IsReady = status.IsReady && !isCheckingChannels
	warn(isCheckingChannels, WarningCheckingChannels, sender.CheckingChannelsReason)
	deferralWarning := node.sender.GetDeferralWarning()
	warn(deferralWarning != "", "broadcast_deferred", deferralWarning)
	warn(node.sender.HasWithheld(), "broadcast_withheld", sender.WithholdingReason)
	if refusal := node.rosters.GetRefusal(); refusal != nil {
		warn(true, "roster_refused", refusal.Error())
	}
	if err := node.rosters.GetUpgradeError(); err != nil {
		warn(true, "upgrade_required", fmt.Sprintf("this node cannot use the operator's newest roster; upgrade Treecast on this host (%v)", err))
	}
	status.Chain = node.getChainStatus(now)
	if !hasObstacle {
		status.Warnings = append(status.Warnings, node.listChainWarnings(&status)...)
	}
	node.addDownloadStatus(&status)
	node.addPresenceStatus(&status)
	status.Directory = node.directory.GetStatus()
	status.Warnings = append(status.Warnings, listDirectoryWarnings(status.Directory)...)
	warn(status.AdmissionProbability < 1, "network_overloaded",
		fmt.Sprintf("the network is near its capacity and admits %.0f%% of submissions", 100*status.AdmissionProbability))
	warn(node.areTokensRequired(), "tokens_required",
		"the network is flooded or overloaded, and each member may send only its share of broadcasts")
	// The first batches also lack the cells of the relays that start together with this node.
	warn(status.IsReady && node.isBeyondFaultBound() && node.now.Local.Sub(node.catchUp.startedAt) > 2*maxCatchUpWait, "fault_bound_exceeded",
		fmt.Sprintf("about %.0f%% of relays do not forward, which is beyond the network's fault bound", 100*(1-status.HopSuccess)))
	warn(node.prober.IsTooDistant(), "delay_too_high", tooDistantReason)
	status.Warnings = append(status.Warnings, node.listLinkWarnings(&status)...)
	warn(status.MemberCount < roster.MinAnonymousMemberCount, "network_too_small",
		fmt.Sprintf("a network of %d members is too small to hide a sender; that takes at least %d", status.MemberCount, roster.MinAnonymousMemberCount))
	warn(status.MemberCount >= roster.MinAnonymousMemberCount && node.roster.GetChannelBudget().HasWeakTrees, "network_too_small",
		fmt.Sprintf("the roster's trees cannot hide a sender among %d members; the operator must publish a roster with this release's defaults", status.MemberCount))
	shortage := describeRelayShortage(node.roster, node.availability.GetActive(node.now.Network))
	warn(shortage != "", "too_few_relays", shortage)
	return status
}

func (node *Node) getChainStatus(now clock.Local) ChainStatus {
	follower := node.inbox.Chain
	return ChainStatus{
		Epoch: follower.Epoch(), Head: *follower.Head(), IsFresh: follower.IsFresh(now), MissingCount: node.inbox.CountMissing(),
		HeadCheckpoint: follower.GetHeadCheckpoint(), Unreplicated: follower.ListRecent(follower.Head().ReplicatedHeight), HasConflict: follower.HasConflict(),
		Holdings: node.inbox.GetHoldings(), FollowedSince: node.getFollowedSince(now),
		PooledCount: node.inbox.CountPooled(), OldestPooledAge: node.inbox.GetOldestPooledAge(now),
	}
}

// getReplicationLag returns the least time for which a listing has awaited its replication, or 0. It
// compares only signed times, so that neither an idle chain nor the delay of the head to this node counts.
func (status *ChainStatus) getReplicationLag() time.Duration {
	for _, checkpoint := range status.Unreplicated {
		if checkpoint.Listed.End > status.Head.ReplicatedEnd {
			return status.Head.Time.Sub(checkpoint.Time)
		}
	}
	return 0
}

// listChainWarnings says what delays acceptance or delivery at a node that is ready.
func (node *Node) listChainWarnings(status *Status) (warnings []Warning) {
	const consequence = "; tips stay pending, and a channel's later tips are not delivered"
	switch chain := &status.Chain; {
	case chain.Epoch == nil:
		warnings = append(warnings, Warning{"no_checkpoints", "the operator has not appointed the directories yet" + consequence})
	case node.inbox.Chain.HasConflict():
		warnings = append(warnings, Warning{"checkpoint_conflict", "the directories have signed conflicting checkpoints" + consequence + " until most relays agree on one, or the operator replaces the directories"})
	case !chain.IsFresh && node.now.Local.Sub(node.catchUp.startedAt) > maxCatchUpWait:
		warnings = append(warnings, Warning{"no_checkpoints", "no new checkpoints arrive from the directories" + consequence})
	case chain.getReplicationLag() > maxQuietReplicationLag:
		warnings = append(warnings, Warning{"majority_unproven", "too few relays confirm to the directories that they have stored the newest tips" + consequence})
	case chain.OldestPooledAge > maxQuietPoolAge:
		warnings = append(warnings, Warning{"verdict_overdue",
			fmt.Sprintf("the directories have not listed a tip that arrived %v ago; if many nodes say so, the operator should replace them", chain.OldestPooledAge.Round(time.Second))})
	}
	if node.isCatchingUp() {
		warnings = append(warnings, Warning{"backlogged", fmt.Sprintf("this node still has to download %d listed tips; it can send meanwhile", status.Chain.MissingCount)})
	}
	return warnings
}

// SetWallTime makes Time.Local the host's present wall time, and warns if that is far
// from network time. The core's own local time does not follow steps of the wall clock.
func (status *Status) SetWallTime(wallTime clock.Local) {
	status.Time.Local = wallTime
	if offset := status.Time.Network.Sub(clock.Network(status.Time.Local)).Abs(); offset > maxQuietClockOffset {
		status.Warnings = append(status.Warnings, Warning{
			"clock_offset", fmt.Sprintf("this machine's clock is off by %v; the node uses the network's time instead", offset.Round(time.Second)),
		})
	}
}

// MayBeCutOff reports whether the node shows a symptom that its connection could cause. Unlike
// IsReady it never depends on the outbox, so other members may observe it.
func (status *Status) MayBeCutOff() bool {
	return status.MayLackGossip() || status.IsUDPBlocked && !slices.Contains(status.Warnings, warningRevoked)
}

// MayLackGossip is MayBeCutOff for the symptoms that keep a node from reading.
func (status *Status) MayLackGossip() bool {
	symptoms := []Warning{warningClockUnsynchronized, warningNoMajority, warningCatchingUp}
	hasSymptom := slices.ContainsFunc(status.Warnings, func(warning Warning) bool { return slices.Contains(symptoms, warning) })
	return (hasSymptom || status.OutboundLinkCount == 0) && !slices.Contains(status.Warnings, warningRevoked)
}

// findObstacle returns the first reason why the node is not ready.
func (node *Node) findObstacle() (Warning, bool) {
	switch {
	case node.rosters.IsRevoked(node.now.Network):
		return warningRevoked, true
	case !node.clock.IsSynchronized():
		return warningClockUnsynchronized, true
	case node.hasStaleRoster():
		return warningRosterStale, true
	case !node.prober.HasMajority():
		return warningNoMajority, true
	case !node.isTimeTrusted():
		return warningClockUnsynchronized, true
	case !node.gossip.IsCurrent(node.now.Local), node.catchUp.isPending && node.now.Local.Sub(node.catchUp.startedAt) < maxCatchUpWait:
		return warningCatchingUp, true
	}
	return Warning{}, false
}

func (node *Node) isCatchingUp() bool {
	return !node.gossip.IsCurrent(node.now.Local) || node.gossip.IsBacklogged() || node.gossip.IsLagging(node.now.Local) || node.catchUp.isPending
}

func (node *Node) isBeyondFaultBound() bool {
	return decodeHopSuccess(node.hopSuccess) < 1-node.roster.Parameters.FaultBound
}

func (node *Node) isReady() bool {
	_, hasObstacle := node.findObstacle()
	return !hasObstacle
}
