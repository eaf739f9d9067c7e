package main

import (
	"cmp"
	"fmt"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"

	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/lab/model"
)

// network holds the default conditions of treecast-lab plan.
var network = model.Network{
	PeerCount: 50_000, AdversaryShare: 0.2, OfflineShare: 0.1, ExcludedShare: 0.97, DetectedShare: 1, RevealedShare: 0.5,
	BroadcastRate: 200, ZipfExponent: 0.5, GossipSeconds: 1.3,
}

// comparedFanouts are the recommended shape and three alternatives.
var comparedFanouts = []shape.Fanout{{2, 1, 1, 1, 1, 1, 1, 1, 1, 2}, {3, 1, 1, 1, 1, 2}, {2, 1, 1, 1, 2, 2}, {2, 2, 2, 2}}

// newDesign returns a design with the default batches and bursts of exactly burstSize.
func newDesign(fanout shape.Fanout, burstSize int) model.Design {
	parameters := roster.NewDefaultParameters(network.PeerCount)
	parameters.Fanout, parameters.MaxBurstSize = fanout, uint32(burstSize)
	return model.Design{Network: network, Parameters: parameters}
}

func newSampler(design model.Design, behavior model.Behavior) *model.ChannelSampler {
	return model.NewChannelSampler(design, model.Experiment{Behavior: behavior, TrialCount: 200_000, Seed: 1})
}

func drawThreshold() *chart {
	chart := newChart("Complete trees fail past (b-1)/b, shown dashed", "Faulty relays (%)", "Broadcast failure (%)")
	for _, childCount := range []int{2, 3} {
		for _, layerCount := range []int{2, 5, 16} {
			var points plotter.XYs
			for percent := 0.0; percent <= 100; percent++ {
				analysis := must(model.Analyze(slices.Repeat(shape.Fanout{childCount}, layerCount), percent/100, 0))
				points = append(points, plotter.XY{X: percent, Y: 100 * analysis.BroadcastFailure})
			}
			chart.addSeries(fmt.Sprintf("b=%d, L=%d", childCount, layerCount), points)
		}
		threshold := 100 - 100/float64(childCount)
		chart.addReference(plotter.XY{X: threshold}, plotter.XY{X: threshold, Y: 100})
	}
	chart.Legend.Top, chart.Legend.Left = true, true
	setTicks(&chart.X, plot.LinearScale{}, 0, 20, 40, 60, 80, 100)
	setTicks(&chart.Y, plot.LinearScale{}, 0, 20, 40, 60, 80, 100)
	return chart
}

func drawShapes() *chart {
	chart := newChart("One attempt with 3 to 10 layers; labels are Mbit/s of cells",
		"Attempt succeeds when the adversary drops (%)", "Named (%)")
	for _, series := range []struct {
		name           string
		prefix, suffix shape.Fanout
		fill           int
		placement      labelPlacement
	}{
		{"3,1,...,1,2", shape.Fanout{3}, shape.Fanout{2}, 1, aboveLeft},
		{"2,1,...,1,2", shape.Fanout{2}, shape.Fanout{2}, 1, aboveLeft},
		{"4 linear paths", shape.Fanout{4}, nil, 1, belowRight},
		{"complete, b=2", nil, nil, 2, aboveRight},
	} {
		var points plotter.XYs
		var labels []string
		for layerCount := 3; layerCount <= 10 && (series.fill == 1 || layerCount <= 8); layerCount++ {
			middle := slices.Repeat(shape.Fanout{series.fill}, layerCount-len(series.prefix)-len(series.suffix))
			design := newDesign(slices.Concat(series.prefix, middle, series.suffix), 1)
			named := newSampler(design, model.BehaviorRelay).AddBroadcasts(1)
			points = append(points, plotter.XY{X: 100 * design.ComputeSuccess(true), Y: 100 * named.Share})
			labels = append(labels, fmt.Sprintf("%.1f", model.ComputeCellMbps(design.Parameters)))
		}
		chart.addSeries(series.name, points)
		if series.fill > 1 { // These points nearly coincide, so they share a label.
			points, labels = points[:1], []string{labels[0] + " to " + labels[len(labels)-1]}
		}
		chart.addLabels(points, labels, series.placement)
	}
	chart.Legend.Top, chart.Legend.Left = true, true
	setTicks(&chart.X, plot.LinearScale{}, 10, 20, 30, 40, 50, 60, 70, 80, 90, 100)
	setTicks(&chart.Y, plot.LogScale{}, 0.003, 0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30)
	return chart
}

