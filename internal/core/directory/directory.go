// Package directory makes a relay one of the few that sign checkpoints (docs/checkpoints.md).
//
// Pooled messages (propose.go) and signed reports (poll.go, seal.go) enter a raft log (consensus.go, election.go,
// suspicion.go, raftlog.go, snapshot.go). The sequencer turns that log into checkpoints (sequencer.go, verdict.go, report.go,
// floor.go, index.go), which a quorum signs (sign.go). A new directory fetches the index (transfer.go, indexserver.go). These invariants hold:
//
//   - A checkpoint is a function of the epoch and the committed log alone.
//   - A directory signs only after its bodies and the commit index are durable, and so once per height.
//   - State from a peer, whether a snapshot or the index, is used only if it matches a signed hash.
//   - The index forgets a listing only after no version of its message can be listed any more (chain.RenewalHours).
//   - An entry is deleted only after most relays and this node's inbox have stored what it lists.
//   - A peer causes work, memory and replies only at a bounded rate (budget.go).
package directory

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// The intervals of Tick: while the storage or the sequencer has work, while messages await acceptance, and otherwise.
const (
	busyTickInterval   = 5 * time.Millisecond
	activeTickInterval = 25 * time.Millisecond
	idleTickInterval   = 250 * time.Millisecond
	// applyTickInterval only lets other events run between two steps of maxApplySize, so it does not limit the rate of listings.
	applyTickInterval = 100 * time.Microsecond
)

// messageKind starts a message between directories. The digest of the sender's epoch follows it.
type messageKind uint8

const (
	kindRaft messageKind = iota + 1
	kindReport
	kindProposal
	kindProposalAck
	kindSignature
	kindSnapshotRequest
	kindSnapshotPart
	kindIndexRequest
	kindIndexChunk
	kindImport
	kindBodyRequest
	kindBodyReply
	kindRegistryChange
	kindAccusation
	kindCount
)

// Config connects a Directory to the rest of its node.
type Config struct {
	// Inbox also gives the roster in force, this node's index and the epoch.
	Inbox Inbox
	// Storage may be nil.
	Storage             Storage
	Random              *rand.Rand
	UploadMbitPerSecond float64
	// Output takes the probes of the poll, and GetFloodReport answers those of this node itself.
	Output         *wire.Output
	GetFloodReport func() wire.FloodReport
	// IsFaultyMonitor reports whether this node votes against member as the monitor.
	IsFaultyMonitor func(now clock.Instant, member roster.Index) bool
	// IsSigningBitmaps reports whether this node has just had a bitmap of member.
	IsSigningBitmaps func(now clock.Instant, member roster.Index) bool
	// IsTokenBound is token.Scheme.IsBound.
	IsTokenBound func(spent message.Token, id message.ID) bool
	// SetPeers names the members to keep links with. Send returns false if peer has none.
	SetPeers func(peers []roster.Index)
	Send     func(peer roster.Index, payload []byte) bool
}

// Directory is idle unless the node's epoch names it with the key of its Storage.
type Directory struct {
	Config
	network keys.NetworkID
	limits  expiryLimits
	// now is the time of the latest event.
	now       clock.Instant
	mayReport bool
	tickedAt  clock.Local
	steps     stepDetector

	// key, db and index are nil until the storage has a key.
	key   ed25519.PrivateKey
	db    *database
	index *listingIndex
	epoch *chain.Epoch
	peers []roster.Index
	// indexPeers is indexed like peers.
	indexPeers []indexPeer
	// group is nil unless this node is a working directory of epoch.
	group    *group
	reopenAt clock.Local
	problem  error
	// isReading: the latest Tick has awaited the storage.
	isReading bool
}

// Status describes a node's work as a directory.
type Status struct {
	// IsAppointed: the epoch names this member. IsSigning: it has its key, log and index. IsLeader: it leads the raft group.
	IsAppointed, IsSigning, IsLeader bool
	// CannotReport: its node does not trust its time or its head, so it counts toward no seal.
	CannotReport bool
	// Index has the positions whose index this node can give to a later epoch, appointed or not.
	Index chain.Range
	// WasRolledBack: this process has fetched entries again that, according to a leader, its disk had synced.
	WasRolledBack bool
	// Registry is the version after the applied entries, or nil until those of an earlier process are applied again.
	Registry *chain.RegistryVersion
	// IsRestoring: it has yet to read its database, or to apply the entries of an earlier process again. The other fields may understate that.
	IsRestoring bool
	// These describe the latest checkpoint that it has computed from its own durable log.
	ComputedReplicatedEnd chain.Position
	ComputedHeight        chain.Height
	ComputedTime          clock.Network
	// Problem is why an appointed directory does not sign, or nil.
	Problem error
}

