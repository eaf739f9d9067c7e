package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"

	"treecast/internal/format/leak"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/lab/model"
)

var network = model.NewPromisedNetwork(50_000)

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

func drawDomains() *chart {
	chart := newChart("Correlated loss: each domain is down 10% of the time", "Failure domains", "Twelve attempts all fail (%)")
	domainCounts := []float64{1, 2, 3, 5, 10, 25, 50, 100, 1000}
	for _, fanout := range []shape.Fanout{{2, 1, 1, 1, 1, 1, 1, 1, 1, 2}, {3, 1, 1, 1, 1, 2}, {2, 1, 1, 1, 2, 2}} {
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

func drawChannels() *chart {
	chart := newChart("Conversations on a timer; 5% is dashed", "Channel length", "Named (%)")
	lengths := []float64{1, 2, 4, 8, 16, 32, 64}
	for _, series := range []struct {
		name      string
		peerCount int
		// fanout replaces the default, without a merge.
		fanout shape.Fanout
	}{
		{"two paths, no merge, 50,000 peers", 50_000, shape.Fanout{2, 1, 1, 1, 1, 1, 1, 1, 1, 2}},
		{"default, 1,000 peers", 1000, nil},
		{"default, 10,000 peers", 10_000, nil},
		{"default, 50,000 peers", 50_000, nil},
	} {
		parameters := roster.NewDefaultParameters(series.peerCount)
		if series.fanout != nil {
			parameters.Fanout, parameters.MergeLayer = series.fanout, 0
		}
		colluders := roster.NewLeakNetwork(series.peerCount, 1, roster.PromisedEligibleShare)
		limit := leak.FindLimit(parameters.NewLeakTree(series.peerCount), colluders, roster.MaxNamedShare, roster.ConversationShare)
		estimates := limit.SampleNamedShares(roster.MaxAnonymousChannelLength, 2000, rand.New(rand.NewPCG(1, 0)), func(int) float64 { return roster.ConversationShare })
		var points plotter.XYs
		for _, length := range lengths {
			points = append(points, plotter.XY{X: length, Y: 100 * estimates[int(length)-1].Share})
		}
		chart.addSeries(series.name, points)
	}
	chart.addReference(plotter.XY{X: 1, Y: 5}, plotter.XY{X: 64, Y: 5})
	setTicks(&chart.X, plot.LogScale{}, lengths...)
	setTicks(&chart.Y, plot.LogScale{}, 0.01, 0.1, 1, 10, 100)
	return chart
}
