package inbox_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/propertytest"
	"treecast/internal/testutil/rostertest"
)

const nonRelayIndex = 7

func newNetworkWithNonRelay(t *testing.T) rostertest.Network {
	return rostertest.NewNetwork(t, nonRelayIndex+1, func(_ *roster.Parameters, members []roster.Member) { members[nonRelayIndex].IsRelay = false })
}

func newBudgetedDesk(t failer, network rostertest.Network) *desk {
	d := newDeskOf(t, network)
	d.self, d.downloadRate = nonRelayIndex, inbox.GetMinDownloadRate(d.members)
	d.crash()
	d.run(time.Second)
	return d
}

func (d *desk) exhaustBudget(duration time.Duration) {
	d.Budget.ChargeBytes(inbox.TrafficBodies, int(d.downloadRate*(duration+2*time.Second).Seconds()))
}

func (d *desk) signSingles(count, payloadSize int) (messages []*message.Message) {
	for range count {
		messages = append(messages, d.newChannel().Sign(hour, strings.Repeat("x", payloadSize)))
	}
	return messages
}

func (d *desk) listReplicated(messages ...*message.Message) {
	d.list(messages...)
	d.signer.Replicate()
	d.list()
}

func (d *desk) listSkippedIDs() (ids []message.ID) {
	for position := range d.log.End() {
		if gap, _ := d.log.ReadGap(position); gap.IsSkip() {
			ids = append(ids, gap.GetSkippedID())
		}
	}
	return ids
}

func (d *desk) signRetraction() *message.Message {
	frame := make([]byte, 4000)
	frame[len(frame)-message.FrameTrailerSize-1] = message.FrameKindRetraction
	copy(frame[len(frame)-len(message.FrameMagic):], message.FrameMagic)
	return d.newChannel().Sign(hour, string(frame))
}

func TestRetractionDeepInTheHistoryGoesFirst(t *testing.T) {
	d := newBudgetedDesk(t, newNetworkWithNonRelay(t))
	var missed []*chain.Checkpoint
	for range 6 {
		missed = append(missed, d.signer.List(d.now.Network, d.signSingles(500, 100)...))
	}
	retraction := d.signRetraction()
	missed = append(missed, d.signer.List(d.now.Network, retraction))
	d.listReplicated()
	for _, checkpoint := range missed {
		d.receive(checkpoint)
	}
	if d.run(time.Second); !slices.Contains(d.listMissing(inbox.PriorityHistory), retraction.Fingerprint()) {
		t.Error("the desk does not request the retraction")
	}
}

func TestBudgetSelectsAmendmentsThenShortThenNewMessages(t *testing.T) {
	d := newBudgetedDesk(t, newNetworkWithNonRelay(t))
	var amendments []*message.Message
	for range 100 {
		amendments = append(amendments, d.signRetraction())
	}
	short, medium, long := d.signSingles(10, 100), d.signSingles(500, 1000), d.signSingles(10, 4000)
	d.list(slices.Concat(amendments, short, medium, long)...)
	d.tick()
	for name, expected := range map[string]struct {
		listed *message.Message
		need   inbox.Need
	}{
		"newest amendment": {amendments[99], inbox.NeedListed}, "amendment beyond their share": {amendments[50], inbox.NeedNone},
		"oldest short": {short[0], inbox.NeedListed}, "newest medium": {medium[499], inbox.NeedListed},
		"oldest medium": {medium[0], inbox.NeedNone}, "newest long": {long[9], inbox.NeedNone},
	} {
		isMissing := slices.Contains(d.listMissing(inbox.PriorityUrgent), expected.listed.Fingerprint())
		if need := d.rateOffer(expected.listed); need != expected.need || isMissing != (need == inbox.NeedListed) {
			t.Errorf("the %s message has need %d, and is requested: %t; expected need %d", name, need, isMissing, expected.need)
		}
	}
}

func TestUnrequestedTrafficTakesOnlyTheFixedRate(t *testing.T) {
	d := newBudgetedDesk(t, newNetworkWithNonRelay(t))
	d.Budget.ChargeBytes(inbox.TrafficFixed, 1<<30)
	d.list(d.signSingles(1, 4000)...)
	if d.tick(); len(d.listMissing(inbox.PriorityUrgent)) != 1 {
		t.Error("the desk requests no body after a burst of unrequested bytes")
	}
}