var (
	errKeyLost = errors.New("this node lacks the key with which the epoch names it, as after the loss of its disk; appoint the directories again in a new epoch")
	// ErrIndexMissing is the Problem of a directory that has just been appointed.
	ErrIndexMissing = errors.New("this directory is fetching the index of the listed messages; if no directory has it any more, sign a new epoch that rebuilds it")
)

// New returns a Directory that reads its storage at the first Tick.
func New(config Config) *Directory {
	return &Directory{Config: config, network: config.Inbox.Roster.NetworkID(), limits: protocolLimits}
}

// Tick runs everything that is due. Call it several times a second, and no later than NextTick.
// mayReport says that the node trusts its time and its head.
func (directory *Directory) Tick(now clock.Instant, mayReport bool) {
	directory.now, directory.mayReport = now, mayReport
	isDue := now.Local >= directory.NextTick()
	if directory.group == nil {
		directory.tickedAt, directory.isReading = now.Local, false
	}
	if !directory.openDatabase() {
		return
	}
	previous := directory.group
	directory.followEpoch()
	directory.answerIndexRequests()
	g := directory.group
	if g == nil || g == previous && !isDue {
		return
	}
	directory.tickedAt = now.Local
	directory.recordResult(g.runTimers())
	if g.failure != nil {
		directory.group, directory.problem, directory.reopenAt = nil, g.failure, now.Local.Add(requestTimeout)
		if errors.Is(g.failure, errDiverged) {
			directory.reopenAt = clock.Never
		}
	}
}

// recordResult takes a read in progress for no problem. The storage's driver reports one that is overdue.
func (directory *Directory) recordResult(err error) {
	if directory.isReading = errors.Is(err, ErrReadPending); !directory.isReading {
		directory.problem = err
	}
}

// NextTick returns when Tick is next due.
func (directory *Directory) NextTick() clock.Local {
	g, interval := directory.group, idleTickInterval
	switch {
	case directory.isReading || directory.hasIndexRequest():
		interval = busyTickInterval
	case g == nil:
		return clock.Never
	case directory.problem != nil:
	case g.isApplying:
		interval = applyTickInterval
	case !g.db.isSynced() || len(g.delayed) > 0 || g.hasIndex() && g.appliedIndex < g.committedIndex:
		interval = busyTickInterval
	case !g.hasIndex() || g.election.leader != noSigner && (g.hasUnreplicatedMessages() || g.proposer.cursor < g.Inbox.GetLastSerial()):
		interval = activeTickInterval
	}
	if g == nil {
		return directory.tickedAt.Add(interval)
	}
	return min(directory.tickedAt.Add(interval), g.getElectionDeadline())
}

// openDatabase reports whether the node has a database.
func (directory *Directory) openDatabase() bool {
	if directory.db != nil || directory.Storage == nil || directory.Storage.GetKey() == nil {
		return directory.db != nil
	}
	count := directory.Storage.CountSynced()
	directory.key = directory.Storage.GetKey()
	directory.db = &database{storage: directory.Storage, writtenCount: count, syncedCount: count}
	directory.index = &listingIndex{directory.db, directory.Storage.GetIndexExtent()}
	return true
}

func findSigner(directories []chain.Directory, member roster.Index) int {
	return slices.IndexFunc(directories, func(other chain.Directory) bool { return other.Member == member })
}

// findOwnSigner returns the index at which term names this node with its key, or noSigner.
func (directory *Directory) findOwnSigner(term chain.Term) int {
	return slices.Index(term.Directories, chain.Directory{Member: directory.Inbox.Self, Key: chain.DirectoryKey(directory.key[ed25519.SeedSize:])})
}

// followEpoch opens the group of the inbox's epoch.
func (directory *Directory) followEpoch() {
	epoch := directory.Inbox.Chain.Epoch()
	if epoch == nil {
		return
	}
	if epoch != directory.epoch {
		directory.epoch, directory.group, directory.problem, directory.reopenAt = epoch, nil, nil, 0
	}
	signer := directory.findOwnSigner(epoch.GetTerm())
	if directory.updatePeers(signer != noSigner); directory.group != nil {
		return
	}
	if directory.db.updateSyncedCount(); signer != noSigner && directory.db.isSynced() && directory.now.Local >= directory.reopenAt {
		opened, err := openGroup(directory, signer)
		if directory.problem, directory.reopenAt = err, directory.now.Local.Add(requestTimeout); err == nil {
			directory.group = opened
		}
	}
}

