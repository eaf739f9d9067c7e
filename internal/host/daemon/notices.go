package daemon

import (
	"context"
	"os"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/diskio"
	"treecast/internal/host/wait"
)

const (
	noticeFileSuffix    = ".notices"
	noticeWriteInterval = 5 * time.Second
)

// noticeFile keeps the newest roster.NoticeList across restarts, for a desk that is then cut off. Neighbors replace a lost one.
type noticeFile struct {
	path string
	// stored may be nil. final is the core's last list, and is set before the context of followNotices ends.
	stored, final *roster.NoticeList
}

// openNoticeFile passes the stored list to core, which must not be running yet.
func openNoticeFile(path string, operator keys.OperatorPublic, core node.Core) *noticeFile {
	content, _ := os.ReadFile(path) // An unreadable file is an invalid list.
	list, err := roster.ParseNoticeList(content, operator)
	if err == nil {
		core.HandleNoticeList(list)
	}
	return &noticeFile{path: path, stored: list}
}

// storeList does nothing if list is nil or stored. The next call repeats a failed write.
func (file *noticeFile) storeList(list *roster.NoticeList) {
	if list != nil && list != file.stored && diskio.WriteFileAtomically(file.path, list.Bytes(), 0o600) == nil {
		file.stored = list
	}
}

// followNotices stores the core's list, and passes it those of Options.NoticeLists, until ctx ends.
func (daemon *daemon) followNotices(ctx context.Context, backend *backend) {
	for {
		select {
		case list := <-daemon.noticeLists:
			_ = backend.callCore(func(clock.Local) error { // The operator's service repeats the list for the next core.
				daemon.driver.core.HandleNoticeList(list)
				return nil
			})
		case <-time.After(wait.AlignDelay(noticeWriteInterval)):
		case <-ctx.Done():
			daemon.noticeFile.storeList(daemon.noticeFile.final)
			return
		}
		daemon.noticeFile.storeList(backend.getCoreStatus().Notices)
	}
}
