package main

import (
	"fmt"
	"math"
	"time"

	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
	"treecast/internal/lab/cost"
)

// rateTolerance is the share by which the deliveries of a measurement interval may differ from
// the offered load, apart from the messages that are in flight at its ends.
const rateTolerance = 0.03

// roundDuration separates the releases of both systems.
var roundDuration = schedule.NewTimetable(roster.NewDefaultParameters(cost.MemberCount)).RoundDuration()

type faultFlags struct {
	Withholding int `default:"20" placeholder:"PERCENT" help:"The share of the nodes that download and pass nothing on (default: ${default})."`
	Offline     int `default:"10" placeholder:"PERCENT" help:"The share of the nodes that are killed when the load starts (default: ${default})."`
}

// loadFlags describe a run on real processes.
type loadFlags struct {
	Nodes int `default:"48" help:"The number of node processes."`
	Rate  int `default:"200" help:"Messages per second."`
	Size  int `default:"4096" help:"The bytes of each payload."`
	faultFlags
}

func (flags loadFlags) buildLoad(warmUp, duration time.Duration) (cost.Load, error) {
	if flags.Rate < 1 {
		return cost.Load{}, fmt.Errorf("--rate is %d; expected at least 1", flags.Rate)
	}
	load := cost.Load{
		NodeCount: flags.Nodes, WithholdingPercent: flags.Withholding, OfflinePercent: flags.Offline,
		Rate: flags.Rate, PayloadSize: flags.Size, ChannelLength: 1, WarmUp: warmUp, Duration: duration,
	}
	return load, load.Validate()
}

func countMessages(load cost.Load) int {
	_, until := load.GetMeasuredInterval()
	return load.CountDueTips(until)
}

// checkCarriedLoad returns an error unless measured describes the rate of load. Otherwise
// its fixed costs would be divided among the wrong number of deliveries.
func checkCarriedLoad(load cost.Load, measured result) error {
	tolerance := rateTolerance + (roundDuration.Seconds()+measured.MedianLatencyS)/load.Duration.Seconds()
	if math.Abs(measured.DeliveryRate/float64(load.Rate)-1) > tolerance {
		return fmt.Errorf("the measurement interval has %.1f deliveries/s per node; expected %d within %.0f%%", measured.DeliveryRate, load.Rate, 100*tolerance)
	}
	return nil
}
