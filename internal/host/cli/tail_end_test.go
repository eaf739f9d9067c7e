package cli

import (
	"bufio"
	"strings"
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

func TestOutputIsFlushedOnlyBetweenLines(t *testing.T) {
	var file strings.Builder
	output := lineWriter{bufio.NewWriterSize(&file, 16)}
	for _, line := range []string{"first line\n", "second line\n"} {
		if _, err := output.Write([]byte(line)); err != nil {
			t.Fatal(err)
		}
	}
	if file.String() != "first line\n" {
		t.Errorf("the file has %q; expected the first line", file.String())
	}
}
