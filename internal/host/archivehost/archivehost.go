// Package archivehost drives an archive.Archiver with real connections and files. It has a mutex of its own, and holds
// the node's only for single calls of archive.Source. docs/archive.md describes the transfers and the files.
package archivehost

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/core/archive"
	"treecast/internal/format/clock"
	"treecast/internal/format/csprng"
	"treecast/internal/format/roster"
	"treecast/internal/host/diskio"
)

// Config is what a Host needs of its node.
type Config struct {
	Self      roster.Index
	Files     diskio.FileSystem
	Directory string
	// Source must be safe for concurrent use.
	Source   archive.Source
	ReadTime func() clock.Local
	// CallHolder is that of transport.Transport.
	CallHolder func(ctx context.Context, holder roster.Index, exchange func(net.Conn) error) error
	// KeepTips is that of archive.Storage.
	KeepTips func(ctx context.Context, tips []archive.Tip, query string) error
	// EraseResults durably removes what KeepTips has kept for a search.
	EraseResults func() error
	// DefaultRate and MonthlyLimit are those of archive.Config.
	DefaultRate  float64
	MonthlyLimit int64
}

// Host is a running archive.Archiver. Its methods are safe for concurrent use.
type Host struct {
	config  Config
	storage *storage
	status  atomic.Pointer[archive.Status]
	// uploadTurn is full while one upload waits for the uplink. The others queue for it in order.
	uploadTurn chan struct{}
	goroutines sync.WaitGroup
	// lifetime ends with Run, after which the data directory may belong to another process.
	lifetime context.Context
	stop     context.CancelFunc

	mutex     sync.Mutex
	archiver  *archive.Archiver
	timer     *time.Timer
	downloads map[archive.TransferID]*download
}

// Open must precede the node's first event. No file of the archive keeps a node from starting.
func Open(config Config) *Host {
	members := config.Source.GetView().Roster
	stored := &storage{config.Files, config.Directory, members.Operator(), members.NetworkID(), nil}
	host := &Host{config: config, storage: stored, uploadTurn: make(chan struct{}, 1), timer: time.NewTimer(0), downloads: map[archive.TransferID]*download{}}
	host.lifetime, host.stop = context.WithCancel(context.Background())
	stored.keepTips = func(tips []archive.Tip, query string) error { return config.KeepTips(host.lifetime, tips, query) }
	host.archiver = archive.New(archive.Config{
		Self: config.Self, Source: config.Source, Storage: stored, Random: rand.New(csprng.NewFromReader(cryptorand.Reader)),
		Records: stored.listRecords(), State: stored.readState(), DefaultRate: config.DefaultRate, MonthlyLimit: config.MonthlyLimit,
	}, config.ReadTime())
	host.status.Store(new(host.archiver.GetStatus()))
	return host
}

// Run ticks until ctx ends, and then stores the state.
func (host *Host) Run(ctx context.Context) {
	context.AfterFunc(ctx, host.stop) // An event may be waiting for the scan of the log.
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-host.timer.C:
			host.runEvent(func(now clock.Local) {
				host.archiver.Tick(now)
				host.status.Store(new(host.archiver.GetStatus()))
			})
		}
	}
	host.mutex.Lock()
	host.stop()
	_ = host.archiver.SaveState() // The next process repeats some downloads.
	host.mutex.Unlock()
	host.goroutines.Wait()
}

// runEvent calls event with exclusive access to the Archiver unless the Host has stopped, and carries out the resulting actions.
func (host *Host) runEvent(event func(now clock.Local)) {
	host.mutex.Lock()
	defer host.mutex.Unlock()
	if host.lifetime.Err() != nil {
		return
	}
	event(host.config.ReadTime())
	actions := host.archiver.TakeActions()
	for _, request := range actions.Requests {
		host.startDownload(request)
	}
	for _, credit := range actions.Credits {
		host.downloads[credit.ID].credits <- credit.ChunkCount
	}
	for _, id := range actions.Closes {
		host.downloads[id].cancel()
		delete(host.downloads, id)
	}
	host.timer.Reset(host.archiver.NextTick().Sub(host.config.ReadTime()))
}

// GetStatus returns the status as of the last tick, and never waits for the disk. The caller must not modify it.
func (host *Host) GetStatus() *archive.Status { return host.status.Load() }

// StartSearch is that of archive.Archiver, and first erases the previous search and its results.
func (host *Host) StartSearch(query string, since clock.Network) error {
	err := net.ErrClosed
	host.runEvent(func(now clock.Local) {
		if err = errors.Join(host.archiver.StartSearch(now, "", 0), host.config.EraseResults()); err == nil && query != "" {
			err = host.archiver.StartSearch(now, query, since)
		}
		host.status.Store(new(host.archiver.GetStatus()))
	})
	return err
}
