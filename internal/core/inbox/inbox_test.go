package inbox_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/rostertest"
)

func TestOnlyAFirstMessageIsDeliveredBeforeItsListing(t *testing.T) {
	d := newDesk(t)
	messages := d.newChannel().SignMany(hour, 3)
	d.add(messages[2], messages[1], messages[0], messages[0])
	d.run(9 * time.Second)
	d.assertLog(messages[0])
	d.list(messages...)
	if d.assertLog(messages...); d.CountPooled() != 0 || d.CountMissing() != 0 || d.rateOffer(messages[1]) != inbox.NeedNone {
		t.Errorf("%d messages are pooled and %d missing", d.CountPooled(), d.CountMissing())
	}
}

func TestReplayIntoAGapIsNotDelivered(t *testing.T) {
	d := newDesk(t)
	messages := d.newChannel().SignMany(hour, 2)
	d.listBelowFloor(messages[0])
	d.list(messages[1])
	d.add(messages[1])
	d.run(time.Second)
	d.crash()
	d.add(messages[0])
	d.runWithHeads(62 * time.Second)
	d.assertLog(nil, nil, messages[1])
	if gap, _ := d.log.ReadGap(1); gap.Tag != messages[0].Tag() || gap.Sequence != 1 || d.IsPooled(messages[0].ID()) {
		t.Errorf("the second gap is %+v, or the replay is still pooled", gap)
	}
}

func TestSuccessorAwaitsADurableGap(t *testing.T) {
	d := newDesk(t)
	messages := d.newChannel().SignMany(hour, 2)
	d.listBelowFloor(messages[0])
	d.list(messages[1])
	d.add(messages[1])
	d.tick()
	d.tick()
	d.assertLog(nil)
}

func TestDeliveredPredecessorCausesNoChannelGap(t *testing.T) {
	d := newDesk(t)
	idle := d.newChannel()
	first := idle.Sign(hour, "first")
	d.add(first)
	d.list(first)
	d.now.Network = (hour + 100).Start()
	d.signer.Next.FirstOpenHour = hour + 76
	d.listBelowFloor(d.newChannel().Sign(hour+99, "missed"))
	d.run(2 * time.Second)
	second := idle.Sign(hour+100, "second")
	d.add(second)
	d.list(second)
	d.assertLog(first, nil, second)
}

func TestEarlyKeyOutlastsItsEntryAndTheKeyFiles(t *testing.T) {
	d := newDesk(t)
	originals, renewed := d.newChannel().SignVersions(hour, hour+1, 1)
	d.add(originals...)
	d.receive(d.signer.Reject(d.now.Network, originals[0], chain.ReasonHour))
	d.run(time.Minute)
	d.log.RetainLast(0)
	d.log.LoseRemovedKeys()
	d.log.Sync()
	d.crash()
	d.list(renewed...)
	d.add(renewed[0], originals[0])
	d.run(time.Minute)
	if d.assertLog(originals[0], nil); d.log.Start() != 1 || d.CountMissing() != 0 {
		t.Errorf("the log starts at %d, and lacks %d; expected one removed entry and its replica", d.log.Start(), d.CountMissing())
	}
	d.assertServes(renewed[0])
}

func TestOnlyTheListedBranchOfAForkIsDelivered(t *testing.T) {
	d := newDesk(t)
	channel := d.newChannel()
	first, restored := channel.Sign(hour, "first"), *channel
	listed, other := channel.Sign(hour, "listed"), restored.Sign(hour, "other")
	d.add(first, other, listed)
	d.list(first, listed)
	d.receive(d.signer.Reject(d.now.Network, other, chain.ReasonSequenceTaken))
	d.run(time.Minute)
	d.assertLog(first, listed)
}

func TestOrphanStaysPooledOnlyWithItsPredecessor(t *testing.T) {
	d := newDesk(t)
	messages, orphan := d.newChannel().SignMany(hour, 2), d.newChannel().SignMany(hour, 2)[1]
	d.add(messages[0], messages[1], orphan)
	d.receive(d.signer.Reject(d.now.Network, messages[1], chain.ReasonOrphan), d.signer.Reject(d.now.Network, orphan, chain.ReasonOrphan))
	if d.IsPooled(orphan.ID()) || d.rateOffer(orphan) != inbox.NeedNone {
		t.Error("an orphan that was set aside is pooled or downloaded again")
	}
	d.run(11 * time.Second)
	d.assertLog(messages[0])
	d.list(messages...)
	d.assertLog(messages...)
}

