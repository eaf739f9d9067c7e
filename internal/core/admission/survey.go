package admission

import (
	"math/bits"
	"slices"
	"time"

	"treecast/internal/format/wire"
)

const (
	// The capacity is the median of capacitySampleCount reports, in which 25% liars are the majority with probability 1e-5.
	capacitySampleCount = 63
	// The network's probability changes faster, and counts only within a factor of 2 of the node's own. It keeps the nodes' values together.
	probabilitySampleCount = 15
	// backlogSampleCount reports decide on a backlog. The liars are their majority with probability 1e-3.
	backlogSampleCount = 31
	// surveyDelay is the age of the median probability.
	surveyDelay = time.Second
)

// survey has the latest reports of uniformly sampled relays, newest last. The zero value limits nothing.
type survey struct {
	byteRates     [capacitySampleCount]wire.Attenuation
	busyShares    [capacitySampleCount]wire.Share
	probabilities [probabilitySampleCount]wire.Attenuation
	backlogBits   uint64
	// medians is valid unless isChanged.
	medians   wire.LoadReport
	isChanged bool
}

func (s *survey) addReport(report wire.LoadReport) {
	s.byteRates[copy(s.byteRates[:], s.byteRates[1:])] = report.ByteRate
	s.busyShares[copy(s.busyShares[:], s.busyShares[1:])] = report.BusyShare
	s.probabilities[copy(s.probabilities[:], s.probabilities[1:])] = report.Probability
	if s.backlogBits <<= 1; report.HasBacklog {
		s.backlogBits |= 1
	}
	s.isChanged = true
}

func (s *survey) getMedians() wire.LoadReport {
	if s.isChanged {
		s.medians = wire.LoadReport{ByteRate: findMedian(s.byteRates[:]), Probability: findMedian(s.probabilities[:]), BusyShare: findMedian(s.busyShares[:])}
		s.isChanged = false
	}
	return s.medians
}

func (s *survey) hasBacklog() bool {
	return 2*bits.OnesCount64(s.backlogBits&(1<<backlogSampleCount-1)) > backlogSampleCount
}

func (s *survey) getByteRate() float64 { return s.getMedians().GetByteRate() }

func (s *survey) getProbability() float64 { return s.getMedians().Probability.GetFactor() }

// getBusyShare returns the median of three values, so liars must set two of them: own, and the medians of all reports and of
// the latest ones. The latest decide at a node with a typical host, which therefore follows a change within seconds.
func (s *survey) getBusyShare(own wire.Share) float64 {
	latest := findMedian(s.busyShares[capacitySampleCount-probabilitySampleCount:])
	return findMedian([]wire.Share{own, latest, s.getMedians().BusyShare}).GetFraction()
}

func findMedian[Sample ~uint8](samples []Sample) Sample {
	var buffer [capacitySampleCount]Sample
	sorted := buffer[:copy(buffer[:], samples)]
	slices.Sort(sorted)
	return sorted[len(sorted)/2]
}
