package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/host/config"
	"treecast/internal/host/daemon"
	"treecast/internal/host/devnet"
	"treecast/internal/host/tuning"
	"treecast/internal/lab/adversary"
	"treecast/internal/lab/adversary/observation"
	"treecast/internal/lab/runner"
	"treecast/internal/lab/scenario"
)

// colluderCommand runs one colluding node for runCommand.
type colluderCommand struct {
	RunDir string `required:"" placeholder:"DIR" help:"The directory of the run."`
	Config string `required:"" placeholder:"FILE" help:"The node's configuration file."`

	RecordDir     string  `required:"" placeholder:"DIR" help:"The directory for the log of what the node sees."`
	ObservedShare float64 `placeholder:"SHARE" help:"As for the run command."`
}

// Run implements the command.
func (command *colluderCommand) Run(parent context.Context) error {
	tuning.TuneRuntime()
	settings, err := config.Load(command.Config)
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	adversaryConfig, err := adversary.ReadConfig(ctx, command.RunDir, fail)
	if err != nil {
		return err
	}
	coalition, err := adversary.New(adversaryConfig)
	if err != nil {
		return err
	}
	wrapCore := coalition.WrapCore
	if command.ObservedShare > 0 {
		output, err := os.CreateTemp(command.RecordDir, observation.StreamPattern)
		if err != nil {
			return err
		}
		defer output.Close()
		wrapCore = func(core node.Core, config node.Config) node.Core {
			return observation.NewStreamingCore(coalition.WrapCore(core, config), config, adversaryConfig.IsColluder, command.ObservedShare, output, fail)
		}
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: settings.LogLevel}))
	err = daemon.Run(ctx, settings, daemon.Options{Logger: logger, WrapCore: wrapCore})
	if parent.Err() == nil {
		err = errors.Join(err, context.Cause(ctx))
	}
	return err
}

// addColluders makes the runner start plan's colluders as processes of this program.
func addColluders(plan *scenario.Plan, options *runner.Options, observedShare float64) error {
	if adversary.NeedsSharedMemory(plan.Adversary) {
		return fmt.Errorf("adversary.behavior %q needs treecast-lab sim, in which the directory and the colluders share memory", plan.Adversary.Behavior)
	}
	adversaryConfig := adversary.NewConfig(plan)
	if _, err := adversary.New(adversaryConfig); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return err
	}
	options.BeforeStart = func() error { return adversary.WriteConfig(directory, adversaryConfig) }
	options.AfterWarmUp = func(origin time.Time) error { return adversary.WriteOrigin(directory, origin) }
	newNodeCommand := devnet.NewNodeCommandFunc(self)
	options.NewAdversaryCommand = func(node devnet.Node) *exec.Cmd {
		command := newNodeCommand(node)
		command.Args = []string{
			self, "colluder", "--run-dir", directory, "--config", node.ConfigFile,
			"--record-dir", options.RecordDirectory, "--observed-share", fmt.Sprint(observedShare),
		}
		return command
	}
	return nil
}
