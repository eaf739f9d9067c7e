package client

import (
	"context"
	"net/http"
	"net/url"
)

// GetMessage returns the entry of a message in the node's log or among its pins, or
// CodeNotFound. The node asks no other node.
func (client *Client) GetMessage(ctx context.Context, id string) (Entry, error) {
	if id == "search" || id == "stream" { // These are the paths of other endpoints.
		return Entry{}, &Error{Code: CodeInvalidRequest, Message: "a broadcast ID has 64 hexadecimal digits"}
	}
	return getJSON[Entry](ctx, client, "/v1/messages/"+url.PathEscape(id), nil)
}

// AddPin makes the node keep a message beyond retention, and returns its entry once that is durable.
// Without ScopeRead, the entry has an empty Payload and no Annotation.
func (client *Client) AddPin(ctx context.Context, id string) (Entry, error) {
	return requestJSON[Entry](ctx, client, http.MethodPut, "/v1/pins/"+url.PathEscape(id), nil)
}

// RemovePin erases a pin. A message that is not pinned gives CodeNotFound.
func (client *Client) RemovePin(ctx context.Context, id string) error {
	_, err := requestJSON[struct{}](ctx, client, http.MethodDelete, "/v1/pins/"+url.PathEscape(id), nil)
	return err
}

// ListPins returns the pinned messages, latest delivery first.
func (client *Client) ListPins(ctx context.Context) ([]Entry, error) {
	page, err := client.fetchPage(ctx, "/v1/pins", nil, client.sendWithStallTimeout)
	return page.Entries, err
}
