package main

import (
	"context"
	"os"
	"time"

	"treecast/internal/lab/cost"
)

// costCommand measures a node's cost.
type costCommand struct {
	Nodes         int           `default:"48" help:"The number of node processes."`
	Rate          int           `default:"200" help:"Tips per second, or 0 for an idle network."`
	Size          int           `default:"4096" help:"The bytes of each payload."`
	ChannelLength int           `default:"1" help:"The tips of each channel. All but the first have a signature."`
	Withholding   int           `placeholder:"PERCENT" help:"The share of the nodes that have the behavior drop."`
	Offline       int           `placeholder:"PERCENT" help:"The share of the nodes that are killed when the load starts."`
	WarmUp        time.Duration `default:"10s" help:"How long the load runs before the measurement."`
	Duration      time.Duration `default:"2m" help:"How long to measure."`
	RetentionMiB  uint32        `default:"64" name:"retention-mib" help:"The size limit of each node's log."`
	UploadMbits   float64       `placeholder:"MBITS" help:"Each node's upload limit in Mbit/s (default: a node's default)."`
	DataDir       string        `placeholder:"DIR" help:"Keep the nodes' data and logs in this directory (default: a temporary one)."`
}

// Run implements the command.
func (command *costCommand) Run(ctx context.Context) (err error) {
	options := cost.Options{
		Load: cost.Load{
			NodeCount: command.Nodes, Rate: command.Rate, PayloadSize: command.Size, ChannelLength: command.ChannelLength,
			WarmUp: command.WarmUp, Duration: command.Duration, WithholdingPercent: command.Withholding, OfflinePercent: command.Offline,
		},
		Directory: command.DataDir, RetentionBytes: int64(command.RetentionMiB) << 20, UploadMbitsPerSecond: command.UploadMbits, Progress: os.Stderr,
	}
	if options.Executable, err = os.Executable(); err != nil {
		return err
	}
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "treecast-cost-"); err != nil {
			return err
		}
		defer os.RemoveAll(options.Directory)
	}
	report, err := cost.Run(ctx, options)
	if err == nil {
		report.WriteText(os.Stdout)
	}
	return err
}

// costNodeCommand runs one node for costCommand.
type costNodeCommand struct {
	Config string `required:"" placeholder:"FILE" help:"The node's configuration file."`
}

// Run implements the command.
func (command *costNodeCommand) Run(ctx context.Context) error {
	return cost.RunNode(ctx, command.Config, os.Stdin)
}
