package forward

import (
	_ "embed"
	"math"

	"treecast/client"
)

const (
	jsonContentType = "application/json"
	textContentType = "text/plain; charset=utf-8"
	// A webhook that takes 50 ms gets up to 640 requests a second with defaultConcurrency.
	defaultConcurrency = 32
	// chatBatchSize entries that are waiting become one message, because chat services limit the rate of messages.
	chatBatchSize = 20
)

// Format is the encoding of a request's body.
type Format struct {
	contentType string
	// encodeBody gets one entry unless isBatch.
	encodeBody func(entries []client.Entry, isBatch bool) ([]byte, error)
	// A body of several entries has at most maxBatchBodySize bytes.
	maxBatchBodySize, defaultBatchSize int
	// omitsLaterEntries: the body of a batch would have only its first entry.
	omitsLaterEntries bool
	// DefaultConcurrency is 1 for a chat, whose readers see the order.
	DefaultConcurrency int
}

var (
	//go:embed templates/slack.json
	slackTemplate []byte
	//go:embed templates/ntfy.txt
	ntfyTemplate []byte
)

// FormatJSON is the API's entry.
var FormatJSON = newJSONFormat(func(entry client.Entry) client.Entry { return entry })

func newJSONFormat[Item client.Entry | ninjsItem](convertEntry func(client.Entry) Item) Format {
	encodeBody := func(entries []client.Entry, isBatch bool) ([]byte, error) {
		items := make([]Item, len(entries))
		for index, entry := range entries {
			items[index] = convertEntry(entry)
		}
		if isBatch {
			return encodeJSON(items), nil
		}
		return encodeJSON(items[0]), nil
	}
	return Format{contentType: jsonContentType, encodeBody: encodeBody, maxBatchBodySize: math.MaxInt, defaultBatchSize: 1, DefaultConcurrency: defaultConcurrency}
}

// GetFormat returns the format named json, ninjs, slack or ntfy.
func GetFormat(name string) (format Format, err error) {
	switch name {
	case "ninjs":
		return newJSONFormat(convertToNinjs), nil
	case "slack":
		format, err = ParseTemplate("slack.json", slackTemplate)
		format.maxBatchBodySize = 16_000 // Mattermost splits a longer message, and Slack truncates one of 40,000 characters.
	case "ntfy":
		format, err = ParseTemplate("ntfy.txt", ntfyTemplate)
		format.maxBatchBodySize = 4000 // ntfy takes a body of 4,096 bytes or more for an attachment.
	default:
		return FormatJSON, nil
	}
	format.defaultBatchSize, format.DefaultConcurrency = chatBatchSize, 1
	return format, err
}
