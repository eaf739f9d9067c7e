package main

import (
	"context"
	"fmt"
	"time"

	"treecast/internal/host/wait"
	"treecast/internal/lab/cost"
)

// nodeSample is one node's totals at one end of the measurement interval.
type nodeSample struct {
	Counters
	cost.Usage
	readTime time.Time
}

// runGossipSub runs load on one process per node, and checks every delivery. seed selects the connections.
func runGossipSub(ctx context.Context, load cost.Load, settings Settings, seed uint64) (result, error) {
	nodes, err := startCluster(load.NodeCount, settings)
	defer nodes.stop()
	if err != nil {
		return result{}, err
	}
	if err := nodes.connect(ctx, load, settings, seed); err != nil {
		return result{}, err
	}
	if err := wait.Sleep(ctx, settings.computeSettlingTime()); err != nil {
		return result{}, err
	}
	honestNodes := nodes[:load.CountHonestNodes()]
	load.Start = time.Now()
	if err := honestNodes.forEach(func(node *nodeProcess) error { return node.call(ctx, "StartLoad", load.Start, &Empty{}) }); err != nil {
		return result{}, err
	}
	nodes[load.CountOnlineNodes():].stop()
	measured, err := honestNodes.measureInterval(ctx, load)
	if err != nil {
		return result{}, err
	}
	reached, err := drainAndCheck(ctx, load, func(index int) ([]Delivery, error) {
		var deliveries []Delivery
		if err := nodes[index].call(ctx, "ListDeliveries", Empty{}, &deliveries); err != nil {
			return nil, err
		}
		return deliveries, nil
	})
	if err != nil {
		return result{}, err
	}
	measured.DeliveredPercent, measured.MedianLatencyS, measured.P99LatencyS = reached.meanPercent, reached.getLatency(50).Seconds(), reached.getLatency(99).Seconds()
	return measured, nil
}

func (nodes cluster) measureInterval(ctx context.Context, load cost.Load) (result, error) {
	from, until := load.GetMeasuredInterval()
	first, err := nodes.sampleAt(ctx, from)
	if err != nil {
		return result{}, err
	}
	last, err := nodes.sampleAt(ctx, until)
	if err != nil {
		return result{}, err
	}
	var nodeSeconds, cpuSeconds, deliveryCount, receivedBytes, maxPSSBytes float64
	for index := range nodes {
		before, after := first[index], last[index]
		if after.TCPSocketCount != before.TCPSocketCount {
			return result{}, fmt.Errorf("node %d went from %d to %d TCP sockets, so its byte count is incomplete",
				index, before.TCPSocketCount, after.TCPSocketCount)
		}
		maxPSSBytes = max(maxPSSBytes, float64(after.PSSBytes))
		nodeSeconds += after.readTime.Sub(before.readTime).Seconds()
		cpuSeconds += (after.CPUTime - before.CPUTime).Seconds()
		deliveryCount += float64(after.DeliveryCount - before.DeliveryCount)
		receivedBytes += float64(after.ReceivedBytes - before.ReceivedBytes)
	}
	if deliveryCount == 0 {
		return result{}, fmt.Errorf("no delivery within the measurement interval of %v", load.Duration)
	}
	return result{
		DeliveryRate: deliveryCount / nodeSeconds, CPUUsPerDelivery: 1e6 * cpuSeconds / deliveryCount,
		IngressPerPayload: receivedBytes / (deliveryCount * float64(load.PayloadSize)), MaxPSSMiB: maxPSSBytes / mebibyte,
	}, nil
}

func (nodes cluster) sampleAt(ctx context.Context, readTime time.Time) ([]nodeSample, error) {
	if err := sleepUntil(ctx, readTime); err != nil {
		return nil, err
	}
	samples := make([]nodeSample, len(nodes))
	return samples, nodes.forEach(func(node *nodeProcess) (err error) {
		sample := &samples[node.index]
		if err := node.call(ctx, "GetCounters", Empty{}, &sample.Counters); err != nil {
			return err
		}
		sample.readTime = time.Now()
		sample.Usage, err = cost.ReadUsage(node.command.Process.Pid)
		return err
	})
}

// sleepUntil returns an error if ctx ends before wakeTime.
func sleepUntil(ctx context.Context, wakeTime time.Time) error {
	return wait.Sleep(ctx, time.Until(wakeTime))
}