// updatePeers links the epoch's directories with each other. Until their first
// checkpoint, it also links them with the earlier ones, which have the index.
func (directory *Directory) updatePeers(isAppointed bool) {
	epoch := directory.epoch
	terms := epoch.ListTermsFrom(directory.Inbox.Chain.Head().Epoch)
	if !slices.ContainsFunc(terms, func(term chain.Term) bool { return directory.findOwnSigner(term) != noSigner }) {
		terms = nil
	} else if !isAppointed {
		terms = terms[len(terms)-1:]
	}
	peers := make([]roster.Index, 0, 2*chain.MaxDirectoryCount)
	for _, term := range terms {
		for _, other := range term.Directories {
			if other.Member != directory.Inbox.Self && !slices.Contains(peers, other.Member) {
				peers = append(peers, other.Member)
			}
		}
	}
	if !slices.Equal(peers, directory.peers) {
		directory.peers, directory.indexPeers = slices.Clone(peers), make([]indexPeer, len(peers))
		directory.SetPeers(directory.peers)
	}
}

func (directory *Directory) encodeMessage(kind messageKind, values ...any) []byte {
	return codec.Append(codec.Append(make([]byte, 0, 64), uint8(kind), uint32(directory.epoch.Digest())), values...)
}

// HandleMessage processes a wire.Frame.DirectoryMessage, and does not retain payload. It ignores an invalid one.
func (directory *Directory) HandleMessage(now clock.Instant, from roster.Index, payload []byte) {
	var kind messageKind
	var digest chain.EpochDigest
	reader := codec.NewReader(payload, (*uint8)(&kind), (*uint32)(&digest))
	if !slices.Contains(directory.peers, from) || digest != directory.epoch.Digest() || directory.epoch != directory.Inbox.Chain.Epoch() {
		return
	}
	directory.now = now
	switch g := directory.group; {
	case kind == kindIndexRequest:
		directory.indexPeers[slices.Index(directory.peers, from)].handleRequest(reader.Remaining)
	case g == nil || g.failure != nil:
	case kind == kindIndexChunk:
		if budget := &directory.indexPeers[slices.Index(directory.peers, from)].chunkBudget; !budget.isInDebt(now.Local) {
			budget.chargeCost(now.Local, messageCost+getSizeCost(len(payload)), maxMessageCredit)
			g.handleIndexChunk(from, reader.Remaining)
		}
	case findSigner(g.directories, from) != noSigner:
		g.handleMessage(findSigner(g.directories, from), kind, reader.Remaining)
	}
}

// GetStatus describes the directory as of the latest Tick.
func (directory *Directory) GetStatus() (status Status) {
	if directory.index != nil {
		status.Index = directory.index.Stored
	}
	status.IsRestoring = directory.db == nil && directory.problem == nil && directory.Storage != nil && directory.Storage.GetKey() != nil
	epoch := directory.Inbox.Chain.Epoch()
	if epoch == nil || findSigner(epoch.GetTerm().Directories, directory.Inbox.Self) == noSigner {
		return status
	}
	status.IsAppointed, status.Problem = true, directory.problem
	switch g := directory.group; {
	case status.Problem != nil || directory.now == clock.Instant{}:
	case directory.key == nil || directory.findOwnSigner(epoch.GetTerm()) == noSigner:
		status.Problem = errKeyLost
	case g != nil && !g.hasIndex():
		status.Problem = ErrIndexMissing
	case g != nil:
		status.IsSigning, status.IsLeader, status.WasRolledBack = true, g.isLeader(), g.hasLostEntries
		status.CannotReport = !g.canReport()
		status.ComputedHeight, status.ComputedTime = g.sequencer.state.header.Height, g.sequencer.state.header.Time
		status.ComputedReplicatedEnd, status.IsRestoring = g.sequencer.state.header.ReplicatedEnd, g.epoch != epoch || g.appliedIndex < g.restoredIndex
		if !status.IsRestoring {
			status.Registry = new(g.sequencer.registry)
		}
	}
	return status
}
