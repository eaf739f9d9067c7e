// Package daemon runs a node: it drives the protocol core with real sockets, a
// real clock and a real disk, and serves the HTTP API.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"treecast/internal/admin/rotation"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/host/api"
	"treecast/internal/host/archivehost"
	"treecast/internal/host/config"
	"treecast/internal/host/conversation"
	"treecast/internal/host/diagnosis"
	"treecast/internal/host/diskio"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/rsatoken"
	"treecast/internal/host/store"
	"treecast/internal/host/transport"
	"treecast/internal/host/wait"
	"treecast/internal/host/watchkeeper"
)

// Options are the settings of Run that are not in the configuration file.
type Options struct {
	// Logger receives the node's log, which never mentions a submission. If it is
	// nil, the log is discarded.
	Logger *slog.Logger
	// MainKeyFile, if not empty, replaces key_file in the names of the outbox's nonce file and of the web sessions.
	MainKeyFile string
	// SendOffer passes a relay's next onion key to the operator. If it is nil, the
	// key does not rotate.
	SendOffer func(context.Context, rotation.Offer) error
	// FetchNameCertificate is conversation.Desk.FetchCertificate.
	FetchNameCertificate func(context.Context) ([]byte, error)
	// IsKeyRefused is that of diagnosis.Config.
	IsKeyRefused func(context.Context) bool
	// ReportMove is that of diagnosis.Config.
	ReportMove func(context.Context)
	// SurveyInterval is that of node.Config.
	SurveyInterval time.Duration
	// Echo is that of transport.Config.
	Echo transport.Echo
	// RecordPortSurvey is that of diagnosis.Config.
	RecordPortSurvey func(diagnosis.PortSurvey)
	// EditWarnings, if not nil, returns the warnings to report in place of the core's.
	EditWarnings func([]node.Warning) []node.Warning
	// ObserveStatus, if not nil, runs on a goroutine at each start of the core. It must return when ctx ends.
	ObserveStatus func(ctx context.Context, getStatus func() node.Status)
	// RosterFileChanges, if not nil, makes the node read roster_file before its next poll.
	RosterFileChanges <-chan struct{}
	// NoticeLists, if not nil, carries the arguments of node.Core.HandleNoticeList.
	NoticeLists <-chan *roster.NoticeList
	// KeyRefusals, if not nil, carries the arguments of node.Core.HandleKeyRefusal.
	KeyRefusals <-chan uint64
	// Drain, if not nil, lets the caller prepare a planned stop.
	Drain *Drain
	// WrapCore, if not nil, returns the Core to drive in place of core. It is nil
	// in the product; the lab uses it to observe or change a node from outside.
	WrapCore func(core node.Core, nodeConfig node.Config) node.Core
}

// Run runs a node until ctx ends or the node fails. It returns nil after a clean
// shutdown, with everything synced and every socket and file closed.
func Run(ctx context.Context, config config.Node, options Options) error {
	for {
		runCtx, cancel := context.WithCancel(ctx)
		err := runOnce(runCtx, config, options, cancel)
		if cancel(); err != nil || ctx.Err() != nil {
			return err
		}
	}
}

