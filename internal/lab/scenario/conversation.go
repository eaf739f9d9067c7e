package scenario

import (
	"time"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// conversationSteps are a tip with a secret, a question, its answer, a correction and a retraction.
var conversationSteps = []struct {
	frameKind  uint8
	isQuestion bool
}{
	{message.FrameKindTip, false}, {message.FrameKindReply, true}, {message.FrameKindReply, false},
	{message.FrameKindCorrection, false}, {message.FrameKindRetraction, false},
}

// addConversation omits the question if no desk can ask it.
func (load *workload) addConversation(phase Phase, author roster.Index, start time.Duration) {
	load.conversationCount++
	for index, step := range conversationSteps {
		submission, hasSender := Submission{
			At: start + time.Duration(index)*phase.ChannelSpacing.Duration(), Sender: author, Channel: None,
			Conversation: load.conversationCount, FrameKind: step.frameKind,
		}, true
		if step.isQuestion {
			submission.Conversation = 0
			submission.Sender, hasSender = load.sampleSender(newZipf(len(load.senders), 0), submission.At)
		}
		if hasSender {
			load.addSubmission(phase, submission)
		}
	}
}

// getFramedSize returns the size of a payload with contentSize bytes of text. A reply is padded.
func getFramedSize(frameKind uint8, contentSize int) int {
	switch frameKind {
	case 0:
		return contentSize
	case message.FrameKindReply:
		return message.MaxPayloadSize
	default:
		return min(contentSize+1+message.FrameTrailerSize, message.MaxPayloadSize)
	}
}

// writeFrameTrailer sets the bytes of a frame that the core reads. Random bytes stand for its keys and signatures.
func writeFrameTrailer(payload []byte, frameKind uint8) {
	payload[len(payload)-message.FrameTrailerSize-1] = frameKind
	copy(payload[len(payload)-len(message.FrameMagic):], message.FrameMagic)
}