func TestPredecessorsOfANewMessagePrecedeTheHistory(t *testing.T) {
	d := newDesk(t)
	messages := d.newChannel().SignMany(hour, 3)
	for _, listed := range messages[:2] {
		d.signer.List(d.now.Network, d.newChannel().SignMany(hour, chain.MaxVerdictCount)...)
		d.signer.List(d.now.Network, listed)
	}
	d.list(messages[2])
	if unopened := d.ListUnopenedPredecessors(); len(unopened) != 1 || d.signer.Listed[unopened[0]] != messages[1] {
		t.Fatalf("the positions %v hold up new messages", unopened)
	}
	d.receive(d.signer.Checkpoints...)
	expected := []message.Fingerprint{messages[0].Fingerprint(), messages[1].Fingerprint(), messages[2].Fingerprint()}
	if urgent := d.listMissing(inbox.PriorityUrgent); !slices.Equal(urgent, expected) || !d.IsFetchingHistory() {
		t.Fatalf("%d messages are urgent; expected the channel's %d", len(urgent), len(expected))
	}
	d.add(messages[2], messages[1], messages[0])
	d.assertLog(messages...)
}

func TestEndOfALongChannelDoesNotKeepItsStartOutOfMemory(t *testing.T) {
	d := newDesk(t)
	messages := d.newChannel().SignMany(hour, 2*chain.MaxVerdictCount)
	d.list(messages[:chain.MaxVerdictCount]...)
	d.list(messages[chain.MaxVerdictCount:]...)
	reversed := slices.Clone(messages)
	slices.Reverse(reversed)
	if d.add(reversed...); d.log.End() < 1024 || int(d.log.End()) == len(messages) {
		t.Fatalf("%d of %d messages were held; expected a bounded start of the channel", d.log.End(), len(messages))
	}
	d.add(reversed...)
	d.assertLog(messages...)
}

func TestSyncedHeightNeedsEveryUnreplicatedMessageOnDisk(t *testing.T) {
	d := newDesk(t)
	history, recent := d.newChannel().Sign(hour, "history"), d.newChannel().Sign(hour, "recent")
	d.signer.List(d.now.Network, history)
	d.signer.Replicate()
	d.list(recent)
	d.list()
	d.run(time.Second)
	heights := []chain.Height{d.GetSyncedHeight()}
	d.add(recent)
	heights = append(heights, d.GetSyncedHeight())
	d.log.Sync()
	if heights = append(heights, d.GetSyncedHeight()); !slices.Equal(heights, []chain.Height{0, 0, 3}) {
		t.Errorf("the height is %v before the body, before the sync and after it; expected 0, 0 and 3", heights)
	}
}

func TestRelayKeepsWhatIsPooledOrAboveTheFloor(t *testing.T) {
	d := newDesk(t)
	late, early := d.newChannel().Sign(hour, "listed late"), d.newChannel().Sign(hour, "listed early")
	assertStart := func(expected inbox.Position) {
		t.Helper()
		d.run(time.Minute)
		if d.log.RetainLast(0); d.log.Start() != expected {
			t.Fatalf("retention has removed %d entries; expected %d", d.log.Start(), expected)
		}
	}
	d.add(late, early)
	d.list(early)
	d.listBelowFloor()
	assertStart(0)
	d.list(late)
	assertStart(0)
	d.crash()
	assertStart(0)
	d.listBelowFloor()
	assertStart(2)
}

func TestCrashBeforeALongAbsenceCausesNoNeedlessGap(t *testing.T) {
	d := newDesk(t)
	delivered := d.newChannel().Sign(hour, "delivered")
	d.run(time.Second)
	d.add(delivered)
	d.list(delivered)
	d.log.Sync()
	d.crash()
	d.listBelowFloor()
	d.run(time.Minute)
	d.assertLog(delivered)
}

