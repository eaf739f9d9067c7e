package devnet

import (
	"context"
	"fmt"
	"time"

	"treecast/client"
)

// WaitForMessages returns all messages in the node's log, without its gaps, once
// there are at least messageCount.
func (node Node) WaitForMessages(ctx context.Context, messageCount int) ([]client.Entry, error) {
	var messages []client.Entry
	collectMessage := func(entry client.Entry) error {
		if entry.Gap == nil {
			messages = append(messages, entry)
		}
		return nil
	}
	for cursor := ""; ; time.Sleep(pollInterval) {
		var err error
		if cursor, err = node.Client.ReadToEnd(ctx, cursor, collectMessage); err != nil {
			return nil, fmt.Errorf("read %d of %d messages: %w", len(messages), messageCount, err)
		}
		if len(messages) >= messageCount {
			return messages, nil
		}
	}
}

// CheckDeliveries checks that messages holds exactly the expected broadcasts, each
// once, intact and in channel order.
func CheckDeliveries(messages []client.Entry, expectedPayloadByID map[string]string) error {
	isDelivered := make(map[string]bool, len(messages))
	lastSequenceByTag := map[string]uint32{}
	for _, entry := range messages {
		expectedPayload, isExpected := expectedPayloadByID[entry.ID]
		switch {
		case !isExpected:
			return fmt.Errorf("message %s is not an expected broadcast", entry.ID)
		case isDelivered[entry.ID]:
			return fmt.Errorf("message %s was delivered twice", entry.ID)
		case string(entry.Payload) != expectedPayload:
			return fmt.Errorf("the payload of message %s differs from the submitted one", entry.ID)
		case entry.Sequence != lastSequenceByTag[entry.Tag]+1:
			return fmt.Errorf("message %s has sequence %d; expected %d", entry.ID, entry.Sequence, lastSequenceByTag[entry.Tag]+1)
		}
		isDelivered[entry.ID], lastSequenceByTag[entry.Tag] = true, entry.Sequence
	}
	if len(messages) != len(expectedPayloadByID) {
		return fmt.Errorf("%d messages were delivered; expected %d", len(messages), len(expectedPayloadByID))
	}
	return nil
}
