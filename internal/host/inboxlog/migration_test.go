package inboxlog

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/host/diskformat"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/rostertest"
)

// upgradeDesk restarts the desk from a manifest of version 1 that precedes its last segment's entries, as after a kill.
func (d *desk) upgradeDesk(completeUntil, missedUntil clock.Network) {
	advanceTime(time.Second)
	killStore(d.t, d.Store, d.files)
	d.files.ModifyFile(d.log.getPath(manifestName), func(data []byte) []byte {
		root, err := decodeManifest(testNetwork, data[:len(data)/manifestCopyCount])
		require.NoError(d.t, err)
		data = append(byteOrder.AppendUint32([]byte(manifestFormat.Magic), 1), testNetwork[:]...)
		data = diskformat.AppendValue(data, manifestHeaderV1{Salt: root.Salt, CompleteUntil: completeUntil, MissedUntil: missedUntil})
		return diskformat.AppendChecksum(diskformat.AppendList(diskformat.AppendList(diskformat.AppendList(diskformat.AppendList(data, root.epochs), root.segments), root.keyFiles), []inbox.Gap{}), 0, 0)
	})
	d.Store = openStore(d.t, testDirectory, d.options)
	d.startInbox()
}

func TestUpgradedDeskDeliversNothingBehindItsChannelGaps(t *testing.T) {
	for _, isIndexed := range []bool{false, true} {
		runDesk(t, func(t *testing.T, d *desk) {
			channel := signChannel("a1", "a2", "a3", "a4", "a5")
			gap := inbox.Gap{Tag: channel[0].Tag(), Sequence: 3, Hour: deskHour}
			for serial := uint64(0); isIndexed && serial < 20_000; serial++ {
				other := inbox.Gap{Sequence: 1, Hour: deskHour}
				byteOrder.PutUint64(other.Tag[:], serial)
				d.Log().AppendGap(other, d.now.Network)
				gap.From = 1
			}
			d.Log().AppendMessage(channel[0], d.now.Network)
			d.Log().AppendGap(gap, d.now.Network)
			d.Log().AppendMessage(channel[3], d.now.Network)
			advanceTime(time.Second)
			cursor := d.EndCursor()
			d.upgradeDesk(d.now.Network, d.now.Network*gap.From)
			d.addMessages(channel[:4]...)
			d.requireEntries(cursor, "")
			d.header.Import = chain.Import{End: 5}
			d.listMessages(channel...)
			d.requireEntries(cursor, "a5")
			require.Equal(t, "missing count", d.inbox.CountMissing(), 0)
			require.Equal(t, "IsMatched", d.Log().StoredProgress().Migrated.IsMatched, true)
		})
	}
}

func TestEarlierTimeGapSetsTheBar(t *testing.T) {
	runDesk(t, func(_ *testing.T, d *desk) {
		d.upgradeDesk(d.now.Network, d.now.Network)
		d.addMessages(signChannel("replay")...)
		d.requireEntries("", "")
	})
}

func TestFloorWithinTheImportGivesAGapOnlyToADeskThatWasAbsent(t *testing.T) {
	for absence, expected := range map[time.Duration]string{0: "", 2 * time.Hour: "missed:0", 48 * time.Hour: "missed:0"} {
		runDesk(t, func(_ *testing.T, d *desk) {
			d.upgradeDesk(d.now.Network.Add(-absence), 0)
			d.signCheckpoint(nil, signChannel("imported")...)
			d.header.Floor, d.header.FloorTime = 1, d.now.Network.Add(-time.Hour)
			d.header.Import = chain.Import{End: 1, From: d.now.Network.Add(-24 * time.Hour)}
			d.listMessages()
			d.requireEntries("", expected)
		})
	}
}

func TestUpgradeUnderPermanentTokensGivesAGapOnceMostRelaysFollowTheChain(t *testing.T) {
	runDesk(t, func(t *testing.T, d *desk) {
		d.Log().AppendMessage(signChannel("earlier")[0], d.now.Network)
		d.network.Roster = rostertest.NewRosterWithTokens(t, 4, roster.TokenKey{Modulus: [256]byte{0x80}}, func(parameters *roster.Parameters) { parameters.TokenThresholdPercent = 0 })
		d.upgradeDesk(d.now.Network, 0)
		d.listMessages()
		d.requireEntries("", "earlier")
		d.header.ReplicatedHeight = d.header.Height
		d.listMessages()
		d.requireEntries("", "earlier missed:0")
	})
}

