package directory

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

const (
	// listingOverhead is added to the size of each message, as roster.Parameters.HistoryMiB says.
	listingOverhead = 128
	// floorStepCount is the number of steps in which the floor crosses the history's size or duration.
	floorStepCount = 128
	// maxSegmentCount bounds state.history when the parameters change.
	maxSegmentCount = 8 * floorStepCount
	// maxReplicationDelay exceeds the time from a checkpoint's Time to its replication while nothing fails.
	maxReplicationDelay = 5 * time.Second
	// maxClosingCount bounds state.closings when Time passes many hours within chain.HourClosingDelay.
	maxClosingCount = 64
)

// segment describes the listings of one or more consecutive checkpoints. Height, End, Hash and Time are those of the last.
type segment struct {
	Height          chain.Height
	End             chain.Position
	Hash            chain.Hash
	FirstTime, Time clock.Network
	Size            uint64
	// ReplicatedAt is the Time of the checkpoint that has declared it replicated, from which its age counts. postponeAges can raise it.
	ReplicatedAt clock.Network
	// BarHour exceeds the hour of each listing.
	BarHour message.Hour
	// LoggedUntil is that of the last imported batch, or 0 after the import and in an inherited segment.
	LoggedUntil clock.Network
}

// hourClosing says that the hours before FirstOpenHour close at Height.
type hourClosing struct {
	Height        chain.Height
	FirstOpenHour message.Hour
}

// inheritHistory describes the positions of the earlier epochs by the bounds that the base gives. So the
// floor passes them no earlier than it would have, and at the latest after one more history.
func (s *state) inheritHistory() {
	base := &s.header
	if base.ReplicatedEnd > base.Floor {
		s.history = []segment{{Height: base.ReplicatedHeight, End: base.ReplicatedEnd, Time: base.ReplicatedTime, ReplicatedAt: base.Time, BarHour: message.GetHour(base.ReplicatedTime) + 2}}
	}
	if base.Height > base.ReplicatedHeight {
		s.unreplicated = []segment{{Height: base.Height, End: base.Listed.End, Hash: base.ExtendHistoryHash(), Time: base.Time, BarHour: message.GetHour(base.Time) + 2}}
	}
}

// advanceReplicated moves the segments up to provenHeight into the history.
func (s *state) advanceReplicated(provenHeight chain.Height) {
	for ; len(s.unreplicated) > 0 && s.unreplicated[0].Height <= provenHeight; s.unreplicated = s.unreplicated[1:] {
		replicated := s.unreplicated[0]
		if replicated.End > s.header.ReplicatedEnd {
			s.extendHistory(replicated)
		}
		s.header.ReplicatedHeight, s.header.ReplicatedEnd = replicated.Height, replicated.End
		s.header.ReplicatedTime, s.header.ReplicatedHash = replicated.Time, replicated.Hash
	}
}

func (s *state) extendHistory(added segment) {
	s.history = append(s.history, added)
	if len(s.history) < 2 {
		return
	}
	index := len(s.history) - 2
	if last := s.history[index]; last.Size+added.Size > s.parameters.HistorySize/floorStepCount ||
		added.Time.Sub(last.FirstTime) > s.parameters.HistoryDuration/floorStepCount {
		if len(s.history) <= maxSegmentCount {
			return
		}
		index = int(added.Height % maxSegmentCount) // A fixed index would let one segment grow without bound.
	}
	earlier, later := s.history[index], &s.history[index+1]
	later.FirstTime, later.Size, later.BarHour = earlier.FirstTime, earlier.Size+later.Size, max(earlier.BarHour, later.BarHour)
	s.history = slices.Delete(s.history, index, index+1)
}

// postponeAges takes the segments that were unreplicated before this checkpoint. A checkpoint can be signed long after its Time,
// and senders accept only then. Its replication shows that it is signed, so what it has declared replicated ages from about then.
func (s *state) postponeAges(previous []segment) {
	for _, declaring := range previous {
		for index, kept := range s.history {
			if declaring.Height <= s.header.ReplicatedHeight && kept.ReplicatedAt == declaring.Time {
				s.history[index].ReplicatedAt = max(kept.ReplicatedAt, s.header.Time.Add(-maxReplicationDelay))
			}
		}
	}
}

// advanceFloor passes each segment that lies entirely beyond the history's size or duration.
func (s *state) advanceFloor() {
	var laterSize uint64
	for index, kept := range s.history {
		laterSize, s.history[index].ReplicatedAt = laterSize+kept.Size, cmp.Or(kept.ReplicatedAt, s.header.Time)
	}
	for header := &s.header; len(s.history) > 0; s.history = s.history[1:] {
		oldest := s.history[0]
		if laterSize -= oldest.Size; laterSize < s.parameters.HistorySize && header.ReplicatedTime.Sub(oldest.ReplicatedAt) <= s.parameters.HistoryDuration {
			return
		}
		if oldest.End <= header.Import.End {
			oldest.Time = cmp.Or(oldest.LoggedUntil, header.Import.Until)
		}
		header.Floor, header.FloorTime, header.BarHour = oldest.End, max(header.FloorTime, oldest.Time), max(header.BarHour, oldest.BarHour)
	}
}

// closeHours closes an hour delay heights after Time has passed its expiry.
func (s *state) closeHours(delay chain.Height) {
	header := &s.header
	if len(s.closings) > 0 && s.closings[0].Height <= header.Height {
		header.FirstOpenHour, s.closings = s.closings[0].FirstOpenHour, s.closings[1:]
		s.imported.forgetHoursBefore(header.FirstOpenHour)
	}
	scheduledHour := header.FirstOpenHour
	if len(s.closings) > 0 {
		scheduledHour = s.closings[len(s.closings)-1].FirstOpenHour
	}
	if hour, lifetime := message.GetHour(header.Time), s.parameters.LifetimeHours; hour > scheduledHour+lifetime && len(s.closings) < maxClosingCount {
		s.closings = append(s.closings, hourClosing{header.Height + delay, hour - lifetime})
	}
}
