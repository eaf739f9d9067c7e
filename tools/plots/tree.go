package main

import (
	"fmt"
	"image/color"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"treecast/internal/format/roster"
)

// drawTree draws one attempt with the default parameters and the mean number of copies.
func drawTree() *chart {
	parameters := roster.NewDefaultParameters(network.PeerCount)
	rootCellCount, mergeLayer, layerCount := parameters.Fanout[0], int(parameters.MergeLayer), parameters.Fanout.LayerCount()
	copyCount, center := int(parameters.GetMeanCopyCount()), float64(rootCellCount+1)/2
	chart := newChart("", "Layer", "")
	chart.Title.Text = fmt.Sprintf("One attempt: %d root cells, of which %d to %d are copies", rootCellCount, parameters.MinCopyCount, parameters.MaxCopyCount)
	isInLegend := map[string]bool{}
	addPath := func(name string, shade color.Color, points ...plotter.XY) {
		line, markers := must(plotter.NewLine(plotter.XYs(points))), must(plotter.NewScatter(plotter.XYs(points[1:])))
		line.Color, line.Width, markers.Color, markers.Shape, markers.Radius = shade, vg.Points(1.2), shade, draw.CircleGlyph{}, 3.5
		if chart.Add(line, markers); !isInLegend[name] {
			isInLegend[name] = true
			chart.Legend.Add(name, line, markers)
		}
	}
	getTwin := func(layer, index int) plotter.XY {
		return plotter.XY{X: float64(layer), Y: center - 0.75 + 1.5*float64(index)}
	}
	for cell := range rootCellCount {
		isCopy, points := cell%2 == 1 && cell/2 < copyCount, []plotter.XY{{Y: center}}
		for layer := 1; layer <= roster.DecoyLayer || isCopy && layer < mergeLayer; layer++ {
			points = append(points, plotter.XY{X: float64(layer), Y: float64(cell + 1)})
		}
		if !isCopy {
			addPath("decoy", color.Gray{150}, points...)
			continue
		}
		addPath("copy", palette[0], points...)
		for twin := range roster.PairSize {
			addPath("pair", palette[1], points[len(points)-1], getTwin(mergeLayer, twin))
		}
	}
	for layer := mergeLayer; layer < layerCount; layer++ {
		for edge := range roster.PairSize * roster.PairSize {
			addPath("pair", palette[1], getTwin(layer, edge/roster.PairSize), getTwin(layer+1, edge%roster.PairSize))
		}
	}
	layers := make([]float64, layerCount+1)
	for layer := range layers {
		layers[layer] = float64(layer)
	}
	setTicks(&chart.X, plot.LinearScale{}, layers...)
	chart.X.Tick.Marker.(plot.ConstantTicks)[0].Label = "sender"
	chart.X.Min, chart.X.Max, chart.Y.Min, chart.Legend.Top = -0.5, chart.X.Max+0.3, 0.5, true
	chart.HideY()
	return chart
}
