package scenario

import (
	"errors"
	"math"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
)

const (
	// A network has smallDirectoryCount directories below largeDirectoryPeerCount peers.
	smallDirectoryCount     = 4
	largeDirectoryPeerCount = 16
	// directoryBitsPerPeer is a directory's further upload per second, for the monitor's orders.
	directoryBitsPerPeer = 2000
)

// appointDirectories fills plan.Directories.
func (plan *Plan) appointDirectories() error {
	candidates := plan.selectPeers(func(index roster.Index) bool {
		peer := plan.Peers[index]
		return peer.IsPublicRelay() && !peer.IsAdversary && !peer.IsInitiallyOffline && !peer.IsPartTime
	})
	count := chain.MaxDirectoryCount
	switch {
	case len(candidates) == 0:
		return errors.New("the scenario has no honest relay that is online and can be a directory")
	case len(candidates) < smallDirectoryCount:
		count = 1
	case len(candidates) < count || plan.PeerCount < largeDirectoryPeerCount:
		count = smallDirectoryCount
	}
	plan.Directories = slices.Sorted(slices.Values(plan.extendDirectories(nil, candidates, count)))
	for rank, index := range plan.Directories {
		directory := &plan.Peers[index]
		directory.IsDirectory, directory.IsMonitor = true, rank == 0 && !plan.HasNoDirectory
		directory.IsAdversary = plan.Adversary.DirectoryBehavior != "" && rank == count-1
		if directory.UplinkBitsPerSecond > 0 {
			directory.UplinkBitsPerSecond += directoryBitsPerPeer * int64(plan.PeerCount)
		}
	}
	return nil
}

// extendDirectories appends the first candidates until there are count directories. It prefers the hosts with the fewest.
func (plan *Plan) extendDirectories(directories, candidates []roster.Index, count int) []roster.Index {
	countByHost := map[roster.Domain]int{}
	for _, directory := range directories {
		countByHost[plan.Peers[directory].Host]++
	}
	for limit := 1; limit <= count; limit++ {
		for _, candidate := range candidates {
			if host := plan.Peers[candidate].Host; len(directories) < count && countByHost[host] < limit && !slices.Contains(directories, candidate) {
				directories = append(directories, candidate)
				countByHost[host]++
			}
		}
	}
	return directories
}

// selectDirectories returns up to count of the directories that run at a time, the monitoring one first.
func (line *timeline) selectDirectories(at time.Duration, count int) []roster.Index {
	running := slices.DeleteFunc(slices.Clone(line.directories), func(peer roster.Index) bool { return !line.outages.isAvailable(peer, at) })
	return running[:min(count, len(running))]
}

// addReplacement adds the epoch in which other relays replace the first fault.Count directories.
// If there are too few of those, the replaced ones are appointed again.
func (line *timeline) addReplacement(fault Fault) {
	plan, at, count := line.plan, fault.At.Duration(), min(fault.Count, len(line.directories))
	candidates := plan.selectPeers(func(peer roster.Index) bool {
		return plan.Peers[peer].IsPublicRelay() && line.isHonestAndRunning(peer, at) && !slices.Contains(line.directories, peer)
	})
	next := plan.extendDirectories(slices.Clone(line.directories[count:]), candidates, len(line.directories))
	line.directories = plan.extendDirectories(next, line.directories, len(line.directories))
	plan.Events = append(plan.Events, Event{At: at, Kind: EventIssueEpoch, Directories: line.directories})
}

// deriveHistory lowers the roster's history to the retention settings, which would have no effect on relays otherwise.
func (scenario *Scenario) deriveHistory(explicit roster.Parameters) {
	parameters, retention := &scenario.Parameters, scenario.Retention
	if retention.MaxAge > 0 && explicit.HistoryS == 0 {
		parameters.HistoryS = min(parameters.HistoryS, uint32(math.Ceil(float64(retention.MaxAge))))
	}
	if retention.MaxSizeMiB > 0 && explicit.HistoryMiB == 0 {
		parameters.HistoryMiB = min(parameters.HistoryMiB, uint32(retention.MaxSizeMiB))
	}
}

// ListAllDirectories returns the directories of all planned epochs, in ascending order.
func (plan *Plan) ListAllDirectories() []roster.Index {
	directories := slices.Clone(plan.Directories)
	for _, event := range plan.Events {
		directories = append(directories, event.Directories...)
	}
	slices.Sort(directories)
	return slices.Compact(directories)
}