func TestSyncedHeightCoversNoSkip(t *testing.T) {
	d := newBudgetedDesk(t, newNetworkWithNonRelay(t))
	d.exhaustBudget(time.Hour)
	d.list(d.signSingles(1, 100)...)
	if d.run(time.Minute); d.log.End() != 0 || d.GetSyncedHeight() != 0 {
		t.Errorf("the log has %d entries and the synced height is %d before the replication; expected 0", d.log.End(), d.GetSyncedHeight())
	}
}

func TestRelayIgnoresItsBudget(t *testing.T) {
	d := newBudgetedDesk(t, newNetworkWithNonRelay(t))
	d.self = 0
	d.crash()
	if d.list(d.signSingles(200, 4000)...); len(d.listMissing(inbox.PriorityUrgent)) != 200 {
		t.Error("a relay requests only some listed messages")
	}
}

func TestHistoryIsSkippedByIDOnlyWhenTheFloorPassesIt(t *testing.T) {
	d := newBudgetedDesk(t, newNetworkWithNonRelay(t))
	d.exhaustBudget(time.Hour)
	missed := d.signer.List(d.now.Network, d.signSingles(3, 100)...)
	d.listReplicated()
	d.receive(missed)
	d.run(time.Minute)
	d.assertLog()
	d.signer.RaiseFloor(len(d.signer.Checkpoints))
	d.list()
	if d.run(time.Minute); len(d.listSkippedIDs()) != 3 || d.log.End() != 3 {
		t.Errorf("the log has %d entries and %d skips; expected only 3 skips", d.log.End(), len(d.listSkippedIDs()))
	}
}

func TestDeclinedMessageCountsAsPooledOnceMostLinksOfferIt(t *testing.T) {
	d := newBudgetedDesk(t, newNetworkWithNonRelay(t))
	offered := d.signSingles(1, 100)[0]
	for index, holderBit := range []uint64{1, 2, 2, 1, 4} {
		if d.DeclineOffer(d.now.Local, d.GetKey(offered.Fingerprint()), false, holderBit, 3); d.IsPooled(offered.ID()) != (index == 4) {
			t.Fatalf("IsPooled is %t after offer %d", d.IsPooled(offered.ID()), index)
		}
	}
	if d.receive(d.signer.Reject(d.now.Network, offered, chain.ReasonOrphan)); d.IsPooled(offered.ID()) {
		t.Error("IsPooled is true after a rejection")
	}
}

// Colluders replay any version at any time, while the desk crashes, changes its budget and meets new epochs.
func TestEachListedMessageIsDeliveredOrSkippedOnceAndInOrder(t *testing.T) {
	network, skipCount := newNetworkWithNonRelay(t), 0
	var versions []*message.Message
	for source, count := newDeskOf(t, network), 1; count <= 4; count++ {
		versions = append(versions, slices.Concat(source.newChannel().SignVersions(hour, hour+1, count))...)
	}
	propertytest.Check(t, func(t *rapid.T) {
		d := newBudgetedDesk(t, network)
		drawVersions := rapid.SliceOfN(rapid.SampledFrom(versions), 1, 8).Draw
		t.Repeat(map[string]func(*rapid.T){
			"add":     func(t *rapid.T) { d.add(drawVersions(t, "added")...) },
			"list":    func(t *rapid.T) { d.listReplicated(drawVersions(t, "listed")...) },
			"exhaust": func(*rapid.T) { d.exhaustBudget(time.Minute) },
			"run":     func(*rapid.T) { d.run(16 * time.Second) },
			"runWithoutSync": func(*rapid.T) {
				for range 21 * time.Second / tickInterval {
					d.tick()
				}
			},
			"crash": func(t *rapid.T) {
				d.log.Crash(rapid.IntRange(0, int(d.log.End()-d.log.SyncedEnd())).Draw(t, "keptCount"))
				d.downloadRate = rapid.SampledFrom([]float64{1e5, 0}).Draw(t, "downloadRate")
				d.crash()
			},
			"startEpoch": func(t *rapid.T) {
				d.HandleEpoch(d.now, d.signer.StartEpoch(rapid.IntRange(int(d.signer.Epoch.Base.Height), len(d.signer.Checkpoints)).Draw(t, "keptCount")))
			},
		})
		d.listReplicated(versions...)
		for _, checkpoint := range d.signer.Checkpoints {
			_ = d.HandleCheckpoint(d.now, checkpoint) // An empty one of a retired term is invalid.
		}
		d.add(versions...)
		d.run(5 * time.Second)
		ids, sequences := d.listSkippedIDs(), map[message.Tag]uint32{}
		skipCount += len(ids)
		for position := range d.log.End() {
			if gap, _ := d.log.ReadGap(position); gap.IsChannelGap() {
				sequences[gap.Tag] = max(sequences[gap.Tag], gap.Sequence)
			} else if next := d.log.GetMessage(position); next != nil {
				if sequences[next.Tag()]++; next.Sequence() != sequences[next.Tag()] {
					t.Fatalf("entry %d has sequence %d; expected %d", position, next.Sequence(), sequences[next.Tag()])
				}
				ids = append(ids, next.ID())
			}
		}
		isAbsent := func(listed *message.Message) bool { return !slices.Contains(ids, listed.ID()) }
		if len(ids) != len(d.signer.Listed) || slices.ContainsFunc(d.signer.Listed, isAbsent) {
			t.Fatalf("the log has %d deliveries and skips; expected one for each of %d listings", len(ids), len(d.signer.Listed))
		}
	})
	if skipCount == 0 {
		t.Error("no history had a skip")
	}
}

