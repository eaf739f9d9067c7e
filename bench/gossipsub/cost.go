package main

import (
	"fmt"
	"slices"
)

// cost is the result of one run. The per-delivery figures are 0 for an idle network.
type cost struct {
	CPUUsPerDelivery float64 `json:"cpu_us_per_delivery,omitzero"`
	// IngressPerPayload is in bytes received per payload byte delivered.
	IngressPerPayload float64 `json:"ingress_per_payload,omitzero"`
	// CPUPercent of one core, IngressMbitS and UploadMbitS are means per node.
	CPUPercent   float64 `json:"cpu_percent"`
	IngressMbitS float64 `json:"ingress_mbit_s"`
	UploadMbitS  float64 `json:"upload_mbit_s"`
	MaxPSSMiB    float64 `json:"pss_max_mib,omitzero"`
}

// computeDeliveryRate returns the deliveries per node and second among which the costs were divided.
func (run cost) computeDeliveryRate() float64 {
	if run.CPUUsPerDelivery == 0 {
		return 0
	}
	return 1e4 * run.CPUPercent / run.CPUUsPerDelivery
}

// combineCosts applies combine to each field's values.
func combineCosts(costs []cost, combine func([]float64) float64) cost {
	combineField := func(getField func(cost) float64) float64 { return combine(mapSlice(costs, getField)) }
	return cost{
		CPUUsPerDelivery:  combineField(func(run cost) float64 { return run.CPUUsPerDelivery }),
		IngressPerPayload: combineField(func(run cost) float64 { return run.IngressPerPayload }),
		CPUPercent:        combineField(func(run cost) float64 { return run.CPUPercent }),
		IngressMbitS:      combineField(func(run cost) float64 { return run.IngressMbitS }),
		UploadMbitS:       combineField(func(run cost) float64 { return run.UploadMbitS }),
		MaxPSSMiB:         combineField(func(run cost) float64 { return run.MaxPSSMiB }),
	}
}

// computeExtraCover returns what an idle node spends on its trees beyond the first.
// Noise can make a difference negative, and nothing is then subtracted.
func computeExtraCover(idleAllTrees, idleOneTree cost) cost {
	return cost{
		CPUPercent:   max(0, idleAllTrees.CPUPercent-idleOneTree.CPUPercent),
		IngressMbitS: max(0, idleAllTrees.IngressMbitS-idleOneTree.IngressMbitS),
		UploadMbitS:  max(0, idleAllTrees.UploadMbitS-idleOneTree.UploadMbitS),
	}
}

// subtractCover returns the cost of the same deliveries without extraCover. Memory is not adjusted.
func (run cost) subtractCover(extraCover cost) (cost, error) {
	adjusted := run
	adjusted.CPUPercent -= extraCover.CPUPercent
	adjusted.IngressMbitS -= extraCover.IngressMbitS
	adjusted.UploadMbitS -= extraCover.UploadMbitS
	if adjusted.CPUPercent <= 0 || adjusted.IngressMbitS <= 0 {
		return cost{}, fmt.Errorf("the extra cover (%.2f%% of a core, %.2f Mbit/s) costs more than the loaded run (%.2f%%, %.2f Mbit/s); "+
			"use more nodes or a quieter machine", extraCover.CPUPercent, extraCover.IngressMbitS, run.CPUPercent, run.IngressMbitS)
	}
	adjusted.CPUUsPerDelivery *= adjusted.CPUPercent / run.CPUPercent
	adjusted.IngressPerPayload *= adjusted.IngressMbitS / run.IngressMbitS
	// In a large network, a node receives every payload at least once.
	if adjusted.IngressPerPayload < 1 {
		return cost{}, fmt.Errorf("the adjusted ingress is %.2f per payload byte; expected at least 1. "+
			"Among so few nodes, many payloads arrive in the cells that are subtracted as cover; raise --nodes", adjusted.IngressPerPayload)
	}
	return adjusted, nil
}

const (
	costHeader = "deliveries/s  CPU µs/delivery  ingress/payload  CPU %/node  in Mbit/s  out Mbit/s  PSS MiB"
	costFormat = "%12s  %15s  %15s  %10s  %9s  %10s  %7s"
)

// formatRow returns the columns under costHeader.
func (run cost) formatRow() string {
	values := []float64{run.computeDeliveryRate(), run.CPUUsPerDelivery, run.IngressPerPayload, run.CPUPercent, run.IngressMbitS, run.UploadMbitS, run.MaxPSSMiB}
	return fmt.Sprintf(costFormat, mapSlice(values, func(value float64) any {
		if value == 0 {
			return "-"
		}
		return fmt.Sprintf("%.2f", value)
	})...)
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func mapSlice[Input, Output any](inputs []Input, convert func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	for index, input := range inputs {
		outputs[index] = convert(input)
	}
	return outputs
}
