package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/segmentio/asm/ascii"

	"treecast/client"
	"treecast/internal/host/invisible"
)

// tagDigitCount is the length of a printed tag. At 128 bits nobody can generate a
// tag that looks like another channel's.
const tagDigitCount = 32

// EntryFormatFlag is part of each command that prints entries.
type EntryFormatFlag struct {
	JSON bool `help:"Print one JSON object per line, with the exact payload in base64."`
}

// newPrinter returns a function that prints an entry to output, which the caller must flush.
func (flag EntryFormatFlag) newPrinter() (printEntry func(client.Entry) error, output lineWriter) {
	output = newLineWriter(os.Stdout)
	encoder := json.NewEncoder(output)
	info, err := os.Stdout.Stat()
	isTerminal := err == nil && info.Mode()&os.ModeCharDevice != 0
	var groups groupPrinter
	return func(entry client.Entry) error {
		if flag.JSON {
			return encoder.Encode(entry)
		}
		if similarID := groups.findSimilarID(entry); similarID != "" {
			_, err := output.Write([]byte(formatSimilarEntry(entry, similarID)))
			return err
		}
		_, err := output.Write([]byte(formatEntry(entry, isTerminal)))
		return err
	}, output
}

type tailCommand struct {
	ConfigFlag
	After  string `placeholder:"CURSOR" help:"Start after this cursor. Default: the start of the log."`
	Follow bool   `short:"f" help:"Keep printing new deliveries, across restarts of the node."`
	Match  string `placeholder:"QUERY" help:"Print only the deliveries that match this query, as in search, and gaps."`
	Watch  string `placeholder:"NAME" help:"Print only the matches of this watch, or with '*' of any watch, and gaps."`
	FilterFlags
	GroupFlag
	EntryFormatFlag
}

func (command *tailCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	printEntry, output := command.newPrinter()
	filter := command.completeFilter(client.Filter{Match: command.Match, Watch: command.Watch, HasFingerprints: command.Group})
	ctx := context.Background()
	if !command.Follow {
		_, err := nodeClient.ReadMatchesToEnd(ctx, command.After, filter, printEntry)
		return cmp.Or(err, output.Flush())
	}
	// Follow would wait for a node that is not running at the start.
	statusCtx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if _, err := nodeClient.GetStatus(statusCtx); isNodeDown(err) {
		return err
	}
	// Paging needs no flush per entry. Follow continues after its error, or meets and reports it again.
	cursor, _ := nodeClient.ReadMatchesToEnd(ctx, command.After, filter, printEntry)
	if err := output.Flush(); err != nil {
		return err
	}
	nodeClient.HandleStreamFailure = func(message string) { printRisk("the node cannot continue the stream for now: " + message) }
	return nodeClient.FollowMatches(ctx, cursor, filter, func(entry client.Entry) error {
		return cmp.Or(printEntry(entry), output.Flush())
	}, nil)
}

// formatEntry reports a channel's end only to a terminal, because scripts expect one line per entry.
func formatEntry(entry client.Entry, isTerminal bool) string {
	text := fmt.Sprintf("%s  %s\n", cmp.Or(entry.KeptCursor, entry.Cursor), describeEntry(entry))
	if entry.IsLast && isTerminal {
		text += fmt.Sprintf("%s  end: channel %.*s has ended\n", entry.Cursor, tagDigitCount, entry.Tag)
	}
	return text
}

func describeEntry(entry client.Entry) string {
	switch gap := entry.Gap; {
	case gap == nil && entry.DeskName != "": // The name precedes the tag, where no payload can put it.
		name := entry.DeskName
		entry.DeskName = ""
		return fmt.Sprintf("signed: %q %s", name, describeEntry(entry))
	case gap == nil:
		return fmt.Sprintf("%.*s #%d%s  %s", tagDigitCount, entry.Tag, entry.Sequence, describeAnnotation(entry), escapePayload(entry.Payload))
	case gap.Kind == client.GapChannel:
		return fmt.Sprintf("gap: channel %.*s lacks messages up to #%d", tagDigitCount, entry.Tag, entry.Sequence)
	case gap.Kind == client.GapSkipped:
		return fmt.Sprintf("gap: %d skipped to keep the download budget; --json prints the IDs", len(gap.IDs))
	case gap.Kind == client.GapBlocked:
		return fmt.Sprintf("gap: messages of channel %.*s await a missing predecessor", tagDigitCount, entry.Tag)
	case gap.Kind == client.GapRetention && gap.EntryCount == 0:
		return "gap: kept_size has evicted backfilled tips before they were read"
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

// escapePayload returns one line that cannot control a terminal. Backslashes, invalid UTF-8,
// and control, format and invisible characters become Go escape sequences. The joiners and
// variation selectors that a script or an emoji needs stay.
func escapePayload(payload []byte) string {
	var escaped strings.Builder
	escaped.Grow(len(payload))
	// The search is slow, and few payloads need it.
	getInvisibleOffsets := sync.OnceValue(func() []int { return invisible.FindOffsets(payload) })
	for offset := 0; offset < len(payload); {
		rest := payload[offset:]
		if plainSize := measurePlainPrefix(rest); plainSize > 0 {
			escaped.Write(rest[:plainSize])
			offset += plainSize
			continue
		}
		character, size := utf8.DecodeRune(rest)
		needsEscape := character == utf8.RuneError && size == 1 || character == '\\' || !unicode.IsGraphic(character)
		if unicode.In(character, contextualCharacters...) {
			_, needsEscape = slices.BinarySearch(getInvisibleOffsets(), offset)
		}
		if needsEscape {
			quoted := strconv.QuoteToASCII(string(rest[:size]))
			escaped.WriteString(quoted[1 : len(quoted)-1])
		} else {
			escaped.Write(rest[:size])
		}
		offset += size
	}
	return escaped.String()
}

// contextualCharacters are escaped only where package invisible finds them.
var contextualCharacters = []*unicode.RangeTable{
	unicode.Join_Control, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point,
	{R16: []unicode.Range16{{Lo: 0xfffc, Hi: 0xfffc, Stride: 1}}, R32: []unicode.Range32{{Lo: 0x1d159, Hi: 0x1d159, Stride: 1}}},
}

// measurePlainPrefix returns the number of leading bytes that are printable ASCII
// and no backslash.
func measurePlainPrefix(payload []byte) (size int) {
	const blockSize = 128
	isPlain := func(character byte) bool { return ' ' <= character && character <= '~' && character != '\\' }
	for size+blockSize <= len(payload) && isPlain(payload[size]) {
		if block := payload[size:][:blockSize]; !ascii.ValidPrint(block) || bytes.IndexByte(block, '\\') >= 0 {
			break
		}
		size += blockSize
	}
	for size < len(payload) && isPlain(payload[size]) {
		size++
	}
	return size
}
