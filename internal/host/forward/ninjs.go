package forward

import (
	"encoding/base64"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"treecast/client"
)

// maxHeadlineLength is in code points.
const maxHeadlineLength = 100

// ninjsItem is a news object of IPTC ninjs 2.1, whose schema allows no further properties.
type ninjsItem struct {
	Standard       ninjsStandard `json:"standard"`
	URI            string        `json:"uri"`
	Type           string        `json:"type"`
	Profile        string        `json:"profile"`
	VersionCreated time.Time     `json:"versioncreated,omitzero"`
	// PublicationStatus is "withheld", because a receiver may publish a "usable" item without an editor.
	PublicationStatus string       `json:"pubstatus"`
	EditorialNote     string       `json:"ednote"`
	Headlines         []ninjsValue `json:"headlines"`
	Byline            string       `json:"by,omitempty"`
	Bodies            []ninjsValue `json:"bodies"`
	AlternativeIDs    []ninjsValue `json:"altids,omitempty"`
}

type ninjsStandard struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	Schema  string `json:"schema"`
}

type ninjsValue struct {
	Role        string `json:"role"`
	ContentType string `json:"contenttype,omitempty"`
	Value       string `json:"value"`
}

func convertToNinjs(entry client.Entry) ninjsItem {
	item := ninjsItem{
		Standard: ninjsStandard{"ninjs", "2.1", "http://www.iptc.org/std/ninjs/ninjs-schema_2.1.json"},
		URI:      "urn:treecast:" + getIdempotencyKey(entry), Type: "text", VersionCreated: entry.ReceivedAt, PublicationStatus: "withheld",
	}
	if entry.Gap != nil {
		item.Profile, item.EditorialNote = "treecast-gap", "A notice from the Treecast desk, not a tip."
		item.Headlines = []ninjsValue{{"main", "text/plain", "Tips may be missing from this feed"}}
		item.Bodies = []ninjsValue{{"main", "application/json", string(encodeJSON(entry))}}
		return item
	}
	payload := entry.Payload
	if entry.Amendment != nil { // The item replaces earlier ones with its URI, and the amendment can precede the entry in the log.
		payload = entry.Amendment.Payload
	}
	text := decodeText(payload)
	item.Profile, item.EditorialNote = "treecast-tip", "An anonymous, unverified tip from Treecast."
	item.Headlines = []ninjsValue{{"main", "text/plain", buildHeadline(text)}}
	item.Bodies = []ninjsValue{{"main", "text/plain", text}}
	if !utf8.Valid(payload) {
		item.Bodies = append(item.Bodies, ninjsValue{"payload-base64", "text/plain", base64.StdEncoding.EncodeToString(payload)})
	}
	item.AlternativeIDs = []ninjsValue{
		{Role: "treecast-id", Value: entry.ID}, {Role: "treecast-tag", Value: entry.Tag}, {Role: "treecast-sequence", Value: fmt.Sprint(entry.Sequence)},
	}
	if entry.Amendment != nil {
		item.Bodies = append(item.Bodies, ninjsValue{"superseded", "text/plain", decodeText(entry.Payload)})
	}
	switch {
	case entry.Kind == KindNotice:
		item.URI, item.Profile, item.EditorialNote, item.AlternativeIDs = "urn:treecast:"+entry.Tag, "treecast-notice", "A signed notice from the network's operator, not a tip.", nil
	case entry.Kind == KindNoticeWithdrawal:
		item.URI, item.Profile, item.EditorialNote, item.AlternativeIDs = "urn:treecast:"+entry.Tag, "treecast-notice", text, nil
		item.PublicationStatus = "canceled"
	case entry.DeskName != "":
		item.Byline, item.EditorialNote = entry.DeskName, "A tip from a desk's public feed, signed under its certified name."
	}
	item.applyAnnotation(entry.Annotation)
	return item
}

// applyAnnotation makes an amendment a later version of its tip, and a retraction its cancellation.
func (item *ninjsItem) applyAnnotation(annotation client.Annotation) {
	if annotation.AuthorKey == "" {
		return
	}
	// The desk may no longer have the ID of the tip when an amendment arrives.
	item.URI = "urn:treecast:author:" + annotation.AuthorKey
	switch {
	case annotation.Kind == client.KindRetraction || annotation.Status == client.StatusRetracted:
		item.Profile, item.PublicationStatus, item.EditorialNote = "treecast-retraction", "canceled", "The sender has retracted this tip."
	case annotation.Kind == client.KindCorrection || annotation.Status == client.StatusCorrected:
		item.Profile = "treecast-correction"
		item.EditorialNote += " The sender has corrected it."
	}
}

func decodeText(payload []byte) string {
	return strings.ToValidUTF8(string(payload), string(utf8.RuneError))
}

// buildHeadline returns the start of the first line of text, without control characters.
func buildHeadline(text string) string {
	line, _, _ := strings.Cut(strings.TrimSpace(text), "\n")
	words := strings.FieldsFunc(line, func(character rune) bool {
		return unicode.In(character, unicode.White_Space, unicode.Cc, unicode.Bidi_Control)
	})
	headline := []rune(strings.Join(words, " "))
	if len(headline) > maxHeadlineLength {
		headline = append(headline[:maxHeadlineLength-1], '…')
	}
	return string(headline)
}