func TestTokenModeDropsTokenlessEntriesAndForwardsTheirRepeats(t *testing.T) {
	d := newDesk(t)
	plain := d.newChannel().Sign(hour, "plain")
	repeat, respent := plain.WithToken(message.Token{Key: [32]byte{1}}), d.newChannel().Sign(hour, "respent").WithToken(message.Token{Key: [32]byte{2}})
	d.add(plain, respent)
	d.signer.Next.TokenMode = chain.TokensEnforced
	d.list()
	if d.run(3 * time.Second); d.IsPooled(plain.ID()) || d.rateOffer(plain) != inbox.NeedNone || d.rateOffer(repeat) != inbox.NeedUnlisted {
		t.Fatal("the message is forwarded without a token, or not with one")
	}
	d.add(repeat)
	if served, _ := d.ReadEntry(d.FindPooled(d.GetKey(plain.Fingerprint()).Short)); served != repeat {
		t.Error("the repeat is served without its token")
	}
	d.list(repeat, d.newChannel().Sign(hour, "other").WithToken(respent.Token()))
	if d.assertLog(plain, respent); d.CountPooled() != 0 {
		t.Error("a message with a spent token is still pooled")
	}
	if d.run(61 * time.Second); d.GetTokenMode(d.now) != chain.TokensOff {
		t.Error("token mode outlasts a minute without checkpoints")
	}
}

func TestOrphansFillOnlyTheirPartOfThePool(t *testing.T) {
	d := newDesk(t)
	orphans := d.newChannel().SignMany(hour, 5000)[1:]
	d.add(orphans[1:]...)
	first, pooledCount := d.newChannel().Sign(hour, "first"), d.CountPooled()
	d.add(first, orphans[0].WithToken(message.Token{Key: [32]byte{1}}))
	if d.assertLog(first); pooledCount >= len(orphans)-1 || d.CountPooled() != pooledCount+2 || !d.IsPooled(orphans[1].ID()) {
		t.Errorf("%d orphans are pooled, and %d messages after two more", pooledCount, d.CountPooled())
	}
}

func TestNewEpochPoolsTheMessagesThatItVoids(t *testing.T) {
	d := newDesk(t)
	messages, other := d.newChannel().SignMany(hour, 3), d.newChannel().Sign(hour, "other")
	d.add(messages...)
	d.list(messages[0])
	d.list(messages[1:]...)
	d.HandleEpoch(d.now, d.signer.StartEpoch(1))
	if d.CountPooled() != 2 {
		t.Fatalf("%d messages are pooled again; expected 2", d.CountPooled())
	}
	d.list(other, messages[1], messages[2])
	if urgent := d.listMissing(inbox.PriorityUrgent); !slices.Equal(urgent, []message.Fingerprint{other.Fingerprint()}) {
		t.Fatalf("%d messages are missing; expected the one that took a void position", len(urgent))
	}
	d.add(other)
	d.assertLog(append(messages, other)...)
}

func TestConflictingCheckpointsStopAcceptanceUntilTheNextEpoch(t *testing.T) {
	d := newDesk(t)
	d.list(d.newChannel().Sign(hour, "listed"))
	d.signer.Replicate()
	fork := *d.signer
	d.list()
	if acceptance, exists := d.Chain.FindAcceptance(0); !exists || acceptance.Margin != acceptance.At.Sub(d.now.Network) || acceptance.Margin <= 0 {
		t.Fatalf("the acceptance is %+v, %t", acceptance, exists)
	}
	fork.Checkpoints = nil
	d.receive(fork.List(d.now.Network + 1))
	if _, exists := d.Chain.FindAcceptance(0); exists {
		t.Fatal("a position is accepted despite the conflict")
	}
	d.HandleEpoch(d.now, d.signer.StartEpoch(2))
	d.list()
	if _, exists := d.Chain.FindAcceptance(0); !exists {
		t.Error("the position is not accepted in the next epoch")
	}
}

// The floor passes the oldest message of a catch-up, which holds up all of its channel until the next gap.
func TestGapKeepsTheMessagesThatAwaitTheirPredecessor(t *testing.T) {
	d := newDesk(t)
	messages := d.newChannel().SignMany(hour, 5)
	d.list(messages[:4]...)
	d.add(messages[1], messages[2])
	d.listBelowFloor()
	d.tick()
	d.log.Sync()
	d.list(messages[4])
	d.add(messages[4])
	d.run(time.Minute)
	d.assertLog(nil, nil, messages[1], messages[2], nil, messages[4])
}

