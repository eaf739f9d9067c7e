package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/format/roster"
)

// maxSampleAttemptCount ends the search for a running peer when almost none is running.
const maxSampleAttemptCount = 100

// workload generates the submissions of each phase.
type workload struct {
	plan    *Plan
	random  *rand.Rand
	outages availability
	// senders lists the honest peers by Zipf rank, which is the same in all phases.
	senders                        []roster.Index
	seriesCount, conversationCount int
}

func (plan *Plan) expandWorkload(outages availability) error {
	load := workload{
		plan: plan, random: rand.New(plan.newSource("workload", 0)), outages: outages,
		senders: plan.selectPeers(func(peer roster.Index) bool { return !plan.Peers[peer].IsAdversary }),
	}
	shuffle(load.random, load.senders)
	for rank := range min(len(plan.Network.TreeRates), len(load.senders)) {
		plan.Peers[load.senders[rank]].ExtraTreeRate = uint8(plan.Network.TreeRates[rank] - 1)
	}
	var start time.Duration
	for _, phase := range plan.Phases {
		load.addBurst(phase, start)
		load.addArrivals(phase, start)
		if len(plan.Submissions) > MaxSubmissionCount {
			return fmt.Errorf("the phases have more than %d submissions; lower rate or duration_s", MaxSubmissionCount)
		}
		start += phase.Duration.Duration()
	}
	slices.SortStableFunc(plan.Submissions, func(a, b Submission) int { return cmp.Compare(a.At, b.At) })
	latestNumbers := make([]int, plan.ChannelCount)
	for number := range plan.Submissions {
		submission := &plan.Submissions[number]
		submission.Number = number
		if submission.IsChained {
			plan.Submissions[latestNumbers[submission.Channel]].Next = number
		}
		if submission.Channel != None {
			latestNumbers[submission.Channel] = number
		}
	}
	return nil
}

func (load *workload) addBurst(phase Phase, start time.Duration) {
	desks := slices.DeleteFunc(slices.Clone(load.senders), func(peer roster.Index) bool {
		return !load.outages.isAvailable(peer, start)
	})
	shuffle(load.random, desks)
	for _, desk := range desks[:min(len(desks), load.plan.countShare(phase.BurstShare))] {
		offset := phase.BurstWindow * Seconds(load.random.Float64())
		load.addSubmission(phase, Submission{At: start + offset.Duration(), Sender: desk, Channel: None})
	}
}

// addArrivals generates one-shot broadcasts and channel openings as one Poisson process.
func (load *workload) addArrivals(phase Phase, start time.Duration) {
	senderRanks := newZipf(len(load.senders), phase.SenderZipf)
	lengths, meanLength := newZipf(phase.ChannelLength, phase.ChannelZipf), float64(phase.ChannelLength)
	if phase.ChannelZipf > 0 {
		meanLength = newZipf(phase.ChannelLength, phase.ChannelZipf-1).getTotalWeight() / lengths.getTotalWeight()
	}
	openingRate := phase.Rate * phase.ChannelShare / meanLength
	arrivalRate := phase.Rate*(1-phase.ChannelShare) + openingRate
	for at := range sampleArrivals(load.random, arrivalRate, start, start+phase.Duration.Duration()) {
		if len(load.plan.Submissions) > MaxSubmissionCount {
			return
		}
		sender, isFound := load.sampleSender(senderRanks, at)
		switch {
		case !isFound:
		case load.random.Float64()*arrivalRate >= openingRate:
			load.addSubmission(phase, Submission{At: at, Sender: sender, Channel: None})
		case phase.ChannelZipf > 0:
			load.addChannel(phase, sender, at, lengths.sampleRank(load.random)+1)
		default:
			load.addChannel(phase, sender, at, phase.ChannelLength)
		}
	}
}

func (load *workload) sampleSender(ranks zipf, at time.Duration) (roster.Index, bool) {
	for range maxSampleAttemptCount {
		if sender := load.senders[ranks.sampleRank(load.random)]; load.outages.isAvailable(sender, at) {
			return sender, true
		}
	}
	return 0, false
}

func (load *workload) addChannel(phase Phase, sender roster.Index, start time.Duration, length int) {
	if phase.HasConversations {
		load.addConversation(phase, sender, start)
		return
	}
	if phase.IsSingleTipSeries {
		load.addSeries(phase, sender, start, length)
		return
	}
	for position := range length {
		load.addSubmission(phase, Submission{
			At: start + time.Duration(position)*phase.ChannelSpacing.Duration(), Sender: sender,
			Channel: load.plan.ChannelCount, IsUnlimited: phase.IsUnlimited || phase.IsPublic, IsPublic: phase.IsPublic,
			IsChained: phase.IsNextAfterAccept && position > 0,
		})
	}
	load.plan.ChannelCount++
}

// addSeries takes the sizes of phase.PayloadSize in turn, so that the series of a wide range all differ.
func (load *workload) addSeries(phase Phase, sender roster.Index, start time.Duration, length int) {
	size := phase.PayloadSize.Min + float64(load.seriesCount%int(phase.PayloadSize.Max-phase.PayloadSize.Min+1))
	phase.PayloadSize = Range{Min: size, Max: size}
	for position := range length {
		load.addSubmission(phase, Submission{At: start + time.Duration(position)*phase.ChannelSpacing.Duration(), Sender: sender, Channel: None})
	}
	load.seriesCount++
}

func (load *workload) addSubmission(phase Phase, submission Submission) {
	minSize, maxSize := int(phase.PayloadSize.Min), int(phase.PayloadSize.Max)
	submission.PayloadSize, submission.Next = getFramedSize(submission.FrameKind, minSize+load.random.IntN(maxSize-minSize+1)), None
	for _, fault := range load.plan.Faults {
		if fault.Kind != FaultKillSender || submission.At < fault.At.Duration() || submission.At >= fault.Until.Duration() ||
			load.random.Float64() >= fault.Share {
			continue
		}
		submission.Kill = &SenderKill{When: fault.When, Spread: fault.Spread.Duration(), RestartAfter: fault.Duration.Duration(), Disk: fault.Disk}
		if fault.Duration == 0 {
			load.outages[submission.Sender] = append(load.outages[submission.Sender], outage{submission.At, forever})
		}
		break
	}
	load.plan.Submissions = append(load.plan.Submissions, submission)
}
