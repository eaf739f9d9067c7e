package node

import (
	"time"

	"treecast/internal/core/archive"
	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/directory"
	"treecast/internal/core/gossip"
	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/core/presence"
	"treecast/internal/core/relay"
	"treecast/internal/core/schedule"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Core is the protocol state machine as a driver sees it: events in, actions
// out. Node implements it, and a wrapper can stand between a Node and its driver.
//
// A driver makes one call at a time, with a non-decreasing now. After one or
// more events it calls TakeActions and carries out the result, and it calls Tick
// no later than NextTick.
type Core interface {
	// Tick runs everything that is due. It is safe to call early.
	Tick(now clock.Local)
	// NextTick returns when Tick is next due. Any event can change it.
	NextTick() clock.Local
	// NextCellTick returns when Tick is next due to build, mix or send cells, which are lost if they are late.
	NextCellTick() clock.Local
	// RecordBusyPeriod takes the time from a planned wake-up of the driver's loop until it could sleep again. It causes no actions.
	RecordBusyPeriod(duration time.Duration)

	// HandleWallClockStep reports that the host's wall clock has moved by step against now.
	// Either may be wrong, so the node confirms network time again.
	HandleWallClockStep(now clock.Local, step time.Duration)

	// HandlePacket processes a packet that the transport authenticated as from's.
	HandlePacket(now clock.Local, from roster.Index, packet wire.Packet)

	// HandleLinkUp reports an authenticated link. Each entry of Actions.Dials leads
	// to one HandleLinkUp with isOutbound set, or to one HandleDialFailure.
	HandleLinkUp(now clock.Local, link wire.LinkID, peer roster.Index, isOutbound bool)
	HandleDialFailure(now clock.Local, peer roster.Index)
	// HandleFrame processes a link's next frame. It and HandleLinkDown ignore a
	// link that the core has closed.
	HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame)
	HandleLinkDown(now clock.Local, link wire.LinkID)
	// HandleLinkBlocked reports that a link's connection is slower than its frames, or has caught up.
	// The core holds back tips meanwhile, so that its priorities apply to them.
	HandleLinkBlocked(now clock.Local, link wire.LinkID, isBlocked bool)

	// Submit stages a broadcast, or refuses it with an error of package outbox. A
	// new broadcast is in outbox.StateStoring; every later state appears in
	// Actions.Receipts. The core does not retain submission.Payload.
	Submit(now clock.Local, submission outbox.Submission) (outbox.Receipt, error)
	// HandleOutboxWritten reports the result of Actions.OutboxWrite. isStored must
	// be false only if the previous snapshot is certainly still the stored one.
	HandleOutboxWritten(now clock.Local, isStored bool)
	// RequestOutboxWrite makes an Actions.OutboxWrite of the present state due. It precedes a stop.
	RequestOutboxWrite()
	// GetReceipt looks up one of this node's recent broadcasts.
	GetReceipt(id message.ID) (outbox.Receipt, bool)
	// CancelBroadcast erases a broadcast that has not left. The result appears in Actions.Receipts.
	CancelBroadcast(id message.ID) error
	// CancelWithDependents is CancelBroadcast, and also ends the broadcasts that need this one. It returns the later ones of its channel.
	CancelWithDependents(id message.ID) ([]outbox.Successor, error)
	// ListProgress describes this node's pending and failed tips.
	ListProgress() []outbox.Progress
	// ReleaseBroadcast ends the deferral of a tip, at the risk of revealing its sender.
	ReleaseBroadcast(id message.ID) error
	// ListChannels describes this node's channels.
	ListChannels() []outbox.ChannelSummary
	// CloseChannel erases a channel. The result appears in Actions.Closures.
	CloseChannel(name string) (outbox.ClosureID, error)

	// HandleRoster adds a verified roster of this network, which takes effect at its
	// ActivationRound, or returns why it is refused. headerCipher seals to its
	// members. After roster.ErrUpdatePending the driver may call again later.
	HandleRoster(now clock.Local, next *roster.Roster, headerCipher onion.HeaderCipher) error
	// HandleRosterChunkStored reports the result of Actions.RosterChunk. If the chunk
	// completed a roster, the driver first passes that to HandleRoster.
	HandleRosterChunkStored(now clock.Local, isValid bool)
	// HandleAddressList adds a verified list of this network, and ignores an outdated one. Gossip spreads it.
	HandleAddressList(list *roster.AddressList)
	// HandleNoticeList is the same for the operator's notices.
	HandleNoticeList(list *roster.NoticeList)
	// HandleKeyRefusal reports that the operator's service refuses this node's key, and that the
	// relays use the roster with serialInForce. The node counts as revoked until it has that roster or a later one,
	// or until a call with 0.
	HandleKeyRefusal(now clock.Local, serialInForce uint64)
	// HandlePortTest reports the latest test of this relay's port. The monitor leaves it out while isUDPClosed.
	HandlePortTest(isUDPClosed bool)
	// HandleSizeProbe reports whether datagrams of a cell's size are lost while small ones arrive. That counts as an outage.
	HandleSizeProbe(areCellsLost bool)

	// HandleEpoch adds a verified epoch of this network, and ignores one that is not the highest. Gossip spreads it.
	HandleEpoch(now clock.Local, epoch *chain.Epoch)
	// HandleRegistryChange proposes change if this node is a directory. Status.Directory.Registry shows the result.
	HandleRegistryChange(now clock.Local, change *chain.RegistryChange)
	// PauseChain keeps a directory from ending checkpoints for some seconds, or until the next epoch.
	PauseChain(now clock.Local)
	// ReadIndexHash is that of directory.Directory.
	ReadIndexHash(span chain.Range) (*chain.Hash, error)

	// GetArchiveSource returns the node as its archive.Archiver sees it. A call of the result counts as an event without actions.
	GetArchiveSource() archive.Source

	// GetStatus describes the node's health.
	GetStatus(now clock.Local) Status

	// TakeActions returns the work that events have produced since the last call.
	// The slices in it are valid only until the next call of any method; the
	// packets, frames and snapshot that they refer to stay valid.
	TakeActions() Actions
}

