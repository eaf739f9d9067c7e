package main

import (
	"image/color"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
)

// palette has one color per series, distinguishable with color blindness.
var palette = []color.RGBA{
	{0, 114, 178, 255}, {213, 94, 0, 255}, {0, 158, 115, 255}, {204, 121, 167, 255}, {230, 159, 0, 255}, {60, 60, 60, 255},
}

// chart is a plot in the common style of the figures.
type chart struct {
	*plot.Plot
	seriesCount int
}

func newChart(title, xLabel, yLabel string) *chart {
	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	plotter.DefaultFont = plot.DefaultFont
	chart := &chart{Plot: plot.New()}
	chart.Title.Text, chart.X.Label.Text, chart.Y.Label.Text = title+" (model)", xLabel, yLabel
	chart.Title.Padding = vg.Points(6)
	chart.Legend.TextStyle.Font.Size, chart.Legend.Padding = 10, 2
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = color.Gray{225}, color.Gray{225}
	chart.Add(grid)
	return chart
}

// addSeries draws a line through points, with a marker on each if there are few.
func (chart *chart) addSeries(name string, points plotter.XYs) {
	line, markers := must(plotter.NewLine(points)), must(plotter.NewScatter(points))
	line.Color, line.Width = palette[chart.seriesCount], vg.Points(1.5)
	markers.Color, markers.Shape = line.Color, plotutil.Shape(chart.seriesCount)
	chart.seriesCount++
	chart.Add(line)
	if len(points) > 20 {
		chart.Legend.Add(name, line)
		return
	}
	chart.Add(markers)
	chart.Legend.Add(name, line, markers)
}

// addReference draws a dashed line that marks a limit or a threshold.
func (chart *chart) addReference(from, to plotter.XY) {
	line := must(plotter.NewLine(plotter.XYs{from, to}))
	line.Color, line.Dashes = color.Gray{90}, []vg.Length{4, 3}
	chart.Add(line)
}

// setTicks labels axis at values, and extends it to cover them.
func setTicks(axis *plot.Axis, scale plot.Normalizer, values ...float64) {
	ticks := make(plot.ConstantTicks, len(values))
	for index, value := range values {
		ticks[index] = plot.Tick{Value: value, Label: strconv.FormatFloat(value, 'f', -1, 64)}
	}
	axis.Scale, axis.Tick.Marker = scale, ticks
	axis.Min, axis.Max = min(axis.Min, values[0]), max(axis.Max, values[len(values)-1])
}
