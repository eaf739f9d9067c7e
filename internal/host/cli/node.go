package cli

import (
	"log/slog"
	"os"

	"treecast/internal/host/daemon"
	"treecast/internal/host/desk"
	"treecast/internal/host/tuning"
)

type nodeCommand struct {
	ConfigFlag
}

func (command *nodeCommand) Run() error {
	settings, err := command.loadSettings()
	if err != nil {
		return err
	}
	tuning.TuneRuntime()
	ctx, stop := newSignalContext()
	defer stop()
	output := newLogQueue(os.Stderr)
	defer output.flushLines()
	logger := slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: settings.LogLevel}))
	return desk.Run(ctx, command.Config, daemon.Options{Logger: logger})
}
