package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode"
	"unicode/utf8"

	"treecast/client"
)

func TestExitCodes(t *testing.T) {
	busyErr := &client.Error{Code: client.CodeBusy}
	for err, expected := range map[error]int{
		nil:             0,
		busyErr:         75,
		errStillPending: 3,
		fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, busyErr): 3,
		&client.Error{Code: client.CodeChannelExhausted}:        1,
		errors.New("connection refused"):                        1,
	} {
		if code := getExitCode(err); code != expected {
			t.Errorf("exit code for %v is %d; expected %d", err, code, expected)
		}
	}
}

func TestEscapePayload(t *testing.T) {
	for payload, expected := range map[string]string{
		`"Grüße" 日本語`:                    `"Grüße" 日本語`,
		"می\u200cخواهم":                  "می\u200cخواهم",
		"\x1b[2J\r\n\t\x00\x7f":          `\x1b[2J\r\n\t\x00\x7f`,
		"\u009b\u202e\u2066\u2028":       `\u009b\u202e\u2066\u2028`,
		"\xff\xc3(\ufffd":                `\xff\xc3(` + "\ufffd",
		"per\u200dmit\ufe01\u3164\ufffc": `per\u200dmit\ufe01\u3164\ufffc`,
		"\u2764\ufe0f\u200d\U0001f525":   "\u2764\ufe0f\u200d\U0001f525",
		`\n`:                             `\\n`,
	} {
		if escaped := escapePayload([]byte(payload)); escaped != expected {
			t.Errorf("escapePayload(%q) = %s; expected %s", payload, escaped, expected)
		}
	}
}

func TestDescribeGaps(t *testing.T) {
	from, until := time.Unix(0, 0).UTC(), time.Unix(60, 0).UTC()
	for expected, gap := range map[string]client.Gap{
		"gap: channel ab lacks messages up to #4":         {Kind: client.GapChannel},
		"gap: retention removed 9 entries":                {Kind: client.GapRetention, EntryCount: 9},
		"gap: an entry is damaged":                        {Kind: client.GapUnreadable},
		"gap: messages from before 1970-01-01T00:01:00Z":  {Kind: client.GapTime, Until: until},
		"gap: messages from 1970-01-01T00:00:00Z to 1970": {Kind: client.GapTime, From: from, Until: until},
	} {
		if line := describeEntry(client.Entry{Tag: "ab", Sequence: 4, Gap: &gap}); !strings.HasPrefix(line, expected) {
			t.Errorf("line is %q; expected the prefix %q", line, expected)
		}
	}
}

func FuzzEscapePayload(f *testing.F) {
	f.Add([]byte("\"a\\\x1b\u202e\xff"))
	for _, unsafe := range []string{"\\", "\x1b", "\x7f", "\x9b"} {
		f.Add([]byte(strings.Repeat("a", 200) + unsafe + strings.Repeat("a", 200)))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		escaped := escapePayload(payload)
		isUnsafe := func(character rune) bool {
			return unicode.In(character, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
		}
		if !utf8.ValidString(escaped) || strings.ContainsFunc(escaped, isUnsafe) {
			t.Errorf("escapePayload(%q) = %q, which can control a terminal", payload, escaped)
		}
		if restored, err := strconv.Unquote(`"` + strings.ReplaceAll(escaped, `"`, `\"`) + `"`); err != nil || restored != string(payload) {
			t.Errorf("escapePayload(%q) = %q, which unescapes to %q, %v", payload, escaped, restored, err)
		}
	})
}

func TestEmptyIdempotencyKeyIsAUsageError(t *testing.T) {
	for _, key := range []string{"", " "} {
		if code := Run([]string{"send", "--config", t.TempDir(), "--idempotency-key", key, "tip"}); code != exitUsage {
			t.Errorf("exit code for the key %q is %d; expected %d", key, code, exitUsage)
		}
	}
}
