// Package archive keeps listed messages beyond the floor, spread over the relays, and fetches those that a node has missed (docs/archive.md).
//
// Its invariants:
//
//  1. A message from another node is used only if signed checkpoints prove its position.
//  2. Nothing here writes to the delivery log, or reads the outbox.
//  3. What a node requests depends on the positions that it lacks, never on their content or on its queries.
//  4. A position stays missing until its message has been kept durably, or has expired.
//
// An Archiver is a state machine beside node.Core, with a driver of its own. So its Storage may block, and delays no cell.
package archive

import (
	"math/rand/v2"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/piece"
	"treecast/internal/format/roster"
)

const (
	idleTickInterval   = time.Second
	activeTickInterval = 50 * time.Millisecond
)

// Source is the node as the archive sees it. An error means that the answer is unknown for now.
type Source interface {
	GetView() View
	// ReadCheckpoint returns the checkpoint of the head's branch that lists position, or nil if the node lacks it.
	ReadCheckpoint(position chain.Position) (*chain.Checkpoint, error)
	// ReadListed returns nil if the log lacks the message.
	ReadListed(listing *chain.Listing) (*message.Message, error)
	// IsDelivered reports whether the log is known to have had the message.
	IsDelivered(listing *chain.Listing) bool
	// TakeDownload charges size bytes to the download budget, and reports whether new tips have left room for them.
	TakeDownload(size int) bool
	// TakeUpload charges size bytes to the uplink and returns 0 if it is idle. Otherwise it returns when to call again.
	TakeUpload(now clock.Local, size int) time.Duration
}

// View is the node's public state. All that it refers to is immutable.
type View struct {
	Roster *roster.Roster
	Epoch  *chain.Epoch
	Head   *chain.Header
	// Progress is the durable one, so no crash opens a gap in what it calls done.
	Progress *inbox.Progress
	// The log has the positions from RetainedFirst on.
	RetainedFirst chain.Position
	// IsCurrent: the node has the network's head. HasCaughtUp: it has also fetched the history above the floor.
	IsCurrent, HasCaughtUp bool
	// IsRosterOutdated: a roster that the node lacks may revoke a reader.
	IsRosterOutdated bool
	// IsDiskFailing: the log cannot be written. IsDiskFull, which only the driver can set, says that it lacks space.
	IsDiskFailing, IsDiskFull bool
	// DownloadRate is the budget in bytes per second, or 0 for none.
	DownloadRate float64
}

// Record describes a stored piece.
type Record struct {
	Span chain.Range
	// Time is that of its last checkpoint.
	Time clock.Network
	Size int
}

// Tip is a fetched message with the time of its listing.
type Tip struct {
	Message *message.Message
	Time    clock.Network
}

// Storage is the archive's disk. A write is durable when it returns nil.
type Storage interface {
	// ReadPiece returns nil if the piece is lost or damaged.
	ReadPiece(record Record) (*piece.Piece, error)
	// WritePiece replaces a piece with the same Span and Time.
	WritePiece(record Record, written *piece.Piece) error
	RemovePiece(record Record) error
	WriteState(state *State) error
	// KeepTips stores those of tips that the desk's readers need. query is that of a search, or empty. It can get a tip more than once.
	KeepTips(tips []Tip, query string) error
}

// Config is everything that an Archiver starts from.
type Config struct {
	Self    roster.Index
	Source  Source
	Storage Storage
	Random  *rand.Rand
	// Records are the stored pieces, in any order.
	Records []Record
	// State is the last one written, or nil.
	State *State
	// DefaultRate, in bytes per second, bounds the downloads of a node without a budget.
	DefaultRate float64
	// MonthlyLimit bounds the bytes that backfill and searches download in a calendar month. It is 0 for no limit.
	MonthlyLimit int64
}

// GetDefaultRate returns Config.DefaultRate. A downlink is at least as fast as its uplink, and new tips keep half of that.
func GetDefaultRate(uploadMbitPerSecond float64) float64 { return uploadMbitPerSecond * 1e6 / 8 / 2 }

// Archiver is one node's part of the archive. A driver makes one call at a time, and then carries out TakeActions.
type Archiver struct {
	Config
	now        clock.Local
	nextTickAt clock.Local
	view       View
	assignment *piece.Assignment

	holder   holder
	backfill backfill
	fetcher  fetcher
	// uploadCounts has the running uploads of each member.
	uploadCounts map[roster.Index]int
}

// New must precede the node's first event, so that it sees the log as the previous process has left it.
func New(config Config, now clock.Local) *Archiver {
	archiver := &Archiver{Config: config, now: now, nextTickAt: now, uploadCounts: map[roster.Index]int{}}
	archiver.holder.restoreRecords(archiver)
	archiver.updateView()
	archiver.backfill.restoreState(archiver)
	archiver.fetcher.initialize(archiver, &archiver.backfill.gaps.job, &archiver.backfill.search.job, &archiver.holder.repair)
	return archiver
}

func (archiver *Archiver) updateView() {
	archiver.view = archiver.Source.GetView()
	if archiver.assignment == nil || archiver.assignment.Roster != archiver.view.Roster {
		archiver.assignment = piece.NewAssignment(archiver.view.Roster)
		archiver.holder.handleAssignment()
	}
}

// Tick runs everything that is due.
func (archiver *Archiver) Tick(now clock.Local) {
	archiver.now, archiver.nextTickAt = now, now.Add(idleTickInterval)
	archiver.updateView()
	if archiver.view.IsDiskFull {
		archiver.holder.yieldSpace()
	}
	if archiver.view.IsCurrent {
		archiver.holder.maintainPieces()
		archiver.backfill.updateSpans()
	}
	archiver.fetcher.advanceJobs()
	archiver.backfill.saveStateIfDue()
}

// NextTick returns when Tick is next due.
func (archiver *Archiver) NextTick() clock.Local { return archiver.nextTickAt }

func (archiver *Archiver) tickSoon() {
	archiver.nextTickAt = min(archiver.nextTickAt, archiver.now.Add(activeTickInterval))
}

// getExpiryTime returns the time before which listings have left the archive. It counts in chain time, so a wrong clock removes nothing.
func (archiver *Archiver) getExpiryTime() clock.Network {
	return archiver.view.Head.Time.Add(-time.Duration(archiver.view.Roster.Parameters.ArchiveS) * time.Second)
}

// getCopyDelay returns how long a holder leaves an incomplete piece unwritten.
func (archiver *Archiver) getCopyDelay() time.Duration {
	return min(archiver.view.Roster.Parameters.GetHistoryDuration()/8, 10*time.Minute)
}
