package desk

import (
	"context"
	"errors"
	"os"

	"treecast/internal/admin/enrollment"
	"treecast/internal/admin/rotation"
	"treecast/internal/host/config"
	"treecast/internal/host/daemon"
	"treecast/internal/host/store"
)

// Run runs the node of a configuration file until ctx ends or the node fails. When a
// pending key comes into force, it reopens the node with that key in this process.
// A node without a key in force only serves its status. options.Logger must be set.
func Run(ctx context.Context, configFile string, options daemon.Options) error {
	for {
		settings, err := config.Load(configFile)
		if err != nil {
			return err
		}
		watcher := &keyWatcher{configFile: configFile, settings: settings, logger: options.Logger}
		runCtx, cancel := context.WithCancel(ctx)
		isInForce := make(chan bool, 1)
		go func() {
			isInForce <- watcher.waitUntilInForce(runCtx)
			cancel()
		}()
		err = runWithCurrentKey(runCtx, settings, options, watcher)
		cancel()
		if !<-isInForce || err != nil || ctx.Err() != nil {
			return err
		}
		if err := store.RenameFile(GetPendingKeyFile(settings), settings.KeyFile); err != nil {
			return err
		}
		options.Logger.Info("the new key is in force")
	}
}

func runWithCurrentKey(ctx context.Context, settings config.Node, options daemon.Options, watcher *keyWatcher) error {
	if options.EditWarnings = watcher.editWarnings; settings.JoinAddress != "" {
		options.SendOffer = func(ctx context.Context, offer rotation.Offer) error {
			service, err := newServiceClient(settings, settings.KeyFile)
			if err != nil {
				return err
			}
			return service.SendOffer(ctx, offer)
		}
		options.IsKeyRefused = func(ctx context.Context) bool { return isKeyRefused(ctx, settings) }
	}
	err := daemon.Run(ctx, settings, options)
	if err == nil || !isPresent(GetPendingKeyFile(settings)) {
		return err
	}
	if isPresent(settings.KeyFile) {
		watcher.logger.Warn("cannot run with the old key; waiting for the new one", "error", err)
	}
	return serveWaitingAPI(ctx, settings, watcher)
}

// isKeyRefused is false if the service accepts the current key or cannot be reached.
func isKeyRefused(ctx context.Context, settings config.Node) bool {
	service, err := newServiceClient(settings, settings.KeyFile)
	if err == nil {
		_, err = service.CheckIn(ctx)
	}
	_, isRefused := errors.AsType[*enrollment.Refusal](err)
	return isRefused
}

func newServiceClient(settings config.Node, keyFile string) (*enrollment.Client, error) {
	member, err := config.ReadMemberKey(keyFile)
	if err != nil {
		return nil, err
	}
	return enrollment.NewClient(enrollment.Service{Address: settings.JoinAddress, Operator: settings.OperatorKey, MinSerial: settings.JoinMinSerial}, member)
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