// Actions is work for the driver. No action may block the core.
type Actions struct {
	// Roster, if not nil, has come into force or has new addresses. The transport follows it before the
	// other actions are carried out.
	Roster *roster.Roster
	// RosterChunk, if not nil, is to be assembled and stored. At most one is
	// outstanding; the driver reports its result with HandleRosterChunkStored.
	RosterChunk *gossip.RosterChunk
	// Packets are sent at once and ahead of frames. The core paces them. A packet for a member
	// that is not a public relay goes to the address of that member's latest packet.
	Packets []wire.AddressedPacket
	Frames  []wire.AddressedFrame
	// Closes are links to close, before Dials are started.
	Closes []wire.LinkID
	Dials  []roster.Index
	// OutboxWrite, if not nil, replaces the stored snapshot. At most one write is
	// outstanding; the driver reports its result with HandleOutboxWritten.
	OutboxWrite *outbox.Snapshot
	// MixedHeaders are to be stored for the Config of the next process. The driver may retain the slice.
	MixedHeaders []relay.HeaderPrefix
	// Receipts are the broadcasts whose state has changed.
	Receipts []outbox.Receipt
	// Closures are the results of CloseChannel.
	Closures []outbox.Closure
	// HasBuiltTrees: the duration of the last Tick depends on whether its trees carry a tip. The driver must not let peers time it.
	HasBuiltTrees bool
	// NeedsNewPort: the driver must move the packets to a new ephemeral port, before it sends them.
	NeedsNewPort bool
	// NeedsRestart: the driver must stop the node and start it again from its stored state.
	NeedsRestart bool
}

