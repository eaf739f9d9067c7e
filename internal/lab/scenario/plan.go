package scenario

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
)

// Plan is a Scenario with every random choice made. It is immutable and safe
// for concurrent use.
//
// A driver starts the peers that are not IsInitiallyOffline at -WarmUp, carries
// out Events and Submissions, and from DrainStart on runs until the checker
// reports that the network has drained, at the latest until Deadline
// or the later one that the checker finds.
type Plan struct {
	*Scenario
	// Peers is indexed by roster.Index.
	Peers []Peer
	// Directories are those of epoch 1, in its order: the first honest relays that are online, on different hosts if possible.
	Directories []roster.Index
	// Uptime is the encoded presence.History at the start.
	Uptime []byte
	// Submissions is sorted by At and indexed by Number.
	Submissions []Submission
	// ChannelCount bounds Submission.Channel.
	ChannelCount int
	// Events is sorted by At. Events of equal time apply in order.
	Events []Event
	// NotApplied names the faults that Events lack, in whole or in part.
	NotApplied []string
	// MeasureFrom and MeasureUntil delimit the interval over which drivers measure
	// bytes, relay load and CPU: the workload phases, delayed by the time that a
	// broadcast needs to reach gossip.
	MeasureFrom, MeasureUntil time.Duration
	DrainStart, Deadline      time.Duration
}

// Peer holds the attributes of one peer.
type Peer struct {
	Host roster.Domain
	// ExtraTreeRate is that of its roster.Member.
	ExtraTreeRate uint8
	// IsDirectory: the peer is in Plan.Directories.
	IsDirectory bool
	// IsMonitor is the roster's IsDirectory. It marks the first directory, unless the scenario has no_directory.
	IsMonitor          bool
	IsAdversary        bool
	IsInitiallyOffline bool
	// IsPartTime: the peer stops at night. IsStandby is that of its roster.Member in the first roster.
	IsPartTime, IsStandby bool
	IsSlow                bool
	// IsBehindNAT: the peer accepts no inbound connection or unsolicited datagram.
	IsBehindNAT bool
	// IsOutboundRelay: it relays nevertheless.
	IsOutboundRelay bool
	// AccessDelay is the peer's part of a one-way delay. See Plan.GetDelay.
	AccessDelay time.Duration
	// UplinkBitsPerSecond is 0 for an unlimited uplink.
	UplinkBitsPerSecond int64
	ClockOffset         time.Duration
	// DownloadMbitPerSecond is the download budget, or 0.
	DownloadMbitPerSecond float64
}

// IsRelay returns the peer's relay flag in the first roster.
func (peer Peer) IsRelay() bool {
	return peer.IsPublicRelay() || peer.IsOutboundRelay && !peer.IsStandby
}

// IsPublicRelay is IsRelay for the relays with an address.
func (peer Peer) IsPublicRelay() bool { return !peer.IsStandby && !peer.IsSlow && !peer.IsBehindNAT }

// GetDelay returns the one-way delay between two peers, without jitter.
func (plan *Plan) GetDelay(from, to roster.Index) time.Duration {
	return plan.Peers[from].AccessDelay + plan.Peers[to].AccessDelay
}

// GetSlowdown returns Processor.Slowdown for the host of a peer. The slow hosts are evenly spaced.
func (plan *Plan) GetSlowdown(peer roster.Index) float64 {
	host, share := float64(plan.Peers[peer].Host), plan.Processor.SlowHostShare
	return plan.Processor.Slowdown * float64(1+int((host+1)*share)-int(host*share))
}

// None is the value of Submission.Channel and Submission.Next where there is none.
const None = -1

// Submission is one request to broadcast. A driver skips it if its sender is not
// running at that time, and does not repeat it after a refusal.
type Submission struct {
	Number      int
	At          time.Duration
	Sender      roster.Index
	PayloadSize int
	// Channel numbers the channel, or is None for a one-shot broadcast.
	Channel     int
	IsUnlimited bool
	IsPublic    bool
	// FrameKind is 0 for an ordinary tip, or one of package message's kinds.
	FrameKind uint8
	// Conversation is 0, or a number that a tip shares with its answer and amendments.
	Conversation int
	// IsChained: the driver submits this at At or when the submission that names it
	// as Next has been accepted, refused, failed or skipped, whichever is later.
	IsChained bool
	Next      int
	// Kill is nil unless the sender is killed during this submission.
	Kill *SenderKill
}

// SenderKill is a crash that a submission's progress triggers.
type SenderKill struct {
	When KillPoint
	// Spread is Fault.Spread.
	Spread time.Duration
	// RestartAfter is 0 if the sender does not restart.
	RestartAfter time.Duration
	// Disk is never DiskRolledBack.
	Disk Disk
}

// GetKillDelay spreads the kills of KillWhenSubmitted, by default over the 3 ms in which a node
// reads, signs, stores and answers a submission.
func (submission Submission) GetKillDelay() time.Duration {
	if submission.Kill == nil || submission.Kill.When != KillWhenSubmitted {
		return 0
	}
	return time.Duration(submission.Number%30) * cmp.Or(submission.Kill.Spread, 3*time.Millisecond) / 30
}

// ChannelNames lets a driver's clients continue in a new channel once the anonymity budget has ended theirs. It is safe for concurrent use.
type ChannelNames struct{ ended sync.Map }

// ResolveName returns the name that replaces that of a planned channel.
func (names *ChannelNames) ResolveName(name string) string {
	for {
		if _, hasEnded := names.ended.Load(name); !hasEnded {
			return name
		}
		name += "+"
	}
}

// RecordEnd takes a resolved name for which Plan.IsBudgetEnd holds.
func (names *ChannelNames) RecordEnd(name string) { names.ended.Store(name, true) }

