package cost

import (
	"strings"
	"testing"
	"time"

	"treecast/client"
)

func TestLedgerRejectsWrongDeliveries(t *testing.T) {
	load := Load{NodeCount: 2, Rate: 2, PayloadSize: 32, ChannelLength: 2, Duration: time.Second, Start: time.Unix(1, 0)}
	newEntry := func(number int, id string, sequence uint32) client.Entry {
		return client.Entry{ID: id, Tag: "tag", Sequence: sequence, Payload: load.AppendPayload(nil, number, load.Start)}
	}
	changed := newEntry(1, "second", 2)
	changed.Payload[20]++
	for expectedText, delivery := range map[string]struct {
		nodeIndex int
		entry     client.Entry
	}{
		"twice":        {0, newEntry(0, "first", 1)},
		"with the ID":  {1, newEntry(0, "other", 1)},
		"sequence 2":   {1, newEntry(1, "second", 2)},
		"not released": {0, changed},
		"a gap":        {0, client.Entry{Gap: &client.Gap{}}},
	} {
		deliveries := newLedger(load)
		if err := deliveries.recordDelivery(0, newEntry(0, "first", 1), load.Start); err != nil {
			t.Fatal(err)
		}
		if err := deliveries.recordDelivery(delivery.nodeIndex, delivery.entry, load.Start); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("the error is %v; expected %q", err, expectedText)
		}
		if count := deliveries.countMissing(); count != 3 {
			t.Errorf("%d deliveries are missing; expected 3", count)
		}
	}
}
