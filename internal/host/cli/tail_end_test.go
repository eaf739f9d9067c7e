package cli

import (
	"testing"

	"treecast/client"
)

func TestEndOfAChannelAddsALineOnlyOnATerminal(t *testing.T) {
	entry := client.Entry{Cursor: "c", Tag: "ab", Sequence: 3, IsLast: true, Payload: []byte("tip")}
	for isTerminal, expected := range map[bool]string{
		false: "c  ab #3  tip\n",
		true:  "c  ab #3  tip\nc  end: channel ab has ended\n",
	} {
		if actual := formatEntry(entry, isTerminal); actual != expected {
			t.Errorf("isTerminal %t: the output is %q; expected %q", isTerminal, actual, expected)
		}
	}
}
