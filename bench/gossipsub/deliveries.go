package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"treecast/internal/lab/cost"
)

const (
	// A message must reach requiredReachPercent of the honest online nodes within deliveryTimeout.
	requiredReachPercent = 99
	deliveryTimeout      = 30 * time.Second
	drainPollInterval    = time.Second
)

// reach summarizes the deliveries that the honest online nodes made within deliveryTimeout.
type reach struct {
	meanPercent, worstMessagePercent float64
	// latencies has, in ascending order, each message's time from its release to requiredReachPercent
	// of the nodes. For a message that reached fewer, it has the time to the last of them.
	latencies []time.Duration
}

func (reach reach) getLatency(percentile int) time.Duration {
	return reach.latencies[(len(reach.latencies)-1)*percentile/100]
}

// checkDeliveries returns an error for a corrupt or duplicate delivery. The latencies begin at message firstMeasured.
func checkDeliveries(deliveriesByNode [][]Delivery, firstMeasured, messageCount int) (reach, error) {
	latenciesByMessage := make([][]time.Duration, messageCount)
	for nodeIndex, deliveries := range deliveriesByNode {
		isDelivered := make([]bool, messageCount)
		for _, delivery := range deliveries {
			switch latency := time.Duration(delivery.LatencyMs) * time.Millisecond; {
			case delivery.Number == corruptNumber || int(delivery.Number) >= messageCount:
				return reach{}, fmt.Errorf("node %d delivered a corrupt payload", nodeIndex)
			case isDelivered[delivery.Number]:
				return reach{}, fmt.Errorf("node %d delivered message %d twice", nodeIndex, delivery.Number)
			case latency <= deliveryTimeout:
				latenciesByMessage[delivery.Number] = append(latenciesByMessage[delivery.Number], latency)
			}
			isDelivered[delivery.Number] = true
		}
	}
	nodeCount, deliveryCount := len(deliveriesByNode), 0
	summary := reach{worstMessagePercent: 100}
	for number, latencies := range latenciesByMessage {
		deliveryCount += len(latencies)
		summary.worstMessagePercent = min(summary.worstMessagePercent, float64(100*len(latencies))/float64(nodeCount))
		latency := deliveryTimeout
		if slices.Sort(latencies); len(latencies) > 0 {
			latency = latencies[min(len(latencies), (requiredReachPercent*nodeCount+99)/100)-1]
		}
		if number >= firstMeasured {
			summary.latencies = append(summary.latencies, latency)
		}
	}
	summary.meanPercent = float64(100*deliveryCount) / float64(nodeCount*messageCount)
	slices.Sort(summary.latencies)
	return summary, nil
}

// drainAndCheck waits until every honest node has every message, or deliveryTimeout has passed since the last release.
func drainAndCheck(ctx context.Context, load cost.Load, listDeliveries func(nodeIndex int) ([]Delivery, error)) (reach, error) {
	from, until := load.GetMeasuredInterval()
	deliveriesByNode := make([][]Delivery, load.CountHonestNodes())
	for index := 0; index < len(deliveriesByNode); {
		isOverdue := time.Since(until) > roundDuration+deliveryTimeout
		deliveries, err := listDeliveries(index)
		if err != nil {
			return reach{}, err
		}
		if len(deliveries) >= countMessages(load) || isOverdue {
			deliveriesByNode[index] = deliveries
			index++
		} else if err := sleepUntil(ctx, time.Now().Add(drainPollInterval)); err != nil {
			return reach{}, err
		}
	}
	return checkDeliveries(deliveriesByNode, load.CountDueTips(from), countMessages(load))
}
