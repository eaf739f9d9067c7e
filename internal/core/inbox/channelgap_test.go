package inbox_test

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/format/message"
)

// An earlier release stopped at 32,768 channel gaps.
func TestAnyNumberOfChannelsContinuesAfterATimeGap(t *testing.T) {
	const channelCount, batchSize = 33_300, 900
	d := newDesk(t)
	var firsts, seconds []*message.Message
	for range channelCount {
		channel := d.newChannel().SignMany(hour, 2)
		firsts, seconds = append(firsts, channel[0]), append(seconds, channel[1])
	}
	for batch := range slices.Chunk(firsts, batchSize) {
		d.signer.List(d.now.Network, batch...)
	}
	d.listBelowFloor()
	d.runWithHeads(5 * time.Second)
	for batch := range slices.Chunk(seconds, batchSize) {
		d.list(batch...)
		d.add(batch...)
		d.runWithHeads(2 * time.Second)
	}
	d.runWithHeads(5 * time.Second)
	hasGap, deliveredCount := map[message.Tag]bool{}, 0
	for position := range d.log.End() {
		if delivered := d.log.GetMessage(position); delivered == nil {
			gap, _ := d.log.ReadGap(position)
			hasGap[gap.Tag] = gap.IsChannelGap()
		} else if hasGap[delivered.Tag()] {
			deliveredCount++
		}
	}
	if deliveredCount != channelCount {
		t.Errorf("%d successors follow their channel gap; expected %d", deliveredCount, channelCount)
	}
}
