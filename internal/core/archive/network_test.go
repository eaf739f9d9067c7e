package archive_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"treecast/internal/core/archive"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/piece"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/seedtest"
)

const (
	stepInterval = 50 * time.Millisecond
	// The floor passes a checkpoint after historyDuration.
	historyDuration = 16 * time.Second
	defaultRate     = 1e6
)

// startTime is 2030-01-31 23:00 UTC.
var startTime = clock.Network(time.Date(2030, time.January, 31, 23, 0, 0, 0, time.UTC).UnixNano())

// behavior is how a holder answers.
type behavior uint8

const (
	behaviorHonest behavior = iota
	behaviorSilent
	behaviorDenying
	// behaviorForging replaces one message.
	behaviorForging
	// behaviorDripping sends a chunk every two seconds.
	behaviorDripping
	// behaviorOversized announces piece.MaxSize.
	behaviorOversized
)

// testNetwork runs Archivers on one scripted chain. A chunk takes one step.
type testNetwork struct {
	*testing.T
	rostertest.Network
	signer      *chaintest.Signer
	now         clock.Local
	nodes       []*testNode
	messages    map[message.ID]*message.Message
	payloadSize int
}

// testNode is an archive.Source whose log has everything above the floor while it runs.
type testNode struct {
	network          *testNetwork
	index            roster.Index
	behavior         behavior
	isRosterOutdated bool
	// archiver is nil while the node is down.
	archiver     *archive.Archiver
	monthlyLimit int64
	// diskSize, unless it is 0, is what the log can spare for pieces.
	diskSize  int
	storage   memorylog.ArchiveStorage
	progress  inbox.Progress
	transfers map[archive.TransferID]*testTransfer
	// requests are the pieces that it has asked for, and kept has the IDs for each query.
	requests     []piece.Number
	kept         map[string][]message.ID
	receivedSize int
}

type testTransfer struct {
	holder                 *testNode
	uploader               *archive.Archiver
	piece                  *piece.Piece
	creditCount, sentCount int
}

// newTestNetwork starts relayCount relays, and one desk that does not relay.
func newTestNetwork(t *testing.T, relayCount int, edit func(*roster.Parameters)) (*testNetwork, *testNode) {
	network := &testNetwork{T: t, now: clock.Local(time.Second), payloadSize: 200, messages: map[message.ID]*message.Message{}}
	network.Network = rostertest.NewNetwork(t, relayCount+1, func(parameters *roster.Parameters, members []roster.Member) {
		if parameters.HistoryS, members[relayCount].IsRelay = uint32(historyDuration/time.Second), false; edit != nil {
			edit(parameters)
		}
	})
	network.signer = chaintest.NewSigner(network.Roster.NetworkID(), network.Operator)
	network.listTips(0)
	for index := range roster.Index(relayCount + 1) {
		node := &testNode{network: network, index: index, kept: map[string][]message.ID{}}
		node.storage.HandleTips = func(tips []archive.Tip, query string) {
			for _, tip := range tips {
				node.kept[query] = append(node.kept[query], tip.Message.ID())
			}
		}
		network.nodes = append(network.nodes, node)
		node.start()
	}
	network.runFor(time.Second, 0)
	return network, network.nodes[relayCount]
}

func (network *testNetwork) getTime() clock.Network { return startTime.Add(time.Duration(network.now)) }

func (network *testNetwork) getHead() *chain.Checkpoint {
	return network.signer.Checkpoints[len(network.signer.Checkpoints)-1]
}

func (network *testNetwork) listTips(count int) {
	checkpoints := network.signer.Checkpoints
	expiredCount := sort.Search(len(checkpoints), func(index int) bool { return network.getTime().Sub(checkpoints[index].Time) < historyDuration })
	if network.signer.Replicate(); expiredCount > 0 {
		network.signer.Next.Floor, network.signer.Next.FloorTime = checkpoints[expiredCount-1].Listed.End, checkpoints[expiredCount-1].Time
	}
	var messages []*message.Message
	for range count {
		added := messagetest.NewUnsigned(network.Roster.NetworkID(), len(network.messages), message.GetHour(startTime), network.payloadSize)
		messages, network.messages[added.ID()] = append(messages, added), added
	}
	network.signer.List(network.getTime(), messages...)
}

