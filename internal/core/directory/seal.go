package directory

import (
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/message"
)

const (
	minSealInterval = 250 * time.Millisecond
	// maxSealInterval leaves a margin to the 2 s within which nodes expect a checkpoint.
	maxSealInterval = 1750 * time.Millisecond
	// Reports are frequent while messages await acceptance, because that counts from a checkpoint's Time.
	activeReportInterval = 125 * time.Millisecond
	idleReportInterval   = 500 * time.Millisecond
	// A leader seals only with a quorum of reports that have arrived within maxReportAge. A stale Time would reject current hours.
	maxReportAge = 2 * idleReportInterval
	// pauseTimeout covers two calls of the operator at the longest round trip.
	pauseTimeout = 15 * time.Second
)

// receivedReport is a directory's latest authentic report to this one.
type receivedReport struct {
	signedReport
	expiresAt clock.Local
}

// leadership is the state of a leader within one term.
type leadership struct {
	// appended has the raft index of each message that is in the log, and has no verdict yet.
	appended      map[message.ID]uint64
	unsealedCount int
	cadence
	// sealIndex is the raft index of the latest seal. The next one waits until it is applied.
	sealIndex uint64
	sealedAt  clock.Local
	// registryIndex is the raft index of the latest chain.RegistryChange.
	registryIndex uint64
	// transferOffset is the distance from this signer to the latest target of a transfer.
	transferOffset int
	nextTransferAt clock.Local
	// headHeight is that of the node's head at sealedAt. Unless a quorum has lost entries, the seal's checkpoint is higher.
	headHeight chain.Height
}

func newLeadership(unsealedCount int) leadership {
	return leadership{appended: map[message.ID]uint64{}, unsealedCount: unsealedCount}
}

func (g *group) canReport() bool { return g.mayReport && g.hasIndex() }

func (g *group) sendReportIfDue() {
	interval := idleReportInterval
	if g.hasUnreplicatedMessages() {
		interval = activeReportInterval
	}
	if g.election.leader != noSigner && (g.now.Local.Sub(g.reportedAt) >= interval || g.poll.provenHeight > g.reports[g.signer].Report.ProvenHeight) {
		g.sendReport(g.election.leader)
	}
}

func (g *group) sendReport(receiver int) {
	if !g.canReport() {
		return
	}
	signed := signedReport{
		Signer: uint8(g.signer),
		Report: report{
			g.sequencer.state.header.Height, g.now.Network, g.poll.provenHeight,
			g.Inbox.Chain.Head().Listed.End + chain.Position(g.Inbox.CountPooled()), g.now.Local < g.poll.saturatedUntil,
			getParameters(g.Inbox.Roster), g.buildDirectoryMask(g.IsFaultyMonitor) | g.steps.recordReport(g.now), g.buildDirectoryMask(g.IsSigningBitmaps),
		},
	}
	signed.Report.addRules(knownRules)
	signed.Signature = chain.Sign(g.key, signed.getSignatureInput(g.network, g.epoch))
	g.reports[g.signer], g.reportedAt = receivedReport{signed, g.now.Local.Add(maxReportAge)}, g.now.Local
	if receiver != g.signer {
		g.sendTo(receiver, g.encodeMessage(kindReport, &signed))
	}
}

func (g *group) handleReport(sender int, encoded []byte) {
	var signed signedReport
	if codec.Decode(encoded, &signed) && int(signed.Signer) == sender && signed.isAuthentic(g.network, g.epoch) {
		g.reports[sender] = receivedReport{signed, g.now.Local.Add(maxReportAge)}
	}
}

// countAppendable returns how many more messages the leader can append before its next seal.
func (g *group) countAppendable() int {
	if !g.canPropose() || g.log.size >= maxLogSize {
		return 0
	}
	return max(g.sequencer.getArrivalLimit()-g.leadership.unsealedCount, 0)
}

// appendBodies appends those of bodies that are not in the log already, as far as the next checkpoint has room.
func (g *group) appendBodies(bodies []*message.Message) {
	data := []byte{entryBodies}
	for index, body := range bodies {
		if _, isAppended := g.leadership.appended[body.ID()]; !isAppended && g.countAppendable() > 0 {
			data, g.leadership.appended[body.ID()] = codec.AppendList(data, body.Bytes()), g.log.lastIndex+1
			g.recordAppended(g.Inbox.FindPooled(g.Inbox.GetKey(body.Fingerprint()).Short))
		}
		if len(data) >= g.getBatchSize() || index == len(bodies)-1 && len(data) > 1 {
			g.callRaft(func() error { return g.node.Propose(data) })
			data = []byte{entryBodies}
		}
	}
}

// PauseChain keeps this directory from sealing, so that the next epoch, which the operator is about to sign, voids nothing that is replicated.
func (directory *Directory) PauseChain(now clock.Local) {
	if g := directory.group; g != nil {
		g.sealsPausedUntil = now.Add(pauseTimeout)
	}
}

// sealIfDue ends a checkpoint. It appends no seal that the sequencer would ignore, so the log of a halted chain does not grow.
func (g *group) sealIfDue() {
	lead := &g.leadership
	elapsed := g.now.Local.Sub(lead.sealedAt)
	if !g.canPropose() || !g.hasIndex() || elapsed < minSealInterval || g.now.Local < g.sealsPausedUntil || g.appliedIndex < max(lead.sealIndex, g.committedIndex) {
		return
	}
	var reports []signedReport
	for _, received := range g.reports {
		if g.now.Local < received.expiresAt {
			reports = append(reports, received.signedReport)
		}
	}
	isDue := g.isListingDue() || elapsed >= maxSealInterval
	if len(reports) < g.epoch.GetTerm().GetQuorum() || !isDue && !g.hasUnreplicatedMessages() {
		return
	}
	next := g.sequencer.startCheckpoint(reports)
	if next == nil || !isDue && !g.isReplicationDue(&next.header) {
		return
	}
	// While replication lags, the remaining heights are spent slowly, so that nodes keep receiving checkpoints.
	if next.header.Height-next.header.ReplicatedHeight > chain.MaxUnreplicatedCount*3/4 && elapsed < maxSealInterval {
		return
	}
	lead.sealIndex, lead.sealedAt, lead.unsealedCount = g.log.lastIndex+1, g.now.Local, 0
	lead.headHeight = g.Inbox.Chain.Head().Height
	g.callRaft(func() error { return g.node.Propose(codec.AppendList([]byte{entrySeal}, reports)) })
}
