package conversation

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/query"
)

func TestIndexedSearchFindsATipWithItsRetraction(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	tip := f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret, Text: []byte("harbor")})
	retraction := f.deliverRequest(Request{Kind: client.KindRetraction, Secret: &secret})
	others := make([]*message.Message, 4200) // A smaller log gets no index.
	for index := range others {
		others[index] = f.signPayload(newChannel(), bytes.Repeat([]byte(" "), client.MaxPayloadSize))
	}
	f.appendMessages(others...)
	var follower sync.WaitGroup
	defer follower.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	follower.Go(func() { f.Follow(ctx) })

	parsed, _ := query.Parse(`"harbor"`, query.SyntaxSubstrings)
	for testedCount := len(others); testedCount > len(others)/2; {
		var ids []message.ID
		testedCount = 0
		_, _, err := f.SearchEntries(ctx, inboxlog.Search{
			MaxEntryCount: uint64(2 * len(others)), Plan: query.NewPlan(parsed, nil),
			MayMatch: func(_ message.Tag, payload []byte) bool { testedCount++; return parsed.MatchesPayload(payload) },
			Visit:    func(entry inboxlog.Entry) bool { ids = append(ids, entry.Message.ID()); return true },
		})
		if err != nil || !slices.Equal(ids, []message.ID{retraction.ID(), tip.ID()}) {
			t.Fatalf("the search visited %v with error %v; expected the retraction and its tip", ids, err)
		}
	}
}
