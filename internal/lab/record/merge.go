package record

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
)

// maxFailureCount bounds the report when every node fails in the same way.
const maxFailureCount = 20

// Merged is the checked record of a whole run.
type Merged struct {
	Report *checker.Report
	// Origin is the end of the warm-up.
	Origin    time.Time
	timelines []timeline
}

// Merge checks the records in and below directory, which must include every host's.
func Merge(plan *scenario.Plan, directory string, faults []OutsideFault) (*Merged, error) {
	header, err := readFirstHeader(directory)
	if err != nil {
		return nil, err
	}
	hostCount := header.Host.Count
	if hostCount < 1 || hostCount > plan.PeerCount {
		return nil, fmt.Errorf("the record has %d hosts; expected 1 to %d", hostCount, plan.PeerCount)
	}
	for index, fault := range faults {
		if slices.Max(fault.Hosts) >= hostCount {
			return nil, fmt.Errorf("fault[%d].hosts is %v; the run had the hosts 0 to %d", index+1, fault.Hosts, hostCount-1)
		}
	}
	header.PlanDigest = ComputePlanDigest(plan)
	target, replayers, errs := checker.New(plan), make([]*replayer, hostCount), make([]error, hostCount)
	var group sync.WaitGroup
	for hostIndex := range hostCount {
		header.Host.Index = hostIndex
		replayers[hostIndex] = newReplayer(plan, target, header, listOutsideChanges(faults, hostIndex))
		group.Go(func() { errs[hostIndex] = replayers[hostIndex].replayDirectory(directory) })
	}
	group.Wait()
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	measurements, err := collectMeasurements(replayers, faults)
	if err != nil {
		return nil, err
	}
	measurements.NotApplied, measurements.Wall = header.NotApplied, measurements.End+plan.WarmUp.Duration()
	merged := &Merged{Report: target.BuildReport(measurements)}
	for _, replay := range replayers {
		merged.timelines = append(merged.timelines, replay.timeline)
		if replay.usage != nil {
			merged.Origin = time.UnixMilli(replay.originUnixMs)
		}
	}
	merged.Report.Pools, merged.Report.WarningShares = merged.listPoolSamples(), merged.computeWarningShares()
	return merged, nil
}

func readFirstHeader(directory string) (Header, error) {
	pathsByName, err := findFiles(directory)
	if err != nil {
		return Header{}, err
	}
	var header *Header
	errStop := errors.New("the first event has been read")
	for _, name := range slices.Sorted(maps.Keys(pathsByName)) {
		err := readFile(pathsByName[name], func(event Event) error {
			header = event.Header
			return errStop
		})
		if header != nil {
			return *header, nil
		}
		if err != nil && !errors.Is(err, errStop) {
			return Header{}, err
		}
	}
	return Header{}, fmt.Errorf("%s holds no record", directory)
}

func (replay *replayer) replayDirectory(directory string) error {
	hostIndex := replay.header.Host.Index
	paths, err := listFiles(directory, hostIndex)
	if err == nil {
		err = replay.replayFiles(paths)
	}
	if err == nil && replay.startCount == 0 {
		err = fmt.Errorf("%s holds no record of host %d; expected %s", directory, hostIndex, getFileName(hostIndex, 0))
	}
	return err
}

// collectMeasurements ends the run when the first host finished. It leaves out the
// costs if a host was stopped, because that host's share of them is unknown.
func collectMeasurements(replayers []*replayer, faults []OutsideFault) (checker.Measurements, error) {
	result := checker.Measurements{Driver: "run", End: maxTime}
	hasUsage, hasCounters := true, true
	for hostIndex, replay := range replayers {
		result.Failures = append(result.Failures, replay.failures...)
		for _, at := range replay.stopTimes {
			hasUsage = false
			if !hasPowerLoss(faults, hostIndex, at) {
				result.Failures = append(result.Failures,
					fmt.Sprintf("the record of host %d stops at %.1f s, and no power_loss fault explains it", hostIndex, at.Seconds()))
			}
		}
		for _, row := range replay.timeline {
			result.MaxPSSBytes = max(result.MaxPSSBytes, row.sample.MaxPSSBytes)
			result.MaxSenderCopies = max(result.MaxSenderCopies, row.sample.MaxSenderCopies)
		}
		if usage := replay.usage; usage != nil {
			result.End, hasCounters = min(result.End, replay.lastAt), hasCounters && usage.HasCounters
			result.CPU += usage.CPU
			result.IngressBytes += usage.IngressBytes
			result.UploadBytes += usage.UploadBytes
			result.RelayLoads = append(result.RelayLoads, usage.RelayLoads...)
		}
	}
	if result.End == maxTime {
		return result, errors.New("no host's record reaches the end of the run")
	}
	if !hasUsage {
		result.CPU = 0
	}
	if !hasUsage || !hasCounters {
		result.IngressBytes, result.UploadBytes, result.RelayLoads = 0, 0, nil
	}
	if count := len(result.Failures); count > maxFailureCount {
		result.Failures = append(result.Failures[:maxFailureCount], fmt.Sprintf("%d more failures", count-maxFailureCount))
	}
	return result, nil
}
