package client

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Scope is a set of endpoints that a named token may use.
type Scope string

// The scopes of a named token.
const (
	// ScopeRead reads deliveries, pins, watches and the status, and opens the web inbox.
	ScopeRead Scope = "read"
	// ScopeSend broadcasts, uses the token's own channels and receipts, and reads the status.
	ScopeSend Scope = "send"
	// ScopeCurate changes the pins and watches, which all readers of the node share.
	ScopeCurate Scope = "curate"
	// ScopeMetrics reads /metrics.
	ScopeMetrics Scope = "metrics"
)

// JoinScopes returns scopes separated by commas.
func JoinScopes(scopes []Scope) string {
	names := make([]string, len(scopes))
	for index, scope := range scopes {
		names[index] = string(scope)
	}
	return strings.Join(names, ",")
}

// NamedToken describes an API token other than the node's api_token.
type NamedToken struct {
	Name      string    `json:"name"`
	Scopes    []Scope   `json:"scopes"`
	CreatedAt time.Time `json:"created_at"`
	// Person, or else Name, says which tokens share their counts of new matches and follow the same watches.
	Person string `json:"person,omitempty"`
	// IsDevice: the token is from a pairing. The HTTPS listener accepts no other.
	IsDevice bool `json:"device,omitempty"`
	// Token is the secret. Only CreateToken returns it, because the node does not store it.
	Token string `json:"token,omitempty"`
}

// TokenList is the response to GET /v1/tokens.
type TokenList struct {
	Tokens []NamedToken `json:"tokens"`
}

// CreateToken returns a new token for New. Like the other methods for tokens, it needs the node's api_token.
func (client *Client) CreateToken(ctx context.Context, name string, scopes ...Scope) (NamedToken, error) {
	return client.CreatePersonalToken(ctx, NamedToken{Name: name, Scopes: scopes})
}

// CreatePersonalToken is CreateToken for the Name, Person and Scopes of token.
func (client *Client) CreatePersonalToken(ctx context.Context, token NamedToken) (NamedToken, error) {
	return requestJSON[NamedToken](ctx, client, http.MethodPost, "/v1/tokens", token.newQuery())
}

func (token NamedToken) newQuery() url.Values {
	return newQuery("name", token.Name, "scope", JoinScopes(token.Scopes), "person", token.Person)
}

// ListTokens returns the named tokens in the order of their names.
func (client *Client) ListTokens(ctx context.Context) ([]NamedToken, error) {
	list, err := getJSON[TokenList](ctx, client, "/v1/tokens", nil)
	return list.Tokens, err
}

// RevokeToken ends a token with its open requests and web sessions, and returns once that is durable.
// An unknown name gives CodeNotFound.
func (client *Client) RevokeToken(ctx context.Context, name string) error {
	_, err := requestJSON[struct{}](ctx, client, http.MethodDelete, "/v1/tokens/"+url.PathEscape(name), nil)
	return err
}

// CloseTokenChannels closes the channels of all named tokens, revoked or not. The node cannot tell whose they are.
func (client *Client) CloseTokenChannels(ctx context.Context) error {
	_, err := requestJSON[struct{}](ctx, client, http.MethodDelete, "/v1/token-channels", nil)
	return err
}
