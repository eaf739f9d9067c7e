package leak

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/lab/scenario"
)

// assignment gives each channel of a plan two candidates. Both are drawn alike, so unless
// something leaks, nothing tells the one that sends from the other.
type assignment struct {
	plan *scenario.Plan
	// channels holds, by submission, an index into candidates. One-shot broadcasts have their own.
	channels   []int
	candidates [][2]roster.Index
}

// seriesKey is common to the submissions that need one sender. The search treats a conversation as a channel.
type seriesKey struct{ channel, conversation int }

// assignCandidates draws uniformly from the honest peers that run at a channel's first submission.
func assignCandidates(base scenario.Scenario, seed uint64) (assignment, error) {
	base.Seed = seed
	plan, err := base.Expand()
	if err != nil {
		return assignment{}, err
	}
	if len(plan.Submissions) == 0 {
		return assignment{}, errors.New("the search needs submissions, and the phases give none")
	}
	assigned, random := assignment{plan: plan}, rand.New(rand.NewPCG(seed, 0))
	events, isStopped, indexesByChannel := plan.Events, map[roster.Index]bool{}, map[seriesKey]int{}
	for index, peer := range plan.Peers {
		isStopped[roster.Index(index)] = peer.IsInitiallyOffline
	}
	for _, submission := range plan.Submissions {
		for ; len(events) > 0 && events[0].At <= submission.At; events = events[1:] {
			applyEvent(isStopped, events[0])
		}
		key := seriesKey{submission.Channel, submission.Conversation}
		index, isOpen := indexesByChannel[key]
		if !isOpen || key == (seriesKey{channel: scenario.None}) {
			running := listRunningPeers(plan, isStopped)
			if len(running) < 2 {
				return assignment{}, fmt.Errorf("fewer than 2 honest peers run at %v", submission.At)
			}
			first := random.IntN(len(running))
			second := (first + 1 + random.IntN(len(running)-1)) % len(running)
			index, indexesByChannel[key] = len(assigned.candidates), len(assigned.candidates)
			assigned.candidates = append(assigned.candidates, [2]roster.Index{running[first], running[second]})
		}
		assigned.channels = append(assigned.channels, index)
	}
	return assigned, nil
}

func applyEvent(isStopped map[roster.Index]bool, event scenario.Event) {
	for _, peer := range event.Peers {
		switch event.Kind {
		case scenario.EventCrash, scenario.EventPause, scenario.EventSuspend:
			isStopped[peer] = true
		case scenario.EventStart, scenario.EventResume:
			isStopped[peer] = false
		default:
		}
	}
}

func listRunningPeers(plan *scenario.Plan, isStopped map[roster.Index]bool) (running []roster.Index) {
	for index, peer := range plan.Peers {
		if !peer.IsAdversary && !isStopped[roster.Index(index)] {
			running = append(running, roster.Index(index))
		}
	}
	return running
}

// listStoppingChannels reports for each channel whether the plan has one of its candidates stopped at any time.
func (assigned assignment) listStoppingChannels() (hasStop []bool) {
	isEverStopped := map[roster.Index]bool{}
	for _, event := range assigned.plan.Events {
		applyEvent(isEverStopped, event) // a start, too, gives its peers a key
	}
	for _, pair := range assigned.candidates {
		_, isFirstStopped := isEverStopped[pair[0]]
		_, isSecondStopped := isEverStopped[pair[1]]
		hasStop = append(hasStop, isFirstStopped || isSecondStopped)
	}
	return hasStop
}

// buildPlan returns the plan in which each channel is sent by its candidate 0 or 1.
func (assigned assignment) buildPlan(selectSide func(channel int) int) *scenario.Plan {
	plan := *assigned.plan
	plan.Submissions = slices.Clone(plan.Submissions)
	for number, channel := range assigned.channels {
		plan.Submissions[number].Sender = assigned.candidates[channel][selectSide(channel)]
	}
	return &plan
}
