package directory

import (
	"slices"
	"time"

	"treecast/internal/core/probe"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// A proof takes about 200 probes if 70% of the relays confirm. Batches are frequent while new messages await it.
	activePollInterval = 100 * time.Millisecond
	activePollSize     = 128
	idlePollInterval   = 500 * time.Millisecond
	idlePollSize       = 64
	// maxAnswerAge bounds the batches of one proof, and so the age of the evidence behind a report.
	maxAnswerAge = 4 * time.Second
	// Up to maxCensusSize relays are probed in turn and counted exactly, which takes fewer probes than a sample.
	maxCensusSize = 2 * activePollSize
)

// poll proves what most relays have synced, and whether most are saturated.
type poll struct {
	provenHeight   chain.Height
	saturatedUntil clock.Local
	// members is the roster from which batches were drawn, oldest first.
	members       *roster.Roster
	batches       []pollBatch
	sentAt        clock.Local
	nextRank      int
	hasNewAnswers bool
}

// pollBatch has the probes with the nonces from firstNonce on.
type pollBatch struct {
	sentAt     clock.Local
	firstNonce uint64
	answers    []pollAnswer
}

// pollAnswer confirms nothing until the reply has arrived.
type pollAnswer struct {
	rank         int
	syncedHeight chain.Height
	isSaturated  bool
}

func (p *poll) isCensus() bool { return p.members.RelayCount() <= maxCensusSize }

func (g *group) tickPoll() {
	p, head, now := &g.poll, g.Inbox.Chain.Head(), g.now.Local
	if p.members != g.Inbox.Roster {
		p.members, p.batches = g.Inbox.Roster, nil
	}
	p.batches = slices.DeleteFunc(p.batches, func(batch pollBatch) bool { return now.Sub(batch.sentAt) > maxAnswerAge })
	// The chain's value has an honest directory's proof already.
	p.provenHeight = max(p.provenHeight, head.ReplicatedHeight)
	if p.hasNewAnswers {
		p.hasNewAnswers = false
		for p.provenHeight < head.Height && p.findProof(func(answer pollAnswer) bool { return answer.syncedHeight > p.provenHeight }) != nil {
			p.provenHeight++
		}
		if first := p.findProof(func(answer pollAnswer) bool { return answer.isSaturated }); first != nil {
			p.saturatedUntil = first.sentAt.Add(maxAnswerAge)
		}
	}
	interval, size := idlePollInterval, idlePollSize
	if head.ReplicatedEnd < head.Listed.End && g.Inbox.Chain.IsFresh(now) {
		interval, size = activePollInterval, activePollSize
	} else if head.Height > p.provenHeight+2 {
		size = 2 * activePollSize // A narrow majority takes more probes.
	}
	if p.provenHeight < head.Height && now.Sub(p.sentAt) >= interval {
		g.sendProbes(size)
	}
}

func (g *group) sendProbes(size int) {
	p, relayCount := &g.poll, g.poll.members.RelayCount()
	batch := pollBatch{g.now.Local, g.Random.Uint64(), make([]pollAnswer, min(size, relayCount))}
	p.batches, p.sentAt = append(p.batches, batch), g.now.Local
	for index := range batch.answers {
		if p.nextRank = (p.nextRank + 1) % relayCount; !p.isCensus() {
			p.nextRank = g.Random.IntN(relayCount)
		}
		batch.answers[index].rank = p.nextRank
		if peer, nonce := p.members.Relay(p.nextRank), batch.firstNonce+uint64(index); peer != g.Inbox.Self {
			g.Output.SendPacket(peer, wire.Packet{Probe: &wire.Probe{Nonce: nonce}})
		} else {
			g.HandleProbeReply(peer, &wire.ProbeReply{Nonce: nonce, Epoch: g.epoch.Digest(), SyncedHeight: g.Inbox.GetSyncedHeight(), Flood: g.GetFloodReport()})
		}
	}
}

// HandleProbeReply records a reply to a probe of the poll, and ignores any other.
func (directory *Directory) HandleProbeReply(from roster.Index, reply *wire.ProbeReply) {
	if directory.group == nil {
		return
	}
	p := &directory.group.poll
	for _, batch := range slices.Backward(p.batches) {
		if index := reply.Nonce - batch.firstNonce; index < uint64(len(batch.answers)) && p.members.Relay(batch.answers[index].rank) == from {
			if answer := &batch.answers[index]; reply.Epoch == directory.epoch.Digest() {
				// A claim on later heights would outlast the start of a partition.
				answer.syncedHeight = min(reply.SyncedHeight, directory.Inbox.Chain.Head().Height)
				answer.isSaturated, p.hasNewAnswers = reply.Flood&wire.ReportSaturated != 0, true
			}
			return
		}
	}
}

// findProof returns the latest batch from which on the answers prove that isConfirming holds for most relays, or nil.
func (p *poll) findProof(isConfirming func(pollAnswer) bool) *pollBatch {
	confirmedCounts, distinctCount, isCensus := make([]int, len(p.batches)), 0, p.isCensus()
	var hasConfirmed [maxCensusSize]bool
	for first, batch := range slices.Backward(p.batches) {
		for _, answer := range batch.answers {
			if !isConfirming(answer) {
				continue
			}
			if confirmedCounts[first]++; isCensus && !hasConfirmed[answer.rank] {
				hasConfirmed[answer.rank] = true
				distinctCount++
			}
		}
		if 2*distinctCount > p.members.RelayCount() {
			return &p.batches[first]
		}
		if isCensus || 2*confirmedCounts[first] <= len(batch.answers) {
			continue
		}
		// The sequential test's error bound covers all ends at once.
		for last, probeCount, confirmedCount := first, 0, 0; last < len(p.batches); last++ {
			probeCount, confirmedCount = probeCount+len(p.batches[last].answers), confirmedCount+confirmedCounts[last]
			if probe.IsMajorityProven(probeCount, confirmedCount) {
				return &p.batches[first]
			}
		}
	}
	return nil
}
