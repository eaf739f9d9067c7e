package main

import (
	"fmt"
	"math"
	"slices"
)

const mebibyte = 1 << 20

// result describes the honest online nodes of one run.
type result struct {
	// DeliveryRate is per node and second.
	DeliveryRate     float64 `json:"deliveries_per_s"`
	DeliveredPercent float64 `json:"delivered_percent"`
	CPUUsPerDelivery float64 `json:"cpu_us_per_delivery"`
	// IngressPerPayload is in bytes received per payload byte delivered.
	IngressPerPayload float64 `json:"ingress_per_payload"`
	MaxPSSMiB         float64 `json:"pss_max_mib"`
	// The latencies are from a message's release to 99% of the nodes.
	MedianLatencyS float64 `json:"latency_p50_s"`
	P99LatencyS    float64 `json:"latency_p99_s"`
}

const resultHeader = "deliveries/s  delivered %  CPU µs  ingress  PSS MiB  p50 s  p99 s"

// formatRow returns the columns under resultHeader.
func (run result) formatRow() string {
	return fmt.Sprintf("%12.1f  %11.3f  %6.1f  %7.3f  %7.1f  %5.2f  %5.2f",
		run.DeliveryRate, run.DeliveredPercent, run.CPUUsPerDelivery, run.IngressPerPayload, run.MaxPSSMiB, run.MedianLatencyS, run.P99LatencyS)
}

// computeMedianResult returns the median of each field.
func computeMedianResult(runs []result) result {
	computeField := func(getField func(result) float64) float64 {
		var values []float64
		for _, run := range runs {
			values = append(values, getField(run))
		}
		return computeMedian(values)
	}
	return result{
		DeliveryRate:      computeField(func(run result) float64 { return run.DeliveryRate }),
		DeliveredPercent:  computeField(func(run result) float64 { return run.DeliveredPercent }),
		CPUUsPerDelivery:  computeField(func(run result) float64 { return run.CPUUsPerDelivery }),
		IngressPerPayload: computeField(func(run result) float64 { return run.IngressPerPayload }),
		MaxPSSMiB:         computeField(func(run result) float64 { return run.MaxPSSMiB }),
		MedianLatencyS:    computeField(func(run result) float64 { return run.MedianLatencyS }),
		P99LatencyS:       computeField(func(run result) float64 { return run.P99LatencyS }),
	}
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return roundFigure((sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2)
}

func roundFigure(value float64) float64 { return math.Round(value*1e4) / 1e4 }
