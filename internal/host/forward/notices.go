package forward

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"treecast/client"
	"treecast/internal/host/wait"
)

// The kinds of the entries that stand for the operator's notices. No entry of a node has them.
const (
	KindNotice           client.Kind = "notice"
	KindNoticeWithdrawal client.Kind = "notice_withdrawal"
)

const (
	noticeFileSuffix   = ".notices"
	noticePollInterval = 2 * time.Second
)

// postedNotices has each current notice that the webhook has, by its ID. Its JSON is the cursor of the notices.
type postedNotices map[uint64]postedNotice

type postedNotice struct {
	// ExpiresAt is in Unix seconds.
	ExpiresAt int64 `json:"expires_at"`
	// KeySerial is that of the first list with the notice.
	KeySerial uint64 `json:"key_serial"`
}

// followNotices adds each notice, and each withdrawal of one, to queue. It returns when ctx ends.
func (forwarder Forwarder) followNotices(ctx context.Context, queue *queue, file *cursorFile) {
	posted := postedNotices{}
	if json.Unmarshal([]byte(file.getCursor()), &posted) != nil || posted == nil {
		posted = postedNotices{} // A repeat is safer than a loss.
	}
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, noticePollInterval) == nil {
		requestCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		list, err := forwarder.Node.ListNotices(requestCtx)
		if cancel(); err != nil {
			continue // The stream of the log reports the node's refusals.
		}
		for entry, exists := posted.applyNextChange(list); exists; entry, exists = posted.applyNextChange(list) {
			if queue.addEntry(ctx, file, entry, string(encodeJSON(posted))) != nil {
				return
			}
		}
	}
}

// applyNextChange returns an entry that the webhook lacks under list, and records it in posted.
func (posted postedNotices) applyNextChange(list client.NoticeList) (entry client.Entry, exists bool) {
	for _, id := range slices.Sorted(maps.Keys(posted)) {
		// A node with an older list has yet to learn of the notice.
		isListNewer := cmp.Or(cmp.Compare(list.KeySerial, posted[id].KeySerial), cmp.Compare(list.Revision, id)) > 0
		if !isListNewer || slices.ContainsFunc(list.Notices, func(notice client.Notice) bool { return notice.ID == id }) {
			continue
		}
		isWithdrawn := list.NetworkTime.Unix() < posted[id].ExpiresAt
		if delete(posted, id); isWithdrawn {
			return newNoticeEntry(KindNoticeWithdrawal, id, list.NetworkTime, "The operator has withdrawn this notice."), true
		}
	}
	for _, notice := range list.Notices {
		if _, isPosted := posted[notice.ID]; !isPosted {
			posted[notice.ID] = postedNotice{notice.ExpiresAt.Unix(), list.KeySerial}
			return newNoticeEntry(KindNotice, notice.ID, notice.PostedAt, notice.Text), true
		}
	}
	return entry, false
}

// newNoticeEntry gives a notice and its withdrawal one tag, which keeps their order.
func newNoticeEntry(kind client.Kind, id uint64, at time.Time, text string) client.Entry {
	return client.Entry{
		ID: fmt.Sprintf("%s-%d", kind, id), Tag: fmt.Sprintf("%s-%d", KindNotice, id), ReceivedAt: at.Truncate(time.Second),
		Annotation: client.Annotation{Kind: kind}, Payload: []byte(text),
	}
}
