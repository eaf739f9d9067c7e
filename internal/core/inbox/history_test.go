package inbox_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/testutil/knownbug"
)

// missHistory returns count messages that were listed and replicated while the desk was away.
func (d *desk) missHistory(count int) (messages []*message.Message) {
	for range count {
		messages = append(messages, d.newChannel().Sign(hour, "history"))
	}
	missed := d.signer.List(d.now.Network, messages...)
	d.signer.Replicate()
	d.list()
	d.receive(missed)
	return messages
}

func TestCatchUpEndsInTheOrderOfTheChain(t *testing.T) {
	d := newDesk(t)
	messages := d.missHistory(4)
	d.add(messages[3], messages[1], messages[2])
	d.run(time.Second)
	d.add(messages[0])
	d.tick()
	d.assertLog(messages...)
}

func TestLateHeadsEndInTheOrderOfTheChain(t *testing.T) {
	d := newDesk(t)
	older, newer := d.newChannel().Sign(hour, "older"), d.newChannel().Sign(hour, "newer")
	d.signer.List(d.now.Network, older, newer)
	d.signer.Replicate()
	d.run(20 * time.Second)
	d.signer.List(d.now.Network)
	d.receive(d.signer.Checkpoints...)
	d.add(newer, older)
	d.tick()
	d.assertLog(older, newer)
}

func TestMissingHistoryDelaysItsEndOnlyBriefly(t *testing.T) {
	d := newDesk(t)
	messages := d.missHistory(3)
	d.add(messages[2], messages[1])
	d.run(3 * time.Second)
	d.assertLog(messages[1:]...)
}

func TestSuccessorOfAGapIsDeliveredDespiteARestartAfterItsExpiry(t *testing.T) {
	d := newDesk(t)
	messages, _ := d.newChannel().SignVersions(hour, hour+1, 2)
	d.listBelowFloor(messages[0])
	d.list(messages[1])
	d.run(time.Minute)
	d.now.Network, d.signer.Next.FirstOpenHour = (hour + 26).Start(), hour+1
	d.crash()
	d.list()
	d.run(time.Second)
	if missing := d.listMissing(inbox.PriorityHistory); !slices.Equal(missing, []message.Fingerprint{messages[1].Fingerprint()}) {
		t.Fatalf("%d messages are requested; expected the successor", len(missing))
	}
	d.add(messages[1])
	d.assertLog(nil, nil, messages[1])
}

func TestIdleChannelGetsNoGapAfterItsKeyIsGoneAndTheDeskHasRestarted(t *testing.T) {
	d := newDesk(t)
	idle := d.newChannel()
	first := idle.Sign(hour, "first")
	d.add(first)
	d.list(first)
	d.now.Network, d.signer.Next.FirstOpenHour = (hour + 100).Start(), hour+76
	d.listBelowFloor(d.newChannel().Sign(hour+99, "missed"))
	d.run(time.Minute)
	d.log.RetainLast(1)
	d.log.Sync()
	d.crash()
	if found, _ := d.FindLogged(first.Fingerprint(), first.Form()); found.IsLogged {
		t.Fatal("the log still has the predecessor's key")
	}
	second := idle.Sign(hour+100, "second")
	d.list(second)
	d.add(second)
	d.assertLog(first, nil, second)
}

func TestChannelWith70000MissedMessagesPrecedesOtherHistoryAndDelaysNoNewMessage(t *testing.T) {
	t.Parallel()
	const missedCount = 70_000 // more than all urgent slots
	d := newDesk(t)
	messages, live := d.newChannel().SignMany(hour, missedCount+1), d.newChannel().Sign(hour, "live")
	for batch := range slices.Chunk(append(d.newChannel().SignMany(hour, 3*chain.MaxVerdictCount), messages[:missedCount]...), chain.MaxVerdictCount) {
		d.signer.List(d.now.Network, batch...)
		d.signer.Replicate()
	}
	d.list(messages[missedCount], live)
	d.receive(d.signer.Checkpoints...)
	d.run(3 * time.Second)
	if urgent := d.listMissing(inbox.PriorityUrgent); len(urgent) != 2 {
		t.Errorf("%d messages are urgent; expected only the 2 new ones", len(urgent))
	}
	byFingerprint := map[message.Fingerprint]*message.Message{live.Fingerprint(): live}
	for _, missed := range messages {
		byFingerprint[missed.Fingerprint()] = missed
	}
	for range 30 {
		for priority := range inbox.PriorityHistory {
			for _, fingerprint := range d.listMissing(priority) {
				d.add(byFingerprint[fingerprint])
			}
		}
		d.tick()
	}
	d.assertLog(append([]*message.Message{live}, messages...)...)
}

func TestNewMessageDoesNotWaitForThePredecessorsOfLargerChannels(t *testing.T) {
	t.Parallel()
	d, byFingerprint := newDesk(t), map[message.Fingerprint]*message.Message{}
	listMissed := func(count, payloadSize int) (next *message.Message) {
		channel := d.newChannel()
		var missed []*message.Message
		for range count + 1 {
			next = channel.Sign(hour, strings.Repeat("x", payloadSize))
			missed, byFingerprint[next.Fingerprint()] = append(missed, next), next
		}
		d.signer.List(d.now.Network, missed[:count]...)
		d.signer.Replicate()
		return next
	}
	var largeSuccessors []*message.Message
	for _, count := range []int{200, 200, 200, 800, 800, 800, 800, 800, 800, 800} {
		largeSuccessors = append(largeSuccessors, listMissed(count, 4096))
	}
	single, smallSuccessor, otherSuccessor := listMissed(0, 10), listMissed(600, 10), listMissed(40, 4096)
	d.list(largeSuccessors...)
	d.receive(d.signer.Checkpoints...)
	d.run(time.Second)
	d.list(single, smallSuccessor, otherSuccessor)

	downloadedSize := 0
	isMissing := func(expected *message.Message) bool {
		found, _ := d.FindLogged(expected.Fingerprint(), expected.Form())
		return !found.IsLogged
	}
	for slices.ContainsFunc([]*message.Message{single, smallSuccessor, otherSuccessor}, isMissing) {
		d.tick()
		missing := append(d.listMissing(inbox.PriorityUrgent), d.listMissing(inbox.PriorityBacklog)...)
		for _, fingerprint := range missing[:min(len(missing), 16)] {
			d.add(byFingerprint[fingerprint])
			downloadedSize += len(byFingerprint[fingerprint].Payload())
		}
	}
	if downloadedSize > 1<<20 {
		t.Errorf("the new messages follow %d bytes; expected at most 1 MiB", downloadedSize)
	}
}

