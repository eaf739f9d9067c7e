package api

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"treecast/client"
)

const (
	tokensPath       = "/v1/tokens"
	tokenPathPrefix  = tokensPath + "/"
	maxTokenNameSize = 64
)

var allScopes = []client.Scope{client.ScopeRead, client.ScopeSend, client.ScopeCurate, client.ScopeMetrics}

func (handler *handler) serveTokenCreation(writer http.ResponseWriter, _ *http.Request, query url.Values) error {
	name := query.Get("name")
	isUnprintable := func(character rune) bool { return !unicode.IsPrint(character) }
	if strings.Trim(name, ". ") == "" || len(name) > maxTokenNameSize || !utf8.ValidString(name) || strings.ContainsFunc(name, isUnprintable) {
		return newError(client.CodeInvalidRequest, "name is %.100q; expected printable text of 1 to %d bytes, not only dots and spaces", name, maxTokenNameSize)
	}
	var scopes []client.Scope
	for text := range strings.SplitSeq(query.Get("scope"), ",") {
		scope := client.Scope(strings.ToLower(strings.TrimSpace(text)))
		if !slices.Contains(allScopes, scope) {
			return newError(client.CodeInvalidRequest, "scope has %.100q; expected one or more of %s", text, client.JoinScopes(allScopes))
		}
		if !slices.Contains(scopes, scope) {
			scopes = append(scopes, scope)
		}
	}
	tokens := handler.auth.tokens
	tokens.writeMutex.Lock()
	defer tokens.writeMutex.Unlock()
	created, err := tokens.createToken(name, scopes)
	if err == nil {
		writeJSON(writer, http.StatusCreated, created)
	}
	return err
}

func (handler *handler) serveTokenList(writer http.ResponseWriter, _ *http.Request, _ url.Values) error {
	records, err := handler.auth.tokens.listRecords()
	if err != nil {
		return err
	}
	list := client.TokenList{Tokens: make([]client.NamedToken, len(records))}
	for index, record := range records {
		list.Tokens[index] = record.NamedToken
	}
	writeJSON(writer, http.StatusOK, list)
	return nil
}

// serveTokenRevocation also closes the named tokens' channels once no token is left that could own one.
func (handler *handler) serveTokenRevocation(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	tokens := handler.auth.tokens
	tokens.writeMutex.Lock()
	defer tokens.writeMutex.Unlock()
	if err := tokens.revokeToken(strings.TrimPrefix(request.URL.Path, tokenPathPrefix)); err != nil {
		return err
	}
	remaining, _ := tokens.listRecords() // revokeToken has loaded them.
	canSend := func(record *tokenRecord) bool { return slices.Contains(record.Scopes, client.ScopeSend) }
	if isWaiting := handler.backend.Backend == nil; !isWaiting && !slices.ContainsFunc(remaining, canSend) {
		if err := handler.backend.closeEncryptedChannels(request.Context()); err != nil {
			return fmt.Errorf("the token is revoked, but its channels are not closed: %w", err)
		}
	}
	writeJSON(writer, http.StatusOK, struct{}{})
	return nil
}

func (handler *handler) serveTokenChannelClosure(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	err := handler.backend.closeEncryptedChannels(request.Context())
	if err == nil {
		writeJSON(writer, http.StatusOK, struct{}{})
	}
	return err
}
