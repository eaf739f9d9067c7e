package sim

import (
	"math"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// never is later than every simulated time.
const never = time.Duration(math.MaxInt64)

type eventKind uint8

// The kinds of event, with the meaning of event.number for each.
const (
	// Arrivals from the network. number is their size on the wire.
	eventDatagrams eventKind = iota // packet is zero if too few arrived to restore it
	eventDuplicateDatagrams
	eventHandshake
	eventFrame
	eventArchiveWrite
	eventProxyWrite
	eventReset

	// Timers of a process. number is the peer's startCount when they were set.
	eventHandshakeTimeout
	eventDialFailure   // link is the index of the dialed peer
	eventRepairRequest // link is the index of the requesting peer
	eventLinkAbort
	eventProxyTimeout
	eventOutboxWritten
	eventRosterChunkWritten
	eventSelfRestart
	eventArchiveTick
	eventArchiveUplinkReady
	eventDirectorySyncEnd
	eventSyncBegin
	eventSyncEnd

	// Timers that a pause does not delay and a crash does not cancel.
	eventUplinkReady
	eventBoot
	eventEpoch
	eventRoster // number is the serial
	eventResubmit
	eventPlanned // number indexes plan.Events
	eventSubmit  // number indexes plan.Submissions, here and below
	eventKill
	eventRestart
)

func (kind eventKind) isDatagrams() bool { return kind <= eventDuplicateDatagrams }

func (kind eventKind) isArrival() bool { return kind <= eventReset }

func (kind eventKind) isProcessTimer() bool {
	return kind >= eventHandshakeTimeout && kind <= eventSyncEnd
}

// event is something that happens at peer to.
type event struct {
	at       time.Duration
	from, to roster.Index
	// sequence numbers the events that from has created.
	sequence      uint64
	number        int32
	frameSize     int32
	kind          eventKind
	handshakeStep uint8
	missingCount  uint8
	link          wire.LinkID
	frame         *wire.Frame
	archiveWrite  *archiveWrite
	packet        wire.Packet
}

// isBefore is the total order in which a peer processes its events. It
// does not depend on shards, workers or slack, which makes a run deterministic.
func (first *event) isBefore(other *event) bool {
	if first.at != other.at {
		return first.at < other.at
	}
	return first.from < other.from || first.from == other.from && first.sequence < other.sequence
}
