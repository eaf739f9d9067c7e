package archive_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/archive"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/piece"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/require"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/seedtest"
)

func TestBackfillCompletesAtTheFaultBound(t *testing.T) {
	for name, faulty := range map[string]behavior{
		"silent": behaviorSilent, "denying": behaviorDenying, "forging": behaviorForging, "dripping": behaviorDripping, "oversized": behaviorOversized,
	} {
		t.Run(name, func(t *testing.T) {
			network, desk := newTestNetwork(t, 10, nil)
			network.runFor(3*time.Second, 50)
			missed := network.missTips(10*historyDuration, 60, desk)
			holders, _ := piece.NewAssignment(network.Roster).ListHolders(1)
			network.nodes[holders[0]].behavior, network.nodes[holders[1]].behavior = faulty, faulty
			network.nodes[holders[2]].stop()
			desk.start()
			network.runUntil(40*time.Second, "complete backfill", desk.isComplete)
			desk.checkKept("", missed)
			require.Equal(t, "kept count", uint64(len(desk.kept[""])), missed.Count())
			require.Equal(t, "fetched count", desk.getBackfill().FetchedCount, missed.Count())
			require.Equal(t, "first request", desk.requests[0], piece.GetNumber(missed.End-1))
		})
	}
}

func TestBackfillUsesItsRateAndNoMore(t *testing.T) {
	network, desk := newTestNetwork(t, 20, nil)
	network.payloadSize = 4000
	missed := network.missTips(300*time.Second, 100, desk)
	for index, faulty := range []behavior{behaviorSilent, behaviorSilent, behaviorSilent, behaviorSilent, behaviorDenying, behaviorDripping} {
		network.nodes[index].behavior = faulty
	}
	desk.start()
	elapsed := network.runUntil(6*time.Minute, "complete backfill", desk.isComplete)
	if share := float64(missed.Count()) * 4000 / elapsed.Seconds() / defaultRate; share < 0.8 || float64(desk.receivedSize) > defaultRate*elapsed.Seconds() {
		t.Errorf("the payloads took %.2f of the rate, and %d bytes arrived in %v", share, desk.receivedSize, elapsed)
	}
	if idleSeconds := elapsed.Seconds() - float64(desk.receivedSize)/defaultRate; idleSeconds > 15 {
		t.Errorf("the timeouts for the faulty holders have cost %.1f s; expected at most 15 s", idleSeconds)
	}
}

func TestSlowNetworkArchivesIncompletePieces(t *testing.T) {
	network, desk := newTestNetwork(t, 10, nil)
	missed := network.missTips(5*historyDuration, 1, desk)
	desk.start()
	network.runUntil(3*time.Second, "complete backfill", desk.isComplete)
	desk.checkKept("", missed)
	require.Equal(t, "request count", len(desk.requests), 1)
}

func TestNewDeskFetchesOnlyOnRequest(t *testing.T) {
	network, desk := newTestNetwork(t, 10, nil)
	network.missTips(20*time.Second, 50, desk)
	since := network.getTime()
	searched := network.missTips(20*time.Second, 50)
	desk.storage, desk.progress.Head, desk.progress.Done = memorylog.ArchiveStorage{HandleTips: desk.storage.HandleTips}, nil, nil
	desk.start()
	network.runFor(30*time.Second, 0)
	require.Equal(t, "request count", len(desk.requests), 0)
	require.NoError(t, desk.archiver.StartSearch(network.now, "harbor", since))
	network.runUntil(10*time.Second, "complete search", func() bool { return desk.archiver.GetStatus().Search.Phase == archive.PhaseComplete })
	desk.checkKept("harbor", searched)
}

func TestSkipsAreFetched(t *testing.T) {
	network, desk := newTestNetwork(t, 10, nil)
	network.runFor(5*time.Second, 50)
	network.runFor(2*time.Second, 0)
	skipped := chain.Range{First: network.getHead().Listed.End, End: network.getHead().Listed.End + 400}
	desk.progress.SkipEnd = skipped.End
	network.runFor(10*time.Second, 50)
	network.runUntil(30*time.Second, "complete backfill", desk.isComplete)
	desk.checkKept("", skipped)
}

func TestBackfillResumesAfterCrashesAndAFullDisk(t *testing.T) {
	network, desk := newTestNetwork(t, 10, nil)
	network.payloadSize = 2000
	missed := network.missTips(60*time.Second, 100, desk)
	for range 3 {
		desk.start()
		network.runFor(2500*time.Millisecond, 0)
		desk.stop()
	}
	desk.start()
	desk.storage.IsFull = true
	network.runFor(10*time.Second, 0)
	if status := desk.getBackfill(); status.Err == nil || status.FetchedCount == 0 || len(status.Missing) != 1 {
		t.Fatalf("the status on a full disk is %+v", status)
	}
	desk.storage.IsFull = false
	network.runUntil(time.Minute, "complete backfill", desk.isComplete)
	desk.checkKept("", missed)
}

