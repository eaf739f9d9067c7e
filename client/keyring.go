package client

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"
)

// PassphraseHeader is the request header that carries a Passphrase.
const PassphraseHeader = "Treecast-Passphrase"

// Passphrase is a keyring: it determines the Secret of each tip and question that is sent with it, at any desk.
// It has 8 words that CreateKeyring has generated. No node stores it, or anything that shows its use.
type Passphrase string

// setHeader removes what a header cannot have, such as the line breaks of a passphrase from a file.
func (passphrase Passphrase) setHeader(request *http.Request) {
	request.Header.Set(PassphraseHeader, strings.Join(strings.FieldsFunc(string(passphrase), func(character rune) bool { return !unicode.IsLetter(character) }), " "))
}

// NewKeyring is the response of POST /v1/passphrases.
type NewKeyring struct {
	Passphrase Passphrase `json:"passphrase"`
}

// KeyringEntry is a tip or a question that was sent with a Passphrase.
type KeyringEntry struct {
	Secret Secret `json:"secret,omitzero"`
	// Kind is KindTip or KindQuestion.
	Kind Kind `json:"kind"`
	// ID, ReceivedAt and Payload are zero if the node has only a tip's keys. A question has no Payload, which only its recipient can decrypt.
	ID         string    `json:"id,omitzero"`
	ReceivedAt time.Time `json:"received_at,omitzero"`
	Payload    []byte    `json:"payload,omitzero"`
	// IsPending: the node has sent the tip, and has not received it.
	IsPending bool `json:"pending,omitzero"`
	// RepliesCursor precedes every reply to the entry. Pass it to ListReplies.
	RepliesCursor string `json:"replies_cursor,omitzero"`

	// The remaining fields describe a tip.
	AuthorKey    string    `json:"author_key,omitzero"`
	Status       TipStatus `json:"status,omitzero"`
	LinkedCount  int       `json:"linked_count,omitzero"`
	LastRevision int       `json:"last_revision,omitzero"`
}

// NewSubmission returns an answer or an amendment for the entry's tip.
func (entry KeyringEntry) NewSubmission(kind Kind, payload []byte) Submission {
	return Submission{
		Kind: kind, Payload: payload, Secret: entry.Secret, LinkedCount: entry.LinkedCount, LastRevision: entry.LastRevision,
		IsTipPublished: kind != KindAnswer && !entry.IsPending,
	}
}

// KeyringPage is one response of GET /v1/keyring.
type KeyringPage struct {
	Entries    []KeyringEntry `json:"entries"`
	NextCursor string         `json:"next_cursor"`
	HasMore    bool           `json:"has_more,omitzero"`
}

// CreateKeyring returns the only copy of a new Passphrase.
func (client *Client) CreateKeyring(ctx context.Context) (Passphrase, error) {
	created, err := requestJSON[NewKeyring](ctx, client, http.MethodPost, "/v1/passphrases", nil)
	return created.Passphrase, err
}

// ListKeyring returns once each tip and question of passphrase that the node stores. The node tells no other node, and records nothing.
func (client *Client) ListKeyring(ctx context.Context, passphrase Passphrase) (entries []KeyringEntry, err error) {
	for page := (KeyringPage{HasMore: true}); page.HasMore; {
		request, err := client.newRequest(ctx, http.MethodGet, "/v1/keyring", newQuery("after", page.NextCursor), nil)
		if err != nil {
			return nil, err
		}
		passphrase.setHeader(request)
		if page, err = fetchJSON[KeyringPage](client, request); err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			if index := slices.IndexFunc(entries, func(listed KeyringEntry) bool { return listed.Secret == entry.Secret }); index < 0 {
				entries = append(entries, entry)
			} else if entry.ID != "" && !entry.IsPending {
				entries[index] = entry
			}
		}
	}
	return entries, nil
}
