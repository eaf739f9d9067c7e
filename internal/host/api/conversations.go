package api

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/host/conversation"
)

const authorPathPrefix = "/v1/authors/"

// commonParameterNames apply to a submission of any kind.
var commonParameterNames = []string{"kind", "lookup", "timeout", "accept_exposure", "queue"}

// parameterNamesByKind lists the other parameters of a submission.
var parameterNamesByKind = map[client.Kind][]string{
	client.KindTip:        {"channel", "new_channel", "expected_tag", "unlimited", "public", "last", "signed"},
	client.KindQuestion:   {"to", "signed"},
	client.KindAnswer:     {"to", "linked_count", "last_revision"},
	client.KindCorrection: {"linked_count", "last_revision", "tip_published"},
	client.KindRetraction: {"linked_count", "last_revision", "tip_published"},
}

func parseKind(query url.Values) (client.Kind, error) {
	kind := client.KindTip
	if query.Has("kind") {
		kind = client.Kind(query.Get("kind"))
	}
	names, isKnown := parameterNamesByKind[kind]
	if !isKnown {
		return kind, newError(client.CodeInvalidRequest, "kind is %.100q; expected tip, question, answer, correction or retraction", kind)
	}
	for name := range query {
		if !slices.Contains(commonParameterNames, name) && !slices.Contains(names, name) {
			return kind, newError(client.CodeInvalidRequest, "the parameter %s does not apply to the kind %s", name, kind)
		}
	}
	return kind, nil
}

func parseSecret(header http.Header) (*conversation.Secret, error) {
	values := header.Values(client.SecretHeader)
	if len(values) != 1 {
		return nil, newError(client.CodeInvalidRequest, "the request has %d %s headers; expected 1", len(values), client.SecretHeader)
	}
	secret, err := conversation.ParseSecret(client.Secret(values[0]))
	if err != nil {
		return nil, newError(client.CodeInvalidRequest, "%v", err)
	}
	return &secret, nil
}

func parseConversationRequest(header http.Header, query url.Values) (parsed conversation.Request, err error) {
	if parsed.Kind, err = parseKind(query); err != nil {
		return parsed, err
	}
	needsSecret := len(header.Values(client.SecretHeader)) > 0 || parsed.Kind != client.KindTip && parsed.Kind != client.KindQuestion
	switch hasPassphrase := len(header.Values(client.PassphraseHeader)) > 0; {
	case hasPassphrase && needsSecret:
		err = newError(client.CodeInvalidRequest, "the header %s applies only to a tip or a question without a %s header", client.PassphraseHeader, client.SecretHeader)
	case hasPassphrase:
		parsed.Keyring, err = parseKeyring(header)
	case needsSecret:
		parsed.Secret, err = parseSecret(header)
	}
	if err != nil {
		return parsed, err
	}
	if parsed.Kind.IsReply() {
		if parsed.To, err = message.ParseID(query.Get("to")); err != nil {
			return parsed, newError(client.CodeInvalidRequest, "to: %v", err)
		}
	}
	for name, variable := range map[string]*int{"linked_count": &parsed.LinkedCount, "last_revision": &parsed.LastRevision} {
		value, err := strconv.ParseUint(cmp.Or(query.Get(name), "0"), 10, 30)
		if err != nil {
			return parsed, newError(client.CodeInvalidRequest, "%s is %.100q; expected that of the latest receipt", name, query.Get(name))
		}
		*variable = int(value)
	}
	if parsed.IsTipPublished, err = parseFlag(query, "tip_published"); err != nil {
		return parsed, err
	}
	parsed.IsSigned, err = parseFlag(query, "signed")
	return parsed, err
}

// prepareConversation extends submission by what the request needs of package conversation. The draft of an ordinary tip is nil.
func (handler *handler) prepareConversation(request *http.Request, query url.Values, submission *outbox.Submission) (draft *conversation.Draft, err error) {
	parsed, err := parseConversationRequest(request.Header, query)
	if err != nil {
		return nil, err
	}
	parsed.Text = submission.Payload
	switch isSignedTip, hasSecret := parsed.Kind == client.KindTip && parsed.IsSigned, parsed.Secret != nil || parsed.Keyring != nil; {
	case isSignedTip && (!submission.IsPublic || hasSecret): // A keyring would list this desk's name beside anonymous tips.
		err = newError(client.CodeInvalidRequest, "a signed tip needs public=true and a channel, and takes neither a secret nor a passphrase")
	case isSignedTip:
		err = handler.backend.GetConversationLog().SignFeedTip(request.Context(), submission)
	case parsed.Kind != client.KindTip || hasSecret:
		draft, err = handler.backend.GetConversationLog().NewDraft(request.Context(), parsed, submission)
	}
	return draft, err
}

func (handler *handler) serveReplies(writer http.ResponseWriter, request *http.Request, query url.Values) error {
	secret, err := parseSecret(request.Header)
	if err != nil {
		return err
	}
	list, err := handler.backend.GetConversationLog().ListReplies(request.Context(), *secret, query.Get("after"))
	if err == nil {
		writeJSON(writer, http.StatusOK, list)
	}
	return err
}

func (handler *handler) serveCancellation(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	id, err := parsePathID(request, receiptPathPrefix)
	if err != nil {
		return err
	}
	receipt, err := handler.backend.CancelBroadcast(request.Context(), id)
	if err == nil {
		writeJSON(writer, http.StatusOK, convertReceipt(receipt))
	}
	return err
}

// serveTipCancellation ignores which token has submitted the tip, because the holder of its secret could retract it.
func (handler *handler) serveTipCancellation(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	secret, err := parseSecret(request.Header)
	if err != nil {
		return err
	}
	receipt, err := handler.cancelTip(request.Context(), *secret)
	if err != nil {
		return err
	}
	converted := convertReceipt(receipt)
	handler.backend.GetConversationLog().CompleteCancellation(*secret, &converted)
	writeJSON(writer, http.StatusOK, converted)
	return nil
}

func (handler *handler) cancelTip(ctx context.Context, secret conversation.Secret) (outbox.Receipt, error) {
	log := handler.backend.GetConversationLog()
	id, err := log.FindCancellationTarget(secret)
	if err != nil {
		return outbox.Receipt{}, err
	}
	if receipt, isCancelled := log.FindCancelledTip(ctx, secret); isCancelled {
		return receipt, nil
	}
	// The outbox cancels only a stored tip, and its refusal would make the client publish this one.
	if receipt, _, _ := handler.backend.Backend.GetReceipt(ctx, id); id == (message.ID{}) || receipt.ID == id && receipt.State == outbox.StateStoring {
		return outbox.Receipt{}, &outbox.BusyError{Reason: "this node is still storing the tip", RetryAfter: time.Second}
	}
	receipt, successors, err := handler.backend.CancelWithDependents(ctx, id)
	log.RecordSuccessors(secret, successors)
	return receipt, err
}

func (handler *handler) serveTipStatus(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	author, err := message.ParseID(strings.TrimPrefix(request.URL.Path, authorPathPrefix)) // Both have 32 bytes.
	if err != nil {
		return newError(client.CodeInvalidRequest, "the author key is malformed; expected %d hexadecimal digits", 2*len(author))
	}
	annotation, err := handler.backend.GetConversationLog().FindStatus(author)
	if err == nil {
		writeJSON(writer, http.StatusOK, annotation)
	}
	return err
}