func TestLostRangeIsReportedAndCrossed(t *testing.T) {
	network, desk := newTestNetwork(t, 10, nil)
	missed, lost := network.missTips(100*time.Second, 128, desk), piece.RangeNumber(1).GetSpan()
	for _, node := range network.nodes[:10] {
		node.stop()
		maps.DeleteFunc(node.storage.Pieces, func(record archive.Record, _ *piece.Piece) bool { return lost.Contains(record.Span.First) })
		node.start()
	}
	desk.start()
	network.runUntil(10*time.Minute, "status with only the lost range", func() bool {
		status := desk.getBackfill()
		return status.Phase == archive.PhaseUnavailable && len(status.Missing) == 1 && status.Missing[0].Range == lost
	})
	desk.checkKept("", chain.Range{First: missed.First, End: lost.First}, chain.Range{First: lost.End, End: missed.End})
	span := desk.getBackfill().Missing[0]
	require.Equal(t, "duration of the lost range", span.Until.Sub(span.From), 33*time.Second)
	network.runFor(10*time.Minute, 0)
	requestCount := len(desk.requests)
	if network.runFor(10*time.Minute, 0); len(desk.requests) > requestCount+100 {
		t.Errorf("the desk has made %d further requests for the lost range", len(desk.requests)-requestCount)
	}
}

func TestArchiveExpires(t *testing.T) {
	network, desk := newTestNetwork(t, 10, func(parameters *roster.Parameters) { parameters.ArchiveS = 100 })
	missed := network.missTips(200*time.Second, 50, desk)
	desk.start()
	network.runUntil(30*time.Second, "complete backfill", desk.isComplete)
	expired := desk.getBackfill().Expired
	if len(expired) != 1 || expired[0].First != missed.First || expired[0].End > missed.End-70*50 {
		t.Fatalf("%+v has expired of %v", expired, missed)
	}
	desk.checkKept("", chain.Range{First: expired[0].End, End: missed.End})
	network.runFor(100*time.Second, 0)
	for _, node := range network.nodes {
		require.Equal(t, "stored pieces", len(node.storage.Pieces), 0)
	}
}

func TestMonthlyLimitHoldsUntilTheNextMonth(t *testing.T) {
	network, desk := newTestNetwork(t, 4, nil)
	network.payloadSize, desk.monthlyLimit = 4000, 8<<20
	missed := network.missTips(25*time.Second, 100, desk)
	for range 2 {
		desk.start()
		network.runUntil(time.Minute, "cap", func() bool { return desk.getBackfill().Phase == archive.PhaseCapped })
		network.runFor(time.Minute, 0)
		desk.stop()
	}
	if desk.receivedSize > 8<<20 || desk.receivedSize < 5<<20 {
		t.Errorf("%d bytes have arrived under a limit of 8 MiB", desk.receivedSize)
	}
	network.now = network.now.Add(time.Hour)
	desk.start()
	network.runUntil(time.Minute, "complete backfill", desk.isComplete)
	desk.checkKept("", missed)
}

func TestMonthIsTheCalendarMonth(t *testing.T) {
	for date := time.Unix(0, 0).UTC(); date.Year() < 2100; date = date.Add(24 * time.Hour) {
		require.Equal(t, date.String(), archive.GetMonth(clock.Network(date.UnixNano())), int32(12*(date.Year()-1970)+int(date.Month())-1))
	}
}

func TestHoldersRepairAfterAbsenceDamageAndReplacement(t *testing.T) {
	network, desk := newTestNetwork(t, 20, nil)
	copyCount := piece.NewAssignment(network.Roster).CopyCount
	missed := network.missTips(70*time.Second, 128, network.nodes[0], network.nodes[1], network.nodes[2], desk)
	hasAllCopies := func() bool { return network.countCopies(missed) >= copyCount }
	require.Equal(t, "presence of all copies", hasAllCopies(), false)
	for _, node := range network.nodes[:3] {
		node.start()
	}
	network.runUntil(30*time.Second, "repair after an absence", hasAllCopies)

	for _, node := range network.nodes[:4] {
		for record := range seedtest.IterateMap(node.storage.Pieces) {
			node.archiver.HandleDamage(record)
		}
	}
	require.Equal(t, "presence of all copies", hasAllCopies(), false)
	network.runUntil(30*time.Second, "repair after damage", hasAllCopies)

	for _, node := range network.nodes[:12] {
		node.stop()
		network.Roster = rostertest.SignUpdate(t, network.Operator, network.Roster, func(_ *roster.Header, members []roster.Member) []roster.Member {
			members[node.index].IsRelay, members[node.index].IsDirectory = false, false
			return members
		})
		copyCount = piece.NewAssignment(network.Roster).CopyCount
		network.runUntil(30*time.Second, "repair after a relay has left", hasAllCopies)
	}
	desk.start()
	network.runUntil(30*time.Second, "complete backfill", desk.isComplete)
	desk.checkKept("", missed)
}