// countRequestsBeforeFeed returns how many tips of four feeds with 800 missed ones precede the last of a feed with missedCount.
func countRequestsBeforeFeed(t *testing.T, missedCount int) int {
	d, payload := newDesk(t), strings.Repeat("x", 4096)
	var successors []*message.Message
	var last message.Fingerprint
	for _, count := range []int{800, 800, 800, 800, missedCount} {
		channel := d.newChannel()
		missed := make([]*message.Message, count)
		for index := range missed {
			missed[index] = channel.Sign(hour, payload)
		}
		d.signer.List(d.now.Network, missed...)
		d.signer.Replicate()
		successors, last = append(successors, channel.Sign(hour, "new")), missed[count-1].Fingerprint()
	}
	d.list(successors...)
	d.receive(d.signer.Checkpoints...)
	d.run(time.Second)
	return slices.Index(append(d.listMissing(inbox.PriorityUrgent), d.listMissing(inbox.PriorityBacklog)...), last) + 1 - missedCount
}

func TestSmallerFeedPrecedesLargerOnes(t *testing.T) {
	t.Parallel()
	if count := countRequestsBeforeFeed(t, 280); count != 0 {
		t.Errorf("%d other tips precede a feed of 280; expected 0", count)
	}
	var violation error
	if count := countRequestsBeforeFeed(t, 600); count > 1000 {
		violation = fmt.Errorf("%d other tips precede a feed of 600", count)
	}
	knownbug.ExpectFailure(t, "other-channels-delay-a-new-tip", violation)
}

// One channel at a time would let the new messages of the first ones hold up the last.
func TestPredecessorsOfSimilarChannelsAreFetchedByPosition(t *testing.T) {
	d, payload := newDesk(t), strings.Repeat("x", 4096)
	first, second := d.newChannel(), d.newChannel()
	var missed []*message.Message
	var expected []message.Fingerprint
	for range 600 {
		missed = append(missed, first.Sign(hour, payload), second.Sign(hour, payload))
		expected = append(expected, missed[len(missed)-2].Fingerprint(), missed[len(missed)-1].Fingerprint())
	}
	d.signer.List(d.now.Network, missed...)
	d.signer.Replicate()
	d.list(first.Sign(hour, "new"), second.Sign(hour, "new"))
	d.receive(d.signer.Checkpoints...)
	d.run(time.Second)
	missing := append(d.listMissing(inbox.PriorityUrgent), d.listMissing(inbox.PriorityBacklog)...)
	if !slices.Equal(slices.DeleteFunc(missing, func(listed message.Fingerprint) bool { return !slices.Contains(expected, listed) }), expected) {
		t.Error("the 1,200 predecessors are not requested in the order of their positions")
	}

	var successors []*message.Message
	for range 300 {
		successors = append(successors, first.Sign(hour, "later"))
	}
	d.list(successors...)
	d.add(successors[:256]...)
	if count := len(d.listMissing(inbox.PriorityUrgent)); count > 0 || !d.DiscardsNewSuccessors() {
		t.Errorf("%d further successors precede the backlog, and DiscardsNewSuccessors is %t; expected 0 and true", count, d.DiscardsNewSuccessors())
	}

	d.add(slices.Delete(missed, 1, 2)...)
	if d.tick(); d.listMissing(inbox.PriorityUrgent)[0] != expected[1] {
		t.Error("the first channel's new messages precede the only missing predecessor of the second")
	}
}

func TestDeskWithAGapDeliversNewTipsButNoSkippedOneWhileTheDirectoriesAreDown(t *testing.T) {
	d := newDesk(t)
	channel, single := d.newChannel().SignMany(hour, 3), d.newChannel().SignMany(hour, 1)[0]
	d.listBelowFloor(channel[0])
	d.list(channel[1])
	d.add(channel[1])
	d.run(time.Minute)
	d.crash()
	d.add(channel[0], single, channel[2])
	d.run(time.Minute)
	d.assertLog(nil, nil, channel[1], single)
	d.list(channel[2])
	d.assertLog(nil, nil, channel[1], single, channel[2])
}

func TestTipBelowTheBarAwaitsAStaleChainAndItsVerdictTimeoutAndARenewedOneItsListing(t *testing.T) {
	d := newDesk(t)
	first, second := d.newChannel().SignMany(hour, 1)[0], d.newChannel().SignMany(hour, 1)[0]
	_, renewed := d.newChannel().SignVersions(hour-1, hour, 1)
	d.listBelowFloor(d.newChannel().SignMany(hour, 1)[0])
	d.run(time.Minute)
	d.add(first, renewed[0])
	for range 20 {
		d.list()
		d.run(time.Second)
	}
	d.assertLog(nil)
	d.run(time.Minute)
	d.add(second)
	d.run(9 * time.Second)
	d.assertLog(nil, first)
	d.run(time.Minute)
	d.assertLog(nil, first, second)
}
