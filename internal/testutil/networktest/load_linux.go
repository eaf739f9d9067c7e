package networktest

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/host/wait"
)

// Load is a set of clients that submit at a constant rate, and discard a tip that is refused.
type Load struct {
	cancel  context.CancelFunc
	clients sync.WaitGroup
}

// StartLoad submits totalRate copies of submission per second, spread over the group. An exhausted channel is replaced.
func (group Group) StartLoad(totalRate float64, submission client.Submission) *Load {
	return group.StartVaryingLoad(totalRate, func(int) client.Submission { return submission })
}

// StartVaryingLoad is StartLoad with a submission that depends on the count of its sender's earlier ones.
func (group Group) StartVaryingLoad(totalRate float64, getSubmission func(tipIndex int) client.Submission) *Load {
	interval := time.Duration(float64(len(group)) / totalRate * float64(time.Second))
	return group.StartClients(func(ctx context.Context, sender *Node) {
		dueAt, suffix := time.Now().Add(interval*time.Duration(slices.Index(group, sender))/time.Duration(len(group))), ""
		for tipIndex := 0; wait.Sleep(ctx, time.Until(dueAt)) == nil; tipIndex++ {
			submission := getSubmission(tipIndex)
			submission.Channel += suffix
			if sender.isResponsive() && client.GetErrorCode(sender.Submit(submission).Err) == client.CodeChannelExhausted {
				suffix = fmt.Sprint("-", tipIndex)
			}
			if dueAt = dueAt.Add(interval); time.Since(dueAt) > time.Second {
				dueAt = time.Now() // A stall causes no burst.
			}
		}
	})
}

// StartClients calls runClient for each node in the background. Its context ends at Stop, or before CheckPromises.
func (group Group) StartClients(runClient func(context.Context, *Node)) *Load {
	network := group[0].Network
	ctx, cancel := context.WithCancel(network.ctx)
	load := &Load{cancel: cancel}
	for _, node := range group {
		load.clients.Go(func() { runClient(ctx, node) })
	}
	network.loads = append(network.loads, load)
	network.workers.Go(load.clients.Wait)
	return load
}

// Stop returns after the last answer.
func (load *Load) Stop() {
	load.cancel()
	load.clients.Wait()
}

// StopLoads stops every Load.
func (network *Network) StopLoads() {
	for _, load := range network.loads {
		load.Stop()
	}
}

// MeasureAcceptancePause returns the longest time without an acceptance that has ended after start, or still lasts.
func (network *Network) MeasureAcceptancePause(start time.Time) (longest time.Duration) {
	times := []time.Time{time.Now()}
	for _, tip := range network.ListTips(time.Time{}).Select(client.StateAccepted) {
		times = append(times, tip.settledAt)
	}
	slices.SortFunc(times, time.Time.Compare)
	previous := start
	for _, acceptedAt := range times {
		if acceptedAt.After(start) {
			longest = max(longest, acceptedAt.Sub(previous))
		}
		previous = acceptedAt
	}
	return longest
}
