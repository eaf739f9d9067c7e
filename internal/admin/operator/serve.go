package operator

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"treecast/client"
	"treecast/internal/admin/enrollment"
	"treecast/internal/admin/rotation"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/daemon"
	"treecast/internal/host/desk"
	"treecast/internal/host/store"
	"treecast/internal/host/transport"
	"treecast/internal/host/wait"
)

const (
	registryPollInterval = 250 * time.Millisecond
	publishRetryInterval = 5 * time.Second
	// catchUpTimeout is how long after its start the service waits for the directory
	// node, which may learn of rosters that a restored registry lacks.
	catchUpTimeout = 30 * time.Second
	// activationMargin lets every node activate a roster before the next one arrives.
	activationMargin = time.Second

	maxConnectionCount = 4096
	requestReadTimeout = 10 * time.Second
)

// ServeOptions are the settings of Serve.
type ServeOptions struct {
	Logger *slog.Logger
	// ActivationDelay is the time from a roster's publication to its activation, or 0
	// for the default for the network's size.
	ActivationDelay time.Duration
	// CanaryInterval is the time between canaries, or 0 for none.
	CanaryInterval time.Duration
	// MetricsAddress serves the metrics as well as the default address does, unless it
	// is the zero value.
	MetricsAddress netip.AddrPort
}

// server is a running Serve.
type server struct {
	ServeOptions
	operator         *Operator
	node             *client.Client
	health           healthMonitor
	offers           rotation.Queue
	state            atomic.Pointer[publication]
	relayTestPermits chan struct{}
}

// publication is the publisher's latest view. It is immutable.
type publication struct {
	network     Network
	certificate *tls.Certificate
	// newest is the roster that was published last, or nil.
	newest *roster.Roster
	// revision is the latest of the registry that newest is known to match.
	revision uint64
	// obstacle is why the last attempt to publish failed, or nil.
	obstacle error
}

func (state *publication) isPending(now time.Time) bool {
	return state.newest != nil && now.Before(desk.GetActivationTime(state.newest.Header).Add(activationMargin))
}

// Serve runs the directory node, the join service, the publisher, the canaries and
// the metrics until ctx ends or one of them fails.
func (operator *Operator) Serve(ctx context.Context, options ServeOptions) error {
	if delay := options.ActivationDelay; delay != 0 && delay < MinActivationDelay {
		return fmt.Errorf("the activation delay is %v; expected at least %v", delay, MinActivationDelay)
	}
	server := &server{ServeOptions: options, operator: operator, relayTestPermits: make(chan struct{}, maxRelayTestCount)}
	state := &publication{}
	if err := server.readRegistry(state); err != nil {
		return err
	}
	if state.network.IsRestored {
		// Any change stores that mark, for which the missing lock file may be the only evidence.
		if err := operator.update(func(*registry) error { return nil }); err != nil {
			return err
		}
	}
	lock, err := store.LockFile(operator.getPath(serveLockFileName))
	if err != nil {
		return fmt.Errorf("\"treecast operator serve\" is already running on %s: %w", operator.path, err)
	}
	defer lock.Close()
	if state.newest, err = operator.readRoster(state.network.Operator); err != nil {
		return err
	}
	server.state.Store(state)
	settings, err := config.Load(operator.GetNodeConfigFile())
	if err != nil {
		return err
	}
	server.node = client.New(settings.APIURL(), settings.APIToken)
	defer server.node.CloseIdleConnections()

	runCtx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var workers sync.WaitGroup
	addresses := state.network.Addresses
	joinTLS := enrollment.NewServerConfig(func() *tls.Certificate { return server.state.Load().certificate })
	workers.Go(func() { fail(serveHTTP(runCtx, addresses.getJoinListenAddress(), server.newJoinHandler(), joinTLS)) })
	workers.Go(func() { fail(serveHTTP(runCtx, addresses.GetMetricsAddress(), server.newHealthHandler(), nil)) })
	if extra := options.MetricsAddress; extra.IsValid() && extra != addresses.GetMetricsAddress() {
		workers.Go(func() { fail(serveHTTP(runCtx, extra, server.newHealthHandler(), nil)) })
	}
	workers.Go(func() { server.runPublisher(runCtx) })
	workers.Go(func() { server.sampleHealth(runCtx) })
	workers.Go(func() { server.sendCanaries(runCtx) })
	options.Logger.Info("operator service started", "join_address", addresses.Join, "metrics_address", addresses.GetMetricsAddress())
	nodeErr := desk.Run(runCtx, operator.GetNodeConfigFile(), daemon.Options{Logger: options.Logger, SendOffer: func(_ context.Context, offer rotation.Offer) error {
		return server.offers.Add(server.state.Load().newest, directoryIndex, offer)
	}})
	fail(nodeErr)
	workers.Wait()
	if ctx.Err() != nil {
		return nodeErr
	}
	return context.Cause(runCtx)
}

