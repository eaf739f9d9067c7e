package daemon

import (
	"context"
	"slices"

	"treecast/internal/admin/canary"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/api"
	"treecast/internal/host/config"
	"treecast/internal/host/inboxlog"
)

// getHiddenPayloads describes what canaryFilter hides, or returns nil if settings show canaries.
func getHiddenPayloads(settings config.Node) *inboxlog.HiddenPayloads {
	if settings.ShowsCanaries {
		return nil
	}
	return &inboxlog.HiddenPayloads{
		Prefix:   []byte(canary.Prefix),
		MaxSize:  canary.PayloadSize,
		IsHidden: func(payload []byte) bool { return canary.IsCanary(settings.OperatorKey, payload) },
	}
}

// canaryFilter is a log without the operator's canaries.
type canaryFilter struct {
	api.Storage
	operator keys.OperatorPublic
}

func (filter canaryFilter) isCanary(entry inboxlog.Entry) bool {
	return entry.Message != nil && canary.IsCanary(filter.operator, entry.Message.Payload())
}

// ReadEntries implements api.LogReader.
func (filter canaryFilter) ReadEntries(after string, limit int) (entries []inboxlog.Entry, nextCursor string, err error) {
	return inboxlog.ReadSelectedEntries(filter.Storage.ReadEntries, after, limit, func(batch []inboxlog.Entry) ([]inboxlog.Entry, error) {
		return slices.DeleteFunc(batch, filter.isCanary), nil
	})
}

// SearchEntries implements api.LogReader.
func (filter canaryFilter) SearchEntries(ctx context.Context, search inboxlog.Search) (nextCursor string, remainingCount uint64, err error) {
	visit := search.Visit
	search.Visit = func(entry inboxlog.Entry) bool { return filter.isCanary(entry) || visit(entry) }
	return filter.Storage.SearchEntries(ctx, search)
}

// FindEntry implements api.LogReader.
func (filter canaryFilter) FindEntry(id message.ID) (entry inboxlog.Entry, exists bool, err error) {
	entry, exists, err = filter.Storage.FindEntry(id)
	return entry, exists && !filter.isCanary(entry), err
}
