package inboxlog

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
)

const deskHour = message.Hour(500_000)

// desk is the real inbox on the real store, with one directory whose checkpoints the test makes.
type desk struct {
	*faultyDisk
	inbox   *inbox.Inbox
	network rostertest.Network
	now     clock.Instant
	// header is that of the latest checkpoint. A test may edit it for the next.
	header     chain.Header
	tokenCount byte
}

var directoryKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func runDesk(t *testing.T, run func(*testing.T, *desk)) {
	runOnFaultyDisk(t, Options{RetentionAge: time.Minute}, func(t *testing.T, disk *faultyDisk) {
		d := &desk{faultyDisk: disk, network: rostertest.NewNetwork(t, 4, nil), header: chain.Header{Epoch: 1}}
		d.now = clock.Instant{Local: clock.Local(deskHour.Start()), Network: deskHour.Start()}
		d.startInbox()
		run(t, d)
	})
}

func (d *desk) startInbox() {
	epoch, err := chain.SignEpoch(d.network.Operator, 0, nil, chain.Header{}, chain.IndexInherited, []chain.Directory{{Key: chain.DirectoryKey(directoryKey[ed25519.SeedSize:])}})
	require.NoError(d.t, err)
	d.inbox = inbox.New(inbox.Config{Roster: d.network.Roster, Log: d.Log(), Counters: &counter.Set{}, AttachToken: d.attachToken})
	d.inbox.HandleEpoch(d.now, epoch)
	d.runFor(time.Second)
}

func (d *desk) attachToken(offered *message.Message) *message.Message {
	if d.tokenCount == 0 {
		return nil
	}
	d.tokenCount--
	return offered.WithToken(message.Token{Key: [32]byte{d.tokenCount}})
}

func (d *desk) runFor(duration time.Duration) {
	const step = 250 * time.Millisecond
	for range duration / step {
		d.now = clock.Instant{Local: d.now.Local.Add(step), Network: d.now.Network.Add(step)}
		d.inbox.Tick(d.now, true)
		advanceTime(step)
	}
}

func (d *desk) signCheckpoint(rejections []chain.Rejection, listed ...*message.Message) *chain.Checkpoint {
	var listings []chain.Listing
	for index, body := range listed {
		listings = append(listings, chain.Listing{ID: body.ID(), Hour: body.Hour(), Form: body.Form()})
		if index > 0 && body.HasPredecessor() && body.PredecessorID() == listed[index-1].ID() {
			listings[index].PredecessorDistance = 1
		}
	}
	next := d.header
	next.Height, next.Time, next.Listed.First = next.Height+2, d.now.Network, next.Listed.End // A skipped height needs no Previous.
	next.ReplicatedHeight, next.ReplicatedEnd, next.ReplicatedTime = d.header.Height, d.header.Listed.End, d.header.Time
	checkpoint := chain.NewCheckpoint(next, listings, rejections)
	d.header = checkpoint.Header
	return checkpoint.WithSignatures([]chain.Signature{checkpoint.Sign(d.network.Roster.NetworkID(), 0, directoryKey)})
}

func (d *desk) applyCheckpoint(checkpoint *chain.Checkpoint, bodies ...*message.Message) {
	require.NoError(d.t, d.inbox.HandleCheckpoint(d.now, checkpoint))
	d.runFor(time.Second)
	d.addMessages(bodies...)
}

func (d *desk) listMessages(listed ...*message.Message) {
	d.applyCheckpoint(d.signCheckpoint(nil, listed...), listed...)
}

func (d *desk) addMessages(bodies ...*message.Message) {
	for _, body := range bodies {
		d.inbox.Add(d.now, body)
	}
	d.runFor(time.Second)
}

// removeEntries moves the floor past all listings, and has retention remove the whole log.
func (d *desk) removeEntries() {
	d.header.Floor, d.header.FloorTime, d.header.BarHour = d.header.Listed.End, d.header.Time, deskHour+1
	d.runFor(2 * time.Minute)
	d.listMessages()
	require.Equal(d.t, "Start", d.Log().Start(), d.Log().End())
}

// requireEntries checks the payloads and the reasons of gaps after a cursor.
func (d *desk) requireEntries(after, expected string) {
	d.t.Helper()
	d.runFor(15 * time.Second) // for early deliveries after the verdict timeout
	entries, _, err := d.ReadEntries(after, 100)
	require.NoError(d.t, err)
	var texts []string
	for _, entry := range entries {
		if entry.Gap != nil {
			texts = append(texts, fmt.Sprintf("%v:%d", entry.Gap.Reason, entry.Gap.Missed.Sequence))
		} else {
			texts = append(texts, string(entry.Message.Payload()))
		}
	}
	require.Equal(d.t, "log", strings.Join(texts, " "), expected)
}

// signChannel returns the messages of one channel with these payloads.
func signChannel(payloads ...string) (signed []*message.Message) {
	channel := messagetest.NewChannel(testNetwork, payloads[0])
	for _, payload := range payloads {
		signed = append(signed, channel.Sign(deskHour, payload))
	}
	return signed
}

func TestListedMessagesAreDeliveredOnceWithoutAnyCopyOfTheirKeys(t *testing.T) {
	runDesk(t, func(t *testing.T, d *desk) {
		channel, fresh := signChannel("a1", "a2"), signChannel("fresh")
		d.listMessages(channel...)
		cursor := d.EndCursor()
		d.removeEntries()
		require.NoError(t, d.Close())
		d.openWithoutKeyFiles()
		for range 2 { // before and after the repair of the key file
			d.startInbox()
			d.addMessages(channel[0], channel[1], fresh[0])
			d.requireEntries(cursor, "")
			d.reopenStore()
		}
		d.startInbox()
		d.listMessages(fresh...)
		d.requireEntries(cursor, "fresh")
	})
}

