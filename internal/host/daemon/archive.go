package daemon

import (
	"context"
	"time"

	"treecast/internal/core/archive"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/host/archivehost"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
	"treecast/internal/host/inboxlog"
)

// openArchive must precede the core's first event.
func (daemon *daemon) openArchive(self roster.Index, settings config.Node) {
	daemon.archive = archivehost.Open(archivehost.Config{
		Self: self, Files: diskio.OS{}, Directory: settings.DataDir, Source: lockedSource{daemon.driver, daemon.driver.core.GetArchiveSource(), daemon.store.Err},
		ReadTime: daemon.driver.clock.readTime, CallHolder: daemon.transport.CallHolder, KeepTips: daemon.keepTips, EraseResults: daemon.keeper.EraseSearchResults,
		DefaultRate: archive.GetDefaultRate(settings.UploadMbitsPerSecond), MonthlyLimit: settings.BackfillMonthlyBytes,
	})
	daemon.transport.SetArchiveHandler(daemon.archive.ServeReader)
}

func (daemon *daemon) keepTips(ctx context.Context, tips []archive.Tip, query string) error {
	entries := make([]inboxlog.Entry, len(tips))
	for index, tip := range tips {
		entries[index] = inboxlog.Entry{Message: tip.Message, AppendTime: tip.Time}
	}
	if query != "" {
		return daemon.keeper.KeepSearchResults(ctx, entries, query)
	}
	if _, err := daemon.keeper.KeepBackfill(ctx, entries); err != nil {
		return err
	}
	return daemon.conversationLog.KeepBackfilledFrames(entries, true)
}

// SearchArchive implements api.Backend.
func (backend *backend) SearchArchive(query string, since clock.Network) error {
	return backend.archive.StartSearch(query, since)
}

// lockedSource is an archive.Source that holds the driver's mutex for each call.
type lockedSource struct {
	driver        *driver
	source        archive.Source
	getStoreError func() error
}

func (locked lockedSource) lock() (unlock func()) {
	locked.driver.mutex.Lock()
	return locked.driver.mutex.Unlock
}

func (locked lockedSource) GetView() archive.View {
	defer locked.lock()()
	view := locked.source.GetView()
	view.IsDiskFull = diskio.IsDiskFull(locked.getStoreError())
	return view
}

func (locked lockedSource) ReadCheckpoint(position chain.Position) (*chain.Checkpoint, error) {
	defer locked.lock()()
	return locked.source.ReadCheckpoint(position)
}

func (locked lockedSource) ReadListed(listing *chain.Listing) (*message.Message, error) {
	defer locked.lock()()
	return locked.source.ReadListed(listing)
}

func (locked lockedSource) IsDelivered(listing *chain.Listing) bool {
	defer locked.lock()()
	return locked.source.IsDelivered(listing)
}

func (locked lockedSource) TakeDownload(size int) bool {
	defer locked.lock()()
	return locked.source.TakeDownload(size)
}

func (locked lockedSource) TakeUpload(now clock.Local, size int) time.Duration {
	defer locked.lock()()
	return locked.source.TakeUpload(now, size)
}