func TestUpgradedDeskSpendsItsTokensOnWhatTheImportLacks(t *testing.T) {
	runDesk(t, func(t *testing.T, d *desk) {
		channel := signChannel("a1", "a2", "a3")
		for _, logged := range channel {
			d.Log().AppendMessage(logged, d.now.Network)
		}
		d.network.Roster = rostertest.NewRosterWithTokens(t, 4, roster.TokenKey{Modulus: [256]byte{0x80}}, func(parameters *roster.Parameters) { parameters.TokenThresholdPercent = 0 })
		d.upgradeDesk(d.now.Network, 0)
		d.listMessages()
		d.listMessages()
		d.addMessages(channel[0].WithToken(message.Token{Key: [32]byte{99}})) // Another desk has had its turn.
		require.Equal(t, "pooled count", d.inbox.CountPooled(), 1)
		d.tokenCount = 5
		for range 3 {
			d.listMessages()
		}
		require.Equal(t, "pooled count", d.inbox.CountPooled(), 3)
		require.Equal(t, "token count", d.tokenCount, 3)
		d.listMessages(channel...)
		d.requireEntries("", "a1 a2 a3 missed:0")
	})
}

func TestUpgradedDeskWithoutTokensOffersWhatTheImportLacksBeforeItExpires(t *testing.T) {
	runDesk(t, func(t *testing.T, d *desk) {
		d.Log().AppendMessage(signChannel("earlier")[0], d.now.Network)
		d.network.Roster = rostertest.NewRosterWithTokens(t, 4, roster.TokenKey{Modulus: [256]byte{0x80}}, func(parameters *roster.Parameters) { parameters.TokenThresholdPercent = 0 })
		d.upgradeDesk(d.now.Network, 0)
		pooledCount := 0
		for round := range 20 {
			if round == 10 {
				d.header.FirstOpenHour, d.tokenCount = deskHour+1, 5
			}
			d.listMessages()
			pooledCount += d.inbox.CountPooled()
		}
		var violation error
		if pooledCount == 0 {
			violation = errors.New("the entry's hour has closed before any desk has offered it")
		}
		knownbug.ExpectFailure(t, "early-importer-misses-tips", violation)
	})
}

func TestUpgradedDeskPoolsEveryEntryThatTheImportLacks(t *testing.T) {
	const entryCount = 40_000
	runDesk(t, func(t *testing.T, d *desk) {
		imported, unlisted := signChannel("imported")[0], map[message.Fingerprint]*message.Message{}
		d.Log().AppendMessage(imported, d.now.Network)
		for serial := range entryCount {
			logged := newMessage(serial, deskHour, 1)
			d.Log().AppendMessage(logged, d.now.Network)
			unlisted[logged.Fingerprint()] = logged
		}
		d.network.Roster = rostertest.NewRosterWithTokens(t, 4, roster.TokenKey{Modulus: [256]byte{0x80}}, func(parameters *roster.Parameters) { parameters.MaxBroadcastRate = 8000 })
		d.upgradeDesk(d.now.Network, 0)
		d.header.Import.End = 1
		d.listMessages(imported)
		for round := 0; len(unlisted) > 0 && round < 200; round++ {
			switch round {
			case 2: // Token mode drops the pooled entries.
				d.header.TokenMode = chain.TokensEnforced
				d.listMessages()
				d.runFor(time.Second)
				require.Equal(t, "pooled count", d.inbox.CountPooled(), 0)
				d.header.TokenMode = chain.TokensOff
			case 10:
				killStore(t, d.Store, d.files)
				d.Store = openStore(t, testDirectory, d.options)
				d.startInbox()
			}
			var pooled []*message.Message
			for _, entry := range d.inbox.ListEntries(0) {
				if body := unlisted[entry.Fingerprint]; entry.IsPooled() && body != nil {
					pooled = append(pooled, body)
					delete(unlisted, entry.Fingerprint)
				}
			}
			require.Equal(t, "the imported entry is pooled", d.inbox.IsPooled(imported.ID()), false)
			require.Equal(t, "the pooled entries fit into one checkpoint", len(pooled) <= chain.MaxVerdictCount, true)
			d.applyCheckpoint(d.signCheckpoint(nil, pooled...))
		}
		require.Equal(t, "count of entries that were never pooled", len(unlisted), 0)
	})
}
