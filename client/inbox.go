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

// CreateInboxURL returns a link that opens the node's web inbox once, within two
// minutes. It does not contain the API token.
func (client *Client) CreateInboxURL(ctx context.Context) (string, error) {
	request, err := client.newRequest(ctx, http.MethodPost, "/v1/login-codes", nil, nil)
	if err != nil {
		return "", err
	}
	code, err := fetchJSON[Credential](client, request)
	if err != nil {
		return "", err
	}
	return client.baseURL + "/#login=" + code.Token, nil
}
