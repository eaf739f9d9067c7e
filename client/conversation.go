package client

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"net/http"
	"net/url"
	"time"
)

// Limits in bytes on a Submission.Payload, below MaxPayloadSize.
const (
	// MaxFramedSize applies to a tip with a Secret, a correction and a retraction.
	MaxFramedSize = 3840
	// MaxReplySize applies to a question and an answer.
	MaxReplySize = 3072
)

const (
	// SecretPrefix starts every Secret. 64 hexadecimal digits follow it.
	SecretPrefix = "treecast-secret-"
	// SecretHeader is the request header that carries a Secret.
	SecretHeader = "Treecast-Secret"
)

// Secret lets its holder read the replies to one tip, and answer, correct and retract in its author's
// name. That of a question lets its holder read the answers. No node stores it.
type Secret string

// NewSecret returns a random Secret. Store it before submitting with it.
func NewSecret() Secret {
	var key [32]byte
	_, _ = rand.Read(key[:]) // rand.Read never fails
	return Secret(SecretPrefix + hex.EncodeToString(key[:]))
}

// Kind is the role of a broadcast.
type Kind string

// The kinds of broadcast.
const (
	KindTip Kind = "tip"
	// KindQuestion is encrypted to the author of a tip, and KindAnswer to the author of a question.
	KindQuestion Kind = "question"
	KindAnswer   Kind = "answer"
	// KindCorrection and KindRetraction are public amendments of a tip.
	KindCorrection Kind = "correction"
	KindRetraction Kind = "retraction"
)

// IsReply reports whether broadcasts of this kind are encrypted.
func (kind Kind) IsReply() bool { return kind == KindQuestion || kind == KindAnswer }

// TipStatus says how its author has amended a tip.
type TipStatus string

// The values of TipStatus. StatusRetracted is final.
const (
	StatusCorrected TipStatus = "corrected"
	StatusRetracted TipStatus = "retracted"
)

// Annotation is the part of an Entry that is zero unless it was sent with a Secret. The node has verified it.
type Annotation struct {
	// DeskName is the certified name of the desk that has signed this tip of a public feed. It is empty once the
	// operator has revoked that desk, or has replaced its key or the signing key.
	DeskName       string `json:"desk_name,omitempty"`
	AcceptsReplies bool   `json:"accepts_replies,omitempty"`
	// AuthorKey is hexadecimal. A tip and its amendments share it, and nobody without their Secret can use it.
	AuthorKey string `json:"author_key,omitempty"`
	// Kind is KindCorrection, KindRetraction, or empty for a tip.
	Kind Kind `json:"kind,omitempty"`
	// TipID is the tip that this entry amends. It is empty if the node does not store that tip.
	TipID string `json:"tip_id,omitempty"`
	// AmendedTag is the Tag of that tip.
	AmendedTag string `json:"tip_tag,omitempty"`
	// IsUnmatched marks an amendment that passes a Filter only by HasAllAmendments, or because the node lacks its tip. Discard it unless you have a tip with its AuthorKey.
	IsUnmatched bool `json:"is_unmatched,omitempty"`
	// Status and Amendment are set in an amended tip, and in a correction that a later amendment supersedes.
	Status    TipStatus  `json:"status,omitempty"`
	Amendment *Amendment `json:"amendment,omitempty"`
}

// Amendment is the retraction of a tip, or else its latest correction. It is empty while the node cannot read that retraction.
type Amendment struct {
	ID      string `json:"id"`
	Payload []byte `json:"payload"`
}

