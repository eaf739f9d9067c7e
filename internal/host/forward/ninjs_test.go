package forward

import (
	"strings"
	"testing"
	"time"

	"treecast/client"
)

func TestNinjsKeepsEveryByteOfATip(t *testing.T) {
	entry := client.Entry{ID: "01", Tag: "02", Sequence: 3, ReceivedAt: time.Unix(60, 0).UTC(), Payload: []byte("\nSão\x1b\u202e Paulo\r\n<b>\xff")}
	const expected = `{"standard":{"name":"ninjs","version":"2.1","schema":"http://www.iptc.org/std/ninjs/ninjs-schema_2.1.json"},` +
		`"uri":"urn:treecast:01","type":"text","profile":"treecast-tip","versioncreated":"1970-01-01T00:01:00Z","pubstatus":"withheld",` +
		`"ednote":"An anonymous, unverified tip from Treecast.","headlines":[{"role":"main","contenttype":"text/plain","value":"São Paulo"}],` +
		`"bodies":[{"role":"main","contenttype":"text/plain","value":"\nSão\u001b` + "\u202e" + ` Paulo\r\n\u003cb\u003e` + "\ufffd" + `"},` +
		`{"role":"payload-base64","contenttype":"text/plain","value":"ClPDo28b4oCuIFBhdWxvDQo8Yj7/"}],` +
		`"altids":[{"role":"treecast-id","value":"01"},{"role":"treecast-tag","value":"02"},{"role":"treecast-sequence","value":"3"}]}`
	if encoded := string(encodeJSON(convertToNinjs(entry))); encoded != expected {
		t.Errorf("the item is\n%s; expected\n%s", encoded, expected)
	}
	if headline := buildHeadline(strings.Repeat("ã", 101)); headline != strings.Repeat("ã", 99)+"…" {
		t.Errorf("the headline of a long line is %q", headline)
	}
}

func TestNinjsGapsAreDistinctFromTipsAndEachOther(t *testing.T) {
	gap := &client.Gap{Kind: client.GapRetention, EntryCount: 7}
	first, second := convertToNinjs(client.Entry{Cursor: "a", Gap: gap}), convertToNinjs(client.Entry{Cursor: "b", Gap: gap})
	if first.URI == second.URI || first.Profile != "treecast-gap" || !strings.Contains(first.Bodies[0].Value, `"entry_count":7`) {
		t.Errorf("the items are %+v and %+v", first, second)
	}
}

func TestNinjsRetractionCancelsItsTip(t *testing.T) {
	tip := convertToNinjs(client.Entry{ID: "01", Annotation: client.Annotation{AuthorKey: "0a"}})
	for _, annotation := range []client.Annotation{{AuthorKey: "0a", Kind: client.KindRetraction}, {AuthorKey: "0a", Status: client.StatusRetracted}} {
		if item := convertToNinjs(client.Entry{ID: "02", Annotation: annotation}); item.URI != tip.URI || item.PublicationStatus != "canceled" || tip.PublicationStatus != "withheld" {
			t.Errorf("the items are %+v and %+v", tip, item)
		}
	}
}

func TestNinjsEntryThatFollowsItsCorrectionDoesNotUndoIt(t *testing.T) {
	for _, kind := range []client.Kind{"", client.KindCorrection} {
		item := convertToNinjs(client.Entry{ID: "01", Payload: []byte("old"), Annotation: client.Annotation{
			AuthorKey: "0a", Kind: kind, Status: client.StatusCorrected, Amendment: &client.Amendment{ID: "02", Payload: []byte("new")},
		}})
		if item.Headlines[0].Value != "new" || item.Bodies[0].Value != "new" || item.Bodies[1].Value != "old" || item.Profile != "treecast-correction" {
			t.Errorf("the item of the kind %q is %+v; expected the correction", kind, item)
		}
	}
}
