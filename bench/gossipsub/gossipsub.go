package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"treecast/internal/lab/runner"
	"treecast/internal/lab/scenario"
)

const (
	// meshWarmUp is enough heartbeats for the mesh to settle.
	meshWarmUp        = 4 * time.Second
	drainTimeout      = 30 * time.Second
	drainPollInterval = 250 * time.Millisecond
)

// nodeSample is one node's totals at one end of the measurement interval.
type nodeSample struct {
	Counters
	cpu time.Duration
}

// runGossipSub publishes the submissions of the workload's plan, so its senders,
// times and payloads are those of a Treecast run, and checks every delivery.
func runGossipSub(ctx context.Context, load workload, settings gossipSubSettings) (cost, error) {
	plan, err := load.buildPlan()
	if err != nil {
		return cost{}, err
	}
	nodes, err := startCluster(plan.PeerCount, settings)
	defer nodes.stop()
	if err != nil {
		return cost{}, err
	}
	if err := nodes.connect(ctx, plan.Seed); err != nil {
		return cost{}, err
	}
	if err := sleepUntil(ctx, time.Now().Add(meshWarmUp)); err != nil {
		return cost{}, err
	}
	measured, err := nodes.measureLoad(ctx, plan, load)
	if err != nil {
		return cost{}, err
	}
	expectedIDs := make([]string, len(plan.Submissions))
	for number := range expectedIDs {
		expectedIDs[number] = computeContentID(plan.BuildPayload(number))
	}
	return measured, nodes.forEach(func(node *nodeProcess) error { return node.drainAndCheck(ctx, expectedIDs) })
}

func (nodes cluster) measureLoad(ctx context.Context, plan *scenario.Plan, load workload) (cost, error) {
	startTime := time.Now()
	var first []nodeSample
	var firstTime time.Time
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return nodes.publishAll(groupCtx, plan, startTime) })
	group.Go(func() (err error) {
		if err := sleepUntil(groupCtx, startTime.Add(load.rampUp)); err != nil {
			return err
		}
		firstTime = time.Now()
		if first, err = nodes.sampleAll(groupCtx); err != nil {
			return err
		}
		return sleepUntil(groupCtx, firstTime.Add(load.duration))
	})
	if err := group.Wait(); err != nil {
		return cost{}, err
	}
	nodeSeconds := time.Since(firstTime).Seconds() * float64(len(nodes))
	last, err := nodes.sampleAll(ctx)
	if err != nil {
		return cost{}, err
	}
	var cpuSeconds, deliveryCount, receivedBytes, sentBytes, maxPSSBytes float64
	for index, node := range nodes {
		before, after := first[index], last[index]
		if after.Traffic.SocketCount != before.Traffic.SocketCount {
			return cost{}, fmt.Errorf("node %d went from %d to %d sockets, so its byte counts are incomplete",
				index, before.Traffic.SocketCount, after.Traffic.SocketCount)
		}
		pssBytes, err := runner.ReadPSSBytes(node.command.Process.Pid)
		if err != nil {
			return cost{}, err
		}
		maxPSSBytes = max(maxPSSBytes, float64(pssBytes))
		cpuSeconds += (after.cpu - before.cpu).Seconds()
		deliveryCount += float64(after.DeliveryCount - before.DeliveryCount)
		receivedBytes += float64(after.Traffic.ReceivedBytes - before.Traffic.ReceivedBytes)
		sentBytes += float64(after.Traffic.SentBytes - before.Traffic.SentBytes)
	}
	if deliveryCount == 0 {
		return cost{}, fmt.Errorf("no delivery from %d submissions within the measurement interval", len(plan.Submissions))
	}
	return cost{
		CPUUsPerDelivery:  1e6 * cpuSeconds / deliveryCount,
		IngressPerPayload: receivedBytes / (deliveryCount * float64(load.payloadSize)),
		CPUPercent:        100 * cpuSeconds / nodeSeconds,
		IngressMbitS:      8e-6 * receivedBytes / nodeSeconds,
		UploadMbitS:       8e-6 * sentBytes / nodeSeconds,
		MaxPSSMiB:         maxPSSBytes / (1 << 20),
	}, nil
}

func (nodes cluster) sampleAll(ctx context.Context) ([]nodeSample, error) {
	samples := make([]nodeSample, len(nodes))
	return samples, nodes.forEach(func(node *nodeProcess) (err error) {
		sample := &samples[node.index]
		if sample.cpu, err = runner.ReadCPUTime(node.command.Process.Pid); err != nil {
			return err
		}
		return node.call(ctx, "GetCounters", Empty{}, &sample.Counters)
	})
}

// publishAll keeps to the plan's times, however slowly a node answers.
func (nodes cluster) publishAll(ctx context.Context, plan *scenario.Plan, startTime time.Time) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for _, submission := range plan.Submissions {
		if sleepUntil(groupCtx, startTime.Add(submission.At)) != nil {
			break
		}
		group.Go(func() error {
			return nodes[submission.Sender].call(groupCtx, "Publish", plan.BuildPayload(submission.Number), &Empty{})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (node *nodeProcess) drainAndCheck(ctx context.Context, expectedIDs []string) error {
	var deliveredIDs []string
	for deadline := time.Now().Add(drainTimeout); len(deliveredIDs) < len(expectedIDs) && time.Now().Before(deadline); {
		if err := sleepUntil(ctx, time.Now().Add(drainPollInterval)); err != nil {
			return err
		}
		if err := node.call(ctx, "ListDeliveries", Empty{}, &deliveredIDs); err != nil {
			return err
		}
	}
	if err := checkDeliveries(deliveredIDs, expectedIDs); err != nil {
		return fmt.Errorf("node %d: %w", node.index, err)
	}
	return nil
}

// checkDeliveries returns an error unless deliveredIDs has each of expectedIDs
// exactly once, in any order, and nothing else.
func checkDeliveries(deliveredIDs, expectedIDs []string) error {
	sortedIDs := slices.Sorted(slices.Values(expectedIDs))
	isDelivered := make([]bool, len(sortedIDs))
	for _, id := range deliveredIDs {
		index, isExpected := slices.BinarySearch(sortedIDs, id)
		switch {
		case !isExpected:
			return fmt.Errorf("corrupt delivery: no published payload has the ID %x", id)
		case isDelivered[index]:
			return fmt.Errorf("duplicate delivery of the ID %x", id)
		}
		isDelivered[index] = true
	}
	if missingCount := len(expectedIDs) - len(deliveredIDs); missingCount > 0 {
		return fmt.Errorf("missing %d of %d deliveries", missingCount, len(expectedIDs))
	}
	return nil
}

// sleepUntil returns the context's error if it ends before wakeTime.
func sleepUntil(ctx context.Context, wakeTime time.Time) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(wakeTime)):
	}
	return ctx.Err()
}
