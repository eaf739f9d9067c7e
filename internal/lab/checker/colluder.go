package checker

import (
	"time"

	"treecast/internal/format/message"
)

// ColluderNumber is the Message.Number of a message that a colluder has signed. P2 and P3 bind its readers too.
const ColluderNumber = -2

// ResolveColluderMessage is Resolve for a message whose payload satisfies scenario.IsColluderPayload.
func (checker *Checker) ResolveColluderMessage(tag message.Tag, sequence uint32) *Message {
	checker.resolveMutex.Lock()
	defer checker.resolveMutex.Unlock()
	if _, isKnown := checker.colluderTagIndexes[tag]; !isKnown {
		checker.colluderTagIndexes[tag] = len(checker.colluderTagIndexes)
	}
	return &Message{Number: ColluderNumber, tagIndex: checker.colluderTagIndexes[tag], sequence: sequence, tag: tag}
}

// recordColluderOrder also finds a repeated ID, because that repeats its tag and sequence.
func (recorder *Recorder) recordColluderOrder(at time.Duration, delivered *Message) {
	for delivered.tagIndex >= len(recorder.colluderSequences) {
		recorder.colluderSequences = append(recorder.colluderSequences, 0)
	}
	last := &recorder.colluderSequences[delivered.tagIndex]
	// The time of a colluder's predecessor is unknown, so any retention gap may have had it.
	if delivered.sequence <= *last || recorder.removedUntil == -forever && recorder.isSilentSkip(delivered, *last) {
		recorder.colluderDisorder.add(1, "delivered sequence %d after %d at %.1f s", delivered.sequence, *last, at.Seconds())
	}
	*last = max(*last, delivered.sequence)
}
