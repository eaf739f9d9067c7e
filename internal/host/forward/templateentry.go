package forward

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode"

	"treecast/client"
)

// templateEntry is an entry without any character by which its sender could mention a user, add a link or forge a line of the template.
type templateEntry struct {
	// Kind is tip, correction, retraction, gap, notice or notice_withdrawal.
	Kind string
	// Title is one line with the entry's kind, status and ID. The sender controls none of its words.
	Title string
	// Text is the tip's, or that of its latest correction.
	Text string
	// DeskName is the certified name of a signed tip's desk.
	DeskName       string
	ID, TipID, Tag string
	Sequence       uint32
	ReceivedAt     time.Time
}

func newTemplateEntry(entry client.Entry) templateEntry {
	converted := templateEntry{
		Kind: string(cmp.Or(entry.Kind, client.KindTip)), ID: entry.ID, TipID: entry.TipID, Tag: entry.Tag, Sequence: entry.Sequence, ReceivedAt: entry.ReceivedAt,
	}
	payload, amended := entry.Payload, "tip "+entry.TipID
	if entry.TipID == "" {
		amended = "a tip that this desk does not store"
	}
	if entry.Status == client.StatusCorrected && entry.Amendment != nil {
		payload = entry.Amendment.Payload
	}
	switch {
	case entry.Gap != nil:
		converted.Kind, converted.Title, payload = "gap", "Tips may be missing from this feed", []byte("The desk reports a gap of the kind "+entry.Gap.Kind+".")
	case entry.Kind == KindNotice:
		converted.Title = "Signed by the network's operator: " + entry.Tag
	case entry.Kind == KindNoticeWithdrawal:
		converted.Title = "Withdrawn by the network's operator: " + entry.Tag
	case entry.DeskName != "":
		converted.DeskName = removeMarkup(entry.DeskName)
		converted.Title = fmt.Sprintf("Tip %s, signed by the desk %q", entry.ID, converted.DeskName)
	case entry.Kind == client.KindRetraction:
		converted.Title = "Retraction of " + amended
	case entry.Kind == client.KindCorrection && entry.Status == client.StatusRetracted:
		converted.Title = "Retracted correction of " + amended
	case entry.Kind == client.KindCorrection:
		converted.Title = "Correction of " + amended
	case entry.Status == client.StatusRetracted:
		converted.Title = "Retracted tip " + entry.ID
	case entry.Status == client.StatusCorrected:
		converted.Title = "Corrected, unverified tip " + entry.ID
	default:
		converted.Title = "Unverified tip " + entry.ID
	}
	converted.Text = removeMarkup(decodeText(payload))
	return converted
}

// markupPattern matches the syntax of mentions, HTML, entities, Markdown's links and code, and the start of a URL that a chat service would fetch.
var markupPattern = regexp.MustCompile("[<>@\\[\\]`]|&#?\\w+;|:/|(?i:www)\\.")

// fullWidthReplacer has the substitutes, which look alike and mean nothing to any parser.
var fullWidthReplacer = strings.NewReplacer("<", "＜", ">", "＞", "@", "＠", "[", "［", "]", "］", "`", "｀", "&", "＆", ":", "：", ".", "．")

// removeMarkup also leaves \n as the only control character, and removes the overrides of the writing direction.
func removeMarkup(text string) string {
	text = strings.Map(func(character rune) rune {
		switch {
		case strings.ContainsRune("\n\r\v\f\u0085\u2028\u2029", character):
			return '\n'
		case unicode.In(character, unicode.Cc, unicode.Bidi_Control):
			return ' '
		}
		return character
	}, strings.ReplaceAll(text, "\r\n", "\n"))
	return markupPattern.ReplaceAllStringFunc(strings.TrimSpace(text), fullWidthReplacer.Replace)
}

// quoteLines marks each line of text, so that none looks like a Title.
func quoteLines(text string) string {
	if text == "" {
		return ""
	}
	return "│ " + strings.ReplaceAll(text, "\n", "\n│ ")
}

// truncateText shortens text to maxSize bytes, and then adds an ellipsis.
func truncateText(maxSize int, text string) string {
	if len(text) <= maxSize {
		return text
	}
	return strings.ToValidUTF8(text[:max(maxSize, 0)], "") + "…"
}
