package inbox

import "treecast/internal/format/message"

// IsSkipped reports whether a channel gap rules out the message with tag and sequence.
func (inbox *Inbox) IsSkipped(tag message.Tag, sequence uint32) bool {
	return sequence <= inbox.channelGaps[tag].Sequence
}
