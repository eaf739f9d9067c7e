package runner

import (
	"bytes"
	"context"
	"fmt"

	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/record"
	"treecast/internal/lab/scenario"
)

// messageKeySize covers the ID, with which an entry's JSON goes on after its cursor
// and receive time.
const messageKeySize = len(`"id":"`) + 2*len(message.ID{})

// knownMessage is the first delivery of an ID, whose payload has been verified.
// A later delivery whose encoding has the same bytes from the ID on is not decoded.
type knownMessage struct {
	encoded []byte
	// messageIndex is from record.Writer.DefineMessage.
	messageIndex int
}

// followLog records the peer's log from its cursor on, until ctx ends.
func (run *runner) followLog(ctx context.Context, target *peer) {
	err := target.Client.FollowBinary(ctx, target.cursor, func(encoded []byte) (string, error) {
		err := run.recordEntry(target, encoded)
		return target.cursor, err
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
	case client.GapBlocked:
		event.Kind = record.KindBlockedGap
	default:
		return fmt.Errorf("unexpected gap kind %q", entry.Gap.Kind)
	}
	run.recordEvent(target, event)
	return nil
}

// recordEntry advances the peer's cursor.
func (run *runner) recordEntry(target *peer, encoded []byte) error {
	at := run.now()
	cursor, rest, _ := bytes.Cut(bytes.TrimPrefix(encoded, []byte(`{"cursor":"`)), []byte(`",`))
	rest = rest[max(0, bytes.Index(rest, []byte(`"id":"`))):]
	key := rest[:min(len(rest), messageKeySize)]
	run.knownMutex.RLock()
	known, isKnown := run.knownMessages[string(key)]
	run.knownMutex.RUnlock()
	if isKnown && bytes.Equal(rest, known.encoded) {
		target.cursor = string(cursor)
	} else {
		entry, err := client.DecodeEntry(encoded)
		if err != nil {
			return err
		}
		if target.cursor = entry.Cursor; entry.Gap != nil {
			return run.recordGap(target, entry)
		}
		_, tag, err := getEntryIdentity(entry).Parse()
		if err != nil {
			return err
		}
		number, isIntact := run.plan.IdentifyPayload(entry.Payload)
		if scenario.IsColluderPayload(tag, entry.Payload) {
			number = checker.ColluderNumber
		} else if !isIntact {
			number = scenario.None
		}
		known = knownMessage{bytes.Clone(rest), run.writer.DefineMessage(number, getEntryIdentity(entry))}
		run.knownMutex.Lock()
		run.knownMessages[string(key)] = known
		run.knownMutex.Unlock()
	}
	run.writer.AppendDelivery(roster.Index(target.Index), at, known.messageIndex, target.cursor)
	return nil
}

func getEntryIdentity(entry client.Entry) record.Identity {
	return record.Identity{ID: entry.ID, Tag: entry.Tag, Sequence: entry.Sequence}
}