func TestFullArchiveKeepsTheNewestRangesWithinItsQuota(t *testing.T) {
	network, desk := newTestNetwork(t, 4, func(parameters *roster.Parameters) { parameters.ArchiveMiB, parameters.HistoryS = 256, 8 })
	network.payloadSize = 4096
	listed := network.missTips(400*time.Second, 250, desk)
	network.nodes[0].stop()
	network.nodes[0].start()
	network.runFor(time.Minute, 0)
	for _, node := range network.nodes[:4] {
		if size := node.archiver.GetStatus().HeldSize; size > 256<<20 || len(node.requests) > 0 {
			t.Errorf("relay %d holds %d bytes, and has made %d requests", node.index, size, len(node.requests))
		}
	}
	require.Equal(t, "copies of the newest 60,000 tips", network.countCopies(chain.Range{First: listed.End - 60_000, End: listed.End}), 3)
	require.Equal(t, "copies of the first tip", network.countCopies(chain.Range{End: 1}), 0)
}

func TestHolderYieldsAFullDiskToTheLogAndLaterRepairs(t *testing.T) {
	network, _ := newTestNetwork(t, 4, nil)
	network.payloadSize = 2000
	listed := network.missTips(100*time.Second, 250)
	holders, _ := piece.NewAssignment(network.Roster).ListHolders(0)
	holder := network.nodes[holders[0]]
	fullSize := holder.sumPieceSizes()
	holder.diskSize = fullSize - 1
	network.runFor(time.Minute, 0)
	if size := holder.sumPieceSizes(); size >= fullSize || size < fullSize/2 || len(holder.requests) > 0 {
		t.Fatalf("the holder has kept %d of %d bytes, and made %d requests", size, fullSize, len(holder.requests))
	}
	holder.diskSize, network.now = 0, network.now.Add(time.Hour)
	network.runUntil(time.Minute, "repair", func() bool { return network.countCopies(listed) == len(holders) })
}

func TestHolderBoundsItsUploadsAndServesNoneUnderAnOutdatedRoster(t *testing.T) {
	network, _ := newTestNetwork(t, 4, nil)
	network.missTips(time.Second, 10)
	holders, _ := piece.NewAssignment(network.Roster).ListHolders(0)
	countUploads := func(holder roster.Index, readerCount int) (count int) {
		for index := range 100 {
			if _, isStarted := network.nodes[holder].archiver.StartUpload(roster.Index(index%readerCount), 0); isStarted {
				count++
			}
		}
		return count
	}
	require.Equal(t, "uploads to one reader", countUploads(holders[0], 1), 3)
	require.Equal(t, "uploads to many readers", countUploads(holders[1], 100), 12)
	network.nodes[holders[2]].isRosterOutdated = true
	network.runFor(2*time.Second, 0)
	require.Equal(t, "uploads under an outdated roster", countUploads(holders[2], 100), 0)
}

func TestBackfillCrossesEpochsAndOmitsVoidPositions(t *testing.T) {
	network, desk := newTestNetwork(t, 10, nil)
	desk.stop()
	for range 4 {
		network.runFor(25*time.Second, 40)
		network.signer.StartEpoch(len(network.signer.Checkpoints) - 8)
	}
	missed := chain.Range{End: network.missTips(10*time.Second, 40).End}
	require.Equal(t, "keys of the first term", len(network.signer.Epoch.Terms[0].Directories), 0)
	desk.start()
	network.runUntil(20*time.Second, "complete backfill", desk.isComplete)
	desk.checkKept("", missed)
}

func TestAnchorRefusesABranchThatStolenKeysHaveSigned(t *testing.T) {
	network, desk := newTestNetwork(t, 10, nil)
	missed := network.missTips(20*time.Second, 64, desk)
	thief := chaintest.NewSigner(network.Roster.NetworkID(), network.Operator)
	forged := map[piece.Number]*piece.Piece{}
	for number := range piece.GetNumber(missed.End) {
		var messages []*message.Message
		for position := number.GetSpan().First; position < number.GetSpan().End; position++ {
			messages = append(messages, messagetest.NewUnsigned(network.Roster.NetworkID(), int(position), 0, 20))
		}
		forged[number] = &piece.Piece{First: number.GetSpan().First, Checkpoints: []*chain.Checkpoint{thief.List(network.getTime(), messages...)}, Messages: messages}
		require.NoError(t, forged[number].Verify(network.Roster.NetworkID(), network.signer.Epoch))
	}
	holders, _ := piece.NewAssignment(network.Roster).ListHolders(0)
	for _, holder := range holders[1:] {
		pieces := network.nodes[holder].storage.Pieces
		for _, record := range slices.Collect(maps.Keys(pieces)) {
			pieces[record] = forged[piece.GetNumber(record.Span.First)]
		}
	}
	desk.start()
	network.runUntil(20*time.Second, "complete backfill", desk.isComplete)
	desk.checkKept("", missed)
}
