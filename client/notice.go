package client

import (
	"context"
	"time"
)

// MaxSignedSize is the limit of a tip with Submission.IsSigned, in bytes.
const MaxSignedSize = 3456

// Notice is an announcement that the node has verified as the operator's. No member can send one, and no filter hides one.
type Notice struct {
	// ID is the same at every desk. A later notice has a higher one.
	ID        uint64    `json:"id"`
	PostedAt  time.Time `json:"posted_at"`
	ExpiresAt time.Time `json:"expires_at"`
	Text      string    `json:"text"`
}

// NoticeList has the notices that are neither withdrawn nor expired at NetworkTime, oldest first.
type NoticeList struct {
	Notices []Notice `json:"notices"`
	// KeySerial rises with each new signing key, whose lists replace all earlier ones whatever their Revision.
	KeySerial uint64 `json:"key_serial"`
	// Revision rises with each change, and is at least the ID of each notice. Both are 0 until the node has heard of a list.
	Revision    uint64    `json:"revision"`
	NetworkTime time.Time `json:"network_time"`
}

// ListNotices returns the operator's current notices.
func (client *Client) ListNotices(ctx context.Context) (NoticeList, error) {
	return getJSON[NoticeList](ctx, client, "/v1/notices", nil)
}
