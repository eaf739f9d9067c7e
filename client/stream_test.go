package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestReadEventsSkipsCommentsAndTruncatedLine(t *testing.T) {
	stream := ": keep-alive\n\nid: a\ndata: {\"cursor\":\"a\"}\n\nid: b\ndata: {\"cursor\":\"b\"}\n\nid: c\ndata: {\"cursor\":"
	var cursors []string
	_, err := readEvents(strings.NewReader(stream), "", eventHandler{handleData: newDecodingHandler(func(entry Entry) error {
		cursors = append(cursors, entry.Cursor)
		return nil
	})})
	if err != nil || !slices.Equal(cursors, []string{"a", "b"}) {
		t.Errorf("read cursors %v with error %v; expected a and b", cursors, err)
	}
}

func TestReadEventsRefusesMalformedLines(t *testing.T) {
	for _, stream := range []string{"data: {\n", strings.Repeat("x", 2*streamBufferSize)} {
		if _, err := readEvents(strings.NewReader(stream), "", eventHandler{handleData: newDecodingHandler(func(Entry) error { return nil })}); err == nil {
			t.Errorf("readEvents accepted %.20q", stream)
		}
	}
}

func TestReadEventsDeliversOnlyCompleteBinaryEntries(t *testing.T) {
	const payload = "\x00\n\ndata: {}\nid: x\n\n"
	encoded := strings.Replace(encodedMessage, "dGlw", "", 1) + "\x00" + payload
	event := fmt.Sprintf("id: c\nbinary: %05d\n%s", len(encoded), encoded)
	stream := strings.Repeat(event+"\n\n", 2)
	for size := range len(stream) + 1 {
		count := 0
		cursor, err := readEvents(strings.NewReader(stream[:size]), "", eventHandler{isBinary: true, handleData: newDecodingHandler(func(entry Entry) error {
			if count++; string(entry.Payload) != payload || entry.Sequence != 1 {
				t.Errorf("read %+v; expected sequence 1 and the payload %q", entry, payload)
			}
			return nil
		})})
		if expected := (size + 2) / (len(event) + 2); err != nil || count != expected || (cursor == "c") != (count > 0) {
			t.Errorf("read %d entries up to %q from %d bytes, with error %v; expected %d", count, cursor, size, err, expected)
		}
	}
}

func TestFollowReturnsRefusal(t *testing.T) {
	client := newScriptedClient(t, []scriptedResponse{disconnection, stoppingResponse, busyResponse, {502, "Bad Gateway"}, {410, `{"error":"unknown_cursor"}`}})
	if err := client.Follow(t.Context(), "c", nil); GetErrorCode(err) != CodeUnknownCursor {
		t.Errorf("Follow returned %v; expected %s", err, CodeUnknownCursor)
	}
}

const encodedMessage = `{"cursor":"c","received_at":"2027-01-07T09:30:12Z","id":"01","tag":"02","sequence":1,"payload":"dGlw"}`

func FuzzDecodePage(f *testing.F) {
	f.Add(2, 0)
	f.Add(2, 5)
	f.Add(1, 40)
	f.Fuzz(func(t *testing.T, entryCount, cutSize int) {
		entryCount = min(max(entryCount, 0), 1000)
		items := strings.TrimSuffix(strings.Repeat("\n"+encodedMessage+",", entryCount), ",")
		body := `{"messages":[` + items + "\n" + `],"next_cursor":"c"}`
		page, err := decodePage(strings.NewReader(body[:len(body)-min(max(cutSize, 0), len(body))]))
		if (err != nil) != (cutSize > 0) || err == nil && (len(page.Entries) != entryCount || page.NextCursor != "c") {
			t.Errorf("decodePage returned %d entries and error %v", len(page.Entries), err)
		}
	})
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add([]byte(encodedMessage))
	f.Add([]byte(strings.Replace(encodedMessage, `"c"`, `"\u0063"`, 1)))
	f.Add([]byte(strings.Replace(encodedMessage, "dGlw", strings.Repeat("dGlw", 30)+`\/\/\/\/`+strings.Repeat("dGlw", 30), 1)))
	f.Add([]byte(`{"cursor":"c","sequence":1,"payload":"dGlw"}`))
	f.Add([]byte(`{"cursor":"c","payload":"\/\/\/\/"}`))
	f.Add([]byte(`{"cursor":"c","payload":"dGlw","id":"01"}`))
	f.Add([]byte(`{"cursor":"c","gap":{"kind":"time"}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		entry, err := DecodeEntry(data)
		var expected Entry
		if json.Unmarshal(data, &expected) == nil && (err != nil || !reflect.DeepEqual(entry, expected)) {
			t.Errorf("DecodeEntry(%q) = %+v, %v; expected %+v", data, entry, err, expected)
		}
	})
}

func BenchmarkDecodeEntry(b *testing.B) {
	digits := strings.Repeat("a", 64)
	data, err := json.Marshal(Entry{Cursor: digits[:28], ReceivedAt: time.Unix(1, 0).UTC(), ID: digits, Tag: digits, Sequence: 1, Payload: bytes.Repeat([]byte{7}, MaxPayloadSize)})
	if err != nil {
		b.Fatal(err)
	}
	for name, decode := range map[string]func([]byte) (Entry, error){
		"DecodeEntry":    DecodeEntry,
		"json.Unmarshal": func(data []byte) (entry Entry, err error) { err = json.Unmarshal(data, &entry); return entry, err },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := decode(data); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
