package main

import (
	"fmt"
	"math"
	"runtime"
	"slices"
)

// The factors by which the direct run's ratios may exceed the adjusted ones
// without a warning. Byte counts vary far less than CPU times.
const (
	maxDirectCPUFactor     = 1.2
	maxDirectIngressFactor = 1.05
)

// ratios are Treecast's figures over GossipSub's. Each is taken within a round,
// because a machine's speed drifts. CPU and Ingress are the medians of the rounds.
type ratios struct {
	CPU          float64 `json:"cpu_ratio"`
	Ingress      float64 `json:"ingress_ratio"`
	WorstCPU     float64 `json:"cpu_ratio_worst"`
	WorstIngress float64 `json:"ingress_ratio_worst"`
}

// comparison is one Treecast figure and its ratios.
type comparison struct {
	ratios
	cost
}

type sizeSummary struct {
	PayloadSize int        `json:"payload_size"`
	GossipSub   cost       `json:"gossipsub"`
	Measured    comparison `json:"measured"`
	Adjusted    comparison `json:"adjusted"`
	// Channels is adjusted, and nil except at the first size.
	Channels *comparison `json:"channels,omitempty"`
	// Direct is nil except at the first size, and if that run is skipped.
	Direct *comparison `json:"direct,omitempty"`
}

// summary is the output of --json. Every cost is the median of the rounds.
type summary struct {
	// ratios are the adjusted ones at the first size.
	ratios
	Cores         int           `json:"cores"`
	Nodes         int           `json:"nodes"`
	DirectNodes   int           `json:"direct_nodes"`
	TreesPerRound int           `json:"trees_per_round"`
	Rate          float64       `json:"rate"`
	DurationS     float64       `json:"duration_s"`
	Rounds        int           `json:"rounds"`
	Idle          cost          `json:"idle"`
	ExtraCover    cost          `json:"extra_cover"`
	Sizes         []sizeSummary `json:"sizes"`
}

func buildSummary(options *options, rounds []roundResult) summary {
	result := summary{
		Cores: runtime.NumCPU(), Nodes: options.Nodes, DirectNodes: *options.DirectNodes, TreesPerRound: options.buildWorkload(1).treesPerRound,
		Rate: options.Rate, DurationS: options.Duration.Seconds(), Rounds: len(rounds),
		Idle:       summarizeCosts(mapSlice(rounds, func(round roundResult) cost { return round.idleOneTree })),
		ExtraCover: summarizeCosts(mapSlice(rounds, func(round roundResult) cost { return round.extraCover })),
	}
	for index, size := range options.Sizes {
		gossipSub := mapSlice(rounds, func(round roundResult) cost { return round.sizes[index].gossipSub })
		entry := sizeSummary{
			PayloadSize: size, GossipSub: summarizeCosts(gossipSub),
			Measured: compareCosts(mapSlice(rounds, func(round roundResult) cost { return round.sizes[index].measured }), gossipSub),
			Adjusted: compareCosts(mapSlice(rounds, func(round roundResult) cost { return round.sizes[index].adjusted }), gossipSub),
		}
		if index == 0 {
			entry.Channels = new(compareCosts(mapSlice(rounds, func(round roundResult) cost { return round.channels }), gossipSub))
		}
		if index == 0 && rounds[0].direct != nil {
			entry.Direct = new(compareCosts(mapSlice(rounds, func(round roundResult) cost { return *round.direct }), gossipSub))
		}
		result.Sizes = append(result.Sizes, entry)
	}
	result.ratios = result.Sizes[0].Adjusted.ratios
	return result
}

func summarizeCosts(costs []cost) cost {
	return combineCosts(costs, func(values []float64) float64 { return roundFigure(computeMedian(values)) })
}

// compareCosts takes one cost per round for each system.
func compareCosts(treecast, gossipSub []cost) comparison {
	var cpuRatios, ingressRatios []float64
	for index, run := range treecast {
		cpuRatios = append(cpuRatios, run.CPUUsPerDelivery/gossipSub[index].CPUUsPerDelivery)
		ingressRatios = append(ingressRatios, run.IngressPerPayload/gossipSub[index].IngressPerPayload)
	}
	return comparison{
		ratios{
			CPU: roundFigure(computeMedian(cpuRatios)), Ingress: roundFigure(computeMedian(ingressRatios)),
			WorstCPU: roundFigure(slices.Max(cpuRatios)), WorstIngress: roundFigure(slices.Max(ingressRatios)),
		},
		summarizeCosts(treecast),
	}
}

func roundFigure(value float64) float64 { return math.Round(value*1e4) / 1e4 }

func (result summary) print() {
	fmt.Printf("\n"+rowFormat, "Medians", costHeader+"  CPU ratio (worst)  ingress ratio (worst)")
	fmt.Printf(rowFormat, "Treecast idle, one tree per round", result.Idle.formatRow())
	fmt.Printf(rowFormat, fmt.Sprintf("Extra cover of trees_per_round=%d", result.TreesPerRound), result.ExtraCover.formatRow())
	for _, size := range result.Sizes {
		printComparison := func(label string, entry comparison) {
			fmt.Printf(rowFormat, fmt.Sprintf("Treecast %d B, %s", size.PayloadSize, label),
				fmt.Sprintf("%s  %9.3f (%.3f)  %13.3f (%.3f)", entry.formatRow(), entry.CPU, entry.WorstCPU, entry.Ingress, entry.WorstIngress))
		}
		fmt.Printf(rowFormat, fmt.Sprintf("GossipSub %d B, the better setting", size.PayloadSize), size.GossipSub.formatRow())
		printComparison("measured", size.Measured)
		printComparison("adjusted to one tree", size.Adjusted)
		if size.Channels != nil {
			printComparison("adjusted, in channels", *size.Channels)
		}
		if size.Direct != nil {
			printComparison(fmt.Sprintf("direct on %d nodes", result.DirectNodes), *size.Direct)
		}
	}
	switch direct := result.Sizes[0].Direct; {
	case direct == nil && result.TreesPerRound > 1:
		fmt.Println("Note: no direct run has checked the adjusted figures.")
	case direct != nil && (direct.CPU > maxDirectCPUFactor*result.CPU || direct.Ingress > maxDirectIngressFactor*result.Ingress):
		fmt.Printf("WARNING: the direct run does not confirm the adjusted ratios (CPU %.3f against %.3f, ingress %.3f against %.3f). Quote both.\n",
			direct.CPU, result.CPU, direct.Ingress, result.Ingress)
	}
}
