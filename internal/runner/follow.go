package runner

import (
	"bytes"
	"context"
	"fmt"

	"treecast/client"
	"treecast/internal/record"
	"treecast/internal/roster"
	"treecast/internal/scenario"
)

// knownMessage is the first delivery of an ID, whose payload has been verified.
// Later deliveries are compared with it byte for byte.
type knownMessage struct {
	entry client.Entry
	// messageIndex is from record.Writer.DefineMessage.
	messageIndex int
}

// followLog records the peer's log from its cursor on, until ctx ends.
func (run *runner) followLog(ctx context.Context, target *peer) {
	err := target.Client.Follow(ctx, target.cursor, func(entry client.Entry) error {
		target.cursor = entry.Cursor
		if entry.Gap != nil {
			return run.recordGap(target, entry)
		}
		return run.recordMessage(target, entry)
	})
	if ctx.Err() == nil {
		run.addFailure(target, "follow the log after the cursor %q: %v", target.cursor, err)
	}
}

func (run *runner) recordGap(target *peer, entry client.Entry) error {
	event := record.Event{Cursor: entry.Cursor}
	switch entry.Gap.Kind {
	case client.GapChannel:
		event.Kind, event.Identity = record.KindChannelGap, getEntryIdentity(entry)
	case client.GapTime:
		event.Kind, event.From, event.Until = record.KindTimeGap, run.convertTime(entry.Gap.From), run.convertTime(entry.Gap.Until)
	case client.GapRetention:
		event.Kind = record.KindRetentionGap
	default:
		return fmt.Errorf("unexpected gap kind %q", entry.Gap.Kind)
	}
	run.recordEvent(target, event)
	return nil
}

// recordMessage leaves out a colluder's own broadcast.
func (run *runner) recordMessage(target *peer, entry client.Entry) error {
	at := run.now()
	value, _ := run.knownMessages.Load(entry.ID)
	known, _ := value.(*knownMessage)
	if known == nil || getEntryIdentity(entry) != getEntryIdentity(known.entry) || !bytes.Equal(entry.Payload, known.entry.Payload) {
		_, tag, err := getEntryIdentity(entry).Parse()
		if err != nil || scenario.IsColluderPayload(tag, entry.Payload) {
			return err
		}
		number, isIntact := run.plan.IdentifyPayload(entry.Payload)
		if !isIntact {
			number = scenario.None
		}
		known = &knownMessage{entry, run.writer.DefineMessage(number, getEntryIdentity(entry))}
		run.knownMessages.Store(entry.ID, known)
	}
	run.writer.AppendDelivery(roster.Index(target.Index), at, known.messageIndex, entry.Cursor)
	return nil
}

func getEntryIdentity(entry client.Entry) record.Identity {
	return record.Identity{ID: entry.ID, Tag: entry.Tag, Sequence: entry.Sequence}
}
