package client

import (
	"context"
	"net/http"
	"time"
)

// Credential is a login code or a browser's session token.
type Credential struct {
	Token     string    `json:"token"`
	ExpiresAt time.Time `json:"expires_at"`
}

// CreateInboxSession returns a session token for the web inbox.
func (client *Client) CreateInboxSession(ctx context.Context) (Credential, error) {
	code, err := client.fetchCredential(ctx, "/v1/login-codes", client.token)
	if err != nil {
		return Credential{}, err
	}
	return client.fetchCredential(ctx, "/v1/sessions", code.Token)
}

func (client *Client) fetchCredential(ctx context.Context, path, bearerToken string) (Credential, error) {
	request, err := client.newRequest(ctx, http.MethodPost, path, nil, nil)
	if err != nil {
		return Credential{}, err
	}
	request.Header.Set("Authorization", "Bearer "+bearerToken)
	return fetchJSON[Credential](client, request)
}
