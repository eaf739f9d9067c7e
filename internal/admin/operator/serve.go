package operator

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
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
	"treecast/internal/admin/appointment"
	"treecast/internal/admin/enrollment"
	"treecast/internal/admin/rotation"
	"treecast/internal/core/presence"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/daemon"
	"treecast/internal/host/desk"
	"treecast/internal/host/diskio"
	"treecast/internal/host/transport"
)

const (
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
	// SurveyInterval is the time between the surveys of the relays, or 0 for presence.SurveyInterval.
	SurveyInterval time.Duration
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
	monitor          contactMonitor
	startedAt        time.Time
	startRevision    uint64
	offers           rotation.Queue
	waitingRelays    waitingRelays
	moves            moveLimiter
	addressList      atomic.Pointer[roster.AddressList]
	state            atomic.Pointer[publication]
	certificate      atomic.Pointer[serviceCertificate]
	relayTestPermits chan struct{}
	exchangeRegistry registryExchange
	echoToken        enrollment.Secret
	// rosterFileChanges is that of daemon.Options.
	rosterFileChanges chan struct{}
}

// Serve runs the directory node, the join service, the publisher, the canaries and
// the metrics until ctx ends or one of them fails.
func (operator *Operator) Serve(ctx context.Context, options ServeOptions) error {
	if delay := options.ActivationDelay; delay != 0 && delay < MinActivationDelay {
		return fmt.Errorf("the activation delay is %v; expected at least %v", delay, MinActivationDelay)
	}
	if options.SurveyInterval = cmp.Or(options.SurveyInterval, presence.SurveyInterval); options.SurveyInterval < MinSurveyInterval {
		return fmt.Errorf("the survey interval is %v; expected at least %v", options.SurveyInterval, MinSurveyInterval)
	}
	if err := operator.checkOwner(); err != nil {
		return err
	}
	server, err := operator.newServer(options)
	if err != nil {
		return err
	}
	_, _ = rand.Read(server.echoToken[:]) // crypto/rand.Read never fails.
	state := server.state.Load()
	if state.network.IsRestored {
		// Any change stores that mark, for which the missing lock file may be the only evidence.
		if err := operator.update(func(*registry) error { return nil }); err != nil {
			return err
		}
	}
	lock, err := diskio.LockFile(operator.getPath(serveLockFileName))
	if err != nil {
		return fmt.Errorf("\"treecast operator serve\" is already running on %s: %w", operator.path, err)
	}
	defer lock.Close()
	server.recordService(getBootID())
	defer server.recordService("")
	if err := operator.repairRosterFile(state.newest); err != nil {
		options.Logger.Warn("cannot repair the roster file", "error", err)
	}
	if state.network.IsRestored {
		if err := operator.restoreRosters(); err != nil {
			options.Logger.Warn("cannot copy the backup's rosters to data_dir", "error", err)
		}
	}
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
	joinTLS := enrollment.NewServerConfig(server.getCertificate)
	workers.Go(func() { fail(serveHTTP(runCtx, addresses.getJoinListenAddress(), server.newJoinHandler(), joinTLS)) })
	for _, address := range listMetricsAddresses(addresses.GetMetricsAddress(), options.MetricsAddress) {
		workers.Go(func() {
			fail(fmt.Errorf("serve the metrics at %s: %w", address, serveHTTP(runCtx, address, server.newHealthHandler(), nil)))
		})
	}
	workers.Go(func() { server.runPublisher(runCtx) })
	workers.Go(func() { server.announceAddresses(runCtx) })
	noticeLists := make(chan *roster.NoticeList)
	workers.Go(func() { server.announceNotices(runCtx, noticeLists) })
	workers.Go(func() { server.sampleHealth(runCtx) })
	workers.Go(func() { server.sendCanaries(runCtx) })
	options.Logger.Info("operator service started", "join_address", addresses.Join, "metrics_address", addresses.GetMetricsAddress())
	nodeErr := desk.Run(runCtx, operator.GetNodeConfigFile(), desk.AddObserver(desk.AddObserver(daemon.Options{
		Logger: options.Logger, SendOffer: server.addDirectoryOffer, ObserveStatus: server.monitor.observeStatus,
		RosterFileChanges: server.rosterFileChanges, RecordPortSurvey: server.health.recordPortSurvey, FetchNameCertificate: server.certifyOwnName,
		SurveyInterval: options.SurveyInterval, NoticeLists: noticeLists, Echo: transport.Echo{Address: addresses.Directory, Token: server.echoToken[:]},
	}, server.surveyDirectories), server.followSurveys))
	if nodeErr != nil && state.newest == nil && state.network.Serial != 0 {
		nodeErr = fmt.Errorf("%w: %w", errRosterLost, nodeErr)
	}
	fail(nodeErr)
	workers.Wait()
	if ctx.Err() != nil {
		return nodeErr
	}
	return context.Cause(runCtx)
}

func (operator *Operator) newServer(options ServeOptions) (*server, error) {
	server := &server{
		ServeOptions: options, operator: operator, startedAt: time.Now(), relayTestPermits: make(chan struct{}, maxRelayTestCount),
		rosterFileChanges: make(chan struct{}, 1), exchangeRegistry: appointment.ExchangeRegistry,
	}
	state := &publication{matchedAt: server.startedAt}
	err := server.readRegistry(state)
	server.startRevision = state.network.Revision
	server.monitor.contact.chain.epoch, _ = appointment.Record(operator.path).Read(state.network.Operator) // The relays have it too.
	server.state.Store(state)
	memberCount := state.countActiveMembers()
	if parameters, invalidErr := state.network.resolveParameters(memberCount, memberCount); err == nil && invalidErr == nil {
		err = checkActivationDelay(chooseActivationDelay(options.ActivationDelay, memberCount), parameters)
	}
	return server, err
}

// recordService only logs an error, because the directory node is useful on a full disk too.
func (server *server) recordService(bootID string) {
	if err := server.operator.update(func(registry *registry) error {
		registry.ServiceBootID, registry.ActivationDelay = bootID, server.ActivationDelay
		return nil
	}); err != nil {
		server.Logger.Warn("cannot record the service's start or stop", "error", err)
	}
}

func (server *server) addDirectoryOffer(_ context.Context, offer rotation.Offer) error {
	newest := server.state.Load().newest
	if newest == nil {
		return rotation.ErrOutdatedOffer
	}
	return server.offers.Add(newest, directoryIndex, offer)
}

// listMetricsAddresses omits loopback if extra covers it. A wildcard listener takes both IP versions.
func listMetricsAddresses(loopback, extra netip.AddrPort) []netip.AddrPort {
	switch ip := extra.Addr().Unmap(); {
	case !extra.IsValid():
		return []netip.AddrPort{loopback}
	case extra.Port() == loopback.Port() && (ip.IsUnspecified() || ip == loopback.Addr()):
		return []netip.AddrPort{extra}
	}
	return []netip.AddrPort{loopback, extra}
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
