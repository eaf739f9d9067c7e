package cli

import (
	"log/slog"
	"os"

	"treecast/internal/config"
	"treecast/internal/daemon"
)

type nodeCommand struct {
	ConfigFlag
}

func (command *nodeCommand) Run() error {
	settings, err := config.Load(command.Config)
	if err != nil {
		return err
	}
	ctx, stop := newSignalContext()
	defer stop()
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: settings.LogLevel}))
	return daemon.Run(ctx, settings, daemon.Options{Logger: logger})
}