func drawFrontier() *chart {
	chart := newChart("Least exposure of a channel of 32 at a p99 of 8 s",
		"Cell traffic each way (Mbit/s)", "Named (%)")
	var screenings []model.Screening
	for _, cellMbps := range []float64{0.2, 0.35, 0.5, 0.7, 0.85, 1} {
		screenings = append(screenings, must(model.ScreenDesigns(model.Request{
			Network: network, MaxCellMbps: cellMbps, UplinkMbps: 20, MaxP99Seconds: 8,
			BatchSizes: []int{32, 48, 64, 96, 128}, BurstSizes: []int{3}, TrialCount: 50_000, Seed: 1,
		}))...)
	}
	getMbps := func(screening model.Screening) float64 { return model.ComputeCellMbps(screening.Design.Parameters) }
	slices.SortStableFunc(screenings, func(a, b model.Screening) int { return cmp.Compare(getMbps(a), getMbps(b)) })
	for _, family := range []model.Family{model.FamilyMixed, model.FamilyComplete, model.FamilyLinear} {
		var points plotter.XYs
		var labels []string
		for _, screening := range screenings {
			fanout, percent := screening.Design.Parameters.Fanout, 100*screening.Channel.Share
			// Gains below a tenth are within the noise of the screening.
			if model.GetFamily(fanout) == family && (len(points) == 0 || percent < 0.9*points[len(points)-1].Y) {
				points = append(points, plotter.XY{X: getMbps(screening), Y: percent})
				labels = append(labels, fanout.String())
			}
		}
		chart.addSeries(string(family), points)
		clear(labels[:max(0, len(labels)-3)])
		placement := aboveRight
		if family == model.FamilyLinear {
			placement = belowLeft
		}
		chart.addLabels(points, labels, placement)
	}
	chart.Legend.Left = true
	setTicks(&chart.X, plot.LinearScale{}, 0, 0.2, 0.4, 0.6, 0.8, 1, 1.2)
	setTicks(&chart.Y, plot.LogScale{}, 0.1, 0.3, 1, 3, 10, 30, 100)
	return chart
}

func drawDomains() *chart {
	chart := newChart("Correlated loss: each domain is down 10% of the time", "Failure domains", "Twelve attempts all fail (%)")
	domainCounts := []float64{1, 2, 3, 5, 10, 25, 50, 100, 1000}
	for _, fanout := range comparedFanouts[:3] {
		analysis := must(model.Analyze(fanout, network.OfflineShare, network.AdversaryShare))
		var points plotter.XYs
		for _, count := range domainCounts {
			points = append(points, plotter.XY{X: count, Y: 100 * must(analysis.ComputeBurstFailure(12, int(count)))})
		}
		chart.addSeries(fanout.String(), points)
	}
	chart.Legend.Top = true
	setTicks(&chart.X, plot.LogScale{}, domainCounts...)
	setTicks(&chart.Y, plot.LinearScale{}, 0, 10, 20, 30, 40, 50)
	return chart
}

func drawRetries() *chart {
	chart := newChart("Every attempt adds exposure; 5% is dashed", "Attempts of one broadcast", "Named (%)")
	attemptCounts := []float64{1, 2, 3, 6, 9, 12, 16}
	for _, fanout := range comparedFanouts {
		var points plotter.XYs
		for _, count := range attemptCounts {
			named := newSampler(newDesign(fanout, int(count)), model.BehaviorRelay).AddBroadcasts(1)
			points = append(points, plotter.XY{X: count, Y: 100 * named.Share})
		}
		chart.addSeries(fanout.String(), points)
	}
	chart.addReference(plotter.XY{X: 1, Y: 5}, plotter.XY{X: 16, Y: 5})
	setTicks(&chart.X, plot.LogScale{}, attemptCounts...)
	setTicks(&chart.Y, plot.LogScale{}, 0.01, 0.1, 1, 10, 100)
	return chart
}

func drawChannels() *chart {
	chart := newChart("Channels without their exposure budget; 5% is dashed", "Channel length", "Named (%)")
	lengths := []float64{1, 2, 4, 8, 16, 32, 64, 128}
	for _, series := range []struct {
		name     string
		fanout   shape.Fanout
		behavior model.Behavior
		// offlineShare includes the honest relays that a corrupt directory leaves out.
		offlineShare float64
	}{
		{"6 layers, selective", comparedFanouts[1], model.BehaviorSelective, 0.1},
		{"10 layers, selective, corrupt directory", comparedFanouts[0], model.BehaviorSelective, 0.35},
		{"10 layers, selective, no monitor", comparedFanouts[0], model.BehaviorSelective, 0.1},
		{"10 layers, relay", comparedFanouts[0], model.BehaviorRelay, 0.1},
	} {
		design := newDesign(series.fanout, 3)
		design.BurstFailureTarget, design.Network.OfflineShare = outbox.TargetBurstFailure, series.offlineShare
		sampler := model.NewChannelSampler(design, model.Experiment{Behavior: series.behavior, TrialCount: 20_000, Seed: 1})
		var points plotter.XYs
		previousLength := 0.0
		for _, length := range lengths {
			points = append(points, plotter.XY{X: length, Y: 100 * sampler.AddBroadcasts(int(length-previousLength)).Share})
			previousLength = length
		}
		chart.addSeries(series.name, points)
	}
	chart.addReference(plotter.XY{X: 1, Y: 5}, plotter.XY{X: 128, Y: 5})
	setTicks(&chart.X, plot.LogScale{}, lengths...)
	setTicks(&chart.Y, plot.LogScale{}, 0.001, 0.01, 0.1, 1, 10, 100)
	return chart
}
