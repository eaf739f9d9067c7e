package cli

import (
	"log/slog"
	"os"
	"runtime"

	"treecast/internal/host/daemon"
	"treecast/internal/host/desk"
)

type nodeCommand struct {
	ConfigFlag
}

func (command *nodeCommand) Run() error {
	settings, err := command.loadSettings()
	if err != nil {
		return err
	}
	tuneRuntime()
	ctx, stop := newSignalContext()
	defer stop()
	output := newLogQueue(os.Stderr)
	defer output.flushLines()
	logger := slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: settings.LogLevel}))
	return desk.Run(ctx, command.Config, daemon.Options{Logger: logger})
}

// tuneRuntime sets the defaults that the Go runtime's environment variables override.
func tuneRuntime() {
	// The core is single-threaded and needs a few percent of a core. With more
	// processors, each event wakes a second thread that finds no work.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(defaultGCPercent)
	}
}