// runOnce calls cancel, which ends ctx, if the core needs a restart.
func runOnce(ctx context.Context, config config.Node, options Options, cancel context.CancelFunc) (err error) {
	if err := config.Validate(); err != nil {
		return err
	}
	daemon := &daemon{logger: options.Logger, apiToken: config.APIToken, editWarnings: options.EditWarnings, drain: options.Drain}
	mainKeyFile := cmp.Or(options.MainKeyFile, config.KeyFile)
	daemon.sessionDirectory = mainKeyFile + api.SessionDirectorySuffix
	if daemon.logger == nil {
		daemon.logger = slog.New(slog.DiscardHandler)
	}
	member, err := loadMembership(config, daemon.logger)
	if err != nil {
		return err
	}

	// Binding comes before the store: it waits for a killed predecessor to exit,
	// which also releases the lock on the data directory.
	daemon.transport, err = transport.Listen(ctx, transport.Config{
		Roster: member.roster, Self: member.self, Keys: member.keys, ListenAddress: config.ListenAddress, Echo: options.Echo,
	})
	if err != nil {
		return err
	}
	defer daemon.transport.Close()
	if daemon.apiListener, err = transport.ListenTCP(ctx, config.APIAddress); err != nil {
		return fmt.Errorf("bind the API address: %w", err)
	}
	defer func() { _ = daemon.apiListener.Close() }()
	closeDeviceSocket, err := daemon.listenForDevices(ctx, config.HTTPS)
	if err != nil {
		return err
	}
	defer closeDeviceSocket()

	timers := &wait.PolledTimers{}
	daemon.store, err = store.Open(config.DataDir, inboxlog.Options{
		Network: member.roster.NetworkID(), RetentionAge: config.RetentionAge, RetentionSize: config.RetentionBytes, Logger: daemon.logger,
		MaxMessageRate: int(member.roster.Parameters.MaxBroadcastRate),
		HiddenPayloads: getHiddenPayloads(config), NewTimer: timers.NewTimer,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, daemon.store.Close()) }()
	_ = os.Remove(config.KeyFile + ".watermark") // Only earlier releases have written it.
	daemon.transport.SetStorageCheck(daemon.store.Log().IsSyncFailing)

	daemon.conversationLog = conversation.NewLog(daemon.store, conversation.Desk{
		GetRoster: daemon.getRoster, Identity: member.keys.Identity,
		CertificateFile: config.KeyFile + conversation.CertificateFileSuffix, FetchCertificate: options.FetchNameCertificate,
	})
	if daemon.apiLog = daemon.conversationLog; !config.ShowsCanaries {
		daemon.apiLog = canaryFilter{daemon.conversationLog, config.OperatorKey}
	}
	daemon.store.Kept.Quota = cmp.Or(config.KeptBytes, daemon.store.Kept.Quota)
	daemon.keeper = watchkeeper.New(daemon.conversationLog, func(entry inboxlog.Entry) bool {
		return !config.ShowsCanaries && canaryFilter{operator: config.OperatorKey}.isCanary(entry)
	}, daemon.logger)

	member.copyRosterFile(daemon.logger)
	daemon.transport.SetRoster(member.roster)
	daemon.rotator = &keyRotator{keyFile: config.KeyFile, self: member.self, secrets: member.secrets, logger: daemon.logger, sendOffer: options.SendOffer}
	nodeConfig, err := member.newNodeConfig(daemon.store, mainKeyFile+".nonce", daemon.rotator, config)
	if err != nil {
		return err
	}
	nodeConfig.Outbox.AmendedIDs = daemon.conversationLog.RestoreReservations(nodeConfig.Outbox.Records)
	nodeConfig.TokenScheme = &issuingScheme{Scheme: &rsatoken.Scheme{Transport: member.keys.Transport, Logger: daemon.logger}}
	daemon.headerFile = &headerFile{files: diskio.OS{}, path: config.KeyFile + headerFileSuffix, logger: daemon.logger}
	nodeConfig.SurveyInterval = options.SurveyInterval
	nodeConfig.MixedHeaders = daemon.headerFile.readHeaders()
	local := newLocalClock(readUptime)
	var core node.Core = node.New(nodeConfig, local.readTime())
	if options.WrapCore != nil {
		core = options.WrapCore(core, nodeConfig)
	}
	daemon.noticeFile, daemon.noticeLists = openNoticeFile(mainKeyFile+noticeFileSuffix, member.operator, core), options.NoticeLists
	daemon.driver = newDriver(core, daemon.transport, local)
	daemon.driver.roster, daemon.driver.observeReceipt = member.roster, daemon.conversationLog.HandleReceipt
	daemon.driver.timers = timers
	daemon.driver.requestRestart = sync.OnceFunc(func() {
		daemon.logger.Warn("restarting, because network time is before the activation of the roster in force")
		cancel()
	})
	daemon.openArchive(member.self, config)
	daemon.earlierRuns = listEarlierRuns(nodeConfig.Outbox.Runs)
	daemon.uptimeFile = openUptimeFile(mainKeyFile+uptimeFileSuffix, daemon.earlierRuns, core.GetStatus(local.readTime()).Chain.Head, daemon.logger)
	daemon.outboxWriter = newOutboxWriter(daemon.driver, nodeConfig.Outbox, daemon.writeOutbox)
	daemon.updater = member.newRosterUpdater(daemon.driver, daemon.rotator, daemon.logger)
	daemon.updater.fileChanges = options.RosterFileChanges
	daemon.receiveEpochs(member)

	daemon.diagnoser, err = diagnosis.New(diagnosis.Config{
		Self: member.self, Key: member.keys.Transport, Network: daemon.transport, Logger: daemon.logger,
		GetState: daemon.driver.getRosterAndStatus, IsKeyRefused: options.IsKeyRefused, RecordPortSurvey: options.RecordPortSurvey, ReportMove: options.ReportMove,
		RecordSizeProbe: func(areLost bool) {
			daemon.driver.runEvent(func(clock.Local) { daemon.driver.core.HandleSizeProbe(areLost) })
		},
		RecordPortTest: func(isUDPClosed bool) {
			daemon.driver.runEvent(func(clock.Local) { daemon.driver.core.HandlePortTest(isUDPClosed) })
		},
	})
	if err != nil {
		return err
	}

	daemon.logger.Info("node started", "member", member.self, "member_count", member.roster.ActiveCount(),
		"is_relay", member.roster.Member(member.self).IsRelay, "api_url", config.APIURL())
	defer daemon.logger.Info("node stopped")
	daemon.observeStatus, daemon.keyRefusals = options.ObserveStatus, options.KeyRefusals
	defer options.Drain.register(daemon)()
	return daemon.serve(ctx)
}

