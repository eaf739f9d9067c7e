package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/format/roster"
)

const forever = time.Duration(math.MaxInt64)

const (
	// rosterLead is how long before it takes effect the operator issues a roster, and
	// rosterIssuerCount the number of peers that get it from the operator.
	rosterLead        = 6 * time.Second
	rosterIssuerCount = 3
)

// outage is an interval in which a peer cannot take a submission.
type outage struct{ from, until time.Duration }

// availability lists the outages of each peer.
type availability [][]outage

func (outages availability) isAvailable(peer roster.Index, at time.Duration) bool {
	return !slices.ContainsFunc(outages[peer], func(interval outage) bool { return interval.from <= at && at < interval.until })
}

// timeline expands churn and faults in time order, so that each one selects
// among the peers that are running at its time.
type timeline struct {
	plan    *Plan
	random  *rand.Rand
	outages availability
	// offline lists the peers that churn can start.
	offline []roster.Index
	// hostLostUntil keeps churn from starting a peer on a lost host.
	hostLostUntil map[roster.Domain]time.Duration
	// stoppedUntil holds, by peer, the end of the latest fault that has stopped it.
	stoppedUntil []time.Duration
	// directories are those of the latest planned epoch.
	directories []roster.Index
}

// expandEvents fills plan.Events. Churn ends with the workload at loadDuration.
func (plan *Plan) expandEvents(loadDuration time.Duration) availability {
	line := timeline{
		plan: plan, random: rand.New(plan.newSource("events", 0)), outages: make(availability, plan.PeerCount),
		offline: plan.selectPeers(func(peer roster.Index) bool {
			return plan.Peers[peer].IsInitiallyOffline && !plan.Peers[peer].IsPartTime
		}),
		hostLostUntil: map[roster.Domain]time.Duration{}, stoppedUntil: make([]time.Duration, plan.PeerCount),
		directories: plan.Directories,
	}
	for _, peer := range line.offline {
		line.outages[peer] = []outage{{-forever, forever}}
	}
	line.addNight()
	faults := slices.SortedStableFunc(slices.Values(plan.Faults), func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	if plan.Offline.MeanDuration > 0 {
		swapRate := float64(len(line.offline)) / float64(plan.Offline.MeanDuration)
		for at := range sampleArrivals(line.random, swapRate, 0, loadDuration) {
			for ; len(faults) > 0 && faults[0].At.Duration() <= at; faults = faults[1:] {
				line.addFault(faults[0])
			}
			line.addChurn(at)
		}
	}
	for _, fault := range faults {
		line.addFault(fault)
	}
	slices.SortStableFunc(plan.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return line.outages
}

func (line *timeline) isHonestAndRunning(peer roster.Index, at time.Duration) bool {
	return !line.plan.Peers[peer].IsAdversary && line.outages.isAvailable(peer, at)
}

// addChurn starts one offline peer and stops one honest peer in exchange.
func (line *timeline) addChurn(at time.Duration) {
	slot := line.random.IntN(len(line.offline))
	starting := line.offline[slot]
	if at < line.hostLostUntil[line.plan.Peers[starting].Host] {
		return
	}
	for range maxSampleAttemptCount {
		stopping := roster.Index(line.random.IntN(line.plan.PeerCount))
		if !line.isHonestAndRunning(stopping, at) || slices.Contains(line.directories, stopping) || line.plan.Peers[stopping].IsPartTime {
			continue
		}
		line.offline[slot] = stopping
		line.outages[starting][len(line.outages[starting])-1].until = at
		line.outages[stopping] = append(line.outages[stopping], outage{at, forever})
		line.plan.Events = append(line.plan.Events,
			Event{At: at, Kind: EventCrash, Peers: []roster.Index{stopping}},
			Event{At: at, Kind: EventStart, Peers: []roster.Index{starting}, Disk: DiskKept})
		return
	}
}

func (line *timeline) addFault(fault Fault) {
	begin, undo := Event{At: fault.At.Duration()}, Event{At: forever}
	if fault.Duration > 0 {
		undo.At = fault.getEnd().Duration()
	}
	switch fault.Kind {
	case FaultKillSender:
		return // expandWorkload attaches it to submissions
	case FaultDirectoryReplacement:
		line.addReplacement(fault)
		return
	case FaultCrash, FaultHostLoss, FaultRestartAll, FaultDirectoryLoss:
		begin.Kind, undo.Kind, undo.Disk = EventCrash, EventStart, fault.Disk
	case FaultPause:
		begin.Kind, undo.Kind = EventPause, EventResume
	case FaultSuspend:
		begin.Kind, undo.Kind = EventSuspend, EventResume
	case FaultClockStep:
		begin.Kind, begin.Step = EventStepClock, fault.Step.Duration()
		undo.Kind, undo.Step = EventStepClock, -begin.Step
	case FaultFullDisk:
		begin.Kind, undo.Kind = EventFillDisk, EventFreeDisk
	case FaultReadError:
		begin.Kind, undo.Kind = EventFailReads, EventRepairReads
	case FaultPartition:
		begin.Kind, begin.Direction, undo.Kind = EventPartition, fault.Direction, EventHeal
	case FaultUDPBlock:
		begin.Kind, begin.Direction, undo.Kind, undo.Direction = EventBlockUDP, fault.Direction, EventUnblockUDP, fault.Direction
	case FaultStaleRoster:
		begin.Kind, undo.Kind = EventStaleRoster, EventRefreshRoster
	}
	peers := line.selectAffectedPeers(fault, undo.At)
	begin.Peers, undo.Peers = peers, peers
	line.recordShortfall(fault, len(peers))
	if begin.Kind == EventCrash || begin.Kind == EventPause || begin.Kind == EventSuspend {
		for _, peer := range peers {
			line.outages[peer] = append(line.outages[peer], outage{begin.At, undo.At})
			line.stoppedUntil[peer] = undo.At
		}
	}
	if fault.Kind == FaultStaleRoster {
		begin.At = line.addRosterIssue(begin.At, peers)
	}
	if fault.Disk == DiskRolledBack {
		copyTime := max(fault.At-fault.Rollback, -line.plan.WarmUp).Duration()
		line.plan.Events = append(line.plan.Events, Event{At: copyTime, Kind: EventCopyDisk, Peers: peers})
	}
	line.plan.Events = append(line.plan.Events, begin)
	if undo.At != forever {
		line.plan.Events = append(line.plan.Events, undo)
	}
}

// recordShortfall adds fault to Plan.NotApplied if it has selected nobody, or has left out peers
// that another fault has stopped for a while.
func (line *timeline) recordShortfall(fault Fault, selectedCount int) {
	plan, at := line.plan, fault.At.Duration()
	isForDirectories := fault.Kind == FaultDirectoryLoss || fault.Share == 0 && fault.DirectoryCount > 0
	missedCount := len(plan.selectPeers(func(peer roster.Index) bool {
		isTarget := (!isForDirectories || slices.Contains(line.directories, peer)) &&
			(fault.Kind != FaultHostLoss || at < line.hostLostUntil[plan.Peers[peer].Host])
		return isTarget && at < line.stoppedUntil[peer] && line.stoppedUntil[peer] != forever
	}))
	if fault.Share > 0 {
		missedCount = min(missedCount, plan.countShare(fault.Share)-selectedCount)
	} else if isForDirectories {
		missedCount = min(missedCount, max(fault.Count, fault.DirectoryCount)-selectedCount)
	}
	switch name := fmt.Sprintf("fault %s at %v s", fault.Kind, fault.At); {
	case selectedCount == 0:
		plan.NotApplied = append(plan.NotApplied, name)
	case missedCount > 0:
		plan.NotApplied = append(plan.NotApplied, fmt.Sprintf("%s for %d stopped peers", name, missedCount))
	}
}

// addRosterIssue adds the update that takes effect at activationAt, and returns
// when it is issued.
func (line *timeline) addRosterIssue(activationAt time.Duration, stalePeers []roster.Index) time.Duration {
	plan := line.plan
	at := max(activationAt-rosterLead, -plan.WarmUp.Duration())
	issuers := plan.selectPeers(func(peer roster.Index) bool {
		_, isStale := slices.BinarySearch(stalePeers, peer)
		return !isStale && line.isHonestAndRunning(peer, at) && line.isHonestAndRunning(peer, activationAt)
	})
	plan.Events = append(plan.Events,
		Event{At: at, Kind: EventIssueRoster, Peers: issuers[:min(len(issuers), rosterIssuerCount)], ActivationAt: activationAt})
	return at
}

func (line *timeline) selectAffectedPeers(fault Fault, until time.Duration) []roster.Index {
	plan, at := line.plan, fault.At.Duration()
	if fault.Kind == FaultDirectoryLoss {
		return slices.Sorted(slices.Values(line.selectDirectories(at, fault.Count)))
	}
	if fault.Kind == FaultHostLoss || fault.Kind == FaultRestartAll {
		hosts := line.random.Perm(int(plan.Peers[plan.PeerCount-1].Host) + 1)
		if fault.Kind == FaultHostLoss {
			hosts = hosts[:min(fault.HostCount, len(hosts))]
		}
		for _, host := range hosts {
			line.hostLostUntil[roster.Domain(host)] = max(until, line.hostLostUntil[roster.Domain(host)])
		}
		// The peers of a host that was lost earlier are not available, so they are not selected again.
		return plan.selectPeers(func(peer roster.Index) bool {
			return at < line.hostLostUntil[plan.Peers[peer].Host] && line.outages.isAvailable(peer, at)
		})
	}
	candidates := plan.selectPeers(func(peer roster.Index) bool {
		return fault.Kind == FaultPartition || line.isHonestAndRunning(peer, at)
	})
	shuffle(line.random, candidates)
	selected := line.selectDirectories(at, fault.DirectoryCount)
	if fault.Share > 0 {
		selected = append(selected, candidates[:min(max(1, plan.countShare(fault.Share)), len(candidates))]...)
	}
	slices.Sort(selected)
	return slices.Compact(selected)
}