// runFor lists tipRate tips each second.
func (network *testNetwork) runFor(duration time.Duration, tipRate int) {
	for end := network.now.Add(duration); network.now < end; {
		if network.now = network.now.Add(stepInterval); time.Duration(network.now)%time.Second == 0 {
			network.listTips(tipRate)
		}
		for _, node := range network.nodes {
			if node.archiver != nil {
				node.runStep()
			}
		}
	}
}

// runUntil returns the time that condition has taken.
func (network *testNetwork) runUntil(timeout time.Duration, description string, condition func() bool) (elapsed time.Duration) {
	network.Helper()
	for ; elapsed == 0 || !condition(); elapsed += time.Second {
		if network.runFor(time.Second, 0); elapsed >= timeout {
			network.Fatalf("no %s within %v", description, timeout)
		}
	}
	return elapsed
}

// missTips returns the positions that are listed, and then passed by the floor, while nodes are down.
func (network *testNetwork) missTips(duration time.Duration, tipRate int, nodes ...*testNode) chain.Range {
	network.runFor(2*time.Second, 0)
	for _, node := range nodes {
		node.stop()
	}
	first := network.getHead().Listed.End
	network.runFor(duration, tipRate)
	network.runFor(historyDuration+2*time.Second, 0)
	return chain.Range{First: first, End: network.getHead().Listed.End}
}

// countCopies returns the least number of running nodes that store a position of span.
func (network *testNetwork) countCopies(span chain.Range) int {
	counts := make([]int, span.Count())
	for _, node := range network.nodes {
		for record := range node.storage.Pieces {
			for stored := record.Span.Intersect(span); node.archiver != nil && !stored.IsEmpty(); stored.First++ {
				counts[stored.First-span.First]++
			}
		}
	}
	return slices.Min(counts)
}

func (node *testNode) start() {
	node.transfers = map[archive.TransferID]*testTransfer{}
	node.archiver = archive.New(archive.Config{
		Self: node.index, Source: node, Storage: &node.storage, Random: rand.New(rand.NewPCG(uint64(node.index), uint64(node.network.now))),
		Records: node.storage.ListRecords(), State: node.storage.ReadState(), DefaultRate: defaultRate, MonthlyLimit: node.monthlyLimit,
	}, node.network.now)
}

// stop is a crash.
func (node *testNode) stop() {
	for id := range seedtest.IterateMap(node.transfers) {
		node.closeTransfer(id)
	}
	node.archiver = nil
}

func (node *testNode) sumPieceSizes() (size int) {
	for record := range node.storage.Pieces {
		size += record.Size
	}
	return size
}

func (node *testNode) GetView() archive.View {
	head := &node.network.getHead().Header
	return archive.View{
		Roster: node.network.Roster, Epoch: node.network.signer.Epoch, Head: head, Progress: new(node.progress), RetainedFirst: head.Floor,
		IsRosterOutdated: node.isRosterOutdated, IsCurrent: true, HasCaughtUp: true, IsDiskFull: node.diskSize > 0 && node.sumPieceSizes() > node.diskSize,
	}
}

func (node *testNode) ReadCheckpoint(position chain.Position) (*chain.Checkpoint, error) {
	checkpoints := node.network.signer.Checkpoints
	index := sort.Search(len(checkpoints), func(index int) bool { return checkpoints[index].Listed.End > position })
	if index == len(checkpoints) || position < node.network.getHead().Floor {
		return nil, nil
	}
	return checkpoints[index], nil
}

func (node *testNode) ReadListed(listing *chain.Listing) (*message.Message, error) {
	return node.network.messages[listing.ID], nil
}

