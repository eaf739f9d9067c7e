package desk

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"log/slog"
	"os"
	"sync"

	"treecast/internal/admin/enrollment"
	"treecast/internal/admin/rotation"
	"treecast/internal/core/node"
	"treecast/internal/host/config"
	"treecast/internal/host/daemon"
	"treecast/internal/host/portmap"
)

// Run runs the node of a configuration file until ctx ends or the node fails. When a
// pending key comes into force, it reopens the node with that key in this process.
// A node without a key in force only serves its status. options.Logger must be set.
func Run(ctx context.Context, configFile string, options daemon.Options) error {
	confirmationTimeout := minConfirmationTimeout
	for {
		settings, err := config.Load(configFile)
		if err != nil {
			return err
		}
		if err := config.CheckOwner(settings.KeyFile, GetPendingKeyFile(settings)); err != nil {
			return err
		}
		if err := discardRefusedRosterFile(settings, options.Logger); err != nil {
			return err
		}
		runCtx, cancel := context.WithCancelCause(ctx)
		watcher := &keyWatcher{configFile: configFile, settings: settings, logger: options.Logger, cancelRun: cancel}
		isInForce := make(chan bool, 1)
		go func() {
			isInForce <- watcher.waitUntilInForce(runCtx)
			cancel(nil)
		}()
		stopPortMapping := startPortMapping(ctx, settings, options.Logger)
		err = runWithCurrentKey(runCtx, settings, AddObserver(options, func(ctx context.Context, getStatus func() node.Status) {
			if err := confirmKey(ctx, settings, getStatus, confirmationTimeout); err != nil {
				cancel(err)
			}
		}), watcher)
		cancel(nil)
		stopPortMapping()
		shorter, isShorter := errors.AsType[*shorterRosterError](context.Cause(runCtx))
		switch isListed := <-isInForce; {
		case err != nil || ctx.Err() != nil:
			return err
		case isListed:
			if err := promoteKey(settings, watcher.listing.identity); err != nil {
				return err
			}
			confirmationTimeout = minConfirmationTimeout
			options.Logger.Info("the new key is in force")
		case isShorter:
			options.Logger.Warn("reopening with the network's roster, because the operator's records lack this node's", "serial", shorter.newest.Serial)
			if err := shorter.storeRoster(settings); err != nil {
				options.Logger.Warn("cannot store the network's roster", "error", err)
			}
		case errors.Is(context.Cause(runCtx), errKeyUnconfirmed):
			runWithPreviousKey(ctx, settings, options, confirmationTimeout)
			if confirmationTimeout = min(2*confirmationTimeout, maxConfirmationTimeout); ctx.Err() != nil {
				return nil
			}
		default:
			return nil
		}
	}
}

// startPortMapping does nothing unless settings has a gateway. stop returns once the mapping is removed.
func startPortMapping(ctx context.Context, settings config.Node, logger *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	if gateway := settings.PortMappingGateway; gateway.IsValid() {
		mapping := portmap.Mapping{Gateway: gateway, ExternalPort: settings.JoinPort, InternalPort: cmp.Or(settings.ListenAddress.Port(), settings.JoinPort), Owner: getMappingOwner(settings)}
		worker.Go(func() { mapping.Maintain(ctx, logger) })
	}
	return func() {
		cancel()
		worker.Wait()
	}
}

// getMappingOwner returns a portmap.Mapping.Owner that outlasts changes of the desk's key and address.
func getMappingOwner(settings config.Node) string {
	digest := sha256.Sum256([]byte("treecast port mapping " + settings.APIToken))
	return hex.EncodeToString(digest[:4])
}

// AddObserver returns options that run observe beside options.ObserveStatus.
func AddObserver(options daemon.Options, observe func(context.Context, func() node.Status)) daemon.Options {
	other := options.ObserveStatus
	options.ObserveStatus = func(ctx context.Context, getStatus func() node.Status) {
		var observers sync.WaitGroup
		if other != nil {
			observers.Go(func() { other(ctx, getStatus) })
		}
		observe(ctx, getStatus)
		observers.Wait()
	}
	return options
}

// runWithCurrentKey calls watcher.cancelRun, which ends ctx, with a *shorterRosterError if the node has to reopen.
func runWithCurrentKey(ctx context.Context, settings config.Node, options daemon.Options, watcher *keyWatcher) error {
	if options.EditWarnings = watcher.editWarnings; settings.JoinAddress != "" {
		options.SendOffer = func(ctx context.Context, offer rotation.Offer) error {
			service, err := newServiceClient(settings, settings.KeyFile)
			if err != nil {
				return err
			}
			return service.SendOffer(ctx, offer)
		}
		options.FetchNameCertificate = func(ctx context.Context) ([]byte, error) {
			service, err := newServiceClient(settings, settings.KeyFile)
			if err != nil {
				return nil, err
			}
			return service.FetchNameCertificate(ctx)
		}
		options.ReportMove = newMoveReporter(settings, watcher.logger)
		options.IsKeyRefused = func(ctx context.Context) bool { return isKeyRefused(ctx, settings) }
		keyRefusals := make(chan uint64)
		options.KeyRefusals = keyRefusals
		options = AddObserver(options, func(ctx context.Context, getStatus func() node.Status) {
			fetchMissingRosters(ctx, settings, getStatus, watcher.logger, checkInHandlers{
				handleKeyRefusal: func(serialInForce uint64) {
					select {
					case keyRefusals <- serialInForce:
					case <-ctx.Done():
					}
				},
				handleShorterRoster: func(shorter *shorterRosterError) { watcher.cancelRun(shorter) },
			})
		})
		options = AddObserver(options, func(ctx context.Context, getStatus func() node.Status) {
			keepRosterFileCurrent(ctx, settings, getStatus, watcher.logger)
		})
	} else {
		options = AddObserver(options, func(ctx context.Context, getStatus func() node.Status) {
			if shorter := waitForShorterRosterFile(ctx, settings, getStatus); shorter != nil {
				watcher.cancelRun(shorter)
			}
		})
	}
	// The pending key may end the error, as when it moves the relay to a free port. So may time.
	for loggedError := ""; ctx.Err() == nil; {
		err := daemon.Run(ctx, settings, options)
		switch {
		case err == nil || !isPresent(GetPendingKeyFile(settings)):
			return err
		case !isPresent(settings.KeyFile):
			return serveWhileWaiting(ctx, settings, watcher, options.Echo)
		case watcher.isRefusalConfirmed.Load():
			return err
		case err.Error() != loggedError:
			loggedError = err.Error()
			watcher.logger.Warn("cannot run with the old key; retrying until the new one is in force", "error", err)
		}
		waitCtx, cancel := context.WithTimeout(ctx, retryInterval)
		err = serveWhileWaiting(waitCtx, settings, watcher, options.Echo)
		if cancel(); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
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

// newServiceClient refuses every signing key that the invitation or a stored roster has retired.
func newServiceClient(settings config.Node, keyFile string) (*enrollment.Client, error) {
	member, err := config.ReadMemberKey(keyFile)
	if err != nil {
		return nil, err
	}
	service := enrollment.Service{Address: settings.JoinAddress, Operator: settings.OperatorKey, MinSerial: settings.JoinMinSerial}
	var otherAddress string
	if newest := findNewestRoster(mapStoredRosters(settings)); newest != nil {
		service.MinSerial, otherAddress = max(service.MinSerial, newest.Serial), findMovedService(settings.JoinAddress, newest)
	}
	created, err := enrollment.NewClient(service, member)
	if err == nil {
		created.OtherAddress = otherAddress
	}
	return created, err
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
