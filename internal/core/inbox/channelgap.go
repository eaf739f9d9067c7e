package inbox

import (
	"cmp"
	"maps"
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// MaxChannelGapCount bounds the channel gaps in memory. Further ones are indexed (indexedgap.go).
const MaxChannelGapCount = 1 << 15

// LimitChannelGaps returns gaps if there are at most MaxChannelGapCount, and otherwise
// that many or fewer in a new slice. It drops those that a later gap of their channel
// covers, and then the oldest. Those have expired, so their messages are rejected anyway.
func LimitChannelGaps(gaps []Gap) []Gap {
	if len(gaps) <= MaxChannelGapCount {
		return gaps
	}
	latest := indexChannelGaps(gaps)
	kept := slices.DeleteFunc(slices.Clone(gaps), func(gap Gap) bool {
		isLatest := latest[gap.Tag] == gap
		if isLatest {
			delete(latest, gap.Tag) // an equal gap may follow
		}
		return !isLatest
	})
	slices.SortStableFunc(kept, func(a, b Gap) int { return cmp.Compare(a.Hour, b.Hour) })
	return slices.Clone(kept[max(len(kept)-MaxChannelGapCount, 0):])
}

// indexChannelGaps returns each channel's gap with the highest sequence number.
func indexChannelGaps(gaps []Gap) map[message.Tag]Gap {
	latest := map[message.Tag]Gap{}
	for _, gap := range gaps {
		if gap.Sequence > latest[gap.Tag].Sequence {
			latest[gap.Tag] = gap
		}
	}
	return latest
}

// reserveChannelGap reports whether there is room for another gap. Any member can fill
// the table with expired ones, so those give way.
func (inbox *Inbox) reserveChannelGap(now clock.Network) bool {
	firstLiveHour := max(inbox.GetFirstLiveHour(now), inbox.log.FirstIndexedHour())
	if len(inbox.channelGaps) >= MaxChannelGapCount && !inbox.isTimeDoubtful && firstLiveHour != inbox.fullHour {
		if inbox.dropChannelGapsBefore(firstLiveHour); len(inbox.channelGaps) >= MaxChannelGapCount {
			inbox.fullHour = firstLiveHour
		}
	}
	return len(inbox.channelGaps) < MaxChannelGapCount
}

func (inbox *Inbox) dropChannelGapsBefore(hour message.Hour) {
	maps.DeleteFunc(inbox.channelGaps, func(_ message.Tag, gap Gap) bool { return gap.Hour < hour })
}
