package api

import (
	"cmp"
	"context"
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

func checkTokenName(parameter, name string) error {
	isUnprintable := func(character rune) bool { return !unicode.IsPrint(character) }
	if strings.Trim(name, ". ") == "" || len(name) > maxTokenNameSize || !utf8.ValidString(name) || strings.ContainsFunc(name, isUnprintable) {
		return newError(client.CodeInvalidRequest, "%s is %.100q; expected printable text of 1 to %d bytes, not only dots and spaces", parameter, name, maxTokenNameSize)
	}
	return nil
}

// parseToken returns the token that query describes. scopeList may have only allowedScopes.
func parseToken(query url.Values, scopeList string, allowedScopes []client.Scope) (client.NamedToken, error) {
	token := client.NamedToken{Name: query.Get("name"), Person: query.Get("person")}
	if err := cmp.Or(checkTokenName("name", token.Name), checkTokenName("person", cmp.Or(token.Person, token.Name))); err != nil {
		return token, err
	}
	for text := range strings.SplitSeq(scopeList, ",") {
		scope := client.Scope(strings.ToLower(strings.TrimSpace(text)))
		if !slices.Contains(allowedScopes, scope) {
			return token, newError(client.CodeInvalidRequest, "scope has %.100q; expected one or more of %s", text, client.JoinScopes(allowedScopes))
		}
		if !slices.Contains(token.Scopes, scope) {
			token.Scopes = append(token.Scopes, scope)
		}
	}
	return token, nil
}

func (handler *handler) serveTokenCreation(writer http.ResponseWriter, _ *http.Request, query url.Values) error {
	described, err := parseToken(query, query.Get("scope"), allScopes)
	if err != nil {
		return err
	}
	tokens := handler.auth.tokens
	tokens.writeMutex.Lock()
	defer tokens.writeMutex.Unlock()
	created, err := tokens.createToken(described)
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

func (handler *handler) serveTokenRevocation(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	handler.auth.tokens.writeMutex.Lock()
	defer handler.auth.tokens.writeMutex.Unlock()
	name := strings.TrimPrefix(request.URL.Path, tokenPathPrefix)
	hadCode := handler.pairings.removeUnusedCode(name)
	err := handler.revokeTokenLocked(request.Context(), name)
	if hadCode && client.GetErrorCode(err) == client.CodeNotFound {
		err = nil
	}
	if err == nil {
		writeJSON(writer, http.StatusOK, struct{}{})
	}
	return err
}

// revokeTokenLocked also closes the named tokens' channels once no token is left that could own one. The caller holds the tokens' writeMutex.
func (handler *handler) revokeTokenLocked(ctx context.Context, name string) error {
	if err := handler.auth.tokens.revokeToken(name); err != nil || handler.backend.Backend == nil { // A waiting node has no backend.
		return err
	}
	if handler.log != nil {
		_ = handler.watches.changeWatches(handler.eraseStaleReadersLocked) // The next change of a reader's state repeats it.
	}
	remaining, _ := handler.auth.tokens.listRecords() // revokeToken has loaded them.
	if slices.ContainsFunc(remaining, func(record *tokenRecord) bool { return slices.Contains(record.Scopes, client.ScopeSend) }) {
		return nil
	}
	if err := handler.backend.closeEncryptedChannels(ctx); err != nil {
		return fmt.Errorf("the token is revoked, but its channels are not closed: %w", err)
	}
	return nil
}

func (handler *handler) serveTokenChannelClosure(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	err := handler.backend.closeEncryptedChannels(request.Context())
	if err == nil {
		writeJSON(writer, http.StatusOK, struct{}{})
	}
	return err
}
