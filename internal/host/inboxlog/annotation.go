package inboxlog

import (
	"treecast/client"
	"treecast/internal/format/message"
)

// Annotation is what package conversation has derived from an entry. It is never stored.
type Annotation struct {
	client.Annotation
	// Text is the payload without its frame.
	Text []byte
	// TipTag and TipText belong to the tip with TipID, if that is set.
	TipTag  message.Tag
	TipText []byte
}

// GetPayload returns the bytes that the sender has submitted. The entry must have a Message.
func (entry Entry) GetPayload() []byte {
	if entry.Annotation != nil {
		return entry.Annotation.Text
	}
	return entry.Message.Payload()
}

// GetDeskName returns the certified name under which the entry's message is signed, or "".
func (entry Entry) GetDeskName() string {
	if entry.Annotation == nil {
		return ""
	}
	return entry.Annotation.DeskName
}