// Status is a node's health.
type Status struct {
	// IsReady: the clock is synchronized, a majority is reachable, and the roster and
	// the chain's head are current. Otherwise submissions are refused as busy.
	IsReady bool
	// IsCatchingUp: the node lacks messages that the network has had for a while, or cannot rule that out. It can be ready nevertheless.
	IsCatchingUp bool
	Warnings     []Warning
	Chain        ChainStatus
	Directory    directory.Status
	Download     DownloadStatus
	// Notices may be nil.
	Notices *roster.NoticeList

	Self                     roster.Index
	IsRelay, IsOutboundRelay bool
	// IsStandby is that of roster.Member.
	IsStandby bool
	// Survey is the latest of a node with Config.SurveyInterval, or nil.
	Survey *presence.Result
	// MemberCount excludes revoked members. It and RosterSerial describe the roster in force.
	MemberCount  int
	RosterSerial uint64
	// IsActivationUnconfirmed: only the host's clock says that this roster is in force.
	IsActivationUnconfirmed bool
	// KnownRosterSerial also counts a roster that is pending, or of which the node has only the certificate.
	KnownRosterSerial uint64
	// NeighborRosterSerial is the highest serial that at least half of the outbound neighbors claim to hold.
	NeighborRosterSerial uint64
	// NeighborRosterHolderCount outbound neighbors claim to hold that serial or a higher one.
	NeighborRosterHolderCount int

	Time              clock.Instant
	OutboundLinkCount int
	InboundLinkCount  int
	// ReachableShare is the share of recent probes that were answered.
	ReachableShare float64
	// TreeRate is this member's in the roster in force.
	TreeRate int
	// HasBitmap: the node has a fresh availability bitmap from a monitor.
	HasBitmap bool
	// BitmapSigner has signed the bitmap in use, if there is one.
	BitmapSigner roster.Index
	// AuditLevel and SlotExtension are those of the bitmap in use.
	AuditLevel    availability.AuditLevel
	SlotExtension time.Duration
	// Delays is what this node reports to the monitor.
	Delays wire.Delays
	// Absence holds the relays that senders leave out. ExcludedShare is the share of all
	// relays that are in it because they failed the directory's path probes.
	Absence       schedule.Absence
	ExcludedShare float64
	// HopSuccess is the estimated share of cells that survive one hop, and
	// BurstSize the number of attempts per burst that follows from it.
	HopSuccess float64
	BurstSize  int
	// BroadcastRate is the network's recent broadcasts per second, and
	// AdmissionProbability the share of submissions admitted at that load.
	BroadcastRate        float64
	AdmissionProbability float64
	PendingCount         int
	Counters             counter.Set

	// HasMajority is the result of the direct prober's HasMajority.
	HasMajority bool
	// IsUDPBlocked: most relays answer only through proxies. The node can be ready, but sends no trees and does not relay.
	IsUDPBlocked bool
	// IsMajorityUnproven: recent probes do not rule out a minority partition, whether or not the node is ready.
	// Only the operator's node repeats that proof.
	IsMajorityUnproven bool
	// ProofAge is the age of the oldest probe in the latest proof of a majority.
	ProofAge time.Duration
}

// ChainStatus is a node's view of the checkpoints.
type ChainStatus struct {
	// Epoch is nil until the operator has appointed directories.
	Epoch *chain.Epoch
	Head  chain.Header
	// HeadCheckpoint is nil before the epoch's first checkpoint.
	HeadCheckpoint *chain.Checkpoint
	// Unreplicated has the checkpoints in memory above the replicated height.
	Unreplicated []*chain.Checkpoint
	// HasConflict: the epoch's directories have signed two different chains.
	HasConflict bool
	// IsFresh: new checkpoints arrive. Otherwise broadcasts stay pending, and a channel's later ones are not delivered.
	IsFresh bool
	// MissingCount listed messages are neither delivered here nor in a gap.
	MissingCount uint64
	Holdings     inbox.Holdings
	// FollowedSince is the time from which the node remembers every head that it has confirmed, whatever has happened to its disk.
	FollowedSince clock.Network
	// PooledCount messages await a verdict, the oldest since OldestPooledAge.
	PooledCount     int
	OldestPooledAge time.Duration
}

// Warning is a health problem, with a stable code and an explanation for users.
type Warning struct {
	Code    string
	Message string
}
