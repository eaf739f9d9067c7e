package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"treecast/client"
	"treecast/internal/checker"
	"treecast/internal/message"
	"treecast/internal/scenario"
)

// knownMessage is the first delivery of an ID, which the checker has verified.
// Later deliveries are compared with it byte for byte.
type knownMessage struct {
	entry    client.Entry
	resolved *checker.Message
}

// followLog records the peer's log from its cursor on, until ctx ends.
func (run *runner) followLog(ctx context.Context, target *peer) {
	err := target.Client.Follow(ctx, target.cursor, func(entry client.Entry) (err error) {
		target.cursor = entry.Cursor
		run.record(target, func(at time.Duration) { err = run.recordEntry(target.recorder, at, entry) })
		return err
	})
	if ctx.Err() == nil {
		run.addFailure(target, "follow the log after the cursor %q: %v", target.cursor, err)
	}
}

func (run *runner) recordEntry(recorder *checker.Recorder, at time.Duration, entry client.Entry) error {
	if entry.Gap == nil {
		resolved, err := run.resolveEntry(entry)
		if resolved != nil {
			recorder.RecordDelivery(at, resolved)
		}
		return err
	}
	switch entry.Gap.Kind {
	case client.GapChannel:
		tag, err := parseTag(entry.Tag)
		recorder.RecordChannelGap(tag, entry.Sequence)
		return err
	case client.GapTime:
		// Sub saturates, so a zero From becomes the earliest time.
		recorder.RecordTimeGap(entry.Gap.From.Sub(run.origin), entry.Gap.Until.Sub(run.origin))
	case client.GapRetention:
		recorder.RecordRetentionGap(at)
	default:
		return fmt.Errorf("unknown gap kind %q", entry.Gap.Kind)
	}
	return nil
}

// resolveEntry returns nil for a colluder's own broadcast.
func (run *runner) resolveEntry(entry client.Entry) (*checker.Message, error) {
	if value, exists := run.knownMessages.Load(entry.ID); exists {
		known := value.(*knownMessage)
		if entry.Tag == known.entry.Tag && entry.Sequence == known.entry.Sequence && bytes.Equal(entry.Payload, known.entry.Payload) {
			return known.resolved, nil
		}
	}
	id, tag, err := parseIdentity(entry.ID, entry.Tag)
	if err != nil || scenario.IsColluderPayload(tag, entry.Payload) {
		return nil, err
	}
	resolved := run.checker.Resolve(id, tag, entry.Sequence, entry.Payload)
	run.knownMessages.Store(entry.ID, &knownMessage{entry, resolved})
	return resolved, nil
}

func parseIdentity(idText, tagText string) (message.ID, message.Tag, error) {
	id, idErr := message.ParseID(idText)
	tag, tagErr := parseTag(tagText)
	return id, tag, errors.Join(idErr, tagErr)
}

// parseTag relies on a tag having the size and the text form of an ID.
func parseTag(text string) (message.Tag, error) {
	decoded, err := message.ParseID(text)
	if err != nil {
		return message.Tag{}, fmt.Errorf("malformed tag %q", text)
	}
	return message.Tag(decoded), nil
}
