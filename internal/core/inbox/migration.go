package inbox

import (
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// After an upgrade from a release without checkpoints, the first positions are those of one directory's
// earlier log (chain.Import). Slots match them to this node's earlier entries by the log's keys.

const (
	// spreadTime is the most by which the append times of one message differ among the nodes of such a release.
	spreadTime = 30 * time.Second
	// Each sweep pools this fraction of a second's max_broadcast_rate. All nodes take the oldest unlisted entries,
	// so a checkpoint lists about that many, and they start no token mode.
	offerRateDivisor = 16
	// While tokens are permanent, the members take turns of a second instead, so that no two spend a token on one entry. A turn
	// takes a quarter of a full stock, so its size does not show whether the member has spent tokens on its own messages.
	maxTurnCount = 16
	// maxOfferScanCount bounds the entries that one sweep reads.
	maxOfferScanCount = 1 << 15
	// fullGapTableCount is half the capacity of that release's table of channel gaps, because a full one loses those that expire.
	fullGapTableCount = 1 << 14
)

// restoreMigration follows restoreProgress.
func (inbox *Inbox) restoreMigration() {
	migrated := &inbox.migrated
	if migrated.MissedUntil != 0 {
		inbox.barHour = max(inbox.barHour, getHourAfter(migrated.MissedUntil))
	}
	for _, gap := range migrated.ChannelGaps {
		if inbox.skippedSequences == nil {
			inbox.skippedSequences = map[message.Tag]uint32{}
		}
		inbox.skippedSequences[gap.Tag] = max(inbox.skippedSequences[gap.Tag], gap.Sequence)
	}
}

func (migrated Migrated) clone() Migrated {
	migrated.Offered = slices.Clone(migrated.Offered)
	return migrated
}

// getEntryRange returns the element of Migrated.Offered for a log position. It is empty for one of this release.
func (inbox *Inbox) getEntryRange(logged Position) chain.Range {
	return chain.Range{First: chain.Position(logged), End: chain.Position(min(logged+1, inbox.migrated.LogEnd))}
}

// findUnoffered returns the first run of earlier entries that is not in Migrated.Offered.
func (inbox *Inbox) findUnoffered() chain.Range {
	return inbox.migrated.Offered.FindMissing(0).Intersect(chain.Range{End: chain.Position(inbox.migrated.LogEnd)})
}

// IsOfferingUnimported reports whether more entries of the earlier release are about to be matched or pooled.
func (inbox *Inbox) IsOfferingUnimported() bool {
	return !inbox.findUnoffered().IsEmpty() && inbox.GetTokenMode(inbox.now) == chain.TokensOff
}

// offerUnimported pools the next entries that the import lacks. The earlier release may have accepted any number of them after the importer's upgrade.
func (inbox *Inbox) offerUnimported() {
	head, maxRate := inbox.Chain.Head(), int(inbox.Roster.Parameters.MaxBroadcastRate)
	if !inbox.migrated.IsMatched || inbox.GetCompleteEnd() < head.ReplicatedEnd {
		return
	}
	uselessEnd := inbox.Log.Start()
	if len(inbox.gaps) > 0 { // An unmatched entry may then be listed all the same.
		uselessEnd = inbox.Log.End()
	}
	inbox.migrated.Offered.Add(chain.Range{End: chain.Position(min(uselessEnd, inbox.migrated.LogEnd))})
	maxCount := min(inbox.CountPooled()+maxRate/offerRateDivisor+1, maxRate)
	switch {
	case inbox.areTokensPermanent() && inbox.hasTurn():
		maxCount = min(maxCount, inbox.CountPooled()+maxTurnCount)
	case inbox.GetTokenMode(inbox.now) != chain.TokensOff:
		maxCount = 0
	}
	var fingerprints [256]message.Fingerprint
	for range maxOfferScanCount / len(fingerprints) {
		unoffered := inbox.findUnoffered()
		if unoffered.IsEmpty() {
			return
		}
		count, err := inbox.Log.ReadFingerprints(Position(unoffered.First), fingerprints[:min(unoffered.Count(), uint64(len(fingerprints)))])
		for offset, fingerprint := range fingerprints[:count] {
			logged := Position(unoffered.First) + Position(offset)
			if fingerprint != (message.Fingerprint{}) && fingerprint.Hour >= max(head.FirstOpenHour, message.GetHour(head.Import.From)) {
				if inbox.CountPooled() >= maxCount || !inbox.poolUnimported(fingerprint, logged) {
					return
				}
			}
			inbox.migrated.Offered.Add(inbox.getEntryRange(logged))
		}
		if err != nil {
			return
		}
	}
}

func (inbox *Inbox) hasTurn() bool {
	second := int64(inbox.now.Network) / int64(time.Second)
	return second%int64(inbox.Roster.MemberCount()) == int64(inbox.Self) && inbox.Chain.IsFresh(inbox.now.Local)
}

// poolUnimported returns false if the entry at logged must await a read, a token or room.
func (inbox *Inbox) poolUnimported(fingerprint message.Fingerprint, logged Position) bool {
	if !inbox.areTokensPermanent() {
		inbox.restoreEarlyKey(EarlyKey{fingerprint, logged, true})
		return true
	}
	body, err := inbox.Log.ReadMessage(logged)
	if body == nil {
		return err == nil
	}
	if body = inbox.AttachToken(body); body == nil { // The first appointment has voided the earlier release's tokens.
		return false
	}
	inbox.restoreEarlyKey(EarlyKey{Fingerprint: fingerprint, Position: logged})
	return inbox.addToPool(inbox.GetKey(fingerprint), body) != ResultRefused
}

// isUnoffered reports whether the entry at logged is one of the earlier release that this node knows to be unlisted.
func (inbox *Inbox) isUnoffered(logged Position) bool {
	return logged < inbox.migrated.LogEnd && inbox.migrated.IsMatched && !inbox.migrated.Offered.Contains(chain.Position(logged))
}

// getHourAfter returns the first hour that no message can have which was logged until loggedUntil.
func getHourAfter(loggedUntil clock.Network) message.Hour { return message.GetHour(loggedUntil) + 2 }

// wasCompleteAt reports whether the earlier release had everything that another node had logged until loggedUntil.
func (inbox *Inbox) wasCompleteAt(loggedUntil clock.Network) bool {
	return loggedUntil.Add(spreadTime) <= inbox.migrated.CompleteUntil
}

// isMigrating reports whether the import may still need the earlier entries.
func (inbox *Inbox) isMigrating() bool { return inbox.migrated.LogEnd > 0 && !inbox.migrated.IsMatched }

// finishMigration acts once, when all imported positions are done. A node that has joined later gets the gap too.
func (inbox *Inbox) finishMigration() {
	head := inbox.Chain.Head()
	if inbox.migrated.IsMatched || !inbox.isMigrating() && head.Import.From == 0 || head.Epoch == 0 || head.Import.IsOpen || inbox.GetCompleteEnd() < head.Import.End {
		return
	}
	// Here tokens limit how much of what the import lacks can be offered before it expires.
	// The earlier release may have accepted messages until most relays followed the chain.
	if inbox.isMigrating() && inbox.areTokensPermanent() {
		if head.ReplicatedHeight == 0 {
			return
		}
		inbox.appendGapSinceUpgrade(head.Time)
	}
	hasLaterGap := inbox.gaps.Contains(max(head.Import.End, 1) - 1)
	if from := head.Import.From; from != 0 && !inbox.wasCompleteAt(from) && !hasLaterGap {
		inbox.barHour = max(inbox.barHour, getHourAfter(from))
		inbox.appendGapSinceUpgrade(from)
	}
	inbox.migrated.IsMatched = true
	inbox.saveProgress(true)
}

func (inbox *Inbox) appendGapSinceUpgrade(until clock.Network) {
	inbox.appendGap(Gap{From: max(min(inbox.migrated.CompleteUntil.Add(-spreadTime), until), 0), Until: until})
}

// isBehindMigratedGap reports whether the earlier release has told readers that it will never deliver candidate.
func (inbox *Inbox) isBehindMigratedGap(candidate *message.Message) (bool, error) {
	if candidate.Sequence() <= inbox.skippedSequences[candidate.Tag()] {
		return true, nil
	}
	if len(inbox.skippedSequences) < fullGapTableCount {
		return false, nil
	}
	// When its table was full, it kept only a key for the gap's tag, and only in the hours of its time gaps.
	var gapEnd Position
	endHour := getHourAfter(inbox.migrated.MissedUntil)
	for hour := max(candidate.Hour(), inbox.GetRenewalSpan()) - inbox.GetRenewalSpan(); hour < min(endHour, message.GetHour(inbox.now.Network)+2); hour++ {
		position, isLogged, err := inbox.Log.Find(inbox.GetKey(message.NewFingerprint(hour, message.ID(candidate.Tag()))))
		if err != nil {
			return false, err
		}
		if isLogged {
			gapEnd = max(gapEnd, position+1)
		}
	}
	if gapEnd == 0 || !candidate.HasPredecessor() {
		return gapEnd > 0, nil
	}
	found, err := inbox.findLoggedPredecessor(candidate)
	return err == nil && found.Position < gapEnd, err
}

func (inbox *Inbox) forgetMigratedGapsBefore(hour message.Hour) {
	inbox.migrated.ChannelGaps = slices.DeleteFunc(slices.Clone(inbox.migrated.ChannelGaps), func(gap Gap) bool { return gap.Hour < hour })
}

// skipOmittedPredecessor is skipPredecessor for an imported message, whose predecessor the import may
// lack. It returns false until the bar is durable that keeps the channel's start from an early delivery.
func (inbox *Inbox) skipOmittedPredecessor(position chain.Position, successor *message.Message) bool {
	if position >= inbox.Chain.Head().Import.End || !successor.HasPredecessor() || successor.Sequence()-1 == inbox.skippedSequences[successor.Tag()] {
		return true
	}
	if found, err := inbox.findLoggedPredecessor(successor); found.IsLogged || err != nil {
		return found.IsLogged
	}
	inbox.barHour = max(inbox.barHour, successor.PredecessorFingerprint().Hour+1)
	return inbox.appendChannelGap(successor)
}
