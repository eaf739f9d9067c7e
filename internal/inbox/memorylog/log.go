// Package memorylog implements inbox.Log in memory, for the simulator and for
// tests. Syncs, retention and crashes happen only when the caller asks for them.
//
// Logs share their messages, so an entry costs about 25 bytes. Retention only
// hides entries, which lets a log be rolled back to any earlier State.
package memorylog

import (
	"sort"

	"treecast/internal/clock"
	"treecast/internal/inbox"
	"treecast/internal/message"
)

// chunkEntryCount makes a chunk and its allocation header fit 8 KiB.
const chunkEntryCount = 511

// chunk holds consecutive entries. A nil message marks a gap.
type chunk struct {
	messages    [chunkEntryCount]*message.Message
	appendTimes [chunkEntryCount]clock.Network
}

type positionedGap struct {
	position inbox.Position
	gap      inbox.Gap
}

// Log is an inbox.Log in memory. It is not safe for concurrent use.
type Log struct {
	salt    message.Salt
	index   keyIndex
	chunks  []*chunk
	current State
	synced  State
	gaps    []positionedGap // ascending by position
}

var _ inbox.Log = (*Log)(nil)

// New returns an empty log.
func New(salt message.Salt) *Log {
	return &Log{salt: salt, index: newKeyIndex(0)}
}

// Salt implements inbox.Log.
func (log *Log) Salt() message.Salt { return log.salt }

// Start implements inbox.Log.
func (log *Log) Start() inbox.Position { return log.current.start }

// End implements inbox.Log.
func (log *Log) End() inbox.Position { return log.current.end }

// SyncedEnd implements inbox.Log.
func (log *Log) SyncedEnd() inbox.Position { return log.synced.end }

// RemovedUntil implements inbox.Log.
func (log *Log) RemovedUntil() clock.Network {
	if log.Start() == 0 {
		return 0
	}
	return log.getAppendTime(log.Start() - 1)
}

// AppendMessage implements inbox.Log.
func (log *Log) AppendMessage(appended *message.Message, appendTime clock.Network) {
	position := log.End()
	log.appendEntry(appended, appendTime)
	log.index.insert(log.getKey(appended), position)
}

// AppendGap implements inbox.Log.
func (log *Log) AppendGap(gap inbox.Gap, appendTime clock.Network) {
	log.gaps = append(log.gaps, positionedGap{log.End(), gap})
	log.appendEntry(nil, appendTime)
}

func (log *Log) appendEntry(appended *message.Message, appendTime clock.Network) {
	position := log.End()
	if position > 0 {
		appendTime = max(appendTime, log.getAppendTime(position-1))
	}
	if position >= log.index.getCapacity() {
		log.rebuildIndex()
	}
	if int(position/chunkEntryCount) == len(log.chunks) {
		log.chunks = append(log.chunks, new(chunk))
	}
	last := log.chunks[position/chunkEntryCount]
	last.messages[position%chunkEntryCount], last.appendTimes[position%chunkEntryCount] = appended, appendTime
	log.current.end++
}

// FindFirstAfter implements inbox.Log.
func (log *Log) FindFirstAfter(appendTime clock.Network) inbox.Position {
	start := log.Start()
	return start + inbox.Position(sort.Search(int(log.End()-start), func(offset int) bool {
		return log.getAppendTime(start+inbox.Position(offset)) >= appendTime
	}))
}

// ReadMessage implements inbox.Log.
func (log *Log) ReadMessage(position inbox.Position) *message.Message {
	if position < log.Start() || position >= log.End() {
		return nil
	}
	return log.getMessage(position)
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
func (log *Log) ReadFingerprints(first inbox.Position, fingerprints []message.Fingerprint) int {
	count := min(len(fingerprints), int(log.End()-min(first, log.End())))
	for offset := range count {
		fingerprints[offset] = message.Fingerprint{}
		if logged := log.ReadMessage(first + inbox.Position(offset)); logged != nil {
			fingerprints[offset] = logged.Fingerprint()
		}
	}
	return count
}

// FirstIndexedHour implements inbox.Log.
func (log *Log) FirstIndexedHour() message.Hour { return log.current.firstIndexedHour }

// ForgetHoursBefore implements inbox.Log. Find stops reporting the keys of
// earlier hours after the next sync.
func (log *Log) ForgetHoursBefore(hour message.Hour) {
	log.current.firstIndexedHour = max(log.current.firstIndexedHour, hour)
}

// ReadChannelGaps implements inbox.Log.
func (log *Log) ReadChannelGaps() []inbox.Gap {
	var channelGaps []inbox.Gap
	for _, entry := range log.gaps {
		if entry.gap.IsChannelGap() && entry.gap.Hour >= log.FirstIndexedHour() {
			channelGaps = append(channelGaps, entry.gap)
		}
	}
	return channelGaps
}

// Progress implements inbox.Log.
func (log *Log) Progress() inbox.Progress { return log.current.progress }

// SetProgress implements inbox.Log.
func (log *Log) SetProgress(progress inbox.Progress) { log.current.progress = progress }

func (log *Log) getMessage(position inbox.Position) *message.Message {
	return log.chunks[position/chunkEntryCount].messages[position%chunkEntryCount]
}

func (log *Log) getAppendTime(position inbox.Position) clock.Network {
	return log.chunks[position/chunkEntryCount].appendTimes[position%chunkEntryCount]
}

func (log *Log) countGapsBefore(position inbox.Position) int {
	return sort.Search(len(log.gaps), func(index int) bool { return log.gaps[index].position >= position })
}
