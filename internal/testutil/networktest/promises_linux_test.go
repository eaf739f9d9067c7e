package networktest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"treecast/client"
)

func TestEachViolationIsFound(t *testing.T) {
	now, sender := time.Now(), &Node{Name: "sender"}
	newTip := func(id string, sequence uint32, state client.State) (*Tip, client.Entry) {
		receipt := client.Receipt{ID: id, Sequence: sequence, State: state}
		return &Tip{Sender: sender, submission: client.Submission{Payload: []byte(id)}, receipt: receipt, submittedAt: now, settledAt: now},
			client.Entry{ID: id, Tag: "tag", Sequence: sequence, Payload: []byte(id)}
	}
	newGap := func(at time.Time) client.Entry {
		return client.Entry{Gap: &client.Gap{Kind: client.GapTime, From: at, Until: at}}
	}
	newRetentionGap := func(entryCount uint64) client.Entry {
		return client.Entry{Gap: &client.Gap{Kind: client.GapRetention, EntryCount: entryCount}}
	}
	network := &Network{}
	network.AllowPayloads("allowed")
	firstTip, first := newTip("first", 1, client.StateAccepted)
	secondTip, second := newTip("second", 2, client.StateAccepted)
	refusedTip, refused := newTip("refused", 3, StateRefused)
	altered := second
	altered.Payload = []byte("other")
	for _, test := range []struct {
		expected                string
		entries                 []client.Entry
		mayHaveGaps, isRestored bool
		delay                   time.Duration
	}{
		{expected: "<nil>", entries: []client.Entry{first, second}},
		{expected: "<nil>", entries: []client.Entry{first, newGap(now)}, mayHaveGaps: true},
		{expected: "missing without a gap", entries: []client.Entry{first}},
		{expected: "missing without a gap", entries: []client.Entry{first, newGap(now.Add(-time.Minute))}, mayHaveGaps: true},
		{expected: "was delivered after 31", entries: []client.Entry{first, second}, delay: 31 * time.Second},
		{expected: "delivered twice", entries: []client.Entry{first, second, second}},
		{expected: "differs from", entries: []client.Entry{first, altered}},
		{expected: "nobody has submitted", entries: []client.Entry{first, second, {ID: "forged", Tag: "other", Sequence: 1, Payload: []byte("forged")}}},
		{expected: "<nil>", entries: []client.Entry{first, second, {ID: "allowed", Tag: "other", Sequence: 1, Payload: []byte("allowed")}}},
		{expected: "is unexpected", entries: []client.Entry{newRetentionGap(2)}},
		{expected: "<nil>", entries: []client.Entry{newRetentionGap(2)}, isRestored: true},
		{expected: "missing without a gap", entries: []client.Entry{newRetentionGap(1)}, isRestored: true},
		{expected: "P3", entries: []client.Entry{second, first}},
		{expected: "P5", entries: []client.Entry{first, second, refused}},
		{expected: "is unexpected", entries: []client.Entry{first, newGap(now)}},
		{expected: "covers no missing tip", entries: []client.Entry{first, second, newGap(now)}, mayHaveGaps: true},
	} {
		tips, log := Tips{firstTip, secondTip, refusedTip}, &readerLog{deliveryByID: map[string]delivery{}, isRestored: test.isRestored}
		reader := &Node{Network: network, nodeRecord: nodeRecord{logs: []*readerLog{log}}}
		for _, entry := range test.entries {
			_ = reader.recordEntry(entry) // It returns nil.
			log.deliveryByID[entry.ID] = delivery{readAt: now.Add(test.delay), healthySince: now}
		}
		err := errors.Join(log.checkCompleteness(tips, test.mayHaveGaps), log.checkEntries(tips, test.mayHaveGaps, network.isAllowed))
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("the error for %+v is %v; expected %q", test.entries, err, test.expected)
		}
	}
}