func TestGapAfterACrashStartsAfterTheReplicatedDeliveries(t *testing.T) {
	d := newDesk(t)
	d.run(time.Second)
	delivered, listedAt := d.newChannel().Sign(hour, "delivered"), d.now.Network
	d.add(delivered)
	d.list(delivered)
	d.signer.Replicate()
	unreplicated := d.newChannel().Sign(hour, "unreplicated")
	d.tick()
	d.add(unreplicated)
	d.list(unreplicated)
	d.log.Sync()
	d.crash()
	d.tick()
	d.listBelowFloor(d.newChannel().Sign(hour, "missed"))
	d.run(time.Second)
	if gap, _ := d.log.ReadGap(2); gap.From != listedAt {
		t.Errorf("the gap is %+v; expected From %d", gap, listedAt)
	}
}

func TestNewTokenKeyDropsTheEntriesThatNoDirectoryWouldTake(t *testing.T) {
	d := newDesk(t)
	setTokenKey := func(firstByte byte) {
		d.Roster = rostertest.NewRosterWithTokens(t, 4, roster.TokenKey{Modulus: [256]byte{firstByte}}, func(parameters *roster.Parameters) { parameters.TokenThresholdPercent = 0 })
	}
	earlier, later := d.newChannel().Sign(hour, "earlier"), d.newChannel().Sign(hour, "later")
	setTokenKey(0x81)
	d.tick()
	d.add(earlier.WithToken(message.Token{Key: [32]byte{1}}))
	setTokenKey(0x82)
	d.add(later.WithToken(message.Token{Key: [32]byte{2}}))
	if d.tick(); d.IsPooled(earlier.ID()) || !d.IsPooled(later.ID()) {
		t.Error("the pool does not have exactly the message with a token of the new key")
	}
}

func TestChainTimeReplacesAWrongClock(t *testing.T) {
	d := newDesk(t)
	d.list()
	headTime, current := d.now.Network, d.newChannel().Sign(hour, "current")
	d.UsesChainTime, d.now = true, clock.Instant{Local: clock.Local((hour + 1000).Start()), Network: (hour + 1000).Start()}
	d.add(current, d.newChannel().Sign(hour+1000, "future"))
	d.assertLog(current)
	if appendTime, _ := d.log.ReadAppendTime(0); appendTime != headTime {
		t.Errorf("the append time is %d; expected %d", appendTime, headTime)
	}
}

// damagedLog has lost the body of every message.
type damagedLog struct{ inbox.Log }

func (damagedLog) ReadMessage(inbox.Position) (*message.Message, error) { return nil, nil }

func TestUnreadableEntryLeavesThePoolAndIsReplacedByARepeat(t *testing.T) {
	d := newDesk(t)
	sent := d.newChannel().Sign(hour, "tip")
	d.add(sent)
	d.Log = damagedLog{d.Log}
	short := d.GetKey(sent.Fingerprint()).Short
	if served, _ := d.ReadEntry(d.FindPooled(short)); served != nil || d.IsPooled(sent.ID()) {
		t.Fatal("a message that the node cannot serve is still pooled")
	}
	d.add(sent)
	if served, _ := d.ReadEntry(d.FindPooled(short)); served != sent {
		t.Error("the repeat is not served")
	}
	d.assertLog(sent)
}

func TestMinorityWithAFastClockPostdatesNoLaterEntry(t *testing.T) {
	d := newDesk(t)
	fetched, later, trueNow := d.newChannel().Sign(hour, "from the minority"), d.newChannel().Sign(hour, "later"), d.now
	d.list(fetched)
	d.advanceTo(hour + 720)
	d.Tick(d.now, false)
	d.AddListed(d.now, fetched)
	d.now.Network = trueNow.Network
	d.tick()
	d.add(later)
	d.assertLog(fetched, later)
	var violation error
	if appendTime, _ := d.log.ReadAppendTime(1); appendTime > d.now.Network {
		violation = fmt.Errorf("an entry with proven time is dated %v ahead", appendTime.Sub(d.now.Network))
	}
	knownbug.ExpectFailure(t, "directory-postdates-its-log", violation)
}

func TestHostClockAloneDatesNoEntryAfterTheHead(t *testing.T) {
	d := newDesk(t)
	listed, headTime := d.newChannel().Sign(hour, "replayed by this node's directory"), d.now.Network
	d.list(listed)
	d.advanceTo(hour + 720)
	d.IsUnsynchronized = true
	d.Tick(d.now, false)
	d.AddListed(d.now, listed)
	if appendTime, _ := d.log.ReadAppendTime(0); appendTime != headTime {
		t.Errorf("the append time is %d; expected %d", appendTime, headTime)
	}
}
