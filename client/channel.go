package client

import (
	"context"
	"net/http"
	"net/url"
)

// Channel describes a channel that this node has opened and not closed.
type Channel struct {
	Name string `json:"name"`
	// Tag is hexadecimal. The node erases it with the last record of an exhausted
	// channel, and it is then empty.
	Tag string `json:"tag,omitempty"`
	// Sequence is the sequence number of the channel's latest broadcast.
	Sequence uint32 `json:"sequence"`
	// Remaining is the number of broadcasts that the channel still allows, or nil
	// for an unlimited channel.
	Remaining *int `json:"remaining"`
}

// ChannelList is the response to GET /v1/channels.
type ChannelList struct {
	Channels []Channel `json:"channels"`
}

// ChannelClosure is the response to DELETE /v1/channels/{name}.
type ChannelClosure struct {
	// PendingCount is the number of the channel's broadcasts that the node is still
	// sending. Closing does not cancel them.
	PendingCount int `json:"pending_count"`
}

// ListChannels returns the node's channels in the order in which they were opened.
func (client *Client) ListChannels(ctx context.Context) ([]Channel, error) {
	list, err := getJSON[ChannelList](ctx, client, "/v1/channels", nil)
	return list.Channels, err
}

// CloseChannel erases a channel's key and name, and returns once that is durable.
// A later submission with this name opens a new channel with an unrelated tag.
// An unknown name gives CodeNotFound.
func (client *Client) CloseChannel(ctx context.Context, name string) (ChannelClosure, error) {
	return requestJSON[ChannelClosure](ctx, client, http.MethodDelete, "/v1/channels/"+url.PathEscape(name), nil)
}