// Reply is a decrypted question or answer.
type Reply struct {
	Cursor     string    `json:"cursor"`
	ReceivedAt time.Time `json:"received_at"`
	ID         string    `json:"id"`
	Kind       Kind      `json:"kind"`
	// IsArchived: the node has backfilled it from the network's archive. ReceivedAt is then the time of its listing.
	IsArchived bool `json:"archived,omitempty"`
	// DeskName is the name that the operator has certified for the desk that has signed this question, or empty.
	DeskName       string `json:"desk_name,omitempty"`
	AcceptsAnswers bool   `json:"accepts_answers,omitempty"`
	// TipID is the tip whose author has written this answer, and QuestionID the question that the author names.
	TipID      string `json:"tip_id,omitempty"`
	QuestionID string `json:"question_id,omitempty"`
	// Payload is untrusted: any member can send any bytes.
	Payload []byte `json:"payload"`
}

// ReplyList is one response of GET /v1/replies.
type ReplyList struct {
	Replies    []Reply `json:"replies"`
	NextCursor string  `json:"next_cursor"`
	HasMore    bool    `json:"has_more,omitempty"`
	// MissingUntil, unless it is zero: the log has a gap that is not older than the secret's tip, and may lack replies from before this time.
	MissingUntil time.Time `json:"missing_until,omitzero"`
	// IsTipUnknown: the node has no tip with the secret, so that is mistyped, that of a question, or that of a tip that the node lacks.
	IsTipUnknown bool `json:"is_tip_unknown,omitzero"`
	// AuthorKey is that of the secret's tip. TipID and TipPayload are empty if the node lacks its text.
	AuthorKey  string `json:"author_key,omitzero"`
	TipID      string `json:"tip_id,omitzero"`
	TipPayload []byte `json:"tip_payload,omitzero"`
}

// ListReplies returns all stored questions and answers for secret that follow the cursor after. The node tells no
// other node, and records nothing. While Status.IsCatchingUp, earlier replies can still arrive.
func (client *Client) ListReplies(ctx context.Context, secret Secret, after string) (ReplyList, error) {
	list := ReplyList{NextCursor: after, HasMore: true}
	for list.HasMore {
		request, err := client.newRequest(ctx, http.MethodGet, "/v1/replies", newQuery("after", list.NextCursor), nil)
		if err != nil {
			return list, err
		}
		request.Header.Set(SecretHeader, string(secret))
		page, err := fetchJSON[ReplyList](client, request)
		if err != nil {
			return list, err
		}
		list.Replies, list.NextCursor, list.HasMore = append(list.Replies, page.Replies...), page.NextCursor, page.HasMore
		list.AuthorKey, list.TipID, list.TipPayload = page.AuthorKey, page.TipID, page.TipPayload
		if list.IsTipUnknown = page.IsTipUnknown; page.MissingUntil.After(list.MissingUntil) {
			list.MissingUntil = page.MissingUntil
		}
	}
	return list, nil
}

// GetTipStatus returns the Status and Amendment of the tip with authorKey, even if the log has dropped that tip.
func (client *Client) GetTipStatus(ctx context.Context, authorKey string) (Annotation, error) {
	return getJSON[Annotation](ctx, client, "/v1/authors/"+url.PathEscape(authorKey), nil)
}

// CancelBroadcast erases a pending broadcast. If it may have left the node, the error is CodeNotCancellable.
func (client *Client) CancelBroadcast(ctx context.Context, id string) (Receipt, error) {
	return requestJSON[Receipt](ctx, client, http.MethodDelete, "/v1/broadcasts/"+url.PathEscape(id), nil)
}

// CancelTip is CancelBroadcast for the tip with secret, whichever token has submitted it. It also cancels the tip's unsent
// amendments, and ends Receipt.Successors. Call it before a retraction, which would publish a tip that has not left.
// The tip needs that retraction after CodeNotFound or CodeNotCancellable, and with Receipt.NeedsRetraction.
func (client *Client) CancelTip(ctx context.Context, secret Secret) (Receipt, error) {
	request, err := client.newRequest(ctx, http.MethodDelete, "/v1/broadcasts", nil, nil)
	if err != nil {
		return Receipt{}, err
	}
	request.Header.Set(SecretHeader, string(secret))
	return fetchJSON[Receipt](client, request)
}
