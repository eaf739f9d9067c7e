package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
)

// streamBufferSize bounds one line of a stream or a page. An entry has under 12 KiB.
const streamBufferSize = 64 << 10

// Follow calls handle for each entry that follows the cursor after, once and in
// order, as the node delivers it. An empty after is the start of the log. Follow
// reconnects for as long as the node is unreachable, busy or silent. It returns the error
// of ctx or of handle, that of a request that cannot succeed, or the node's refusal, such as
// CodeUnknownCursor after the node has lost its disk.
func (client *Client) Follow(ctx context.Context, after string, handle func(Entry) error) error {
	return client.FollowMatches(ctx, after, Filter{}, handle, nil)
}

// FollowMatches is Follow for the entries that filter selects. While none matches, handleSkip, unless
// it is nil, gets the cursor after the omitted entries every 15 s. A caller that stores its cursor should
// store that one too, or it resumes with a GapRetention for entries that it did not need.
func (client *Client) FollowMatches(ctx context.Context, after string, filter Filter, handle func(Entry) error, handleSkip func(cursor string) error) error {
	return client.followStream(ctx, after, filter, eventHandler{handleData: newDecodingHandler(handle), handleSkip: handleSkip})
}

// FollowEncoded is Follow for a caller that decodes only some entries. handle gets
// an entry's JSON, which is valid until it returns, and returns that entry's cursor.
func (client *Client) FollowEncoded(ctx context.Context, after string, handle func(encoded []byte) (cursor string, err error)) error {
	return client.followStream(ctx, after, Filter{}, eventHandler{handleData: handle})
}

// eventHandler receives a stream's events with data, and the IDs of those without.
type eventHandler struct {
	handleData func(encoded []byte) (cursor string, err error)
	handleSkip func(cursor string) error
	// handleLine, unless it is nil, first gets every line.
	handleLine func(line []byte)
}

func (client *Client) followStream(ctx context.Context, after string, filter Filter, handler eventHandler) error {
	var reported string
	handler.handleLine = func(line []byte) {
		if quoted, isFailure := bytes.CutPrefix(line, []byte(": "+CodeUnavailable+" ")); !isFailure {
			reported = ""
		} else if message, _ := strconv.Unquote(string(quoted)); message != reported && client.HandleStreamFailure != nil {
			reported = message
			client.HandleStreamFailure(message)
		}
	}
	for {
		var err error
		if after, err = client.followConnection(ctx, after, filter, handler); err != nil {
			return err
		}
		if err := waitForRetry(ctx); err != nil {
			return err
		}
	}
}

// followConnection reads one stream, and returns its last cursor and nil if a reconnection can continue it.
func (client *Client) followConnection(ctx context.Context, after string, filter Filter, handler eventHandler) (string, error) {
	request, err := client.newRequest(ctx, http.MethodGet, "/v1/messages/stream", filter.newQuery("after", after), nil)
	if err != nil {
		return after, err
	}
	body, err := client.sendWithStallTimeout(request)
	if isTransient(err) || GetErrorCode(err) == CodeBusy {
		return after, nil
	} else if err != nil {
		return after, err
	}
	defer body.Close()
	return readEvents(body, after, handler)
}

// readEvents returns the last cursor and nil when the stream ends or breaks, and then
// discards an incomplete line. The node writes each entry as one data line.
func readEvents(stream io.Reader, cursor string, handler eventHandler) (string, error) {
	reader := bufio.NewReaderSize(stream, streamBufferSize)
	var eventID []byte // of the previous line
	for {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) {
			return cursor, fmt.Errorf("stream line exceeds %d bytes", streamBufferSize)
		}
		if err != nil {
			return cursor, nil
		}
		if line = line[:len(line)-1]; handler.handleLine != nil {
			handler.handleLine(line)
		}
		if data, isData := bytes.CutPrefix(line, []byte("data: ")); isData {
			cursor, err = handler.handleData(data)
		} else if len(line) == 0 && len(eventID) > 0 {
			if cursor = string(eventID); handler.handleSkip != nil {
				err = handler.handleSkip(cursor)
			}
		}
		if err != nil {
			return cursor, err
		}
		eventID = eventID[:0]
		if id, isID := bytes.CutPrefix(line, []byte("id: ")); isID {
			eventID = append(eventID, id...)
		}
	}
}

func newDecodingHandler(handle func(Entry) error) func([]byte) (string, error) {
	return func(encoded []byte) (string, error) {
		entry, err := DecodeEntry(encoded)
		if err != nil {
			return "", fmt.Errorf("decode stream entry: %w", err)
		}
		return entry.Cursor, handle(entry)
	}
}
