package api

import (
	"cmp"
	"encoding/hex"
	"errors"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/host/conversation"
)

// How long a submission waits for its outcome.
const (
	unlimitedSubmitTimeout = time.Duration(math.MaxInt64)
	maxSubmitTimeout       = time.Hour
)

func (handler *handler) serveSubmission(writer http.ResponseWriter, request *http.Request, query url.Values) error {
	timeout, err := parseTimeout(query)
	if err != nil {
		return err
	}
	submission, err := readSubmission(request, query)
	if err != nil {
		return err
	}
	stamp, err := parseStamp(request.Header)
	if err != nil {
		return err
	}
	draft, err := handler.prepareConversation(request, query, &submission)
	if err != nil {
		return err
	}
	receipt, err := handler.submitOnce(request.Context(), submission, stamp, timeout)
	if _, isBusy := errors.AsType[*outbox.BusyError](err); isBusy {
		if status, statusErr := handler.backend.GetStatus(request.Context()); statusErr == nil {
			return cmp.Or(checkRevocation(convertStatus(status)), err)
		}
	}
	if err != nil {
		return err
	}
	converted := convertReceipt(receipt)
	if draft != nil {
		draft.CompleteReceipt(&converted)
	}
	switch receipt.State {
	case outbox.StateAccepted:
		writeJSON(writer, http.StatusCreated, converted)
	case outbox.StateListed:
		writeJSON(writer, http.StatusOK, converted)
	case outbox.StatePending:
		// HTTP clients repeat a request after a 5xx status, which would be another broadcast.
		writeJSON(writer, http.StatusAccepted, converted)
	case outbox.StateFailed:
		return newError(client.CodeBroadcastFailed, "broadcast %s could not be confirmed; some nodes may have delivered it", receipt.ID)
	case outbox.StateCancelled:
		return newError(client.CodeBroadcastCancelled, "broadcast %s was cancelled before it left this node", receipt.ID)
	case outbox.StateRefused:
		return newError(client.CodeStorageFailed, "the node could not write its outbox; the broadcast is not stored and never sent")
	default:
		return newError(client.CodeUnavailable, "the outbox write has not finished; repeat the request with the same Idempotency-Key")
	}
	return nil
}

// checkRevocation returns the answer that replaces busy if a repeat cannot succeed, or nil.
func checkRevocation(status client.Status) error {
	if warning, isRevoked := status.FindWarning(client.WarningRevoked); isRevoked {
		return newError(client.CodeRevoked, "%s", warning.Message)
	}
	return nil
}

func parseTimeout(query url.Values) (time.Duration, error) {
	if !query.Has("timeout") {
		return unlimitedSubmitTimeout, nil
	}
	timeout, err := time.ParseDuration(query.Get("timeout"))
	if err != nil || timeout < 0 || timeout > maxSubmitTimeout {
		return 0, newError(client.CodeInvalidRequest, "timeout is %.100q; expected a duration such as 30s, from 0s to %s",
			query.Get("timeout"), maxSubmitTimeout)
	}
	return timeout, nil
}

// parseFlag returns false for an absent parameter.
func parseFlag(query url.Values, name string) (bool, error) {
	if !query.Has(name) {
		return false, nil
	}
	isSet, err := strconv.ParseBool(query.Get(name))
	if err != nil {
		return false, newError(client.CodeInvalidRequest, "%s is %.100q; expected true or false", name, query.Get(name))
	}
	return isSet, nil
}