// daemon holds the open parts of a node.
type daemon struct {
	logger           *slog.Logger
	transport        *transport.Transport
	store            *store.Store
	driver           *driver
	updater          *rosterUpdater
	outboxWriter     *outboxWriter
	headerFile       *headerFile
	uptimeFile       *uptimeFile
	noticeFile       *noticeFile
	earlierRuns      []outbox.Run
	rotator          *keyRotator
	diagnoser        *diagnosis.Diagnoser
	apiListener      net.Listener
	devices          deviceListener
	apiToken         string
	drain            *Drain
	sessionDirectory string
	conversationLog  *conversation.Log
	keeper           *watchkeeper.Keeper
	archive          *archivehost.Host
	apiLog           api.Storage
	editWarnings     func([]node.Warning) []node.Warning

	observeStatus func(ctx context.Context, getStatus func() node.Status)
	keyRefusals   <-chan uint64
	noticeLists   <-chan *roster.NoticeList
}

// serve runs all goroutines until ctx ends or one fails, and returns that failure.
func (daemon *daemon) serve(ctx context.Context) error {
	// failure is apart from ctx, so that a failure during shutdown is reported too.
	failure, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	backend := &backend{
		driver: daemon.driver, getStoreError: daemon.store.Err, getCounts: daemon.transport.GetCounts,
		getInvalidRosterCount: daemon.updater.invalidCount.Load, recordReport: daemon.outboxWriter.recordReport, fail: fail,
		getKeyWarnings:  daemon.rotator.getWarnings,
		getOutboxError:  daemon.outboxWriter.getError,
		getReadError:    daemon.conversationLog.ReadErr,
		listCauses:      daemon.diagnoser.ListWarnings,
		editWarnings:    daemon.editWarnings,
		drain:           daemon.drain,
		earlierRuns:     daemon.earlierRuns,
		readCoreStatus:  daemon.readCoreStatus,
		checkExposure:   daemon.checkExposure,
		conversationLog: daemon.conversationLog,
		archive:         daemon.archive,
		rewriteOutbox:   daemon.outboxWriter.requestRewrite,
	}

	sleeper, err := newSleeper()
	if err != nil {
		return fmt.Errorf("create the poll timer: %w", err)
	}
	defer sleeper.close()
	daemon.transport.Start()
	stopLoop := startWorker(func(ctx context.Context) { daemon.driver.runLoop(ctx, sleeper.sleep) })
	stopUpdater := startWorker(daemon.updater.run)
	defer startWorker(daemon.archive.Run)() // after the erasure, which must not wait for its disk
	stopRotator := startWorker(func(ctx context.Context) { daemon.rotator.run(ctx, daemon.driver.getRosterAndTime) })
	stopDiagnoser := startWorker(daemon.diagnoser.Run)
	stopObserver := startWorker(daemon.runObserver)
	stopKeyRefusals := startWorker(daemon.passKeyRefusals)
	stopOutboxWriter := startWorker(daemon.outboxWriter.run)
	stopHeaderWriter := startWorker(func(ctx context.Context) { daemon.headerFile.writeQueued(ctx, daemon.driver.mixedHeaders) })
	defer stopHeaderWriter() // after the erasure, which must not wait for it
	defer startWorker(func(ctx context.Context) { daemon.uptimeFile.run(ctx, backend.getCoreStatus) })()
	defer startWorker(func(ctx context.Context) { daemon.followNotices(ctx, backend) })()
	defer startWorker(daemon.conversationLog.Follow)()
	stopAPIServer := daemon.startAPIServers(backend, fail)

	select {
	case <-ctx.Done():
	case <-failure.Done():
	}
	// Event sources stop first, then the outbox writer, and the API last, so that
	// every waiting submitter learns whether its broadcast was stored. The erasure follows
	// the last response.
	backend.close()
	stopLoop()
	hasFailed := failure.Err() != nil
	if !hasFailed { // a core that has panicked is in an unknown state
		daemon.driver.runEvent(func(now clock.Local) {
			daemon.driver.core.RequestOutboxWrite()
			daemon.noticeFile.final = daemon.driver.core.GetStatus(now).Notices
		})
	}
	stopUpdater()
	stopRotator()
	stopDiagnoser()
	stopObserver()
	stopKeyRefusals()
	stopOutboxWriter()
	daemon.outboxWriter.isOutdated = daemon.outboxWriter.isOutdated || hasFailed
	daemon.transport.Close()
	stopAPIServer()
	return errors.Join(context.Cause(failure), daemon.outboxWriter.finish())
}

func (daemon *daemon) runObserver(ctx context.Context) {
	if daemon.observeStatus == nil {
		return
	}
	daemon.observeStatus(ctx, func() node.Status {
		_, status := daemon.driver.getRosterAndStatus()
		return status
	})
}

func (daemon *daemon) passKeyRefusals(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case serial := <-daemon.keyRefusals:
			daemon.driver.runEvent(func(now clock.Local) { daemon.driver.core.HandleKeyRefusal(now, serial) })
		}
	}
}

// startWorker runs work on a goroutine. stop ends its context and waits for it.
func startWorker(work func(ctx context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() { work(ctx) })
	return func() {
		cancel()
		worker.Wait()
	}
}
