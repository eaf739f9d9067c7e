package admission_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/core/uplink"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/seedtest"
)

// newLeafMeter returns a meter whose leaves release 100 tips a second.
func newLeafMeter(t *testing.T) *admission.Meter {
	return admission.NewMeter(newMembers(t, 67), treeDuration, uplink.NewBudget(20))
}

func TestLeavesShedOnlyAFlashCrowdAndAgreeOnWhat(t *testing.T) {
	meter := newLeafMeter(t)
	var messages []*message.Message
	for index := range 1000 {
		messages = append(messages, messagetest.NewChannel(keys.NetworkID{}, strconv.Itoa(index)).Sign(1, "tip"))
	}
	if selected := meter.SelectReleases(0, slices.Clone(messages[:4]), 64, 0, 1); len(selected) != 4 {
		t.Errorf("released %d of 4 messages that chance put in one batch", len(selected))
	}
	if selected := meter.SelectReleases(0, nil, 0, 0, 1); len(selected) != 0 {
		t.Errorf("an empty batch released %d messages", len(selected))
	}
	// Every tree carries a message, and a tenth of the attempts may be released.
	selected := meter.SelectReleases(0, slices.Clone(messages), len(messages), 0, 10)
	if len(selected) < 70 || len(selected) > 140 {
		t.Errorf("released %d of 1000 messages; expected about a tenth", len(selected))
	}
	if atOtherLeaf := newLeafMeter(t).SelectReleases(1, slices.Clone(messages), len(messages), 0, 10); !slices.Equal(atOtherLeaf, selected) {
		t.Error("another leaf released other messages in the next round")
	}
	if later := meter.SelectReleases(100, slices.Clone(messages), len(messages), 0, 10); slices.Equal(later, selected) {
		t.Error("the same messages are shed for ever")
	}
	retries := slices.DeleteFunc(messages, func(candidate *message.Message) bool { return slices.Contains(selected, candidate) })
	if count := len(meter.SelectReleases(4, retries, len(retries), 0, 10)); count < 70 || count > 140 {
		t.Errorf("released %d of %d retries of shed messages; expected about a tenth", count, len(retries))
	}
}

// The batch has 19 cells of cover, and one or 20 that each carry 8 messages.
func TestOneSharedCellIsNoFlashCrowdAmong50000Members(t *testing.T) {
	meter := admission.NewMeter(rostertest.NewNetwork(t, 50_000, func(parameters *roster.Parameters, _ []roster.Member) {
		*parameters = roster.NewDefaultParameters(50_000)
	}).Roster, 3*time.Second, uplink.NewBudget(20))
	for sharedCount, isShed := range seedtest.IterateMap(map[int]bool{1: false, 20: true}) {
		var messages []*message.Message
		for index := range 8 * sharedCount {
			messages = append(messages, messagetest.NewChannel(keys.NetworkID{}, strconv.Itoa(index)).Sign(1, "tip"))
		}
		if count := len(meter.SelectReleases(0, messages, len(messages)+19, sharedCount*8*7, 1)); count < len(messages) != isShed {
			t.Errorf("released %d of %d messages", count, len(messages))
		}
	}
}