func TestLateCheckpointOfAPredecessorDoesNotRestartTheDeadline(t *testing.T) {
	d := newBudgetedDesk(t, newNetworkWithNonRelay(t))
	d.exhaustBudget(time.Hour)
	messages := d.newChannel().SignMany(hour, 1001)
	missed := d.signer.List(d.now.Network, messages[:1000]...)
	d.listReplicated(messages[1000])
	d.add(messages[1000])
	d.run(20 * time.Second)
	d.receive(missed)
	d.run(6 * time.Second)
	d.assertLog(append(make([]*message.Message, 1001), messages[1000])...)
}

func TestDeclinedMessageLeavesThePoolAfterAGapLikeAFetchedOne(t *testing.T) {
	d := newBudgetedDesk(t, newNetworkWithNonRelay(t))
	messages := d.signSingles(2, 100)
	declined, fetched := messages[0], messages[1]
	d.DeclineOffer(d.now.Local, d.GetKey(declined.Fingerprint()), false, 1, 1)
	d.add(fetched)
	d.listBelowFloor(messages...)
	for _, expected := range []bool{true, false} {
		if d.runWithHeads(40 * time.Second); d.IsPooled(declined.ID()) != expected || d.IsPooled(fetched.ID()) != expected {
			t.Errorf("IsPooled is %t for the declined message, and %t for the fetched one; expected %t", d.IsPooled(declined.ID()), d.IsPooled(fetched.ID()), expected)
		}
	}
}

func TestRestartedDeskNamesEveryMissedMessageWhoseCheckpointItHas(t *testing.T) {
	network := newNetworkWithNonRelay(t)
	propertytest.Check(t, func(t *rapid.T) {
		d := newBudgetedDesk(t, network)
		channel := d.newChannel()
		t.Repeat(map[string]func(*rapid.T){
			"list": func(t *rapid.T) {
				messages := append(channel.SignMany(hour, 2), d.signSingles(1, 100)...)
				d.add(rapid.SliceOfN(rapid.SampledFrom(messages), 0, 3).Draw(t, "added")...)
				d.listReplicated(messages...)
				d.run(time.Second)
			},
			"run": func(*rapid.T) {
				d.exhaustBudget(time.Minute)
				d.run(21 * time.Second)
			},
			"tick": func(*rapid.T) { d.tick() },
			"crash": func(t *rapid.T) {
				failureBits := rapid.Uint16().Draw(t, "failureBits")
				d.log.SetReadFault(func() bool {
					failureBits >>= 1
					return failureBits&1 != 0
				})
				for d.crash(); d.IsRestoring(); { // It would ignore a checkpoint until then.
					d.tick()
				}
			},
			"raiseFloor": func(*rapid.T) {
				d.list()
				d.signer.RaiseFloor(len(d.signer.Checkpoints))
				d.list()
			},
		})
		d.run(time.Minute)
		for position := range d.log.End() {
			if gap, isGap := d.log.ReadGap(position); isGap && !gap.IsSkip() && !gap.RepeatsSkip() {
				t.Fatalf("entry %d is the gap %+v; expected only skips", position, gap)
			}
		}
	})
}

