package main

import (
	"fmt"
	"runtime"
	"slices"

	"treecast/internal/lab/cost"
)

// The systems of a round, in the order of their runs.
const (
	treecastSystem = iota
	defaultSystem
	tunedSystem
	systemCount
)

var systemNames = [systemCount]string{"Treecast", "GossipSub, default", "GossipSub, tuned"}

// ratios are Treecast's figures over GossipSub's. Each is taken within a round,
// because a machine's speed drifts. CPU and Ingress are the medians of the rounds.
type ratios struct {
	CPU          float64 `json:"cpu_ratio"`
	Ingress      float64 `json:"ingress_ratio"`
	WorstCPU     float64 `json:"cpu_ratio_worst"`
	WorstIngress float64 `json:"ingress_ratio_worst"`
}

// tunedRatios are the ratios against the tuned settings.
type tunedRatios struct {
	CPU          float64 `json:"tuned_cpu_ratio"`
	Ingress      float64 `json:"tuned_ingress_ratio"`
	WorstCPU     float64 `json:"tuned_cpu_ratio_worst"`
	WorstIngress float64 `json:"tuned_ingress_ratio_worst"`
}

// summary is the output of --json. Every result has the medians of the rounds.
type summary struct {
	ratios
	tunedRatios
	Treecast           result  `json:"treecast"`
	GossipSub          result  `json:"gossipsub"`
	TunedGossipSub     result  `json:"tuned_gossipsub"`
	TunedSettings      string  `json:"tuned_settings"`
	Cores              int     `json:"cores"`
	Nodes              int     `json:"nodes"`
	WithholdingPercent int     `json:"withholding_percent"`
	OfflinePercent     int     `json:"offline_percent"`
	Rate               int     `json:"rate"`
	PayloadSize        int     `json:"payload_size"`
	ChannelLength      int     `json:"channel_length"`
	DurationS          float64 `json:"duration_s"`
	Rounds             int     `json:"rounds"`
}

func buildSummary(load cost.Load, tuned Settings, runs [systemCount][]result) summary {
	return summary{
		ratios:      computeRatios(runs[treecastSystem], runs[defaultSystem]),
		tunedRatios: tunedRatios(computeRatios(runs[treecastSystem], runs[tunedSystem])),
		Treecast:    computeMedianResult(runs[treecastSystem]), GossipSub: computeMedianResult(runs[defaultSystem]),
		TunedGossipSub: computeMedianResult(runs[tunedSystem]), TunedSettings: tuned.String(),
		Cores: runtime.NumCPU(), Nodes: load.NodeCount, WithholdingPercent: load.WithholdingPercent, OfflinePercent: load.OfflinePercent,
		Rate: load.Rate, PayloadSize: load.PayloadSize, ChannelLength: load.ChannelLength, DurationS: load.Duration.Seconds(), Rounds: len(runs[treecastSystem]),
	}
}

// computeRatios takes one result per round for each system.
func computeRatios(treecast, gossipSub []result) ratios {
	var cpuRatios, ingressRatios []float64
	for index, run := range treecast {
		cpuRatios = append(cpuRatios, run.CPUUsPerDelivery/gossipSub[index].CPUUsPerDelivery)
		ingressRatios = append(ingressRatios, run.IngressPerPayload/gossipSub[index].IngressPerPayload)
	}
	return ratios{
		CPU: computeMedian(cpuRatios), Ingress: computeMedian(ingressRatios),
		WorstCPU: roundFigure(slices.Max(cpuRatios)), WorstIngress: roundFigure(slices.Max(ingressRatios)),
	}
}

func (summary summary) print() {
	fmt.Printf("\n"+rowFormat, "Medians", resultHeader+"  CPU ratio (worst)  ingress ratio (worst)")
	fmt.Printf(rowFormat, systemNames[treecastSystem], summary.Treecast.formatRow())
	fmt.Printf(rowFormat, systemNames[defaultSystem], summary.GossipSub.formatRow()+formatRatios(summary.ratios))
	fmt.Printf(rowFormat, systemNames[tunedSystem], summary.TunedGossipSub.formatRow()+formatRatios(ratios(summary.tunedRatios)))
}

func formatRatios(values ratios) string {
	return fmt.Sprintf("  %9.3f (%.3f)  %13.3f (%.3f)", values.CPU, values.WorstCPU, values.Ingress, values.WorstIngress)
}