func TestEarlyDeliveryIsNotRepeatedAtItsListingAfterRetentionAndKeyLoss(t *testing.T) {
	runDesk(t, func(t *testing.T, d *desk) {
		early := signChannel("early")[0]
		d.addMessages(early)
		d.requireEntries("", "early")
		cursor := d.EndCursor()
		// Only a verdict releases a pooled entry to retention.
		d.applyCheckpoint(d.signCheckpoint([]chain.Rejection{{ID: early.ID(), Hour: deskHour, Reason: chain.ReasonHour}}))
		d.removeEntries()
		killStore(t, d.Store, d.files)
		d.files.LosePower(1)
		d.openWithoutKeyFiles()
		d.startInbox()
		d.listMessages(early)
		d.requireEntries(cursor, "")
		require.Equal(t, "missing count", d.inbox.CountMissing(), 0)
	})
}

func TestCopyWhoseManifestPrecedesARemovalKeepsItsCursors(t *testing.T) {
	runDesk(t, func(t *testing.T, d *desk) {
		channel := signChannel("a1", "a2")
		d.listMessages(channel...)
		cursor := d.EndCursor()
		d.runFor(35 * time.Second)
		copied, err := diskio.ReadFile(d.files, d.log.getPath(manifestName))
		require.NoError(t, err)
		d.removeEntries()
		killStore(t, d.Store, d.files)
		d.files.ModifyFile(d.log.getPath(manifestName), func([]byte) []byte { return copied })
		d.openWithoutKeyFiles()
		d.startInbox()
		d.addMessages(channel...)
		d.listMessages(signChannel("fresh")...)
		d.requireEntries(cursor, "fresh")
	})
}

func TestNewestMessageIsFoundFirstWhicheverWayTheHistoryArrives(t *testing.T) {
	for _, isOffered := range []bool{false, true} {
		runDesk(t, func(t *testing.T, d *desk) {
			d.listMessages(signChannel("before")...)
			d.listMessages()
			missed, newest := signChannel("missed1", "missed2"), signChannel("newest")
			missedCheckpoint := d.signCheckpoint(nil, missed...)
			if d.runFor(20 * time.Second); isOffered {
				d.addMessages(newest...)
			}
			d.listMessages(newest...)
			d.applyCheckpoint(missedCheckpoint, missed...)
			d.requireEntries("", "before newest missed1 missed2")
			require.Equal(t, "order", d.listPayloadsByAge(t), "newest missed2 missed1 before")
		})
	}
}

func TestHeadReplacesAVoidCheckpointAfterARestart(t *testing.T) {
	runDesk(t, func(t *testing.T, d *desk) {
		d.listMessages(signChannel("void")...)
		first := d.inbox.Chain.Epoch()
		second, err := chain.SignEpoch(d.network.Operator, 0, first, chain.Header{}, chain.IndexInherited, first.GetTerm().Directories)
		require.NoError(t, err)
		d.inbox.HandleEpoch(d.now, second)
		d.runFor(time.Second)
		d.reopenStore()
		d.startInbox()
		d.header = chain.Header{Epoch: 2}
		d.listMessages(signChannel("valid")...)
		require.Equal(t, "epoch of the stored checkpoint", readCheckpoint(t, d.Log(), 0).Epoch, 2)
	})
}

func TestDestroyedEntryIsNotDeliveredAgain(t *testing.T) {
	runDesk(t, func(t *testing.T, d *desk) {
		destroyed, later := signChannel("destroyed")[0], signChannel("later")[0]
		d.addMessages(destroyed)
		d.addMessages(later)
		cursor := d.EndCursor()
		killStore(t, d.Store, d.files)
		for suffix, offset := range map[string]int64{segmentSuffix: segmentHeaderSize, indexSuffix: int64(diskformat.HeaderSize)} {
			d.files.ModifyFile(d.files.FindPaths(suffix)[0], func(data []byte) []byte { data[offset+4] ^= 1; return data })
		}
		d.Store = openStore(t, testDirectory, d.options)
		d.startInbox()
		d.listMessages(destroyed, later)
		entries, _, err := d.ReadEntries(cursor, 10)
		require.NoError(t, err)
		var violation error
		if len(entries) == 1 && entries[0].Message.ID() == destroyed.ID() {
			violation = errors.New("the message is delivered again")
		}
		knownbug.ExpectFailure(t, "destroyed-entry-is-delivered-again", violation)
	})
}

func TestConfirmedCheckpointOutlastsAPowerLoss(t *testing.T) {
	runDesk(t, func(t *testing.T, d *desk) {
		for seed := range uint64(8) {
			listed := signChannel(fmt.Sprint("tip ", seed))[0]
			d.addMessages(listed)
			checkpoint := d.signCheckpoint(nil, listed)
			d.applyCheckpoint(checkpoint)
			require.Equal(t, "synced height", d.inbox.GetSyncedHeight(), checkpoint.Height)
			killStore(t, d.Store, d.files)
			d.files.LosePower(seed)
			d.Store = openStore(t, testDirectory, d.options)
			require.Equal(t, "the checkpoint is stored", readCheckpoint(t, d.Log(), checkpoint.Listed.First) != nil, true)
			d.startInbox()
		}
	})
}
