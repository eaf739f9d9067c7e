package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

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
	output := newLogQueue(os.Stderr)
	defer output.flushLines()
	logger := slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: settings.LogLevel}))
	drain := &daemon.Drain{}
	ctx, stop := newDrainingContext(drain, logger)
	defer stop()
	return desk.Run(ctx, command.Config, daemon.Options{Logger: logger, Drain: drain})
}

// newDrainingContext is newSignalContext, except that drain precedes its end. A further SIGINT or SIGTERM ends that wait.
func newDrainingContext(drain *daemon.Drain, logger *slog.Logger) (context.Context, context.CancelFunc) {
	signals := make(chan os.Signal, 2)
	signal.Ignore(syscall.SIGPIPE)
	signal.Notify(signals, append(listTerminationSignals(), os.Interrupt)...)
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { time.AfterFunc(forcedExitDelay, func() { signal.Reset(os.Interrupt) }) })
	go func() {
		<-signals
		go func() {
			drain.Wait(ctx, logger)
			cancel()
		}()
		for received := range signals {
			if received != syscall.SIGHUP { // A closing terminal sends two.
				cancel()
			}
		}
	}()
	return ctx, cancel
}
