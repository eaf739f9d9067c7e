package gossip

import (
	"errors"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/core/uplink"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

const (
	// A head is requested from a further neighbor after a third of the request timeout, because its delay must stay
	// within follower.EffectDelay. The slow neighbor then holds up no other for headDistrustDuration.
	headTimeoutDivisor   = 3
	maxHeadTimeout       = 400 * time.Millisecond
	headDistrustDuration = time.Minute
	// A busy node announces a head on headFanout links at once, and on the others with their next frame.
	headFanout = 5
	// maxReplySize ends a reply of checkpoints. One more of the largest size still fits into a frame.
	maxReplySize = 64 << 10
	// A node is current while most outbound neighbors are at most maxHeadLag heights ahead, and for currentLifetime afterwards.
	maxHeadLag = chain.MaxUnreplicatedCount
	// maxReplicatedListingCount bounds the old messages that a returning neighbor fetches ahead of new ones, because it got them in heads.
	maxReplicatedListingCount = 128
	currentLifetime           = stallTimeout
)

// headState is the node's side of following the chain.
type headState struct {
	// announced is the head of the last announceNewHead.
	announced *chain.Header
	// retryAt is when an open request stops holding up the next one.
	retryAt      clock.Local
	currentUntil clock.Local
}

// headLink is the state of the exchange of epochs and heads on one link.
type headLink struct {
	// requestedAt is 0 unless a request is unanswered.
	requestedAt, distrustedUntil clock.Local
	firstStatusAt                clock.Local
	// firstHeight is that of the neighbor's first Status of its epoch, and comparedHeight its height at the latest request.
	firstHeight, comparedHeight chain.Height
	sentEpoch                   chain.EpochID
	// sentLossEpoch and sentLossTime are the Epoch and the ReplicatedTime of the latest wire.Frame.Loss for the neighbor.
	sentLossEpoch chain.EpochID
	sentLossTime  clock.Network
	// sentConflictTime and sentSkipTime are the Time of the latest abandoned head and of the latest skipped one for the neighbor.
	sentConflictTime, sentSkipTime clock.Network
	// The neighbor gets each height of servedEpoch once.
	servedEpoch  chain.EpochID
	servedHeight chain.Height
}

func (gossip *Gossip) isOnSameEpoch(neighbor *link) bool {
	return neighbor.hasStatus && neighbor.status.Epoch == gossip.Inbox.Chain.Epoch().ID()
}

// IsCurrent reports whether the node has recently had the head of most of its outbound neighbors.
func (gossip *Gossip) IsCurrent(now clock.Local) bool { return now < gossip.heads.currentUntil }

func (gossip *Gossip) updateCurrent(now clock.Instant) {
	epoch, head := gossip.Inbox.Chain.Epoch().ID(), gossip.Inbox.Chain.Head()
	headAge := now.Network.Sub(head.Time)
	isMatched := func(l *link) bool {
		// A neighbor can claim any height, but a recent head that was signed after its first Status proves both bounds.
		isProven := headAge.Abs() <= follower.StaleTimeout && headAge < now.Local.Sub(l.heads.firstStatusAt)
		return l.isRegular() && l.hasStatus && now.Local.Sub(l.heardAt) < helloTimeout && (isProven || l.status.Epoch < epoch || gossip.Inbox.Chain.HasConflict() ||
			l.status.Epoch == epoch && l.heads.firstHeight <= head.Height && l.status.Height <= head.Height+maxHeadLag)
	}
	if gossip.countLinks(isMatched) >= gossip.dialer.getQuorum() {
		gossip.heads.currentUntil = now.Local.Add(currentLifetime)
	}
}

// announceNewHead tells the neighbors that lack a new head or epoch at once. A head that
// is common by now waits for the turn of a link that has offers to send.
func (gossip *Gossip) announceNewHead(now clock.Local) {
	head := gossip.Inbox.Chain.Head()
	if head == gossip.heads.announced {
		return
	}
	gossip.heads.announced = head
	gossip.scheduleHeadSync(now)
	isCommon, eagerCount := gossip.isHeadCommon(now), len(gossip.links)
	isBusy := gossip.isBusy() && !gossip.isDirectory()
	if isBusy {
		eagerCount = headFanout
	}
	for neighbor := range gossip.listLinksFromRandom() {
		isDue := eagerCount > 0 && neighbor.status.Height < head.Height && (!isCommon || !isBusy && !gossip.hasOffersFor(&neighbor.announcer))
		if isDue {
			eagerCount--
		}
		if gossip.sendEpoch(now, neighbor); neighbor.announcer.hasHello && (!gossip.isOnSameEpoch(neighbor) || isDue) {
			gossip.announce(now, neighbor)
		}
	}
}

// isHeadCommon reports whether the head's source was not the only neighbor to announce it. One that announces
// heights in advance does not count, because it has been asked for them and has not answered in time.
func (gossip *Gossip) isHeadCommon(now clock.Local) bool {
	height := gossip.Inbox.Chain.Head().Height
	return !gossip.isDirectory() && gossip.countLinks(func(l *link) bool {
		return gossip.isOnSameEpoch(l) && l.status.Height >= height && l.heads.requestedAt == 0 && now >= l.heads.distrustedUntil
	}) > 1
}

// sendEpoch gives a neighbor the epoch if it lacks that, and then the loss, which needs the epoch to be verified.
func (gossip *Gossip) sendEpoch(now clock.Local, neighbor *link) {
	loss, state := gossip.Inbox.GetLoss(), &neighbor.heads
	if (loss.Head.Epoch != state.sentLossEpoch || loss.Head.ReplicatedTime != state.sentLossTime) && gossip.isOnSameEpoch(neighbor) {
		state.sentLossEpoch, state.sentLossTime = loss.Head.Epoch, loss.Head.ReplicatedTime
		gossip.sendAlone(now, neighbor, &wire.Frame{Epoch: loss.Epoch.Bytes(), Loss: new(loss.Head)})
	}
	if gossip.isOnSameEpoch(neighbor) {
		gossip.sendForks(now, neighbor)
	}
	if epoch := gossip.Inbox.Chain.Epoch(); neighbor.hasStatus && epoch.ID() > max(neighbor.status.Epoch, neighbor.heads.sentEpoch) {
		neighbor.heads.sentEpoch, gossip.getFrame(neighbor).Epoch = epoch.ID(), epoch.Bytes()
	}
}

// sendForks gives a neighbor the latest conflict, and an outbound one the heads that only its resumptions can contradict.
func (gossip *Gossip) sendForks(now clock.Local, neighbor *link) {
	state := &neighbor.heads
	if conflict := gossip.Inbox.GetConflict(); conflict.Abandoned.Time != state.sentConflictTime {
		state.sentConflictTime = conflict.Abandoned.Time
		gossip.sendAlone(now, neighbor, &wire.Frame{Loss: new(conflict.Abandoned), Rival: new(conflict.Rival)})
	}
	for head := range gossip.Inbox.ListUncomparedHeads() {
		if neighbor.isOutbound && head.Time > state.sentSkipTime {
			state.sentSkipTime = head.Time
			gossip.sendAlone(now, neighbor, &wire.Frame{Loss: new(*head)})
		}
	}
}

// exchangeHeads processes the parts of a frame that concern the epoch and the newest checkpoints.
func (gossip *Gossip) exchangeHeads(now clock.Instant, neighbor *link, frame *wire.Frame) error {
	state := &neighbor.heads
	if frame.Epoch != nil {
		epoch, err := chain.ParseEpoch(frame.Epoch, gossip.Roster.Operator())
		if err != nil {
			return err
		}
		if gossip.Inbox.HandleEpoch(now, epoch); frame.Loss != nil {
			gossip.Inbox.HandleLoss(&chain.Branch{Epoch: epoch, Head: *frame.Loss})
		}
	} else if frame.Loss != nil && frame.Rival != nil {
		gossip.Inbox.HandleConflict(&chain.Conflict{Abandoned: *frame.Loss, Rival: *frame.Rival})
	} else if frame.Loss != nil {
		gossip.Inbox.HandleSkippedHead(frame.Loss)
	}
	if frame.HeadRequest != nil {
		gossip.serveHeads(now.Local, neighbor, *frame.HeadRequest)
	}
	if frame.Heads != nil {
		if state.requestedAt == 0 {
			return errors.New("heads answer no request")
		}
		previousHeight := gossip.Inbox.Chain.Head().Height
		isValid := gossip.receiveCheckpoints(now, frame.Heads)
		height := gossip.Inbox.Chain.Head().Height
		isUseless := !isValid || height == previousHeight && neighbor.status.Height > height+1 && gossip.Inbox.TakesCheckpoints()
		if isUseless {
			neighbor.status.Height = min(neighbor.status.Height, height) // Only its next Status causes another request.
			state.firstHeight = min(state.firstHeight, height)
		}
		if isUseless || now.Local.Sub(state.requestedAt) > gossip.getHeadTimeout() {
			state.distrustedUntil = now.Local.Add(headDistrustDuration)
		}
		neighbor.minLatency, state.requestedAt = min(neighbor.minLatency, now.Local.Sub(state.requestedAt)), 0
	}
	if frame.Status != nil || frame.Heads != nil || frame.Epoch != nil {
		gossip.sendEpoch(now.Local, neighbor)
		gossip.pullHead(now.Local)
	}
	return nil
}

// receiveCheckpoints reports whether a reply has checkpoints, and all are valid. An invalid one breaks
// no rule, because either side's epoch may have changed since the request.
func (gossip *Gossip) receiveCheckpoints(now clock.Instant, reply *wire.CheckpointReply) bool {
	for _, checkpoint := range reply.Checkpoints {
		if gossip.Inbox.HandleCheckpoint(now, checkpoint) != nil {
			return false
		}
	}
	return len(reply.Checkpoints) > 0
}

// selectHeads omits the replicated checkpoints if the neighbor is far behind and they list many messages. It
// needs only the others to send and to confirm, and fetches those by position without duplicates.
func (gossip *Gossip) selectHeads(after chain.Height) []*chain.Checkpoint {
	head, recent := gossip.Inbox.Chain.Head(), gossip.Inbox.Chain.ListRecent(after)
	if len(recent) == 0 || len(recent) <= maxHeadLag && head.Time.Sub(recent[0].Time) <= stallTimeout ||
		head.ReplicatedEnd <= recent[0].Listed.First+maxReplicatedListingCount {
		return recent
	}
	return gossip.Inbox.Chain.ListRecent(head.ReplicatedHeight)
}

// checkpointReply is a reply under construction.
type checkpointReply struct {
	wire.CheckpointReply
	size int
}

func (reply *checkpointReply) isFull() bool {
	return reply.size >= maxReplySize || len(reply.Checkpoints) == wire.MaxCheckpointCount
}

func (reply *checkpointReply) addCheckpoint(added *chain.Checkpoint) {
	reply.Checkpoints, reply.size = append(reply.Checkpoints, added), reply.size+len(added.Bytes())
}

func (gossip *Gossip) serveHeads(now clock.Local, neighbor *link, after chain.Height) {
	state, reply := &neighbor.heads, checkpointReply{}
	if epoch := gossip.Inbox.Chain.Epoch().ID(); epoch != state.servedEpoch || gossip.Inbox.Chain.Head().Height < state.servedHeight {
		state.servedEpoch, state.servedHeight = epoch, 0
	}
	for _, checkpoint := range gossip.selectHeads(max(after, state.servedHeight)) {
		if reply.isFull() {
			break
		}
		reply.addCheckpoint(checkpoint)
		state.servedHeight = checkpoint.Height
	}
	gossip.Uplink.Spend(now, uplink.ClassControl, addSegmentHeaders(reply.size))
	gossip.sendAlone(now, neighbor, &wire.Frame{Heads: &reply.CheckpointReply})
}

// getHeadTimeout is bounded at a node that keeps up with its stripes, because a neighbor can stretch the request timeout by slow replies.
func (gossip *Gossip) getHeadTimeout() time.Duration {
	timeout := gossip.getRequestTimeout() / headTimeoutDivisor
	if len(gossip.stripes) == 0 || !gossip.takesPushes() || gossip.isBacklogged {
		return timeout
	}
	return min(timeout, maxHeadTimeout+extensionFactor*gossip.slotExtension)
}

// pullHead requests the newer checkpoints from one neighbor, unless a request that may still be answered in time is open.
func (gossip *Gossip) pullHead(now clock.Local) {
	gossip.heads.retryAt = clock.Never
	height, timeout := gossip.Inbox.Chain.Head().Height, gossip.getRequestTimeout()
	var source *link
	var trustedAt, distrustedAt clock.Local // from when a source of each kind may be asked
	for _, neighbor := range gossip.links {
		switch state := &neighbor.heads; {
		case state.requestedAt != 0 && now >= state.distrustedUntil:
			trustedAt = max(trustedAt, state.requestedAt.Add(gossip.getHeadTimeout()))
		case state.requestedAt != 0:
			distrustedAt = max(distrustedAt, state.requestedAt.Add(timeout))
		case gossip.mayHaveNewHead(now, neighbor) && (source == nil || state.distrustedUntil < source.heads.distrustedUntil):
			source = neighbor
		}
	}
	if source == nil || !gossip.Inbox.TakesCheckpoints() { // A neighbor serves each height only once.
		return
	}
	dueAt := trustedAt
	if now < source.heads.distrustedUntil {
		dueAt = max(trustedAt, distrustedAt)
	}
	if now < dueAt {
		gossip.heads.retryAt = dueAt
		return
	}
	source.heads.requestedAt, source.heads.comparedHeight = now, source.status.Height
	gossip.getFrame(source).HeadRequest = new(min(height, source.status.Height-1))
}

// mayHaveNewHead also holds for a lower height that rises while the node's own stands still, because a shorter branch can prevail.
func (gossip *Gossip) mayHaveNewHead(now clock.Local, neighbor *link) bool {
	own, announced := gossip.Inbox.Chain.Head().Height, neighbor.status.Height
	return (announced > own || announced < own && announced > neighbor.heads.comparedHeight && !gossip.Inbox.Chain.IsFresh(now)) && gossip.isOnSameEpoch(neighbor)
}
