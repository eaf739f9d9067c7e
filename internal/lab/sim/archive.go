package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/archive"
	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/format/csprng"
	"treecast/internal/format/piece"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/scenario"
)

// The simulator drives each peer's archive.Archiver as host/archivehost does. A transfer is a link of its own, which node.Core never sees.
// Unless the colluders follow the protocol, those with an odd index never answer a request, and the others forge the piece.

const (
	// archiveLinkBit is set in the wire.LinkID of a transfer, beside its archive.TransferID.
	archiveLinkBit = 1 << 31
	requestSize    = 8
)

func isArchiveLink(id wire.LinkID) bool { return id&archiveLinkBit != 0 }

// archiveWrite is a reader's request or credit, or a holder's chunk. A holder refuses by closing the link.
type archiveWrite struct {
	number      piece.Number
	creditCount int
	piece       *piece.Piece
	pieceSize   int
	isLastChunk bool
}

// archiveProcess is the state of a peer's archive that a crash loses.
type archiveProcess struct {
	archiver *archive.Archiver
	source   archive.Source
	// tickAt is the time of the eventArchiveTick that counts.
	tickAt time.Duration
	// unsent has the request of each transfer in its handshake.
	unsent map[wire.LinkID]*archiveWrite
	// uploads take turns in this order. With isAwaitingUplink, a timer serves them.
	uploads          []*upload
	isAwaitingUplink bool
}

type upload struct {
	link                        wire.LinkID
	piece                       *piece.Piece
	size, sentSize, creditCount int
}

// BackfillTotals describes the archive's use by the honest peers.
type BackfillTotals struct {
	// KeptCount messages with KeptPayloadSize bytes were fetched within FetchDuration, which is summed over the peers.
	KeptCount, KeptPayloadSize uint64
	FetchDuration              time.Duration
	// MinCopyCount is the least number of running honest peers that hold a position below the floor at the end.
	MinCopyCount int
}

// startArchiver precedes the first event of the core.
func (peer *peer) startArchiver(config node.Config) {
	storage := &peer.disk.archive
	storage.HandleTips = func(tips []archive.Tip, _ string) {
		for _, tip := range tips {
			peer.backfill.KeptCount++
			peer.backfill.KeptPayloadSize += uint64(len(tip.Message.Payload()))
		}
	}
	process := &archiveProcess{source: peer.core.GetArchiveSource(), tickAt: never, unsent: map[wire.LinkID]*archiveWrite{}}
	process.archiver = archive.New(archive.Config{
		Self: peer.index, Source: process.source, Storage: storage, Records: storage.ListRecords(), State: storage.ReadState(),
		Random:      rand.New(csprng.New(deriveSeed(peer.simulation.plan, "archive", peer.index, peer.startCount))),
		DefaultRate: archive.GetDefaultRate(config.UploadMbitPerSecond),
	}, peer.getLocalTime())
	peer.archive = process
	peer.applyArchiveActions()
}

func (peer *peer) tickArchiver(timer *event) {
	process := peer.archive
	if timer.at != process.tickAt {
		return
	}
	process.tickAt, peer.disk.archive.IsFull = never, peer.disk.isFull
	process.archiver.Tick(peer.getLocalTime())
	if peer.applyArchiveActions(); process.archiver.GetStatus().Backfill.Phase == archive.PhaseFetching {
		peer.backfill.FetchDuration += process.tickAt - peer.now
	}
}

func (peer *peer) applyArchiveActions() {
	process := peer.archive
	getLink := func(id archive.TransferID) wire.LinkID {
		return wire.LinkID(peer.index)<<32 | archiveLinkBit | wire.LinkID(peer.startCount%(1<<7))<<24 | wire.LinkID(id)
	}
	actions := process.archiver.TakeActions()
	for _, request := range actions.Requests {
		process.unsent[getLink(request.ID)] = &archiveWrite{number: request.Number}
		peer.openLink(getLink(request.ID), request.Holder, true)
		peer.sendHandshake(getLink(request.ID), stepSYN)
	}
	for _, credit := range actions.Credits {
		if request := process.unsent[getLink(credit.ID)]; request != nil {
			request.creditCount += int(credit.ChunkCount)
		} else {
			peer.sendArchiveWrite(getLink(credit.ID), &archiveWrite{creditCount: int(credit.ChunkCount)}, 1)
		}
	}
	for _, id := range actions.Closes {
		delete(process.unsent, getLink(id))
		peer.closeLink(getLink(id))
	}
	if dueAt := peer.now + max(process.archiver.NextTick().Sub(peer.getLocalTime()), 0); dueAt < process.tickAt {
		process.tickAt = dueAt
		peer.setTimer(dueAt, event{kind: eventArchiveTick})
	}
}

func getTransferID(id wire.LinkID) archive.TransferID { return archive.TransferID(id % (1 << 24)) }

func (peer *peer) sendArchiveWrite(id wire.LinkID, written *archiveWrite, size int) {
	if sender := peer.links.find(id); sender != nil {
		peer.write(sender, event{kind: eventArchiveWrite, link: id, archiveWrite: written}, size+tlsRecordOverhead)
	}
}

func (peer *peer) handleArchiveLinkUp(id wire.LinkID) {
	if request := peer.archive.unsent[id]; request != nil {
		delete(peer.archive.unsent, id)
		peer.sendArchiveWrite(id, request, requestSize+1)
	}
}

