package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"treecast/internal/adversary"
	"treecast/internal/config"
	"treecast/internal/daemon"
	"treecast/internal/devnet"
	"treecast/internal/runner"
	"treecast/internal/scenario"
)

// colluderCommand runs one colluding node for runCommand.
type colluderCommand struct {
	RunDir string `required:"" placeholder:"DIR" help:"The directory of the run."`
	Config string `required:"" placeholder:"FILE" help:"The node's configuration file."`
}

// Run implements the command.
func (command *colluderCommand) Run(parent context.Context) error {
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
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: settings.LogLevel}))
	err = daemon.Run(ctx, settings, daemon.Options{Logger: logger, WrapCore: coalition.WrapCore})
	if parent.Err() == nil {
		err = errors.Join(err, context.Cause(ctx))
	}
	return err
}

// addColluders makes the runner start plan's colluders as processes of this program.
func addColluders(plan *scenario.Plan, options *runner.Options) error {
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
	newNodeCommand := devnet.NewNodeCommandFunc(self, plan.PeerCount)
	options.NewAdversaryCommand = func(node devnet.Node) *exec.Cmd {
		command := newNodeCommand(node)
		command.Args = []string{self, "colluder", "--run-dir", directory, "--config", node.ConfigFile}
		return command
	}
	return nil
}