// serveHTTP returns an error when ctx ends too. tlsConfig may be nil.
func serveHTTP(ctx context.Context, address netip.AddrPort, handler http.Handler, tlsConfig *tls.Config) error {
	bound, err := transport.ListenTCP(ctx, address)
	if err != nil {
		return err
	}
	listener := netutil.LimitListener(bound, maxConnectionCount)
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	httpServer := &http.Server{
		Handler: handler, ReadTimeout: requestReadTimeout, WriteTimeout: enrollment.RequestTimeout, MaxHeaderBytes: enrollment.MaxMessageSize,
		BaseContext: func(net.Listener) context.Context { return ctx },
		// Anyone can fail a handshake, so that is not logged.
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
	}
	httpServer.SetKeepAlivesEnabled(false)
	context.AfterFunc(ctx, func() { _ = httpServer.Close() })
	return httpServer.Serve(listener)
}

// readRegistry updates the network and the certificate of state.
func (server *server) readRegistry(state *publication) error {
	network, err := server.operator.ReadNetwork()
	if err != nil {
		return err
	}
	if network.Delegation != state.network.Delegation {
		certificate, err := enrollment.NewServiceCertificate(network.getSigner(), network.Addresses.Directory.Addr())
		if err != nil {
			return err
		}
		state.certificate = &certificate
	}
	state.network = network
	return nil
}

// checkRegistryIsCurrent returns an error if the network has, or may have, a roster that
// is newer than the registry.
func (server *server) checkRegistryIsCurrent(network Network) error {
	switch health := server.health.getHealth(); {
	case health.SerialInForce > network.Serial:
		return newUnknownRosterError(health.SerialInForce)
	case network.IsRestored && !health.IsReady:
		return errors.New("the registry is from a backup, and the directory node has not reached the network; " +
			"if this lasts, see \"treecast operator recover --help\"")
	}
	return nil
}

// runPublisher keeps at most one roster pending. Changes that come meanwhile go into
// the next one together.
func (server *server) runPublisher(ctx context.Context) {
	startedAt := time.Now()
	var failedAt time.Time
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, registryPollInterval) {
		previous := server.state.Load()
		state, now := *previous, server.health.getNetworkTime()
		err := server.readRegistry(&state)
		if state.network.Revision != previous.network.Revision {
			failedAt = time.Time{}
		}
		hasWork := state.revision != state.network.Revision || state.obstacle != nil || server.offers.IsDue(state.newest, time.Now())
		isCaughtUp := state.newest == nil || server.health.getHealth().IsReady || time.Since(startedAt) > catchUpTimeout
		if err == nil && state.network.IsRestored {
			err = server.checkRegistryIsCurrent(state.network)
		}
		if err != nil {
			state.obstacle = err
		} else if hasWork && isCaughtUp && !state.isPending(now) && time.Since(failedAt) > publishRetryInterval {
			if state.obstacle = server.publishChanges(&state, now); state.obstacle != nil {
				failedAt = time.Now()
			}
		}
		if state.obstacle != nil && fmt.Sprint(state.obstacle) != fmt.Sprint(previous.obstacle) {
			server.Logger.Warn("cannot publish a roster", "reason", state.obstacle)
		}
		server.state.Store(&state)
	}
}

func (server *server) publishChanges(state *publication, now time.Time) error {
	signed, err := server.operator.publish(now, server.ActivationDelay, &server.offers)
	if err != nil && !errors.Is(err, errUnchanged) {
		return err
	}
	// Publishing is itself one revision. A concurrent change makes the count differ.
	if state.revision = state.network.Revision; err == nil {
		state.newest, state.revision, state.network.Serial = signed, state.revision+1, signed.Serial
		state.network.Revision = state.revision
		server.Logger.Info("roster published", "serial", signed.Serial, "member_count", signed.ActiveCount(), "activation_round", signed.ActivationRound)
	}
	return nil
}
