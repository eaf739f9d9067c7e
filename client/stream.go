package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// streamBufferSize bounds one line of the stream. An entry has under 6 KiB.
const streamBufferSize = 64 << 10

// Follow calls handle for each entry that follows the cursor after, once and in
// order, as the node delivers it. An empty after is the start of the log. Follow
// reconnects for as long as the node is unreachable. It returns the error of ctx
// or of handle, or the node's refusal, such as CodeUnknownCursor after the node
// has lost its disk.
func (client *Client) Follow(ctx context.Context, after string, handle func(Entry) error) error {
	for {
		request, err := client.newRequest(ctx, http.MethodGet, "/v1/messages/stream", nil, nil)
		if err != nil {
			return err
		}
		if after != "" {
			request.Header.Set("Last-Event-ID", after)
		}
		body, err := client.sendRequest(request)
		if isDefinitive(err) {
			return err
		}
		if err == nil {
			err = readEvents(body, func(entry Entry) error {
				after = entry.Cursor
				return handle(entry)
			})
			_ = body.Close()
			if err != nil {
				return err
			}
		}
		if err := waitForRetry(ctx); err != nil {
			return err
		}
	}
}

// readEvents returns nil when the stream ends or breaks, and then discards an
// incomplete line. The node writes each entry as one data line.
func readEvents(stream io.Reader, handle func(Entry) error) error {
	reader := bufio.NewReaderSize(stream, streamBufferSize)
	for {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) {
			return fmt.Errorf("stream line exceeds %d bytes", streamBufferSize)
		}
		if err != nil {
			return nil
		}
		data, isData := bytes.CutPrefix(line[:len(line)-1], []byte("data: "))
		if !isData {
			continue
		}
		entry, err := decodeEntry(data)
		if err != nil {
			return fmt.Errorf("decode stream entry: %w", err)
		}
		if err := handle(entry); err != nil {
			return err
		}
	}
}

// decodeEntry equals json.Unmarshal for valid JSON, but decodes a final payload
// member directly, because scanning it as a JSON string is most of the cost.
func decodeEntry(data []byte) (entry Entry, err error) {
	head, tail, hasPayload := bytes.Cut(data, []byte(`,"payload":"`))
	if encoded, isLast := bytes.CutSuffix(tail, []byte(`"}`)); hasPayload && isLast {
		payload, err := base64.StdEncoding.AppendDecode([]byte{}, encoded)
		if err == nil && json.Unmarshal(append(head[:len(head):len(head)], '}'), &entry) == nil {
			entry.Payload = payload
			return entry, nil
		}
		entry = Entry{}
	}
	err = json.Unmarshal(data, &entry)
	return entry, err
}
