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

// BinaryStreamType is the media type of a stream without base64, which saves both sides a quarter of their work. In
// place of a message's data line, it has "binary: SIZE", a line feed, and that many bytes of a binary entry.
const BinaryStreamType = "application/vnd.treecast.binary-stream"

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
	return client.followStream(ctx, after, filter, eventHandler{handleData: newDecodingHandler(handle), handleSkip: handleSkip, isBinary: true})
}

// FollowEncoded is Follow for a caller that decodes only some entries. handle gets
// an entry's JSON, which is valid until it returns, and returns that entry's cursor.
func (client *Client) FollowEncoded(ctx context.Context, after string, handle func(encoded []byte) (cursor string, err error)) error {
	return client.followStream(ctx, after, Filter{}, eventHandler{handleData: handle})
}

// FollowBinary is FollowEncoded, except that a message may be a binary entry: its JSON with an
// empty payload, a zero byte, and the payload. DecodeEntry reads both forms.
func (client *Client) FollowBinary(ctx context.Context, after string, handle func(encoded []byte) (cursor string, err error)) error {
	return client.followStream(ctx, after, Filter{}, eventHandler{handleData: handle, isBinary: true})
}

// eventHandler receives a stream's events with data, and the IDs of those without.
type eventHandler struct {
	handleData func(encoded []byte) (cursor string, err error)
	handleSkip func(cursor string) error
	// handleLine, unless it is nil, first gets every line.
	handleLine func(line []byte)
	// isBinary: handleData takes binary entries too.
	isBinary bool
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
	if handler.isBinary {
		request.Header.Set("Accept", BinaryStreamType)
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
// discards an incomplete entry. The node writes each as one data line, or in binary.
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
		} else if sizeText, isBinary := bytes.CutPrefix(line, []byte("binary: ")); isBinary && handler.isBinary {
			size, sizeErr := strconv.ParseUint(string(sizeText), 10, 16)
			if sizeErr != nil {
				return cursor, fmt.Errorf("size of a binary entry: %w", sizeErr)
			}
			data, readErr := reader.Peek(int(size))
			if readErr != nil {
				return cursor, nil
			}
			cursor, err = handler.handleData(data)
			_, _ = reader.Discard(len(data)) // They are buffered.
			line = nil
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
