package sender

import (
	"treecast/internal/core/follower"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

// Inbox is all that a Sender uses of an inbox.Inbox. It adds no message and no checkpoint, so gossip cannot show which tips are the node's own.
type Inbox struct {
	inboxReader
	Chain *follower.Follower
}

// ViewInbox returns the Sender's part of full.
func ViewInbox(full *inbox.Inbox) Inbox { return Inbox{full, full.Chain} }

type inboxReader interface {
	GetKey(fingerprint message.Fingerprint) message.Key
	GetRenewalSpan() message.Hour
	GetLoss() *chain.Branch
	FindLogged(fingerprint message.Fingerprint, form message.Form) (inbox.LoggedVersion, error)

	IsPooled(id message.ID) bool
	HasOtherHolder(id message.ID) bool
	ListEntries(after uint64) []*inbox.Entry
	CountFirstMessages() uint64
	HasPoolRoom(hasToken bool) bool
	HasBufferRoom(hasToken bool) bool
	IsOfferingUnimported() bool
	IsOfferingUnlisted() bool
}
