package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"treecast/client"
)

// tagDigitCount is the length of a printed tag. At 128 bits nobody can generate a
// tag that looks like another channel's.
const tagDigitCount = 32

type tailCommand struct {
	ConfigFlag
	After  string `placeholder:"CURSOR" help:"Start after this cursor. Default: the start of the log."`
	Follow bool   `short:"f" help:"Keep printing new deliveries, across restarts of the node."`
	JSON   bool   `help:"Print one JSON object per line, with the exact payload in base64."`
}

func (command *tailCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	// Paging first reports an unreachable node, for which Follow would wait.
	endCursor, err := nodeClient.ReadToEnd(context.Background(), command.After, command.printEntry)
	if err != nil || !command.Follow {
		return err
	}
	return nodeClient.Follow(context.Background(), endCursor, command.printEntry)
}

func (command *tailCommand) printEntry(entry client.Entry) error {
	if command.JSON {
		return json.NewEncoder(os.Stdout).Encode(entry)
	}
	_, err := fmt.Printf("%s  %s\n", entry.Cursor, describeEntry(entry))
	return err
}

func describeEntry(entry client.Entry) string {
	switch gap := entry.Gap; {
	case gap == nil:
		return fmt.Sprintf("%.*s #%d  %s", tagDigitCount, entry.Tag, entry.Sequence, escapePayload(entry.Payload))
	case gap.Kind == client.GapChannel:
		return fmt.Sprintf("gap: channel %.*s lacks messages up to #%d", tagDigitCount, entry.Tag, entry.Sequence)
	case gap.Kind == client.GapRetention:
		return fmt.Sprintf("gap: retention removed %d entries before they were read", gap.EntryCount)
	case gap.Kind == client.GapUnreadable:
		return "gap: an entry is damaged on this node's disk"
	case gap.From.IsZero():
		return "gap: messages from before " + gap.Until.Format(time.RFC3339) + " may be missing"
	default:
		return fmt.Sprintf("gap: messages from %s to %s may be missing", gap.From.Format(time.RFC3339), gap.Until.Format(time.RFC3339))
	}
}

// escapePayload returns one line that cannot control a terminal. Backslashes,
// invalid UTF-8, and control and format characters become Go escape sequences.
// The zero-width joiner and non-joiner stay, because some scripts need them.
func escapePayload(payload []byte) string {
	var escaped strings.Builder
	for len(payload) > 0 {
		character, size := utf8.DecodeRune(payload)
		isInvalid := character == utf8.RuneError && size == 1
		if isInvalid || character == '\\' || !unicode.IsGraphic(character) && !unicode.Is(unicode.Join_Control, character) {
			quoted := strconv.Quote(string(payload[:size]))
			escaped.WriteString(quoted[1 : len(quoted)-1])
		} else {
			escaped.Write(payload[:size])
		}
		payload = payload[size:]
	}
	return escaped.String()
}
