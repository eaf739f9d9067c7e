package api

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"net/http"
	"net/url"
	"os"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

// maxOutboxEntryCount bounds a response to about 1.4 MB.
const maxOutboxEntryCount = 256

func (handler *handler) serveOutbox(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	ctx, key := request.Context(), getCaller(request.Context()).namespace
	list := client.Outbox{Broadcasts: []client.OutboxEntry{}}
	isShared := handler.auth.tokens.mayHaveHadToken()
	all, err := handler.backend.ListProgress(ctx)
	if err != nil {
		return err
	}
	for _, progress := range all {
		switch ownership := handler.backend.findOwnership(progress.Receipt.Owner, key); {
		case ownership == ownedByOther:
		case ownership == ownerUnknown && isShared: // The status counts it for the api_token anyway.
			list.IsSinceStart = list.IsSinceStart || progress.Receipt.State == outbox.StatePending
		case len(list.Broadcasts) == maxOutboxEntryCount:
			list.OmittedCount++
		default:
			list.Broadcasts = append(list.Broadcasts, handler.convertProgress(progress))
		}
	}
	writeJSON(writer, http.StatusOK, list)
	return nil
}

// mayHaveHadToken covers revoked tokens, whose tips can still be pending. Only their directory remains of them.
func (table *tokenTable) mayHaveHadToken() bool {
	_, err := os.Stat(table.directory)
	return !errors.Is(err, fs.ErrNotExist)
}

func (handler *handler) convertProgress(progress outbox.Progress) client.OutboxEntry {
	entry := client.OutboxEntry{
		Receipt: convertReceipt(progress.Receipt), Reason: client.Reason(progress.Reason.String()),
		MaxWaitSeconds: int(math.Ceil(progress.MaxWait.Seconds())), CanCancel: progress.IsCancellable,
	}
	if progress.Message != nil {
		entry.Kind, entry.Payload, entry.IsEncrypted = handler.backend.GetConversationLog().ReadContent(progress.Message)
	}
	return entry
}

func (handler *handler) serveRelease(writer http.ResponseWriter, request *http.Request, query url.Values) error {
	id, err := parsePathID(request, receiptPathPrefix)
	isRelease, releaseErr := parseFlag(query, "release")
	acceptsExposure, exposureErr := parseFlag(query, "accept_exposure")
	switch err = cmp.Or(err, releaseErr, exposureErr); {
	case err != nil:
		return err
	case !isRelease:
		return newError(client.CodeInvalidRequest, "release is false or absent; expected true")
	case !acceptsExposure:
		return newError(client.CodeConsentRequired, "%s To accept that, set accept_exposure.", client.ReleaseRisk)
	}
	receipt, err := handler.backend.ReleaseBroadcast(request.Context(), id)
	if err == nil {
		writeJSON(writer, http.StatusOK, convertReceipt(receipt))
	}
	return err
}

// ReleaseBroadcast implements Backend, for the tips that GetReceipt shows the caller.
func (backend *namespacedBackend) ReleaseBroadcast(ctx context.Context, id message.ID) (outbox.Receipt, error) {
	if err := backend.requireReceipt(ctx, id); err != nil {
		return outbox.Receipt{}, err
	}
	return backend.Backend.ReleaseBroadcast(ctx, id)
}
