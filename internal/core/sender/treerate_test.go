package sender_test

import (
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func TestAnonymousChannelUsesOneTreeOfATurn(t *testing.T) {
	const treeRate = 4
	for _, test := range []struct {
		channel  string
		isLinked bool
		expected int
	}{{"a", false, 1}, {"", false, treeRate}, {"", true, 1}} {
		f := newFixture(t)
		f.SetRoster(rostertest.NewNetwork(t, largeMemberCount, func(parameters *roster.Parameters, members []roster.Member) {
			*parameters = roster.NewDefaultParameters(largeMemberCount)
			parameters.RenewableMessages = 0
			members[f.Self].ExtraTreeRate = treeRate - 1
		}).Roster)
		for range treeRate {
			if _, err := f.Submit(f.getTime().Network, outbox.Submission{Channel: test.channel, IsLinked: test.isLinked, Payload: make([]byte, message.MaxPayloadSize)}); err != nil {
				t.Fatal(err)
			}
		}
		f.store()
		offer, attemptCount := f.buildOffer(), 0
		for offer.Lane = range treeRate {
			if f.TakeAttempt(offer).Message != nil {
				attemptCount++
			}
		}
		if attemptCount != test.expected {
			t.Errorf("%+v: %d attempts began in one turn", test, attemptCount)
		}
	}
}
