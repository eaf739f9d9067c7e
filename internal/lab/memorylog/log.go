// Package memorylog implements inbox.Log and directory.Storage in memory, for the simulator and
// for tests. Syncs, retention and crashes happen only when the caller asks for them.
//
// Logs share a Catalog, so an entry costs about 13 bytes. Retention only
// hides entries, which lets a log be rolled back to any earlier State.
package memorylog

import (
	"errors"
	"slices"
	"sort"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

type positionedGap struct {
	position inbox.Position
	gap      inbox.Gap
}

// Log is an inbox.Log in memory. It is not safe for concurrent use.
type Log struct {
	catalog *Catalog
	salt    message.Salt
	index   keyIndex
	renewed inbox.RenewedSet
	// numbers holds each entry's number in catalog.
	numbers []uint32
	// appendTimes are distinct and ascending. Each applies from the position at
	// the same index of timePositions on.
	appendTimes   []clock.Network
	timePositions []uint32

	// progress is the last value passed to SetProgress, and skippedCount the calls since current.progress was set.
	progress      *inbox.Progress
	skippedCount  int
	isSyncFailing bool
	// syncDelay is the argument of a ScheduleSync that TakeSyncDelay has yet to return, if hasSyncDelay.
	syncDelay    time.Duration
	hasSyncDelay bool

	current State
	synced  State
	gaps    []positionedGap // ascending by position
	// replicas has the positions of AppendReplica, in ascending order.
	replicas []inbox.Position

	retentionTime clock.Network
	keptFrom      inbox.Position
	// readFault, if not nil, reports whether the next read fails.
	readFault func() bool
}

// ErrInjected is the error of a read that SetReadFault makes fail.
var ErrInjected = errors.New("injected read error")

// SetReadFault makes each read of synced entries call isFailing, and fail if it returns
// true. A nil isFailing ends the fault. The methods named Get never fail.
func (log *Log) SetReadFault(isFailing func() bool) { log.readFault = isFailing }

func (log *Log) isReadFailing() bool { return log.readFault != nil && log.readFault() }

var _ inbox.Log = (*Log)(nil)

// New returns an empty log with a catalog of its own.
func New(salt message.Salt) *Log { return new(Catalog).NewLog(salt) }

// Salt implements inbox.Log.
func (log *Log) Salt() message.Salt { return log.salt }

// Start implements inbox.Log.
func (log *Log) Start() inbox.Position { return log.current.start }

// End implements inbox.Log.
func (log *Log) End() inbox.Position { return log.current.end }

// SyncedEnd implements inbox.Log.
func (log *Log) SyncedEnd() inbox.Position { return log.synced.end }

// AppendMessage implements inbox.Log.
func (log *Log) AppendMessage(appended *message.Message, appendTime clock.Network) {
	position := log.End()
	log.appendEntry(log.catalog.addMessage(appended), appendTime)
	log.index.insert(appended.Fingerprint().Key(log.salt), position)
}

// AppendReplica implements inbox.Log.
func (log *Log) AppendReplica(appended *message.Message, appendTime clock.Network) {
	log.replicas = append(log.replicas, log.End())
	log.AppendMessage(appended, appendTime)
}

// AppendGap implements inbox.Log.
func (log *Log) AppendGap(gap inbox.Gap, appendTime clock.Network) {
	log.gaps = append(log.gaps, positionedGap{log.End(), gap})
	if !gap.IsSkip() {
		log.appendEntry(gapNumber, appendTime)
		return
	}
	fingerprint := gap.GetSkipFingerprint()
	log.appendEntry(log.catalog.addEntry(fingerprint, catalogEntry{fingerprint: fingerprint}), appendTime)
	log.index.insert(fingerprint.Key(log.salt), log.End()-1)
}

func (log *Log) appendEntry(number uint32, appendTime clock.Network) {
	position := log.End()
	if position >= log.index.getCapacity() {
		log.rebuildIndex()
	}
	if position == 0 || appendTime > log.appendTimes[len(log.appendTimes)-1] {
		log.appendTimes, log.timePositions = append(log.appendTimes, appendTime), append(log.timePositions, uint32(position))
	}
	log.numbers = append(log.numbers, number)
	log.current.end++
}

// GetFirstAfter returns the first retained position whose append time is at least appendTime, or End.
func (log *Log) GetFirstAfter(appendTime clock.Network) inbox.Position {
	index, _ := slices.BinarySearch(log.appendTimes, appendTime)
	if index == len(log.appendTimes) {
		return log.End()
	}
	return max(inbox.Position(log.timePositions[index]), log.Start())
}

// GetRemovedUntil returns the append time of the last removed entry. Start must not be 0.
func (log *Log) GetRemovedUntil() clock.Network {
	return log.appendTimes[log.countTimesBefore(log.Start())-1]
}

// ReadMessage implements inbox.Log.
func (log *Log) ReadMessage(position inbox.Position) (*message.Message, error) {
	if position < log.SyncedEnd() && log.isReadFailing() {
		return nil, ErrInjected
	}
	return log.getBody(position), nil
}

// GetMessage is ReadMessage as a reader of the node's API sees it: without injected errors, and nil for a replica.
func (log *Log) GetMessage(position inbox.Position) *message.Message {
	if _, isReplica := slices.BinarySearch(log.replicas, position); isReplica {
		return nil
	}
	return log.getBody(position)
}

func (log *Log) getBody(position inbox.Position) *message.Message {
	if position < log.Start() || position >= log.End() {
		return nil
	}
	return log.getEntry(position).message
}

// ReadAppendTime implements inbox.Log.
func (log *Log) ReadAppendTime(position inbox.Position) (clock.Network, error) {
	if position < log.SyncedEnd() && log.isReadFailing() {
		return 0, ErrInjected
	}
	return log.appendTimes[log.countTimesBefore(position+1)-1], nil
}

// ReadGap returns the gap at position, or false if that entry is not a retained gap.
func (log *Log) ReadGap(position inbox.Position) (inbox.Gap, bool) {
	index := log.countGapsBefore(position)
	if position < log.Start() || index == len(log.gaps) || log.gaps[index].position != position {
		return inbox.Gap{}, false
	}
	return log.gaps[index].gap, true
}

// ReadFingerprints implements inbox.Log.
func (log *Log) ReadFingerprints(first inbox.Position, fingerprints []message.Fingerprint) (int, error) {
	if first < log.SyncedEnd() && log.isReadFailing() {
		return 0, ErrInjected
	}
	count := min(len(fingerprints), int(log.End()-min(first, log.End())))
	for offset := range count {
		fingerprints[offset] = message.Fingerprint{}
		if position := first + inbox.Position(offset); log.getBody(position) != nil {
			fingerprints[offset] = log.getEntry(position).fingerprint
		}
	}
	return count, nil
}

// FirstIndexedHour implements inbox.Log.
func (log *Log) FirstIndexedHour() message.Hour {
	return max(log.current.forgottenHour, log.current.keyLoss.endHour)
}

// ForgetHoursBefore implements inbox.Log. Find stops reporting the keys of
// earlier hours after the next sync.
func (log *Log) ForgetHoursBefore(hour message.Hour) {
	log.current.forgottenHour = max(log.current.forgottenHour, hour)
}

func (log *Log) getEntry(position inbox.Position) *catalogEntry {
	return &log.catalog.getEntries()[log.numbers[position]]
}

// countTimesBefore returns the number of appendTimes of the entries before position.
func (log *Log) countTimesBefore(position inbox.Position) int {
	count, _ := slices.BinarySearch(log.timePositions, uint32(position))
	return count
}

func (log *Log) countGapsBefore(position inbox.Position) int {
	return sort.Search(len(log.gaps), func(index int) bool { return log.gaps[index].position >= position })
}
