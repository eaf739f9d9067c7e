package api

import (
	"net/http"
	"net/url"

	"treecast/client"
	"treecast/internal/host/conversation"
)

func parseKeyring(header http.Header) (*conversation.Keyring, error) {
	values := header.Values(client.PassphraseHeader)
	if len(values) != 1 {
		return nil, newError(client.CodeInvalidRequest, "the request has %d %s headers; expected 1", len(values), client.PassphraseHeader)
	}
	keyring, err := conversation.ParsePassphrase(client.Passphrase(values[0]))
	if err != nil {
		return nil, newError(client.CodeInvalidRequest, "%v", err)
	}
	return &keyring, nil
}

func (handler *handler) serveKeyring(writer http.ResponseWriter, request *http.Request, query url.Values) error {
	keyring, err := parseKeyring(request.Header)
	if err != nil {
		return err
	}
	page, err := handler.backend.GetConversationLog().ListKeyring(request.Context(), *keyring, query.Get("after"))
	if err == nil {
		writeJSON(writer, http.StatusOK, page)
	}
	return err
}

func servePassphrase(writer http.ResponseWriter, _ *http.Request, _ url.Values) error {
	writeJSON(writer, http.StatusOK, client.NewKeyring{Passphrase: conversation.DrawPassphrase()})
	return nil
}