func (peer *peer) handleArchiveLinkDown(id wire.LinkID, failed *link) {
	process := peer.archive
	if index := process.findUpload(id); index >= 0 {
		process.uploads = slices.Delete(process.uploads, index, index+1)
		process.archiver.EndUpload(failed.remote)
	} else if failed.isOutbound {
		process.archiver.HandlePiece(peer.getLocalTime(), getTransferID(id), nil)
		peer.applyArchiveActions()
	}
}

func (process *archiveProcess) findUpload(id wire.LinkID) int {
	return slices.IndexFunc(process.uploads, func(open *upload) bool { return open.link == id })
}

func (peer *peer) receiveArchiveWrite(receiver *link, arrival *event) {
	process, written := peer.archive, arrival.archiveWrite
	if receiver.isOutbound {
		if process.archiver.HandleChunk(peer.getLocalTime(), getTransferID(arrival.link), written.pieceSize); written.isLastChunk {
			process.archiver.HandlePiece(peer.getLocalTime(), getTransferID(arrival.link), written.piece)
		}
		peer.applyArchiveActions()
		return
	}
	if index := process.findUpload(arrival.link); index >= 0 {
		process.uploads[index].creditCount += written.creditCount
	} else {
		peer.startUpload(receiver.remote, arrival.link, written)
	}
	if !process.isAwaitingUplink {
		peer.serveUploads()
	}
}

func (peer *peer) startUpload(reader roster.Index, id wire.LinkID, request *archiveWrite) {
	plan := peer.simulation.plan
	isHostile := plan.Peers[peer.index].IsAdversary && plan.Adversary.Behavior != scenario.BehaviorRelay
	if isHostile && peer.index%2 == 1 {
		return
	}
	record, isStarted := peer.archive.archiver.StartUpload(reader, request.number)
	if !isStarted {
		peer.closeLink(id)
		return
	}
	served := peer.disk.archive.Pieces[record]
	if isHostile {
		served = served.CutAt(chain.MaxPosition)
		slices.Reverse(served.Messages)
	}
	peer.archive.uploads = append(peer.archive.uploads, &upload{link: id, piece: served, size: record.Size, creditCount: request.creditCount})
}

// serveUploads sends the chunks that the uplink takes. An upload ends when its reader closes the link.
func (peer *peer) serveUploads() {
	process := peer.archive
	for process.isAwaitingUplink = false; ; {
		index := slices.IndexFunc(process.uploads, func(open *upload) bool { return open.creditCount > 0 && open.sentSize < open.size })
		if index < 0 {
			return
		}
		if delay := process.source.TakeUpload(peer.getLocalTime(), archive.ChunkCost); delay > 0 {
			process.isAwaitingUplink = true
			peer.setTimer(peer.now+delay, event{kind: eventArchiveUplinkReady})
			return
		}
		open := process.uploads[index]
		size := min(piece.ChunkSize, open.size-open.sentSize)
		open.sentSize, open.creditCount = open.sentSize+size, open.creditCount-1
		process.uploads = append(slices.Delete(process.uploads, index, index+1), open)
		peer.sendArchiveWrite(open.link, &archiveWrite{piece: open.piece, pieceSize: open.size, isLastChunk: open.sentSize == open.size}, size)
	}
}

// listIncompleteBackfills describes the running honest peers that have not fetched all that they have missed, if the plan requires that.
func (simulation *simulation) listIncompleteBackfills() (descriptions []string) {
	for index := 0; simulation.plan.RequiresBackfill && index < len(simulation.peers); index++ {
		checked := &simulation.peers[index]
		if !checked.isRunning() || simulation.plan.Peers[index].IsAdversary {
			continue
		}
		status, gapCount := checked.archive.archiver.GetStatus().Backfill, checked.disk.log.StoredProgress().Gaps.CountWithin(chain.Range{End: chain.MaxPosition})
		if status.Phase != archive.PhaseComplete || len(status.Expired) > 0 || checked.backfill.KeptCount < gapCount {
			descriptions = append(descriptions, fmt.Sprintf("peer %d has fetched %d messages for gaps of %d; its backfill is %+v", index, checked.backfill.KeptCount, gapCount, status))
		}
	}
	return descriptions
}

// sumBackfills is called at the end of a run.
func (simulation *simulation) sumBackfills() (totals BackfillTotals) {
	var floor chain.Position
	var copyCountSteps []int
	for index := range simulation.peers {
		honest := &simulation.peers[index]
		if simulation.plan.Peers[index].IsAdversary || !honest.isRunning() {
			continue
		}
		totals.KeptCount += honest.backfill.KeptCount
		totals.KeptPayloadSize += honest.backfill.KeptPayloadSize
		totals.FetchDuration += honest.backfill.FetchDuration
		floor = max(floor, honest.archive.source.GetView().Head.Floor)
		for record := range honest.disk.archive.Pieces {
			copyCountSteps = append(copyCountSteps, make([]int, max(int(record.Span.End)+1-len(copyCountSteps), 0))...)
			copyCountSteps[record.Span.First]++
			copyCountSteps[record.Span.End]--
		}
	}
	copyCount := 0
	for position, step := range copyCountSteps[:min(len(copyCountSteps), int(floor))] {
		if copyCount += step; position == 0 || copyCount < totals.MinCopyCount {
			totals.MinCopyCount = copyCount
		}
	}
	return totals
}