func TestDeskThatBecomesARelayDoesNotClaimItsSkips(t *testing.T) {
	d := newBudgetedDesk(t, newNetworkWithNonRelay(t))
	d.exhaustBudget(time.Hour)
	d.listReplicated(d.signSingles(3, 100)...)
	d.run(21 * time.Second)
	d.self = 0
	d.crash()
	fetched := d.signSingles(2, 100)
	d.add(fetched...)
	d.listReplicated(fetched...)
	for range 2 {
		d.run(time.Minute)
		if held, expected := d.GetHeldRanges()[0], (chain.Range{First: 3, End: 5}); held != expected || len(d.listSkippedIDs()) != 3 {
			t.Errorf("the relay claims %v after %d skips; expected %v", held, len(d.listSkippedIDs()), expected)
		}
		d.crash()
	}
}

// Five of eight links offer a message. One of those is replaced, and the other four repeat their offers.
func TestDeclinedMessageCountsAsPooledOnlyWhileMostOfThePresentLinksOfferIt(t *testing.T) {
	for _, isSpread := range []bool{false, true} {
		d := newBudgetedDesk(t, newNetworkWithNonRelay(t))
		offered := d.signSingles(1, 100)[0]
		offerOn := func(holderBits ...uint64) {
			for _, holderBit := range holderBits {
				d.DeclineOffer(d.now.Local, d.GetKey(offered.Fingerprint()), false, holderBit, 5)
			}
		}
		for index := range 8 {
			d.AddHolder(d.now.Local, 1<<index, 8)
		}
		offerOn(1, 2, 4, 8, 16)
		d.runWithHeads(2 * time.Minute)
		d.RemoveHolder(1)
		d.AddHolder(d.now.Local, 1, 8)
		if d.runWithHeads(30 * time.Second); !d.IsPooled(offered.ID()) {
			t.Fatal("IsPooled is false before the new link has had the time to offer its pool")
		}
		if offerOn(2, 4, 8, 16); isSpread {
			offerOn(1)
		}
		if d.runWithHeads(time.Minute); d.IsPooled(offered.ID()) != isSpread {
			t.Errorf("IsPooled is %t; expected %t", !isSpread, isSpread)
		}
	}
}

func TestMessageThatOnlyFiveColludersHaveOfferedStopsCountingAsPooled(t *testing.T) {
	d := newBudgetedDesk(t, newNetworkWithNonRelay(t))
	offered := d.signSingles(1, 100)[0]
	for index := range 8 {
		if d.AddHolder(d.now.Local, 1<<index, 8); index < 5 {
			d.DeclineOffer(d.now.Local, d.GetKey(offered.Fingerprint()), false, 1<<index, 5)
		}
	}
	var violation error
	if d.runWithHeads(2 * time.Minute); d.IsPooled(offered.ID()) {
		violation = errors.New("the message counts as pooled after 2 minutes without a verdict")
	}
	knownbug.ExpectFailure(t, "colluders-hold-declined-tip", violation)
}

func TestMessageInATimeGapStaysBehindTheChannelGapOfLaterSkips(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		d := newBudgetedDesk(t, newNetworkWithNonRelay(t))
		channel := d.newChannel().SignMany(hour, 4)
		d.listBelowFloor(channel[0])
		d.runWithHeads(5 * time.Second)
		d.exhaustBudget(time.Minute)
		d.listReplicated(channel[1:3]...)
		if d.runWithHeads(70 * time.Second); isRestarted {
			d.crash()
		}
		d.listReplicated(channel[3])
		d.add(channel[3])
		d.run(time.Minute)
		d.assertLog(nil, nil, nil, nil, channel[3])
		d.add(channel[0]) // The directories are down.
		d.run(time.Minute)
		d.assertLog(nil, nil, nil, nil, channel[3])
	}
}