func (*testNode) IsDelivered(*chain.Listing) bool           { return false }
func (*testNode) TakeDownload(int) bool                     { return true }
func (*testNode) TakeUpload(clock.Local, int) time.Duration { return 0 }

func (node *testNode) runStep() {
	now, head := node.network.now, node.network.getHead()
	node.progress.Gaps = slices.Clone(node.progress.Gaps)
	node.progress.Gaps.Add(chain.Range{First: node.progress.Done.FindMissing(0).First, End: head.Floor})
	node.progress.Done, node.progress.Head, node.progress.CompleteUntil = nil, head, head.Time
	node.progress.Done.Add(chain.Range{End: head.Listed.End})
	if now >= node.archiver.NextTick() {
		node.archiver.Tick(now)
	}
	for _, id := range slices.Sorted(maps.Keys(node.transfers)) {
		node.advanceTransfer(id, node.transfers[id])
	}
	actions := node.archiver.TakeActions()
	for _, request := range actions.Requests {
		node.requests = append(node.requests, request.Number)
		node.transfers[request.ID] = node.network.nodes[request.Holder].answerRequest(node.index, request.Number)
	}
	for _, credit := range actions.Credits {
		node.transfers[credit.ID].creditCount += int(credit.ChunkCount)
	}
	for _, id := range actions.Closes {
		node.closeTransfer(id)
	}
}

func (node *testNode) answerRequest(reader roster.Index, number piece.Number) *testTransfer {
	answer := &testTransfer{holder: node}
	if node.archiver == nil || node.behavior == behaviorDenying {
		return answer
	}
	if record, isStarted := node.archiver.StartUpload(reader, number); isStarted {
		answer.uploader, answer.piece = node.archiver, node.storage.Pieces[record]
	}
	if answer.piece != nil && node.behavior == behaviorForging {
		answer.piece = answer.piece.CutAt(chain.MaxPosition)
		answer.piece.Messages[0] = messagetest.NewUnsigned(node.network.Roster.NetworkID(), -1, 0, 20)
	}
	return answer
}

func (node *testNode) advanceTransfer(id archive.TransferID, open *testTransfer) {
	now, holder := node.network.now, open.holder
	switch {
	case holder.archiver == nil || holder.behavior == behaviorSilent || holder.behavior == behaviorDripping && time.Duration(now)%(2*time.Second) != 0:
	case open.piece == nil:
		node.archiver.HandlePiece(now, id, nil)
	case open.creditCount > open.sentCount:
		size := open.piece.GetSize()
		if holder.behavior == behaviorOversized {
			size = piece.MaxSize
		}
		node.receivedSize += min(piece.ChunkSize, size-open.sentCount*piece.ChunkSize)
		open.sentCount++
		if node.archiver.HandleChunk(now, id, size); open.sentCount*piece.ChunkSize >= size {
			node.archiver.HandlePiece(now, id, open.piece)
		}
	}
}

func (node *testNode) closeTransfer(id archive.TransferID) {
	if uploader := node.transfers[id].uploader; uploader != nil {
		uploader.EndUpload(node.index)
	}
	delete(node.transfers, id)
}

func (node *testNode) getBackfill() archive.JobStatus { return node.archiver.GetStatus().Backfill }

func (node *testNode) isComplete() bool { return node.getBackfill().Phase == archive.PhaseComplete }

// checkKept requires that the node has kept exactly the messages of spans for query.
func (node *testNode) checkKept(query string, spans ...chain.Range) {
	node.network.Helper()
	expected, actual := map[message.ID]bool{}, map[message.ID]bool{}
	for _, span := range spans {
		for _, listed := range node.network.signer.Listed[span.First:span.End] {
			expected[listed.ID()] = true
		}
	}
	for _, id := range node.kept[query] {
		actual[id] = true
	}
	if len(expected) == 0 || !maps.Equal(actual, expected) {
		node.network.Fatalf("node %d has kept %d messages; expected the %d of %v", node.index, len(actual), len(expected), spans)
	}
}
