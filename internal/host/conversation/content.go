package conversation

import (
	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
)

// ReadContent returns what the submitter of carrier has written. A question or an answer is encrypted, and has neither kind nor text here.
func (log *Log) ReadContent(carrier *message.Message) (kind client.Kind, text []byte, isEncrypted bool) {
	switch f := log.getFrame(carrier); {
	case f == nil:
		entry := inboxlog.Entry{Message: carrier}
		log.annotateByline(&entry)
		return client.KindTip, entry.GetPayload(), false
	case f.kind == frameSealed:
		return "", nil, true
	default:
		return map[frameKind]client.Kind{frameTip: client.KindTip, frameCorrection: client.KindCorrection, frameRetraction: client.KindRetraction}[f.kind], f.content, false
	}
}