func readSubmission(request *http.Request, query url.Values) (submission outbox.Submission, err error) {
	submission.Channel = query.Get("channel")
	if query.Has("channel") && submission.Channel == "" {
		return submission, newError(client.CodeInvalidRequest, "channel is empty; omit the parameter to broadcast without a channel")
	}
	if submission.IsUnlimited, err = parseFlag(query, "unlimited"); err != nil {
		return submission, err
	}
	if submission.IsPublic, err = parseFlag(query, "public"); err != nil {
		return submission, err
	}
	if submission.IsLast, err = parseFlag(query, "last"); err != nil {
		return submission, err
	}
	if submission.IsNewChannel, err = parseFlag(query, "new_channel"); err != nil {
		return submission, err
	}
	if submission.IsLookup, err = parseFlag(query, "lookup"); err != nil {
		return submission, err
	}
	if submission.AcceptsExposure, err = parseFlag(query, "accept_exposure"); err != nil {
		return submission, err
	}
	if submission.IsQueueable, err = parseFlag(query, "queue"); err != nil {
		return submission, err
	}
	if query.Has("expected_tag") {
		tag, err := hex.DecodeString(query.Get("expected_tag"))
		if err != nil || len(tag) != len(message.Tag{}) || message.Tag(tag) == (message.Tag{}) {
			return submission, newError(client.CodeInvalidRequest, "expected_tag is %.100q; expected a channel's tag of %d hexadecimal digits",
				query.Get("expected_tag"), 2*len(message.Tag{}))
		}
		submission.ExpectedTag = message.Tag(tag)
	}
	if strings.HasPrefix(strings.ToLower(request.Header.Get("Content-Type")), "multipart/") {
		return submission, newError(client.CodeInvalidRequest, "the body is a multipart form, whose field and file names "+
			"would be broadcast; expected the payload alone, as with curl --data-binary @FILE")
	}
	if keys := request.Header.Values("Idempotency-Key"); len(keys) > 0 {
		if len(keys) > 1 || keys[0] == "" {
			return submission, newError(client.CodeInvalidRequest, "the Idempotency-Key header is empty or repeated")
		}
		submission.IdempotencyKey = keys[0]
	} else if submission.IsLookup {
		return submission, newError(client.CodeInvalidRequest, "lookup needs the Idempotency-Key header")
	}
	submission.Payload, err = io.ReadAll(io.LimitReader(request.Body, message.MaxPayloadSize+1))
	switch {
	case err != nil:
		return submission, newError(client.CodeInvalidRequest, "read the payload: %v", err)
	case len(submission.Payload) == 0 && query.Get("kind") == string(client.KindRetraction):
		submission.Payload = []byte(conversation.DefaultRetractionText)
	case len(submission.Payload) == 0:
		return submission, newError(client.CodeInvalidRequest, "the payload is empty; expected 1 to %d bytes", message.MaxPayloadSize)
	case len(submission.Payload) > message.MaxPayloadSize:
		return submission, newError(client.CodePayloadTooLarge, "the payload exceeds %d bytes", message.MaxPayloadSize)
	}
	return submission, nil
}

func (handler *handler) serveReceipt(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	idText := strings.TrimPrefix(request.URL.Path, receiptPathPrefix)
	id, err := message.ParseID(idText)
	if err != nil {
		return newError(client.CodeInvalidRequest, "broadcast ID is %.100q; expected %d hexadecimal digits", idText, 2*len(id))
	}
	receipt, exists, err := handler.backend.GetReceipt(request.Context(), id)
	if err != nil {
		return err
	}
	if !exists || receipt.State == outbox.StateStoring || receipt.State == outbox.StateRefused {
		return newError(client.CodeNotFound, "this node has no record of broadcast %s; it erases a record %s after acceptance, or at an earlier restart",
			id, outbox.AcceptedReceiptLifetime)
	}
	writeJSON(writer, http.StatusOK, convertReceipt(receipt))
	return nil
}

func convertReceipt(receipt outbox.Receipt) client.Receipt {
	converted := client.Receipt{
		ID: receipt.ID.String(), State: client.State(receipt.State.String()), Tag: receipt.Tag.String(), Sequence: receipt.Sequence,
		HasSpread: receipt.HasSpread,
	}
	if receipt.Remaining != outbox.UnlimitedRemaining {
		converted.Remaining = &receipt.Remaining
	}
	return converted
}
