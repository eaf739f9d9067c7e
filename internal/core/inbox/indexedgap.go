package inbox

import (
	"time"

	"treecast/internal/format/message"
)

// Beyond MaxChannelGapCount, a channel gap is kept only as a key in the log's index, which has no
// limit. That key has no sequence, but its position shows which messages may be at or before the
// gap: those whose predecessor was not logged after it.

// recentGapCapacity indexed gaps keep their sequence, for successors that must be downloaded again.
const recentGapCapacity = maxOrphanCount

// indexedGapMark is the From of an indexed gap.
const indexedGapMark = 1

// GetFingerprint returns the fingerprint under which Log.Find knows an indexed gap, and
// the zero Fingerprint for any other gap.
func (gap Gap) GetFingerprint() message.Fingerprint {
	if !gap.IsIndexed() {
		return message.Fingerprint{}
	}
	return getGapFingerprint(gap.Tag, gap.Hour)
}

// IsIndexed reports whether gap is a channel gap that Log.ReadChannelGaps leaves out.
func (gap Gap) IsIndexed() bool { return gap.IsChannelGap() && gap.From == indexedGapMark }

func getGapFingerprint(tag message.Tag, hour message.Hour) message.Fingerprint {
	return message.NewFingerprint(hour, message.ID(tag))
}

// getIndexedGapEnd returns the first hour that has no indexed gaps. They are limited to the hours
// of time gaps, so that other messages need no further lookups.
func (inbox *Inbox) getIndexedGapEnd() message.Hour {
	if missedUntil := inbox.log.Progress().MissedUntil; missedUntil != 0 {
		return message.GetHour(missedUntil.Add(time.Hour)) + 1
	}
	return 0
}

// findIndexedGap returns the position after the channel's latest indexed gap from firstHour on, or 0.
func (inbox *Inbox) findIndexedGap(tag message.Tag, firstHour message.Hour) (end Position, err error) {
	// An hour further ahead has no message yet, even if network time has stepped back.
	for hour := firstHour; hour < min(inbox.getIndexedGapEnd(), firstHour+inbox.GetRenewalSpan()+2*inbox.lifetimeHours+2); hour++ {
		position, isLogged, err := inbox.log.Find(inbox.GetKey(getGapFingerprint(tag, hour)))
		if err != nil {
			return 0, err
		}
		if isLogged {
			end = max(end, position+1)
		}
	}
	return end, nil
}

// checkIndexedGaps returns ResultRejected for a message at or before an indexed gap, ResultOrphaned
// for one that may be, ResultUndecided after a failed read, and otherwise ResultDelivered.
func (inbox *Inbox) checkIndexedGaps(added *message.Message) Result {
	firstHour := added.Hour()
	if added.Form() == message.FormRenewed {
		firstHour -= min(inbox.GetRenewalSpan(), firstHour)
	}
	gapEnd, err := inbox.findIndexedGap(added.Tag(), firstHour)
	switch recent, isRecent := inbox.recentGaps.Get(added.Tag()); {
	case err != nil:
		return ResultUndecided
	case gapEnd == 0, isRecent && added.Sequence()-1 == recent.Sequence:
		return ResultDelivered
	case !added.HasPredecessor():
		return ResultRejected
	}
	switch found, err := inbox.findPredecessor(added); {
	case err != nil:
		return ResultUndecided
	case !found.IsLogged:
		return ResultOrphaned
	case found.Position < gapEnd:
		return ResultRejected
	}
	return ResultDelivered
}

// getChannelGap returns the channel's latest gap whose sequence is known, or the zero Gap.
func (inbox *Inbox) getChannelGap(tag message.Tag) Gap {
	gap := inbox.channelGaps[tag]
	if recent, _ := inbox.recentGaps.Get(tag); recent.Sequence > gap.Sequence {
		return recent
	}
	return gap
}