// IsBudgetEnd reports whether the client of a submission opens a new channel after it. sequence is that of a receipt
// without remaining broadcasts, or 0 for a refusal because the channel is exhausted.
func (plan *Plan) IsBudgetEnd(number int, sequence uint32) bool {
	return plan.Submissions[number].Channel != None && plan.PeerCount >= roster.MinAnonymousMemberCount && sequence < plan.Parameters.MaxChannelLength
}

// BuildSubmission returns the request for the submission with this number.
func (plan *Plan) BuildSubmission(number int) outbox.Submission {
	planned := plan.Submissions[number]
	submission := outbox.Submission{Payload: plan.BuildPayload(number), IsUnlimited: planned.IsUnlimited, IsLinked: planned.FrameKind != 0}
	if planned.Channel != None {
		submission.Channel = fmt.Sprintf("channel-%d", planned.Channel)
		submission.IsPublic = planned.IsPublic
	}
	return submission
}

// Event is a change to a set of peers. A driver ignores it for a peer that is
// already in the resulting state, which a SenderKill can cause.
type Event struct {
	At   time.Duration
	Kind EventKind
	// Peers is sorted. For EventPartition and EventHeal it is the minority side.
	Peers []roster.Index
	// Disk applies to EventStart, Step to EventStepClock, Direction to EventPartition and the blocks of UDP.
	Disk      Disk
	Step      time.Duration
	Direction Direction
	// ActivationAt applies to EventIssueRoster.
	ActivationAt time.Duration
	// Directories applies to EventIssueEpoch, which has no Peers.
	Directories []roster.Index
}

// EventKind is the kind of an Event.
type EventKind string

// The kinds of Event.
const (
	// EventCrash stops the peers without warning.
	EventCrash EventKind = "crash"
	EventStart EventKind = "start"
	// EventCopyDisk saves the state that a later DiskRolledBack restores. It can
	// occur during the warm-up, and for a peer that is not running.
	EventCopyDisk EventKind = "copy_disk"
	EventPause    EventKind = "pause"
	// EventSuspend is a pause of the whole host, whose monotonic clock stops. EventResume ends both.
	EventSuspend   EventKind = "suspend"
	EventResume    EventKind = "resume"
	EventStepClock EventKind = "step_clock"
	// EventFillDisk makes every write fail until EventFreeDisk.
	EventFillDisk EventKind = "fill_disk"
	EventFreeDisk EventKind = "free_disk"
	// EventFailReads makes some or all reads of the log fail until EventRepairReads.
	EventFailReads   EventKind = "fail_reads"
	EventRepairReads EventKind = "repair_reads"
	// EventPartition lasts until EventHeal. Partitions never overlap.
	EventPartition EventKind = "partition"
	EventHeal      EventKind = "heal"
	// EventBlockUDP lasts until an EventUnblockUDP with the same Direction.
	EventBlockUDP   EventKind = "block_udp"
	EventUnblockUDP EventKind = "unblock_udp"
	// EventIssueRoster gives the peers the next roster, which has a new seed and
	// takes effect in the first round from ActivationAt on.
	EventIssueRoster EventKind = "issue_roster"
	// EventStaleRoster keeps the peers from downloading rosters until EventRefreshRoster.
	EventStaleRoster   EventKind = "stale_roster"
	EventRefreshRoster EventKind = "refresh_roster"
	// EventIssueEpoch has the operator sign the next epoch.
	EventIssueEpoch EventKind = "issue_epoch"
)

// Expand makes the scenario's random choices. Equal scenarios give equal plans.
func (scenario *Scenario) Expand() (*Plan, error) {
	plan := &Plan{Scenario: scenario}
	var loadDuration time.Duration
	for _, phase := range scenario.Phases {
		loadDuration += phase.Duration.Duration()
	}
	if err := plan.expandPeers(); err != nil {
		return nil, err
	}
	if err := plan.expandWorkload(plan.expandEvents(loadDuration)); err != nil {
		return nil, err
	}
	plan.MeasureFrom = estimateReleaseDelay(scenario.Parameters)
	plan.MeasureUntil = plan.MeasureFrom + loadDuration
	if plan.MeasureFrom += scenario.MeasureAfter.Duration(); scenario.MeasureAfter > 0 && plan.MeasureFrom >= plan.MeasureUntil {
		return nil, fmt.Errorf("measure_after_s is %v; expected less than the phases' %v", scenario.MeasureAfter, loadDuration.Seconds())
	}
	plan.DrainStart = plan.MeasureUntil
	if count := len(plan.Submissions); count > 0 {
		plan.DrainStart = max(plan.DrainStart, plan.Submissions[count-1].At)
	}
	if count := len(plan.Events); count > 0 {
		plan.DrainStart = max(plan.DrainStart, plan.Events[count-1].At)
	}
	plan.Deadline = plan.DrainStart + scenario.DrainLimit.Duration()
	return plan, nil
}

// GetLeastRetryLatency returns the least time from a submission to the release of its second burst.
func (plan *Plan) GetLeastRetryLatency() time.Duration {
	treeDuration := estimateReleaseDelay(plan.Parameters) - roster.ToDuration(plan.Parameters.RoundMs)
	return 2*treeDuration + roster.ToDuration(plan.Parameters.RetryDelayMs)
}

// estimateReleaseDelay returns the wait for the next round plus the slots of one tree.
func estimateReleaseDelay(parameters roster.Parameters) time.Duration {
	milliseconds := parameters.RoundMs
	for _, childCount := range parameters.Fanout[1:] {
		milliseconds += parameters.SlotMs + uint32(childCount-1)*parameters.BranchSlotMs
	}
	return parameters.GetFirstSlot() + roster.ToDuration(milliseconds)
}
