package api

import (
	"net/url"
	"testing"

	"treecast/client"
	"treecast/internal/host/inboxlog"
)

func TestAmendmentMatchesLikeItsTipOrElseEveryStream(t *testing.T) {
	filter, err := new(handler).parseFilter(url.Values{"match": {"harbor"}})
	requireNoError(t, err)
	for _, test := range []struct {
		tipID, tipText     string
		isSearch, expected bool
	}{{"01", "The harbor", true, true}, {"01", "The council", false, false}, {"", "", false, true}, {"", "", true, false}} {
		filter.omitsUnknownTips = test.isSearch
		annotation := &inboxlog.Annotation{Annotation: client.Annotation{Kind: client.KindRetraction, TipID: test.tipID}, TipText: []byte(test.tipText)}
		if filter.matchesEntry(inboxlog.Entry{Message: signChannel(t, 1, 1)[0], Annotation: annotation}) != test.expected {
			t.Errorf("%+v has the opposite result", test)
		}
	}
}
